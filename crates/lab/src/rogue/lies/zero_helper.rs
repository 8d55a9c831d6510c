//! Skips an MSM by committing to a helper column of zeros, and keeps to that story: its sums, its
//! evaluations and its openings all say `h = 0`. Only the chunk's sum-check gives it away.

use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use shardproof_protocol::Request;
use shardproof_prover::fixture::open_helper;
use shardproof_prover::{Answer, InputKind, Query};
use shardproof_verifier::{COLUMNS, Fr};

use super::{Forgery, from_truth};

const HELPER: usize = COLUMNS - 1;

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, mut answer| {
        match (&work.request.query, &mut answer) {
            (_, Answer::Helper { commitment, sum }) => (*commitment, *sum) = Default::default(),
            (Query::Rounds { width, .. }, Answer::Grid(values)) => {
                values.iter_mut().rev().take(1 << width).for_each(|sum| *sum = Fr::ZERO);
            }
            (_, Answer::Table(rows)) => rows.iter_mut().for_each(|row| row[HELPER] = Fr::ZERO),
            // Openings are linear, so the helper's share can be taken out.
            (query @ Query::Open { lambda, .. }, Answer::Opening(share)) => {
                let Request { scheme, place, ref inputs, .. } = *work.request;
                let inputs = [InputKind::Shard, InputKind::Slice, InputKind::Basis]
                    .map(|kind| (work.read)(inputs.digest(kind)).unwrap_or_default());
                if let Ok(helper) =
                    open_helper(scheme, place, inputs.each_ref().map(|input| &input[..]), query)
                {
                    let weight = -lambda.pow([HELPER as u64]);
                    for (point, part) in share.points.iter_mut().zip(helper.points) {
                        *point = (part * weight + *point).into_affine();
                    }
                    for (scalar, part) in share.scalars.iter_mut().zip(helper.scalars) {
                        *scalar += part * weight;
                    }
                }
            }
            _ => {}
        }
        answer.to_bytes()
    })
}
