use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_digest::Digest;
use shardproof_protocol::try_bundle;

use crate::output::{Outcome, Output};
use crate::{files, service::Service};

/// Evidence that a worker lied.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check a bundle offline, trusting nobody, and name the worker, job, chunk and step.
    Verify { bundle: PathBuf },
    /// Download the bundle that a verdict names.
    Fetch {
        /// As verdicts lists it.
        evidence: Digest,
        /// Ask only the verdict's own cell, which needs no other to answer [default: every cell].
        #[arg(long, value_name = "N")]
        cell: Option<u32>,
        /// Where to write the bundle.
        #[arg(long)]
        out: PathBuf,
        #[command(flatten)]
        service: Service,
    },
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    match args.action {
        Action::Verify { bundle } => verify(&bundle, output),
        Action::Fetch { evidence, cell, out, service } => {
            let bundle = service.call(async |client| {
                let own = cell.map(|cell| client.in_cell(cell));
                Ok(own.unwrap_or(client).evidence(evidence).await?)
            })?;
            files::write(&out, &bundle)?;
            output.yes(json!({ "bytes": bundle.len() }), format_args!("wrote {}", out.display()))
        }
    }
}

fn verify(bundle: &Path, output: Output) -> Result<Outcome> {
    let read = || anyhow::Ok(try_bundle(&std::fs::read(bundle)?)?);
    match read().with_context(|| format!("cannot read {}", bundle.display()))? {
        Ok(verdict) => output.yes(
            json!({
                "valid": true,
                "worker": verdict.worker(),
                "tenant": verdict.job().tenant,
                "batch": verdict.job().batch,
                "run": verdict.job().run,
                "chunk": verdict.chunk(),
                "step": verdict.step(),
                "request": verdict.request(),
                "lie": verdict.lie(),
                "signature": verdict.signature(),
                "truth": verdict.truth(),
            }),
            &verdict,
        ),
        Err(acquittal) => output.no(
            json!({ "valid": false, "reason": acquittal.to_string() }),
            format_args!("the evidence is invalid: {acquittal}"),
        ),
    }
}
