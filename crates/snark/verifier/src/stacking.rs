//! How a proof's witnesses lie in the array.
//!
//! A *slot* is one copy of the circuit's rows, and holds `width` witnesses side by side. A *group* is
//! `2^log_lanes` consecutive slots, its *lanes*, which are folded into one before the wiring is checked.

use ark_ff::{AdditiveGroup, Field};

use crate::{Fr, Layout, Relation};

/// The most witnesses in one proof.
pub const MAX_STACKED_WITNESSES: u16 = 4096;
/// A group has at most 64 lanes.
pub const MAX_LOG_LANES: u8 = 6;
/// All the slots of a key that has several are at most 2^28 rows, as the largest public setup is.
pub const MAX_LOG_ENTRIES: u8 = 28;

/// What each group adds to the addresses of the one before. Every address of a circuit is below it.
const GROUP_SPAN: u64 = 1 << 32;

/// `K`, `m` and `l`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stacking {
    /// How many the proof is about.
    pub witnesses: u16,
    /// How many lie side by side in a slot.
    pub width: u8,
    /// A group has `2^log_lanes` slots.
    pub log_lanes: u8,
}

impl Stacking {
    /// All in one slot, which is the only way under a key that has no other.
    pub fn side_by_side(layout: Layout) -> Self {
        let width = u8::try_from(layout.witnesses()).unwrap_or(0);
        Self { witnesses: width.into(), width, log_lanes: 0 }
    }

    /// The columns of such a proof. `None` unless a key with this relation and `2^log_slots` slots
    /// allows it. Beyond the key's slots, anything could be opened.
    pub fn layout(self, relation: &Relation, log_slots: u8) -> Option<Layout> {
        let fits = (1..=MAX_STACKED_WITNESSES).contains(&self.witnesses)
            && self.log_lanes <= if relation.allows_lanes() { MAX_LOG_LANES } else { 0 }
            && self.log_slots() <= log_slots
            && (log_slots > 0 || self.witnesses == self.width.into());
        relation.layout(self.width.into()).filter(|_| fits)
    }

    /// The witnesses in one group.
    pub fn group_size(self) -> usize {
        usize::from(self.width).unbounded_shl(self.log_lanes.into()).max(1)
    }

    /// `G`: the groups that hold a witness.
    pub fn groups(self) -> usize {
        usize::from(self.witnesses).div_ceil(self.group_size())
    }

    /// `g`: the variables that number the groups.
    pub fn log_groups(self) -> u8 {
        self.groups().next_power_of_two().trailing_zeros().try_into().unwrap_or(u8::MAX)
    }

    /// `l + g`: the rounds that a proof has beyond those of one slot.
    pub fn log_slots(self) -> u8 {
        self.log_lanes.saturating_add(self.log_groups())
    }

    /// A group's witnesses, lane after lane. Spare places in the last group repeat the last witness.
    pub fn members(self, group: usize) -> impl Iterator<Item = usize> + Clone {
        let last = usize::from(self.witnesses).saturating_sub(1);
        let places = group.saturating_mul(self.group_size())..;
        places.take(self.group_size()).map(move |place| place.min(last))
    }

    /// `Σ eq(point, k)` over the groups `k` that hold a witness.
    pub fn live(self, point: &[Fr]) -> Fr {
        let last = self.groups().saturating_sub(1);
        point.iter().zip(0..).fold(Fr::ONE, |live, (&u, bit)| match last.unbounded_shr(bit) & 1 {
            1 => Fr::ONE - u + u * live,
            _ => (Fr::ONE - u) * live,
        })
    }
}

/// What is added to every address in the group with this number.
pub fn address_shift(group: Fr) -> Fr {
    group * Fr::from(GROUP_SPAN)
}

/// `eq(point, 0)`.
pub fn origin(point: &[Fr]) -> Fr {
    point.iter().map(|&x| Fr::ONE - x).product()
}

/// `λ^k` for each column, times one factor for the key's columns and another for the helpers.
pub fn column_weights(layout: Layout, lambda: Fr, of_key: Fr, of_helpers: Fr) -> Vec<Fr> {
    let kinds = [(layout.key(), of_key), (layout.wires(), Fr::ONE), (layout.helpers(), of_helpers)];
    let factors = kinds.into_iter().flat_map(|(columns, factor)| columns.map(move |_| factor));
    let powers = std::iter::successors(Some(Fr::ONE), |&power| Some(power * lambda));
    factors.zip(powers).map(|(factor, power)| factor * power).collect()
}

/// `Σ a_i·b_i`.
pub fn dot(a: &[Fr], b: &[Fr]) -> Fr {
    a.iter().zip(b).fold(Fr::ZERO, |sum, (&a, &b)| sum + a * b)
}
