//! An answer of the right shape, sent at once with nothing fetched or computed. It wins every race.

use shardproof_protocol::{Request, wire::MAX_MESSAGE_BYTES};
use shardproof_prover::Answer;
use shardproof_verifier::{DecodeError, Relation};

use super::one_value::spoil;

/// `None` if the request has no answer but a refusal.
pub(in crate::rogue) fn invent(relation: &Relation, request: &Request) -> Option<Answer> {
    let blank = vec![0; MAX_MESSAGE_BYTES];
    let read = |length| super::decode(relation, request, &blank[..length]);
    // Zeros are a valid scalar and a valid point, and the decoder says how many are too many.
    let blank = match read(blank.len()) {
        Err(DecodeError::TrailingBytes(extra)) => read(blank.len() - extra),
        exact => exact,
    };
    blank.ok().map(|blank| spoil(request, blank))
}
