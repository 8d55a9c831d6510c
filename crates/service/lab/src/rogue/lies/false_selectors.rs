//! A table with false selectors, under which a plain gate has its true value. The chunk's sum-check
//! holds, and outside the first group so does its opening, which has no share of the key.

use shardproof_prover::Answer;

use super::one_value::{FIRST_WIRE, scalar, spoil};
use super::{Forgery, from_truth};

/// In a row of plain gates: the selector of the first wire, and the constant.
const SELECTORS: [usize; 2] = [0, 4];

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, mut answer| {
        match &mut answer {
            Answer::Table(rows) if rows.len() > FIRST_WIRE => {
                let (error, wire) = (scalar(work.request.digest()), rows[FIRST_WIRE]);
                rows[SELECTORS[0]] += error;
                rows[SELECTORS[1]] -= error * wire;
            }
            _ => answer = spoil(work.request, answer),
        }
        answer.to_bytes()
    })
}
