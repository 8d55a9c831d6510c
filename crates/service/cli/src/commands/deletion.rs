//! delete and remove-tenant.

use anyhow::Result;
use serde_json::json;
use shardproof_protocol::api::Deleted;

use crate::output::{Outcome, Output};
use crate::service::{InGeneration, Service};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Delete old batches for good, with their proofs and spans.
    ///
    /// Their numbers are never free again, so no later rewind can go below them.
    Delete {
        /// The first batch to keep. A span that has it stays, with all its batches.
        #[arg(long, value_name = "BATCH")]
        before: u64,
        #[command(flatten)]
        tenant: InGeneration,
    },
    /// For an operator: end a tenant's jobs, delete them all, and retire its circuits.
    ///
    /// Revoke all its tokens first. Receipts and evidence stay, and the name cannot be used again.
    RemoveTenant {
        /// The tenant's name.
        name: String,
        #[command(flatten)]
        service: Service,
    },
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    match args {
        Args::Delete { before, tenant } => {
            let deleted @ Deleted { before_batch, before_span } =
                tenant.call(async |c| Ok(c.delete_before(before).await?))?;
            let mut text = format!("the batches before {before_batch} are deleted");
            if before_span > 0 {
                text += &format!(", and the spans before {before_span}");
            }
            if before_batch < before {
                text += &format!("; batch {before_batch} stays, since its span reaches {before}");
            }
            output.yes(deleted, text)
        }
        Args::RemoveTenant { name, service } => {
            service.call(async |c| Ok(c.remove_tenant(&name).await?))?;
            output.yes(json!({ "removed": name }), format_args!("{name} is removed"))
        }
    }
}
