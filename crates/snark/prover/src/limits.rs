//! How much one request may ask, whatever its key. `docs/chunks.md` has the bounds that follow.

use shardproof_relation::Layout;

use crate::grid::Shape;

/// The most rounds that one query may ask for: a grid grows at least fivefold with each.
pub const MAX_WIDTH: u8 = 4;
/// A table that is sent has at most `2^MAX_LOG_TABLE` rows.
pub const MAX_LOG_TABLE: u8 = 8;
/// A chunk's rows in all its lanes, without padding, times the columns of its layout.
pub const MAX_CHUNK_VALUES: u64 = 1 << 28;
/// The table's rows, times the length of its entries. The slicer may hold as much.
pub(crate) const MAX_TABLE_VALUES: u64 = 1 << 23;

const MAX_GRID_POINTS: usize = 1000;
/// The columns of all the rows that make one term of a grid.
const MAX_GROUP_VALUES: usize = 1 << 15;
/// The scalars of a table that is sent.
const MAX_SENT_VALUES: usize = 1 << 13;
/// Sizes of chunk are chosen with rows of fewer than twice so many columns in mind.
const USUAL_WIDTH: usize = 32;

/// The most rounds in one grid. It is at least 2.
pub(crate) fn max_width(layout: Layout) -> u8 {
    let fits = |&width: &u8| {
        Shape { degree: layout.degree(), width: width.into() }.points() <= MAX_GRID_POINTS
            && layout.width() << width <= MAX_GROUP_VALUES
    };
    (1..=MAX_WIDTH).take_while(fits).count() as u8
}

/// The most rounds in one grid over lanes. It is at least 3.
pub(crate) fn max_lanes_width(layout: Layout) -> u8 {
    let fits = |&width: &u8| Shape::of_lanes(layout, width).points() <= MAX_GRID_POINTS;
    (1..=MAX_WIDTH).take_while(fits).count() as u8
}

/// The most variables that a table which is sent may have.
pub(crate) fn max_log_table(layout: Layout) -> u8 {
    MAX_LOG_TABLE.min((MAX_SENT_VALUES / layout.width()).ilog2() as u8)
}

/// Whether a chunk may have so many rows.
pub(crate) fn holds(layout: Layout, rows: u64) -> bool {
    rows <= max_rows(layout)
}

pub(crate) fn max_rows(layout: Layout) -> u64 {
    MAX_CHUNK_VALUES / layout.width() as u64
}

/// The size of chunk that is about as much work with this layout as `2^log_chunk` narrow rows are.
pub fn narrowed(log_chunk: u8, layout: Layout) -> u8 {
    log_chunk.saturating_sub((layout.width() / USUAL_WIDTH).checked_ilog2().unwrap_or(0) as u8)
}
