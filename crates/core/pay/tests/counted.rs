//! A claim beside books that know a run, and not what it earned.

use shardproof_pay::{Measure, Promised, Reconciliation};
use shardproof_protocol::api::{Credit, Receipt};
use shardproof_protocol::{Address, Id, Identity, JobName, Note, Payslip, Says, SignedReceipt};

#[test]
fn a_run_that_was_paid_at_an_unknown_cost_is_not_owed_without_its_receipt() {
    let (worker, run) = (Address::default(), Id([1; 16]));
    let payslip =
        Payslip { costs: vec![10], lines: vec![(0, 0, Credit::Used)], ..Payslip::default() };
    let job = JobName { tenant: "north".into(), batch: 0, run };
    let note = Note { worker, job, says: Says::Payslip(payslip), terms: None };
    let successor = Receipt { tenant: "north".into(), ..Receipt::default() };
    let successor = SignedReceipt::sign(&Identity::from_seed([1; 32]), successor);
    for is_counted in [false, true] {
        let mut reconciliation = Reconciliation::new(Promised::gather([&note]));
        reconciliation.add_receipt(&successor);
        if is_counted {
            reconciliation.add_counted(worker, run, None);
        }
        assert_eq!(reconciliation.decide(Measure::Earned).0.is_empty(), is_counted);
    }
}
