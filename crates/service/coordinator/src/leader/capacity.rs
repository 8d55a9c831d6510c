//! The cores that a cell wants, and draining its workers.

use shardproof_protocol::api::{Capacity, Drain, Drained};

use super::{Leader, Result};

impl Leader {
    /// Of this cell alone.
    pub async fn capacity(&self) -> Result<Capacity> {
        self.call(|core| core.fleet(|fleet| fleet.capacity())).await.provisional()
    }

    /// It answers only if it still leads afterwards, so no other leader has given those workers work.
    pub async fn drain(&self, drain: Drain) -> Result<Drained> {
        self.call(|core| core.fleet(|it| it.drain(drain))).await.provisional()?
    }
}
