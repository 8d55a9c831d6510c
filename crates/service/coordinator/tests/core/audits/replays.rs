//! An unproved run that is too large to be replayed at once is replayed in turns.

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Policy, keys,
    proving::{Rules, Task, Work},
    task_error::TaskError,
    time::{MILLISECOND, SECOND},
};
use shardproof_digest::Digest;
use shardproof_protocol::{Id, Request, api::Credit};
use shardproof_prover::fixture::Fixture;

use super::paid_lines;
use crate::late_trials::only_wires;
use crate::rig::{CIRCUIT, try_open};
use crate::service::{CHUNKS, Script, Service, truth};
use crate::trial::{Says, Trial, Turn, address, credits};

/// With these, each turn has one chunk.
fn rules() -> Rules {
    Rules { quick_replay: 0, ..Rules::default() }
}

fn is_turn(task: &Task) -> bool {
    matches!(&task.work, Work::Audit(it) if it.sitting.is_some())
}

fn last_chunk_lies(worker: u8, request: &Request) -> Vec<u32> {
    only_wires(worker, request).into_iter().map(|it| it % (CHUNKS - 1)).collect()
}

/// Its job was cancelled after the first barrier, and no core is ever idle.
async fn cancelled(script: Script) -> Service {
    let (cut, rules) = (Fixture::generated(Kind::Random, 256, 0, 5), rules());
    let mut service = Service::with_policy(4, cut, Policy { rules, ..Policy::default() }).await;
    service.holds = is_turn;
    service.run(100 * MILLISECOND, script).await;
    service.cancel().await;
    service
}

/// Returns whose it was.
async fn take_turn(service: &mut Service) -> String {
    assert_eq!(service.tasks.len(), 1, "turns go one at a time");
    let task = service.tasks.pop_front().unwrap();
    let Work::Audit(audit) = &task.work else { unreachable!() };
    let (tenant, done) =
        (audit.journal.record.tenant.clone(), service.resources.perform(&task).await);
    service.core.proving(|it| it.finished(task, done));
    service.run(20 * MILLISECOND, only_wires).await;
    tenant
}

async fn lose_slice(service: &Service, chunk: u32) {
    let (blobs, name) = (&service.resources.blobs, Digest::of(&service.cut.slices[chunk as usize]));
    for blob in blobs.list(keys::UPLOADS).await.unwrap() {
        if blob.contains(&name.to_string()) {
            blobs.put(&blob, "damaged".into()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn nothing_is_paid_until_the_last_chunk_is_replayed() {
    let mut service = cancelled(last_chunk_lies).await;
    for _ in 0..CHUNKS {
        assert_eq!((service.faulty(), paid_lines(&mut service).await), (0, 0));
        take_turn(&mut service).await;
    }
    service.run(SECOND, truth).await;
    let paid = paid_lines(&mut service).await;
    assert!(service.faulty() == 1 && (1..CHUNKS as usize).contains(&paid), "{paid}");
}

/// A leader that began again at the first chunk would never end.
#[tokio::test]
async fn leaders_that_each_last_one_commit_replay_it_all() {
    for hidden in [0, CHUNKS - 1] {
        let mut trial = Trial::new(0..CHUNKS).await;
        (trial.rules, trial.lifetime, trial.cancelled_at) = (rules(), 1, Some(1));
        let script = |turn: Turn| match turn.chunk == hidden {
            true => (1, Says::Garbage),
            false => (2, Says::Truth),
        };
        let receipt = trial.run(script).await;
        assert_eq!(trial.convicts, [address(1)].into());
        assert_eq!(credits(&receipt, 2), [(Credit::Used, CHUNKS as usize - 1)].into());
    }
}

#[tokio::test]
async fn the_next_leader_reads_no_chunk_that_has_been_replayed() {
    let mut service = cancelled(only_wires).await;
    for chunk in 0..3 {
        take_turn(&mut service).await;
        lose_slice(&service, chunk).await;
    }
    service.change_leader();
    service.run(SECOND, truth).await;
    assert_eq!(paid_lines(&mut service).await, CHUNKS as usize);
}

#[tokio::test]
async fn only_the_lines_of_a_lost_chunk_are_unchecked() {
    for rules in [rules(), Rules::default()] {
        let mut trial = Trial::new(1..CHUNKS).await;
        (trial.rules, trial.cancelled_at, trial.is_skipped) = (rules, Some(1), true);
        let says = |chunk| if chunk == 0 { Says::Garbage } else { Says::Truth };
        let receipt = trial.run(|turn| (1, says(turn.chunk))).await;
        let expected = [(Credit::Unchecked, 1), (Credit::Used, CHUNKS as usize - 1)];
        assert_eq!(credits(&receipt, 1), expected.into());
    }
}

/// With so many chunks, the replies of every barrier are a blob. No check reads the false table.
#[tokio::test]
async fn a_lie_is_found_though_the_replies_that_its_challenges_follow_from_were_lost() {
    let cut = Fixture::generated(Kind::Random, 3000, 0, 2);
    let mut service = Service::with_policy(4, cut, crate::trailing::policy(0)).await;
    let script = |_, it: &Request| match (it.query.name(), it.place.chunk) {
        ("table", 0) => Vec::new(),
        ("table", 100) => vec![0],
        (_, chunk) => vec![chunk],
    };
    service.run(SECOND, script).await;
    assert!(service.asked.iter().any(|it| (it.1, it.2) == ("table", 100)));
    let journal = service.resources.blobs.list(keys::JOURNALS).await.unwrap();
    assert_eq!((journal.is_empty(), service.faulty()), (false, 0));
    for blob in journal {
        service.resources.blobs.put(&blob, "damaged".into()).await.unwrap();
    }
    service.cancel().await;
    assert_eq!(service.faulty(), 1);
    let lines = service.receipt(0).await.workers.into_iter().flat_map(|it| it.lines);
    assert!(!Vec::from_iter(lines.map(|it| it.credit)).contains(&Credit::Unchecked));
}

#[tokio::test]
async fn a_slice_that_an_early_turn_lacks_is_recalled_while_its_workers_have_it() {
    let mut service = cancelled(only_wires).await;
    service.hands_back = |_, piece| Some(piece);
    lose_slice(&service, 0).await;
    service.core.ledger(|it| it.skip("tenant", 0)).unwrap();
    take_turn(&mut service).await;
    service.run(40 * SECOND, truth).await;
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    assert_eq!(paid_lines(&mut service).await, CHUNKS as usize);
}

#[tokio::test]
async fn a_turn_that_fails_is_taken_again() {
    let mut service = cancelled(only_wires).await;
    let task = service.tasks.pop_front().unwrap();
    service.holds = |_| false;
    service.core.proving(|it| it.finished(task, Err(TaskError::Transient("the test's".into()))));
    service.run(11 * SECOND, truth).await;
    assert_eq!(paid_lines(&mut service).await, CHUNKS as usize);
}

#[tokio::test]
async fn no_job_blame_or_other_audit_waits_for_a_turn() {
    let mut service = cancelled(only_wires).await;
    let (cut, key) = (Digest::of(&service.cut.key.to_bytes()), service.cut.key.clone());
    service.core.ledger(|it| it.add_circuit("other", CIRCUIT, cut, key)).unwrap();
    service.submit_as("other", CIRCUIT, 0).await;
    service.run(3 * SECOND, |worker, it| vec![it.place.chunk ^ u32::from(worker == 0)]).await;
    assert!(service.is_proved() && service.faulty() == 1);
    assert_eq!(service.core.proving(|it| it.feed_head().count), 1);
    assert!(service.tasks.len() == 1 && is_turn(&service.tasks[0]));
}

#[tokio::test]
async fn tenants_take_turns() {
    let mut service = cancelled(only_wires).await;
    let (cut, key) = (Digest::of(&service.cut.key.to_bytes()), service.cut.key.clone());
    service.core.ledger(|it| it.add_circuit("other", CIRCUIT, cut, key)).unwrap();
    for (tenant, batch) in [("tenant", 1), ("other", 0)] {
        service.submit_as(tenant, CIRCUIT, batch).await;
        service.run(100 * MILLISECOND, only_wires).await;
        service.core.ledger(|it| it.cancel(tenant, batch)).unwrap();
        service.run(100 * MILLISECOND, only_wires).await;
    }
    for tenant in ["tenant", "other"].repeat(CHUNKS as usize) {
        assert_eq!(take_turn(&mut service).await, tenant);
    }
    service.run(SECOND, truth).await;
    assert_eq!(paid_lines(&mut service).await, 2 * CHUNKS as usize, "each one's oldest is paid");
}

/// Their records and witnesses must have a bound all the same.
#[tokio::test]
async fn runs_that_wait_for_turns_refuse_no_batch_and_hold_jobs_back_only_at_1024() {
    for (runs, is_held_back) in [(1023u128, false), (1024, true)] {
        let mut service = cancelled(only_wires).await;
        let run = service.core.keep().journals.pop_first().unwrap().to_string();
        for (key, value) in service.store.0.clone().into_iter().filter(|it| it.0.contains(&run)) {
            let of_copy = |copy: u128| key.replace(&run, &Id(copy.to_be_bytes()).to_string());
            service.store.0.extend((1..runs).map(|copy| (of_copy(copy), value.clone())));
        }
        service.change_leader();
        service.holds = is_turn;
        (0..4).for_each(|worker| service.join(worker));
        service.run(200 * MILLISECOND, truth).await;
        assert!(try_open(&mut service.core, &service.cut, 2).is_ok());
        service.submit(1).await;
        service.run(2 * SECOND, truth).await;
        assert_eq!(service.is_proved(), !is_held_back);
        assert_eq!(service.core.ledger(|it| it.is_held_back("tenant")), is_held_back);
    }
}
