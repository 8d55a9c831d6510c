//! Honest work that a receipt left unchecked is paid once the run's trials have been held.

use std::ops::Range;

use shardproof_coordinator::{
    proving::Work,
    records::encode,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{Id, api::Credit};

use crate::{
    late_trials::{DAY, before_the_opening, only_wires, with_a_lie_and_damaged_slices},
    service::{Service, truth},
    trial::address,
};

impl Service {
    /// Exactly what the first left unchecked of these workers, and nothing else.
    pub async fn assert_that_a_second_receipt_pays(&mut self, workers: Range<u8>) {
        let (first, mut seconds) = (self.receipt(0).await, Vec::new());
        for number in 1..self.receipts() {
            seconds.push(self.receipt(number).await);
        }
        seconds.retain(|it| it.batch == first.batch);
        let [second] = &seconds[..] else { panic!("{} receipts follow", seconds.len()) };
        assert_eq!(second.run, Id(first.run.0.map(|byte| !byte)));
        assert_eq!((second.workers.len(), &second.costs), (workers.len(), &first.costs));
        for worker in workers.map(address) {
            let [before, after] = [&first, second]
                .map(|it| &it.workers.iter().find(|it| it.worker == worker).unwrap().lines);
            let owed = before.iter().filter(|it| it.credit == Credit::Unchecked);
            assert!(
                owed.map(|it| (it.chunk, it.barrier))
                    .eq(after.iter().map(|it| (it.chunk, it.barrier)))
            );
            assert!(after.iter().all(|it| it.credit.is_earned()));
        }
    }

    async fn wait_a_day(&mut self) {
        self.run(SECOND, truth).await;
        self.now += DAY;
        self.run(SECOND, truth).await;
        assert_eq!((self.faulty(), self.receipts()), (0, 1));
    }
}

/// Worker 0 answers the first barrier truly, and leaves. Another then lies in the damaged chunk.
#[tokio::test]
async fn an_honest_signer_of_the_liars_own_chunk_is_paid_however_late_the_key_is_mended() {
    for dies_at in ["never", "the mending", "the draft", "the signature"] {
        let mut service = Service::start(0).await;
        service.damage_shard(0).await;
        service.join(0);
        service.run(500 * MILLISECOND, only_wires).await;
        service.dismiss_workers();
        (1..5).for_each(|worker| service.join(worker));
        service.run(2 * SECOND, |_, it| vec![it.place.chunk.max(1)]).await;
        assert_eq!(service.core.overview().failed_attempts, 1);
        service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
        service.wait_a_day().await;
        match dies_at {
            "the mending" => service.change_leader(),
            "the draft" => service.holds = |task| matches!(task.work, Work::Account(_)),
            "the signature" => service.holds = |task| matches!(task.work, Work::Sign(_)),
            _ => {}
        }
        service.mend_shards().await;
        service.change_leader();
        service.run(SECOND, truth).await;
        assert!(service.faulty() == 1 && service.keeps_nothing(), "{dies_at}");
        service.assert_that_a_second_receipt_pays(0..1).await;
    }
}

async fn cancelled_with_damaged_keys() -> Service {
    let mut service = before_the_opening(Service::start(4).await).await;
    service.damage_shards().await;
    service.cancel().await;
    service
}

#[tokio::test]
async fn a_receipt_that_can_pay_nobody_waits_only_a_day_too() {
    let mut service = cancelled_with_damaged_keys().await;
    service.wait_a_day().await;
    service.mend_shards().await;
    service.assert_that_a_second_receipt_pays(0..4).await;
    assert!(service.keeps_nothing());
}

#[tokio::test]
async fn honest_workers_are_paid_however_late_the_witness_is_sent_again() {
    let mut service = with_a_lie_and_damaged_slices().await;
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    service.wait_a_day().await;
    service.submit(1).await;
    service.run(15 * SECOND, truth).await;
    assert!(service.is_proved() && service.faulty() == 1 && service.keeps_nothing());
    service.assert_that_a_second_receipt_pays(1..4).await;
}

/// A receipt that the restore lost may have paid all of it.
#[tokio::test]
async fn a_run_from_before_a_fork_gets_no_second_receipt() {
    let mut service = cancelled_with_damaged_keys().await;
    service.store.0.insert("fork".into(), encode(&Id([7; 16])));
    service.change_leader();
    service.wait_a_day().await;
    service.mend_shards().await;
    assert!(service.receipts() == 1 && service.keeps_nothing());
}

#[tokio::test]
async fn one_that_a_restore_repeats_has_the_same_run_and_so_is_paid_once() {
    let mut service = cancelled_with_damaged_keys().await;
    service.wait_a_day().await;
    let mut backup = service.store.clone();
    service.mend_shards().await;
    let paid = service.receipt(1).await;
    backup.0.insert("fork".into(), encode(&Id([7; 16])));
    service.store = backup;
    service.change_leader();
    service.run(SECOND, truth).await;
    assert_eq!((service.receipts(), service.receipt(1).await.run), (2, paid.run));
}

/// The trial of junk lacks a key, and the samples lack their slices.
#[tokio::test]
async fn a_run_that_has_lacked_both_a_key_and_its_witness_gets_only_one() {
    let mut service = Service::start(1).await;
    service.damage_shard(0).await;
    service
        .run(500 * MILLISECOND, |_, it| truth(0, it).into_iter().filter(|&it| it > 0).collect())
        .await;
    for chunk in 1..8 {
        service.damage_slice(chunk).await;
    }
    service.sign_junk(false);
    service.dismiss_workers();
    service.run(SECOND, truth).await;
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    service.wait_a_day().await;
    service.submit(1).await;
    service.run(SECOND, truth).await;
    service.mend_shards().await;
    assert_eq!(service.faulty(), 1);
    service.assert_that_a_second_receipt_pays(0..1).await;
}
