//! The columns of a proof about several witnesses of one circuit, in the order of their commitments.
//!
//! ```text
//! the key's    fixed columns | an address for each wired cell | a multiplicity for each
//! the wires    each witness's cells in turn | how often each entry of the table is read
//! the helpers  the wiring's | the table's | each witness's, one for each lookup
//! ```

use std::ops::Range;

use crate::limits::{MAX_COLUMNS, MAX_OPERATIONS, MAX_WITNESSES};
use crate::{Columns, Relation};

/// Where each column is in a row. What concerns the table is empty if there are no lookups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    columns: Columns,
    lookups: usize,
    degree: usize,
    degree_in_cells: usize,
    witnesses: usize,
}

impl Relation {
    /// `None` unless one proof can have so many witnesses.
    pub fn layout(&self, witnesses: usize) -> Option<Layout> {
        let layout = Layout { witnesses, ..self.alone() };
        let fits = (1..=MAX_WITNESSES).contains(&witnesses)
            && layout.width() <= MAX_COLUMNS
            && witnesses * self.polynomials().nodes().len() <= MAX_OPERATIONS;
        fits.then_some(layout)
    }

    /// The layout for one witness, which every relation has.
    pub fn alone(&self) -> Layout {
        let (columns, lookups, degree) = (self.columns(), self.lookups().len(), self.degree());
        Layout { columns, lookups, degree, degree_in_cells: self.degree_in_cells(), witnesses: 1 }
    }

    /// The layouts for one witness, two, and so on.
    pub fn layouts(&self) -> impl Iterator<Item = Layout> {
        (1..).map_while(|witnesses| self.layout(witnesses))
    }
}

impl Layout {
    /// How many lie side by side. At least one.
    pub fn witnesses(&self) -> usize {
        self.witnesses
    }

    /// The relation's [degree](Relation::degree).
    pub fn degree(&self) -> usize {
        self.degree
    }

    /// The relation's [degree in the cells](Relation::degree_in_cells).
    pub fn degree_in_cells(&self) -> usize {
        self.degree_in_cells
    }

    /// A round's polynomial has one degree more, for `eq`, and is sent as its values at `0..nodes`.
    pub fn nodes(&self) -> usize {
        self.degree + 2
    }

    /// How many columns there are.
    pub fn width(&self) -> usize {
        self.helpers().end
    }

    /// The columns whose commitments are in the key.
    pub fn key(&self) -> Range<usize> {
        0..self.mults().end
    }

    /// The relation's own fixed columns.
    pub fn fixed(&self) -> Range<usize> {
        0..self.columns.fixed
    }

    /// The address of each wired cell's variable.
    pub fn addresses(&self) -> Range<usize> {
        after(self.fixed(), self.columns.wired)
    }

    /// Each wired cell's signed multiplicity.
    pub fn mults(&self) -> Range<usize> {
        after(self.addresses(), self.columns.wired)
    }

    /// The columns that are committed before any challenge.
    pub fn wires(&self) -> Range<usize> {
        self.key().end..self.counts().end
    }

    /// One witness's cells.
    pub fn cells(&self, witness: usize) -> Range<usize> {
        nth(self.key(), witness, self.columns.cells())
    }

    /// The column that says how often all the witnesses read each entry of the table.
    pub fn counts(&self) -> Range<usize> {
        after(self.cells(self.witnesses - 1), self.lookups.min(1))
    }

    /// The columns that are committed after the wires.
    pub fn helpers(&self) -> Range<usize> {
        self.wires().end..self.lookup_helpers(self.witnesses - 1).end
    }

    /// One for each of the [groups](Self::groups).
    pub fn wiring_helpers(&self) -> Range<usize> {
        after(self.wires(), self.groups().count())
    }

    /// The helper of the table.
    pub fn table_helpers(&self) -> Range<usize> {
        after(self.wiring_helpers(), self.lookups.min(1))
    }

    /// One witness's helper for each lookup.
    pub fn lookup_helpers(&self, witness: usize) -> Range<usize> {
        nth(self.table_helpers(), witness, self.lookups)
    }

    /// The wired cells that share a helper: as many as the degree allows.
    pub fn groups(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let (wired, size) = (self.columns.wired, self.degree - 1);
        (0..wired).step_by(size).map(move |first| first..wired.min(first + size))
    }
}

fn after(earlier: Range<usize>, count: usize) -> Range<usize> {
    nth(earlier, 0, count)
}

fn nth(earlier: Range<usize>, index: usize, count: usize) -> Range<usize> {
    earlier.end + index * count..earlier.end + (index + 1) * count
}
