//! A tenant's list of its open uploads.

use shardproof_protocol::{Id, api::OpenUpload};

use super::{Leader, Result};
use crate::ledger::Ledger;

impl Leader {
    /// The stalest first.
    pub async fn open_uploads(&self, tenant: &str) -> Result<Vec<OpenUpload>> {
        self.read(tenant, |l, t| Ok(l.open_uploads(t))).await.provisional()
    }

    /// Ends the upload, if it is the tenant's and is open. Returns those that are left.
    pub async fn delete_upload(&self, tenant: &str, id: Id) -> Result<Vec<OpenUpload>> {
        let delete = move |l: &mut Ledger, t: &str| {
            if l.touch(t, id).is_ok() {
                l.abandon(id);
            }
            Ok(())
        };
        self.change_then(tenant, delete, |l, t, ()| Ok(l.open_uploads(t))).await.provisional()
    }
}
