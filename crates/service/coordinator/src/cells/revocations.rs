//! Taking a ticket back in every cell, and for good.
//!
//! Any cell's leader can record a revocation, and the others adopt it from that cell's register. Each
//! coordinator also keeps a copy on its own disk, and gives it to each of its terms. So a restore
//! from an earlier backup lets no revoked worker in again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use futures::future::select_ok;
use shardproof_protocol::api::{ApiError, Revocation};
use shardproof_protocol::{Address, Admitted};
use tempfile::NamedTempFile;

use super::{Cells, gossip::Register, patiently};
use crate::ledger::{Revoked, is_revoked};
use crate::{Leader, Node};

impl Cells {
    /// Returns once every cell has recorded the revocation. Whichever cell is away, the others apply it.
    pub async fn revoke(&self, called: &Node, revocation: Revocation) -> Result<(), ApiError> {
        let Revocation { worker, expires } = revocation;
        let mut leaders = Vec::from_iter(self.nodes().iter().flat_map(Node::leader));
        if leaders.is_empty() {
            leaders.push(called.leader()?);
        }
        select_ok(Vec::from_iter(leaders.iter().map(|it| Box::pin(it.revoke(revocation))))).await?;
        self.keep_revocations(&[(worker, expires)].into()).await;
        let has_it = |it: Arc<Register>| is_revoked(&it.revoked, worker, expires);
        let recorded_in = async |cell| {
            let why = || format!("cell {cell} has yet to record the revocation; send it again");
            patiently(|| self.register(cell).is_some_and(has_it), why).await
        };
        // A cell that is listed later finds it in the register that lists the cell.
        let count = match &leaders[0] {
            first if first.resources.cell == 0 => {
                first.revoke(revocation).await?;
                self.await_list(first).await?;
                first.cell_count().await?
            }
            _ => {
                recorded_in(0).await?;
                self.register(0).map_or(1, |first| first.directory.count())
            }
        };
        for cell in 1..count {
            recorded_in(cell).await?;
        }
        Ok(())
    }

    /// Whether any cell has posted this worker's ban, or the revocation of its ticket.
    pub(crate) fn bars(&self, Admitted { worker, until }: Admitted) -> bool {
        self.count_welcome([(worker, until)].into()) == 0
    }

    /// How many of these workers, each with its ticket's expiry, are not barred so.
    pub(crate) fn count_welcome(&self, mut workers: BTreeMap<Address, Option<u64>>) -> usize {
        for register in (0..self.count()).filter_map(|cell| self.register(cell)) {
            workers.retain(|&worker, until| {
                !until.is_some_and(|it| is_revoked(&register.revoked, worker, it))
            });
            register.convicts.iter().for_each(|it| _ = workers.remove(&it.worker()));
        }
        workers.len()
    }

    /// Gives a new term those that this coordinator has kept, and keeps those of its stores.
    pub(super) async fn recall_revocations(&self, leader: &Leader) -> Result<(), ApiError> {
        if self.site.revocations_file().is_some() {
            self.keep_revocations(&leader.revocations().await?).await;
        }
        let kept = self.revoked.lock().await.clone();
        if kept.is_empty() { Ok(()) } else { leader.take_bans(Vec::new(), kept).await }
    }

    /// The stores have them already, so a disk that fails refuses no call.
    pub(super) async fn keep_revocations(&self, heard: &Revoked) {
        let Some(file) = self.site.revocations_file() else { return };
        let mut kept = self.revoked.clone().lock_owned().await;
        if heard.iter().all(|(&worker, &expires)| is_revoked(&kept, worker, expires)) {
            return;
        }
        kept.retain(|&worker, &mut expires| !is_revoked(heard, worker, expires));
        *kept = heard.iter().chain(&*kept).map(|(&worker, &expires)| (worker, expires)).collect();
        let save = move || {
            if let Err(error) = save(&file, &kept) {
                tracing::warn!("cannot keep the revocations in {}: {error}", file.display());
            }
        };
        drop(tokio::task::spawn_blocking(save).await);
    }
}

/// What an earlier process has kept.
pub(super) fn load(file: &Path) -> Revoked {
    match fs::read(file).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!("cannot read the revocations in {}: {error}", file.display());
            Revoked::new()
        }
        kept => kept.unwrap_or_default(),
    }
}

fn save(file: &Path, all: &Revoked) -> io::Result<()> {
    let folder = std::path::absolute(file)?.with_file_name("");
    let mut draft = NamedTempFile::new_in(&folder)?;
    draft.write_all(&serde_json::to_vec_pretty(all)?)?;
    draft.as_file().sync_all()?;
    draft.persist(file)?;
    File::open(folder)?.sync_all()
}
