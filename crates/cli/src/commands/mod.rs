//! One file a command, each with its `Args` and its `run`.

mod generate;
mod verify;

use anyhow::Result;

use crate::output::{Outcome, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    Generate(generate::Args),
    Verify(verify::Args),
}

impl Command {
    pub fn run(self, output: Output) -> Result<Outcome> {
        match self {
            Self::Generate(args) => generate::run(args, output),
            Self::Verify(args) => verify::run(args, output),
        }
    }
}
