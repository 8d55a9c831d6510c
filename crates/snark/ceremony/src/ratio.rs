//! Checks that points in G1 are what the secrets in G2 say, without knowing the secrets.
//!
//! Both kinds of table are fixed by their first point and by claims `B_i = τ·A_i`. With private
//! random weights, all the claims about one `τ` become `e(Σ ρ_i·B_i, H) = e(Σ ρ_i·A_i, τ·H)`,
//! which a false claim survives with probability 2^-128.

use std::ops::Range;

use ark_bn254::{Bn254, G1Projective};
use ark_ec::{AffineRepr, pairing::Pairing};
use ark_ff::Zero;
use rand::RngExt;
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_prover::PstSetup;
use shardproof_verifier::{Fr, G1Affine, G2Affine};

use crate::Flaw;
use crate::error::Stop;
use crate::table::Table;

/// What a thread holds at once: enough points for an efficient MSM.
const RUN_POINTS: u64 = 1 << 16;

/// `M[0] = G`, and `M[2^j + i] = τ_j·M[i]` for `i < 2^j`.
pub fn check_table(
    table: &Table,
    tau: &[G2Affine],
    done: &(dyn Fn(u64) + Sync),
) -> Result<(), Stop> {
    check_first(table.points(0..1)?)?;
    tau.iter().enumerate().try_for_each(|(j, tau)| {
        let holds = all_scaled::<Stop>(1 << j, tau, done, |run| {
            let above = (1 << j) + run.start..(1 << j) + run.end;
            Ok([table.points(run)?, table.points(above)?])
        })?;
        if holds { Ok(()) } else { Err(Flaw::Points(j).into()) }
    })
}

/// Level 0 is `G`, and each point `P` of a level splits into `(1 − τ)·P` and `τ·P` on the next.
pub fn check_setup(setup: &PstSetup, done: &(dyn Fn(u64) + Sync)) -> Result<(), Stop> {
    check_first(setup.points(0, 0..1)?)?;
    (0..setup.log_rows()).try_for_each(|level| {
        let holds = all_scaled::<Stop>(1 << level, &setup.tau(level + 1)[0], done, |run| {
            let halves = setup.points(level + 1, 2 * run.start..2 * run.end)?;
            let wholes = setup.points(level, run)?;
            if Bases::new(&halves).pairwise_sums().to_affine() != wholes {
                return Err(Flaw::Sums(level).into());
            }
            Ok([wholes, halves.into_iter().skip(1).step_by(2).collect()])
        })?;
        let variable = usize::from(setup.log_rows() - level - 1);
        if holds { Ok(()) } else { Err(Flaw::Points(variable).into()) }
    })
}

fn check_first(points: Vec<G1Affine>) -> Result<(), Flaw> {
    if points == [G1Affine::generator()] { Ok(()) } else { Err(Flaw::Generator) }
}

/// Whether `B_i = τ·A_i` for every `i < count`, where `read` gives a run of `[A, B]`.
pub fn all_scaled<E: Send>(
    count: u64,
    tau: &G2Affine,
    done: &(dyn Fn(u64) + Sync),
    read: impl Fn(Range<u64>) -> Result<[Vec<G1Affine>; 2], E> + Sync,
) -> Result<bool, E> {
    let run = (count / 8).clamp(1, RUN_POINTS);
    let weigh = |number| {
        let (mut rng, range) = (rand::rng(), number * run..count.min((number + 1) * run));
        let weights: Vec<_> = range.clone().map(|_| Fr::from(rng.random::<u128>())).collect();
        let sums = read(range)?.map(|p| Bases::new(&p).msm(&weights));
        done(weights.len() as u64);
        Ok(sums)
    };
    let add = |[a, b]: [G1Projective; 2], [c, d]: [G1Projective; 2]| Ok([a + c, b + d]);
    let [a, b] =
        (0..count.div_ceil(run)).into_par_iter().map(weigh).try_reduce(Default::default, add)?;
    Ok(Bn254::multi_pairing([a, -b], [*tau, G2Affine::generator()]).is_zero())
}
