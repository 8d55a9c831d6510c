//! A lie is judged, and work is paid, though the leader changes or a blob is damaged first.

use shardproof_accountable::Rivals;
use shardproof_circuit::{Digest, generate::Kind};
use shardproof_coordinator::{
    keys,
    proving::Work,
    records::{EntryRecord, Lookup, ReceiptRecord, decode, encode},
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{
    Identity, Reply, Request, SignedReceipt,
    api::{Credit, Receipt},
};
use shardproof_prover::fixture::Fixture;
use shardproof_scheduler::Answered;

use crate::{
    service::{CHUNKS, Service, truth},
    trial::address,
};

const DAY: u64 = 24 * 3600 * SECOND;

fn first_lies(worker: u8, request: &Request) -> Vec<u32> {
    vec![(request.place.chunk + u32::from(worker == 0)) % CHUNKS]
}

impl Service {
    fn change_leader(&mut self) {
        self.core = self.store.elect(self.now, &self.cut).unwrap();
        (self.tasks, self.sessions) = Default::default();
        self.holds = |_| false;
    }

    fn dismiss_workers(&mut self) {
        while let Some((session, _)) = self.sessions.pop_first() {
            self.core.fleet(|fleet| fleet.leave(session));
        }
    }

    async fn set_shards(&self, value: fn(&[u8]) -> &[u8]) {
        for shard in &self.cut.shards {
            let value = value(shard).to_vec().into();
            self.shop.blobs.put(&keys::key(Digest::of(shard)), value).await.unwrap();
        }
    }

    async fn damage_shards(&self) {
        self.set_shards(|_| b"damaged").await
    }

    async fn damage_shard(&self, chunk: u32) {
        let key = keys::key(Digest::of(&self.cut.shards[chunk as usize]));
        self.shop.blobs.put(&key, "damaged".into()).await.unwrap();
    }

    /// Whether the receipt pays worker 1, whom the mending of a key convicts after that receipt.
    async fn pays_a_late_convict(&mut self) -> bool {
        self.now += DAY;
        self.run(SECOND, truth).await;
        assert_eq!((self.faulty(), self.receipts()), (0, 1));
        self.mend_shards().await;
        assert_eq!(self.faulty(), 1);
        let workers = self.receipt(0).await.workers;
        let convict = workers.iter().find(|it| it.worker == address(1)).expect("it has lines");
        convict.lines.iter().any(|it| it.credit.is_earned())
    }

    /// Until each task that waits for them has been tried again.
    async fn mend_shards(&mut self) {
        self.set_shards(|sound| sound).await;
        self.now += 60 * SECOND;
        self.run(5 * SECOND, truth).await;
    }

    fn sign_junk(&mut self, is_one_on_time: bool) {
        self.sign_junk_at(0, 0, is_one_on_time)
    }

    fn sign_junk_at(&mut self, barrier: usize, chunk: u32, is_one_on_time: bool) {
        let run = self.core.proving(|it| it.demands()[0].workload.job.run);
        let request = self.core.proving(|it| it.request(run, chunk).0.digest());
        let junk = Reply::sign(&Identity::from_seed([1; 32]), request, "junk".into());
        let rivals = Rivals { late: Vec::new(), is_one_on_time };
        self.core.proving(|it| it.replied(Answered { run, barrier, chunk, rivals }, junk));
    }

    fn receipts(&mut self) -> u64 {
        self.core.proving(|it| it.feed_head().count)
    }

    async fn damage_blobs(&self, folder: &str) {
        let blobs = self.shop.blobs.list(folder).await.unwrap();
        assert!(!blobs.is_empty());
        for blob in blobs {
            self.shop.blobs.put(&blob, "damaged".into()).await.unwrap();
        }
    }

    async fn receipt(&mut self, number: u64) -> Receipt {
        let Some((_, Lookup::Here(stored))) = self.core.proving(|it| it.receipts(number, 1)).pop()
        else {
            panic!("there is no receipt {number}")
        };
        SignedReceipt::from(stored.load::<ReceiptRecord>(&self.shop.blobs).await.unwrap()).receipt
    }

    fn keeps_nothing(&self) -> bool {
        let kinds = ["run/", "entry/", "doubt/", "unsolved/"];
        !self.store.0.keys().any(|key| kinds.iter().any(|kind| key.starts_with(kind)))
    }
}

#[tokio::test]
async fn junk_convicts_though_the_leader_changes_before_its_replay() {
    for is_one_on_time in [false, true] {
        let mut service = Service::start(0).await;
        service.run(20 * MILLISECOND, truth).await;
        service.sign_junk(is_one_on_time);
        service.holds = |_| true;
        service.run(SECOND, truth).await;
        service.change_leader();
        service.run(SECOND, truth).await;
        assert_eq!(service.faulty(), 1);
        service.join(0);
        service.run(15 * SECOND, truth).await;
        assert!(service.is_proved() && service.keeps_nothing());
    }
}

#[tokio::test]
async fn a_liar_is_convicted_however_late_its_key_is_mended() {
    for (is_junk, has_new_leader) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut service = Service::start(if is_junk { 0 } else { 4 }).await;
        service.damage_shards().await;
        service.run(20 * MILLISECOND, first_lies).await;
        if is_junk {
            service.sign_junk(false);
        }
        service.run(2 * SECOND, first_lies).await;
        service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
        for _ in 0..3 {
            service.now += DAY;
            service.run(SECOND, truth).await;
            assert_eq!((service.faulty(), service.receipts()), (0, 1));
            if has_new_leader {
                service.change_leader();
            }
            assert_eq!(service.core.keep().uploads.len(), 1);
        }
        service.mend_shards().await;
        assert_eq!((service.faulty(), service.receipts()), (1, 1), "{is_junk} {has_new_leader}");
        assert!(service.keeps_nothing() && service.core.keep().uploads.is_empty());
    }
}

/// A chunk of another witness passes every check. Only one of the chunks can be the one sampled.
#[tokio::test]
async fn it_is_not_paid_meanwhile_for_a_true_sample_of_another_chunk() {
    for chunk in 0..3 {
        let mut service = Service::start(0).await;
        let other = Fixture::generated(Kind::Random, 256, 1, 5);
        service.cut.slices[chunk] = other.slices[chunk].clone();
        service.damage_shard(chunk as u32).await;
        service.join(1);
        service.run(2 * SECOND, truth).await;
        assert_eq!(service.core.overview().failed_attempts, 1);
        assert!(!service.pays_a_late_convict().await, "{chunk}");
    }
}

/// Worker 1 has answered the first barrier truly, and the second with junk that cannot be tried.
async fn with_true_answers_and_untried_junk(chunk: u32) -> Service {
    let mut service = Service::start(0).await;
    service.damage_shard(chunk).await;
    service.join(1);
    let only_wires = |worker, it: &Request| match it.query.name() {
        "wires" => truth(worker, it),
        _ => Vec::new(),
    };
    service.run(500 * MILLISECOND, only_wires).await;
    service.sign_junk_at(1, chunk, true);
    service.dismiss_workers();
    service
}

#[tokio::test]
async fn nor_is_a_signer_of_junk() {
    for chunk in 0..3 {
        let mut service = with_true_answers_and_untried_junk(chunk).await;
        service.run(SECOND, truth).await;
        assert!(!service.pays_a_late_convict().await, "{chunk}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_late_convict_earns_nothing_in_a_run_that_was_proved() {
    let mut service = with_true_answers_and_untried_junk(0).await;
    service.holds = |task| matches!(&task.work, Work::Compute(it) if it.computation.is_optional());
    service.join(2);
    service.run(15 * SECOND, truth).await;
    assert!(service.is_proved());
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    assert!(!service.pays_a_late_convict().await, "known issue: the proof vouched for its answers");
}

/// Each run has one worker, who lies in it. An honest job follows. Returns how many are convicted.
async fn convicts_of_runs_with_damaged_keys(runs: u8) -> usize {
    let mut service = Service::start(0).await;
    service.damage_shards().await;
    for batch in 0..runs {
        service.join(batch);
        service.run(SECOND, |_, it| first_lies(0, it)).await;
        assert_eq!(service.core.overview().failed_attempts, u64::from(batch) + 1);
        service.core.ledger(|l| l.skip("tenant", batch.into())).unwrap();
        service.dismiss_workers();
        service.submit(u64::from(batch) + 1).await;
    }
    service.join(runs);
    service.run(5 * SECOND, truth).await;
    assert!(service.is_proved());
    service.change_leader();
    service.run(5 * SECOND, truth).await;
    service.mend_shards().await;
    assert!(service.keeps_nothing() && service.receipts() == u64::from(runs) + 1);
    service.faulty()
}

#[tokio::test]
async fn so_are_those_of_forty_runs_and_no_honest_job_fails_for_them() {
    assert_eq!(convicts_of_runs_with_damaged_keys(40).await, 40);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn so_are_those_of_any_number() {
    let convicts = convicts_of_runs_with_damaged_keys(41).await;
    assert!(convicts == 41, "known issue: the last run was not kept");
}

/// Only so many cancelled runs of a tenant get an audit.
#[tokio::test]
async fn blame_that_a_cancel_and_a_crash_cut_short_is_finished_however_many_runs_wait() {
    const RUNS: u8 = 12;
    let mut service = Service::start(0).await;
    service.holds = |task| matches!(task.work, Work::File(..));
    for batch in 0..RUNS {
        service.join(batch);
        service.run(SECOND, |_, it| vec![(it.place.chunk + 1) % CHUNKS]).await;
        let batch = u64::from(batch);
        service.core.ledger(|l| l.cancel("tenant", batch).and(l.skip("tenant", batch))).unwrap();
        service.dismiss_workers();
        service.submit(batch + 1).await;
    }
    service.run(SECOND, truth).await;
    service.change_leader();
    service.run(5 * SECOND, truth).await;
    assert_eq!((service.faulty(), service.receipts()), (RUNS.into(), RUNS.into()));
}

/// A chunk of a bad witness fails its checks with true answers. The other circuit has two chunks more.
#[tokio::test]
async fn a_suspect_whose_trial_waits_for_a_key_works_for_other_circuits() {
    let mut service = Service::start(1).await;
    service.damage_shards().await;
    service.run(2 * SECOND, first_lies).await;
    assert_eq!(service.core.overview().failed_attempts, 1);
    service.submit(1).await;
    service.run(SECOND, truth).await;
    service.cut = Fixture::generated(Kind::Random, 320, 0, 5);
    let (key, other) = (service.cut.key.clone(), Digest::of(b"another circuit"));
    let cut = Digest::of(&key.to_bytes());
    service.core.ledger(|l| l.add_circuit("other", other, cut, key)).unwrap();
    service.submit_as("other", other, 0).await;
    service.run(5 * SECOND, truth).await;
    assert!(service.is_proved());
}

#[tokio::test]
async fn it_cannot_fail_the_next_job_of_its_own() {
    for is_junk in [false, true] {
        let mut service = Service::start(0).await;
        service.damage_shards().await;
        service.run(20 * MILLISECOND, truth).await;
        service.join(1);
        if is_junk {
            service.sign_junk(false);
        }
        service.run(2 * SECOND, |_, it| first_lies(0, it)).await;
        service.join(2);
        service.asked.clear();
        service.submit(1).await;
        service.run(5 * SECOND, truth).await;
        assert!(service.is_proved() && service.asked.iter().all(|it| it.0 == 2), "{is_junk}");
    }
}

/// With so many chunks, the replies of every barrier are a blob.
#[tokio::test]
async fn a_proved_run_pays_for_the_replies_that_are_lost_before_its_receipt() {
    let mut service = Service::with_cut(4, Fixture::generated(Kind::Random, 3000, 0, 2)).await;
    service.holds = |task| matches!(task.work, Work::Account(_));
    while !service.tasks.iter().any(service.holds) {
        service.run(10 * MILLISECOND, truth).await;
    }
    service.damage_blobs(keys::JOURNALS).await;
    service.change_leader();
    service.run(SECOND, truth).await;
    let Receipt { workers, steps, .. } = service.receipt(0).await;
    let lines = workers.iter().flat_map(|it| &it.lines);
    let used = lines.filter(|it| matches!(it.credit, Credit::Used | Credit::UsedHedge));
    assert_eq!(used.count(), steps.len() * service.cut.slices.len());
}

/// A run with a lie in a barrier whose replies are a blob, as format 6 recorded it.
async fn with_a_lie_and_no_signatures() -> Service {
    let mut service = Service::start(4).await;
    service.run(500 * MILLISECOND, lies_in_the_table).await;
    for (_, entry) in service.store.0.iter_mut().filter(|(key, _)| key.starts_with("entry/")) {
        *entry = encode(&EntryRecord { signatures: None, ..decode(entry).unwrap() });
    }
    service
}

fn lies_in_the_table(worker: u8, request: &Request) -> Vec<u32> {
    match request.query.name() {
        "table" => first_lies(worker, request),
        "open" => Vec::new(),
        _ => truth(worker, request),
    }
}

async fn convicts_once_the_replies_are_lost(mut service: Service) -> usize {
    service.damage_blobs(keys::JOURNALS).await;
    service.change_leader();
    (0..4).for_each(|worker| service.join(worker));
    service.run(3 * SECOND, truth).await;
    assert!(service.is_proved());
    service.faulty()
}

#[tokio::test]
async fn a_run_of_format_6_gets_its_signatures_kept_apart_when_it_is_taken_over() {
    let mut service = with_a_lie_and_no_signatures().await;
    service.change_leader();
    service.run(SECOND, truth).await;
    assert_eq!(convicts_once_the_replies_are_lost(service).await, 1);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn its_liar_is_convicted_though_the_replies_were_lost_before_that() {
    let convicts = convicts_once_the_replies_are_lost(with_a_lie_and_no_signatures().await).await;
    assert!(convicts == 1, "known issue: no copy of the signature exists");
}

async fn with_a_lie_and_damaged_slices() -> Service {
    let mut service = Service::start(4).await;
    service.damage_blobs(keys::UPLOADS).await;
    service.run(2 * SECOND, first_lies).await;
    assert_eq!((service.core.overview().failed_attempts, service.faulty()), (1, 0));
    service
}

#[tokio::test]
async fn a_liar_whose_slice_is_damaged_is_convicted_once_the_witness_is_sent_again() {
    for has_new_leader in [false, true] {
        let mut service = with_a_lie_and_damaged_slices().await;
        if has_new_leader {
            service.change_leader();
            (0..4).for_each(|worker| service.join(worker));
            service.run(SECOND, truth).await;
        }
        service.submit(0).await;
        service.run(5 * SECOND, truth).await;
        assert!(service.is_proved() && service.keeps_nothing());
        assert_eq!((service.faulty(), service.receipts()), (1, 2));
    }
}

#[tokio::test]
async fn its_receipt_waits_a_day_for_that() {
    let mut service = with_a_lie_and_damaged_slices().await;
    assert_eq!(service.receipts(), 0);
    service.now += DAY;
    service.run(SECOND, truth).await;
    assert!(service.receipts() == 1 && service.keeps_nothing());
}

/// A chunk of another witness passes every check, and the sample may fall in a sound one.
#[tokio::test]
async fn and_then_does_not_pay_it() {
    for chunk in 0..3 {
        let mut service = Service::start(0).await;
        let pack = Digest::of(&service.cut.slices[chunk]).to_string();
        let blobs = service.shop.blobs.list(keys::UPLOADS).await.unwrap();
        let blob = blobs.iter().find(|it| it.contains(&pack)).unwrap();
        service.shop.blobs.put(blob, "damaged".into()).await.unwrap();
        let other = Fixture::generated(Kind::Random, 256, 1, 5);
        service.cut.slices[chunk] = other.slices[chunk].clone();
        service.join(1);
        service.run(2 * SECOND, truth).await;
        assert_eq!((service.core.overview().failed_attempts, service.faulty()), (1, 0));
        service.now += DAY;
        service.run(SECOND, truth).await;
        let lines = service.receipt(0).await.workers.into_iter().flat_map(|it| it.lines);
        assert_eq!(lines.filter(|it| it.credit.is_earned()).count(), 0, "{chunk}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn it_is_convicted_however_late_the_witness_is_sent_again() {
    let mut service = with_a_lie_and_damaged_slices().await;
    service.now += DAY;
    service.run(SECOND, truth).await;
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    service.submit(1).await;
    service.run(5 * SECOND, truth).await;
    assert!(service.is_proved());
    assert!(service.faulty() == 1, "known issue: the receipt has replaced the journal");
}
