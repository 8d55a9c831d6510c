//! Replaying a doubted reply from its record alone.

use shardproof_accountable::{FalseLot, Judge, ReplayError, Request};
use shardproof_prover::{Input, InputKind};

use super::{fetch, file};
use crate::{
    Resources, evidence,
    keys::key_source,
    proving::{Conviction, slice_source},
    records::DoubtRecord,
    task_error::TaskError,
};

pub(super) async fn judge(
    resources: &Resources,
    doubt: &DoubtRecord,
) -> Result<Vec<Conviction>, TaskError> {
    if doubt.replies.is_empty() {
        return Ok(Vec::new());
    }
    if doubt.false_lots_signer().is_some() {
        return Ok(vec![judge_lot(resources, doubt).await?]);
    }
    let request = Request::from_bytes(&doubt.request).map_err(TaskError::lost)?;
    let keys = request.reads().zip(doubt.key_bytes.clone()).map(|it| (it.0.kind, key_source(it)));
    let slices = doubt.slices.iter().map(|&slice| slice_source(doubt.upload, slice));
    let sources: Vec<_> = keys.chain(slices).take(request.reads().count()).collect();
    let memory = resources.memory.take(doubt.memory_bytes).await;
    let (inputs, replies) = (fetch(resources, &sources).await?, doubt.replies.clone());
    let replay = move || {
        let mut judge = Judge::new(&request, request.reads().map(|it| it.digest).zip(inputs))?;
        let lies = replies.into_iter().filter_map(|it| judge.convict(&request, it).transpose());
        lies.collect::<Result<Vec<_>, ReplayError>>()
    };
    let lies = resources.compute(replay).await?.map_err(TaskError::of_replay_error)?;
    drop(memory);
    file(resources, &lies).await
}

async fn judge_lot(resources: &Resources, doubt: &DoubtRecord) -> Result<Conviction, TaskError> {
    let stored = Vec::from_iter(doubt.slices.iter().map(|&it| slice_source(doubt.upload, it)));
    let stored = match stored.is_empty() {
        true => doubt.bundle.concat(),
        false => fetch(resources, &stored).await?.concat(),
    };
    let mut bundle = FalseLot::from_bytes(&stored).map_err(TaskError::lost)?;
    let shards = bundle.lot.shards.iter().map(|&digest| Input { kind: InputKind::Shard, digest });
    let shards = shards.zip(doubt.key_bytes.clone()).map(|it| (it.0.kind, key_source(it)));
    let (shards, _memory) =
        (Vec::from_iter(shards), resources.memory.take(doubt.memory_bytes).await);
    bundle.shards = fetch(resources, &shards).await?;
    let judged =
        resources.compute(move || bundle.verify().map(|verdict| (verdict, bundle.to_bytes())));
    let (verdict, whole) = judged.await?.map_err(|it| TaskError::Bug(it.to_string()))?;
    Ok(Conviction { verdict, evidence: evidence::file_bundle(resources, whole.into()).await? })
}
