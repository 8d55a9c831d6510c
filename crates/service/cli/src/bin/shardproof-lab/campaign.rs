use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use shardproof::output::{Outcome, Output};
use shardproof::signals::until_stopped;
use shardproof_lab::campaign::local;
use shardproof_lab::campaign::record::{Load, Recorder};
use shardproof_lab::checker::history::History;
use shardproof_lab::checker::{Record, Report};
use shardproof_lab::cluster::credentials::Credentials;
use tokio::time::sleep;

use crate::folder::in_folder;

/// Record what clients see while things break, and check it against the promises.
///
/// Exits with 1 if a promise was broken.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a cluster on this machine, break it under load, and check the record.
    Run {
        #[command(flatten)]
        options: local::Options,
        /// An empty folder in which to keep the cluster, and the record under logs/.
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Put load on a running cluster, and record it. The faults are yours to cause.
    Record {
        #[command(flatten)]
        load: Load,
        /// The API of every coordinator, separated by commas.
        #[arg(long, value_delimiter = ',', required = true)]
        url: Vec<String>,
        /// A folder with the cluster's tenants.toml and ca.pem, as `configure` writes it.
        #[arg(long)]
        credentials: PathBuf,
        /// The tenants to act as, separated by commas. Nobody else may use them meanwhile.
        #[arg(long, value_delimiter = ',', required = true)]
        tenants: Vec<String>,
        /// Make this file when the faults are over. The load goes on until then.
        #[arg(long)]
        until: PathBuf,
        /// The folder for the record.
        #[arg(long)]
        out: PathBuf,
    },
    /// Check a record.
    Check {
        record: PathBuf,
        /// Folders that hold the logs of all rogues, named *.rogue.jsonl.
        #[arg(long, num_args = 1..)]
        logs: Vec<PathBuf>,
    },
}

pub fn run(Args { action }: Args, output: Output) -> Result<Outcome> {
    let report = match action {
        Action::Run { options, dir } => {
            let run = async |binary: &_, dir: &_| local::run(&options, binary, dir).await;
            in_folder(dir.as_deref(), run, |report: &Report| !report.broken().is_empty())?
        }
        Action::Check { record, logs } => Record::read(&record, &logs)?.check()?,
        Action::Record { load, url, credentials, tenants, until, out } => {
            let (credentials, history) = (Credentials::open(&credentials)?, History::create(&out)?);
            let faults = async {
                while !until.exists() {
                    sleep(Duration::from_millis(200)).await;
                }
                Ok(())
            };
            let record = async {
                let recorder = Recorder::enrol(&history, &load, &url, &credentials, &tenants);
                recorder.await?.record(faults).await
            };
            until_stopped(record)?.context("interrupted")??;
            return output.yes(&out, format_args!("the record is in {}", out.display()));
        }
    };
    match report.broken()[..] {
        [] => output.yes(&report, &report),
        _ => output.no(&report, &report),
    }
}
