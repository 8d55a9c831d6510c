//! Colluders take turns at an attack, so that each barrier meets some who have done nothing yet.

use shardproof_coordinator::time::Time;
use shardproof_protocol::{Hello, Order};

use super::{Answer, Attack, Intent, Question};

pub struct Turns {
    pub attack: Box<dyn Attack>,
    pub seat: usize,
    /// It attacks at one barrier in so many, and in one job in so many.
    pub barriers: usize,
    pub jobs: usize,
}

impl Turns {
    fn is_due(&self, question: &Question) -> bool {
        (question.barrier + self.seat).is_multiple_of(self.barriers)
            && (question.batch as usize + self.seat / self.barriers).is_multiple_of(self.jobs)
    }
}

impl Attack for Turns {
    fn hello(&mut self, hello: &mut Hello) {
        self.attack.hello(hello);
    }

    fn observe(&mut self, now: Time, order: &Order) {
        self.attack.observe(now, order);
    }

    fn assigned(&mut self, question: &Question) -> Option<Intent> {
        self.is_due(question).then(|| self.attack.assigned(question))?
    }

    fn answer(&mut self, now: Time, question: &Question, answer: &mut Answer) {
        if self.is_due(question) {
            self.attack.answer(now, question, answer);
        }
    }

    fn reconnects_in(&self) -> Option<Time> {
        self.attack.reconnects_in()
    }
}
