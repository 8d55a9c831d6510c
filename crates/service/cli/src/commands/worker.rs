//! `shardproof worker`.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use serde_json::json;
use shardproof_market::{MarketClient, keep_ticket};
use shardproof_relay::Url;
use shardproof_worker::{Config, Core, Departure, Limits, Logic, run_process};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::output::{Outcome, Output};
use crate::{size, staking};

/// Prove chunks for a service. SIGTERM finishes the request in hand and leaves.
#[derive(clap::Args)]
#[group(id = "worker")]
pub struct Args {
    /// Folder for this worker's key and its cache. Without --ticket or --market-url, a missing key is made.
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
    /// A market that gives tickets for stakes. The worker then gets and renews its own.
    #[arg(long, env = "SHARDPROOF_MARKET_URL", conflicts_with = "ticket")]
    market_url: Option<Url>,
    /// Proving threads [default: one for each core].
    #[arg(long, env = "SHARDPROOF_THREADS")]
    threads: Option<NonZeroU32>,
    /// Bytes of disk for keys and slices.
    #[arg(long, env = "SHARDPROOF_CACHE_SIZE", default_value = "2^34", value_parser = size::parse::<u64>)]
    cache_size: u64,
    /// Bytes of memory for the requests in hand, and then for decoded keys and the state of other chunks
    /// [default: half of its threads' share of the machine, from 1.5 GiB up to 2 GiB a thread].
    #[arg(long, env = "SHARDPROOF_MEMORY_SIZE", value_parser = size::parse::<u64>)]
    memory_size: Option<u64>,
    /// Seconds after SIGTERM at which it leaves the request in hand to others. Give a few less than
    /// the notice that its machine gets.
    #[arg(long, env = "SHARDPROOF_NOTICE", default_value_t = 20)]
    notice: u32,
    /// Does nothing, since workers run no code of tenants. Earlier versions did.
    #[arg(long, hide = true)]
    no_calculators: bool,
    // It spares the leader's link, which otherwise carries this worker's inputs. Off, since a hostile
    // coordinator could then have the worker call its neighbours. Turn it on if the bucket is on the
    // worker's network, and the gateway is not. See journal/bugs/worker-fetches-any-url.md.
    /// Fetch inputs from a private address, even if the coordinator has a public one.
    #[arg(long, env = "SHARDPROOF_ALLOW_PRIVATE_STORE")]
    allow_private_store: bool,
}

impl Args {
    /// Sets up this process's heaps for so many workers, and returns the settings of each.
    pub fn prepare_process(self, workers: u32) -> Config {
        let Args {
            dir,
            coordinators,
            ca,
            ticket,
            threads,
            cache_size,
            memory_size,
            notice,
            allow_private_store,
            ..
        } = self;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let threads = threads.map_or(cores, NonZeroU32::get);
        shardproof_kernels::keep_heaps(threads.max(workers.min(cores)));
        crate::trimming::start();
        let memory_bytes = memory_size
            .unwrap_or_else(|| default_memory(threads, cores, machine_memory().unwrap_or(0)));
        let limits = Limits { threads, cache_bytes: cache_size, memory_bytes };
        Config {
            dir,
            coordinators,
            ca,
            ticket,
            limits,
            notice: Duration::from_secs(notice.into()),
            allow_private_store,
        }
    }
}

/// Runs until the worker has drained or is banned.
pub fn run(args: Args, output: Output) -> Result<Outcome> {
    run_wrapped(args, output, |core| core)
}

/// The same, with the worker's core inside other logic. The lab makes its rogues so.
pub fn run_wrapped<L: Logic>(
    mut args: Args,
    output: Output,
    wrap: impl FnOnce(Core) -> L,
) -> Result<Outcome> {
    if let Some(market) = &args.market_url {
        let (worker, file) = (staking::key_in(&args.dir)?.address(), args.dir.join("ticket.json"));
        keep_ticket(MarketClient::new(market)?, worker, file.clone())?;
        args.ticket = Some(file);
    }
    match run_process(args.prepare_process(1), wrap)? {
        Departure::Drained => output.yes(json!({ "banned": false }), "the worker has left"),
        Departure::Banned(reason) => {
            output.no(json!({ "banned": true, "reason": reason }), &reason)
        }
    }
}

/// Other workers may have the other cores, and as much memory for each.
fn default_memory(threads: u32, cores: u32, machine_bytes: u64) -> u64 {
    let each_thread = (machine_bytes / 2 / u64::from(cores.max(threads))).min(2 << 30);
    (u64::from(threads) * each_thread).max(3 << 29)
}

/// That of the machine, or the limit of this process, its container or its service if that is less.
pub(crate) fn machine_memory() -> Option<u64> {
    let (mut system, own) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    system.refresh_processes_specifics(
        ProcessesToUpdate::Some(&[own]),
        false,
        ProcessRefreshKind::nothing(),
    );
    let all =
        system.process(own)?.cgroup_limits().map_or(system.total_memory(), |it| it.total_memory);
    Some(all.min(getrlimit(Resource::Data).current.unwrap_or(all)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_memory_follows_the_workers_share_of_its_machine() {
        let mib = |threads, cores, gib: u64| default_memory(threads, cores, gib << 30) >> 20;
        assert_eq!([mib(2, 2, 2), mib(8, 8, 16), mib(4, 8, 16)], [1536, 8192, 4096]);
        assert_eq!([mib(64, 8, 16), mib(1, 1, 512)], [8192, 2048]);
        assert!(machine_memory().is_some_and(|bytes| bytes > 0));
    }
}
