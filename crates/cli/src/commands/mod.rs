//! One file a command, each with its `Args` and its `run`.

mod ceremony;
mod contract;
mod evidence;
mod generate;
mod identity;
mod keygen;
mod prove;
mod setup;
mod ticket;
mod verify;
mod worker;

use anyhow::Result;

use crate::output::{Outcome, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    Setup(setup::Args),
    Generate(generate::Args),
    Keygen(keygen::Args),
    Prove(prove::Args),
    Verify(verify::Args),
    Ceremony(ceremony::Args),
    Contract(contract::Args),
    Worker(worker::Args),
    Identity(identity::Args),
    Ticket(ticket::Args),
    Evidence(evidence::Args),
}

impl Command {
    pub fn run(self, output: Output) -> Result<Outcome> {
        match self {
            Self::Setup(args) => setup::run(args, output),
            Self::Generate(args) => generate::run(args, output),
            Self::Keygen(args) => keygen::run(args, output),
            Self::Prove(args) => prove::run(args, output),
            Self::Verify(args) => verify::run(args, output),
            Self::Ceremony(args) => ceremony::run(args, output),
            Self::Contract(args) => contract::run(args, output),
            Self::Worker(args) => worker::run(args, output),
            Self::Identity(args) => identity::run(args, output),
            Self::Ticket(args) => ticket::run(args, output),
            Self::Evidence(args) => evidence::run(args, output),
        }
    }
}
