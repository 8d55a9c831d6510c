//! A tenant's calls on its generations.

use futures::future::try_join_all;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, Generation, PublishedProof};

use super::{Leader, Result, deleting::past_of, earlier::searching, unavailable};
use crate::{
    ledger::{Archived, Begun, Former, Ledger, moved_on, status_of},
    records::{Beginning, JobRecord, Lineage, encode, key},
};

impl Leader {
    /// For a tenant's call that names this generation. See [`Ledger::check_generation`].
    pub fn naming(self, named: Option<u64>) -> Self {
        Self { named, ..self }
    }

    /// For a call that would otherwise be refused for a lesser reason first. Its change checks again.
    pub(super) async fn check_generation(&self, tenant: &str, batch: u64) -> Result<()> {
        let named = self.named;
        let check = move |l: &Ledger, t: &str| l.check_generation(t, batch, named);
        match self.peek_ledger(tenant, check).await {
            Err(_) => self.apply(tenant, move |l, t| check(l, t)).await.provisional(),
            passed => passed,
        }
    }

    /// The tenant's generations. A mark holds them all.
    pub async fn lineage(&self, tenant: &str) -> Result<Lineage> {
        let lineage = self.read(tenant, |l, t| Ok(l.lineage(t))).await;
        Ok(lineage.marked([key::generations(tenant)]).await?.into_inner())
    }

    /// What a follower must have seen to go on. It changes with a restore that may have lost
    /// something, and with a rewind.
    pub async fn history(&self, lineage: &Lineage) -> Result<Id> {
        let fork = self.peek(|driver| driver.core.proving(|proving| proving.fork())).await?;
        let [restore, rewind] =
            [fork.unwrap_or(self.deployment), lineage.rewind().unwrap_or_default()];
        Ok(Id(std::array::from_fn(|at| restore.0[at] ^ rewind.0[at])))
    }

    /// Makes an answer of several reads, and again if a generation has begun between them. One of
    /// those reads must wait for the mark of the generations.
    pub async fn in_one_generation<T, F: Future<Output = Result<T>>>(
        &self,
        tenant: &str,
        read: impl Fn(Lineage) -> F,
    ) -> Result<T> {
        let present = || self.peek_ledger(tenant, |l, t| Ok(l.lineage(t)));
        searching(|| async {
            let lineage = present().await?;
            let (generation, answer) = (lineage.current(), read(lineage).await);
            if present().await?.current() == generation { answer } else { Err(moved_on()) }
        })
        .await
    }

    /// Starts or rewinds. It returns once the archive has the new generation too, so that a restore
    /// finds it there even without the marks.
    pub async fn begin_generation(
        &self,
        tenant: &str,
        after: u64,
        beginning: Beginning,
    ) -> Result<Generation> {
        let mut archived = Archived::new();
        let (number, lineage) = loop {
            let known = archived.clone();
            let begin =
                move |l: &mut Ledger, t: &str| l.begin_generation(t, after, beginning, &known);
            let begun = self.change_then(tenant, begin, |l, t, it| Ok((it, l.lineage(t)))).await;
            match begun.acknowledged().await?.into_inner() {
                (Begun::Generation(number), lineage) => break (number, lineage),
                (Begun::Needs(keys), _) => {
                    let read = keys.iter().map(|key| self.unless_given_up(tenant, key));
                    let jobs = try_join_all(read).await?;
                    archived.extend(keys.into_iter().zip(jobs));
                }
            }
        };
        let own = lineage.after(after).filter(|it| it.0 == number);
        let records =
            Vec::from_iter(own.map(|(_, it)| (key::generation(tenant, number), encode(it))));
        self.resources.archive.put(&records).await.map_err(unavailable)?;
        Ok(lineage.show(number))
    }

    async fn unless_given_up(&self, tenant: &str, record: &str) -> Result<Option<JobRecord>> {
        match self.contents(tenant, record.into()).await {
            Err(_) if self.is_record_given_up(record).await? => Ok(None),
            job => job.map(Some),
        }
    }

    /// The proof that this number had in `generation`, withdrawn or not.
    pub async fn proof_in(
        &self,
        tenant: &str,
        generation: u64,
        batch: u64,
    ) -> Result<PublishedProof> {
        self.in_one_generation(tenant, |_| async {
            let former = self.read(tenant, move |l, t| l.former(t, generation, batch)).await;
            let job = match former.marked(past_of(tenant)).await?.into_inner() {
                Former::Standing => return self.proof(tenant, batch).await,
                Former::Here(job) => *job,
                Former::Archived(record) => {
                    self.unless_given_up(tenant, &record).await?.ok_or_else(|| {
                        ApiError::new(ErrorCode::Conflict, format!("a restore gave up {record}"))
                    })?
                }
            };
            self.proof_of((status_of(tenant, batch, &job, u64::MAX), job.proof().cloned())).await
        })
        .await
    }
}
