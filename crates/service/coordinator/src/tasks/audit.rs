//! What [an audit](proving::audit) reads from the stores.

use std::sync::Arc;

use shardproof_accountable::{Assignment, Evidence, Journal, Outcome, Verdict};
use shardproof_protocol::{Id, JobName};
use shardproof_prover::CutKey;

use crate::{
    Resources,
    proving::{
        self, Conviction, Places, Replayer,
        tasks::{Audit, Audited, Compute, Lack},
    },
    records::{RunInputs, RunRecord},
    registrations::read_cut_key,
    spec::RunSpec,
    storing::StoredJournal,
    task_error::{KeyName, TaskError},
};

pub(super) async fn audit(task: &Audit, resources: &Resources) -> Result<Audited, TaskError> {
    proving::audit(task, journal(task, resources).await?, resources).await
}

impl Replayer for Resources {
    async fn assign(&self, audit: &Audit) -> Result<Result<(Assignment, Places), Lack>, TaskError> {
        assign(audit, self).await
    }

    async fn replay(&self, step: &Compute) -> Result<Outcome, TaskError> {
        super::compute(step, self).await
    }

    async fn file(&self, lies: &[(Verdict, Evidence)]) -> Result<Vec<Conviction>, TaskError> {
        super::file(self, lies).await
    }

    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        Resources::compute(self, work).await
    }
}

/// If a record is lost, it goes on with the replies that outlived it. Those are judged, but get no pay.
async fn journal(task: &Audit, resources: &Resources) -> Result<Journal, TaskError> {
    let mut journal = task.journal.load(&resources.blobs).await?;
    if task.journal.entries.contains(&None)
        && let Ok((assignment, _)) = assign(task, resources).await?
    {
        let entries = task.journal.replies_beyond_the_loss(task.run, &resources.blobs).await?;
        let mend = move || {
            journal.continue_with(&assignment, &entries);
            journal
        };
        return resources.compute(mend).await;
    }
    Ok(journal)
}

/// With the witness of the stand-in, if there is one.
async fn assign(
    task: &Audit,
    resources: &Resources,
) -> Result<Result<(Assignment, Places), Lack>, TaskError> {
    let (own, plan) = (&task.journal.record.inputs, task.journal.record.plan());
    let RunInputs { upload, manifest, .. } = task.stand_in.as_ref().map_or(own, |it| &it.1);
    let Some(key) = read_cut_key(resources, own.cut).await? else {
        tracing::error!(cut = %own.cut, "no answer can be replayed, since both copies of a cut key are lost");
        return Ok(Err(Lack::Key(KeyName { digest: own.cut, bytes: 0 })));
    };
    match super::assign(spec(task, &key, *upload)?, manifest, plan, resources).await {
        Err(TaskError::Lost(loss)) => {
            tracing::error!(run = %task.run, "no answer can be replayed: {loss}");
            Ok(Err(Lack::Slice))
        }
        assigned => assigned.map(Ok),
    }
}

fn spec(task: &Audit, key: &[u8], upload: Id) -> Result<RunSpec, TaskError> {
    let RunRecord { tenant, batch, inputs, outline, statement, began, .. } =
        task.journal.record.clone();
    let RunInputs { circuit, cut, .. } = inputs;
    let key = Arc::new(CutKey::from_bytes(key).map_err(TaskError::lost)?);
    let (job, witnesses) = (JobName { tenant, batch, run: task.run }, outline.stacking.witnesses);
    Ok(RunSpec { job, circuit, cut, key, witnesses, statement, upload, began })
}
