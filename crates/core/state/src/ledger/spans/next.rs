//! Which batches can join, where the next span ends, and what the tenant is shown of that.

use shardproof_digest::Digest;
use shardproof_protocol::api::{
    ApiError, CircuitInfo, LatestSpan, MAX_SPAN_BATCHES, NextSpan, ReadyBatch, SpanRange, Spanning,
    spans_of,
};
use shardproof_prover::{CutKey, Price};
use shardproof_verifier::{ContractForm, Proof};

use super::{Ledger, Phase, has_failed, out_of_date};
use crate::{
    records::{JobRecord, KeptRecord, SpanningRecord},
    time::{MILLISECOND, Time},
};

const MAX_INPUTS: usize = 3500;
/// Of a transaction's 128 KiB, this much is for the proof and its inputs.
const MAX_BYTES: usize = 124 << 10;
/// Of its 2^24 gas, this much is for the verifier.
const MAX_GAS: usize = 3 << 22;

/// Whether a relay can post a proof of so many witnesses.
fn fits_a_transaction(key: &CutKey, witnesses: usize) -> bool {
    let (stacking, key) = (key.stacking(witnesses), &key.verifying);
    let inputs = witnesses * key.public_inputs;
    inputs <= MAX_INPUTS
        && Proof::encoded_len(key, stacking).is_some_and(|proof| proof + 32 * inputs <= MAX_BYTES)
        && ContractForm::of(key).gas(key, stacking) <= MAX_GAS
}

/// The most witnesses of one circuit's spans.
#[derive(Clone, Copy)]
pub(in crate::ledger) struct SpanRoom {
    /// What the service proves.
    provable: usize,
    /// What also fits a transaction. A tenant whose chain takes more may ask for more.
    postable: usize,
}

impl SpanRoom {
    pub(in crate::ledger) fn of(key: &CutKey) -> Self {
        let room = CircuitInfo::room_for_witnesses(key.verifying.public_inputs);
        let provable = Price::most_witnesses(key).min(room);
        let counts = Vec::from_iter(1..=provable);
        Self { provable, postable: counts.partition_point(|&it| fits_a_transaction(key, it)) }
    }
}

fn witnesses_of(parts: &[KeptRecord]) -> usize {
    parts.iter().map(|it| usize::from(it.statement.witnesses)).sum()
}

impl Ledger {
    /// What the tenant is shown.
    pub fn spanning(&self, name: &str) -> Spanning {
        let (series, tenant) = (spans_of(name), self.tenants.get(name));
        let SpanningRecord { mode, next_batch, plan, .. } =
            tenant.map(|it| it.spanning.clone()).unwrap_or_default();
        let latest = plan.map(|plan| LatestSpan {
            span: plan.span,
            batches: plan.range(),
            job: self.job_of_plan(name, &plan).map(|job| self.status(&series, plan.span, job)),
        });
        let mut batches = Vec::from_iter(tenant.iter().flat_map(|tenant| {
            tenant.kept.keys().copied().chain(tenant.live().map(|(_, batch, _)| batch))
        }));
        batches.sort_unstable();
        let ready = batches.into_iter().filter_map(|batch| Some((batch, self.ready(name, batch)?)));
        let ready = Vec::from_iter(ready.take(MAX_SPAN_BATCHES.into()));
        let is_full =
            ready.last().is_some_and(|(at, it)| self.is_full_after(name, *at, it.statement));
        let show = |(batch, KeptRecord { statement, acknowledged_at, .. })| ReadyBatch {
            batch,
            circuit: statement.circuit,
            witnesses: statement.witnesses,
            waited_ms: self.now.saturating_sub(acknowledged_at) / MILLISECOND,
        };
        let (next_span, ready) = (self.next_batch(&series), ready.into_iter().map(show).collect());
        let next = match self.phase(name) {
            Phase::Off => NextSpan::Off,
            Phase::Idle => self.next_span(name, is_full),
            Phase::Copying(_) | Phase::Proving(_) | Phase::Ending => NextSpan::UnderWay,
        };
        let generation = self.lineage(name).current();
        Spanning { mode, generation, next_span, next_batch, latest, ready, is_full, next }
    }

    /// The witnesses of a batch, if it can follow these in a span.
    pub(super) fn next_part(
        &self,
        name: &str,
        batch: u64,
        before: &[KeptRecord],
    ) -> Result<KeptRecord, ApiError> {
        let part = self.ready(name, batch).ok_or_else(|| {
            out_of_date(format!("the service holds no witness of batch {batch} for a span"))
        })?;
        let most = self.span_room(name, &part)?.provable;
        if before.first().is_some_and(|it| it.statement.circuit != part.statement.circuit) {
            Err(out_of_date(format!("a span has one circuit, and batch {batch} has another")))
        } else if witnesses_of(before) + usize::from(part.statement.witnesses) > most {
            Err(out_of_date(format!(
                "a proof of this circuit has at most {most} witnesses, so batch {batch} cannot join"
            )))
        } else {
            Ok(part)
        }
    }

    /// No rollup can take a span with a repeat inside. And a call names only numbers, so a batch may have
    /// been replaced since its caller was shown them. Such a span must still fit a transaction.
    pub(super) fn check_postable(
        &self,
        name: &str,
        first: u64,
        parts: &[KeptRecord],
    ) -> Result<(), ApiError> {
        let tenant = &self.tenants[name];
        if parts.len() < 2 {
            return Ok(());
        }
        let repeat = (first..).zip(parts).find(|(at, it)| tenant.is_repeat(*at, it.statement));
        if let Some((batch, _)) = repeat {
            let why = format!("batch {batch} repeats a statement, so it must be a span by itself");
            return Err(out_of_date(why));
        }
        let mut jobs = tenant.jobs.range(first..first + parts.len() as u64);
        if jobs.any(|(_, job)| job.runs > 1)
            && witnesses_of(parts) > self.span_room(name, &parts[0])?.postable
        {
            return Err(out_of_date("a batch was sent again, and the span must now end earlier"));
        }
        Ok(())
    }

    fn span_room(&self, name: &str, part: &KeptRecord) -> Result<SpanRoom, ApiError> {
        self.circuit(name, part.statement.circuit)?;
        let known = self.known(name, part.statement.circuit).expect("it has a key");
        Ok(*known.span_room.get_or_init(|| SpanRoom::of(&known.key)))
    }

    /// The least time that a witness of this circuit has lately taken, or zero if none is known.
    pub(in crate::ledger) fn pace(&self, name: &str, circuit: Digest) -> Time {
        let took = |job: &JobRecord| {
            let own = job.proof().and(job.statement).filter(|it| it.circuit == circuit)?;
            let time = job.finished_at?.checked_sub(job.acknowledged_at)?;
            (job.effort.attempts > 0).then(|| time / Time::from(own.witnesses))
        };
        let both = [self.tenants.get(name), self.tenants.get(&spans_of(name))];
        both.iter().flatten().flat_map(|it| it.jobs.values()).filter_map(took).min().unwrap_or(0)
    }

    fn next_span(&self, name: &str, is_full: bool) -> NextSpan {
        let tenant = &self.tenants[name];
        let first = tenant.first_uncovered();
        let ready = |count: usize, can_grow| NextSpan::Ready {
            batches: SpanRange { first, last: first + count as u64 - 1 },
            can_grow,
        };
        let mut parts = match self.ready(name, first) {
            Some(part) if first <= tenant.next_batch => vec![part],
            None if first < tenant.next_batch => return ready(1, false),
            _ => return NextSpan::Waiting { first },
        };
        if tenant.is_repeat(first, parts[0].statement) {
            return ready(1, false);
        }
        // Halving a span that has failed ends with its bad batch alone, which then has its own reason.
        let failed = self.plan(name).filter(|plan| {
            plan.first == first
                && (tenant.uncopied == Some(plan.statement)
                    || self.job_of_plan(name, plan).is_some_and(has_failed))
        });
        let size = failed.map_or(MAX_SPAN_BATCHES.into(), |plan| plan.batches.len() / 2);
        let Ok(SpanRoom { postable, .. }) = self.span_room(name, &parts[0]) else {
            return ready(1, true);
        };
        let pace = self.pace(name, parts[0].statement.circuit);
        let time_left = |batch| {
            let live = tenant.jobs.get(&batch).filter(|job| job.run().is_some());
            live.map_or(Time::MAX, |job| job.deadline.saturating_sub(self.now))
        };
        let mut left = time_left(first);
        while parts.len() < size && witnesses_of(&parts) < postable {
            let (batch, circuit) = (first + parts.len() as u64, parts[0].statement.circuit);
            // Batches that are about equally pressed would gain nothing by parting.
            let most = left.max(time_left(batch));
            left = left.min(time_left(batch));
            let allowed = if most - left > left / 2 { left } else { Time::MAX };
            let fits = |part: &KeptRecord| {
                let witnesses = witnesses_of(&parts) + usize::from(part.statement.witnesses);
                witnesses <= postable
                    && !tenant.is_repeat(batch, part.statement)
                    && pace.saturating_mul(witnesses as Time) <= allowed
            };
            let Some(part) = self.next_part(name, batch, &parts).ok().filter(fits) else {
                let is_coming = |job: &JobRecord| {
                    job.run().is_some() && job.statement.is_some_and(|it| it.circuit == circuit)
                };
                let may_join = batch >= tenant.floor
                    && self.ready(name, batch).is_none()
                    && tenant.jobs.get(&batch).is_none_or(is_coming);
                return ready(parts.len(), may_join && !is_full);
            };
            parts.push(part);
        }
        ready(parts.len(), false)
    }
}

#[cfg(test)]
mod tests {
    use shardproof_prover::fixture::custom;

    use super::*;

    #[test]
    fn a_span_fits_a_transaction() {
        let mut key = CutKey::clone(&custom::cut(8, 1, 4).key);
        // The inputs of 64 would fit by themselves.
        key.verifying.public_inputs = 54;
        let bytes = |witnesses| {
            Proof::encoded_len(&key.verifying, key.stacking(witnesses)).unwrap()
                + 32 * 54 * witnesses
        };
        let SpanRoom { provable, postable } = SpanRoom::of(&key);
        assert!(bytes(provable) > 128 << 10, "{provable}");
        assert!((120 << 10..128 << 10).contains(&bytes(postable)), "{postable}");
    }
}
