//! The verifier's side of a commitment scheme. The rest of the verifier mixes its columns into one,
//! and asks here whether that column has the claimed value at a point.

pub mod powers;
pub mod pst;

use ark_bn254::{Bn254, G1Projective};
use ark_ec::pairing::Pairing;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Zero};

use crate::encoding::{G1_BYTES, Reader, SCALAR_BYTES, write_g1, write_g2};
use crate::{DecodeError, Fr, G1Affine, G2Affine, Transcript};

/// What a verifier needs of the setup. It is the last part of a key, and names the scheme.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OpeningKey {
    /// `τ_i·G2` for each variable, lowest first.
    Pst(Vec<G2Affine>),
    /// Two powers of tau.
    Powers(Box<powers::Key>),
}

/// The last part of a proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Opening {
    /// One quotient commitment a variable, lowest first.
    Pst(Vec<G1Affine>),
    /// Seven points and six scalars, for any size.
    Powers(Box<powers::Opening>),
}

impl OpeningKey {
    /// Appends its one encoding.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Pst(tau) => tau.iter().for_each(|point| write_g2(out, point)),
            Self::Powers(key) => key.write(out),
        }
    }

    /// Accepts exactly what [`Self::write`] writes for columns of `2^log_rows` rows.
    pub fn read(from: &mut Reader, log_rows: u8) -> Result<Self, DecodeError> {
        if from.rest().starts_with(&powers::TAG) {
            from.bytes::<SCALAR_BYTES>()?;
            return Ok(Self::Powers(powers::Key::read(from, log_rows)?.into()));
        }
        from.list(log_rows.into(), Reader::g2).map(Self::Pst)
    }

    /// The length of an opening under this key.
    pub fn opening_bytes(&self) -> usize {
        match self {
            Self::Pst(tau) => G1_BYTES.saturating_mul(tau.len()),
            Self::Powers(_) => powers::OPENING_BYTES,
        }
    }

    /// Accepts exactly what [`Opening::write`] writes for an opening under this key.
    pub fn read_opening(&self, from: &mut Reader) -> Result<Opening, DecodeError> {
        match self {
            Self::Pst(tau) => from.list(tau.len(), Reader::g1).map(Opening::Pst),
            Self::Powers(_) => Ok(Opening::Powers(powers::Opening::read(from)?.into())),
        }
    }

    /// Whether the key and the opening are of one scheme, and for columns of `2^log_rows` rows.
    pub fn fits(&self, log_rows: u8, opening: &Opening) -> bool {
        match (self, opening) {
            (Self::Pst(tau), Opening::Pst(quotients)) => {
                [tau.len(), quotients.len()] == [usize::from(log_rows); 2]
            }
            (Self::Powers(key), Opening::Powers(_)) => key.stride <= log_rows,
            _ => false,
        }
    }

    /// Whether `opening` shows that the column behind `commitment` is `value` at `point`.
    /// The transcript must have absorbed everything that those three follow from.
    pub fn opens(
        &self,
        transcript: Transcript,
        commitment: G1Affine,
        value: Fr,
        point: &[Fr],
        opening: &Opening,
    ) -> bool {
        match (self, opening) {
            (Self::Pst(tau), Opening::Pst(quotients)) => {
                pst::opens(tau, commitment, value, G1Affine::generator(), point, quotients)
            }
            (Self::Powers(key), Opening::Powers(opening)) => {
                key.holds(commitment, value, point, opening, &opening.challenges(transcript))
            }
            _ => false,
        }
    }

    /// The Solidity that checks this scheme's openings, and the name of its contract.
    pub(crate) fn solidity(&self) -> (String, &'static str) {
        let (own, name) = match self {
            Self::Pst(_) => (include_str!("../../contracts/Pst.sol"), "Pst"),
            Self::Powers(_) => (include_str!("../../contracts/Powers.sol"), "Powers"),
        };
        let shared = [
            include_str!("../../contracts/Curve.sol"),
            include_str!("../../contracts/Openings.sol"),
        ];
        (shared.into_iter().chain([own]).map(crate::solidity::body).collect(), name)
    }
}

impl Opening {
    /// Appends its one encoding.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Pst(quotients) => quotients.iter().for_each(|point| write_g1(out, point)),
            Self::Powers(opening) => opening.write(out),
        }
    }
}

/// `Σ λ^k·values_k`.
pub fn mix_values(values: &[Fr], lambda: Fr) -> Fr {
    values.iter().rfold(Fr::ZERO, |sum, &value| sum * lambda + value)
}

/// `Σ λ^k·commitments_k`: the commitment to the columns mixed as in [`mix_values`].
pub fn mix_commitments(commitments: &[G1Affine], lambda: Fr) -> G1Affine {
    commitments.iter().rfold(G1Projective::ZERO, |sum, &point| sum * lambda + point).into_affine()
}

/// Whether `e(left, G2) = Π e(point, secret)`, over the pairs of `right`.
pub fn balances(left: G1Projective, right: impl IntoIterator<Item = (G1Affine, G2Affine)>) -> bool {
    let pairs = right.into_iter().chain([(-left.into_affine(), G2Affine::generator())]);
    let (g1, g2): (Vec<_>, Vec<_>) = pairs.unzip();
    Bn254::final_exponentiation(Bn254::multi_miller_loop(g1, g2)).is_some_and(|gt| gt.is_zero())
}
