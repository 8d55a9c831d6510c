use anyhow::Result;
use futures::future::try_join_all;
use shardproof_protocol::api::VerdictSummary;

use crate::feed::{Feed, export, numbered};
use crate::output::{Outcome, Output};
use crate::service::lines;

pub fn run(Feed { part, csv, service }: Feed, output: Output) -> Result<Outcome> {
    service.call(async |client| {
        let sources = part.sources(&client).await?;
        if csv {
            return output
                .raw(&export(&sources, async |it| it.client.verdicts_csv(it.from).await).await?);
        }
        let verdicts =
            try_join_all(sources.iter().map(|it| it.client.verdicts(it.from))).await?.concat();
        output.yes(&verdicts, lines(&verdicts, "no verdicts", line))
    })
}

fn line(verdict: &VerdictSummary) -> String {
    let VerdictSummary { worker, tenant, batch, chunk, step, evidence, .. } = verdict;
    format!(
        "{}: {worker} lied in {tenant} batch {batch}, chunk {chunk}, step {step}; evidence {evidence}",
        numbered(verdict.cell, verdict.number)
    )
}
