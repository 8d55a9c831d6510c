//! An answer of the right shape, sent at once with nothing fetched or computed. It wins every race.

use shardproof_protocol::Request;
use shardproof_prover::{Answer, MAX_LOG_TABLE};
use shardproof_verifier::COLUMNS;
use shardproof_verifier::encoding::SCALAR_BYTES;

use super::one_value::spoil;

/// `None` if the request has no answer but a refusal.
pub(in crate::rogue) fn invent(request: &Request) -> Option<Answer> {
    let blank = vec![0; 1 + ((COLUMNS * SCALAR_BYTES) << MAX_LOG_TABLE)];
    let read = |length| Answer::from_bytes(request.place, &request.query, &blank[..length]);
    // Zeros are a valid scalar and a valid point, and the decoder says how many are too many.
    let blank = match read(blank.len()) {
        Err(shardproof_verifier::DecodeError::TrailingBytes(extra)) => read(blank.len() - extra),
        exact => exact,
    };
    blank.ok().map(|blank| spoil(request, blank))
}
