//! A hive: many real workers in one process, each with its own key, folder and connections.
//!
//! To a coordinator they are separate machines. They share one thread for the network, and each
//! step that is being computed has threads of its own.

use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use shardproof_protocol::Identity;
use shardproof_slicing::raise_file_limit;
use shardproof_system::KeyFile;
use shardproof_worker::{Config, Core, IDENTITY_FILE, Logic, Machine, run_on};
use tokio::task::{JoinSet, LocalSet, spawn_blocking};
use tokio::time::timeout;

const DISK_THREADS: usize = 8;

/// Keeps so many workers running, in folders under `config.dir`. One that is banned is replaced by a
/// new identity with an empty disk. So is one that has had its time, which is `lifetime` on average.
/// `wrap` is told the number of the place, which a successor keeps.
pub fn run<L: Logic + 'static>(
    config: &Config,
    workers: usize,
    lifetime: Option<Duration>,
    wrap: impl Fn(usize, Core) -> L + 'static,
) -> Result<Infallible> {
    ensure!(config.ticket.is_none(), "a ticket admits one key, so a hive needs open admission");
    raise_file_limit();
    let member =
        |number: usize| Config { dir: config.dir.join(number.to_string()), ..config.clone() };
    let members: Vec<_> = (0..workers).map(member).collect();
    // Keys are synced to disk, which must not space out the members' first dials.
    members.par_iter().try_for_each(make_key)?;

    let (machine, wrap) = (Machine::new(workers, config.limits.threads)?, Rc::new(wrap));
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(DISK_THREADS).enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let mut seats = JoinSet::new();
        for (number, config) in members.into_iter().enumerate() {
            let wrap = wrap.clone();
            let wrap = move |core| wrap(number, core);
            seats.spawn_local(keep_filled(machine.clone(), config, lifetime, wrap));
        }
        seats.join_next().await.context("a hive needs at least one worker")??
    })
}

fn make_key(config: &Config) -> Result<()> {
    std::fs::create_dir_all(&config.dir)?;
    Identity::load_or_create(config.dir.join(IDENTITY_FILE))?;
    Ok(())
}

async fn keep_filled<L: Logic>(
    machine: Machine,
    config: Config,
    lifetime: Option<Duration>,
    wrap: impl Fn(Core) -> L,
) -> Result<Infallible> {
    loop {
        let exponential = -(1.0 - rand::random::<f64>()).ln();
        let life = lifetime.map_or(Duration::MAX, |mean| mean.mul_f64(exponential));
        let worker = run_on(machine.clone(), config.clone(), &wrap, pending());
        timeout(life, worker).await.ok().transpose()?;
        let config = config.clone();
        spawn_blocking(move || {
            // A download that was under way may still write there, so the folder first loses its name.
            let former = config.dir.with_extension("former");
            std::fs::rename(&config.dir, &former)?;
            std::fs::remove_dir_all(former)?;
            make_key(&config)
        })
        .await??;
    }
}
