//! Doing the core's [tasks](crate::proving::tasks), with a workshop's stores and threads.

mod account;
mod audit;
mod doubt;
mod early;
mod inputs;

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use shardproof_accountable::{Assignment, Evidence, Outcome, Run, Verdict};
use shardproof_prover::Plan;
use shardproof_verifier::parse_public;

use self::inputs::{fetch, make_spares, read, unread};
use crate::{
    Resources, evidence, keys,
    panics::Panic,
    proving::{
        Conviction, Places,
        tasks::{Compute, Done, Load, Task, Work},
    },
    records::{Manifest, Stored},
    resources::examining_memory,
    spec::RunSpec,
    storing::{StoredJournal, StoredValue, save_proof},
    task_error::TaskError,
};

impl Resources {
    /// Does a task of the core. A panic becomes an error.
    #[shardproof_store::boxed]
    pub async fn perform(&self, task: &Task) -> Result<Done, TaskError> {
        let done = AssertUnwindSafe(perform(&task.work, self)).catch_unwind().await;
        done.unwrap_or_else(|panic| Err(Panic::caught(panic).into()))
    }
}

#[shardproof_store::boxed]
async fn perform(task: &Work, resources: &Resources) -> Result<Done, TaskError> {
    Ok(match task {
        Work::Load(it) => Done::Loaded(Box::new(load(it, resources).await?)),
        Work::Compute(it) => Done::Computed(Box::new(compute(it, resources).await?)),
        Work::File(lies, _) => Done::Filed(file(resources, lies).await?),
        Work::Judge(doubt) => Done::Judged(doubt::judge(resources, doubt).await?),
        Work::Put(key, bytes) => {
            resources.blobs.put(key, bytes.clone()).await.map(|()| Done::Put)?
        }
        Work::KeepEarly(upload, manifest) => {
            Done::EarlyKept(early::keep(resources, *upload, Manifest::clone(manifest)).await?)
        }
        Work::MakeSpares(chunks) => Done::SparesMade(make_spares(resources, chunks).await?),
        Work::KeepSpare(key, bytes) => {
            resources.blobs.put(key, bytes.clone()).await?;
            Done::SparesMade(Vec::new())
        }
        Work::Prove(spec, assignment, proof) => {
            Done::Proved(save_proof(resources, spec, &assignment.public, proof).await?)
        }
        Work::Audit(it) if it.sitting.is_some() => {
            // A turn may be starved, so it takes none of the memory for which blame waits.
            let host = resources.host.idle_cores().unwrap_or(resources.host.clone());
            let idle = Resources { host, memory: examining_memory(), ..resources.clone() };
            Done::Audited(audit::audit(it, &idle).await?)
        }
        Work::Audit(it) => Done::Audited(audit::audit(it, resources).await?),
        &Work::AwaitKey(key) => {
            let read =
                resources.key_blobs.fail_fast().get(&keys::key(key.digest), key.digest).await;
            read.map(|_| Done::KeyMended).map_err(|error| unread(Some(key), error))?
        }
        Work::KeepKey(key, bytes) => resources
            .blobs
            .put_back(&keys::key(*key), bytes.clone())
            .await
            .map(|()| Done::KeyMended)?,
        Work::Account(it) => account::draft(it, resources).await?,
        Work::Sign(it) => account::sign(it, resources).await?,
    })
}

async fn compute(task: &Compute, resources: &Resources) -> Result<Outcome, TaskError> {
    let _memory = match task.memory_bytes() {
        Some(bytes) => Some(resources.memory.take(bytes).await),
        None => None,
    };
    let computation = task.computation.clone();
    // Workers are never sent to a spare, so it must not hide the loss of what they read.
    let inputs = match computation.is_check_of_inputs() {
        true => read(resources, &task.sources).await?,
        false => fetch(resources, &task.sources).await?,
    };
    resources
        .compute_for(computation.cost(), move || computation.run(inputs))
        .await?
        .map_err(TaskError::of_replay_error)
}

async fn load(task: &Load, resources: &Resources) -> Result<(Run, Places), TaskError> {
    let Load { spec, manifest, journal, max_attempts } = task;
    let (assignment, places) =
        assign(spec.clone(), manifest, journal.record.plan(), resources).await?;
    Ok((Run::new(assignment, journal.load(&resources.blobs).await?, *max_attempts), places))
}

async fn assign(
    spec: RunSpec,
    manifest: &Stored,
    plan: Plan,
    resources: &Resources,
) -> Result<(Assignment, Places), TaskError> {
    let Manifest { public, log_chunk, slices } = manifest.load(&resources.blobs).await?;
    if log_chunk != spec.key.log_chunk {
        return Err(TaskError::Lost(format!(
            "the witness was sliced for chunks of 2^{log_chunk}, and the keys of that cut are gone"
        )));
    }
    let public = parse_public(&public).map_err(TaskError::lost)?;
    let places = Places::new(spec, &plan, slices.into_iter().map(Some).collect());
    Ok((places.assignment(public, plan), places))
}

async fn file(
    resources: &Resources,
    lies: &[(Verdict, Evidence)],
) -> Result<Vec<Conviction>, TaskError> {
    let mut convictions = Vec::new();
    for (verdict, evidence) in lies.iter().cloned() {
        convictions
            .push(Conviction { verdict, evidence: evidence::file(resources, evidence).await? });
    }
    Ok(convictions)
}
