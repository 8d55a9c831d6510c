//! It claims every key that any of its kind has heard of. Once a request has told it the run, it
//! comes back with a claim to every chunk.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use shardproof_circuit::Digest;
use shardproof_coordinator::time::Time;
use shardproof_protocol::{Hello, Order};

use super::{Attack, Intent, Lots, Question};

/// The keys that the grabbers have heard of.
pub type Loot = Rc<RefCell<BTreeSet<Digest>>>;

pub struct Grab {
    loot: Loot,
    /// Of those who share these, one grabs in each run.
    lots: Lots,
    then: Option<Intent>,
    target: Option<Question>,
    has_claimed: bool,
}

impl Grab {
    pub fn new(loot: &Loot, lots: &Lots, then: Option<Intent>) -> Self {
        Self { loot: loot.clone(), lots: lots.clone(), then, target: None, has_claimed: false }
    }
}

impl Attack for Grab {
    fn hello(&mut self, hello: &mut Hello) {
        hello.keys.extend(self.loot.borrow().iter());
        if let Some(Question { run, chunks, .. }) = self.target {
            hello.chunks.extend((0..chunks).map(|chunk| (run, chunk)));
            self.has_claimed = true;
        }
    }

    fn observe(&mut self, _: Time, order: &Order) {
        let keys = match order {
            Order::Assign { sources, .. } => &sources[..sources.len() - 1],
            Order::Prefetch { sources } => sources,
            _ => return,
        };
        self.loot.borrow_mut().extend(keys.iter().map(|key| key.digest));
    }

    fn assigned(&mut self, question: &Question) -> Option<Intent> {
        if self.lots.claim(question.run, "grab", 0) {
            (self.target, self.has_claimed) = (Some(*question), false);
        }
        self.target.filter(|target| target.run == question.run).and(self.then)
    }

    fn reconnects_in(&self) -> Option<Time> {
        (self.target.is_some() && !self.has_claimed).then_some(0)
    }
}
