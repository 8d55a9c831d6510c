//! Replaying a doubted reply from its record alone.

use shardproof_accountable::{FalseLot, Judge, Mistrial, Request};
use shardproof_prover::{Input, InputKind};

use super::{fetch, file};
use crate::{
    Workshop, evidence,
    keys::key_source,
    proving::{Conviction, slice_source},
    records::DoubtRecord,
    setback::Setback,
};

pub(super) async fn judge(
    shop: &Workshop,
    doubt: &DoubtRecord,
) -> Result<Vec<Conviction>, Setback> {
    if doubt.replies.is_empty() {
        return Ok(Vec::new());
    }
    if doubt.false_lots_signer().is_some() {
        return Ok(vec![judge_lot(shop, doubt).await?]);
    }
    let request = Request::from_bytes(&doubt.request).map_err(Setback::lost)?;
    let keys = request.reads().zip(doubt.key_bytes.clone()).map(|it| (it.0.kind, key_source(it)));
    let slices = doubt.slices.iter().map(|&slice| slice_source(doubt.upload, slice));
    let sources: Vec<_> = keys.chain(slices).take(request.reads().count()).collect();
    let memory = shop.memory.take(doubt.memory_bytes).await;
    let (inputs, replies) = (fetch(shop, &sources).await?, doubt.replies.clone());
    let replay = move || {
        let mut judge = Judge::new(&request, request.reads().map(|it| it.digest).zip(inputs))?;
        let lies = replies.into_iter().filter_map(|it| judge.convict(&request, it).transpose());
        lies.collect::<Result<Vec<_>, Mistrial>>()
    };
    let lies = shop.compute(replay).await?.map_err(Setback::of_mistrial)?;
    drop(memory);
    file(shop, &lies).await
}

async fn judge_lot(shop: &Workshop, doubt: &DoubtRecord) -> Result<Conviction, Setback> {
    let stored = Vec::from_iter(doubt.slices.iter().map(|&it| slice_source(doubt.upload, it)));
    let stored = match stored.is_empty() {
        true => doubt.bundle.concat(),
        false => fetch(shop, &stored).await?.concat(),
    };
    let mut bundle = FalseLot::from_bytes(&stored).map_err(Setback::lost)?;
    let shards = bundle.lot.shards.iter().map(|&digest| Input { kind: InputKind::Shard, digest });
    let shards = shards.zip(doubt.key_bytes.clone()).map(|it| (it.0.kind, key_source(it)));
    let (shards, _memory) = (Vec::from_iter(shards), shop.memory.take(doubt.memory_bytes).await);
    bundle.shards = fetch(shop, &shards).await?;
    let judged = shop.compute(move || bundle.verify().map(|verdict| (verdict, bundle.to_bytes())));
    let (verdict, whole) = judged.await?.map_err(|it| Setback::Bug(it.to_string()))?;
    Ok(Conviction { verdict, evidence: evidence::file_bundle(shop, whole.into()).await? })
}
