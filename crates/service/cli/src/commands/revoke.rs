use std::path::PathBuf;

use anyhow::{Context, Result};
use shardproof_protocol::{Ticket, api::Revocation};

use crate::output::{Outcome, Output};
use crate::service::Service;

/// Take a ticket back, with any of its worker's that expires no later. Needs a market's or an
/// operator's token.
///
/// The worker is disconnected at once. A ticket that expires later lets it in again.
#[derive(clap::Args)]
pub struct Args {
    /// The file that `ticket` printed.
    #[arg(long)]
    ticket: PathBuf,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let read = || anyhow::Ok(crate::files::json(&std::fs::read(&args.ticket)?)?);
    let Ticket { worker, expires, .. } =
        read().with_context(|| format!("cannot read the ticket {}", args.ticket.display()))?;
    let revocation = Revocation { worker, expires };
    args.service.call(async |client| Ok(client.revoke(revocation).await?))?;
    output.yes(revocation, format_args!("the ticket of {worker} is revoked"))
}
