//! The order in which constraints become rows.
//!
//! circom writes all linear constraints after all the others, so in the file's order most wires
//! would be in two distant chunks, and would have to travel. But it numbers the wires of a component
//! together. So constraints are sorted by their highest wire, which also lets a chunk be sliced as
//! soon as the start of a witness has arrived.

use rayon::prelude::*;

use super::{Constraints, Located};
use crate::Result;

/// So few constraints fill about one chunk, within which the order does not matter. They keep the file's.
const FEW_CONSTRAINTS: usize = 1 << 12;

pub(super) fn for_locality(r1cs: &dyn Constraints) -> Result<Vec<Located>> {
    let mut constraints = r1cs.locate()?;
    if constraints.len() > FEW_CONSTRAINTS {
        constraints.par_sort_unstable_by_key(|it| (it.highest_wire, it.number));
    }
    Ok(constraints)
}
