//! At each step a different busy worker freezes.

use shardproof_coordinator::time::Time;
use shardproof_protocol::Id;

use super::{Attack, Intent, Lots, Question};
use crate::faults::PAUSE;

pub struct Rotating {
    lots: Lots,
    froze_in: Option<Id>,
}

impl Rotating {
    pub fn new(lots: &Lots) -> Self {
        Self { lots: lots.clone(), froze_in: None }
    }
}

impl Attack for Rotating {
    fn assigned(&mut self, &Question { run, barrier, .. }: &Question) -> Option<Intent> {
        (self.froze_in != Some(run) && self.lots.claim(run, "freeze", barrier)).then(|| {
            self.froze_in = Some(run);
            Intent::Freeze(PAUSE.as_micros() as Time)
        })
    }
}
