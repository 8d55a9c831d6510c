//! Saves the work by sending what it sent before: an old reply as it was, which is merely out of
//! turn, and an old answer signed anew for this request, which is a lie.

use std::collections::BTreeMap;

use shardproof_protocol::Reply;
use shardproof_prover::Step;

use super::{Forgery, from_truth};

/// The latest reply at each step.
#[derive(Default)]
pub(in crate::rogue) struct Past(BTreeMap<Step, Reply>);

impl Past {
    pub fn remember(&mut self, step: Step, reply: &Reply) {
        self.0.insert(step, reply.clone());
    }

    pub fn at(&self, step: Step) -> Option<&Reply> {
        self.0.get(&step).or_else(|| self.0.values().next_back())
    }
}

pub(in crate::rogue) fn forge(old: &Reply) -> Forgery {
    let answer = old.answer().to_vec();
    from_truth(|_, _| answer)
}
