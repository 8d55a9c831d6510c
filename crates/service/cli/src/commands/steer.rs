//! cancel, retry and skip.

use anyhow::Result;

use crate::output::{Outcome, Output};
use crate::service::{OneBatch, describe};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Stop proving a batch. It counts as failed, and holds later batches.
    Cancel(OneBatch),
    /// Start a new run of a failed batch, with the witness that the service has.
    Retry {
        #[command(flatten)]
        target: OneBatch,
        /// Fail the job if it is not proved in this many seconds [default: as many as it had].
        #[arg(long)]
        deadline: Option<u64>,
    },
    /// Give a batch up for good, so that later ones can be published.
    Skip(OneBatch),
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let job = match args {
        Args::Cancel(OneBatch { batch, service }) => {
            service.call(async |c| Ok(c.cancel(batch).await?))
        }
        Args::Retry { target: OneBatch { batch, service }, deadline: Some(seconds) } => {
            service.call(async |c| Ok(c.retry_within(batch, seconds).await?))
        }
        Args::Retry { target: OneBatch { batch, service }, deadline: None } => {
            service.call(async |c| Ok(c.retry(batch).await?))
        }
        Args::Skip(OneBatch { batch, service }) => {
            service.call(async |c| Ok(c.skip(batch).await?))
        }
    }?;
    output.yes(&job, describe(&job))
}
