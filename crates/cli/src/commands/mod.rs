//! One file a command, each with its `Args` and its `run`.

mod verify;

use anyhow::Result;

use crate::output::{Outcome, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    Verify(verify::Args),
}

impl Command {
    pub fn run(self, output: Output) -> Result<Outcome> {
        match self {
            Self::Verify(args) => verify::run(args, output),
        }
    }
}
