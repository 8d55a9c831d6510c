//! A lot that was examined is paid once, whatever becomes of its batch, and its worker can prove that.

use shardproof_coordinator::{
    core::Core,
    ledger::{FinishedUpload, Prior},
    payroll,
    records::{Calculated, Cause, Lookup, ReceiptRecord, key, put},
    spec::RunSpec,
    storing::StoredValue,
    time::SECOND,
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{Receipt, SpanMode, SpanSettings};
use shardproof_protocol::{Address, Id, Payslip, Promised, SignedReceipt};

use crate::rig::{CIRCUIT, open};
use crate::service::{Service, truth};

/// It answers two lots, and nothing else.
pub const WORKER: Address = Address([7; 20]);
const COST: u64 = 1000;

/// A service whose first job has been cancelled, and has its receipt.
pub async fn idle() -> Service {
    let mut service = Service::start(4).await;
    service.core.ledger(|it| it.cancel("tenant", 0)).unwrap();
    service.run(SECOND, truth).await;
    service
}

pub fn tab(core: &mut Core, upload: Id) -> RunSpec {
    let lots = [(WORKER, vec![0, 1])].into();
    let calculated = Some(Calculated { cost: COST, lots, ..Calculated::default() }.into());
    RunSpec { calculated, ..core.ledger(|it| it.open_tab(upload, Digest::default())).unwrap() }
}

fn credit(core: &mut Core, upload: Id) {
    let tab = tab(core, upload);
    core.ledger(|it| it.credit_lots(tab));
}

/// The only one that names the worker. It must pay for both lots.
async fn receipt(service: &mut Service) -> Receipt {
    service.run(2 * SECOND, truth).await;
    let mut all = Vec::new();
    for (_, found) in service.core.proving(|it| it.receipts(0, usize::MAX)) {
        let Lookup::Here(stored) = found else { panic!("nothing is archived") };
        let record =
            stored.salvage::<ReceiptRecord>(&service.resources.blobs).await.unwrap().unwrap();
        all.push(SignedReceipt::from(record).receipt);
    }
    all.retain(|it| it.workers.iter().any(|it| it.worker == WORKER));
    let [receipt] = all.try_into().unwrap();
    assert_eq!(Payslip::of(&receipt, WORKER).earned(), 2 * COST);
    assert!(service.core.keep().journals.is_empty());
    receipt
}

/// The same, where the worker would have a claim if the receipt left its lots out.
async fn promised_receipt(service: &mut Service) -> Receipt {
    let receipt = receipt(service).await;
    let notes =
        payroll::accepted(service.core.proving(|it| it.take_acceptances()), Default::default());
    assert!(notes.iter().all(|it| it.terms.as_ref().unwrap().costs == receipt.costs));
    let (promised, paid) =
        (&Promised::gather(&notes)[&(WORKER, receipt.run)], Payslip::of(&receipt, WORKER));
    assert_eq!(promised.shortfall(&paid), None);
    assert_eq!(promised.shortfall(&Payslip { lines: vec![], ..paid }).unwrap().cost, 2 * COST);
    receipt
}

#[tokio::test]
async fn a_worker_has_a_claim_for_the_lots_of_a_proved_batch() {
    let mut service = idle().await;
    service.submit_after("tenant", CIRCUIT, 1, credit).await;
    assert!(promised_receipt(&mut service).await.proved);
}

#[tokio::test]
async fn lots_are_paid_though_their_batch_fails_or_is_deleted() {
    for ending in ["fails", "is deleted", "was deleted while lots were out"] {
        let mut service = idle().await;
        let upload = open(&mut service.core, &service.cut, 1);
        let tab = tab(&mut service.core, upload);
        let public =
            service.cut.public.iter().map(|it| *it + shardproof_verifier::Fr::from(1)).collect();
        let witness = Err(Cause::UnsatisfiedWitness.with("its last input is wrong"));
        let flawed = FinishedUpload { public, digest: Digest::default(), witness };
        service.core.ledger(|ledger| {
            if ending.starts_with("was") {
                ledger.abandon(upload);
            }
            ledger.credit_lots(tab);
            match ending {
                "fails" => {
                    assert_eq!(ledger.submit("tenant", upload, flawed, &Prior::default()), Ok(1))
                }
                _ => ledger.abandon(upload),
            }
        });
        let receipt = promised_receipt(&mut service).await;
        assert_eq!((receipt.batch, receipt.proved), (1, false), "it {ending}");
    }
}

#[tokio::test]
async fn so_they_are_if_it_is_left_to_a_span_meanwhile() {
    let mut service = idle().await;
    let meanwhile = |core: &mut Core, upload| {
        credit(core, upload);
        core.ledger(|it| it.set_spans("tenant", SpanSettings { mode: SpanMode::Only, from: None }));
    };
    service.submit_after("tenant", CIRCUIT, 1, meanwhile).await;
    assert!(!promised_receipt(&mut service).await.proved);
}

#[tokio::test]
async fn lots_have_the_same_run_if_a_restore_brings_back_their_tab() {
    let mut service = idle().await;
    let mut recorded = None;
    let record = |core: &mut Core, upload| {
        let tab = tab(core, upload);
        recorded = Some(put(key::run(tab.job.run), &core.proving(|it| it.record_lots(&tab))));
        core.ledger(|it| it.credit_lots(tab));
    };
    let mut backup = service.store.clone();
    service.submit_after("tenant", CIRCUIT, 1, record).await;
    let paid = receipt(&mut service).await;

    backup.apply(recorded.into_iter().collect());
    (service.core, service.store) = (backup.elect(service.now, &service.cut).unwrap(), backup);
    service.sessions.clear();
    let again = receipt(&mut service).await;
    assert_eq!((again.run, again.proved), (paid.run, false));
    assert!(paid.began.is_some() && again.began == paid.began, "one run has one price");
}

#[tokio::test]
async fn the_next_leader_pays_them_if_this_one_dies_before_their_receipt() {
    let mut service = idle().await;
    let upload = open(&mut service.core, &service.cut, 1);
    let tab = tab(&mut service.core, upload);
    service.core.ledger(|it| it.pay_lots_apart(tab));
    service.store.follow(&mut service.core);
    service.core = service.store.elect(service.now, &service.cut).unwrap();
    service.sessions.clear();
    assert!(!receipt(&mut service).await.proved);
}
