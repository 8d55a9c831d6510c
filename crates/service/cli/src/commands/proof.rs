use std::path::PathBuf;

use anyhow::Result;
use shardproof_protocol::api::{JobState, Withdrawn};

use crate::files;
use crate::output::{Outcome, Output};
use crate::service::{OneBatch, Series, await_span, describe, wait};

/// Fetch a batch's proof from a service, in the files that verify reads.
#[derive(clap::Args)]
pub struct Args {
    /// Where to write the proof.
    #[arg(long, required_unless_present = "json")]
    proof: Option<PathBuf>,
    /// Where to write the public inputs: an array, or with several witnesses an array of them.
    #[arg(long)]
    public: Option<PathBuf>,
    // It saves a script its own polling (not measured). Off, since a job can take hours. Turn it on
    // when the next step needs the result. No journal entry covers it: see docs/api.md.
    /// Wait until the batch is published, failed or skipped.
    #[arg(long, conflicts_with = "generation")]
    wait: bool,
    #[command(flatten)]
    series: Series,
    #[command(flatten)]
    target: OneBatch,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let OneBatch { batch, service } = args.target;
    let generation = service.generation;
    service.call(async |client| {
        let (client, noun) = (args.series.of(client)?, args.series.noun());
        if args.wait && args.series.spans {
            await_span(&client, batch).await?;
        }
        let mut withdrawn_by = None;
        let published = if let Some(generation) = generation {
            let published = client.proof_in(generation, batch).await?;
            let from = |it: Withdrawn| if args.series.spans { it.from_span } else { it.from_batch };
            let mut later = client.generations().await?.into_iter();
            withdrawn_by = later
                .find(|it| {
                    it.number > generation && it.withdrawn.is_some_and(|it| from(it) <= batch)
                })
                .map(|it| it.number);
            published
        } else {
            let job =
                if args.wait { wait(&client, batch).await? } else { client.status(batch).await? };
            if job.state != JobState::Published {
                return output.no(&job, format_args!("no proof for {}", describe(&job)));
            }
            client.proof(batch).await?
        };
        let public = match &published.public_by_witness()[..] {
            [only] => serde_json::to_vec(only)?,
            several => serde_json::to_vec(several)?,
        };
        for (path, bytes) in [(&args.public, &public), (&args.proof, &published.proof)] {
            path.iter().try_for_each(|path| files::write(path, bytes))?;
        }
        let (mut json, bytes) = (serde_json::to_value(&published)?, published.proof.len());
        let mut text = format!("{noun} {batch}: a proof of {bytes} bytes");
        if let Some(number) = withdrawn_by {
            json["withdrawn_by"] = number.into();
            text += &format!(". It is withdrawn, by the rewind that began generation {number}");
        }
        output.yes(json, text)
    })
}
