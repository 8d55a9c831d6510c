//! What a chunk is asked at each barrier of an opening, and its answer.

use ark_bn254::G1Projective;
use ark_ec::CurveGroup;
use shardproof_verifier::encoding::Reader;
use shardproof_verifier::{DecodeError, Fr, G1Affine};

use super::basis::Extra;
use super::{Basis, pst};
use crate::{Place, Refusal, Step};

/// One barrier of an opening, with the challenges that are its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// PST: commit to one quotient for each of the chunk's variables.
    Quotients,
}

/// A chunk's part of one barrier of an opening.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Share {
    pub points: Vec<G1Affine>,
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
    pub fn step(&self) -> Step {
        match self {
            Self::Quotients => Step::Open,
        }
    }

    /// Whether a chunk at `place`, which exists, can be asked this.
    pub(crate) fn fits(&self, _place: Place) -> bool {
        true
    }

    /// It ends a query, and PST's one stage takes no bytes.
    pub(crate) fn write(&self, _out: &mut Vec<u8>) {}

    pub(crate) fn read(_from: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self::Quotients)
    }

    /// How many points and scalars a share has, at a place that this fits.
    pub(super) fn shape(&self, place: Place) -> (usize, usize) {
        match self {
            Self::Quotients => (place.log_chunk.into(), 0),
        }
    }

    pub(crate) fn read_share(&self, place: Place, from: &mut Reader) -> Result<Share, DecodeError> {
        let (points, scalars) = self.shape(place);
        let points = from.list(points, Reader::g1)?;
        Ok(Share { points, scalars: from.list(scalars, Reader::scalar)? })
    }

    /// The share of a chunk that this fits, whose `column` is to be opened at its own `point`.
    /// The column continues with zeros.
    pub fn answer(
        &self,
        _place: Place,
        column: Vec<Fr>,
        point: &[Fr],
        basis: Option<&Basis>,
    ) -> Result<Share, Refusal> {
        match (self, basis.map(|basis| &basis.extra)) {
            (Self::Quotients, Some(Extra::Pst(bases))) => {
                Ok(Share { points: pst::quotients(column, point, bases), scalars: Vec::new() })
            }
            _ => Err(Refusal::MalformedBasis),
        }
    }
}
