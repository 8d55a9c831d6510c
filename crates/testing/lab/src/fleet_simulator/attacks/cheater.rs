//! One job in five has a liar, at a step that its run draws.

use shardproof_coordinator::time::Time;

use super::{Answer, Attack, Lots, Question};
use crate::faults::JOBS_FOR_EACH_LIE;

pub struct Cheater(Lots);

impl Cheater {
    pub fn new(lots: &Lots) -> Self {
        Self(lots.clone())
    }
}

impl Attack for Cheater {
    fn answer(&mut self, _: Time, question: &Question, answer: &mut Answer) {
        let is_due = question.batch.is_multiple_of(JOBS_FOR_EACH_LIE)
            && question.barrier == usize::from(question.run.0[0]) % question.barriers;
        answer.is_true &= !(is_due && self.0.falls_on(question, "liar"));
    }
}
