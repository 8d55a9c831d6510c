//! Deleting old batches, and removing a tenant.

use reqwest::Method;
use shardproof_protocol::api::{Deleted, Deletion};

use crate::{Client, Error, generations::unless_unknown};

impl Client {
    /// How much of the tenant's past is deleted.
    pub async fn deleted(&self) -> Result<Deleted, Error> {
        unless_unknown(self.get_own("/v1/deleted").await, Deleted::default())
    }

    /// Deletes the batches before this one for good, with their proofs and spans. A span that reaches
    /// it stays, with all its batches. It is always safe to call again.
    pub async fn delete_before(&self, before: u64) -> Result<Deleted, Error> {
        let call = (Method::POST, "/v1/delete");
        self.change(self.named().await?, call, |post| post.json(&Deletion { before })).await
    }

    /// For an operator: deletes all of a tenant that has no token left, but for receipts and evidence.
    pub async fn remove_tenant(&self, name: &str) -> Result<(), Error> {
        let path = format!("/v1/tenant?tenant={}", crate::spans::checked(name)?);
        self.transport.repeat(|| self.transport.once(Method::DELETE, &path, |it| it)).await?;
        Ok(())
    }
}
