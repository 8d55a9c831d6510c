//! What a chunk is asked at each barrier of an opening, and its answer.

use ark_bn254::G1Projective;
use ark_ec::CurveGroup;
use shardproof_verifier::encoding::{Reader, write_scalar};
use shardproof_verifier::{DecodeError, Fr, G1Affine};

use super::basis::Extra;
use super::powers::{self, Layout};
use super::{Basis, pst};
use crate::{Place, Refusal, Step};

/// One barrier of an opening, with the challenges that are its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// PST: commit to one quotient for each of the chunk's variables.
    Quotients,
    /// Powers of tau: bind the variables that number the chunk's blocks.
    Fold,
    /// Powers of tau: divide each block by `Y − ξ`.
    #[allow(missing_docs, reason = "the fields are named")]
    Divide { xi: Fr },
}

/// A chunk's part of one barrier of an opening.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Share {
    /// Commitments, as many as the stage asks for.
    pub points: Vec<G1Affine>,
    /// Values, as many as the stage asks for.
    pub scalars: Vec<Fr>,
}

impl Share {
    /// The sums of the points at each position, of at least one share.
    pub(super) fn add_points(shares: &[&Self]) -> Vec<G1Affine> {
        let sum = |index| shares.iter().map(|share| share.points[index]).sum();
        G1Projective::normalize_batch(&(0..shares[0].points.len()).map(sum).collect::<Vec<_>>())
    }
}

impl Stage {
    /// The step that it counts as, in plans and receipts.
    pub fn step(&self) -> Step {
        match self {
            Self::Fold => Step::Fold,
            Self::Quotients | Self::Divide { .. } => Step::Open,
        }
    }

    /// It ends a query, and PST's one stage takes no bytes.
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Quotients => {}
            Self::Fold => out.push(1),
            Self::Divide { xi } => {
                out.push(2);
                write_scalar(out, xi);
            }
        }
    }

    pub(crate) fn read(from: &mut Reader) -> Result<Self, DecodeError> {
        match from.bytes() {
            Err(_) => Ok(Self::Quotients),
            Ok([1]) => Ok(Self::Fold),
            Ok([2]) => Ok(Self::Divide { xi: from.scalar()? }),
            Ok(_) => Err(DecodeError::Header("stage")),
        }
    }

    /// How many points and scalars a share has, at a place that exists.
    pub(crate) fn shape(&self, place: Place) -> (usize, usize) {
        match self {
            Self::Quotients => (place.log_chunk.into(), 0),
            Self::Fold => (0, 1 << Layout::of(place).log_width()),
            Self::Divide { .. } => (1, 1 << (Layout::of(place).log_blocks() + place.log_lanes())),
        }
    }

    pub(crate) fn read_share(&self, place: Place, from: &mut Reader) -> Result<Share, DecodeError> {
        let (points, scalars) = self.shape(place);
        let points = from.list(points, Reader::g1)?;
        Ok(Share { points, scalars: from.list(scalars, Reader::scalar)? })
    }

    /// The share of a chunk whose `column` is to be opened at its own `point`.
    /// The column continues with zeros. It has every lane for a division, and else they are folded.
    pub fn answer(
        &self,
        place: Place,
        column: Vec<Fr>,
        point: &[Fr],
        basis: Option<&Basis>,
    ) -> Result<Share, Refusal> {
        match (self, basis.map(|basis| (basis.rows(), &basis.extra))) {
            (Self::Quotients, Some((_, Extra::Pst(bases)))) => {
                Ok(Share { points: pst::quotients(column, point, bases), scalars: Vec::new() })
            }
            (Self::Fold, _) => Ok(powers::fold(Layout::of(place), &column, point)),
            (Self::Divide { xi }, Some((rows, Extra::Powers(block)))) => {
                Ok(powers::divide(Layout::of(place), column, *xi, block.as_ref().unwrap_or(rows)))
            }
            _ => Err(Refusal::MalformedBasis),
        }
    }
}
