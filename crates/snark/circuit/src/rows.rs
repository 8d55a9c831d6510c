//! The rows of a circuit in memory, for a relation of any width.

use ark_bn254::Fr;
use shardproof_relation::Columns;

/// A row's fixed values, and the address of the variable in each of its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    /// Its values in the fixed columns.
    pub fixed: &'a [Fr],
    /// The wired cells, then the local ones. Address 0 marks an unused cell.
    pub cells: &'a [u32],
}

/// A run of rows of one width.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    width: Width,
    len: usize,
    fixed: Vec<Fr>,
    cells: Vec<u32>,
}

/// How many fixed values and cells a row has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Width {
    /// The number of fixed columns.
    pub fixed: usize,
    /// The number of columns that the witness fills.
    pub cells: usize,
}

impl Row<'_> {
    /// How many values of each kind it has.
    pub fn width(&self) -> Width {
        Width { fixed: self.fixed.len(), cells: self.cells.len() }
    }
}

impl From<Columns> for Width {
    fn from(columns: Columns) -> Self {
        Self { fixed: columns.fixed, cells: columns.cells() }
    }
}

impl Rows {
    /// None yet, with room for so many.
    pub fn with_capacity(width: Width, rows: usize) -> Self {
        let fixed = Vec::with_capacity(rows * width.fixed);
        Self { width, len: 0, fixed, cells: Vec::with_capacity(rows * width.cells) }
    }

    pub(crate) fn from_parts(width: Width, len: usize, fixed: Vec<Fr>, cells: Vec<u32>) -> Self {
        assert_eq!((fixed.len(), cells.len()), (len * width.fixed, len * width.cells));
        Self { width, len, fixed, cells }
    }

    /// That of every row.
    pub fn width(&self) -> Width {
        self.width
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// # Panics
    /// If the row has another width.
    pub fn push(&mut self, row: Row) {
        assert_eq!(row.width(), self.width);
        self.fixed.extend_from_slice(row.fixed);
        self.cells.extend_from_slice(row.cells);
        self.len += 1;
    }

    /// Panics past the last row.
    pub fn row(&self, at: usize) -> Row<'_> {
        let Width { fixed, cells } = self.width;
        Row { fixed: &self.fixed[at * fixed..][..fixed], cells: &self.cells[at * cells..][..cells] }
    }

    /// Every row, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Row<'_>> + DoubleEndedIterator + Clone {
        (0..self.len).map(|at| self.row(at))
    }

    /// Every fixed value, row after row.
    pub fn fixed(&self) -> &[Fr] {
        &self.fixed
    }

    /// Every cell, row after row.
    pub fn cells(&self) -> &[u32] {
        &self.cells
    }
}
