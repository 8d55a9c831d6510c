//! The smallest lie: a well-formed answer with one value changed.

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::PrimeField;
use shardproof_digest::Digest;
use shardproof_protocol::Request;
use shardproof_prover::Answer;
use shardproof_verifier::{Fr, G1Affine};

use super::{Forgery, from_truth};

/// Off the cube, so that the round still adds up to the claim before it.
const GRID_NODE: usize = 2;
/// In a row of plain gates. With another relation, any column will do.
pub(super) const FIRST_WIRE: usize = 11;

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, truth| spoil(work.request, truth).to_bytes())
}

/// The error differs from request to request, so that two never cancel by accident.
pub(in crate::rogue) fn spoil(request: &Request, answer: Answer) -> Answer {
    shift(answer, scalar(request.digest()))
}

pub(super) fn scalar(seed: Digest) -> Fr {
    Fr::from_le_bytes_mod_order(&seed.0)
}

pub(super) fn shift(mut answer: Answer, error: Fr) -> Answer {
    let moved =
        |point: &mut G1Affine| *point = (G1Affine::generator() * error + *point).into_affine();
    match &mut answer {
        Answer::Wires(points) | Answer::Helper { commitments: points, .. } => moved(&mut points[0]),
        Answer::Grid(values) => {
            let node = GRID_NODE % values.len();
            values[node] += error;
        }
        Answer::Table(rows) => {
            let column = FIRST_WIRE % rows.len();
            rows[column] += error;
        }
        Answer::Opening(share) => match (&mut share.points[..], &mut share.scalars[..]) {
            ([point, ..], _) => moved(point),
            ([], [scalar, ..]) => *scalar += error,
            ([], []) => {}
        },
        Answer::Refusal(_) => {}
    }
    answer
}
