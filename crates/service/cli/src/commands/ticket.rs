use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use shardproof_protocol::{Address, Identity, Ticket};
use shardproof_system::KeyFile;

use crate::output::{Outcome, Output};

/// As a market, issue the ticket that lets one worker join. It is printed as JSON.
#[derive(clap::Args)]
pub struct Args {
    /// The market's private key, as `shardproof identity --create` makes it.
    #[arg(long)]
    key: PathBuf,
    /// The worker's address.
    #[arg(long)]
    worker: Address,
    /// How long the ticket is good for.
    #[arg(long, default_value_t = 24)]
    hours: u32,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let market = Identity::load(&args.key)?;
    let expires = UNIX_EPOCH.elapsed()?.as_secs() + u64::from(args.hours) * 3600;
    let ticket = Ticket::issue(&market, args.worker, expires);
    output.yes(ticket, serde_json::to_string_pretty(&ticket)?)
}
