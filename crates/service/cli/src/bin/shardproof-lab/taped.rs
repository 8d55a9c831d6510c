use anyhow::Result;
use serde_json::json;
use shardproof::output::{Outcome, Output};
use shardproof_lab::bench::{Options, Report, taped};

use crate::bench::conclude;
use crate::folder::in_folder;

/// The target's load, for a minute.
const DEFAULTS: [(&str, &str); 17] = [
    ("kind", "payments"),
    ("gates", "2^25"),
    ("witnesses", "16"),
    ("scheme", "powers"),
    ("chunk_size", "2^13"),
    ("workers", "1000"),
    ("hive", "50"),
    ("speeds", "1"),
    ("network", "loopback"),
    ("coordinators", "3"),
    ("tenants", "64"),
    ("zipf", "0.5"),
    ("rate", "15"),
    ("jobs", "900"),
    ("warmups", "1"),
    ("clean_jobs", "1"),
    ("yardstick_runs", "0"),
];

/// Give real coordinators and stores the traffic of a large fleet, from workers that replay a tape.
///
/// It is `bench` with other defaults, and shows where the time goes. Workers are 20 to 180 ms away.
/// With --binaries, only the coordinators are of that build. Exits with 1 if a job gives no valid
/// proof, or if blame is not exact.
#[derive(clap::Args)]
#[command(mut_args(with_default))]
pub struct Args {
    #[command(flatten)]
    options: Box<Options>,
    #[command(flatten)]
    tape: taped::TapeOptions,
}

fn with_default(arg: clap::Arg) -> clap::Arg {
    let Some((_, value)) = DEFAULTS.iter().find(|(name, _)| arg.get_id() == name) else {
        return arg;
    };
    let help = arg.get_help().map(ToString::to_string).unwrap_or_default();
    let help = help.split(" [default").next().unwrap_or_default().to_owned();
    arg.default_value(value).help(help)
}

pub fn run(Args { options, tape }: Args, output: Output) -> Result<Outcome> {
    let kept = options.dir.clone();
    let run = async |binary: &_, dir: &_| taped::run(*options, tape, binary, dir).await;
    let went_wrong = |report: &Option<Report>| report.iter().any(|it| !it.errors.is_empty());
    match in_folder(kept.as_deref(), run, went_wrong)? {
        Some(report) => conclude(&report, output),
        None => output.yes(json!({ "recorded": true }), "the tape is recorded"),
    }
}
