//! `shardproof worker`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use shardproof_worker::{Config, Core, Departure, Limits, Logic, run_process};

use crate::output::{Outcome, Output};
use crate::size;

/// Prove chunks for a service. SIGTERM finishes the request in hand and leaves.
#[derive(clap::Args)]
#[group(id = "worker")]
pub struct Args {
    /// Folder for this worker's key and its cache. Without --ticket, a missing key is made.
    #[arg(long, env = "SHARDPROOF_WORKER_DIR", default_value = "shardproof-worker")]
    dir: PathBuf,
    /// The gateway of every coordinator, as https://HOST:PORT, separated by commas.
    #[arg(long, env = "SHARDPROOF_COORDINATORS", value_delimiter = ',', required = true)]
    pub coordinators: Vec<String>,
    /// The certificate, in PEM, that the coordinators' own must be signed by.
    #[arg(long, env = "SHARDPROOF_CA")]
    pub ca: PathBuf,
    /// The market's ticket for this worker. A service with open admission needs none.
    #[arg(long, env = "SHARDPROOF_TICKET")]
    ticket: Option<PathBuf>,
    /// Proving threads [default: one for each core].
    #[arg(long, env = "SHARDPROOF_THREADS")]
    threads: Option<NonZeroU32>,
    /// Bytes of disk for keys and slices.
    #[arg(long, env = "SHARDPROOF_CACHE_SIZE", default_value = "2^34", value_parser = size::parse::<u64>)]
    cache_size: u64,
    /// Bytes of memory for the requests in hand, and then for decoded keys and the state of other chunks.
    #[arg(long, env = "SHARDPROOF_MEMORY_SIZE", default_value = "1610612736", value_parser = size::parse::<u64>)]
    memory_size: u64,
}

impl Args {
    /// Sets up this process's heaps for so many workers, and returns the settings of each.
    pub fn prepare_process(self, workers: u32) -> Config {
        let Args { dir, coordinators, ca, ticket, threads, cache_size, memory_size } = self;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let threads = threads.map_or(cores, NonZeroU32::get);
        shardproof_kernels::keep_heaps(threads.max(workers.min(cores)));
        crate::trimming::start();
        let limits = Limits { threads, cache_bytes: cache_size, memory_bytes: memory_size };
        Config { dir, coordinators, ca, ticket, limits }
    }
}

/// Runs until the worker has drained or is banned.
pub fn run(args: Args, output: Output) -> Result<Outcome> {
    run_wrapped(args, output, |core| core)
}

/// The same, with the worker's core inside other logic. The lab makes its rogues so.
pub fn run_wrapped<L: Logic>(
    args: Args,
    output: Output,
    wrap: impl FnOnce(Core) -> L,
) -> Result<Outcome> {
    match run_process(args.prepare_process(1), wrap)? {
        Departure::Drained => output.yes(json!({ "banned": false }), "the worker has left"),
        Departure::Banned(reason) => {
            output.no(json!({ "banned": true, "reason": reason }), &reason)
        }
    }
}
