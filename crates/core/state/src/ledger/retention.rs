//! How long a tenant's batches have been published.
//!
//! A deletion cannot be undone, so it trusts no machine's date. Leaders note how far the tenant has come,
//! and add up the time that they see pass.

use shardproof_protocol::api::spans_of;

use super::Ledger;
use crate::records::{Lineage, Milestone, key, put};
use crate::time::Time;

/// A tenant has about so many, and so a batch stays for up to this part of its retention longer.
const MILESTONES: u64 = 64;

/// What is left of a count of jobs that was taken in an earlier generation.
fn still_standing(lineage: &Lineage, generation: u64, end: u64) -> u64 {
    lineage.after(generation).fold(end, |end, (number, _)| lineage.clamp(number, end))
}

impl Ledger {
    /// At least `passed` has gone by since the last such call. Returns the latest milestone that is
    /// older than the retention, if any of its batches are left.
    pub fn age(&mut self, name: &str, passed: Time, retention: Time) -> Option<Milestone> {
        let series = spans_of(name);
        let (batches, spans) = (self.lineage(name), self.lineage(&series));
        let (batch, span) = (self.next_batch(name), self.next_batch(&series));
        let now = Milestone { age: 0, generation: batches.current(), batch, span };
        let older = |it: &Milestone| Milestone {
            age: it.age.saturating_add(passed),
            batch: still_standing(&batches, it.generation, it.batch).min(batch),
            span: still_standing(&spans, it.generation, it.span).min(span),
            ..now
        };
        let tenant = self.tenant(name);
        let mut all = Vec::from_iter(tenant.milestones.iter().map(older));
        let is_due = |last: &Milestone| {
            (last.batch, last.span) != (batch, span) && last.age >= retention / MILESTONES
        };
        all.extend(all.last().is_none_or(is_due).then_some(now));
        all.retain(|it| it.batch > tenant.lowest());
        let ripe = all.iter().rposition(|it| it.age >= retention);
        all.drain(..ripe.unwrap_or(0));
        if all != std::mem::replace(&mut tenant.milestones, all.clone()) {
            self.commit(vec![put(key::milestones(name), &all)]);
        }
        ripe.map(|_| all[0])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use shardproof_writes::Write;

    use super::*;
    use crate::ledger::{Archived, Event, Limits};
    use crate::records::{Beginning, Records};

    #[test]
    fn only_time_that_has_passed_counts_and_a_replaced_batch_is_young_again() {
        let mut store = BTreeMap::new();
        // Each step has a leader of its own, whose date is a thousand retentions on.
        let mut dates = (0..).step_by(100_000);
        let mut ripe_after = |passed, change: fn(&mut Ledger)| {
            let records = Records::parse(store.clone().into_iter().collect()).unwrap().ledger;
            let (now, limits) = (dates.next().unwrap(), Limits::default());
            let mut ledger = Ledger::recover(now, limits, [0; 32], records, <_>::default());
            change(&mut ledger);
            let ripe = ledger.age("eve", passed, 100).map(|it| it.batch);
            while let Some(event) = ledger.next_event() {
                let Event::Commit { writes, .. } = event else { continue };
                writes.into_iter().for_each(|write| match write {
                    Write::Put(key, value) => drop(store.insert(key, value)),
                    Write::Delete(key) => drop(store.remove(&key)),
                });
            }
            ripe
        };
        assert_eq!(ripe_after(900, |l| (0..4).for_each(|it| l.skip("eve", it).unwrap())), None);
        assert_eq!(ripe_after(99, |_| ()), None);
        let replace = |ledger: &mut Ledger| {
            ledger.begin_generation("eve", 0, Beginning::Rewind(2), &Archived::new()).unwrap();
            (2..5).for_each(|it| ledger.skip("eve", it).unwrap());
        };
        assert_eq!(ripe_after(1, replace), Some(2));
        assert_eq!(ripe_after(99, |_| ()), Some(2));
        assert_eq!(ripe_after(1, |_| ()), Some(5));
    }
}
