//! Deciding one chunk at one step, without waiting for the proof to fail.

use std::sync::Arc;

use bytes::Bytes;
use shardproof_protocol::{Address, Reply, Request};

use super::{
    Conviction, Workshop,
    court::{Case, Obstacle, usable},
};
use crate::{proving::assignment::Assignment, records::FailureRecord};

#[derive(Clone)]
pub struct Settle {
    pub assignment: Arc<Assignment>,
    pub request: Arc<Request>,
    pub replies: Vec<Reply>,
}

pub struct Ruling {
    pub request: Arc<Request>,
    pub tried: Vec<Address>,
    pub convictions: Vec<Conviction>,

    pub truth: Result<Bytes, FailureRecord>,
}

impl Settle {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Ruling> {
        let chunk = self.request.place.chunk;
        let _memory = shop
            .memory
            .take(self.assignment.memory_bytes(chunk, self.assignment.plan.replay()))
            .await?;
        let mut convictions = Vec::new();
        let truth = Obstacle::split(self.decide(shop, &mut convictions).await)?;
        let tried = self.replies.iter().map(Reply::worker).collect();
        Ok(Ruling { request: self.request.clone(), tried, convictions, truth })
    }

    async fn decide(
        &self,
        shop: &Workshop,
        convictions: &mut Vec<Conviction>,
    ) -> Result<Bytes, Obstacle> {
        let chunk = self.request.place.chunk;
        let case = Case::fetch(shop, &self.assignment, chunk, self.request.query.reads()).await?;
        let (task, mut judge) = (self.clone(), case.judge(&self.request)?);
        let (truth, guilty) = shop
            .compute(move || {
                let guilty = task.replies.iter().map(|reply| judge.convict(&task.request, reply));
                let guilty: Vec<_> = guilty.collect::<Result<_, _>>()?;
                judge.truth(&task.request).map(|truth| (truth, guilty))
            })
            .await??;
        for (verdict, evidence) in guilty.into_iter().flatten() {
            if convictions.iter().all(|earlier| earlier.verdict.worker() != verdict.worker()) {
                convictions.push(Conviction::file(shop, verdict, evidence).await?);
            }
        }
        usable(chunk, truth)
    }
}
