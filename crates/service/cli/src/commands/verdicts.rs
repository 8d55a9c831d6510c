use anyhow::Result;
use shardproof_protocol::api::VerdictSummary;

use crate::output::{Outcome, Output};
use crate::service::{Feed, lines};

pub fn run(feed: Feed, output: Output) -> Result<Outcome> {
    feed.service.call(async |client| {
        if feed.csv {
            return output.raw(&client.verdicts_csv(feed.from).await?);
        }
        let verdicts = client.verdicts(feed.from).await?;
        let line = |VerdictSummary { number, worker, tenant, batch, chunk, step, evidence, .. }: &_| {
            format!("{number}: {worker} lied in {tenant} batch {batch}, chunk {chunk}, step {step}; evidence {evidence}")
        };
        output.yes(&verdicts, lines(&verdicts, "no verdicts", line))
    })
}
