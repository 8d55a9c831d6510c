//! Catching a term's panics, and recording a strike against the run that [caused](crate::panics) one.

use std::panic;

use futures::FutureExt;
use shardproof_store::Term;

use crate::{
    panics::Panic,
    records::{RunRecord, decode, key, put},
};

/// It reads the records from the store, since the core's own may be half changed.
pub async fn give_strikes(panic: &Panic, term: &dyn Term) -> anyhow::Result<()> {
    let Some(run) = panic.culprit else { return Ok(()) };
    for (key, value) in term.scan(&key::run(run)).await? {
        let mut record: RunRecord = decode(&value)?;
        if record.proved.is_none() {
            record.strikes = record.strikes.saturating_add(1);
            term.commit(vec![put(key, &record)]).await?;
        }
    }
    Ok(())
}

/// A panic becomes an error.
pub async fn contain_async<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let outcome = panic::AssertUnwindSafe(work).catch_unwind().await;
    outcome.unwrap_or_else(|panic| Err(Panic::caught(panic).into()))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use shardproof_circuit::generate::Kind;
    use shardproof_digest::Digest;
    use shardproof_protocol::{Id, Identity};
    use shardproof_prover::{Outline, Scheme, fixture::Fixture};
    use shardproof_scheduler::Workload;
    use shardproof_store::StoreConfig;

    use super::*;
    use crate::panics::{Handling, contain};
    use crate::records::{RunInputs, Statement, Stored};
    use crate::{Node, Policy, Resources, core::Core, host::Instruments, ledger::Prior};

    #[derive(Debug)]
    struct Poison;

    impl Instruments for Poison {
        fn rescale(&self, _: &mut Workload) {
            panic!("a bug in proving")
        }
    }

    #[tokio::test]
    async fn a_panic_in_early_proving_ends_one_term_however_often_the_upload_is_made() {
        let (dir, cut) = (tempfile::tempdir().unwrap(), Fixture::generated(Kind::Random, 64, 0, 6));
        const CIRCUIT: Digest = Digest([1; 32]);
        let (metadata, blobs) = StoreConfig::embedded(dir.path()).open().await.unwrap();
        let resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([1; 32]));
        let (node, mut policy) = (Node::new(metadata, resources), Policy::default());
        policy.rules.instruments = Some(Arc::new(Poison));
        let upload = async || {
            let leader = loop {
                tokio::time::sleep(Duration::from_millis(20)).await;
                if let Ok(leader) = node.leader() {
                    break leader;
                }
            };
            let cut = cut.clone();
            let open = move |core: &mut Core| {
                core.ledger(|l| l.add_circuit("tenant", CIRCUIT, CIRCUIT, cut.key)).unwrap();
                let statement = Statement::new(CIRCUIT, 1, &cut.public);
                core.ledger(|l| l.open("tenant", 0, statement, cut.public, None, &Prior::default()))
            };
            let is_open = leader.call(open).await.provisional().is_ok_and(|opened| opened.is_ok());
            if !is_open {
                leader.ended().await;
            }
            is_open
        };
        let uploads = async { assert_eq!([upload().await, upload().await], [false, true]) };
        node.run("", policy, uploads).await;
    }

    #[tokio::test]
    async fn a_panic_counts_against_the_innermost_run_and_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let term =
            StoreConfig::embedded(dir.path()).open().await.unwrap().0.lead("").await.unwrap();
        let [outer, inner, over] = [1, 2, 3].map(|byte| Id([byte; 16]));
        let record = |run| RunRecord {
            calculated: None,
            fork: None,
            began: 0,
            replayed: None,
            marking: Default::default(),
            tenant: "alice".into(),
            batch: 0,
            first_receipt: 0,
            inputs: RunInputs {
                circuit: Default::default(),
                cut: Default::default(),
                upload: run,
                manifest: Stored::Inline(Default::default()),
            },
            outline: Outline {
                scheme: Scheme::Pst,
                log_chunk: 0,
                stacking: shardproof_verifier::Stacking { witnesses: 1, width: 1, log_lanes: 0 },
                row: Default::default(),
                schedule: Default::default(),
            },
            proved: (run == over).then_some(true),
            statement: Default::default(),
            strikes: 0,
        };
        term.commit([outer, inner, over].map(|run| put(key::run(run), &record(run))).into())
            .await
            .unwrap();
        let traced = || {
            let _handling = Handling(outer);
            let _handling = Handling(inner);
            panic!("traced")
        };
        let untraced = || {
            drop(Handling(outer));
            panic!("untraced")
        };
        for (panic, expected) in [(contain(traced), [0, 1, 0]), (contain(untraced), [0, 1, 0])] {
            give_strikes(&Result::<(), _>::unwrap_err(panic), &*term).await.unwrap();
            let runs = term.scan(key::RUNS).await.unwrap();
            let strikes = runs.iter().map(|(_, run)| decode::<RunRecord>(run).unwrap().strikes);
            assert_eq!(strikes.collect::<Vec<_>>(), expected);
        }
    }
}
