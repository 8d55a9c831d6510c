//! A proof's barriers as plain data, so that whoever schedules them need know none by name.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CutKey, InputKind, Schedule, Scheme, Step};

/// How many rounds of the sum-check a message carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grouping {
    /// The least work, and the most barriers.
    One,
    Several,
}

/// All that a [`Plan`] follows from. Store this, and rebuild the plan without the key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub scheme: Scheme,
    pub log_chunk: u8,
    pub schedule: Schedule,
}

/// The barriers of one attempt, in order. The first is asked before any challenge is drawn, so it
/// can run while the witness is still arriving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    outline: Outline,
    barriers: Vec<BarrierPlan>,
}

/// What one barrier asks of each chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BarrierPlan {
    /// The name of its step, for people to read. Several barriers may share one.
    pub name: &'static str,
    pub reads: &'static [InputKind],
    /// A guess at the time for one chunk on one core, with the chunk's state in hand.
    pub cost: Duration,
    /// Otherwise it is field work only.
    pub has_msm: bool,
    /// Whether a later query depends on its answers. If not, a lie is repaired without a rerun.
    pub feeds_challenge: bool,
}

/// The inputs that some work on one chunk reads, and the memory that it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footprint {
    pub reads: &'static [InputKind],
    /// An input is held as bytes, decoded, and in a replay once more as evidence.
    copies: u64,
    /// Columns of 32 bytes a row, and the working space of an MSM.
    working_bytes: u64,
}

impl Footprint {
    /// Deriving a chunk's wires and binding them.
    pub(crate) fn evaluation(log_chunk: u8) -> Self {
        Self { reads: InputKind::OF_CHUNK, copies: 2, working_bytes: 192 << log_chunk }
    }

    /// Answering requests that read these inputs, and writing evidence.
    pub(crate) fn replay(log_chunk: u8, reads: &'static [InputKind]) -> Self {
        Self { reads, copies: 3, working_bytes: 512 << log_chunk }
    }

    /// `input_bytes` is the size of all that it reads.
    pub fn memory_bytes(&self, input_bytes: u64) -> u64 {
        self.copies * input_bytes + self.working_bytes
    }
}

impl Plan {
    pub fn new(key: &CutKey, grouping: Grouping) -> Self {
        let schedule = match grouping {
            Grouping::One => Schedule::single(key.log_chunk),
            Grouping::Several => Schedule::few_barriers(key.log_chunk),
        };
        Self::with_schedule(key, schedule)
    }

    /// The schedule must [fit](Schedule::fits) the key's chunks.
    pub fn with_schedule(key: &CutKey, schedule: Schedule) -> Self {
        Outline { scheme: key.scheme(), log_chunk: key.log_chunk, schedule }.into()
    }

    pub fn outline(&self) -> &Outline {
        &self.outline
    }

    pub fn barriers(&self) -> &[BarrierPlan] {
        &self.barriers
    }

    /// What it takes to replay every barrier of one chunk.
    pub fn replay(&self) -> Footprint {
        Footprint::replay(self.outline.log_chunk, InputKind::ALL)
    }
}

impl From<Outline> for Plan {
    fn from(outline: Outline) -> Self {
        let barrier = |(step, bound): (Step, usize)| {
            let nanoseconds_a_row: u64 = match step {
                Step::Wires => 3000,
                Step::Helper | Step::Open => 1200,
                Step::Rounds => 400 >> bound.min(8),
                Step::Table => 2,
                Step::Fold => 100,
            };
            BarrierPlan {
                name: step.name(),
                reads: step.reads(),
                cost: Duration::from_nanos(nanoseconds_a_row << outline.log_chunk),
                has_msm: step.has_msm(),
                feeds_challenge: step != Step::Open,
            }
        };
        Self { barriers: outline.schedule.steps(outline.scheme).map(barrier).collect(), outline }
    }
}
