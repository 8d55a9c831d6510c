//! Deciding one chunk at one step, without waiting for the proof to fail.

use std::sync::Arc;

use bytes::Bytes;
use shardproof_protocol::{Address, Reply, Request, api::Failure};
use shardproof_prover::{Answer, check_probe};

use super::{
    Conviction, Purpose, Workshop, compute,
    court::{Case, Obstacle, usable},
};
use crate::assignment::Assignment;

#[derive(Clone)]
pub struct Settle {
    pub assignment: Arc<Assignment>,
    pub request: Arc<Request>,
    /// Replies to `request`, and to a probe of it.
    pub signed: Vec<(Arc<Request>, Reply)>,
    /// Whether the last of `signed` is a probe that may spare the replay.
    pub by_probe: bool,
}

pub struct Ruling {
    pub request: Arc<Request>,
    pub tried: Vec<Address>,
    pub convictions: Vec<Conviction>,
    /// The true answer, or nothing if the probe showed that the reply is true.
    pub truth: Result<Option<Bytes>, Failure>,
}

impl Settle {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Ruling> {
        let chunk = self.request.place.chunk;
        let _bench = shop.benches.take(&self.assignment, chunk, Purpose::Replay).await?;
        let mut convictions = Vec::new();
        let truth = Obstacle::split(self.decide(shop, &mut convictions).await)?;
        let tried = self.signed.iter().map(|(_, reply)| reply.worker()).collect();
        Ok(Ruling { request: self.request.clone(), tried, convictions, truth })
    }

    async fn decide(
        &self,
        shop: &Workshop,
        convictions: &mut Vec<Conviction>,
    ) -> Result<Option<Bytes>, Obstacle> {
        let chunk = self.request.place.chunk;
        let case = Arc::new(Case::fetch(shop, &self.assignment, chunk).await?);
        let (task, probed) = (self.clone(), case.clone());
        if self.by_probe && compute(move || task.passes_probe(&probed)).await? == Some(true) {
            return Ok(None);
        }

        let (task, mut judge) =
            (self.clone(), case.judge(shop, self.request.query.needs_basis()).await?);
        let (truth, guilty) = compute(move || {
            let guilty = task.signed.iter().map(|(request, reply)| judge.convict(request, reply));
            let guilty: Vec<_> = guilty.collect::<Result<_, _>>()?;
            judge.truth(&task.request).map(|truth| (truth, guilty))
        })
        .await??;
        for (verdict, evidence) in guilty.into_iter().flatten() {
            if convictions.iter().all(|earlier| earlier.verdict.worker() != verdict.worker()) {
                convictions.push(Conviction::file(shop, verdict, evidence).await?);
            }
        }
        usable(chunk, truth).map(Some)
    }

    fn passes_probe(&self, case: &Case) -> Option<bool> {
        let [commitment, .., probe] = &self.signed[..] else { return None };
        let parse = |(request, reply): &(Arc<Request>, Reply)| {
            Answer::from_bytes(request.place, &request.query, reply.answer()).ok()
        };
        let (key, mut truth) = (&self.assignment.key, case.true_chunk().ok()?);
        Some(check_probe(
            key,
            case.chunk,
            &parse(commitment)?,
            &probe.0.query,
            &parse(probe)?,
            &mut truth,
        ))
    }
}
