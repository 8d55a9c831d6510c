//! The prover's messages, in the order in which they are sent.

use crate::encoding::{G1_BYTES, Reader, SCALAR_BYTES, write_g1, write_scalar};
use crate::opening::Opening;
use crate::{DecodeError, Fr, G1Affine, Layout, VerifyingKey};

/// A proof that nobody has checked yet; [`crate::verify`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// Commitments to the [wires](Layout::wires).
    pub wires: Vec<G1Affine>,
    /// Commitments to the [helpers](Layout::helpers).
    pub helpers: Vec<G1Affine>,
    /// Each round's polynomial, as its values at the [nodes](Layout::nodes).
    pub rounds: Vec<Vec<Fr>>,
    /// Every column at the sum-check's point.
    pub evals: Vec<Fr>,
    /// Ties those values to the commitments.
    pub opening: Opening,
}

impl Proof {
    /// The length of a proof for this key, with one of its layouts.
    pub fn encoded_len(key: &VerifyingKey, layout: Layout) -> usize {
        let parts = [
            (layout.wires().len(), G1_BYTES),
            (layout.helpers().len(), G1_BYTES),
            (layout.nodes().saturating_mul(key.log_rows.into()), SCALAR_BYTES),
            (layout.width(), SCALAR_BYTES),
        ];
        let bytes = parts.into_iter().map(|(count, each)| count.saturating_mul(each));
        bytes.fold(key.opening.opening_bytes(), usize::saturating_add)
    }

    /// Its columns, and so how many witnesses it is about. `None` unless it has the key's shape.
    pub fn layout(&self, key: &VerifyingKey) -> Option<Layout> {
        let layout = key.relation.layouts().find(|layout| layout.width() == self.evals.len())?;
        let fits = [key.fixed.len(), self.wires.len(), self.helpers.len(), self.rounds.len()]
            == [
                layout.key().len(),
                layout.wires().len(),
                layout.helpers().len(),
                key.log_rows.into(),
            ]
            && self.rounds.iter().all(|round| round.len() == layout.nodes())
            && key.opening.fits(key.log_rows, &self.opening);
        fits.then_some(layout)
    }

    /// The proof's one encoding. It has no header, so it is a contract's calldata as it stands.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.wires.iter().chain(&self.helpers).for_each(|point| write_g1(&mut out, point));
        let scalars = self.rounds.iter().flatten().chain(&self.evals);
        scalars.for_each(|scalar| write_scalar(&mut out, scalar));
        self.opening.write(&mut out);
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes for a proof of the key's shape. The length
    /// gives the number of witnesses.
    pub fn from_bytes(key: &VerifyingKey, bytes: &[u8]) -> Result<Self, DecodeError> {
        let layout = (key.relation.layouts())
            .find(|&layout| Self::encoded_len(key, layout) == bytes.len())
            .ok_or(DecodeError::ProofLength(bytes.len()))?;
        let mut reader = Reader::new(bytes);
        let round = |reader: &mut Reader| reader.list(layout.nodes(), Reader::scalar);
        Ok(Self {
            wires: reader.list(layout.wires().len(), Reader::g1)?,
            helpers: reader.list(layout.helpers().len(), Reader::g1)?,
            rounds: reader.list(key.log_rows.into(), round)?,
            evals: reader.list(layout.width(), Reader::scalar)?,
            opening: key.opening.read_opening(&mut reader)?,
        })
    }
}
