//! Every kind of record and blob is flipped, cut short, deleted and swapped under a real service,
//! and every kind of blob is made to give errors.
//!
//! It knows the service by its API and its documents, and the stores as bytes under keys.
//! `DAMAGE_ONLY=TEXT` runs the cases with that text in their names, such as `Delete job/`.

mod batches;
mod cases;
mod judge;
mod original;
mod site;
mod visit;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use original::Original;
use site::Backend;

const TENANTS: [&str; 2] = ["alice", "bob"];
/// Only there to end a case that would hang.
const FOR_EVER: Duration = Duration::from_secs(60);
thread_local! {
    /// What a case that gives errors may take besides, since each copy's takes 20 s to be believed.
    static BELIEVING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}
const KINDS: &[&str] = &[
    "_journals/*/*",
    "_uploads/*/*",
    "_uploads/*/pack-*",
    "archive/circuit/*/*",
    "archive/job/*/*",
    "archive/job/*/* (all copies)",
    "archive/receipt/*",
    "archive/statement/*/*",
    "circuit/*/*",
    "copy/job/*/*",
    "cuts/* (cut key)",
    "deployment",
    "deployment/*/*-*-*-*",
    "entry/*/*",
    "evidence/*",
    "floor/*",
    "history",
    "job/*/*",
    "job/*/* (all copies)",
    "keys/* (basis)",
    "keys/* (cut key)",
    "keys/* (cut key) (all copies)",
    "keys/* (shard)",
    "proofs/*/*/*",
    "proofs/*/*/* (all copies)",
    "proven/*",
    "receipt-count",
    "receipt/*",
    "run/*",
    "time-left/*",
    "upload/*",
    "verdict/*/*",
];

#[test]
fn no_damage_to_the_embedded_stores_breaks_a_promise() {
    run_every_case(Backend::Embedded);
}

#[test]
fn no_damage_to_etcd_or_s3_breaks_a_promise() {
    run_every_case(Backend::EtcdAndS3);
}

/// Its cases mostly wait, until an error has lasted long enough to be believed.
#[test]
fn nor_does_a_blob_that_gives_errors() {
    let original = block_on(Original::make(Backend::Embedded)).unwrap();
    run(&original, cases::with_errors(&original), 16);
}

fn run_every_case(backend: Backend) {
    let original = block_on(Original::make(backend)).unwrap();
    let cases = cases::all(&original);
    let met: BTreeSet<_> = cases.iter().map(|case| case.kind.as_str()).collect();
    let missed: Vec<_> = KINDS.iter().filter(|kind| !met.contains(*kind)).collect();
    assert!(missed.is_empty(), "no {missed:?} among {met:?}");
    run(
        &original,
        cases,
        thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 16)),
    );
}

fn run(original: &Original, mut cases: Vec<cases::Case>, lanes: usize) {
    let backend = original.backend;
    let only = std::env::var("DAMAGE_ONLY").unwrap_or_default();
    cases.retain(|case| case.to_string().contains(&only));
    let (waiting, gravest) = (Mutex::new(cases.iter()), Mutex::new(BTreeMap::<_, usize>::new()));
    let lane = || {
        while let Some(case) = { waiting.lock().unwrap().next() } {
            BELIEVING.set(Duration::from_secs(if case.gives_errors { 40 } else { 0 }));
            let breaches = block_on(visit::run(original, case)).unwrap();
            for (breach, how) in &breaches {
                println!("{backend:?}: {case}\n    {breach:?}: {how:.1200}");
            }
            if let Some(breach) = breaches.into_keys().next() {
                *gravest.lock().unwrap().entry(breach).or_default() += 1;
            }
        }
    };
    thread::scope(|scope| (0..lanes).for_each(|_| drop(scope.spawn(lane))));
    let gravest = gravest.into_inner().unwrap();
    println!("{backend:?}: {} cases", cases.len());
    assert!(gravest.is_empty(), "cases by their gravest breach: {gravest:?}");
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    tokio::time::timeout(FOR_EVER + BELIEVING.get(), wait)
        .await
        .with_context(|| format!("waited in vain for {what}"))
}
