//! The layout of a .r1cs file.

use std::path::Path;

use anyhow::{Context, Result};
use shardproof_circuit::{Circuit, Conversion, R1csChoice, R1csLayout};

use crate::progress;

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
    /// Whichever takes the least gas.
    LeastGas,
    /// Whichever takes the least CPU.
    LeastCpu,
    /// Three cells a row.
    Plain,
    /// Six cells a row, for long sums.
    Six,
    /// Six cells, and checks of bits that take no row, for range checks.
    Bits,
    /// Five cells and their fifth powers, for hashes such as Poseidon and SHA-256.
    Quintic,
}

impl LayoutOptions {
    pub fn choice(&self) -> R1csChoice {
        let witnesses = self.witnesses;
        match self.layout {
            Some(Layout::LeastGas) => R1csChoice::LeastGas { witnesses },
            Some(Layout::LeastCpu) => R1csChoice::LeastCpu { witnesses },
            Some(Layout::Plain) => R1csChoice::Given(R1csLayout::Plain),
            Some(Layout::Six) => R1csChoice::Given(R1csLayout::Six),
            Some(Layout::Bits) => R1csChoice::Given(R1csLayout::Bits),
            Some(Layout::Quintic) => R1csChoice::Given(R1csLayout::Quintic),
            None => R1csChoice::Cheapest { witnesses },
        }
    }
}

/// Opens a circuit's file, with a bar if it has to be converted.
pub fn open<'a>(path: &Path, how: impl Into<Conversion<'a>>) -> Result<Circuit> {
    with_bar(path, how.into(), |how| Circuit::open_with(path, how))
}

/// The same, but it refuses a file that needs no converting.
pub fn convert(path: &Path, choice: R1csChoice) -> Result<Circuit> {
    with_bar(path, choice.into(), |how| Circuit::from_r1cs_file(path, how))
}

fn with_bar(
    path: &Path,
    how: Conversion,
    read: impl FnOnce(Conversion) -> shardproof_circuit::Result<Circuit>,
) -> Result<Circuit> {
    let bar = progress::unlogged_bar("converting", 1);
    let progress = &|layout: R1csLayout, done, all| {
        bar.set_length(all);
        bar.set_position(done);
        bar.set_message(layout.name());
    };
    read(Conversion { progress, ..how }).with_context(|| format!("cannot read {}", path.display()))
}
