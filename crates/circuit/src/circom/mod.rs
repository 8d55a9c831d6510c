//! circom's binary files, and the conversion of its R1CS to gates.

mod container;

pub use container::{Cursor, field_header, scalar_from_bytes, scalar_to_bytes};
