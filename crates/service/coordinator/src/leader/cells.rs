//! A leader's calls about the other cells.

use std::sync::atomic::Ordering::Relaxed;

use shardproof_protocol::Id;

use super::{Leader, Result};
use crate::ledger::Revoked;
use crate::records::{Convict, Directory};

impl Leader {
    /// How many cells there are now. Only the leader of cell 0 knows.
    pub async fn cell_count(&self) -> Result<u32> {
        self.call(|core| core.ledger(|ledger| ledger.directory().count())).await.provisional()
    }

    /// Fails unless this is the tenant's cell.
    pub async fn check_home(&self, tenant: &str) -> Result<()> {
        self.read(tenant, |_, _| Ok(())).await.provisional()
    }

    pub(crate) async fn directory(&self) -> Result<Directory> {
        self.peek(|driver| driver.core.ledger(|ledger| ledger.directory().clone())).await
    }

    pub(crate) async fn has_tenants(&self) -> Result<bool> {
        self.peek(|driver| driver.core.ledger(|ledger| ledger.has_tenants())).await
    }

    pub(crate) async fn list_cell(&self, deployment: Id) -> Result<()> {
        self.has_listed.store(true, Relaxed);
        self.call(move |core| core.ledger(|ledger| ledger.list_cell(deployment)))
            .await
            .provisional()
    }

    pub(crate) fn has_listed_a_cell(&self) -> bool {
        self.has_listed.load(Relaxed)
    }

    /// Takes over another cell's convicts and revocations. Their sessions here end at once.
    pub(crate) async fn take_bans(&self, convicts: Vec<Convict>, revoked: Revoked) -> Result<()> {
        self.peek(|driver| driver.core.adopt_bans(convicts)).await?;
        self.with_revocations(move |ledger| ledger.adopt_revocations(&revoked)).await.provisional()
    }

    pub(crate) async fn revocations(&self) -> Result<Revoked> {
        self.peek(|driver| driver.core.ledger(|ledger| ledger.revoked().clone())).await
    }

    pub(crate) fn has_revocations(&self) -> bool {
        !self.revoked.borrow().is_empty()
    }

    pub(crate) fn is_restored(&self) -> bool {
        self.history != self.deployment
    }

    pub(crate) fn is_term_of(&self, other: &Self) -> bool {
        self.inbox.same_channel(&other.inbox)
    }
}
