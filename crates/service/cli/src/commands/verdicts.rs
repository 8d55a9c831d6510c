use anyhow::Result;
use shardproof_protocol::api::VerdictSummary;

use crate::feed::{Feed, Source, export, numbered, show_cells};
use crate::output::{Outcome, Output};
use crate::service::lines;

#[derive(clap::Args)]
pub struct Args {
    // It bounds the output, and is no trade-off. See journal/bugs/judges-read-all-or-nothing.md.
    /// Stop after one page of each feed. Go on with --from, until no verdict comes.
    #[arg(long, conflicts_with = "csv")]
    one_page: bool,
    #[command(flatten)]
    feed: Feed,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let Args { one_page, feed: Feed { part, csv, service } } = args;
    service.call(async |client| {
        let sources = part.sources(&client).await?;
        if csv {
            return output
                .raw(&export(&sources, async |it| it.client.verdicts_csv(it.from).await).await?);
        }
        let read = async |it: &Source| match one_page {
            true => it.client.verdict_page(it.from).await,
            false => it.client.verdicts(it.from).await,
        };
        let reads = sources.iter().map(|it| (it.cell, read(it)));
        show_cells(reads, |all| output.yes(all, lines(all, "no verdicts", line))).await
    })
}

fn line(verdict: &VerdictSummary) -> String {
    let VerdictSummary { worker, tenant, batch, chunk, step, evidence, .. } = verdict;
    format!(
        "{}: {worker} lied in {tenant} batch {batch}, chunk {chunk}, step {step}; evidence {evidence}",
        numbered(verdict.cell, verdict.number)
    )
}
