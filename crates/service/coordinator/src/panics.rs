//! No job may bring down every leader.
//!
//! A core that has panicked cannot be trusted, so its term ends. But the next leader would take up
//! the same job and meet the same end. So the term's last write gives a strike to the run that was
//! being handled, and to no other. Recovery fails a run that has too many.

use std::{any::Any, cell::Cell, panic, thread};

use futures::FutureExt;
use shardproof_protocol::Id;
use shardproof_store::Term;

use crate::records::{RunRecord, decode, key, put};

/// A run fails at the second panic that happens while it is handled.
pub const STRIKES_ALLOWED: u8 = 1;

thread_local! {
    static CULPRIT: Cell<Option<Id>> = const { Cell::new(None) };
}

/// While this lives, a panic on this thread is put down to the run. The innermost one counts.
pub struct Handling(pub Id);

impl Drop for Handling {
    fn drop(&mut self) {
        if thread::panicking() {
            CULPRIT.set(CULPRIT.get().or(Some(self.0)));
        }
    }
}

/// A panic that was caught.
#[derive(Debug, thiserror::Error)]
#[error("the coordinator panicked: {message}")]
pub struct Panic {
    message: String,
    culprit: Option<Id>,
}

impl Panic {
    /// On the thread that panicked, just after it was caught.
    pub fn caught(payload: Box<dyn Any + Send>) -> Self {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let message = text.or(payload.downcast_ref().copied()).unwrap_or("no message").into();
        Self { message, culprit: CULPRIT.take() }
    }

    /// It reads the records from the store, since the core's own may be half changed.
    pub async fn give_strikes(&self, term: &dyn Term) -> anyhow::Result<()> {
        let Some(run) = self.culprit else { return Ok(()) };
        for (key, value) in term.scan(&key::run(run)).await? {
            let mut record: RunRecord = decode(&value)?;
            if record.proved.is_none() {
                record.strikes = record.strikes.saturating_add(1);
                term.commit(vec![put(key, &record)]).await?;
            }
        }
        Ok(())
    }
}

/// Whatever `work` has touched must be thrown away if it panics.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panic> {
    panic::catch_unwind(panic::AssertUnwindSafe(work)).map_err(Panic::caught)
}

/// A panic becomes an error.
pub async fn contain_async<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let outcome = panic::AssertUnwindSafe(work).catch_unwind().await;
    outcome.unwrap_or_else(|panic| Err(Panic::caught(panic).into()))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use shardproof_circuit::{Digest, generate::Kind};
    use shardproof_protocol::Identity;
    use shardproof_prover::{Outline, Scheme, fixture::Fixture};
    use shardproof_scheduler::Workload;
    use shardproof_store::StoreConfig;

    use super::*;
    use crate::records::{RunInputs, Statement, Stored};
    use crate::{Node, Policy, Workshop, core::Core, host::Instruments, ledger::Prior};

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
        let shop = Workshop::new(blobs.clone(), blobs, Identity::from_seed([1; 32]));
        let (node, mut policy) = (Node::new(metadata, shop), Policy::default());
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
            let is_open = leader.call(open).await.is_ok_and(|opened| opened.is_ok());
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
                witnesses: 1,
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
            Result::<(), _>::unwrap_err(panic).give_strikes(&*term).await.unwrap();
            let runs = term.scan(key::RUNS).await.unwrap();
            let strikes = runs.iter().map(|(_, run)| decode::<RunRecord>(run).unwrap().strikes);
            assert_eq!(strikes.collect::<Vec<_>>(), expected);
        }
    }
}
