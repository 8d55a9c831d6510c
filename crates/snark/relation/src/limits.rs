//! How large a relation may be. A key may be hostile, and these bound what it can ask of a row.

/// Fixed columns.
pub const MAX_FIXED: usize = 256;
/// Wired cells in a row.
pub const MAX_WIRED: usize = 64;
/// Wired and local cells in a row.
pub const MAX_CELLS: usize = 512;
/// Gates.
pub const MAX_GATES: usize = 1024;
/// Lookups in a row.
pub const MAX_LOOKUPS: usize = 32;
/// The length of a table's entries, the tag included.
pub const MAX_TUPLE: usize = 16;
/// Distinct columns, constants, sums and products in all the polynomials together.
pub const MAX_NODES: usize = 1 << 14;
/// The degree of a gate in a row's columns, fixed ones included. A lookup's inputs have one less.
pub const MAX_DEGREE: usize = 9;
/// The bytes of a name, all printable ASCII.
pub const MAX_NAME: usize = 64;

/// Witnesses side by side in one proof, each with columns of its own.
pub const MAX_WITNESSES: usize = 64;
/// All the columns of one proof. With more than about 120 cells a row, it limits the witnesses.
pub const MAX_COLUMNS: usize = 1 << 13;
/// The relation's nodes, times the witnesses of one proof.
pub const MAX_OPERATIONS: usize = 1 << 17;
