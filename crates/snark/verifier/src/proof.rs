//! The prover's messages, in the order in which they are sent.

use crate::encoding::{G1_BYTES, Reader, SCALAR_BYTES, integer_word, write_g1, write_scalar};
use crate::opening::{Opening, OpeningKey};
use crate::{DecodeError, Fr, G1Affine, Layout, Stacking, VerifyingKey};

/// A proof that nobody has checked yet; [`crate::verify`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// There is one exactly if the key has several slots.
    pub header: Option<Stacking>,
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
    /// The length of a proof for this key. `None` unless the key allows the stacking.
    pub fn encoded_len(key: &VerifyingKey, stacking: Stacking) -> Option<usize> {
        let layout = stacking.layout(&key.relation, key.log_slots)?;
        let parts = [
            (if key.log_slots == 0 { 0 } else { 3 }, SCALAR_BYTES),
            (layout.wires().len(), G1_BYTES),
            (layout.helpers().len(), G1_BYTES),
            (layout.nodes().saturating_mul(rounds(key, stacking)), SCALAR_BYTES),
            (layout.width(), SCALAR_BYTES),
        ];
        let bytes = parts.into_iter().map(|(count, each)| count.saturating_mul(each));
        Some(bytes.fold(key.opening.opening_bytes(), usize::saturating_add))
    }

    /// How many witnesses it is about, or zero unless it has the key's shape.
    pub fn witnesses(&self, key: &VerifyingKey) -> usize {
        self.shape(key).map_or(0, |(stacking, _)| stacking.witnesses.into())
    }

    /// How its witnesses lie, and its columns. `None` unless the key allows that, and every length fits.
    pub fn shape(&self, key: &VerifyingKey) -> Option<(Stacking, Layout)> {
        let stacking = match (self.header, &key.opening, key.log_slots) {
            (Some(header), OpeningKey::Powers(_), 1..) => header,
            (None, _, 0) => Stacking::side_by_side(
                key.relation.layouts().find(|layout| layout.width() == self.evals.len())?,
            ),
            _ => return None,
        };
        let layout = stacking.layout(&key.relation, key.log_slots)?;
        let fits = [key.fixed.len(), self.wires.len(), self.helpers.len(), self.rounds.len()]
            == [
                layout.key().len(),
                layout.wires().len(),
                layout.helpers().len(),
                rounds(key, stacking),
            ]
            && self.rounds.iter().all(|round| round.len() == layout.nodes())
            && key.opening.fits(key.log_rows, &self.opening);
        fits.then_some((stacking, layout))
    }

    /// The proof's one encoding. It is a contract's calldata as it stands.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = self.header.map(header_bytes).unwrap_or_default();
        self.wires.iter().chain(&self.helpers).for_each(|point| write_g1(&mut out, point));
        let scalars = self.rounds.iter().flatten().chain(&self.evals);
        scalars.for_each(|scalar| write_scalar(&mut out, scalar));
        self.opening.write(&mut out);
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes for a proof of the key's shape. Without a
    /// header, the length gives the number of witnesses.
    pub fn from_bytes(key: &VerifyingKey, bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let header = match (key.log_slots > 0).then(|| read_header(key, &mut reader)) {
            Some(Err(DecodeError::Truncated)) => return Err(DecodeError::ProofLength(bytes.len())),
            header => header.transpose()?,
        };
        let fits = |&stacking: &Stacking| Self::encoded_len(key, stacking) == Some(bytes.len());
        let stacking = match header {
            Some(_) => header.filter(fits),
            None => key.relation.layouts().map(Stacking::side_by_side).find(fits),
        };
        let layout = (stacking.and_then(|it| it.layout(&key.relation, key.log_slots)))
            .ok_or(DecodeError::ProofLength(bytes.len()))?;
        let count = rounds(key, header.unwrap_or(Stacking::side_by_side(layout)));
        let round = |reader: &mut Reader| reader.list(layout.nodes(), Reader::scalar);
        Ok(Self {
            header,
            wires: reader.list(layout.wires().len(), Reader::g1)?,
            helpers: reader.list(layout.helpers().len(), Reader::g1)?,
            rounds: reader.list(count, round)?,
            evals: reader.list(layout.width(), Reader::scalar)?,
            opening: key.opening.read_opening(&mut reader)?,
        })
    }
}

/// `N = l + n + g`.
fn rounds(key: &VerifyingKey, stacking: Stacking) -> usize {
    key.log_rows.saturating_add(stacking.log_slots()).into()
}

pub(crate) fn header_bytes(Stacking { witnesses, width, log_lanes }: Stacking) -> Vec<u8> {
    [witnesses.into(), width.into(), log_lanes.into()].map(integer_word).concat()
}

fn read_header(key: &VerifyingKey, from: &mut Reader) -> Result<Stacking, DecodeError> {
    let header = Stacking {
        witnesses: from.integer("number of witnesses", u16::MAX)?,
        width: from.integer("width", u8::MAX)?,
        log_lanes: from.integer("number of lanes", u8::MAX)?,
    };
    let layout = header.layout(&key.relation, key.log_slots);
    layout.and(Some(header)).ok_or(DecodeError::Header("number of witnesses or of lanes"))
}
