//! False answers, one kind a file. Each depends only on the request, or says what else it reads,
//! so two rogues that tell the same lie agree byte for byte.

pub(super) mod cancelling;
pub(super) mod false_refusal;
pub(super) mod false_selectors;
pub(super) mod fitted_helper;
pub(super) mod garbage;
pub(super) mod malformed;
pub(super) mod one_value;
pub(super) mod other_witness;
pub(super) mod stale;
pub(super) mod two_answers;
pub(super) mod zero_helper;

use shardproof_protocol::{Request, WrongInput};
use shardproof_prover::{Answer, InputKind};
use shardproof_verifier::{DecodeError, Relation};
use shardproof_worker::Work;

/// Runs on the proving threads, in place of the honest computation.
pub(super) type Forgery = Box<dyn FnOnce(&mut Work) -> Result<Forged, WrongInput> + Send>;

pub(super) struct Forged {
    pub bytes: Vec<u8>,
    pub is_lie: bool,
}

/// A forgery that starts from the true answer.
pub(super) fn from_truth(
    change: impl FnOnce(&mut Work, Answer) -> Vec<u8> + Send + 'static,
) -> Forgery {
    Box::new(|work| {
        let truth = work.truth()?;
        let honest = truth.to_bytes();
        let bytes = change(work, truth);
        Ok(Forged { is_lie: bytes != honest, bytes })
    })
}

/// Decodes an answer with nothing fetched, as one about `relation`.
fn decode(relation: &Relation, request: &Request, bytes: &[u8]) -> Result<Answer, DecodeError> {
    let slices = request.inputs.among(&[InputKind::Slice]).count();
    let layout = relation.layout(slices.unbounded_shr(request.place.log_lanes().into()));
    let layout = layout.ok_or(DecodeError::Header("number of witnesses"))?;
    Answer::from_bytes(request.place, layout, &request.query, bytes)
}
