//! A real driver, which dies at chosen points between a lot's answer and its batch's acknowledgement.

use std::collections::BTreeMap;

use futures::FutureExt;
use shardproof_circuit::generate::Kind;
use shardproof_protocol::api::{Credit, Receipt};
use shardproof_protocol::{Hello, Identity, JobName, Order, Payslip, Report};
use shardproof_prover::fixture::Fixture;
use shardproof_store::{Blobs, Error, Term, Write};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::*;
use crate::keys::SliceRef;
use crate::ledger::{FinishedUpload, Prior};
use crate::records::{Statement, Stored};
use crate::{Policy, Resources, driver::Driver, keys, leader::Session};

const CIRCUIT: Digest = Digest([1; 32]);
const COST: u64 = 1000;

#[derive(Default)]
struct Store(Mutex<BTreeMap<String, Vec<u8>>>);

#[async_trait::async_trait]
impl Term for Store {
    fn epoch(&self) -> u64 {
        1
    }

    async fn commit(&self, writes: Vec<Write>) -> std::result::Result<(), Error> {
        let mut all = self.0.lock().unwrap();
        for write in writes {
            match write {
                Write::Put(key, value) => all.insert(key, value),
                Write::Delete(key) => all.remove(&key),
            };
        }
        Ok(())
    }

    async fn scan(&self, prefix: &str) -> std::result::Result<Vec<(String, Vec<u8>)>, Error> {
        let all = self.0.lock().unwrap().clone();
        Ok(all.into_iter().filter(|(key, _)| key.starts_with(prefix)).collect())
    }

    async fn lost(&self) {
        std::future::pending().await
    }

    async fn resign(&self) {}
}

/// One worker, and one batch whose upload is open.
struct Rig {
    cut: Fixture,
    store: Arc<Store>,
    leader: Leader,
    driver: JoinHandle<anyhow::Error>,
    upload: Id,
    worker: Identity,
    session: Session,
    orders: mpsc::Receiver<Order>,
}

async fn elect(store: &Arc<Store>, blobs: Blobs) -> (Leader, JoinHandle<anyhow::Error>) {
    let resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([9; 32]));
    let driver =
        Driver::recover(store.scan("").await.unwrap(), resources.clone(), Policy::default());
    let (inbox, calls) = mpsc::channel(8);
    (
        Leader::new(inbox, resources, 1),
        tokio::spawn(driver.await.unwrap().run(store.clone(), calls)),
    )
}

impl Rig {
    async fn start() -> (Self, Arc<Tab>) {
        let (cut, blobs) = (Fixture::generated(Kind::Random, 64, 0, 6), Blobs::in_memory());
        for key in cut.shards.iter().chain([&cut.key.to_bytes()]) {
            blobs.put(&keys::key(Digest::of(key)), key.clone().into()).await.unwrap();
        }
        let (store, key, public) = (Arc::default(), cut.key.clone(), cut.public.clone());
        let (leader, driver) = elect(&store, blobs).await;
        let open = |core: &mut Core| {
            core.ledger(|it| {
                it.add_circuit("north", CIRCUIT, Digest::of(&key.to_bytes()), key)?;
                let statement = Statement::new(CIRCUIT, 1, &public);
                it.open("north", 0, statement, public, None, &Prior::default())
            })
        };
        let upload = leader.call(open).await.provisional().unwrap().unwrap().unwrap();
        let (worker, (to, orders)) = (Identity::from_seed([1; 32]), mpsc::channel(1024));
        let hello = Hello { threads: 8, ..Hello::default() };
        let session = leader.join(worker.address(), hello, to).await.unwrap();
        let tab = leader.open_tab(upload, Digest::default()).await.unwrap().unwrap();
        tab.price(Duration::from_micros(COST)).await;
        let mut rig = Self { cut, store, leader, driver, upload, worker, session, orders };
        let first = rig.offer(&tab, 1).await.expect("the worker may have the calculator");
        assert_eq!(first.count().await, 0, "the worker has yet to compile");
        rig.answer(Bytes::new()).await;
        (rig, tab)
    }

    async fn offer(&self, tab: &Arc<Tab>, lots: u16) -> Option<BoxStream<'static, Sound>> {
        let lot = |first| Lot {
            job: JobName { tenant: "north".into(), batch: 0, run: self.upload },
            first,
            witnesses: 1,
            calculator: Digest::default(),
            inputs: Digest::default(),
            shards: self.cut.shards.iter().map(|it| Digest::of(it)).collect(),
            public: self.cut.public.clone(),
        };
        let lots =
            (0..lots).map(|it| Commission { lot: lot(it), inputs: "".into(), sources: vec![] });
        let examiner = Examiner::new(&self.cut.shards).unwrap().into();
        let at_once = |work: Examination| ready(Ok(work())).boxed();
        tab.offer(lots.collect(), Duration::from_secs(3600), examiner, at_once).await.unwrap()
    }

    fn truth(&self) -> Bytes {
        Lot::answer(&self.cut.slices)
    }

    /// The worker signs this for its next lot.
    async fn answer(&mut self, answer: Bytes) -> Answered {
        let lot = loop {
            if let Order::Calculate(commission) = self.orders.recv().await.unwrap() {
                break commission.lot;
            }
        };
        let claim = Lot::claim(lot.digest(), Digest::of(&answer));
        let reply = Reply::sign(&self.worker, claim, answer);
        self.session.report(Report::Reply(reply.clone())).await;
        (lot, reply)
    }

    /// The worker joins, and hands in whichever of these it is asked for.
    async fn come_back_with(&mut self, held: &[Answered]) {
        let (to, mut orders) = mpsc::channel(1024);
        let joined = self.leader.join(self.worker.address(), Hello::default(), to).await;
        let Ok(session) = joined else { return };
        self.session = session;
        while let Ok(Some(order)) = tokio::time::timeout(GATHERING, orders.recv()).await {
            let Order::Recall(recall) = order else { continue };
            let whole = match held.iter().find(|it| it.0.digest() == recall.slice) {
                Some((lot, reply)) => {
                    FalseLot::new(lot.clone(), reply, vec![Bytes::new(); lot.shards.len()])
                        .to_bytes()
                }
                None => held.iter().flat_map(|it| it.0.digest().0).collect(),
            };
            let piece = recall.read(Some(std::io::Cursor::new(whole)));
            self.session.report(Report::Recalled(recall, piece)).await;
        }
    }

    /// The leader dies once the commits that it has issued are applied.
    async fn fail_over(&mut self) {
        self.leader.confirm_term().await.unwrap();
        self.driver.abort();
        self.leader.ended().await;
        (self.leader, self.driver) = elect(&self.store, self.leader.resources.blobs.clone()).await;
    }

    async fn lose_uploads(&self) {
        let blobs = &self.leader.resources.blobs;
        for blob in blobs.list(keys::UPLOADS).await.unwrap() {
            blobs.put(&blob, "damaged".into()).await.unwrap();
        }
    }

    /// All of them, once no run and no doubt is left.
    async fn receipts(&self) -> Vec<Receipt> {
        for kind in ["doubt/", "false-lot/", "run/"] {
            while self.leader.confirm_term().await.is_ok()
                && !self.store.scan(kind).await.unwrap().is_empty()
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        let all = self.leader.receipts(0, 100).await.unwrap();
        all.into_iter().map(|(_, it)| it.receipt).collect()
    }

    async fn earned(&self) -> u64 {
        let receipts = self.receipts().await;
        receipts.iter().map(|it| Payslip::of(it, self.worker.address()).earned()).sum()
    }

    async fn is_convicted(&self) -> bool {
        let worker = self.worker.address();
        self.receipts().await;
        self.leader
            .call(move |core| core.proving(|it| it.is_convict(worker)))
            .await
            .provisional()
            .unwrap()
    }
}

fn junk() -> Bytes {
    Lot::answer(&[vec![0]])
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_pays_the_lots_of_an_open_batch_at_their_latest_price() {
    let (mut rig, tab) = Rig::start().await;
    let mut sound = rig.offer(&tab, 3).await.unwrap();
    for _ in 0..2 {
        rig.answer(rig.truth()).await;
        assert_eq!(sound.next().await.unwrap().unwrap().len(), 1);
    }
    tab.price(Duration::from_micros(5 * COST)).await;
    for _ in 0..2 {
        rig.fail_over().await;
        assert_eq!(rig.earned().await, 2 * 5 * COST);
    }
}

#[tokio::test(start_paused = true)]
async fn lots_that_have_gone_into_their_batchs_run_are_not_paid_again() {
    let (mut rig, tab) = Rig::start().await;
    let sound = rig.offer(&tab, 1).await.unwrap();
    rig.answer(rig.truth()).await;
    assert_eq!(sound.count().await, 1);
    tab.close().await;
    let witness = Ok((vec![SliceRef::default()], Stored::Inline(Bytes::new())));
    let (upload, public) = (rig.upload, rig.cut.public.clone());
    let finished = FinishedUpload { public, digest: Digest::default(), witness };
    let submit = move |core: &mut Core| {
        core.ledger(|it| it.submit("north", upload, finished, &Prior::default())).unwrap();
        core.ledger(|it| it.cancel("north", 0)).unwrap();
    };
    rig.leader.call(submit).await.provisional().unwrap();
    rig.fail_over().await;
    assert_eq!((rig.earned().await, rig.receipts().await.len()), (COST, 1));
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_convicts_for_a_false_lot_before_it_pays_for_that_batch() {
    let (mut rig, tab) = Rig::start().await;
    // With no memory, this leader can judge nothing.
    let resources = rig.leader.resources.clone();
    let _all = resources.memory.take(u64::MAX).await;
    let mut sound = rig.offer(&tab, 2).await.unwrap();
    for (answer, count) in [(rig.truth(), 1), (junk(), 0)] {
        rig.answer(answer).await;
        assert_eq!(sound.next().await.unwrap().unwrap().len(), count);
    }
    assert_eq!(rig.store.scan("verdict/").await.unwrap(), []);
    rig.fail_over().await;
    assert!(rig.is_convicted().await);
    let [receipt] = rig.receipts().await.try_into().unwrap();
    assert_eq!(receipt.workers[0].lines[0].credit, Credit::Forfeited);
}

#[tokio::test(start_paused = true)]
async fn a_liar_is_convicted_and_unpaid_though_a_shard_and_all_uploads_were_damaged() {
    let (mut rig, tab) = Rig::start().await;
    let (blobs, shard) =
        (rig.leader.resources.blobs.clone(), Bytes::from(rig.cut.shards[0].clone()));
    blobs.put(&keys::key(Digest::of(&shard)), "damaged".into()).await.unwrap();
    let sound = rig.offer(&tab, 2).await.unwrap();
    rig.answer(rig.truth()).await;
    rig.answer(junk()).await;
    drop((sound.count().await, tab));
    rig.lose_uploads().await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    blobs.put(&keys::key(Digest::of(&shard)), shard).await.unwrap();
    assert!(rig.is_convicted().await);
    assert_eq!((rig.earned().await, rig.receipts().await.len()), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_comes_after_its_caller_has_left_is_paid_or_judged() {
    for is_true in [true, false] {
        let (mut rig, tab) = Rig::start().await;
        drop((rig.offer(&tab, 2).await.unwrap(), tab));
        rig.answer(if is_true { rig.truth() } else { junk() }).await;
        tokio::time::sleep(2 * GATHERING).await;
        assert_eq!(rig.earned().await, if is_true { COST } else { 0 });
        assert_eq!(rig.is_convicted().await, !is_true);
        let mut later = std::iter::from_fn(|| rig.orders.try_recv().ok());
        assert!(!later.any(|it| matches!(it, Order::Calculate(_))), "the other was withdrawn");
    }
}

#[tokio::test(start_paused = true)]
async fn one_bundle_is_filed_however_many_false_lots_a_worker_has_answered() {
    let (mut rig, tab) = Rig::start().await;
    let sound = rig.offer(&tab, 8).await.unwrap();
    for _ in 0..8 {
        rig.answer(junk()).await;
    }
    sound.count().await;
    assert!(rig.is_convicted().await);
    let filed = rig.leader.resources.blobs.list(keys::EVIDENCE).await.unwrap();
    assert_eq!(filed.len(), 2, "a bundle has two copies");
}

#[tokio::test(start_paused = true)]
async fn a_false_lot_on_record_convicts_though_nothing_of_it_is_in_the_bucket() {
    for bytes in [1, 500 << 10] {
        let (mut rig, tab) = Rig::start().await;
        let resources = rig.leader.resources.clone();
        let _all = resources.memory.take(u64::MAX).await;
        let sound = rig.offer(&tab, 1).await.unwrap();
        rig.answer(Lot::answer(&[vec![0; bytes]])).await;
        sound.count().await;
        rig.lose_uploads().await;
        rig.fail_over().await;
        assert!(rig.is_convicted().await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_its_leader_never_recorded_is_paid_once_or_judged_by_a_later_one() {
    for is_true in [true, false] {
        let (mut rig, tab) = Rig::start().await;
        let mut sound = rig.offer(&tab, 3).await.unwrap();
        let recorded = rig.answer(rig.truth()).await;
        sound.next().await.unwrap().unwrap();
        let held = [recorded, rig.answer(if is_true { rig.truth() } else { junk() }).await];
        for _ in 0..2 {
            rig.fail_over().await;
            rig.come_back_with(&held).await;
        }
        assert_eq!(rig.earned().await, if is_true { 2 * COST } else { 0 });
        assert_eq!(rig.is_convicted().await, !is_true);
    }
}

#[tokio::test(start_paused = true)]
async fn lots_that_nobody_has_answered_leave_no_record_and_no_receipt() {
    for is_dropped in [true, false] {
        let (mut rig, tab) = Rig::start().await;
        let mut held = Some((rig.offer(&tab, 2).await.unwrap(), tab));
        rig.come_back_with(&[]).await;
        if is_dropped {
            held.take().unwrap().0.count().await;
        } else {
            rig.fail_over().await;
        }
        assert_eq!(rig.receipts().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unrecorded_answer_is_paid_though_its_worker_is_away_for_minutes() {
    let (mut rig, tab) = Rig::start().await;
    let _sound = rig.offer(&tab, 1).await.unwrap();
    let held = [rig.answer(rig.truth()).await];
    rig.fail_over().await;
    tokio::time::sleep(Duration::from_secs(280)).await;
    rig.come_back_with(&held).await;
    let since = tokio::time::Instant::now();
    assert_eq!(rig.earned().await, COST);
    assert!(since.elapsed() < Duration::from_secs(1), "no lot is out any more");
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_dies_with_its_leader_and_its_worker_costs_no_other_pay_and_frames_nobody() {
    let (mut rig, tab) = Rig::start().await;
    let mut sound = rig.offer(&tab, 3).await.unwrap();
    rig.answer(rig.truth()).await;
    sound.next().await.unwrap().unwrap();
    rig.answer(rig.truth()).await;
    // No leader lasts for as long as the tab waits.
    for _ in 0..6 {
        rig.fail_over().await;
        rig.come_back_with(&[]).await;
        tokio::time::sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(rig.leader.receipts(0, 100).await.unwrap().len(), 1);
    assert_eq!((rig.earned().await, rig.is_convicted().await), (COST, false));
}
