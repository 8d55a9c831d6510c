//! Signs both the truth and a lie for one request.

use shardproof_protocol::Request;
use shardproof_verifier::Relation;

use super::one_value::spoil;

/// The false twin of a true answer, if it has one.
pub(in crate::rogue) fn twin(
    relation: &Relation,
    request: &Request,
    truth: &[u8],
) -> Option<Vec<u8>> {
    let answer = super::decode(relation, request, truth).ok()?;
    Some(spoil(request, answer).to_bytes()).filter(|twin| twin != truth)
}

/// Both orders occur: a coordinator may keep the first answer, or the last.
pub(in crate::rogue) fn lies_first(request: &Request) -> bool {
    !request.query.has_msm()
}
