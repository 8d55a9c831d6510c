//! A lie is judged, and work is paid, though the leader changes or a blob is damaged first.

use bytes::Bytes;
use shardproof_accountable::Rivals;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Resources, keys,
    ledger::Prior,
    proving::{Done, Task, Work},
    records::{
        EntryRecord, Lookup, ReceiptRecord, Statement, VERDICTS_A_PAGE, decode, encode, key,
    },
    storing::StoredValue,
    task_error::TaskError,
    time::{MILLISECOND, SECOND},
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Identity, Order, Recall, Reply, Request, SignedReceipt,
    api::{ApiError, Credit, ErrorCode, Receipt},
};
use shardproof_prover::fixture::Fixture;
use shardproof_scheduler::Answered;
use shardproof_store::Blobs;

use crate::{
    rig::{CIRCUIT, job},
    service::{CHUNKS, Script, Service, truth},
    trailing,
    trial::credits,
};

pub const DAY: u64 = 24 * 3600 * SECOND;

pub fn first_lies(worker: u8, request: &Request) -> Vec<u32> {
    vec![(request.place.chunk + u32::from(worker == 0)) % CHUNKS]
}

pub fn only_wires(worker: u8, request: &Request) -> Vec<u32> {
    if request.query.name() == "wires" { truth(worker, request) } else { Vec::new() }
}

impl Service {
    pub fn change_leader(&mut self) {
        self.core = self.store.elect(self.now, &self.cut).unwrap();
        (self.tasks, self.sessions) = Default::default();
        self.holds = |_| false;
    }

    pub fn dismiss_workers(&mut self) {
        while let Some((session, _)) = self.sessions.pop_first() {
            self.core.fleet(|fleet| fleet.leave(session));
        }
    }

    async fn set_shards(&self, value: fn(&[u8]) -> &[u8]) {
        for shard in &self.cut.shards {
            let value = value(shard).to_vec().into();
            self.resources.blobs.put(&keys::key(Digest::of(shard)), value).await.unwrap();
        }
    }

    pub async fn damage_shards(&self) {
        self.set_shards(|_| b"damaged").await
    }

    pub async fn damage_shard(&self, chunk: u32) {
        let key = keys::key(Digest::of(&self.cut.shards[chunk as usize]));
        self.resources.blobs.put(&key, "damaged".into()).await.unwrap();
    }

    /// Whether any receipt pays worker 1, whom the mending of a key convicts so late.
    async fn pays_a_late_convict(&mut self, delay: u64) -> bool {
        self.now += delay;
        self.run(SECOND, truth).await;
        assert_eq!((self.faulty(), self.receipts()), (0, u64::from(delay >= DAY)));
        self.mend_shards().await;
        assert_eq!((self.faulty(), self.receipts()), (1, 1));
        let due = if delay >= DAY { Credit::Unchecked } else { Credit::Forfeited };
        self.kinds_of_credit(0, 1).await != [due]
    }

    pub async fn kinds_of_credit(&mut self, receipt: u64, worker: u8) -> Vec<Credit> {
        credits(&self.receipt(receipt).await, worker).into_keys().collect()
    }

    /// Why the batch would be refused, if it would.
    fn refusal(&mut self, tenant: &str, batch: u64) -> Option<ApiError> {
        let (public, prior) = (self.cut.public.clone(), Prior::default());
        let statement = Statement::new(CIRCUIT, 1, &public);
        self.core.ledger(|l| {
            let opened = l.open(tenant, batch, statement, public, None, &prior);
            opened.map(|upload| l.abandon(upload.unwrap())).err()
        })
    }

    pub async fn damage_slice(&self, chunk: usize) {
        let pack = Digest::of(&self.cut.slices[chunk]).to_string();
        let blobs = self.resources.blobs.list(keys::UPLOADS).await.unwrap();
        let blob = blobs.iter().find(|it| it.contains(&pack)).unwrap();
        self.resources.blobs.put(blob, "damaged".into()).await.unwrap();
    }

    /// Until each task that waits for them has been tried again.
    pub async fn mend_shards(&mut self) {
        self.set_shards(|sound| sound).await;
        self.now += 60 * SECOND;
        self.run(5 * SECOND, truth).await;
    }

    pub fn sign_junk(&mut self, is_one_on_time: bool) {
        self.sign_junk_at(0, 0, is_one_on_time)
    }

    fn sign_junk_at(&mut self, barrier: usize, chunk: u32, is_one_on_time: bool) {
        let run = self.core.proving(|it| it.demands()[0].workload.job.run);
        let request = self.core.proving(|it| it.request(run, chunk).0.digest());
        let junk = Reply::sign(&Identity::from_seed([1; 32]), request, "junk".into());
        let rivals = Rivals { late: Vec::new(), is_one_on_time };
        self.core.proving(|it| it.replied(Answered { run, barrier, chunk, rivals }, junk));
    }

    pub fn receipts(&mut self) -> u64 {
        self.core.proving(|it| it.feed_head().count)
    }

    pub async fn damage_blobs(&self, folder: &str) {
        let blobs = self.resources.blobs.list(folder).await.unwrap();
        assert!(!blobs.is_empty());
        for blob in blobs {
            self.resources.blobs.put(&blob, "damaged".into()).await.unwrap();
        }
    }

    pub async fn receipt(&mut self, number: u64) -> Receipt {
        let Some((_, Lookup::Here(stored))) = self.core.proving(|it| it.receipts(number, 1)).pop()
        else {
            panic!("there is no receipt {number}")
        };
        SignedReceipt::from(stored.load::<ReceiptRecord>(&self.resources.blobs).await.unwrap())
            .receipt
    }

    /// The batch's only worker lies, and nothing can convict it. The tenant then skips the batch.
    async fn fail_with_a_lie(&mut self, batch: u8) {
        self.join(batch);
        self.run(SECOND, |_, it| first_lies(0, it)).await;
        assert_eq!(self.core.overview().failed_attempts, u64::from(batch) + 1);
        self.core.ledger(|l| l.skip("tenant", batch.into())).unwrap();
        self.dismiss_workers();
    }

    pub fn keeps_nothing(&self) -> bool {
        let kinds = ["run/", "entry/", "doubt/", "unsolved/", "waited/"];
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

fn is_early(task: &Task) -> bool {
    matches!(&task.work, Work::Compute(it) if it.computation.is_early())
}

async fn with_rounds_before_the_table() -> Service {
    Service::with_cut(4, Fixture::generated(Kind::Random, 1024, 0, 7)).await
}

#[tokio::test]
async fn so_does_a_lie_in_a_barrier_that_is_held_back_for_early_blame() {
    let mut service = with_rounds_before_the_table().await;
    service.holds = is_early;
    service.run(SECOND, lies_in_the_table).await;
    assert!(service.tasks.iter().any(is_early));
    service.change_leader();
    service.join(9);
    service.run(15 * SECOND, truth).await;
    assert!(service.faulty() == 1 && service.is_proved() && service.keeps_nothing());
    assert_eq!(service.kinds_of_credit(0, 0).await, [Credit::Forfeited]);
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
        assert_eq!(service.faulty(), 1, "{is_junk} {has_new_leader}");
        match is_junk {
            true => assert_eq!(service.receipts(), 1),
            false => service.assert_that_a_second_receipt_pays(1..4).await,
        }
        assert!(service.keeps_nothing() && service.core.keep().uploads.is_empty());
    }
}

/// The false tables show at once, when their barrier is not on record yet.
#[tokio::test]
async fn so_is_one_whose_lie_would_have_cut_the_attempt_short() {
    let mut service = with_rounds_before_the_table().await;
    service.damage_shards().await;
    let script: Script = |worker, it| first_lies(worker + u8::from(it.query.name() != "table"), it);
    service.holds = is_early;
    service.run(SECOND, script).await;
    assert!(service.tasks.iter().any(is_early));
    service.holds = |_| false;
    service.run(2 * SECOND, script).await;
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    service.run(SECOND, truth).await;
    service.change_leader();
    service.mend_shards().await;
    assert_eq!(service.kinds_of_credit(0, 0).await, [Credit::Forfeited]);
    assert_eq!(service.faulty(), 1);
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
        assert!(!service.pays_a_late_convict(7 * DAY).await, "{chunk}");
    }
}

/// Worker 1 has answered the first barrier truly, and the second with junk that cannot be tried.
async fn with_true_answers_and_untried_junk(chunk: u32) -> Service {
    let mut service = Service::start(0).await;
    service.damage_shard(chunk).await;
    service.join(1);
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
        assert!(!service.pays_a_late_convict(7 * DAY).await, "{chunk}");
    }
}

/// The same, and worker 2 has then proved the run.
async fn proved_with_untried_junk() -> Service {
    let mut service = with_true_answers_and_untried_junk(0).await;
    service.holds = |task| matches!(&task.work, Work::Compute(it) if it.computation.is_optional());
    service.join(2);
    service.run(15 * SECOND, truth).await;
    assert!(service.is_proved());
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    service
}

#[tokio::test]
async fn a_late_convict_earns_nothing_in_a_run_that_was_proved() {
    let mut service = proved_with_untried_junk().await;
    assert!(!service.pays_a_late_convict(DAY - 600 * SECOND).await);
    let honest = service.kinds_of_credit(0, 2).await;
    assert!(!honest.is_empty() && honest.into_iter().all(Credit::is_earned));
}

impl Service {
    /// The key is mended long after these receipts, which must stay the only ones.
    async fn convict_after_the_receipts(&mut self, receipts: u64, has_new_leader: bool) {
        if has_new_leader {
            self.change_leader();
        }
        for _ in 0..3 {
            self.now += 7 * DAY;
            self.run(SECOND, truth).await;
        }
        assert_eq!((self.faulty(), self.receipts()), (0, receipts));
        assert_eq!(self.core.keep().uploads.len(), 1);
        self.mend_shards().await;
        assert_eq!((self.faulty(), self.receipts()), (1, receipts));
        assert!(self.keeps_nothing() && self.core.keep().uploads.is_empty());
    }
}

#[tokio::test]
async fn its_honest_workers_are_paid_after_a_day_though_the_key_is_not_mended() {
    for (leaves_before, leaves_after) in [(false, false), (false, true), (true, false)] {
        let mut service = proved_with_untried_junk().await;
        if leaves_before {
            service.change_leader();
            service.run(SECOND, truth).await;
        }
        service.now += DAY;
        service.run(SECOND, truth).await;
        let honest = service.kinds_of_credit(0, 2).await;
        assert!(!honest.is_empty() && honest.into_iter().all(Credit::is_earned));
        assert_eq!(service.kinds_of_credit(0, 1).await, [Credit::Unchecked]);
        service.convict_after_the_receipts(1, leaves_after).await;
    }
}

#[tokio::test]
async fn so_are_those_of_a_run_that_the_lie_failed_and_of_the_next_proof_of_its_batch() {
    for has_new_leader in [false, true] {
        let mut service = Service::start(4).await;
        service.damage_shard(0).await;
        service.run(2 * SECOND, |_, it| vec![it.place.chunk.max(1)]).await;
        assert_eq!(service.core.overview().failed_attempts, 1);
        let liar = service.asked.iter().find(|it| it.2 == 0).unwrap().0;
        service.submit(0).await;
        service.run(5 * SECOND, truth).await;
        assert!(service.is_proved() && service.receipts() == 0);
        service.now += DAY;
        service.run(SECOND, truth).await;
        let failed = u64::from(service.receipt(0).await.proved);
        assert_eq!(service.kinds_of_credit(failed, liar).await, [Credit::Unchecked]);
        for honest in (0..4).filter(|&it| it != liar) {
            assert_eq!(service.kinds_of_credit(0, honest).await, [Credit::Used]);
            assert_eq!(service.kinds_of_credit(1, honest).await, [Credit::Used]);
        }
        service.convict_after_the_receipts(2, has_new_leader).await;
    }
}

/// Each run has one worker, who lies in it. An honest job follows. Returns how many are convicted.
async fn convicts_of_runs_with_damaged_keys(runs: u8) -> usize {
    let mut service = Service::start(0).await;
    service.damage_shards().await;
    for batch in 0..runs {
        service.fail_with_a_lie(batch).await;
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
async fn so_are_those_of_any_number_since_their_circuit_is_paused() {
    let (mut service, mut runs) = (Service::start(0).await, 0);
    let (key, cut) = (service.cut.key.clone(), Digest::of(&service.cut.key.to_bytes()));
    service.core.ledger(|l| l.add_circuit("other", CIRCUIT, cut, key.clone())).unwrap();
    service.damage_shards().await;
    let refusal = loop {
        service.fail_with_a_lie(runs).await;
        runs += 1;
        assert!(runs < 100, "nothing bounds the witnesses that are kept");
        match service.refusal("tenant", runs.into()) {
            Some(refusal) => break refusal,
            None => service.submit(runs.into()).await,
        }
    };
    assert_eq!((runs, refusal.code), (64, ErrorCode::Unavailable));
    let is_named = |shard: &Vec<u8>| refusal.message.contains(&keys::key(Digest::of(shard)));
    assert!(service.cut.shards.iter().any(is_named), "{refusal}");
    assert!(service.refusal("other", 0).is_none());

    service.change_leader();
    service.run(5 * SECOND, truth).await;
    service.now += 7 * DAY;
    service.run(SECOND, truth).await;
    assert!(service.refusal("tenant", runs.into()).is_some());

    service.set_shards(|sound| sound).await;
    service.core.ledger(|l| l.add_circuit("tenant", CIRCUIT, cut, key)).unwrap();
    service.run(5 * SECOND, truth).await;
    assert!(service.refusal("tenant", runs.into()).is_none() && service.keeps_nothing());
    assert_eq!((service.faulty(), service.receipts()), (runs.into(), runs.into()));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_circuit_takes_jobs_however_many_of_its_trials_wait() {
    let mut service = Service::start(0).await;
    service.damage_shards().await;
    for batch in 0..64 {
        service.fail_with_a_lie(batch).await;
        let next = u64::from(batch) + 1;
        assert!(service.refusal("tenant", next).is_none(), "known issue: the circuit is paused");
        service.submit(next).await;
    }
}

impl Service {
    async fn fill_a_page_of_verdicts(&mut self, first: Address) {
        for number in 0..VERDICTS_A_PAGE {
            let mut worker = Address([0; 20]);
            worker.0[..8].copy_from_slice(&number.to_le_bytes());
            let worker = if number == 0 { first } else { worker };
            let fields = (number, worker, job(), 0u32, "wires", Digest::default(), 0u64);
            self.store.0.insert(key::verdict(number, worker), encode(&fields));
        }
        self.change_leader();
        self.run(SECOND, truth).await;
    }
}

#[tokio::test]
async fn later_verdicts_are_archived_though_a_key_is_not_mended() {
    let mut service = Service::start(0).await;
    service.damage_shard(0).await;
    service.run(20 * MILLISECOND, truth).await;
    service.sign_junk(false);
    service.run(2 * SECOND, truth).await;
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    service.run(SECOND, truth).await;
    // Its convicts had no part in that run.
    service.fill_a_page_of_verdicts(Address([0; 20])).await;
    service.now += 7 * DAY;
    service.run(SECOND, truth).await;
    // This rig archives nothing, so a page that is due stays due.
    let was_due = service.core.proving(|it| it.verdicts_to_archive().is_some());
    service.mend_shards().await;
    assert!(
        service.receipts() == 1 && service.core.proving(|it| it.verdicts_to_archive().is_some())
    );
    assert!(was_due, "the page waits for a receipt that waits for the key");
}

#[tokio::test]
async fn a_leader_that_has_yet_to_read_that_page_pays_none_of_its_convicts() {
    let mut service = proved_with_untried_junk().await;
    service.fill_a_page_of_verdicts(Identity::from_seed([2; 32]).address()).await;
    let (_, page) = service.core.proving(|it| it.verdicts_to_archive()).unwrap().records.remove(0);
    service.core.proving(|it| it.verdicts_archived(0));
    service.run(SECOND, truth).await;
    // As an earlier version left it.
    service.store.0.remove(&key::convicts(0)).unwrap();
    service.change_leader();
    service.mend_shards().await;
    assert_eq!(service.receipts(), 0);
    service.core.proving(|it| it.page_read(0, &page, false));
    service.run(SECOND, truth).await;
    assert_eq!(service.kinds_of_credit(0, 2).await, [Credit::Forfeited]);
}

/// Before format 8, a run that waited for a key could have its receipt already.
#[tokio::test]
async fn an_unsolved_run_of_format_7_convicts_its_liar_and_gets_no_second_receipt() {
    let mut service = Service::start(0).await;
    service.damage_shards().await;
    service.fail_with_a_lie(0).await;
    let run = service.core.keep().journals.pop_first().unwrap();
    let record = service.store.0.get_mut(&key::run(run)).unwrap();
    record.truncate(record.len() - size_of::<Digest>());
    service.store.0.insert(key::unsolved(run), encode(&()));
    service.change_leader();
    service.run(SECOND, truth).await;
    assert_eq!(service.core.keep().uploads.len(), 1);
    service.mend_shards().await;
    assert!((service.faulty(), service.receipts()) == (1, 0) && service.keeps_nothing());
}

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

/// Worker 0 is benched, and a second job has waited for long enough to be given to it.
pub async fn with_only_a_benched_worker(script: Script, has_sitter: bool) -> Service {
    let mut service = Service::start(1).await;
    service.damage_shards().await;
    service.run(2 * SECOND, first_lies).await;
    if has_sitter {
        service.join(1);
    }
    service.submit(1).await;
    service.run(30 * SECOND, script).await;
    service
}

#[tokio::test]
async fn but_a_job_that_nobody_else_answers_is_given_to_it_and_ends() {
    let is_true: Script = |worker, it| if worker == 0 { truth(0, it) } else { Vec::new() };
    for has_sitter in [false, true] {
        let mut service = with_only_a_benched_worker(is_true, has_sitter).await;
        let all = service.core.overview();
        assert_eq!((all.proofs, all.failures), (1, 1));
        service.mend_shards().await;
        assert_eq!(service.faulty(), 1);
    }
}

#[tokio::test]
async fn if_it_lies_again_that_job_waits_for_an_honest_worker() {
    let lies: Script = |worker, it| if worker == 1 { Vec::new() } else { first_lies(worker, it) };
    for has_sitter in [false, true] {
        let mut service = with_only_a_benched_worker(lies, has_sitter).await;
        service.asked.clear();
        service.run(30 * SECOND, lies).await;
        assert!(service.asked.iter().all(|it| it.0 != 0), "it has had its one chance");
        service.join(2);
        service.run(30 * SECOND, lies).await;
        let all = service.core.overview();
        assert_eq!((all.proofs, all.failures, all.failed_attempts), (1, 1, 2));
        service.mend_shards().await;
        assert!(service.faulty() == 1 && service.receipts() == 3 && service.keeps_nothing());
    }
}

#[tokio::test]
async fn so_it_does_under_the_next_leader() {
    let mut service = Service::start(1).await;
    service.damage_shards().await;
    service.run(2 * SECOND, first_lies).await;
    service.change_leader();
    service.join(0);
    service.submit(1).await;
    service.run(30 * SECOND, first_lies).await;
    service.join(1);
    service.run(30 * SECOND, first_lies).await;
    let all = service.core.overview();
    assert_eq!((all.proofs, all.failures, all.failed_attempts), (1, 0, 1));
}

#[tokio::test]
async fn a_receipt_from_memory_reads_nothing_and_is_what_a_later_leader_would_draw_up() {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Account(_));
    let empty =
        Resources::new(Blobs::in_memory(), Blobs::in_memory(), service.resources.identity.clone());
    let mut drafts = Vec::new();
    for resources in [empty, service.resources.clone()] {
        while !service.tasks.iter().any(service.holds) {
            service.run(10 * MILLISECOND, truth).await;
        }
        let task = service.tasks.iter().find(|task| (service.holds)(task)).unwrap();
        let Work::Account(account) = &task.work else { unreachable!() };
        assert_eq!(account.in_memory.is_some(), drafts.is_empty());
        let Ok(Done::Drafted(draft)) = resources.perform(task).await else {
            panic!("there is no draft")
        };
        drafts.push(draft);
        service.change_leader();
        service.holds = |task| matches!(task.work, Work::Account(_));
    }
    assert_eq!(drafts[0], drafts[1]);
}

/// With so many chunks, the replies of every barrier are a blob.
#[tokio::test]
async fn a_proved_run_pays_for_the_replies_that_are_lost_before_its_receipt() {
    let mut service =
        Service::with_policy(4, Fixture::generated(Kind::Random, 3000, 0, 2), trailing::policy(0))
            .await;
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
    let mut service = trailing::with_lag(0).await;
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
async fn nobody_is_convicted_if_the_replies_were_lost_before_that() {
    let convicts = convicts_once_the_replies_are_lost(with_a_lie_and_no_signatures().await).await;
    assert_eq!(convicts, 0, "no copy of the signature exists");
}

/// The entry with the lie is destroyed, and the job goes on in a fresh run.
async fn convicts_without_the_entry(is_body_lost_too: bool) -> usize {
    let mut service = trailing::with_lag(0).await;
    service.run(500 * MILLISECOND, lies_in_the_table).await;
    service.store.0.iter_mut().rfind(|(key, _)| key.starts_with("entry/")).unwrap().1.clear();
    if is_body_lost_too {
        service.damage_blobs(keys::JOURNALS).await;
    }
    service.change_leader();
    (0..4).for_each(|worker| service.join(worker));
    service.run(5 * SECOND, truth).await;
    let lost = service.receipt(0).await;
    let mut lines = lost.workers.iter().flat_map(|it| &it.lines);
    assert!(service.is_proved() && lines.all(|it| lost.steps[it.barrier as usize] != "table"));
    service.faulty()
}

#[tokio::test]
async fn so_is_one_whose_journal_entry_has_lost_every_copy() {
    assert_eq!(convicts_without_the_entry(false).await, 1);
}

/// With so many chunks, the replies of every barrier are a blob.
#[tokio::test]
async fn so_is_one_who_lied_after_the_lost_entry() {
    let mut service =
        Service::with_policy(4, Fixture::generated(Kind::Random, 3000, 0, 2), trailing::policy(0))
            .await;
    let script: Script = |worker, it| match it.query.name() {
        "table" if worker == 0 => vec![0],
        "open" => Vec::new(),
        _ => truth(worker, it),
    };
    while service.asked.iter().all(|it| it.1 != "open") {
        service.run(10 * MILLISECOND, script).await;
    }
    service.store.0.iter_mut().find(|(key, _)| key.starts_with("entry/")).unwrap().1.clear();
    service.change_leader();
    service.run(SECOND, truth).await;
    assert_eq!((service.faulty(), service.receipts()), (1, 1));
}

#[tokio::test]
async fn nobody_is_convicted_whose_signature_is_destroyed_in_both_stores() {
    let convicts = convicts_without_the_entry(true).await;
    assert_eq!(convicts, 0, "no copy of the signature exists");
}

pub async fn with_a_lie_and_damaged_slices() -> Service {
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
async fn no_change_of_leader_starts_the_day_again_for_a_key_or_a_slice() {
    for mut service in [proved_with_untried_junk().await, with_a_lie_and_damaged_slices().await] {
        for _ in 0..4 {
            assert_eq!(service.receipts(), 0);
            service.change_leader();
            service.run(SECOND, truth).await;
            service.now += DAY / 4;
            service.run(SECOND, truth).await;
        }
        assert_eq!(service.receipts(), 1);
    }
}

#[tokio::test]
async fn its_receipt_waits_a_day_for_that() {
    let mut service = with_a_lie_and_damaged_slices().await;
    assert_eq!(service.receipts(), 0);
    service.now += DAY;
    service.run(SECOND, truth).await;
    assert_eq!(service.receipts(), 1);
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    let kept = service.core.keep();
    assert_eq!((kept.journals.len(), kept.uploads.len()), (1, 0));
}

/// A chunk of another witness passes every check, and the sample may fall in a sound one.
#[tokio::test]
async fn and_then_does_not_pay_it() {
    for chunk in 0..3 {
        let mut service = Service::start(0).await;
        service.damage_slice(chunk).await;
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
async fn it_is_convicted_however_late_the_witness_is_sent_again() {
    for (is_junk, has_new_leader) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut service = Service::start(if is_junk { 0 } else { 4 }).await;
        service.damage_blobs(keys::UPLOADS).await;
        service.run(20 * MILLISECOND, first_lies).await;
        if is_junk {
            service.sign_junk(false);
        }
        service.run(2 * SECOND, first_lies).await;
        service.now += DAY;
        service.run(SECOND, truth).await;
        assert_eq!((service.faulty(), service.receipts()), (0, 1));
        service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
        service.run(SECOND, truth).await;
        if has_new_leader {
            service.change_leader();
        }
        service.join(9);
        service.submit(1).await;
        service.run(15 * SECOND, truth).await;
        assert!(service.is_proved() && service.keeps_nothing(), "{is_junk} {has_new_leader}");
        let due = (1, 3 - u64::from(is_junk));
        assert_eq!((service.faulty(), service.receipts()), due, "{is_junk} {has_new_leader}");
    }
}

/// Worker 1 signs junk for chunk 0, and worker 2 proves the run before that junk is replayed.
async fn proved_before_its_junk_is_tried(mut service: Service) -> Service {
    service.run(20 * MILLISECOND, truth).await;
    service.holds = |task| matches!(&task.work, Work::Compute(it) if it.computation.may_convict());
    service.sign_junk(true);
    service.join(2);
    service.run(15 * SECOND, truth).await;
    assert!(service.is_proved() && service.faulty() == 0);
    service
}

async fn convicts_within_a_week(service: &mut Service) -> usize {
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    service.now += 7 * DAY;
    service.run(SECOND, truth).await;
    service.faulty()
}

#[tokio::test]
async fn a_liar_in_a_proved_run_is_convicted_though_its_slice_is_damaged() {
    for (damaged_slice, has_new_leader) in [(1, false), (0, false), (0, true)] {
        let mut service = proved_before_its_junk_is_tried(Service::start(0).await).await;
        service.damage_slice(damaged_slice).await;
        if has_new_leader {
            service.change_leader();
        }
        assert_eq!(convicts_within_a_week(&mut service).await, 1, "{damaged_slice}");
        assert!(service.keeps_nothing() && service.core.keep().uploads.is_empty());
    }
}

#[tokio::test]
async fn a_spare_whose_write_fails_is_written_again() {
    let mut service = Service::start(0).await;
    service.run(20 * MILLISECOND, truth).await;
    service.holds = |_| true;
    service.sign_junk(true);
    service.run(20 * MILLISECOND, truth).await;
    let spare = service.tasks.iter().position(|it| matches!(it.work, Work::MakeSpares(_)));
    let task = service.tasks.remove(spare.unwrap()).unwrap();
    service
        .core
        .proving(|it| it.finished(task, Err(TaskError::Transient("it is the test's".into()))));
    service.holds = |task| matches!(task.work, Work::Compute(_));
    service.run(SECOND, truth).await;
    service.damage_slice(0).await;
    assert_eq!(convicts_within_a_week(&mut service).await, 1);
}

#[tokio::test]
async fn so_is_one_whose_slice_was_destroyed_before_it_lied() {
    for has_new_leader in [false, true] {
        let mut service = Service::start(0).await;
        service.hands_back = |_, piece| Some(piece);
        service.damage_slice(0).await;
        let mut service = proved_before_its_junk_is_tried(service).await;
        assert!(service.has_released_all());
        if has_new_leader {
            service.change_leader();
        }
        assert_eq!(convicts_within_a_week(&mut service).await, 1);
        assert!(service.keeps_nothing() && service.core.keep().uploads.is_empty());
    }
}

impl Service {
    pub fn has_released_all(&self) -> bool {
        self.held
            .iter()
            .all(|&(worker, run, _)| self.told.contains(&(worker, Order::Release { run })))
    }

    /// The job has failed, and its witness is never sent again.
    async fn skip_and_wait(&mut self) {
        self.core.ledger(|l| l.skip("tenant", 0)).unwrap();
        self.run(30 * SECOND, truth).await;
    }
}

/// Blame tries only four chunks at once, and the job fails at the first.
#[tokio::test]
async fn so_are_all_the_liars_of_a_run_that_fails_for_its_destroyed_witness() {
    let mut service = Service::start(8).await;
    service.hands_back = |_, piece| Some(piece);
    service.damage_blobs(keys::UPLOADS).await;
    service.run(2 * SECOND, |worker, it| first_lies(worker / 6, it)).await;
    service.skip_and_wait().await;
    assert_eq!(service.faulty(), 6);
    for honest in 6..8 {
        assert!(!service.kinds_of_credit(0, honest).await.contains(&Credit::Forfeited));
    }
    assert!(service.has_released_all() && service.core.keep().uploads.is_empty());
}

/// Workers 0 to 3 have all fetched the first slice, and worker 1 then signs junk.
async fn with_junk_about_a_destroyed_slice(hands_back: fn(u8, Bytes) -> Option<Bytes>) -> Service {
    let mut service = before_the_opening(Service::start(4).await).await;
    let run = service.held.first().unwrap().1;
    service.held.extend((0..4).map(|worker| (worker, run, 0)));
    service.hands_back = hands_back;
    service.damage_slice(0).await;
    let barrier = service.core.proving(|it| it.request(run, 0).2);
    service.sign_junk_at(barrier, 0, false);
    service.run(SECOND, |_, _| Vec::new()).await;
    service.skip_and_wait().await;
    assert!(service.has_released_all() && service.receipts() == 1);
    service
}

#[tokio::test]
async fn one_true_copy_is_enough_whatever_the_other_workers_hand_back() {
    fn only<const HONEST: u8>(worker: u8, piece: Bytes) -> Option<Bytes> {
        match worker ^ HONEST {
            0 => Some(piece),
            1 => Some(vec![0; piece.len()].into()),
            2 => Some(piece.slice(1..)),
            _ => None,
        }
    }
    let mut recalls = Vec::new();
    for hands_back in [only::<0>, only::<1>, only::<2>, only::<3>] {
        let mut service = with_junk_about_a_destroyed_slice(hands_back).await;
        recalls.push(service.told.iter().filter(|it| matches!(it.1, Order::Recall(_))).count());
        for worker in 0..4 {
            let due = if worker == 1 { Credit::Forfeited } else { Credit::Used };
            assert_eq!(service.kinds_of_credit(0, worker).await, [due]);
        }
        assert!(service.faulty() == 1 && service.keeps_nothing());
    }
    recalls.sort_unstable();
    assert_eq!(recalls, [1, 2, 3, 4]);
}

/// The only worker sits on both, so the second is asked for while the first is under way.
#[tokio::test]
async fn a_slow_recall_holds_up_no_other_tenants() {
    let mut service = Service::start(1).await;
    let (key, cut) = (service.cut.key.clone(), Digest::of(&service.cut.key.to_bytes()));
    service.core.ledger(|l| l.add_circuit("other", CIRCUIT, cut, key)).unwrap();
    service.hands_back = |_, _| None;
    for tenant in ["tenant", "other"] {
        if tenant == "other" {
            service.submit_as(tenant, CIRCUIT, 0).await;
        }
        service.damage_blobs(keys::UPLOADS).await;
        service.run(500 * MILLISECOND, only_wires).await;
        service.sign_junk_at(1, 0, false);
        service.run(500 * MILLISECOND, only_wires).await;
    }
    assert_eq!(service.told.iter().filter(|it| matches!(it.1, Order::Recall(_))).count(), 2);
}

#[tokio::test]
async fn a_long_slice_is_handed_back_in_pieces() {
    let cut = Fixture::generated(Kind::Random, 1 << 16, 0, 15);
    let chunk = cut.slices.iter().position(|it| it.len() > Recall::PIECE_BYTES).unwrap();
    let mut service = Service::with_cut(1, cut).await;
    service.hands_back = |_, piece| Some(piece);
    service.damage_slice(chunk).await;
    service.run(100 * MILLISECOND, |_, _| Vec::new()).await;
    service.sign_junk_at(0, chunk as u32, false);
    service.run(SECOND, |_, _| Vec::new()).await;
    assert_eq!(service.faulty(), 1);
}

#[tokio::test]
async fn nobody_is_convicted_while_no_worker_hands_the_destroyed_slice_back() {
    let convicts = with_junk_about_a_destroyed_slice(|_, _| None).await.faulty();
    assert_eq!(convicts, 0, "evidence holds the slice, and nobody will show it");
}

/// Worker 0 gives false wires for every chunk, and so hides worker 1's false opening of the last.
#[tokio::test]
async fn so_is_a_liar_whom_only_the_audit_finds_behind_a_convict() {
    let mut service = Service::start(0).await;
    let script: Script = |worker, it| match (worker, it.query.name(), it.place.chunk) {
        (0, "wires", _) | (1, "open", 7) => first_lies(0, it),
        (0, ..) => Vec::new(),
        _ => truth(worker, it),
    };
    for worker in 0..3 {
        service.dismiss_workers();
        service.join(worker);
        service.holds = match worker {
            1 => |task| matches!(task.work, Work::File(..)),
            _ => {
                |task| matches!(&task.work, Work::Compute(it) if it.computation.is_only_for_evidence())
            }
        };
        service.run([2, 15, 15][usize::from(worker)] * SECOND, script).await;
    }
    assert_eq!((service.is_proved(), service.faulty()), (true, 1));
    for chunk in 0..CHUNKS {
        service.damage_slice(chunk as usize).await;
    }
    service.change_leader();
    assert_eq!(convicts_within_a_week(&mut service).await, 2);
}

#[tokio::test]
async fn another_witness_of_its_statement_convicts_nobody_and_ends_no_trial() {
    let mut service = with_a_lie_and_damaged_slices().await;
    service.dismiss_workers();
    let other = Fixture::generated(Kind::Random, 256, 1, 5).slices;
    let own = std::mem::replace(&mut service.cut.slices, other);
    service.submit(0).await;
    service.run(SECOND, truth).await;
    service.core.ledger(|l| l.cancel("tenant", 0).and(l.skip("tenant", 0))).unwrap();
    service.run(SECOND, truth).await;
    assert_eq!((service.faulty(), service.receipts()), (0, 2));
    service.cut.slices = own;
    service.submit(1).await;
    service.run(SECOND, truth).await;
    assert_eq!(service.faulty(), 1);
}

#[tokio::test]
async fn the_proof_of_another_statement_for_that_batch_gets_its_receipt() {
    let mut service = with_a_lie_and_damaged_slices().await;
    service.cut = Fixture::generated(Kind::Random, 256, 1, 5);
    service.submit(0).await;
    service.run(5 * SECOND, truth).await;
    assert!(service.is_proved());
    assert_eq!(service.receipts(), 2);
    let kept = service.core.keep();
    assert_eq!((kept.journals.len(), kept.uploads.len()), (1, 0));
}

#[tokio::test]
async fn a_circuit_with_too_many_such_runs_takes_only_their_witnesses() {
    let mut service = Service::start(0).await;
    for batch in 0..64 {
        if batch > 0 {
            service.cut = Fixture::generated(Kind::Random, 256, batch.into(), 5);
            service.submit(batch.into()).await;
        }
        service.damage_blobs(keys::UPLOADS).await;
        service.fail_with_a_lie(batch).await;
    }
    let last = std::mem::replace(&mut service.cut, Fixture::generated(Kind::Random, 256, 65, 5));
    let refusal = service.refusal("tenant", 65).expect("it is paused");
    assert!(refusal.message.contains("witnesses of batches [0, 1, "), "{refusal}");
    let new = std::mem::replace(&mut service.cut, last);
    service.submit(64).await;
    service.run(SECOND, truth).await;
    service.cut = new;
    assert!(service.faulty() == 1 && service.refusal("tenant", 65).is_none());
}

#[tokio::test]
async fn one_witness_convicts_the_liars_of_all_the_runs_of_its_statement() {
    let mut service = Service::start(0).await;
    for batch in 0..64 {
        if batch > 0 {
            service.submit(batch.into()).await;
        }
        service.damage_blobs(keys::UPLOADS).await;
        service.fail_with_a_lie(batch).await;
    }
    let own = std::mem::replace(&mut service.cut, Fixture::generated(Kind::Random, 256, 1, 5));
    let refusal = service.refusal("tenant", 65).expect("it is paused");
    assert!(refusal.message.contains("witnesses of batches [0, 1, "), "{refusal}");
    let other = std::mem::replace(&mut service.cut, own);
    service.submit(64).await;
    service.run(5 * SECOND, truth).await;
    service.cut = other;
    assert!(service.faulty() == 64 && service.refusal("tenant", 65).is_none());
}

/// A chunk of another witness passes every check, so only a search of all chunks clears the others.
#[tokio::test]
async fn a_lost_slice_costs_only_the_signers_of_its_chunk_their_pay() {
    let mut service = Service::start(4).await;
    service.damage_slice(0).await;
    service.cut.slices[0] = Fixture::generated(Kind::Random, 256, 1, 5).slices[0].clone();
    service.run(2 * SECOND, truth).await;
    service.core.ledger(|l| l.skip("tenant", 0)).unwrap();
    service.run(SECOND, truth).await;
    let signer = service.asked.iter().find(|it| it.2 == 0).unwrap().0;
    let receipt = service.receipt(0).await;
    let signer_of = |chunk| service.asked.iter().find(|it| it.2 == chunk).unwrap().0;
    for worker in 0..4 {
        let own =
            receipt.workers.iter().find(|it| it.worker == crate::trial::address(worker)).unwrap();
        for line in &own.lines {
            let due = match signer_of(line.chunk) {
                first if first == signer || worker == signer => Credit::Unchecked,
                first if first == worker => Credit::Used,
                _ => Credit::Spare,
            };
            assert_eq!(line.credit, due, "{worker}: {line:?}");
        }
    }
}

/// Four honest workers have answered every barrier but the last.
pub async fn before_the_opening(mut service: Service) -> Service {
    let answers = |worker, it: &Request| match it.query.name() {
        "open" => Vec::new(),
        _ => truth(worker, it),
    };
    service.run(500 * MILLISECOND, answers).await;
    service
}

impl Service {
    pub async fn cancel(&mut self) {
        self.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
        self.run(SECOND, truth).await;
    }

    async fn assert_that_all_are_paid(&mut self) {
        for worker in 0..4 {
            assert_eq!(self.kinds_of_credit(0, worker).await, [Credit::Used]);
        }
    }
}

#[tokio::test]
async fn honest_work_is_paid_once_the_key_for_its_sample_is_mended() {
    let mut service = before_the_opening(Service::start(4).await).await;
    service.damage_shards().await;
    service.cancel().await;
    service.now += DAY - 600 * SECOND;
    service.run(SECOND, truth).await;
    service.mend_shards().await;
    service.assert_that_all_are_paid().await;
}

#[tokio::test]
async fn honest_work_is_paid_once_the_witness_for_its_sample_is_sent_again() {
    let mut service = before_the_opening(Service::start(4).await).await;
    service.damage_blobs(keys::UPLOADS).await;
    service.cancel().await;
    // The same witness would not replace a cancelled job, so it goes under another number.
    service.submit(1).await;
    service.run(SECOND, truth).await;
    assert!(!service.receipt(0).await.proved);
    service.assert_that_all_are_paid().await;
}

#[tokio::test]
async fn a_chunk_whose_slice_is_lost_is_paid_only_once_its_witness_is_sent_again() {
    for is_sent_again in [true, false] {
        let mut service = before_the_opening(Service::start(4).await).await;
        for worker in 0..4 {
            let chunk = service.asked.iter().find(|it| it.0 == worker).unwrap().2;
            service.damage_slice(chunk as usize).await;
        }
        service.cancel().await;
        match is_sent_again {
            true => service.submit(1).await,
            false => service.core.ledger(|it| it.skip("tenant", 0)).unwrap(),
        }
        service.run(2 * SECOND, truth).await;
        for worker in 0..4 {
            let kinds = service.kinds_of_credit(0, worker).await;
            assert!(kinds.contains(&Credit::Used));
            assert_eq!(kinds.contains(&Credit::Unchecked), !is_sent_again);
        }
    }
}

/// With so many chunks, the replies of every barrier are a blob.
#[tokio::test]
async fn a_reply_that_is_lost_is_sampled_by_its_signature() {
    let service =
        Service::with_policy(4, Fixture::generated(Kind::Random, 3000, 0, 2), trailing::policy(0))
            .await;
    let mut service = before_the_opening(service).await;
    service.damage_blobs(keys::JOURNALS).await;
    service.cancel().await;
    service.assert_that_all_are_paid().await;
}
