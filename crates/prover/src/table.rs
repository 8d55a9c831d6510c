//! The sum-check's table, once it has shrunk enough to be worth keeping.

use shardproof_verifier::Fr;

use crate::rows::{Bound, PADDING, Row, Rows};

/// The most variables that one pass binds. With more, the last passes could not fill a vector.
const BOUND_AT_ONCE: usize = 3;

/// Rows, followed by as much padding as the cube needs.
#[derive(Clone)]
pub(crate) struct Table(pub Vec<Row>);

impl Table {
    /// `rows` with the lowest variables bound to `point`.
    pub fn bound(rows: &impl Rows, point: &[Fr]) -> Self {
        let (first, rest) = point.split_at(point.len().min(BOUND_AT_ONCE));
        let mut table = Self(Bound::new(rows, first).to_vec());
        table.bind(rest);
        table
    }

    /// Binds the lowest variables.
    pub fn bind(&mut self, point: &[Fr]) {
        for part in point.chunks(BOUND_AT_ONCE) {
            self.0 = Bound::new(&self.0[..], part).to_vec();
        }
    }

    /// The first `count` rows.
    pub fn rows(&self, count: usize) -> Vec<Row> {
        (0..count).map(|index| *self.0.get(index).unwrap_or(&PADDING)).collect()
    }
}
