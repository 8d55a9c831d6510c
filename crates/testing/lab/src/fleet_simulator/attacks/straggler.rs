//! In each job one worker waits before every reply.

use std::collections::BTreeSet;

use shardproof_coordinator::time::Time;
use shardproof_protocol::Id;

use super::{Answer, Attack, Intent, Lots, Question};
use crate::faults::PAUSE;

pub struct Straggler {
    lots: Lots,
    runs: BTreeSet<Id>,
}

impl Straggler {
    pub fn new(lots: &Lots) -> Self {
        Self { lots: lots.clone(), runs: BTreeSet::new() }
    }
}

impl Attack for Straggler {
    fn assigned(&mut self, question: &Question) -> Option<Intent> {
        self.runs.extend(self.lots.falls_on(question, "straggler").then_some(question.run));
        None
    }

    fn answer(&mut self, _: Time, question: &Question, answer: &mut Answer) {
        if self.runs.contains(&question.run) {
            answer.hold += PAUSE.as_micros() as Time;
        }
    }
}
