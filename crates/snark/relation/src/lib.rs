//! What every row of a circuit must satisfy, as data.
//!
//! A row has *fixed* columns, which the circuit sets, and *cells*, which a witness fills. A *wired*
//! cell may share its variable with any other wired cell; a *local* one is seen by its row alone, and
//! costs less. A *gate* is a polynomial in one row that must be zero. A *lookup* is a tuple of such
//! polynomials that must be an entry of the table, which is made of fixed columns.
//!
//! ```
//! use shardproof_relation::{Columns, Definition, Expr};
//!
//! let (on, x, y) = (Expr::fixed(0), Expr::cell(0), Expr::cell(1));
//! let mut cube = Definition::new(Columns { fixed: 1, wired: 2, local: 0 });
//! cube.gate("cube", on * (y - x.pow(3)));
//! assert_eq!(cube.finish().unwrap().degree(), 4);
//! ```

#![forbid(unsafe_code)]
mod argument;
mod codec;
mod definition;
mod expr;
mod layout;
pub mod limits;
mod polynomials;
mod relation;

pub use argument::{Argument, Wiring, mix};
pub use ark_bn254::Fr;
pub use definition::Definition;
pub use expr::Expr;
pub use layout::Layout;
pub use polynomials::{Node, NodeId, Polynomials, Ring, Values};
pub use relation::{Columns, Entry, Gate, InvalidRelation, Lookup, Relation};
