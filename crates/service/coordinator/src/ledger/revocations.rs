//! Tickets that the market has taken back.

use std::collections::BTreeMap;

use shardproof_protocol::{Address, api::Revocation};
use shardproof_store::Write;

use super::Ledger;
use crate::{
    records::{key, put},
    time::SECOND,
};

/// A revocation is kept for this many seconds after its ticket has expired, in case clocks differ.
const KEPT_S: u64 = 7 * 24 * 3600;

/// For each worker, the latest expiry of a revoked ticket.
pub type Revoked = BTreeMap<Address, u64>;

impl Ledger {
    /// Revokes each of the worker's tickets that expires no later than this one.
    pub fn revoke(&mut self, Revocation { worker, expires }: Revocation) {
        if self.revoked.get(&worker).is_some_and(|&known| known >= expires) {
            return;
        }
        let now = self.now / SECOND;
        let is_over =
            |other: &Address, end: &mut u64| *other == worker || end.saturating_add(KEPT_S) < now;
        let over: Vec<_> = self.revoked.extract_if(.., is_over).collect();
        // The new record comes first, so that no crash leaves the worker without one.
        self.commit(vec![put(key::revoked(worker, expires), &())]);
        for (worker, expires) in over {
            self.commit(vec![Write::Delete(key::revoked(worker, expires))]);
        }
        self.revoked.insert(worker, expires);
        tracing::info!(%worker, expires, "a ticket is revoked");
    }

    /// All that are still kept.
    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }
}
