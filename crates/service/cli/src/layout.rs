//! The layout of a .r1cs file, or of one of gnark's systems.

use std::path::Path;

use anyhow::{Context, Result};
use shardproof_circuit::{Circuit, Conversion, R1csChoice, R1csLayout};
use shardproof_gnark::System;
use shardproof_noir::Form;
use shardproof_prover::{Scheme, Slotting, has_slots, key_conversion};
use shardproof_verifier::MAX_STACKED_WITNESSES;

use crate::progress;

#[derive(clap::Args)]
pub struct LayoutOptions {
    /// The layout of a .r1cs file, a Noir program or a system of gnark. `shardproof inspect` compares them [default: the cheapest in CPU and gas].
    #[arg(long)]
    layout: Option<Layout>,
    /// The most witnesses that a proof will have. Under powers of tau each gets a slot of its own, as
    /// far as the setup reaches, and then costs gas only for its public inputs.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_STACKED_WITNESSES)))]
    pub witnesses: u16,
    // With 4, a full proof takes the workers a quarter to a half less CPU, and the setup and the
    // bases are a quarter as large. Off, since each step of width costs about 41,000 gas. Turn it on
    // for spans, whose batches share that gas. See journal/width.md.
    /// Let up to so many of them share a slot. A proof that is so wide takes less CPU and more gas,
    /// which suits spans. `shardproof inspect` compares widths.
    #[arg(long, default_value_t = 1, requires = "witnesses", value_parser = clap::value_parser!(u8).range(1..=Slotting::MAX_WIDTH as i64))]
    pub width: u8,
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
    /// The same with six lookups, for a Noir program that is mostly SHA-256, Keccak or other work on bits.
    Lookups,
}

impl LayoutOptions {
    pub fn slotting(&self) -> Slotting {
        Slotting::of(Some(self.witnesses), Some(self.width))
    }

    /// Says so if a key for so many rows has fewer slots than were asked.
    pub fn note_slots(&self, log_rows: u8, slots: u16) {
        let wanted = self.slotting().log_slots();
        if slots < 1 << wanted {
            let (size, more) = (log_rows + wanted, 1 << wanted);
            let remedy = if has_slots((Scheme::Powers, size), log_rows, wanted) {
                format!(
                    "only a new key, from powers of tau for 2^{size} rows, could have {more} slots"
                )
            } else {
                format!("no setup gives a circuit of 2^{log_rows} rows {more} slots")
            };
            let width = self.witnesses.div_ceil(slots);
            tracing::info!(
                "{width} witnesses will lie side by side, and each of those costs gas: {remedy}"
            );
        }
    }

    /// What a Noir program is lowered to, unless that is left to its costs.
    pub fn form(&self) -> Option<Form> {
        match self.layout? {
            Layout::LeastCpu => None,
            Layout::Lookups => Some(Form::Lookups),
            _ => Some(Form::R1cs),
        }
    }

    /// For a new key, from a setup of this scheme and size.
    pub fn conversion(&self, setup: (Scheme, u8)) -> Conversion<'static> {
        key_conversion(setup, self.choice(), self.witnesses.into())
    }

    /// The same for a setup that is large enough.
    pub fn conversion_under(&self, scheme: Scheme) -> Conversion<'static> {
        self.conversion((scheme, 0)).choice.into()
    }

    /// For a key whose witnesses lie side by side.
    pub fn choice(&self) -> R1csChoice {
        let witnesses = self.witnesses.try_into().unwrap_or(u8::MAX);
        match self.layout {
            Some(Layout::LeastGas) => R1csChoice::LeastGas { witnesses },
            Some(Layout::LeastCpu) => R1csChoice::LeastCpu { witnesses },
            Some(Layout::Plain) => R1csChoice::Given(R1csLayout::Plain),
            Some(Layout::Six) => R1csChoice::Given(R1csLayout::Six),
            Some(Layout::Bits) => R1csChoice::Given(R1csLayout::Bits),
            Some(Layout::Quintic) => R1csChoice::Given(R1csLayout::Quintic),
            None | Some(Layout::Lookups) => R1csChoice::Cheapest { witnesses },
        }
    }
}

/// A file that cannot be read is left to whoever opens it next.
pub fn is_gnarks(path: &Path) -> bool {
    path.is_file() && System::is_at(path).unwrap_or(false)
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
    let how = Conversion { progress, ..how };
    let circuit = match is_gnarks(path) {
        true => System::open(path).and_then(|system| system.import()?.circuit(how)),
        false => read(how),
    };
    circuit.with_context(|| format!("cannot read {}", path.display()))
}
