//! What a running tape keeps for its hints: each lane's effort, and where the routines return to.

use ark_bn254::Fr;
use shardproof_kernels::MAX_LANES;

use super::Tape;
use super::hints::{Call, Interpreter};
use super::machine::Effort;
use crate::Wanted;

/// Each lane as a [`Number`](super::operators::Number), in the place of Montgomery's form.
pub type Numbers = [Fr; MAX_LANES];

pub struct Calls<'a> {
    interpreter: Option<Interpreter<'a>>,
    allowed: Effort,
    pub spent: [Effort; MAX_LANES],
    /// The lanes that have left each result of the last call unset.
    pub unset: Vec<u32>,
    pub callers: Vec<Caller>,
}

/// What a routine has interrupted.
pub struct Caller {
    /// The number of its next instruction.
    pub next: usize,
    pub failed: u32,
    /// The lanes that have called. The routine's guards count for no others.
    pub lanes: u32,
}

impl<'a> Calls<'a> {
    pub fn new(tape: &'a Tape, wanted: &'a Wanted) -> Self {
        let allowed = tape.head.allowed;
        let interpreter = tape.module.as_ref().map(|it| Interpreter::new(it, allowed, wanted));
        let (spent, unset, callers) = Default::default();
        Self { interpreter, allowed, spent, unset, callers }
    }

    /// Adds a routine's effort in the lanes of a mask, and returns those that have spent too much.
    #[inline(never)]
    pub fn charge(&mut self, effort: Effort, lanes: u32) -> u32 {
        let mut failed = 0;
        for (lane, spent) in self.spent.iter_mut().enumerate().filter(|it| lanes >> it.0 & 1 == 1) {
            (spent.work, spent.fuel) = (spent.work + effort.work, spent.fuel + effort.fuel);
            failed |= u32::from(!spent.is_within(self.allowed)) << lane;
        }
        failed
    }

    /// Makes a call in the lanes of a mask. Returns its results, and the lanes that fail.
    #[inline(never)]
    pub fn interpret(&mut self, call: &Call, given: &[Numbers], lanes: u32) -> (Vec<Numbers>, u32) {
        let interpreter = self.interpreter.as_mut().expect("such a tape has its module");
        let (mut all, mut failed) = (Vec::new(), 0);
        for (lane, spent) in self.spent.iter_mut().enumerate().filter(|it| lanes >> it.0 & 1 == 1) {
            let Ok(results) = interpreter.run(call, given.iter().map(|it| it[lane].0), spent)
            else {
                failed |= 1 << lane;
                continue;
            };
            all.resize(results.len(), Numbers::default());
            self.unset.resize(results.len(), 0);
            for ((result, own), unset) in results.iter().zip(&mut all).zip(&mut self.unset) {
                own[lane].0 = result.unwrap_or_default();
                *unset |= u32::from(result.is_none()) << lane;
            }
        }
        (all, failed)
    }
}
