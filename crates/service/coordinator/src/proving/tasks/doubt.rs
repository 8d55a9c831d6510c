//! Replaying a doubted reply from its record alone.

use shardproof_accountable::{Judge, Mistrial, Request, Testimony};

use super::{Compute, Conviction, Places, fetch, file};
use crate::{
    Workshop, keys::key_source, proving::places::slice_source, records::DoubtRecord,
    setback::Setback, spec::RunSpec,
};

impl Compute {
    /// What another leader would need to do it, if it judges doubted replies.
    pub fn doubt(&self, places: &Places) -> Option<DoubtRecord> {
        let RunSpec { cut, upload, .. } = places.spec;
        let keys = self.sources.iter().filter(|(kind, _)| kind.is_key());
        let (request, replies) = self.computation.doubted()?;
        Some(DoubtRecord {
            job: request.job.clone(),
            cut,
            upload,
            request: request.to_bytes().into(),
            replies: replies.iter().cloned().map(Testimony::brief).collect(),
            key_bytes: keys.map(|(_, key)| key.bytes).collect(),
            slices: places.of_chunk(request.place.chunk)?,
            memory_bytes: self.memory_bytes()?,
        })
    }
}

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
    let lies = shop.compute(replay).await??;
    drop(memory);
    file(shop, &lies).await
}
