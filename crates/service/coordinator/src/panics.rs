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
    use shardproof_prover::{Outline, Scheme};
    use shardproof_store::StoreConfig;

    use super::*;
    use crate::records::{RunInputs, Stored};

    #[tokio::test]
    async fn a_panic_counts_against_the_innermost_run_and_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let term =
            StoreConfig::embedded(dir.path()).open().await.unwrap().0.lead("").await.unwrap();
        let [outer, inner, over] = [1, 2, 3].map(|byte| Id([byte; 16]));
        let record = |run| RunRecord {
            tenant: "alice".into(),
            batch: 0,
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
