//! What a chunk is asked. A query carries every challenge that its answer depends on, so anybody
//! can answer it without having seen the steps before.

use std::fmt;

use serde::{Deserialize, Serialize};
use shardproof_verifier::encoding::{Reader, write_scalar};
use shardproof_verifier::{DecodeError, Fr, Layout, MAX_LOG_ROWS, Wiring};

use crate::limits::{max_log_table, max_width};
use crate::{InputKind, Place, Refusal, Stage};

/// One step's question. `r` is the sum-check's point so far, lowest variable first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "the fields are the challenges of docs/protocol.md")]
pub enum Query {
    /// Commit to the witnesses' cells, and to the counts of their lookups.
    Wires,
    /// Commit to the helper columns, and sum each.
    Helper { wiring: Wiring },
    /// The next `width` rounds of the sum-check, as one grid.
    Rounds { wiring: Wiring, alpha: Fr, z: Vec<Fr>, r: Vec<Fr>, width: u8 },
    /// All columns bound at `r`: the evaluations, when `r` binds the whole chunk.
    Table { wiring: Wiring, r: Vec<Fr> },
    /// One stage of opening the columns, mixed by powers of `lambda`, at `r`.
    Open { wiring: Wiring, r: Vec<Fr>, lambda: Fr, stage: Stage },
}

/// The kind of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named after its query or stage")]
pub enum Step {
    Wires,
    Helper,
    Rounds,
    Table,
    Fold,
    Open,
}

impl Step {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Wires => "wires",
            Self::Helper => "helper",
            Self::Rounds => "rounds",
            Self::Table => "table",
            Self::Fold => "fold",
            Self::Open => "open",
        }
    }

    pub(crate) fn has_msm(self) -> bool {
        !matches!(self, Self::Rounds | Self::Table | Self::Fold)
    }

    pub(crate) fn reads(self) -> &'static [InputKind] {
        if self.has_msm() { InputKind::ALL } else { InputKind::OF_CHUNK }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl Query {
    /// Its kind.
    pub fn step(&self) -> Step {
        match self {
            Self::Wires => Step::Wires,
            Self::Helper { .. } => Step::Helper,
            Self::Rounds { .. } => Step::Rounds,
            Self::Table { .. } => Step::Table,
            Self::Open { stage, .. } => stage.step(),
        }
    }

    /// Its kind, and for rounds how many variables are bound before them.
    pub(crate) fn step_and_bound(&self) -> (Step, usize) {
        (self.step(), if let Self::Rounds { r, .. } = self { r.len() } else { 0 })
    }

    /// The name of its step, as in the [`Plan`](crate::Plan).
    pub fn name(&self) -> &'static str {
        self.step().name()
    }

    /// Whether the answer takes an MSM. The other steps are field work only.
    pub fn has_msm(&self) -> bool {
        self.step().has_msm()
    }

    /// The kinds of input that the answer depends on.
    pub fn reads(&self) -> &'static [InputKind] {
        self.step().reads()
    }

    /// Whether the lengths suit a chunk at `place`. A query that does not fit is refused.
    pub fn fits(&self, place: Place, layout: Layout) -> bool {
        let variables = usize::from(place.log_chunk);
        place.exists()
            && match self {
                Self::Wires | Self::Helper { .. } => true,
                Self::Rounds { z, r, width, .. } => {
                    z.len() == usize::from(place.log_rows)
                        && (1..=max_width(layout)).contains(width)
                        && r.len() + usize::from(*width) <= variables
                }
                Self::Table { r, .. } => {
                    (r.len()..=r.len() + usize::from(max_log_table(layout))).contains(&variables)
                }
                Self::Open { r, .. } => r.len() == variables,
            }
    }

    /// The query's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (tag, wiring, scalar, points): (u8, _, _, &[&Vec<Fr>]) = match self {
            Self::Wires => (0, None, None, &[]),
            Self::Helper { wiring } => (1, Some(wiring), None, &[]),
            Self::Rounds { wiring, alpha, z, r, .. } => (2, Some(wiring), Some(alpha), &[z, r]),
            Self::Table { wiring, r } => (3, Some(wiring), None, &[r]),
            Self::Open { wiring, r, lambda, .. } => (4, Some(wiring), Some(lambda), &[r]),
        };
        let mut out = vec![tag];
        let scalars =
            wiring.into_iter().flat_map(|wiring| [&wiring.beta, &wiring.gamma, &wiring.delta]);
        scalars.chain(scalar).for_each(|scalar| write_scalar(&mut out, scalar));
        for point in points {
            out.push(point.len().try_into().unwrap_or(u8::MAX));
            point.iter().for_each(|coordinate| write_scalar(&mut out, coordinate));
        }
        match self {
            Self::Rounds { width, .. } => out.push(*width),
            Self::Open { stage, .. } => stage.write(&mut out),
            _ => {}
        }
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        let mut reader = Reader::new(bytes);
        let query = Self::read(&mut reader).and_then(|query| reader.finish().map(|()| query));
        query.map_err(|_| Refusal::MalformedQuery)
    }

    // Fields are read in the order in which they are named here.
    fn read(from: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match from.bytes()? {
            [0] => Self::Wires,
            [1] => Self::Helper { wiring: read_wiring(from)? },
            [2] => Self::Rounds {
                wiring: read_wiring(from)?,
                alpha: from.scalar()?,
                z: read_point(from)?,
                r: read_point(from)?,
                width: u8::from_be_bytes(from.bytes()?),
            },
            [3] => Self::Table { wiring: read_wiring(from)?, r: read_point(from)? },
            [4] => Self::Open {
                wiring: read_wiring(from)?,
                lambda: from.scalar()?,
                r: read_point(from)?,
                stage: Stage::read(from)?,
            },
            _ => return Err(DecodeError::Header("step")),
        })
    }
}

fn read_wiring(from: &mut Reader) -> Result<Wiring, DecodeError> {
    Ok(Wiring { beta: from.scalar()?, gamma: from.scalar()?, delta: from.scalar()? })
}

fn read_point(from: &mut Reader) -> Result<Vec<Fr>, DecodeError> {
    match from.bytes()? {
        [length @ 0..=MAX_LOG_ROWS] => from.list(length.into(), Reader::scalar),
        _ => Err(DecodeError::Header("number of coordinates")),
    }
}
