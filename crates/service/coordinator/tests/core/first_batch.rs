//! A tenant's first unpublished batch is always let in, and that is no way to fill the metadata store.

use shardproof_coordinator::{
    ledger::Prior,
    records::{Lookup, Statement, encode, key},
    storing::find_proof,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::api::JobState;

use crate::{
    rig::{CIRCUIT, try_open},
    service::{Service, truth},
};

impl Service {
    /// Cancels and retries batch 0 while no receipt is drawn up. Returns how many journals that leaves.
    async fn churn(&mut self) -> usize {
        self.holds = |_| true;
        for _ in 0..1000 {
            self.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
            self.core.ledger(|l| l.retry("tenant", 0, &Prior::default())).unwrap();
            self.now += 100 * MILLISECOND;
            self.step(truth).await;
        }
        self.store.records().unwrap().proving.journals.len()
    }

    fn state(&mut self, batch: u64) -> JobState {
        match self.core.ledger(|l| l.job("tenant", batch)) {
            Ok(Lookup::Here((status, _))) => status.state,
            _ => panic!("there is no batch {batch}"),
        }
    }
}

#[tokio::test]
async fn it_waits_with_no_run_while_too_many_runs_lack_receipts_and_is_then_proved() {
    for has_new_leader in [false, true] {
        let mut service = Service::start(0).await;
        assert!(service.churn().await <= 257);
        // A later batch is let in too, and can add no journal either.
        let journals = service.core.keep().journals.len();
        service.submit(2).await;
        service.core.ledger(|l| l.cancel("tenant", 2)).unwrap();
        service.core.ledger(|l| l.retry("tenant", 2, &Prior::default())).unwrap();
        service.run(SECOND, truth).await;
        assert_eq!(
            (service.state(2), service.core.keep().journals.len()),
            (JobState::Queued, journals)
        );
        service.core.ledger(|l| l.cancel("tenant", 2)).unwrap();
        // A fresh upload is let in like a retry.
        service.core.ledger(|l| l.cancel("tenant", 0).and(l.skip("tenant", 0))).unwrap();
        service.submit(1).await;
        service.run(SECOND, truth).await;
        assert!(service.core.keep().journals.len() <= 257);

        if has_new_leader {
            service.change_leader();
        }
        service.holds = |_| false;
        service.join(0);
        service.run(60 * SECOND, truth).await;
        assert_eq!(service.state(1), JobState::Published);
    }
}

#[tokio::test]
async fn unsolved_runs_have_their_receipts_and_hold_nothing_back() {
    let mut service = Service::start(0).await;
    service.churn().await;
    for run in service.core.keep().journals {
        service.store.0.insert(key::unsolved(run), encode(&()));
    }
    service.change_leader();
    service.holds = |_| true;
    service.run(SECOND, truth).await;
    try_open(&mut service.core, &service.cut, 1).unwrap();
}

#[tokio::test]
async fn it_is_proved_while_the_archive_lags_and_published_once_that_moves() {
    let mut service = Service::start(2).await;
    service.run(5 * SECOND, truth).await;
    let public = service.cut.public.clone();
    let statement = Statement::new(CIRCUIT, 1, &public);
    let stored = service.core.ledger(|l| l.stored_proofs("tenant", statement));
    let stored = Vec::from_iter(stored.into_iter().map(|it| it.proof));
    let proof = find_proof(&service.resources, &service.cut.key, statement, &stored).await.unwrap();
    let prior = Prior { proof, ..Prior::default() };
    let mut repeat = |batch| {
        service.core.ledger(|l| l.open("tenant", batch, statement, public.clone(), None, &prior))
    };
    let refused = (1..2000).find(|&batch| repeat(batch).is_err()).expect("there is no bound");
    assert_eq!(service.core.ledger(|l| l.next_batch("tenant")), refused - 1);
    assert_eq!(service.state(refused - 1), JobState::Proved);
    service.core.ledger(|l| l.archived("tenant", 1));
    assert_eq!(service.state(refused - 1), JobState::Published);
}
