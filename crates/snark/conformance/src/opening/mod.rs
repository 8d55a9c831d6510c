//! All that the suite knows of commitment schemes: a reference prover that knows the setup's
//! secrets, so that a commitment is one multiplication, and changes to keys and openings.

pub mod powers;

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};
use shardproof_prover::{PstSetup, Scheme};
use shardproof_verifier::encoding::G1_BYTES;
use shardproof_verifier::opening::powers::Key;
use shardproof_verifier::opening::{Opening, OpeningKey};
use shardproof_verifier::{Fr, G1Affine, G2Affine, Transcript};

/// The secrets of the insecure setup of seed 1, for columns of one size.
#[derive(Clone)]
pub enum Secrets {
    /// One for each variable.
    Pst(Vec<Fr>),
    /// Tau, and how it is used.
    Powers(powers::Prover),
}

impl Secrets {
    /// For columns of `2^log_rows` rows.
    pub fn new(scheme: Scheme, log_rows: u8) -> Self {
        match scheme {
            Scheme::Pst => Self::Pst(PstSetup::insecure_secrets(log_rows, 1)),
            Scheme::Powers => Self::Powers(powers::Prover::new(log_rows, None)),
        }
    }

    /// What a verifier is given of them.
    pub fn key(&self) -> OpeningKey {
        match self {
            Self::Pst(tau) => OpeningKey::Pst(tau.iter().copied().map(in_g2).collect()),
            Self::Powers(prover) => OpeningKey::Powers(prover.key().into()),
        }
    }

    /// By evaluating the column at the secrets.
    pub fn commit(&self, column: &[Fr]) -> G1Affine {
        match self {
            Self::Pst(tau) => in_g1(evaluate(column, tau)),
            Self::Powers(prover) => prover.commit(column),
        }
    }

    /// `claimed` is what the verifier takes the column to be at `point`.
    pub fn open(
        &self,
        transcript: Transcript,
        column: &[Fr],
        point: &[Fr],
        claimed: Fr,
    ) -> Opening {
        match self {
            Self::Pst(tau) => {
                let at = |i: usize, bit| {
                    evaluate(column, &[&point[..i], &[bit], &tau[i + 1..]].concat())
                };
                let quotient = |i| in_g1(at(i, Fr::ONE) - at(i, Fr::ZERO));
                Opening::Pst((0..point.len()).map(quotient).collect())
            }
            Self::Powers(prover) => {
                let (opening, _) =
                    prover.open(|sent| sent.challenges(transcript.clone()), column, point, claimed);
                Opening::Powers(opening.into())
            }
        }
    }
}

/// How much of the end of an opening is points. Whatever comes before them is scalars.
pub(crate) fn point_bytes(key: &OpeningKey) -> usize {
    match key {
        OpeningKey::Pst(_) => key.opening_bytes(),
        OpeningKey::Powers(_) => 7 * G1_BYTES,
    }
}

/// Each field of the key, changed.
pub(crate) fn changed_keys(key: &OpeningKey) -> Vec<(String, OpeningKey)> {
    let moved = |point: G2Affine| (point + G2Affine::generator()).into_affine();
    match key {
        OpeningKey::Pst(tau) => {
            let change = |i: usize| {
                let mut tau = tau.clone();
                tau[i] = moved(tau[i]);
                (format!("tau {i} moved"), OpeningKey::Pst(tau))
            };
            (0..tau.len()).map(change).collect()
        }
        OpeningKey::Powers(key) => [
            ("tau moved", Key { tau: moved(key.tau), ..**key }),
            ("tau^b moved", Key { tau_b: moved(key.tau_b), ..**key }),
            ("the stride halved", Key { stride: key.stride / 2, ..**key }),
        ]
        .into_iter()
        .filter(|(_, other)| *other != **key)
        .map(|(how, key)| (how.into(), OpeningKey::Powers(key.into())))
        .collect(),
    }
}

/// Gives it the shape of a key for twice the rows.
pub(crate) fn add_key_variable(key: &mut OpeningKey) {
    if let OpeningKey::Pst(tau) = key {
        tau.push(G2Affine::generator());
    }
}

/// Gives it the shape of an opening for twice the rows.
pub(crate) fn add_variable(opening: &mut Opening) {
    if let Opening::Pst(quotients) = opening {
        quotients.push(G1Affine::identity());
    }
}

/// A column as a multilinear polynomial. It goes on with zeros as far as need be.
pub fn evaluate(column: &[Fr], point: &[Fr]) -> Fr {
    let bind = |values: Vec<Fr>, r: &Fr| {
        values
            .chunks(2)
            .map(|pair| pair[0] + *r * (pair.get(1).unwrap_or(&Fr::ZERO) - &pair[0]))
            .collect()
    };
    point.iter().fold(column.to_vec(), bind)[0]
}

/// That multiple of the generator.
pub fn in_g1(scalar: Fr) -> G1Affine {
    (G1Affine::generator() * scalar).into_affine()
}

fn in_g2(scalar: Fr) -> G2Affine {
    (G2Affine::generator() * scalar).into_affine()
}
