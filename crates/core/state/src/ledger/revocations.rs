//! Tickets that the market has taken back.

use std::collections::BTreeMap;

use shardproof_protocol::{Address, api::Revocation};
use shardproof_writes::Write;

use super::Ledger;
use crate::{
    records::{key, put},
    time::SECOND,
};

/// So many revocations are kept whatever the clock says.
const KEPT: usize = 4096;
/// Beyond those, one is kept for this many seconds after its ticket has expired, in case clocks differ.
const KEPT_S: u64 = 7 * 24 * 3600;
/// No key has this address. Its revocation is every worker's, and stands for those that were dropped.
const EVERYBODY: Address = Address(*b"every worker at once");

/// For each worker, the latest expiry of a revoked ticket.
pub type Revoked = BTreeMap<Address, u64>;

/// Whether this worker's ticket, which `expires` then, is among them.
pub fn is_revoked(all: &Revoked, worker: Address, expires: u64) -> bool {
    [worker, EVERYBODY].iter().any(|who| all.get(who).is_some_and(|&last| expires <= last))
}

impl Ledger {
    /// Revokes each of the worker's tickets that expires no later than this one.
    pub fn revoke(&mut self, Revocation { worker, expires }: Revocation) {
        if worker == EVERYBODY {
            return;
        }
        self.note_revocation(worker, expires);
        tracing::info!(%worker, expires, "a ticket is revoked");
        // Two for one, so that the count comes down after a burst.
        (0..2).for_each(|_| self.drop_a_revocation());
    }

    /// Takes over those of another cell.
    pub fn adopt_revocations(&mut self, theirs: &Revoked) {
        for (&worker, &expires) in theirs {
            if !is_revoked(&self.revoked, worker, expires) {
                self.note_revocation(worker, expires);
                (0..2).for_each(|_| self.drop_a_revocation());
            }
        }
    }

    /// The clock only chooses when to drop one. Its ticket stays refused.
    fn drop_a_revocation(&mut self) {
        let workers = self.revoked.iter().filter(|(worker, _)| **worker != EVERYBODY);
        if let Some((&oldest, &end)) = workers.min_by_key(|(_, end)| **end)
            && self.revoked.len() > KEPT
            && end.saturating_add(KEPT_S) < self.now / SECOND
        {
            self.note_revocation(EVERYBODY, end);
            self.revoked.remove(&oldest);
            self.commit(vec![Write::Delete(key::revoked(oldest, end))]);
        }
    }

    fn note_revocation(&mut self, worker: Address, expires: u64) {
        if self.revoked.get(&worker).is_none_or(|&known| known < expires) {
            let earlier = self.revoked.insert(worker, expires);
            let delete = earlier.map(|earlier| Write::Delete(key::revoked(worker, earlier)));
            self.commit(
                [put(key::revoked(worker, expires), &())].into_iter().chain(delete).collect(),
            );
        }
    }

    /// All that are still kept.
    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }
}
