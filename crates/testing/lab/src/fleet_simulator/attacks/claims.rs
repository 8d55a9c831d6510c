//! False figures, which nobody signs: how long it computed, how far away it is, what it has.

use serde::{Deserialize, Serialize};
use shardproof_coordinator::time::Time;
use shardproof_protocol::{Hello, Report};

use super::{Answer, Attack, Question};
use crate::{fleet_simulator::scaled, rogue::UNDERSTATEMENT};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claims {
    /// Each reply is held back for this many times its work.
    pub dawdling: f64,
    /// The time that it reports, as a multiple of the time that the reply took.
    pub worked: f64,
    pub threads: u32,
    pub link_bytes_per_s: Option<u64>,
    pub pong_delay_us: Time,
}

impl Claims {
    pub const UNDERSTATED: Self = Self {
        dawdling: 1.0,
        worked: UNDERSTATEMENT,
        threads: 1,
        link_bytes_per_s: None,
        pong_delay_us: 0,
    };
}

impl Attack for Claims {
    fn hello(&mut self, hello: &mut Hello) {
        hello.threads = self.threads;
    }

    fn answer(&mut self, _: Time, _: &Question, answer: &mut Answer) {
        answer.hold += scaled(answer.worked, self.dawdling);
        answer.worked = scaled(answer.worked + answer.hold, self.worked);
    }

    fn report(&mut self, report: &mut Report, delay: &mut Time) {
        match report {
            Report::Heartbeat { link_bytes_per_s: link, .. } => {
                *link = self.link_bytes_per_s.or(*link)
            }
            Report::Pong => *delay += self.pong_delay_us,
            _ => {}
        }
    }
}
