use anyhow::Result;

use crate::output::{Outcome, Output};
use crate::service::{Series, Service, describe, lines, report};
use crate::symbols::SymbolsOption;

const LISTED: usize = 100;

/// Show one batch, or list recent ones.
#[derive(clap::Args)]
pub struct Args {
    /// The batch to show.
    #[arg(long)]
    batch: Option<u64>,
    // It saves a script its own polling (not measured). Off, since a job can take hours. Turn it on
    // when the next step needs the result. No journal entry covers it: see docs/api.md.
    /// Wait until the batch is published, failed or skipped.
    #[arg(long, requires = "batch")]
    wait: bool,
    /// List batches from this one on.
    #[arg(long, conflicts_with = "batch")]
    from: Option<u64>,
    #[command(flatten)]
    series: Series,
    #[command(flatten)]
    symbols: SymbolsOption,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    args.service.call(async |client| {
        let client = args.series.of(client)?;
        match args.batch {
            Some(batch) if args.wait => {
                if args.series.spans {
                    crate::service::await_span(&client, batch).await?;
                }
                report(&args.symbols.name_failure(client.wait(batch).await?), output)
            }
            Some(batch) => report(&args.symbols.name_failure(client.status(batch).await?), output),
            None => {
                let list = client.jobs(args.from, LISTED).await?;
                let (jobs, next) = (lines(&list.jobs, "no batches", describe), list.next_batch);
                output.yes(
                    &list,
                    format_args!("{jobs}\nnext to be published: {} {next}", args.series.noun()),
                )
            }
        }
    })
}
