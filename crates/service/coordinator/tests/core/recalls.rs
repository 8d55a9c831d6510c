//! What the blob store has lost, or cannot read, comes back from the workers or holds up nobody else.

use bytes::Bytes;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    ledger::Ledger,
    proving::{Task, Work},
    records::Lookup,
    task_error::{KeyName, TaskError},
    time::{MILLISECOND, SECOND},
};
use shardproof_digest::Digest;
use shardproof_protocol::{Recall, api::Credit};
use shardproof_prover::fixture::Fixture;

use crate::{
    late_trials::{DAY, before_the_opening, first_lies, only_wires, with_only_a_benched_worker},
    service::{CHUNKS, Service, truth},
};

async fn with_damaged_shards(hands_back: fn(u8, Bytes) -> Option<Bytes>) -> Service {
    let mut service = Service::start(0).await;
    (service.hands_back, service.have_keys) = (hands_back, true);
    service.damage_shards().await;
    service
}

#[tokio::test]
async fn a_lie_fails_no_job_while_one_worker_hands_the_damaged_key_back() {
    fn only<const HONEST: u8>(worker: u8, piece: Bytes) -> Option<Bytes> {
        match worker ^ HONEST {
            0 => Some(piece),
            1 => Some(vec![0; piece.len()].into()),
            2 => Some([&piece[..], b"more"].concat().into()),
            _ => None,
        }
    }
    for hands_back in [only::<1>, only::<2>, only::<3>] {
        let mut service = with_damaged_shards(hands_back).await;
        (0..4).for_each(|worker| service.join(worker));
        service.run(25 * SECOND, first_lies).await;
        assert!(service.is_proved() && service.faulty() == 1 && service.keeps_nothing());
        assert_eq!(service.kinds_of_credit(0, 0).await, [Credit::Forfeited]);
    }
}

#[tokio::test]
async fn nor_under_a_new_leader_whose_workers_are_yet_to_come_back() {
    let mut service = with_damaged_shards(|_, piece| Some(piece)).await;
    (0..4).for_each(|worker| service.join(worker));
    service.holds = is_replay;
    service.run(2 * SECOND, first_lies).await;
    service.change_leader();
    service.run(3 * SECOND, first_lies).await;
    (0..4).for_each(|worker| service.join(worker));
    service.run(5 * SECOND, first_lies).await;
    assert!(service.is_proved() && service.faulty() == 1);
}

#[tokio::test]
async fn one_audit_has_every_key_recalled_that_it_missed() {
    let mut service = with_damaged_shards(|_, piece| Some(piece)).await;
    service.join(0);
    service.run(SECOND, only_wires).await;
    service.holds = |task| matches!(task.work, Work::AwaitKey(_));
    service.cancel().await;
    for shard in &service.cut.shards {
        assert!(service.resources.key(Digest::of(shard)).await.is_ok());
    }
}

#[tokio::test]
async fn an_honest_signer_of_the_liars_chunk_that_comes_back_with_the_key_is_paid() {
    for has_new_leader in [false, true] {
        let mut service = with_damaged_shards(|_, piece| Some(piece)).await;
        service.join(9);
        service.run(500 * MILLISECOND, only_wires).await;
        service.dismiss_workers();
        service.have_keys = false;
        service.join(0);
        service.run(2 * SECOND, first_lies).await;
        service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
        service.run(SECOND, truth).await;
        if has_new_leader {
            service.change_leader();
        }
        service.now += DAY / 2;
        service.run(SECOND, truth).await;
        service.have_keys = true;
        service.join(9);
        service.run(10 * SECOND, truth).await;
        assert_eq!((service.faulty(), service.receipts()), (1, 1));
        assert_eq!(service.kinds_of_credit(0, 9).await, [Credit::Used]);
    }
}

#[tokio::test]
async fn a_long_key_is_handed_back_in_pieces() {
    let cut = Fixture::generated(Kind::Random, 1 << 15, 0, 14);
    assert!(cut.shards[0].len() > Recall::PIECE_BYTES);
    let mut service = Service::with_cut(0, cut).await;
    (service.hands_back, service.have_keys) = (|_, piece| Some(piece), true);
    service.join(0);
    service.damage_shards().await;
    service.run(SECOND, |_, _| Vec::new()).await;
    service.sign_junk(false);
    service.run(2 * SECOND, |_, _| Vec::new()).await;
    assert_eq!((service.faulty(), service.core.overview().failures), (1, 0));
}

#[tokio::test]
async fn a_job_whose_only_worker_is_barred_names_the_key() {
    let mut service = with_only_a_benched_worker(first_lies, false).await;
    let named = |ledger: &mut Ledger| match ledger.job("tenant", 1) {
        Ok(Lookup::Here((job, _))) => job.unreadable,
        _ => panic!("it is live"),
    };
    assert!(service.core.ledger(named).is_some_and(|blob| blob.starts_with("keys/")));
    service.mend_shards().await;
    assert_eq!(service.core.ledger(named), None);
}

impl Service {
    /// For so long, each task that is held ends as if this key, or else a slice, gave only errors.
    async fn fail_to_read(&mut self, key: Option<KeyName>, seconds: u64) {
        for _ in 0..10 * seconds {
            self.run(100 * MILLISECOND, truth).await;
            for task in std::mem::take(&mut self.tasks) {
                let error = TaskError::Unreadable(key, "it is the test's".into());
                self.core.proving(|it| it.finished(task, Err(error)));
            }
        }
    }
}

fn is_replay(task: &Task) -> bool {
    matches!(&task.work, Work::Compute(it) if it.computation.may_convict())
        || matches!(task.work, Work::Judge(_))
}

#[tokio::test]
async fn a_key_that_only_gives_errors_fails_no_job_and_is_recalled() {
    let mut service = with_damaged_shards(|_, piece| Some(piece)).await;
    let shard = &service.cut.shards[0];
    let key = KeyName { digest: Digest::of(shard), bytes: shard.len() as u64 };
    service.run(20 * MILLISECOND, truth).await;
    service.holds = is_replay;
    service.sign_junk(false);
    service.fail_to_read(Some(key), 30).await;
    service.join(2);
    service.fail_to_read(Some(key), 1).await;
    assert!(service.resources.key(key.digest).await.is_ok());
    service.holds = |_| false;
    service.run(10 * SECOND, truth).await;
    assert!(service.is_proved() && service.faulty() == 1);
}

#[tokio::test]
async fn a_slice_that_only_gives_errors_holds_a_receipt_for_a_day() {
    let mut service = Service::start(0).await;
    service.run(20 * MILLISECOND, truth).await;
    service.holds = is_replay;
    service.sign_junk(true);
    service.join(2);
    service.fail_to_read(None, 5).await;
    assert!(service.is_proved() && service.receipts() == 0);
    service.now += DAY;
    service.fail_to_read(None, 2).await;
    assert_eq!(service.kinds_of_credit(0, 2).await, [Credit::Used]);
}

#[tokio::test]
async fn its_audit_holds_up_no_other_of_that_tenant() {
    let mut service = before_the_opening(Service::start(4).await).await;
    service.holds = |task| matches!(&task.work, Work::Audit(it) if it.journal.record.batch == 0 && !it.is_overdue);
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.fail_to_read(None, 1).await;
    service.cut = Fixture::generated(Kind::Random, 256, 1, 5);
    service.submit(1).await;
    let mut service = before_the_opening(service).await;
    service.core.ledger(|l| l.cancel("tenant", 1)).unwrap();
    service.fail_to_read(None, 2).await;
    assert_eq!((service.receipt(0).await.batch, service.receipts()), (1, 1));
    service.now += DAY;
    service.fail_to_read(None, 12).await;
    assert_eq!(service.receipts(), 2);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn nor_the_receipt_of_a_later_batch_with_its_statement() {
    let mut service = before_the_opening(Service::start(4).await).await;
    service.holds = |task| matches!(&task.work, Work::Audit(it) if it.journal.record.batch == 0 && it.stand_in.is_none());
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.fail_to_read(None, 1).await;
    service.submit(1).await;
    service.fail_to_read(None, 60).await;
    assert!(service.is_proved());
    let has_receipt = service.all_receipts().await.iter().any(|it| it.batch == 1);
    assert!(has_receipt, "known issue: it waits for the audit of the cancelled run");
}

/// No doubt arises before the run ends, so only its audit finds that the witness is destroyed.
#[tokio::test]
async fn workers_keep_their_slices_for_the_audit_under_any_leader() {
    for has_new_leader in [false, true] {
        let mut service = Service::start(4).await;
        service.hands_back = |_, piece| Some(piece);
        let script = |worker, it: &_| match only_wires(worker, it).is_empty() {
            true => Vec::new(),
            false => first_lies(worker, it),
        };
        service.run(500 * MILLISECOND, script).await;
        for chunk in 0..CHUNKS {
            service.damage_slice(chunk as usize).await;
        }
        service.holds = |task| matches!(task.work, Work::Audit(_));
        service.cancel().await;
        service.holds = |_| false;
        if has_new_leader {
            service.change_leader();
            service.run(2 * SECOND, truth).await;
            (0..4).for_each(|worker| service.join(worker));
        }
        service.run(12 * SECOND, truth).await;
        assert_eq!((service.faulty(), service.receipts()), (1, 1), "{has_new_leader}");
        assert_eq!(service.kinds_of_credit(0, 3).await, [Credit::Used]);
        assert!(service.has_released_all() && service.keeps_nothing());
    }
}

#[tokio::test]
async fn so_they_do_for_junk_that_the_next_leader_must_try() {
    let mut service = Service::start(0).await;
    service.hands_back = |_, piece| Some(piece);
    service.damage_slice(0).await;
    service.run(20 * MILLISECOND, truth).await;
    service.holds = |task| is_replay(task) || matches!(task.work, Work::MakeSpares(_));
    service.sign_junk(true);
    service.join(2);
    service.run(5 * SECOND, truth).await;
    assert!(service.is_proved());
    service.change_leader();
    service.run(2 * SECOND, truth).await;
    service.join(2);
    service.run(12 * SECOND, truth).await;
    assert_eq!((service.faulty(), service.receipts()), (1, 1));
    assert!(service.has_released_all() && service.keeps_nothing());
}

/// Workers are never sent to a spare, so with one they would be asked in vain at every barrier.
#[tokio::test]
async fn a_job_whose_workers_cannot_get_a_slice_fails_though_the_leader_has_a_spare() {
    let mut service = Service::start(0).await;
    service.run(20 * MILLISECOND, truth).await;
    service.holds = |task| matches!(&task.work, Work::Compute(it) if it.computation.may_convict());
    service.sign_junk(true);
    service.run(20 * MILLISECOND, truth).await;
    service.holds = |_| false;
    service.damage_slice(0).await;
    let run = service.core.proving(|it| it.demands()[0].workload.job.run);
    service.core.proving(|it| it.check_inputs(run, 0));
    service.run(SECOND, truth).await;
    assert_eq!(service.faulty(), 1, "the spare still convicts");
    assert_eq!(service.core.overview().failures, 1);
}
