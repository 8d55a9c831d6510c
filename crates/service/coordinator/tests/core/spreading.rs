//! `--spread`.

use std::collections::BTreeSet;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{Policy, core::Action, time::SECOND};
use shardproof_protocol::{Address, Hello, Order, Report};
use shardproof_prover::fixture::Fixture;
use shardproof_scheduler::Tuning;

use crate::rig::{Store, core_with, submit};

const WORKERS: usize = 4;

/// How many workers are asked for as many chunks, when one has every key and the rest are far away.
fn asked(spread: bool) -> usize {
    let cut = Fixture::generated(Kind::Random, 64 * WORKERS as u64, 0, 6);
    let mut core = core_with(
        Policy { tuning: Tuning { spread, ..Tuning::default() }, ..Policy::default() },
        &cut,
    );
    let keys: Vec<_> = cut.key.chunks.iter().flat_map(|chunk| [chunk.shard, chunk.basis]).collect();
    let near = core.join(Address([0; 20]), Hello { keys, ..Hello::default() }).unwrap();
    core.report(near, Report::Pong);
    let far = (1..WORKERS as u8).map(|n| core.join(Address([n; 20]), Hello::default()).unwrap());
    for session in far.collect::<Vec<_>>() {
        core.at(SECOND).report(session, Report::Pong);
    }
    Store::default().follow(&mut core);
    submit(&mut core, &cut, 0);
    let asked = core.actions().into_iter().filter_map(|action| match action {
        Action::Order(to, Order::Assign { .. }) => Some(to.worker),
        _ => None,
    });
    asked.collect::<BTreeSet<_>>().len()
}

#[test]
fn spreading_asks_every_worker_where_fewer_would_be_quicker() {
    assert_eq!(asked(true), WORKERS);
    assert!(asked(false) < WORKERS);
}
