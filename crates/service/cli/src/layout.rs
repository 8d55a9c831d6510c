//! The layout of a .r1cs file.

use shardproof_circuit::{R1csChoice, R1csLayout};

#[derive(clap::Args)]
pub struct LayoutOptions {
    /// The layout of a .r1cs file. `shardproof inspect` compares them [default: the cheapest in CPU and gas].
    #[arg(long)]
    layout: Option<Layout>,
    /// How many witnesses a proof will usually have. It is a hint for the layout of a .r1cs file.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    pub witnesses: u8,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Layout {
    /// Three cells a row: a proof takes the least gas.
    Plain,
    /// Six cells a row: long sums take the least CPU.
    Six,
    /// Six cells, and checks of bits that take no row: range checks take the least CPU.
    Bits,
}

impl LayoutOptions {
    pub fn choice(&self) -> R1csChoice {
        match self.layout {
            Some(Layout::Plain) => R1csChoice::Given(R1csLayout::Plain),
            Some(Layout::Six) => R1csChoice::Given(R1csLayout::Six),
            Some(Layout::Bits) => R1csChoice::Given(R1csLayout::Bits),
            None => R1csChoice::Cheapest { witnesses: self.witnesses },
        }
    }
}
