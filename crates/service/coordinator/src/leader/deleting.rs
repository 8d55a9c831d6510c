//! Deciding what is deleted: by a tenant's call, by its retention, or with the tenant.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shardproof_protocol::api::{Deleted, JobState, JobStatus, Keeping, spans_of};
use tokio::time::sleep;

use super::durability::{Keys, only};
use super::{Leader, Marked, Result, earlier::searching, spans::Found};
use crate::ledger::{Ledger, moved_on};
use crate::records::{Milestone, key};
use crate::time::Time;

/// The records that say which of a tenant's numbers are withdrawn or deleted.
pub(super) fn past_of(tenant: &str) -> [Keys; 2] {
    [key::generations(tenant), only(key::deleted(tenant))]
}

impl Leader {
    /// What the tenant has deleted. A mark holds that.
    pub async fn deleted(&self, tenant: &str) -> Result<Deleted> {
        let deleted = self.read(tenant, |l, t| l.check_present(t).map(|()| l.deleted(t))).await;
        deleted.marked(past_of(tenant)).await.map(Marked::into_inner)
    }

    /// Refuses a call about a job that is deleted.
    pub async fn check_kept(&self, tenant: &str, batch: u64) -> Result<()> {
        let check = move |l: &Ledger, t: &str| l.check_kept(t, batch);
        if self.peek_ledger(tenant, check).await.is_ok() {
            return Ok(());
        }
        self.read(tenant, check).await.marked(past_of(tenant)).await.map(Marked::into_inner)
    }

    /// Deletes the batches before this one, and their spans. A span goes whole or stays whole.
    #[shardproof_store::boxed]
    pub async fn delete_before(&self, tenant: &str, before: u64) -> Result<Deleted> {
        searching(|| self.delete_once(tenant, before)).await
    }

    async fn delete_once(&self, tenant: &str, before: u64) -> Result<Deleted> {
        let named = self.named;
        let check = move |l: &Ledger, t: &str| {
            l.check_named(t, before.saturating_sub(1), named)?;
            l.may_delete(t, before).map(|()| l.lineage(t).current())
        };
        self.read_past(tenant).await?;
        let checked = self.change_then(tenant, move |l, t| check(l, t), |_, _, it| Ok(it)).await;
        let generation = checked.provisional()?;
        let deleted = self.with_whole_spans(tenant, before).await?;
        let has_deleted = self.has_deleted.clone();
        let delete = move |l: &mut Ledger, t: &str| {
            if check(l, t)? != generation {
                return Err(moved_on());
            }
            // Inside the call, since its caller may hang up.
            l.delete(t, deleted).inspect(|()| has_deleted.notify_one())
        };
        let deleted = self.change_then(tenant, delete, |l, t, ()| Ok(l.deleted(t))).await;
        deleted.acknowledged().await.map(Marked::into_inner)
    }

    /// The spans that end before this batch, and the batches that no other span has.
    async fn with_whole_spans(&self, tenant: &str, before_batch: u64) -> Result<Deleted> {
        let look = |l: &Ledger, t: &str| Ok((l.deleted(t).before_span, l.reach(t)));
        let (mut low, reach) = self.peek_ledger(tenant, look).await?;
        if before_batch >= reach.batches {
            return Ok(Deleted { before_batch, before_span: reach.spans });
        }
        let (mut high, mut found) = (reach.spans, Deleted { before_batch, before_span: low });
        while low < high {
            let middle = low.midpoint(high);
            let Some(span) = self.first_proved(&spans_of(tenant), middle..high).await? else {
                high = middle;
                continue;
            };
            match span.batches {
                Some(it) if it.first > before_batch => high = middle,
                Some(it) if it.last >= before_batch => {
                    return Ok(Deleted { before_batch: it.first, before_span: span.batch });
                }
                Some(_) => (low, found.before_span) = (span.batch + 1, span.batch + 1),
                // An earlier format did not record its batches. It goes with a later span.
                None => low = span.batch + 1,
            }
        }
        Ok(found)
    }

    async fn first_proved(&self, series: &str, spans: Range<u64>) -> Result<Option<JobStatus>> {
        for span in spans {
            if let Found::Job(job) = self.look_up(series, span).await?
                && job.0.state == JobState::Published
            {
                return Ok(Some(job.0));
            }
        }
        Ok(None)
    }

    /// See [`Ledger::remove`].
    pub async fn remove_tenant(&self, tenant: &str) -> Result<()> {
        let (tenant, leader) = (tenant.to_owned(), self.clone());
        let remove = move |l: &mut Ledger| {
            leader.has_deleted.notify_one();
            leader.retiring.has_work.notify_one();
            l.remove(&tenant)
        };
        let removed = self.call(|core| core.ledger(remove)).await.flatten();
        removed.acknowledged().await.map(Marked::into_inner)
    }

    /// Holds these tenants to the operator's bounds, for as long as it is polled.
    pub async fn enforce(&self, keeping: BTreeMap<String, Keeping>) -> ! {
        let most = |(name, it): (&String, &Keeping)| Some((name.clone(), it.most_batches?.get()));
        let most = keeping.iter().filter_map(most).collect();
        self.tell(|driver| driver.core.ledger(|l| l.set_most_batches(most))).await;
        let retentions = keeping.iter().filter_map(|(name, it)| Some((name, it.retention()?)));
        let retentions = Vec::from_iter(retentions);
        let shortest = retentions.iter().map(|it| it.1).min().unwrap_or(Duration::MAX);
        let period = (shortest / 64).clamp(Duration::from_secs(1), Duration::from_secs(60));
        let mut passed = Duration::ZERO;
        loop {
            for &(tenant, retention) in &retentions {
                if let Err(error) = self.expire(tenant, passed, retention).await {
                    tracing::warn!(tenant, "old batches stay for now: {error}");
                }
            }
            sleep(period).await;
            passed = period;
        }
    }

    /// Deletes what has been published for longer than `retention`. See [`Ledger::age`].
    async fn expire(&self, tenant: &str, passed: Duration, retention: Duration) -> Result<()> {
        // A tenant of another cell has none here.
        let name = tenant.to_owned();
        let has_batches = move |l: &mut Ledger| l.lowest(&name) < l.next_batch(&name);
        if !self.peek(|driver| driver.core.ledger(has_batches)).await? {
            return Ok(());
        }
        let [passed, retention] =
            [passed, retention].map(|it| it.as_micros().try_into().unwrap_or(Time::MAX));
        let age = move |l: &mut Ledger, t: &str| Ok(l.age(t, passed, retention));
        let look = |l: &Ledger, t: &str, ripe| {
            Ok((
                ripe,
                l.lowest(t)..l.first_needed(t),
                l.lowest(&spans_of(t))..l.next_batch(&spans_of(t)),
            ))
        };
        let (ripe, batches, spans) = self.change_then(tenant, age, look).await.provisional()?;
        let Some(Milestone { generation, batch, span, .. }) = ripe else { return Ok(()) };
        // A span is later than its batches, and they stay with it.
        let young = self.first_proved(&spans_of(tenant), span.max(spans.start)..spans.end).await?;
        let kept = young.map_or(u64::MAX, |it| it.batches.map_or(0, |it| it.first));
        let before = batch.min(batches.end).min(kept);
        if before > batches.start {
            self.clone().naming(Some(generation)).delete_before(tenant, before).await?;
        }
        Ok(())
    }
}
