//! A lane is the part of a row that holds one use of a gate. Its gates share columns, and each has
//! a selector of its own.

use shardproof_relation::Columns;

use super::custom::Kind;

/// The gates that can stand in a lane, and where their cells go.
pub(super) struct Lane {
    pub gates: Vec<Placed>,
    /// The selectors are not counted.
    pub columns: Columns,
    pub uses: usize,
}

pub(super) struct Placed {
    pub kind: usize,
    /// How many of its cells need wiring.
    pub wired: usize,
    /// For each cell of the gate, its place among the lane's wired and then local cells.
    pub places: Vec<usize>,
}

impl Lane {
    /// `is_shared` says whether a variable needs wiring. A cell that never holds such a variable
    /// takes a wired column only if another gate has already paid for it.
    pub fn new<'a>(
        kinds: impl Iterator<Item = (usize, &'a Kind)>,
        is_shared: impl Fn(u32) -> bool,
    ) -> Self {
        let (mut gates, mut fixed, mut wired, mut cells) = (Vec::new(), 0, 0, 0);
        let mut all_uses = 0;
        for (kind, Kind { uses, .. }) in kinds {
            all_uses += uses.len();
            let width = uses.width();
            let needs_wiring = |&cell: &usize| uses.iter().any(|row| is_shared(row.cells[cell]));
            let (shared, own): (Vec<_>, Vec<_>) = (0..width.cells).partition(needs_wiring);
            let mut places = vec![0; width.cells];
            shared.iter().chain(&own).enumerate().for_each(|(place, &cell)| places[cell] = place);
            (fixed, cells) = (fixed.max(width.fixed), cells.max(width.cells));
            wired = wired.max(shared.len());
            gates.push(Placed { kind, wired: shared.len(), places });
        }
        Self { gates, columns: Columns { fixed, wired, local: cells - wired }, uses: all_uses }
    }
}
