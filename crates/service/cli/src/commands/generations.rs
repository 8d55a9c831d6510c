//! start, rewind and generations.

use anyhow::Result;
use shardproof_protocol::api::{Generation, Withdrawn};

use crate::output::{Outcome, Output};
use crate::service::{InGeneration, Service, Whose, lines};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Start a tenant that has no batch at a later number, such as a live chain's.
    Start {
        /// The number of its first batch.
        #[arg(long)]
        batch: u64,
        #[command(flatten)]
        tenant: InGeneration,
    },
    /// Withdraw every batch from one on, proved or not, so that their numbers can be used again.
    ///
    /// The spans that reach that batch are withdrawn too, and relays post none of those proofs.
    Rewind {
        /// The first batch to withdraw.
        #[arg(long, value_name = "BATCH")]
        from: u64,
        #[command(flatten)]
        tenant: InGeneration,
    },
    /// List the tenant's starts and rewinds. The last is its present generation.
    Generations {
        #[command(flatten)]
        whose: Whose,
        #[command(flatten)]
        service: Service,
    },
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let begun = match args {
        Args::Start { batch, tenant } => tenant.call(async |c| Ok(c.start(batch).await?)),
        Args::Rewind { from, tenant } => tenant.call(async |c| Ok(c.rewind(from).await?)),
        Args::Generations { whose, service } => {
            let all = service.call(async |c| Ok(whose.of(c)?.generations().await?))?;
            return output.yes(&all, lines(&all, "none", describe));
        }
    }?;
    output.yes(begun, describe(&begun))
}

fn describe(&Generation { number, first_batch, withdrawn }: &Generation) -> String {
    match withdrawn {
        None => format!("generation {number}: starts at batch {first_batch}"),
        Some(Withdrawn { from_batch, from_span }) => format!(
            "generation {number}: replaces the batches from {from_batch} on, and the spans from \
             {from_span} on"
        ),
    }
}
