use std::time::Duration;

use anyhow::Result;
use shardproof::commands::worker;
use shardproof::output::Outcome;
use shardproof_lab::hive;

use crate::rogue::Conduct;

/// Run many workers in this one process, each with its own key, folder and connections.
///
/// The worker's options hold for each of them. They are honest unless told otherwise, and a banned
/// one is replaced. One thread carries all their traffic, so give a process a few hundred at most.
#[derive(clap::Args)]
#[command(mut_arg("threads", |arg| arg.default_value("1").help("Proving threads of each")))]
pub struct Args {
    /// How many.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// Each dies without warning after so many seconds on average, and an empty one takes its place.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    lifetime_s: Option<u32>,
    #[command(flatten)]
    worker: worker::Args,
    #[command(flatten)]
    conduct: Conduct,
}

pub fn run(Args { workers, lifetime_s, worker, conduct }: Args) -> Result<Outcome> {
    let lifetime = lifetime_s.map(|seconds| Duration::from_secs(seconds.into()));
    let (config, troupe) = (worker.prepare_process(workers), conduct.troupe()?);
    match hive::run(&config, workers as usize, lifetime, move |member, core| {
        troupe.cast(member, core)
    })? {}
}
