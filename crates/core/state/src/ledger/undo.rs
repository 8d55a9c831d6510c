//! A tenant's call that panics is undone, so a bug that one tenant can reach ends no term.
//!
//! The ledger acts only through its events, and a call touches no other tenant's jobs. So putting
//! back that tenant and its spans, the shared indexes and the length of the queue of events undoes
//! all of it.

use shardproof_protocol::api::{ApiError, ErrorCode, owner_of, spans_of};

use super::Ledger;
use crate::panics::{Panic, contain};

type Answer<T> = Result<T, ApiError>;

impl Ledger {
    /// Makes a call that may change this tenant's circuits, uploads and jobs.
    pub fn change<T>(
        &mut self,
        name: &str,
        call: impl FnOnce(&mut Self) -> Answer<T>,
    ) -> Answer<T> {
        self.check_writer(name)?;
        self.check_records(name)?;
        self.check_present(name)?;
        self.tenant(name);
        let (owner, events) = (owner_of(name), self.events.len());
        let tenants =
            [owner.into(), spans_of(owner)].map(|it| (self.tenants.get(&it).cloned(), it));
        let shared = (self.circuits.clone(), self.admitted.clone(), self.counts.clone());
        let own = self.uploads.iter().filter(|(_, it)| owner_of(&it.record.tenant) == owner);
        let uploads = Vec::from_iter(own.map(|(&id, upload)| (id, upload.clone())));
        contain(|| call(self)).unwrap_or_else(|panic| {
            (self.circuits, self.admitted, self.counts) = shared;
            // These grow with the backlog, so no call may pay for a copy of them.
            self.uploads.retain(|_, upload| owner_of(&upload.record.tenant) != owner);
            self.uploads.extend(uploads);
            self.live.retain(|_, (name, _)| owner_of(name) != owner);
            for (tenant, name) in tenants {
                let live = tenant.iter().flat_map(|tenant| tenant.live());
                self.live.extend(live.map(|(run, batch, _)| (run, (name.clone(), batch))));
                self.tenants.remove(&name);
                self.tenants.extend(tenant.map(|tenant| (name, tenant)));
            }
            self.events.truncate(events);
            Err(refusal(name, &panic))
        })
    }

    /// Makes a call that only reads.
    pub fn read<T>(&self, name: &str, call: impl FnOnce(&Self) -> Answer<T>) -> Answer<T> {
        self.check_reader(name)?;
        self.check_records(name)?;
        contain(|| call(self)).unwrap_or_else(|panic| Err(refusal(name, &panic)))
    }
}

fn refusal(tenant: &str, panic: &Panic) -> ApiError {
    tracing::error!(tenant, "a call was undone: {panic}");
    let message = format!("{panic}; the call had no effect, and the operator should report it");
    ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Limits;

    #[test]
    fn a_call_that_panics_leaves_no_trace() {
        let mut ledger =
            Ledger::recover(0, Limits::default(), [0; 32], Default::default(), Default::default());
        let half_done = |ledger: &mut Ledger| -> Answer<()> {
            ledger.skip("eve", 0)?;
            panic!("a bug")
        };
        assert!(ledger.change("eve", half_done).unwrap_err().message.contains("a bug"));
        assert!(ledger.next_batch("eve") == 0 && ledger.next_event().is_none());
        ledger.change("eve", |ledger| ledger.skip("eve", 0)).unwrap();
        assert!(ledger.next_batch("eve") == 1 && ledger.next_event().is_some());
    }
}
