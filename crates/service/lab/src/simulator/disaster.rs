//! The metadata store is lost, or put back to an earlier time, and `restore` is run.
//!
//! Every coordinator dies first, and what it had sent to the bucket may still arrive. The restore
//! meets the same weather as a leader, crashes included. It must never report a loss, and the checker
//! holds all that was told before against all that is told after.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::RngExt;
use shardproof_coordinator::{Restore, Restored, host::Host};

use super::metadata::{self, MetadataStore};
use super::process::Port;
use super::{World, blobs};
use crate::checker;

impl World {
    pub(super) fn plan_disasters(&mut self) {
        for _ in 0..self.rng.random_range(1..3) {
            let at = self.rng.random_range(0..self.weather.until);
            self.at(at, |world| {
                let cell = world.any_cell();
                let MetadataStore { records, notices, .. } = &world.cells[cell].metadata;
                let left = world.rng.random_bool(0.5).then(|| [records.clone(), notices.clone()]);
                let later = world.rng.random_range(0..world.weather.until / 2);
                world
                    .after(later, move |world| world.lose_metadata(cell, left.unwrap_or_default()));
                Ok(())
            });
        }
    }

    fn lose_metadata(&mut self, cell: usize, left: [BTreeMap<String, Vec<u8>>; 2]) -> Result<()> {
        // Before that there may be no mark, and so nothing to restore.
        if self.is_calm() || self.tally.proofs + self.cells[cell].written.journals.len() as u64 == 0
        {
            return Ok(());
        }
        tracing::info!(cell, records = left[0].len(), "the simulator puts the metadata store back");
        self.put_sources(cell)?;
        self.cells[cell].is_restoring = true;
        (0..self.coordinators.len()).for_each(|seat| self.crash_coordinator(seat));
        self.cells[cell].metadata.replace(left);
        // So that the faults go on for as long after the restore as they would have.
        self.weather.until += super::SECOND * 14;
        Ok(())
    }

    fn restored(
        &mut self,
        cell: usize,
        Restored { history, next_receipt, .. }: Restored,
    ) -> Result<()> {
        self.cells[cell].feeds.record.restores.push(checker::Restore { history, next_receipt });
        self.tally.restores += 1;
        self.cells[cell].is_restoring = false;
        self.forget_what_was_never_marked(cell)?;
        (0..self.coordinators.len()).for_each(|seat| self.crash_coordinator(seat));
        Ok(())
    }
}

/// What the first coordinator's machine does in the meantime. The others stay idle.
pub async fn restore(port: Port, host: Arc<dyn Host>) {
    let (cell, metadata) = (port.cell, metadata::connect(port.clone()));
    if port.seat > 0 {
        return std::future::pending().await;
    }
    loop {
        let Ok(term) = metadata.lead("restore").await else { continue };
        let outcome =
            Restore::default().run(term.clone(), blobs::connect(port.clone()), &*host).await;
        term.resign().await;
        if let Ok(outcome) = outcome {
            port.post(move |world| {
                ensure!(outcome.restored, "a restore would lose something: {outcome:?}");
                world.restored(cell, outcome)
            });
            break;
        }
    }
    std::future::pending().await
}
