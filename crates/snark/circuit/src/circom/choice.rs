//! Which layout suits a circuit. `journal/r1cs-layouts.md` has the measurements.
//!
//! A choice decides a verifying key. So the prices below stay as they are, however the prover changes.

use std::cell::Cell;

use rayon::prelude::*;

use super::{
    Constraints, Located,
    columns::{Homes, helpers},
    convert::{for_each_gate, write_rows},
    layout::R1csLayout,
    order::for_locality,
    quintic,
    r1cs::R1cs,
};
use crate::{Circuit, MAX_GATES, Result, pinned::Pinned};

/// So few rows are proved in a quarter of a second, and no saving on that is worth more gas.
const FEW_ROWS: u64 = 1 << 15;
/// Nanoseconds.
const HELPER_TERM: u64 = 900;

/// How the layout of a converted circuit is chosen, if a proof usually has so many `witnesses`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named")]
pub enum R1csChoice {
    /// Whichever costs least in CPU and gas.
    Cheapest { witnesses: u8 },
    /// The same among [`R1csLayout::ROW_BY_ROW`], which is how circuits were registered before there
    /// was another.
    CheapestRowByRow { witnesses: u8 },
    /// Whichever takes the least CPU.
    LeastCpu { witnesses: u8 },
    /// Whichever takes the least gas.
    LeastGas { witnesses: u8 },
    /// This one.
    Given(R1csLayout),
}

impl Default for R1csChoice {
    fn default() -> Self {
        Self::Cheapest { witnesses: 1 }
    }
}

/// How a .r1cs file is converted.
#[derive(Clone, Copy)]
pub struct Conversion<'a> {
    /// What its layout is chosen for.
    pub choice: R1csChoice,
    /// What the setup serves. A layout with more rows is chosen only if all have more.
    pub most_rows: u64,
    /// Is told, now and then, how many of how many constraints have been written in a layout.
    pub progress: &'a (dyn Fn(R1csLayout, u64, u64) + Sync),
}

impl From<R1csChoice> for Conversion<'_> {
    fn from(choice: R1csChoice) -> Self {
        Self { choice, most_rows: MAX_GATES, progress: &|_, _, _| () }
    }
}

/// What a circuit comes to in one layout.
#[derive(Clone, Copy)]
struct Size {
    layout: R1csLayout,
    rows: u64,
    /// Terms in the MSMs of the helper columns.
    helper_terms: u64,
}

/// The least is the best: the setup that a layout needs if ours is too small, its cost, and itself.
type Rank = (u64, u128, R1csLayout);

impl Conversion<'_> {
    /// Memory grows with the threads. [`Circuit::opening_bytes`] is for at most so many.
    pub const PRICED_THREADS: usize = 8;

    pub(crate) fn run(self, bytes: &[u8]) -> Result<Circuit> {
        self.convert(&R1cs::parse(bytes)?)
    }

    pub(crate) fn run_pinned(self, pinned: &Pinned) -> Result<Circuit> {
        self.convert(&R1cs::parse_with(pinned.file(), Some(pinned))?)
    }

    /// Converts constraints into a temporary file (in `TMPDIR`).
    pub fn convert(self, r1cs: &dyn Constraints) -> Result<Circuit> {
        let order = &for_locality(r1cs)?;
        let (layouts, quintic) = match &self.choice {
            R1csChoice::Given(R1csLayout::Quintic) => {
                return quintic::convert(r1cs, order, self.progress);
            }
            R1csChoice::Given(layout) => (std::slice::from_ref(layout), None),
            R1csChoice::CheapestRowByRow { .. } => (&R1csLayout::ROW_BY_ROW[..], None),
            _ if self.plain_is_unbeatable(r1cs, order)? => (&[R1csLayout::Plain][..], None),
            // Only converting shows its size. A file that it refuses may still suit the others.
            _ => match quintic::convert(r1cs, order, self.progress) {
                Err(crate::Error::Malformed(_)) => (&R1csLayout::ROW_BY_ROW[..], None),
                converted => (&R1csLayout::ROW_BY_ROW[..], Some(converted?)),
            },
        };
        let size = |rows| Size { layout: R1csLayout::Quintic, rows, helper_terms: rows };
        let to_beat = quintic.as_ref().map(|circuit| self.rank(size(circuit.gates())));
        let surveys = layouts.par_iter().map(|&layout| self.survey(r1cs, order, layout, to_beat));
        let surveys = surveys.collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>>>()?;
        let (best, homes) = surveys.into_iter().min_by_key(|it| it.0).expect("there is a layout");
        match quintic.filter(|_| to_beat < Some(best)) {
            Some(circuit) => Ok(circuit),
            None => write_rows(r1cs, order, best.2, homes, self.progress),
        }
    }

    fn plain_is_unbeatable(&self, r1cs: &dyn Constraints, order: &[Located]) -> Result<bool> {
        let free = (0, 0, R1csLayout::Plain);
        Ok(self.survey(r1cs, order, R1csLayout::Plain, Some(free))?.0 == free)
    }

    /// A pass that writes nothing, and that stops once the layout has lost. It also finds the columns
    /// that products need. Sums can go anywhere, so they are placed afterwards.
    fn survey(
        &self,
        r1cs: &dyn Constraints,
        order: &[Located],
        layout: R1csLayout,
        to_beat: Option<Rank>,
    ) -> Result<(Rank, Homes)> {
        let (size, mut homes) =
            (Cell::new(Size { layout, rows: 0, helper_terms: 0 }), Homes::default());
        let may_win = |_: &_| to_beat.is_none_or(|other| self.rank(size.get()) <= other);
        for_each_gate(r1cs, order.iter().copied().take_while(may_win), layout, |_, mut gate| {
            let helper_terms = size.get().helper_terms + helpers(&gate) as u64;
            size.set(Size { layout, rows: size.get().rows + 1, helper_terms });
            if gate.is_product() {
                homes.place(&mut gate);
            }
            Ok(())
        })?;
        Ok((self.rank(size.get()), homes))
    }

    /// It never falls as rows are added.
    ///
    /// No price makes gas and CPU comparable for every tenant. So the two are multiplied: a layout
    /// that takes a quarter more gas must take a fifth less CPU.
    fn rank(&self, Size { layout, rows, helper_terms }: Size) -> Rank {
        let prices = Prices::of(layout);
        let in_all = |[shared, each]: [u64; 2], witnesses| shared + each * u64::from(witnesses);
        let cpu = |count| u128::from(rows * in_all(prices.row, count) + helper_terms * HELPER_TERM);
        let gas = |count| u128::from(in_all(prices.gas, count));
        let cost = match self.choice {
            R1csChoice::Cheapest { witnesses } | R1csChoice::CheapestRowByRow { witnesses } => {
                let is_free = layout == R1csLayout::Plain && rows <= FEW_ROWS;
                if is_free { 0 } else { cpu(witnesses) * gas(witnesses) }
            }
            R1csChoice::LeastCpu { witnesses } => cpu(witnesses),
            R1csChoice::LeastGas { .. } if layout == R1csLayout::Plain => 0,
            R1csChoice::LeastGas { witnesses } => gas(witnesses),
            R1csChoice::Given(_) => 0,
        };
        (if rows > self.most_rows { rows.next_power_of_two() } else { 0 }, cost, layout)
    }
}

/// What was measured of a layout: the part that a proof's witnesses share, and the part of each.
struct Prices {
    /// Nanoseconds of CPU with IFMA, apart from the helper columns.
    row: [u64; 2],
    /// Thousands, for 2^25 plain rows under powers of tau.
    gas: [u64; 2],
}

impl Prices {
    fn of(layout: R1csLayout) -> Self {
        match layout {
            R1csLayout::Plain => Self { row: [2500, 900], gas: [500, 29] },
            R1csLayout::Six => Self { row: [3400, 1500], gas: [605, 57] },
            R1csLayout::Bits => Self { row: [3800, 1800], gas: [614, 58] },
            R1csLayout::Quintic => Self { row: [3500, 2600], gas: [628, 52] },
        }
    }
}
