//! The real rogue's [`Climber`], in a modelled worker.

use std::time::Duration;

use shardproof_coordinator::time::Time;
use shardproof_protocol::Order;

use super::{Answer, Attack, Question};
use crate::rogue::{Climber, Stairs};

pub struct Staircase(Climber<usize>);

impl Staircase {
    pub fn new(stairs: Stairs, seat: usize, seats: usize) -> Self {
        Self(Climber::new(stairs, seat, seats))
    }
}

impl Attack for Staircase {
    fn observe(&mut self, now: Time, order: &Order) {
        if let Order::Cancel { request } = order {
            self.0.cancelled(Duration::from_micros(now), *request);
        }
    }

    fn answer(&mut self, now: Time, question: &Question, answer: &mut Answer) {
        let (now, worked) = (Duration::from_micros(now), Duration::from_micros(answer.worked));
        let hold = self.0.hold(now, (question.run, question.barrier), question.digest, worked);
        answer.hold += hold.as_micros() as Time;
    }
}
