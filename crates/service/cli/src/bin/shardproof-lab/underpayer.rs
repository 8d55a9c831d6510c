use std::sync::Arc;

use anyhow::Result;
use shardproof::commands::coordinator;
use shardproof::output::{Outcome, Output};
use shardproof_lab::underpayer::Underpayer;
use shardproof_protocol::Address;

/// For tests of claims: a coordinator that credits half of the work to an accomplice.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    coordinator: Box<coordinator::Args>,
    /// Who is credited instead of the workers.
    #[arg(long)]
    accomplice: Address,
}

pub fn run(Args { mut coordinator, accomplice }: Args, output: Output) -> Result<Outcome> {
    coordinator.instruments = Some(Arc::new(Underpayer { accomplice }));
    coordinator::run(*coordinator, output)
}
