//! No lot is given out any more. Those that formats 8 and 9 recorded are still paid once, or judged.

use bytes::Bytes;
use shardproof_accountable::{Testimony, try_bundle};
use shardproof_coordinator::{
    evidence, keys, payroll,
    records::{Calculated, DoubtRecord, Manifest, RunInputs, RunRecord, Stored, encode, key, put},
    time::SECOND,
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{Credit, Receipt};
use shardproof_protocol::{FalseLot, Id, Identity, JobName, Lot, Payslip, Reply};
use shardproof_store::Write;

use crate::service::{Service, truth};
use crate::trial::address;

/// It has answered lots, and nothing else.
const WORKER: u8 = 7;
const COST: u64 = 1000;
const TAB: Id = Id([5; 16]);

/// A service with no worker, and the record of its live run.
async fn live() -> (Service, Id, RunRecord) {
    let mut service = Service::start(0).await;
    service.run(SECOND, truth).await;
    let (run, journal) = service.store.records().unwrap().proving.journals.pop_first().unwrap();
    (service, run, journal.record)
}

fn answered(firsts: &[u16]) -> Calculated {
    let lots = (!firsts.is_empty()).then(|| (address(WORKER), firsts.to_vec()));
    Calculated { cost: COST, lots: lots.into_iter().collect(), ..Calculated::default() }
}

/// The record of batch 1, which has no run, and whose leader died while a lot was out.
fn tab(like: RunRecord, firsts: &[u16]) -> Write {
    let empty = Manifest { public: vec![], log_chunk: like.outline.log_chunk, slices: vec![] };
    let manifest = Stored::Inline(encode(&empty).into());
    let inputs = RunInputs { cut: Digest::default(), upload: TAB, manifest, ..like.inputs };
    let calculated = Some(Calculated { offered: [Digest::of(b"out")].into(), ..answered(firsts) });
    put(key::run(TAB), &RunRecord { batch: 1, inputs, proved: Some(false), calculated, ..like })
}

/// The records of a false lot of that batch, with a slice of this length.
fn false_lot(service: &Service, bytes: usize) -> Vec<Write> {
    let (job, shards) =
        (JobName { tenant: "tenant".into(), batch: 1, run: TAB }, &service.cut.shards);
    let lot = Lot {
        job: job.clone(),
        first: 2,
        witnesses: 1,
        calculator: Digest::default(),
        inputs: Digest::default(),
        shards: shards.iter().map(|it| Digest::of(it)).collect(),
        public: service.cut.public.clone(),
    };
    let answer = Lot::answer(&[vec![0; bytes]]);
    let claim = Lot::claim(lot.digest(), Digest::of(&answer));
    let reply = Reply::sign(&Identity::from_seed([WORKER; 32]), claim, answer);
    let bundle = FalseLot::new(lot, &reply, vec![Bytes::new(); shards.len()]).to_bytes();
    let folder = Id([6; 16]);
    let doubt = DoubtRecord {
        job: JobName { run: folder, ..job },
        cut: Digest::of(&service.cut.key.to_bytes()),
        upload: folder,
        request: Bytes::new(),
        replies: vec![Testimony::from(&reply).brief()],
        key_bytes: shards.iter().map(|it| it.len() as u64).collect(),
        slices: Vec::new(),
        memory_bytes: 1,
        bundle: Vec::new(),
    };
    let pieces = bundle.chunks(256 << 10).map(Bytes::copy_from_slice).enumerate();
    let pieces = pieces.map(|(number, piece)| put(key::false_lot(folder, number), &piece));
    pieces.chain([put(key::doubt(Digest::of(&encode(&doubt))), &doubt)]).collect()
}

/// A new leader finds these records too.
async fn upgrade(service: &mut Service, writes: Vec<Write>) {
    let mut store = service.store.clone();
    store.apply(writes);
    service.elect_on(store);
    service.run(2 * SECOND, truth).await;
}

fn earned(receipt: &Receipt) -> u64 {
    Payslip::of(receipt, address(WORKER)).earned()
}

#[tokio::test]
async fn a_live_job_is_proved_and_pays_for_its_lots_at_the_costs_that_its_notes_state() {
    let (mut service, run, record) = live().await;
    let record = RunRecord { calculated: Some(answered(&[0, 1])), ..record };
    upgrade(&mut service, vec![put(key::run(run), &record)]).await;
    (0..4).for_each(|worker| service.join(worker));
    service.run(20 * SECOND, truth).await;
    let [receipt] = service.all_receipts().await.try_into().unwrap();
    assert_eq!((receipt.run, receipt.proved, earned(&receipt)), (run, true, 2 * COST));
    let accepted = service.core.proving(|it| it.take_acceptances());
    let notes = payroll::accepted(accepted, Default::default());
    assert!(!notes.is_empty());
    assert!(notes.iter().all(|it| it.terms.as_ref().unwrap().costs == receipt.costs));
}

#[tokio::test]
async fn those_of_a_batch_with_no_run_are_paid_once_and_unanswered_ones_leave_nothing() {
    for (firsts, receipts) in [(&[0, 1][..], &[2 * COST][..]), (&[], &[])] {
        let (mut service, _, record) = live().await;
        upgrade(&mut service, vec![tab(record, firsts)]).await;
        upgrade(&mut service, Vec::new()).await;
        assert_eq!(Vec::from_iter(service.all_receipts().await.iter().map(earned)), receipts);
        assert!(!service.store.0.contains_key(&key::run(TAB)));
    }
}

#[tokio::test]
async fn a_false_one_convicts_before_its_batch_is_paid_though_a_shard_was_damaged() {
    for bytes in [1, 500 << 10] {
        let (mut service, _, record) = live().await;
        let (blobs, shard) =
            (service.resources.blobs.clone(), Bytes::from(service.cut.shards[0].clone()));
        blobs.put(&keys::key(Digest::of(&shard)), "damaged".into()).await.unwrap();
        let writes = false_lot(&service, bytes).into_iter().chain([tab(record, &[0])]).collect();
        upgrade(&mut service, writes).await;
        service.run(20 * SECOND, truth).await;
        assert_eq!(service.all_receipts().await, []);

        blobs.put(&keys::key(Digest::of(&shard)), shard).await.unwrap();
        service.run(20 * SECOND, truth).await;
        let [receipt] = service.all_receipts().await.try_into().unwrap();
        assert_eq!(receipt.workers[0].lines[0].credit, Credit::Forfeited);
        let [verdict] = service.core.proving(|it| it.verdicts(0, 9)).try_into().unwrap();
        assert_eq!((verdict.worker, &verdict.step[..]), (address(WORKER), Lot::STEP));
        let bundle = evidence::assemble(&service.resources, verdict.evidence).await.unwrap();
        assert_eq!(try_bundle(&bundle).unwrap().unwrap().worker(), verdict.worker);
        assert!(!service.store.0.keys().any(|it| it.starts_with("false-lot/")));
    }
}
