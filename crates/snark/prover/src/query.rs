//! What a chunk is asked. A query carries every challenge that its answer depends on, so anybody
//! can answer it without having seen the steps before.

use std::fmt;

use serde::{Deserialize, Serialize};
use shardproof_verifier::encoding::{Reader, write_scalar};
use shardproof_verifier::{DecodeError, Fr, GateChallenges, Layout, MAX_LOG_ROWS, Wiring};

use crate::limits::{max_lanes_width, max_log_table, max_width};
use crate::schedule::Planned;
use crate::{InputKind, Place, Refusal, Stage};

/// One step's question. `r` is the sum-check's point so far, lowest variable first.
/// It starts with `rho`, the coordinates of the lanes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "the fields are the challenges of docs/protocol.md")]
pub enum Query {
    /// Commit to the witnesses' cells, and to the counts of their lookups.
    Wires,
    /// The next `width` rounds over the lanes, as one grid.
    Lanes { delta: Fr, gates: GateChallenges, rho: Vec<Fr>, width: u8 },
    /// Commit to the helper columns of the lanes folded at `rho`, and sum each.
    Helper { wiring: Wiring, rho: Vec<Fr> },
    /// The next `width` rounds of the sum-check, as one grid. It has `gates` if there are lanes.
    Rounds {
        wiring: Wiring,
        alpha: Fr,
        z: Vec<Fr>,
        r: Vec<Fr>,
        width: u8,
        gates: Option<GateChallenges>,
    },
    /// All columns bound at `r`: the evaluations, when `r` binds the whole chunk.
    Table { wiring: Wiring, r: Vec<Fr> },
    /// One stage of opening the columns, mixed by powers of `lambda`, at `r`.
    Open { wiring: Wiring, r: Vec<Fr>, lambda: Fr, stage: Stage },
}

/// The kind of a query. Records store its position, so a new one goes last. The numbers give the
/// order in a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named after its query or stage")]
pub enum Step {
    Wires = 0,
    Helper = 2,
    Rounds = 3,
    Table = 4,
    Fold = 5,
    Open = 6,
    Lanes = 1,
}

impl Step {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Wires => "wires",
            Self::Lanes => "lanes",
            Self::Helper => "helper",
            Self::Rounds => "rounds",
            Self::Table => "table",
            Self::Fold => "fold",
            Self::Open => "open",
        }
    }

    pub(crate) fn has_msm(self) -> bool {
        !matches!(self, Self::Lanes | Self::Rounds | Self::Table | Self::Fold)
    }

    pub(crate) fn is_heavy(self, log_lanes: u8) -> bool {
        // The helpers are those of one folded lane.
        self.has_msm() && (self != Self::Helper || log_lanes < 3)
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
            Self::Lanes { .. } => Step::Lanes,
            Self::Helper { .. } => Step::Helper,
            Self::Rounds { .. } => Step::Rounds,
            Self::Table { .. } => Step::Table,
            Self::Open { stage, .. } => stage.step(),
        }
    }

    /// What its place in a plan and its cost depend on.
    pub(crate) fn planned(&self) -> Planned {
        match self {
            Self::Lanes { rho: r, width, .. } | Self::Rounds { r, width, .. } => {
                Planned { step: self.step(), bound: r.len(), width: *width }
            }
            _ => self.step().into(),
        }
    }

    /// The name of its step, as in the [`Plan`](crate::Plan).
    pub fn name(&self) -> &'static str {
        self.step().name()
    }

    /// Whether the answer commits to the helpers.
    pub fn fixes_helpers(&self) -> bool {
        matches!(self, Self::Helper { .. })
    }

    /// Whether the answer has [values of the key's columns](crate::Answer::key_columns).
    pub fn shows_the_key(&self) -> bool {
        matches!(self, Self::Table { .. })
    }

    /// Whether the answer takes an MSM. The other steps are field work only.
    pub fn has_msm(&self) -> bool {
        self.step().has_msm()
    }

    /// Whether it takes an MSM over a large part of a chunk with `2^log_lanes` lanes. Workers let other
    /// steps go first.
    pub fn is_heavy(&self, log_lanes: u8) -> bool {
        self.step().is_heavy(log_lanes)
    }

    /// The kinds of input that the answer depends on.
    pub fn reads(&self) -> &'static [InputKind] {
        self.step().reads()
    }

    /// Whether the lengths suit a chunk at `place`. A query that does not fit is refused.
    pub fn fits(&self, place: Place, layout: Layout) -> bool {
        let (lanes, variables) = (usize::from(place.log_lanes()), place.variables());
        let is_whole =
            |gates: &GateChallenges| lanes > 0 && gates.y.len() == lanes + place.later_rounds();
        place.exists()
            && match self {
                Self::Wires => true,
                Self::Lanes { gates, rho, width, .. } => {
                    is_whole(gates)
                        && (1..=max_lanes_width(layout)).contains(width)
                        && rho.len() + usize::from(*width) <= lanes
                }
                Self::Helper { rho, .. } => rho.len() == lanes,
                Self::Rounds { z, r, width, gates, .. } => {
                    z.len() == place.later_rounds()
                        && gates.as_ref().map_or(lanes == 0, is_whole)
                        && (1..=max_width(layout)).contains(width)
                        && r.len() >= lanes
                        && r.len() + usize::from(*width) <= variables
                }
                Self::Table { r, .. } => {
                    (lanes..=variables).contains(&r.len())
                        && variables - r.len() <= max_log_table(layout).into()
                }
                Self::Open { r, .. } => r.len() == variables,
            }
    }

    /// The query's one encoding. What only a proof with lanes has comes last, and else takes no bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let out = &mut bytes;
        match self {
            Self::Wires => out.push(0),
            Self::Helper { wiring, rho } => {
                write_start(out, 1, wiring);
                if !rho.is_empty() {
                    write_point(out, rho);
                }
            }
            Self::Rounds { wiring, alpha, z, r, width, gates } => {
                write_start(out, 2, wiring);
                write_scalar(out, alpha);
                write_point(out, z);
                write_point(out, r);
                out.push(*width);
                gates.iter().for_each(|gates| write_gates(out, gates));
            }
            Self::Table { wiring, r } => {
                write_start(out, 3, wiring);
                write_point(out, r);
            }
            Self::Open { wiring, r, lambda, stage } => {
                write_start(out, 4, wiring);
                write_scalar(out, lambda);
                write_point(out, r);
                stage.write(out);
            }
            Self::Lanes { delta, gates, rho, width } => {
                out.push(5);
                write_scalar(out, delta);
                write_gates(out, gates);
                write_point(out, rho);
                out.push(*width);
            }
        }
        bytes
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
            [1] => Self::Helper {
                wiring: read_wiring(from)?,
                // A point of no coordinates is left over, and so refused.
                rho: if matches!(from.rest(), [] | [0, ..]) {
                    Vec::new()
                } else {
                    read_point(from)?
                },
            },
            [2] => Self::Rounds {
                wiring: read_wiring(from)?,
                alpha: from.scalar()?,
                z: read_point(from)?,
                r: read_point(from)?,
                width: u8::from_be_bytes(from.bytes()?),
                gates: if from.rest().is_empty() { None } else { Some(read_gates(from)?) },
            },
            [3] => Self::Table { wiring: read_wiring(from)?, r: read_point(from)? },
            [4] => Self::Open {
                wiring: read_wiring(from)?,
                lambda: from.scalar()?,
                r: read_point(from)?,
                stage: Stage::read(from)?,
            },
            [5] => Self::Lanes {
                delta: from.scalar()?,
                gates: read_gates(from)?,
                rho: read_point(from)?,
                width: u8::from_be_bytes(from.bytes()?),
            },
            _ => return Err(DecodeError::Header("step")),
        })
    }
}

fn write_start(out: &mut Vec<u8>, tag: u8, Wiring { beta, gamma, delta }: &Wiring) {
    out.push(tag);
    [beta, gamma, delta].into_iter().for_each(|scalar| write_scalar(out, scalar));
}

fn write_point(out: &mut Vec<u8>, point: &[Fr]) {
    out.push(point.len().try_into().unwrap_or(u8::MAX));
    point.iter().for_each(|coordinate| write_scalar(out, coordinate));
}

fn write_gates(out: &mut Vec<u8>, GateChallenges { theta, y }: &GateChallenges) {
    write_scalar(out, theta);
    write_point(out, y);
}

fn read_gates(from: &mut Reader) -> Result<GateChallenges, DecodeError> {
    Ok(GateChallenges { theta: from.scalar()?, y: read_point(from)? })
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
