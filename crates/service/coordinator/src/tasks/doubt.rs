//! Replaying a doubted reply from its record alone.

use shardproof_accountable::{Judge, Mistrial, Request};

use super::{fetch, file};
use crate::{
    Workshop,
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
