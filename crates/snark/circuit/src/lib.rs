//! Circuits: rows, their files and witnesses, a builder, the circom import and the generators.
//!
//! A variable's address is its index in the witness. Address 0 is circom's constant 1, which is
//! never wired, so in a cell it means "unused". Public input `i` has address `i + 1`.

mod abreast;
mod block_file;
mod builder;
mod checker;
mod circom;
mod circuit;
mod error;
pub mod gadgets;
mod gate;
pub mod generate;
mod interleaved;
mod kept;
pub mod lookup_layout;
mod pinned;
mod pinned_file;
mod row_block;
mod rows;
pub mod size;
mod unused;
mod witness;
mod writer;

pub use abreast::{Abreast, Integers};
pub use block_file::{BlockFile, BlockWriter, Format};
pub use builder::{Builder, CustomGate, Requirement, Table, Variable};
pub use checker::{Cell, Constraint, Failure, signed};
pub use circom::{
    Combination, Constraints, Conversion, Copies, Cursor, Located, R1csChoice, R1csLayout, Symbols,
    Term, for_each_quintic_row, tables,
};
pub use circuit::{Circuit, MAX_GATES};
pub use error::{Error, Result};
pub use gate::Gate;
pub use interleaved::Interleaved;
pub use kept::{KeptConstraints, held_as};
pub use pinned::Fingerprints;
pub use pinned_file::PinnedFile;
pub use rows::{Row, Rows, Width};
pub use shardproof_digest::{Digest, NotADigest};
pub use shardproof_relation::{Expr, Relation};
pub use witness::Witness;
pub use writer::CircuitWriter;
