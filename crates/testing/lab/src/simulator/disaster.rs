//! The metadata store is lost, or put back to an earlier time, and `restore` is run.
//!
//! Every coordinator dies first, and what it had sent to the bucket may still arrive. The restore
//! meets the same weather as a leader, crashes included. It must never report a loss, and the checker
//! holds all that was told before against all that is told after.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::RngExt;
use shardproof_coordinator::{Restore, Restored, Workshop};
use shardproof_store::Metadata;

use super::World;
use super::process::Port;
use crate::checker;

impl World {
    pub(super) fn plan_disasters(&mut self) {
        for _ in 0..self.rng.random_range(1..3) {
            let at = self.rng.random_range(0..self.weather.until);
            self.at(at, |world| {
                let left = world.rng.random_bool(0.5).then(|| world.metadata.records.clone());
                let later = world.rng.random_range(0..world.weather.until / 2);
                world.after(later, |world| world.lose_metadata(left.unwrap_or_default()));
                Ok(())
            });
        }
    }

    fn lose_metadata(&mut self, left: BTreeMap<String, Vec<u8>>) -> Result<()> {
        // Before that there may be no mark, and so nothing to restore.
        if self.is_calm() || self.tally.proofs + self.written.journals.len() as u64 == 0 {
            return Ok(());
        }
        tracing::info!(records = left.len(), "the simulator puts the metadata store back");
        self.put_sources()?;
        self.is_restoring = true;
        (0..self.coordinators.len()).for_each(|seat| self.crash_coordinator(seat));
        self.metadata.replace(left);
        // So that the faults go on for as long after the restore as they would have.
        self.weather.until += super::SECOND * 14;
        Ok(())
    }

    fn restored(&mut self, Restored { history, next_receipt, .. }: Restored) -> Result<()> {
        self.history.record.restores.push(checker::Restore { history, next_receipt });
        self.tally.restores += 1;
        self.is_restoring = false;
        self.forget_what_was_never_marked()?;
        (0..self.coordinators.len()).for_each(|seat| self.crash_coordinator(seat));
        Ok(())
    }
}

/// What the first coordinator's machine does in the meantime. The others stay idle.
pub async fn restore(port: Port, metadata: Arc<dyn Metadata>, shop: Workshop) {
    if port.seat > 0 {
        return std::future::pending().await;
    }
    loop {
        let Ok(term) = metadata.lead("restore").await else { continue };
        let outcome = Restore::default().run(term.clone(), shop.blobs.clone(), &*shop.host).await;
        term.resign().await;
        if let Ok(outcome) = outcome {
            port.post(move |world| {
                ensure!(outcome.restored, "a restore would lose something: {outcome:?}");
                world.restored(outcome)
            });
            break;
        }
    }
    std::future::pending().await
}
