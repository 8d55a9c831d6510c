//! A request that the worker has taken on.

use std::sync::Arc;

use shardproof_digest::Digest;
use shardproof_protocol::{Dropped, Report, Request, Source};
use shardproof_prover::Input;

use crate::{Action, Item};

pub(super) struct Accepted {
    pub request: Arc<Request>,
    pub digest: Digest,
    pub priority: u64,
    /// The inputs that its step reads.
    pub needs: Vec<(Item, Source)>,
    /// How often this session has asked for it. Work from an earlier session starts at zero.
    pub owed: usize,
    /// How often an input was found damaged on disk.
    pub setbacks: usize,
}

impl Accepted {
    pub fn new(request: Arc<Request>, priority: u64, sources: Vec<Source>) -> Self {
        // The request is what gets signed, so its digests count, whatever the sources say.
        let need = |(input, source): (Input, Source)| {
            (Item::of(request.job.run, input), Source { digest: input.digest, ..source })
        };
        let mut needs: Vec<_> = request.reads().zip(sources).map(need).collect();
        // Keys may be here already, or on their way. A slice never is, so it is fetched first.
        needs.sort_by_key(|(item, _)| matches!(item, Item::Key(_)));
        Self { digest: request.digest(), request, priority, needs, owed: 1, setbacks: 0 }
    }

    /// Field work is quick and a whole barrier waits for it, so it goes before any MSM. The small MSM of
    /// a stacked chunk's helpers counts as field work.
    pub fn rank(&self) -> (bool, u64) {
        (self.request.query.is_heavy(self.request.place.log_lanes()), self.priority)
    }

    /// Nor does field work wait for an MSM that has begun, unless that has its chunk's state.
    /// And an MSM does not wait for another tenant's field work whose turn is later.
    pub fn may_run_beside(&self, running: &Self) -> bool {
        let chunk = |it: &Self| (it.request.job.run, it.request.place.chunk);
        match (self.rank().0, running.rank().0) {
            (false, true) => chunk(self) != chunk(running),
            (true, false) => self.is_before_another_tenants(running),
            _ => false,
        }
    }

    pub fn is_before_another_tenants(&self, other: &Self) -> bool {
        self.priority < other.priority && self.request.job.tenant != other.request.job.tenant
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.needs.iter().map(|(item, _)| *item)
    }

    pub fn input_bytes(&self) -> u64 {
        self.needs.iter().fold(0, |sum, (_, source)| sum.saturating_add(source.bytes))
    }

    pub fn bytes_of(&self, input: Digest) -> u64 {
        self.needs.iter().find(|(item, _)| item.digest() == input).map_or(0, |(_, it)| it.bytes)
    }

    /// The same request was assigned again, with grants that are newer.
    pub fn join(&mut self, again: Self) {
        self.owed += 1;
        self.priority = self.priority.min(again.priority);
        self.needs = again.needs;
    }

    pub fn settle(&self, report: &Report, out: &mut Vec<Action>) {
        out.extend((0..self.owed).map(|_| Action::Report(report.clone())));
    }

    pub fn give_up(&self, why: Dropped, out: &mut Vec<Action>) {
        self.settle(&Report::Dropped { request: self.digest, why }, out);
    }
}
