use anyhow::Result;
use shardproof_protocol::api::WorkerStatus;

use crate::feed::{cells, show_cells};
use crate::output::{Outcome, Output};
use crate::service::{Service, lines};

/// List a service's workers. Needs an operator's or a market's token.
#[derive(clap::Args)]
pub struct Args {
    /// List only this cell's [default: every cell's].
    #[arg(long, value_name = "N")]
    cell: Option<u32>,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    args.service.call(async |client| {
        let cells = cells(&client, args.cell).await?;
        let reads = cells.iter().map(|(cell, client)| (*cell, client.workers()));
        show_cells(reads, |all| show(WorkerStatus::merge(all.to_vec()), output)).await
    })
}

fn show(workers: Vec<WorkerStatus>, output: Output) -> Result<Outcome> {
    let line = |&WorkerStatus { address, state, threads, speed, answered, late, .. }: &_| {
        let state = format!("{state:?}").to_lowercase();
        format!(
            "{address} {state:<12} threads {threads:<3} speed {speed:.2}  answered {answered:<6} late {late}"
        )
    };
    output.yes(&workers, lines(&workers, "no workers", line))
}
