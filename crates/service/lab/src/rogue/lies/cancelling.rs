//! Two wrong openings whose errors cancel. The proof verifies, and so would a check of the chunks
//! that added their openings without random weights.

use shardproof_verifier::Fr;

use super::one_value::{scalar, shift};
use super::{Forgery, from_truth};
use crate::rogue::log::challenges;

/// The error comes from the query, which both partners share. Each must lie once in a run.
pub(in crate::rogue) fn forge(sign: i8) -> Forgery {
    from_truth(move |work, truth| {
        shift(truth, Fr::from(sign) * scalar(challenges(&work.request.query))).to_bytes()
    })
}
