//! Which layout suits a circuit. `journal/r1cs-layouts.md` has the measurements.

use rayon::prelude::*;

use super::{
    convert::for_each_gate,
    layout::R1csLayout,
    r1cs::{Located, R1cs},
};
use crate::Result;

/// So few rows are proved in a quarter of a second, and no saving on that is worth more gas.
const FEW_ROWS: u64 = 1 << 15;

/// Found by counting the rows of each. A tie goes to the narrower.
pub(super) fn cheapest(r1cs: &R1cs, order: &[Located]) -> Result<R1csLayout> {
    let cost = |layout| {
        let mut rows = 0;
        for_each_gate(r1cs, order, layout, |_, _| {
            rows += 1;
            Ok(())
        })?;
        let is_small = layout == R1csLayout::Plain && rows <= FEW_ROWS;
        Ok((if is_small { 0 } else { rows * price_of_a_row(layout) }, layout))
    };
    let costs: Vec<Result<_>> = R1csLayout::ALL.into_par_iter().map(cost).collect();
    let least = costs.into_iter().collect::<Result<Vec<_>>>()?.into_iter().min();
    Ok(least.expect("there is a layout").1)
}

/// The microseconds of CPU that were measured, and for a wider row 15% more, for its proof's gas.
fn price_of_a_row(layout: R1csLayout) -> u64 {
    match layout {
        R1csLayout::Plain => 8,
        R1csLayout::Six => 13,
    }
}
