//! What a hostile worker's claims and a hostile tenant's calls can do to the core, in virtual time.

use shardproof_coordinator::{
    core::{Action, Core},
    keys::SliceRef,
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_protocol::{Address, Hello, Order, Report};

use crate::rig::{core_with_a_circuit, open};

fn heartbeat(link_bytes_per_s: Option<u64>) -> Report {
    Report::Heartbeat { link_bytes_per_s, cpu_us: u64::MAX, peak_memory_bytes: u64::MAX }
}

/// A worker sits on a request, having claimed `link` and answered a ping after `round_trip`.
/// Returns whether an honest one is asked instead within a minute.
fn loses_its_request(link: u64, round_trip: Time) -> bool {
    let (mut core, cut) = core_with_a_circuit();
    let hostile = core.join(Address([1; 20]), Hello::default()).unwrap();
    core.at(round_trip).report(hostile, Report::Pong);
    core.report(hostile, heartbeat(Some(link)));
    let (upload, bytes) = (open(&mut core, &cut, 0), cut.slices[0].len() as u64);
    core.ledger(|l| l.slice_stored(upload, 0, SliceRef { bytes, ..SliceRef::default() }));
    let asks = |core: &mut Core, worker| {
        let asks = |action: &Action| matches!(action, Action::Order(to, Order::Assign { .. }) if *to == worker);
        core.actions().iter().any(asks)
    };
    assert!(asks(core.at(round_trip + SECOND), hostile));
    let honest = core.join(Address([2; 20]), Hello::default()).unwrap();
    (10..600).any(|tenth| {
        core.at(round_trip + tenth * 100 * MILLISECOND);
        core.report(hostile, heartbeat(Some(link)));
        core.report(honest, heartbeat(None));
        asks(&mut core, honest)
    })
}

#[test]
fn no_claim_about_its_link_lets_a_worker_sit_on_a_request() {
    for link in [0, 1, u64::MAX] {
        assert!(loses_its_request(link, 0), "{link} bytes a second");
    }
}

#[test]
fn a_slow_pong_does_not_let_a_worker_sit_on_a_request() {
    assert!(loses_its_request(u64::MAX, 3600 * SECOND));
}

#[test]
fn identities_that_came_and_went_keep_nobody_out() {
    let (mut core, _) = core_with_a_circuit();
    for number in 0..20_000u32 {
        let address = Address(std::array::from_fn(|i| number.to_le_bytes()[i % 4]));
        let session = core.join(address, Hello::default()).unwrap();
        core.fleet(|fleet| fleet.leave(session));
    }
}

#[test]
fn skipping_their_batches_does_not_free_uploads_from_every_bound() {
    let (mut core, cut) = core_with_a_circuit();
    let waiting = open(&mut core, &cut, 1000);
    for batch in 0..500 {
        open(&mut core, &cut, batch);
        core.ledger(|l| l.skip("tenant", batch)).unwrap();
    }
    let open = core.keep().uploads;
    assert!(open.contains(&waiting) && open.len() < 64, "{} are open", open.len());
}
