use anyhow::Result;
use shardproof_protocol::api::WorkerStatus;

use crate::output::{Outcome, Output};
use crate::service::{Service, lines};

/// List a service's workers. Needs an operator's or a market's token.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let workers = args.service.call(async |client| Ok(client.workers().await?))?;
    let line = |&WorkerStatus { address, state, threads, speed, answered, late, .. }: &_| {
        let state = format!("{state:?}").to_lowercase();
        format!(
            "{address} {state:<12} threads {threads:<3} speed {speed:.2}  answered {answered:<6} late {late}"
        )
    };
    output.yes(&workers, lines(&workers, "no workers", line))
}
