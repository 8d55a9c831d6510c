//! The quintic layout with six lookups more in each row, for Noir programs. Quintic rows leave them idle.
//!
//! ```text
//! the quintic gate − Σ uᵢ·inᵢ = 0
//! carries·w₁ + Σ vᵢ·outᵢ − on·w₄ = 0
//! (tagᵢ, inᵢ, outᵢ) is in the table, if on
//! ```

use std::sync::LazyLock;

use shardproof_relation::{Columns, Definition, Expr, Relation};

use crate::R1csLayout;

/// The lookups of a row. Each has two local cells: its input, and then its output.
pub const LANES: usize = 6;
/// The number of wired cells. The first fixed columns are their coefficients in the quintic gate.
pub const WIRED: usize = 5;
/// The cell that an output is carried in from.
pub const SO_FAR: usize = 1;
/// The cell of the output.
pub const OUTPUT: usize = 4;

/// The fixed column of the quintic gate's constant.
pub const CONSTANT: usize = 13;
/// The first fixed column after the quintic layout's.
pub const ON: usize = 15;
/// The fixed column `carries`.
pub const CARRIES: usize = ON + 1;
/// From here, each lane has `u`, `v` and a tag.
pub const LANE: usize = CARRIES + 1;
/// Whether the row is an entry of a table. The first lanes' tags then are its tag, input and output.
pub const ENTRY: usize = LANE + 3 * LANES;
/// The number of fixed columns.
pub const FIXED: usize = ENTRY + 1;

/// The fixed column of a lane's tag.
pub fn tag_of(lane: usize) -> usize {
    LANE + 3 * lane + 2
}

/// That of a circuit in this layout.
pub static RELATION: LazyLock<Relation> = LazyLock::new(relation);

fn relation() -> Relation {
    let (quintic, fixed, cell) = (R1csLayout::Quintic.relation(), Expr::fixed, Expr::cell);
    let values = quintic.polynomials().evaluate(Expr::constant, fixed, cell);
    let local = |lane, side| cell(WIRED + 2 * lane + side);
    let weighted =
        |side| (0..LANES).map(|lane| fixed(LANE + 3 * lane + side) * local(lane, side)).sum();
    let mut all = Definition::new(Columns { fixed: FIXED, wired: WIRED, local: 2 * LANES });
    all.gate("sum", values.at(quintic.gates()[0].polynomial) - weighted(0));
    for gate in &quintic.gates()[1..] {
        all.gate(&gate.name, values.at(gate.polynomial));
    }
    all.gate("output", fixed(CARRIES) * cell(SO_FAR) + weighted(1) - fixed(ON) * cell(OUTPUT));
    for lane in 0..LANES {
        all.lookup("digits", fixed(ON), fixed(tag_of(lane)), [local(lane, 0), local(lane, 1)]);
    }
    all.table(fixed(ENTRY), fixed(tag_of(0)), [fixed(tag_of(1)), fixed(tag_of(2))]);
    all.finish().expect("it is within every limit")
}
