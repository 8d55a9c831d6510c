//! What a chunk replies. Each answer has one encoding, so two can be compared byte for byte.

use shardproof_verifier::encoding::{Reader, scalar_word, write_g1, write_scalar};
use shardproof_verifier::{DecodeError, Fr, G1Affine, Layout};

use crate::grid::Shape;
use crate::{Place, Query, Share};

/// A chunk's share of one step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Commitments to the [wires](Layout::wires).
    Wires(Vec<G1Affine>),
    /// The commitment to each helper column, and its sum over the chunk.
    Helper {
        /// By column.
        commitments: Vec<G1Affine>,
        /// By column.
        sums: Vec<Fr>,
    },
    /// Sums of the gates, of the other constraints and of the balance, as far as the query has them apart.
    Grid(Vec<Fr>),
    /// The rows that are left after binding, one after another.
    Table(Vec<Fr>),
    /// What one stage of the opening asks for.
    Opening(Share),
    /// The request cannot be answered.
    Refusal(Refusal),
}

/// Why a request has no other answer. A refusal is as exact as any answer, and a false one is a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Refusal {
    /// The first witness that fails, counted from 0 among the chunk's, and its lowest failing row in the circuit.
    #[error("witness {witness} does not satisfy gate {row}")]
    Unsatisfied { witness: u8, row: u64 },
    #[error("the wiring challenges make a denominator zero")]
    ZeroDenominator,
    #[error("the query is malformed or does not fit the chunk")]
    MalformedQuery,
    #[error("the shard is malformed or larger than the chunk")]
    MalformedShard,
    #[error("a slice is malformed or is not for this shard, or there are too many")]
    MalformedSlice,
    #[error("the basis is malformed or is not of the chunk's size")]
    MalformedBasis,
}

impl Answer {
    /// What it says of the key's columns, which is the same for one range in every group.
    pub fn key_columns(&self, layout: Layout) -> Vec<Fr> {
        let Self::Table(rows) = self else { return Vec::new() };
        rows.chunks(layout.width()).flat_map(|row| &row[layout.key()]).copied().collect()
    }

    /// A status byte, which is zero unless this is a refusal, and then the values in order.
    pub fn to_bytes(&self) -> Vec<u8> {
        if let Self::Refusal(refusal) = self {
            return refusal.to_bytes();
        }
        let mut out = vec![0];
        self.points().iter().for_each(|point| write_g1(&mut out, point));
        self.scalars().iter().for_each(|scalar| write_scalar(&mut out, scalar));
        out
    }

    /// Whether this is a chunk's share of an opening.
    pub fn is_opening(&self) -> bool {
        self.share().is_some()
    }

    pub(crate) fn share(&self) -> Option<&Share> {
        if let Self::Opening(share) = self { Some(share) } else { None }
    }

    pub(crate) fn points(&self) -> &[G1Affine] {
        match self {
            Self::Wires(points) | Self::Helper { commitments: points, .. } => points,
            Self::Opening(share) => &share.points,
            Self::Grid(_) | Self::Table(_) | Self::Refusal(_) => &[],
        }
    }

    pub(crate) fn scalars(&self) -> &[Fr] {
        match self {
            Self::Helper { sums: values, .. } | Self::Grid(values) | Self::Table(values) => values,
            Self::Opening(share) => &share.scalars,
            Self::Wires(_) | Self::Refusal(_) => &[],
        }
    }

    /// Accepts exactly the encodings of refusals, and of answers in the shape that `query` asks for.
    pub fn from_bytes(
        place: Place,
        layout: Layout,
        query: &Query,
        bytes: &[u8],
    ) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let answer = match reader.bytes()? {
            [0] if query.fits(place, layout) => Self::read(place, layout, query, &mut reader)?,
            [status] => Self::Refusal(Refusal::read(status, &mut reader)?),
        };
        reader.finish().map(|()| answer)
    }

    /// Whether [`Self::from_bytes`] would give an answer that is not a refusal. It is much quicker
    /// for the long answers, whose scalars need only be compared with the modulus.
    pub fn is_share(place: Place, layout: Layout, query: &Query, bytes: &[u8]) -> bool {
        let [0, rest @ ..] = bytes else { return false };
        let mut reader = Reader::new(rest);
        let scalars = match query {
            _ if !query.fits(place, layout) => return false,
            Query::Lanes { width, .. } => Shape::of_lanes(layout, *width).points(),
            Query::Rounds { width, .. } => grid_length(place, layout, *width),
            Query::Table { r, .. } => layout.width() << (place.variables() - r.len()),
            Query::Open { stage, .. } => {
                let (points, scalars) = stage.shape(place);
                if (0..points).any(|_| reader.g1().is_err()) {
                    return false;
                }
                scalars
            }
            _ => {
                return !matches!(
                    Self::from_bytes(place, layout, query, bytes),
                    Err(_) | Ok(Self::Refusal(_))
                );
            }
        };
        let words = reader.rest();
        let largest = scalar_word(&-Fr::from(1));
        words.len() == 32 * scalars
            && words.as_chunks().0.iter().all(|word| word[0] < largest[0] || *word <= largest)
    }

    fn read(
        place: Place,
        layout: Layout,
        query: &Query,
        from: &mut Reader,
    ) -> Result<Self, DecodeError> {
        let variables = place.variables();
        Ok(match query {
            Query::Wires => Self::Wires(from.list(layout.wires().len(), Reader::g1)?),
            Query::Lanes { width, .. } => {
                Self::Grid(from.list(Shape::of_lanes(layout, *width).points(), Reader::scalar)?)
            }
            Query::Helper { .. } => Self::Helper {
                commitments: from.list(layout.helpers().len(), Reader::g1)?,
                sums: from.list(layout.helpers().len(), Reader::scalar)?,
            },
            Query::Rounds { width, .. } => {
                Self::Grid(from.list(grid_length(place, layout, *width), Reader::scalar)?)
            }
            Query::Table { r, .. } => {
                Self::Table(from.list(layout.width() << (variables - r.len()), Reader::scalar)?)
            }
            Query::Open { stage, .. } => Self::Opening(stage.read_share(place, from)?),
        })
    }
}

fn grid_length(place: Place, layout: Layout, width: u8) -> usize {
    Shape { degree: layout.degree(), width: width.into() }.length(place.log_lanes() > 0)
}

impl Refusal {
    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Unsatisfied { witness, row } => [&[1, witness][..], &row.to_be_bytes()].concat(),
            Self::ZeroDenominator => vec![2],
            Self::MalformedQuery => vec![3],
            Self::MalformedShard => vec![4],
            Self::MalformedSlice => vec![5],
            Self::MalformedBasis => vec![6],
        }
    }

    fn read(status: u8, from: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match status {
            1 => Self::Unsatisfied {
                witness: u8::from_be_bytes(from.bytes()?),
                row: u64::from_be_bytes(from.bytes()?),
            },
            2 => Self::ZeroDenominator,
            3 => Self::MalformedQuery,
            4 => Self::MalformedShard,
            5 => Self::MalformedSlice,
            6 => Self::MalformedBasis,
            _ => return Err(DecodeError::Header("status")),
        })
    }
}
