//! Checks that a setup's points in G1 are what its secrets in G2 say, without knowing the secrets.
//!
//! A setup is known by points in G2 alone, and whoever plants any other point can forge. Both kinds
//! are fixed by their first point and by claims `B_i = τ·A_i`. With private random weights, all the
//! claims about one `τ` become `e(Σ ρ_i·B_i, H) = e(Σ ρ_i·A_i, τ·H)`, which a false claim survives
//! with probability 2^-128.

use std::ops::Range;

use ark_bn254::G1Projective;
use ark_ec::{AffineRepr, CurveGroup};
use rand::RngExt;
use rayon::prelude::*;
use shardproof_circuit::Error;
use shardproof_kernels::Bases;
use shardproof_verifier::opening::balances;
use shardproof_verifier::{Fr, G1Affine, G2Affine};

use super::{PowersSetup, PstSetup};

/// What a thread holds at once: enough points for an efficient MSM.
const RUN_POINTS: u64 = 1 << 16;

/// Why a setup fails its check.
#[derive(Debug, thiserror::Error)]
pub enum Forgery {
    /// Of either scheme.
    #[error("its first point is not the generator")]
    Generator,
    /// Of powers of tau, in G1.
    #[error("its points are not the powers of one secret")]
    Powers,
    /// Of powers of tau, in G2.
    #[error("its points in G2 are not the powers of its secret")]
    Squares,
    /// Of PST.
    #[error("level {0} is not the sums of the level above")]
    Sums(u8),
    /// Of PST.
    #[error("its points do not follow from secret {0}")]
    Points(usize),
    /// It could not be checked.
    #[error(transparent)]
    Unreadable(#[from] Error),
}

impl From<Forgery> for Error {
    fn from(forgery: Forgery) -> Self {
        match forgery {
            Forgery::Unreadable(error) => error,
            flaw => Self::Malformed(format!("the setup is damaged or forged: {flaw}")),
        }
    }
}

impl PowersSetup {
    /// Checks the powers that circuits of up to `2^log_rows` rows read, and all points in G2.
    pub fn check(&self, log_rows: u8, done: &(dyn Fn(u64) + Sync)) -> Result<(), Forgery> {
        let neighbours = |run: Range<u64>| {
            let points = self.points(run.start..run.end + 1)?;
            Ok::<_, Error>([points[..points.len() - 1].to_vec(), points[1..].to_vec()])
        };
        check_first(self.points(0..1)?)?;
        if !all_scaled((1 << log_rows) - 1, &self.squares()[0], done, neighbours)? {
            return Err(Forgery::Powers);
        }
        self.check_squares()
    }

    /// Each point in G2 is the square of the one before. It takes a few pairings at any size.
    pub(super) fn check_squares(&self) -> Result<(), Forgery> {
        let power = |k: usize| Ok::<_, Error>(self.points(1 << k..(1 << k) + 1)?[0]);
        for (k, pair) in self.squares().windows(2).enumerate() {
            let (root, square, generator) = (power(k)?, power(k + 1)?, G1Affine::generator());
            if !(balances(root.into(), [(generator, pair[0])])
                && balances(square.into(), [(root, pair[0])])
                && balances(square.into(), [(generator, pair[1])]))
            {
                return Err(Forgery::Squares);
            }
        }
        Ok(())
    }
}

impl PstSetup {
    /// Level 0 is `G`, and each point `P` of a level splits into `(1 − τ)·P` and `τ·P` on the next,
    /// up to level `log_rows`.
    pub fn check(&self, log_rows: u8, done: &(dyn Fn(u64) + Sync)) -> Result<(), Forgery> {
        check_first(self.points(0, 0..1)?)?;
        (0..log_rows).try_for_each(|level| {
            let holds = all_scaled(1 << level, &self.tau(level + 1)[0], done, |run| {
                let halves = self.points(level + 1, 2 * run.start..2 * run.end)?;
                let wholes = self.points(level, run)?;
                if Bases::new(&halves).pairwise_sums().to_affine() != wholes {
                    return Err(Forgery::Sums(level));
                }
                Ok([wholes, halves.into_iter().skip(1).step_by(2).collect()])
            })?;
            let variable = usize::from(self.log_rows() - level - 1);
            holds.then_some(()).ok_or(Forgery::Points(variable))
        })
    }
}

fn check_first(points: Vec<G1Affine>) -> Result<(), Forgery> {
    (points == [G1Affine::generator()]).then_some(()).ok_or(Forgery::Generator)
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
    Ok(balances(b, [(a.into_affine(), *tau)]))
}
