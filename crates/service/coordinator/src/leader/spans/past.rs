//! Reading from the archive what the ledger's spans ask for.

use shardproof_digest::Digest;
use shardproof_protocol::api::{ErrorCode, JobState, spans_of};
use shardproof_verifier::{Fr, parse_public};

use super::super::{Job, Leader, Result, jobs::statement_of, unavailable};
use crate::{
    ledger::{Ledger, Unread},
    losses::given_up,
    proofs::Proved,
    records::{Lookup, SpanPlan, Statement, Stored},
};

/// What stands under a job's number.
pub(in crate::leader) enum Found {
    Job(Box<Job>),
    Missing,
    /// Its record is lost, and the operator has accepted that. Or it is deleted.
    GivenUp,
}

/// The batches that a span would have, if it began at some batch.
#[derive(Default)]
struct Fit {
    /// The statement that the span proves for each.
    batches: Vec<Digest>,
    /// Whether one of them has another.
    differs: bool,
    /// Whether more belong to it, which the tenant has yet to send again.
    is_short: bool,
}

impl Leader {
    /// Tells the ledger all that the tenant's next span depends on.
    pub(in crate::leader) async fn read_past(&self, tenant: &str) -> Result<()> {
        loop {
            let unread =
                |l: &Ledger, t: &str| Ok(l.unread(t).map(|it| (l.lineage(t).current(), it)));
            match self.peek_ledger(tenant, unread).await {
                Ok(Some((generation, Unread::Batch(batch)))) => {
                    let found = self.look_up(tenant, batch).await?;
                    if matches!(found, Found::Job(job) if job.1.is_some()) {
                        return Ok(());
                    }
                    self.note_in(tenant, generation, move |l, t| l.pass_over(t, batch)).await?;
                }
                Ok(Some((generation, Unread::Span { span, plan, likely, least }))) => {
                    if !self.place(tenant, (generation, span), plan, [least, likely]).await? {
                        return Ok(());
                    }
                }
                // A refusal is left to the call that follows, which shows that we still lead.
                Ok(None) | Err(_) => return Ok(()),
            }
        }
    }

    /// What was read in an earlier generation may be of other jobs, and is dropped.
    async fn note_in(
        &self,
        tenant: &str,
        generation: u64,
        call: impl FnOnce(&mut Ledger, &str) + Send + 'static,
    ) -> Result<()> {
        self.note(tenant, move |l, t| {
            if l.lineage(t).current() == generation {
                call(l, t);
            }
        })
        .await
    }

    /// A published proof, or `None` if it is lost and the operator has accepted that.
    pub(super) async fn proof_unless_given_up(
        &self,
        tenant: &str,
        batch: u64,
        statement: Statement,
        stored: &Stored,
    ) -> Result<Option<Proved>> {
        match self.published(tenant, batch, statement, stored).await {
            Err(_) if self.is_given_up(&stored.blobs()).await? => Ok(None),
            proof => proof.map(Some),
        }
    }

    pub(super) async fn is_job_given_up(&self, tenant: &str, batch: u64) -> Result<bool> {
        let record = self.peek_ledger(tenant, move |l, t| Ok(l.lineage(t).key(t, batch))).await?;
        self.is_record_given_up(&record).await
    }

    pub(in crate::leader) async fn is_record_given_up(&self, record: &str) -> Result<bool> {
        self.is_given_up(&[format!("archive/{record}")]).await
    }

    async fn is_given_up(&self, blobs: &[String]) -> Result<bool> {
        let all = given_up(&self.resources.blobs).await.map_err(unavailable)?;
        let found = blobs.iter().find(|&blob| all.contains(blob));
        Ok(found.inspect(|it| tracing::warn!("spans pass over {it}, which was given up")).is_some())
    }

    pub(in crate::leader) async fn look_up(&self, tenant: &str, batch: u64) -> Result<Found> {
        let job = match self.peek_ledger(tenant, move |l, t| l.job(t, batch)).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(Found::Missing),
            Err(error) if error.code == ErrorCode::Deleted => return Ok(Found::GivenUp),
            job => job?,
        };
        let is_archived = matches!(job, Lookup::Archived(_));
        match self.completed(tenant, job).await {
            Err(_) if is_archived && self.is_job_given_up(tenant, batch).await? => {
                Ok(Found::GivenUp)
            }
            job => Ok(Found::Job(job?.into())),
        }
    }

    /// Finds the batches of a final span, and tells the ledger. Returns false if the tenant must
    /// first send some of them again.
    async fn place(
        &self,
        tenant: &str,
        (generation, span): (u64, u64),
        plan: Option<SpanPlan>,
        starts: [u64; 2],
    ) -> Result<bool> {
        let (series, mut proved) = (spans_of(tenant), None);
        if let Found::Job(job) = self.look_up(&series, span).await?
            && let (Some(statement), Some(stored)) = (statement_of(&job.0), &job.1)
        {
            proved = plan.filter(|plan| plan.statement == statement);
            if proved.is_none()
                && let Some(proof) =
                    self.proof_unless_given_up(&series, span, statement, stored).await?
            {
                let public = parse_public(&proof.into_record().public).map_err(unavailable)?;
                let (first, fit) = self.search(tenant, statement, &public, starts).await?;
                if fit.is_short {
                    return Ok(false);
                }
                proved = Some(SpanPlan { span, statement, first, batches: fit.batches });
            }
        }
        self.note_in(tenant, generation, move |l, t| l.span_ended(t, span, proved))
            .await
            .and(Ok(true))
    }

    /// The first batches that have the span's public inputs. If none do, they were lost and have
    /// been replaced, and the span takes the numbers that were next.
    async fn search(
        &self,
        tenant: &str,
        span: Statement,
        public: &[Fr],
        [least, likely]: [u64; 2],
    ) -> Result<(u64, Fit)> {
        let published = self.peek_ledger(tenant, |l, t| Ok(l.next_batch(t))).await?;
        for first in (likely..=published).chain(least..likely.min(published)) {
            let fit = self.fit(tenant, first, span, public).await?;
            if !fit.differs && !fit.batches.is_empty() {
                return Ok((first, fit));
            }
        }
        Ok((likely, self.fit(tenant, likely, span, public).await?))
    }

    async fn fit(&self, tenant: &str, first: u64, span: Statement, public: &[Fr]) -> Result<Fit> {
        let each = public.len() / usize::from(span.witnesses);
        let (mut fit, mut left, mut rest) = (Fit::default(), span.witnesses, public);
        while left > 0 {
            let batch = first + fit.batches.len() as u64;
            let job = match self.look_up(tenant, batch).await? {
                Found::Job(job) => job.0,
                Found::Missing => return Ok(Fit { is_short: true, ..fit }),
                Found::GivenUp => {
                    fit.differs |= fit.batches.is_empty();
                    let span = Statement { witnesses: left, ..span };
                    fit.batches.extend(self.fit_from_a_loss(tenant, batch, span, rest).await?);
                    break;
                }
            };
            let own = statement_of(&job).filter(|_| job.state != JobState::Skipped);
            let count = own.map_or(0, |it| it.witnesses.min(left));
            let inputs = rest.split_off(..each * usize::from(count)).expect("they were counted");
            let proved = Statement::new(span.circuit, count, inputs);
            fit.differs |= own != Some(proved);
            fit.batches.push(proved.digest);
            left -= count;
        }
        Ok(fit)
    }

    /// Batch `first` was given up, and nothing tells how many witnesses it had. So later batches
    /// are taken for covered only if they have just the last of the span's.
    async fn fit_from_a_loss(
        &self,
        tenant: &str,
        first: u64,
        span: Statement,
        public: &[Fr],
    ) -> Result<Vec<Digest>> {
        let gone = given_up(&self.resources.blobs).await.map_err(unavailable)?;
        let lineage = self.peek_ledger(tenant, |l, t| Ok(l.lineage(t))).await?;
        let is_gone = |it: &u64| gone.contains(&format!("archive/{}", lineage.key(tenant, *it)));
        let lost = 1 + (first + 1..).take_while(is_gone).count();
        let (next, each) = (first + lost as u64, public.len() / usize::from(span.witnesses));
        if let Found::Job(job) = self.look_up(tenant, next).await?
            && let Some(own) = statement_of(&job.0)
        {
            for witnesses in (own.witnesses..span.witnesses).rev() {
                let rest = &public[public.len() - each * usize::from(witnesses)..];
                let inputs = &rest[..each * usize::from(own.witnesses)];
                if own != Statement::new(span.circuit, own.witnesses, inputs) {
                    continue;
                }
                let end = Statement { witnesses, ..span };
                let fit = Box::pin(self.fit(tenant, next, end, rest)).await?;
                if !fit.differs && !fit.is_short {
                    return Ok([vec![Digest::default(); lost], fit.batches].concat());
                }
            }
        }
        Ok(vec![Digest::default()])
    }
}
