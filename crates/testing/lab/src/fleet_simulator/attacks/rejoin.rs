//! Given a request, it opens session after session, claims the chunk in each, and never answers.

use std::collections::BTreeMap;

use shardproof_circuit::Digest;
use shardproof_coordinator::time::{MILLISECOND, Time};
use shardproof_protocol::{Hello, Order};

use super::{Attack, Intent, Question};

pub struct Rejoin {
    period: Time,
    asked: BTreeMap<Digest, Question>,
}

impl Rejoin {
    pub fn every(period: Time) -> Self {
        Self { period, asked: BTreeMap::new() }
    }
}

impl Default for Rejoin {
    fn default() -> Self {
        Self::every(50 * MILLISECOND)
    }
}

impl Attack for Rejoin {
    fn hello(&mut self, hello: &mut Hello) {
        hello.chunks.extend(self.asked.values().map(|question| (question.run, question.chunk)));
        hello.requests.extend(self.asked.keys());
    }

    fn observe(&mut self, _: Time, order: &Order) {
        if let Order::Release { run } = order {
            self.asked.retain(|_, question| question.run != *run);
        }
    }

    fn assigned(&mut self, question: &Question) -> Option<Intent> {
        self.asked.insert(question.digest, *question);
        Some(Intent::Ignore)
    }

    fn reconnects_in(&self) -> Option<Time> {
        (!self.asked.is_empty()).then_some(self.period)
    }
}
