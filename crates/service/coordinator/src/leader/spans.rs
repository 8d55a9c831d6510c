//! A tenant's calls on its spans.

use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ApiError, ErrorCode, JobState, SpanRange, SpanSettings, Spanning, spans_of,
};
use shardproof_store::Sealed;

use super::{Leader, Result, jobs::statement_of};
use crate::{
    ledger::Ledger,
    records::{KeptRecord, SpanPlan, key},
};

impl Leader {
    /// How far the tenant's spans have come.
    pub async fn spanning(&self, tenant: &str) -> Result<Spanning> {
        let (spanning, series) =
            (self.read(tenant, |l, t| Ok(l.spanning(t))).await?, spans_of(tenant));
        self.show(key::job(&series, 0)..=key::job(&series, u64::MAX)).await.and(Ok(spanning))
    }

    /// Returns once the settings are durable.
    pub async fn set_spans(&self, tenant: &str, settings: SpanSettings) -> Result<()> {
        let set = move |l: &mut Ledger, t: &str| {
            l.set_spans(t, settings);
            Ok(())
        };
        self.apply(tenant, set).await?;
        self.marked(Sealed::await_mark).await
    }

    /// The witnesses of each batch of a span that could be made now.
    pub async fn parts(
        &self,
        tenant: &str,
        span: u64,
        range: SpanRange,
    ) -> Result<Vec<KeptRecord>> {
        let parts = move |l: &Ledger, t: &str| {
            l.may_plan(t, span, range.first)?;
            let part = |batch| {
                let why = format!("the service holds no witness of batch {batch} for a span");
                l.ready(t, batch).ok_or_else(|| ApiError::new(ErrorCode::Conflict, why))
            };
            (range.first..=range.last).map(part).collect()
        };
        self.read(tenant, parts).await
    }

    /// Must come before the span's upload is opened.
    pub async fn plan_span(&self, tenant: &str, plan: SpanPlan) -> Result<()> {
        self.apply(tenant, move |l, t| l.plan_span(t, plan)).await
    }

    /// See [`Ledger::lose_witness`].
    pub async fn lose_witness(&self, tenant: &str, batch: u64, upload: Id) -> Result<()> {
        let lose = move |l: &mut Ledger, t: &str| {
            l.lose_witness(t, batch, upload);
            Ok(())
        };
        self.apply(tenant, lose).await
    }

    /// A span of one batch is that batch's own proof. If it has none, this only starts its run.
    pub async fn span_alone(&self, tenant: &str, span: u64, batch: u64) -> Result<()> {
        self.read(tenant, move |l, t| l.may_plan(t, span, batch)).await?;
        let (job, proof) = self.show_job(tenant, batch).await?;
        let Some((proof, statement)) = proof.zip(statement_of(&job)) else {
            return match job.state {
                JobState::Proved => Ok(()),
                _ => self.apply(tenant, move |l, t| l.prove_alone(t, batch)).await,
            };
        };
        let proof = self.published(tenant, batch, statement, &proof).await?;
        let plan = SpanPlan { span, statement, first: batch, batches: vec![statement.digest] };
        self.plan_span(tenant, plan).await?;
        let adopt = move |l: &mut Ledger, t: &str| l.adopt_span(t, span, &proof).and(Ok(span));
        self.change(&spans_of(tenant), adopt).await.map(drop)
    }

    async fn apply(
        &self,
        tenant: &str,
        call: impl FnOnce(&mut Ledger, &str) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.change_then(tenant, call, |_, _, ()| Ok(())).await
    }
}
