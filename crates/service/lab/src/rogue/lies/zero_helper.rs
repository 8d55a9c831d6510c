//! Skips an MSM by committing to helper columns of zeros, and keeps to that story: its sums, its
//! evaluations and its openings all say `h = 0`. Only the chunk's sum-check gives it away.

use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use shardproof_prover::fixture::open_helper;
use shardproof_prover::{Answer, Query};
use shardproof_verifier::Fr;

use super::{Forgery, from_truth};

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, mut answer| {
        let Some(chunk) = &mut work.bench.chunk else { return answer.to_bytes() };
        let (helpers, width) = (chunk.layout().helpers(), chunk.layout().width());
        match (&work.request.query, &mut answer) {
            (_, Answer::Helper { commitments, sums }) => {
                commitments.fill(Default::default());
                sums.fill(Fr::ZERO);
            }
            (Query::Rounds { width, .. }, Answer::Grid(values)) => {
                values.iter_mut().rev().take(1 << width).for_each(|sum| *sum = Fr::ZERO);
            }
            (_, Answer::Table(rows)) => {
                rows.chunks_mut(width).for_each(|row| row[helpers.clone()].fill(Fr::ZERO))
            }
            // Openings are linear, so the helpers' share can be taken out.
            (query @ Query::Open { lambda, .. }, Answer::Opening(share)) => {
                for (number, column) in helpers.enumerate() {
                    let Ok(helper) = open_helper(chunk, number, work.bench.basis.as_deref(), query)
                    else {
                        break;
                    };
                    let weight = -lambda.pow([column as u64]);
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
