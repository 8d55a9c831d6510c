//! The chunks of one batch, and how the prover stacks its witnesses.

use shardproof_relation::limits::MAX_WITNESSES;
use shardproof_verifier::{Layout, Relation, Stacking, VerifyingKey};

use crate::{Place, Stack, monomials};

/// With 4, a witness takes 0.4 of the CPU that it does with 0.
const MOST_LOG_LANES: u8 = 4;
/// What a group costs apart from its lanes, in lanes.
const GROUP_COST: usize = 2;

/// How the prover stacks so many witnesses, if a key with `2^log_slots` slots has room for them.
///
/// A verifier takes any stacking, but a statement must have one proof. So the choice depends on the
/// verifying key and the count alone: the least width, since columns cost gas, and then the lanes
/// that take the least CPU.
pub fn choose_stacking(relation: &Relation, log_slots: u8, witnesses: usize) -> Option<Stacking> {
    let width = u8::try_from(witnesses.div_ceil(1 << log_slots)).ok()?;
    let witnesses = u16::try_from(witnesses).ok()?;
    (0..=most_log_lanes(relation, log_slots, width.into()))
        .map(|log_lanes| Stacking { witnesses, width, log_lanes })
        .filter(|stacking| stacking.layout(relation, log_slots).is_some())
        .min_by_key(|stacking| stacking.groups() * ((1 << stacking.log_lanes) + GROUP_COST))
}

/// The most that [`choose_stacking`] gives a batch of this width.
pub(crate) fn most_log_lanes(relation: &Relation, log_slots: u8, width: usize) -> u8 {
    let room = (MAX_WITNESSES / width.max(1)).checked_ilog2().unwrap_or(0) as u8;
    let most = [room, log_slots, MOST_LOG_LANES].into_iter().fold(u8::MAX, u8::min);
    if most > 0 && monomials::count(relation).is_some() { most } else { 0 }
}

/// The chunks of one proof that hold gates. The others answer zero to everything, and are never asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Array {
    first: Place,
    ranges: u32,
    stacking: Stacking,
    layout: Layout,
}

impl Array {
    /// The key must allow the stacking. The first `ranges` of the cut hold gates.
    pub(crate) fn new(key: &VerifyingKey, log_chunk: u8, ranges: u32, stacking: Stacking) -> Self {
        let VerifyingKey { log_rows, log_slots, .. } = *key;
        let (log_lanes, log_groups) = (stacking.log_lanes, stacking.log_groups());
        let stack = (log_slots > 0).then_some(Stack { log_slots, log_lanes, log_groups, ranges });
        let layout = (stacking.layout(&key.relation, log_slots))
            .expect("a batch's witnesses are counted when it is accepted");
        Self { first: Place { log_rows, log_chunk, chunk: 0, stack }, ranges, stacking, layout }
    }

    /// How many there are: each range, for each group.
    pub fn chunks(&self) -> u32 {
        self.ranges * self.stacking.groups() as u32
    }

    /// How many each group has.
    pub fn ranges(&self) -> u32 {
        self.ranges
    }

    /// Where that chunk lies.
    pub fn place(&self, chunk: u32) -> Place {
        Place { chunk, ..self.first }
    }

    /// The witnesses whose slices that chunk reads, in order. Spare places repeat the last.
    pub fn witnesses(&self, chunk: u32) -> impl Iterator<Item = usize> + Clone + use<> {
        self.stacking.members(self.place(chunk).group() as usize)
    }

    /// How the witnesses lie.
    pub fn stacking(&self) -> Stacking {
        self.stacking
    }

    /// The columns of the proof, which give its answers their shapes.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// Whether the proof uses more than one slot.
    pub fn is_stacked(&self) -> bool {
        self.stacking.log_slots() > 0
    }
}
