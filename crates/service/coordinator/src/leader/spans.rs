//! A tenant's calls on its spans.

mod past;
mod unlisted;

use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ApiError, ErrorCode, JobState, NextSpan, SpanRange, SpanSettings, Spanning, spans_of,
};

pub(super) use self::{past::Found, unlisted::Unlisted};
use super::jobs::{records_up_to, statement_of};
use super::{Committed, Leader, Marked, Result, only, unavailable};
use crate::{
    ledger::{Fullness, Ledger},
    records::{KeptRecord, SpanPlan, SpanningRecord, key},
    storing::copy_proof,
};

impl Leader {
    /// How far the tenant's spans have come. A mark holds all that it shows.
    pub async fn spanning(&self, tenant: &str) -> Result<Spanning> {
        self.read_past(tenant).await?;
        let spanning = self.show_spanning(tenant).await?;
        if let Some(latest) = &spanning.latest
            && let Err(error) = self.mend_span(tenant, latest).await
        {
            tracing::warn!(tenant, "span {} cannot be mended yet: {error}", latest.span);
        }
        Ok(spanning)
    }

    async fn show_spanning(&self, tenant: &str) -> Result<Spanning> {
        let unlisted = self.unlisted(tenant).await;
        let any_may_repeat = unlisted.is_none();
        let unlisted = unlisted.unwrap_or_default();
        let spanning = if unlisted.is_empty() {
            self.read(tenant, |l, t| Ok(l.spanning(t))).await
        } else {
            let note = move |l: &mut Ledger, t: &str| {
                l.note_proved(t, &unlisted);
                Ok(())
            };
            self.change_then(tenant, note, |l, t, ()| Ok(l.spanning(t))).await
        };
        let records = [key::jobs(&spans_of(tenant), u64::MAX), only(SpanningRecord::key(tenant))];
        let records = [&records[..], &records_up_to(tenant, u64::MAX)].concat();
        let mut spanning = spanning.marked_by(|_| records).await?.into_inner();
        if any_may_repeat && let NextSpan::Ready { batches, can_grow } = &mut spanning.next {
            (batches.last, *can_grow) = (batches.first, false);
        }
        Ok(spanning)
    }

    /// Returns once the settings are durable. It needs no archive, so it can step over a lost record.
    pub async fn set_spans(&self, tenant: &str, settings: SpanSettings) -> Result<Spanning> {
        let set = move |l: &mut Ledger, t: &str| {
            l.set_spans(t, settings);
            Ok(())
        };
        self.apply(tenant, set).await.acknowledged().await?;
        drop(self.read_past(tenant).await);
        self.show_spanning(tenant).await
    }

    /// See [`Ledger::has_span`].
    pub async fn has_span(&self, tenant: &str, span: u64, range: SpanRange) -> Result<bool> {
        self.read(tenant, move |l, t| Ok(l.has_span(t, span, range))).await.provisional()
    }

    /// See [`Ledger::span_parts`].
    pub async fn parts(
        &self,
        tenant: &str,
        span: u64,
        range: SpanRange,
    ) -> Result<Vec<KeptRecord>> {
        self.check_generation(tenant, range.last).await?;
        self.read_past(tenant).await?;
        self.read(tenant, move |l, t| l.span_parts(t, span, range)).await.provisional()
    }

    /// Must come before the span's upload is opened.
    #[shardproof_store::boxed]
    pub async fn plan_span(&self, tenant: &str, plan: SpanPlan) -> Result<()> {
        self.apply_to(tenant, plan.range().last, move |l, t| l.plan_span(t, plan))
            .await
            .provisional()
    }

    /// See [`Ledger::copy_found_no_room`].
    pub async fn copy_found_no_room(&self, tenant: &str) -> Result<()> {
        self.note(tenant, Ledger::copy_found_no_room).await
    }

    /// See [`Ledger::found_no_room`].
    pub async fn found_no_room(&self, fullness: Fullness) {
        self.tell(move |driver| driver.core.ledger(|l| l.found_no_room(fullness))).await;
    }

    /// See [`Ledger::lose_witness`].
    pub async fn lose_witness(&self, tenant: &str, batch: u64, upload: Id) -> Result<()> {
        self.note(tenant, move |l, t| l.lose_witness(t, batch, upload)).await
    }

    /// See [`Ledger::forgo_kept`].
    pub async fn forgo_kept(&self, tenant: &str, batch: u64) -> Result<()> {
        self.note(tenant, move |l, t| l.forgo_kept(t, batch)).await
    }

    /// A span of one batch is that batch's own proof. If it has none, this only starts its run.
    pub async fn span_alone(&self, tenant: &str, span: u64, batch: u64) -> Result<()> {
        self.check_generation(tenant, batch).await?;
        self.read_past(tenant).await?;
        self.read(tenant, move |l, t| l.may_plan(t, span, batch)).await.provisional()?;
        let (job, proof) = match self.show_job(tenant, batch).await {
            Err(_) if self.is_job_given_up(tenant, batch).await? => {
                return self.refuse_given_up(tenant, batch).await;
            }
            job => job?,
        };
        let Some((proof, statement)) = proof.zip(statement_of(&job)) else {
            return match job.state {
                JobState::Proved => Ok(()),
                _ => self
                    .apply_to(tenant, batch, move |l, t| l.prove_alone(t, batch))
                    .await
                    .provisional(),
            };
        };
        let Some(proof) = self.proof_unless_given_up(tenant, batch, statement, &proof).await?
        else {
            return self.refuse_given_up(tenant, batch).await;
        };
        let proof = copy_proof(&self.resources.blobs, proof, &spans_of(tenant), span).await;
        let proof = proof.map_err(unavailable)?;
        let adopted =
            self.apply_to(tenant, batch, move |l, t| l.adopt_span(t, span, batch, &proof)).await;
        adopted.acknowledged().await.map(Marked::into_inner)
    }

    async fn refuse_given_up(&self, tenant: &str, batch: u64) -> Result<()> {
        self.apply_to(tenant, batch, move |l, t| {
            l.pass_over(t, batch);
            Ok(())
        })
        .await
        .provisional()?;
        let why = format!("spans pass over batch {batch}, which was given up as lost");
        Err(ApiError::new(ErrorCode::Conflict, why))
    }

    /// A change that is refused if this batch has been withdrawn since the generation that is named.
    async fn apply_to(
        &self,
        tenant: &str,
        batch: u64,
        call: impl FnOnce(&mut Ledger, &str) -> Result<()> + Send + 'static,
    ) -> Committed<'_, ()> {
        let named = self.named;
        self.apply(tenant, move |l, t| {
            l.check_generation(t, batch, named).and_then(|()| call(l, t))
        })
        .await
    }

    /// A change that the ledger never refuses.
    async fn note(
        &self,
        tenant: &str,
        call: impl FnOnce(&mut Ledger, &str) + Send + 'static,
    ) -> Result<()> {
        let call = |l: &mut Ledger, t: &str| {
            call(l, t);
            Ok(())
        };
        self.apply(tenant, call).await.provisional()
    }
}
