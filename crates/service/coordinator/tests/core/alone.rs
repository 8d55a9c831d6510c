//! The ledger by itself.

use std::iter::from_fn;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    ledger::{self, FinishedUpload, Ledger, Prior},
    records::{Cause, Statement, Stored},
};
use shardproof_prover::fixture::Fixture;

use crate::rig::{CIRCUIT, slices};

#[test]
fn the_ledger_keeps_early_work_only_for_the_slices_that_are_submitted() {
    let cut = Fixture::generated(Kind::Random, 64, 0, 5);
    for is_same in [true, false] {
        let mut ledger =
            Ledger::recover(0, Default::default(), [0; 32], Default::default(), [].into());
        ledger.add_circuit("tenant", CIRCUIT, CIRCUIT, cut.key.clone()).unwrap();
        let (prior, public) = (Prior::default(), cut.public.clone());
        let upload = ledger.open(
            "tenant",
            0,
            Statement::new(CIRCUIT, 1, &public),
            public.clone(),
            None,
            &prior,
        );
        let upload = upload.unwrap().unwrap();
        ledger.slice_stored(upload, 0, slices(&cut)[usize::from(!is_same)]);
        let witness = Ok((slices(&cut), Stored::Inline(Default::default())));
        let submission = FinishedUpload { public, digest: CIRCUIT, witness };
        ledger.submit("tenant", upload, submission, &prior).unwrap();
        let started = from_fn(|| ledger.next_event()).find_map(|event| match event {
            ledger::Event::Commit { starts, .. } => starts.map(|(spec, _)| spec.job.run),
            _ => None,
        });
        assert_eq!(started == Some(upload), is_same);

        ledger.fail(started.unwrap(), Cause::Internal.with("a test"));
        let ended = from_fn(|| ledger.next_event()).find_map(|event| match event {
            ledger::Event::Commit { ends, .. } => ends,
            _ => None,
        });
        assert_eq!(ended, started);
    }
}
