//! Which layout suits a circuit. `journal/r1cs-layouts.md` has the measurements.

use rayon::prelude::*;

use super::{
    columns::{Homes, helpers},
    convert::for_each_gate,
    layout::R1csLayout,
    r1cs::{Located, R1cs},
};
use crate::Result;

/// So few rows are proved in a quarter of a second, and no saving on that is worth more gas.
const FEW_ROWS: u64 = 1 << 15;
/// Nanoseconds.
const HELPER_TERM: u64 = 900;

/// How the layout of a converted circuit is chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum R1csChoice {
    /// Whichever costs least in CPU and gas, if a proof usually has so many witnesses.
    #[allow(missing_docs, reason = "the fields are named")]
    Cheapest { witnesses: u8 },
    /// This one.
    Given(R1csLayout),
}

impl Default for R1csChoice {
    fn default() -> Self {
        Self::Cheapest { witnesses: 1 }
    }
}

/// What a pass that writes nothing learns of one layout.
pub(super) struct Survey {
    pub layout: R1csLayout,
    /// The columns that products need. Sums can go anywhere, so they are placed afterwards.
    pub homes: Homes,
    rows: u64,
    /// Terms in the MSMs of the helper columns.
    helper_terms: u64,
}

/// A tie goes to the narrower.
pub(super) fn choose(r1cs: &R1cs, order: &[Located], choice: R1csChoice) -> Result<Survey> {
    let witnesses = match choice {
        R1csChoice::Given(layout) => return Survey::of(r1cs, order, layout),
        R1csChoice::Cheapest { witnesses } => witnesses.into(),
    };
    let surveys = R1csLayout::ALL.into_par_iter().map(|layout| Survey::of(r1cs, order, layout));
    let surveys = surveys.collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>>>()?;
    Ok(surveys.into_iter().min_by_key(|it| it.cost(witnesses)).expect("there is a layout"))
}

impl Survey {
    fn of(r1cs: &R1cs, order: &[Located], layout: R1csLayout) -> Result<Self> {
        let homes = Homes::default();
        let mut survey = Self { layout, homes, rows: 0, helper_terms: 0 };
        for_each_gate(r1cs, order, layout, |_, mut gate| {
            survey.rows += 1;
            survey.helper_terms += helpers(&gate) as u64;
            if gate.is_product() {
                survey.homes.place(&mut gate);
            }
            Ok(())
        })?;
        Ok(survey)
    }

    /// No price makes gas and CPU comparable for every tenant. So the two are multiplied: a layout
    /// that takes a quarter more gas must take a fifth less CPU.
    fn cost(&self, witnesses: u64) -> u128 {
        if self.layout == R1csLayout::Plain && self.rows <= FEW_ROWS {
            return 0;
        }
        let Prices { row, gas } = Prices::of(self.layout);
        let in_all = |[shared, each]: [u64; 2]| shared + each * witnesses;
        let cpu = self.rows * in_all(row) + self.helper_terms * HELPER_TERM;
        u128::from(cpu) * u128::from(in_all(gas))
    }
}

/// What was measured of a layout: the part that a proof's witnesses share, and the part of each.
struct Prices {
    /// Nanoseconds of CPU with IFMA, apart from the helper columns.
    row: [u64; 2],
    /// Thousands, for 2^25 rows under powers of tau.
    gas: [u64; 2],
}

impl Prices {
    fn of(layout: R1csLayout) -> Self {
        match layout {
            R1csLayout::Plain => Self { row: [2500, 900], gas: [500, 29] },
            R1csLayout::Six => Self { row: [3400, 1500], gas: [605, 57] },
            R1csLayout::Bits => Self { row: [3800, 1800], gas: [614, 58] },
        }
    }
}
