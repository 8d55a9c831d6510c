//! Replaying a doubted reply from its record alone.

use shardproof_accountable::{Judge, Mistrial, Request, Testimony};
use shardproof_prover::Input;

use super::{Compute, Conviction, Source, fetch, file};
use crate::{Workshop, records::DoubtRecord, setback::Setback, spec::RunSpec};

impl Compute {
    /// What another leader would need to do it, if it judges doubted replies.
    pub fn doubt(&self, &RunSpec { cut, upload, .. }: &RunSpec) -> Option<DoubtRecord> {
        let (request, replies) = self.computation.doubted()?;
        Some(DoubtRecord {
            job: request.job.clone(),
            cut,
            upload,
            request: request.to_bytes().into(),
            replies: replies.iter().cloned().map(Testimony::brief).collect(),
            inputs: self.sources.iter().map(|(_, it)| (it.key.clone(), it.bytes)).collect(),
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
    let source = |(Input { kind, digest }, (key, bytes))| (kind, Source { digest, key, bytes });
    let sources: Vec<_> = request.reads().zip(doubt.inputs.clone()).map(source).collect();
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
