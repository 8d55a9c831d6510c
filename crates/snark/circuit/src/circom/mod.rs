//! circom's binary files, and the conversion of its R1CS to gates.

mod bits;
mod check;
mod choice;
mod columns;
mod constraints;
mod container;
mod convert;
mod copies;
mod layout;
mod order;
mod quintic;
mod r1cs;
mod symbols;

pub use choice::{Conversion, R1csChoice};
pub use constraints::{Combination, Constraints, Located, Term};
pub use container::{Cursor, field_header, number_from_bytes, scalar_from_bytes, scalar_to_bytes};
pub use convert::conversion_bytes;
pub use copies::Copies;
pub use layout::R1csLayout;
pub use quintic::{for_each_quintic_row, tables};
pub use r1cs::MAGIC as R1CS_MAGIC;
pub use symbols::Symbols;
