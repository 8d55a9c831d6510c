//! Parts that one worker plays in each job.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use shardproof_protocol::Id;

use super::Question;

/// A run, a name and a number.
type Part = (Id, &'static str, usize);

/// The parts that have been taken. Clones share them.
#[derive(Clone, Default)]
pub struct Lots(Rc<RefCell<BTreeSet<Part>>>);

impl Lots {
    /// True for the first who asks.
    pub fn claim(&self, run: Id, part: &'static str, number: usize) -> bool {
        self.0.borrow_mut().insert((run, part, number))
    }

    /// True for the first who is given a chunk that is drawn for the part.
    pub fn falls_on(&self, question: &Question, part: &'static str) -> bool {
        let draw = blake3::hash(&[&question.run.0, part.as_bytes()].concat());
        let draw = u32::from_le_bytes(draw.as_bytes().as_chunks().0[0]);
        question.chunk == draw % question.chunks && self.claim(question.run, part, 0)
    }
}
