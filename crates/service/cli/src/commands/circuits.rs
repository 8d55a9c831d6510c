//! circuits and retire.

use anyhow::Result;
use shardproof_client::CircuitInfo;
use shardproof_digest::Digest;

use crate::output::{Outcome, Output};
use crate::service::{Service, lines};

#[derive(clap::Subcommand)]
pub enum Args {
    /// List the circuits that are registered, and not retired.
    Circuits(Service),
    /// Free a circuit's place, proving keys and calculator. Its verifying key and proofs stay, and
    /// registering its file again gives the same keys.
    Retire {
        /// The id that register printed.
        #[arg(long)]
        circuit: Digest,
        #[command(flatten)]
        service: Service,
    },
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    match args {
        Args::Circuits(service) => {
            let all = service.call(async |client| Ok(client.circuits().await?))?;
            let line = |CircuitInfo { id, gates, chunks, log_chunk, .. }: &CircuitInfo| {
                format!("{id}: {gates} gates, in {chunks} chunks of 2^{log_chunk}")
            };
            output.yes(&all, lines(&all, "no circuit is registered", line))
        }
        Args::Retire { circuit, service } => {
            let left = service.call(async |client| Ok(client.retire(circuit).await?))?;
            output.yes(&left, format_args!("circuit {circuit} is retired"))
        }
    }
}
