//! circom's names in a failure.

use std::path::PathBuf;

use shardproof_circuit::Symbols;
use shardproof_protocol::api::JobStatus;

#[derive(clap::Args)]
pub struct SymbolsOption {
    /// The .sym file of `circom --sym`, with which a failure names signals and not wires.
    #[arg(long, env = "SHARDPROOF_SYM")]
    sym: Option<PathBuf>,
}

impl SymbolsOption {
    /// The failure is told even if the file cannot be read.
    pub fn named(&self, reason: String) -> String {
        let Some(path) = &self.sym else { return reason };
        Symbols::open(path).and_then(|symbols| symbols.name_wires(&reason)).unwrap_or_else(
            |error| {
                tracing::warn!("cannot read {}: {error}", path.display());
                reason
            },
        )
    }

    /// The same for a job's failure, if it has one.
    pub fn name_failure(&self, mut job: JobStatus) -> JobStatus {
        if let Some(failure) = &mut job.failure {
            failure.reason = self.named(std::mem::take(&mut failure.reason));
        }
        job
    }
}
