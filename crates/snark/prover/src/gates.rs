//! Running a shard's gates over one witness's values, to derive some and check the rest.

use std::ops::{Add, Mul, Sub};

use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::{Kernel, Packed, Pass};
use shardproof_verifier::Fr;

use crate::Shard;
use crate::derivation::MINUS_ONE;
use crate::program::{Machine, Program};
use crate::rows::{Rows, WitnessRows};
use crate::symbolic::Graph;

/// How many patterns have their programs at once. A hostile shard may have one for each row.
const KEPT_PROGRAMS: usize = 64;

/// Computes the derived variables whose positions are `unknown`. Then every gate must hold, and the
/// error is the first row where one does not.
pub(crate) fn run(
    shard: &Shard,
    values: &mut [Fr],
    unknown: impl Fn(usize) -> bool,
) -> Result<(), u32> {
    let gates = shard.relation.gates().len();
    let (mut deriving, mut checked) = (Vec::new(), Vec::new());
    for row in 0..shard.rows() {
        let computed = shard.derived(row).filter(|&position| unknown(position)).count();
        deriving.extend((computed > 0).then_some(row as u32));
        checked.extend((computed < gates).then_some(row as u32));
    }
    derive(shard, &deriving, values, unknown);

    let graph = Graph::default();
    let (row, polynomials) = graph.row(&shard.relation);
    let gates: Vec<_> = shard.relation.gates().iter().map(|g| polynomials[g.polynomial]).collect();
    let (rows, program) =
        (WitnessRows { shard, values, rows: &checked }, graph.compile(&row, &gates));
    Kernel::current().run(FirstFailure(&rows, &program)).map_or(Ok(()), |at| Err(checked[at]))
}

/// Goes through `rows` in order. A row reads what the one before it wrote, as often as not, so this
/// is scalar code.
pub(crate) fn derive(
    shard: &Shard,
    rows: &[u32],
    values: &mut [Fr],
    unknown: impl Fn(usize) -> bool,
) {
    let mut kept: Vec<Option<(usize, Machine<Mostly>)>> =
        (0..KEPT_PROGRAMS).map(|_| None).collect();
    let mut inputs = vec![Mostly(Fr::ZERO); shard.columns.fixed + shard.columns.cells()];
    for row in rows.iter().map(|&row| row as usize) {
        let pattern = shard.derives[row] as usize;
        let slot = &mut kept[pattern % KEPT_PROGRAMS];
        slot.take_if(|(known, _)| *known != pattern);
        let (_, machine) = slot.get_or_insert_with(|| {
            let program = shard.solutions.program(&shard.relation, &shard.patterns[pattern]);
            (pattern, Machine::new(&program, Mostly))
        });
        let (fixed, cells) = inputs.split_at_mut(shard.columns.fixed);
        fixed.iter_mut().zip(shard.fixed(row)).for_each(|(input, value)| input.0 = *value);
        cells
            .iter_mut()
            .zip(shard.cells(row))
            .for_each(|(input, &at)| input.0 = values[at as usize]);
        machine.run(&inputs);
        for (output, position) in shard.derived(row).enumerate().filter(|(_, at)| unknown(*at)) {
            values[position] = machine.output(output, &inputs).0;
        }
    }
}

/// The first of the rows on which an output of the program is not zero.
struct FirstFailure<'a>(&'a WitnessRows<'a>, &'a Program);

impl Pass for FirstFailure<'_> {
    type Output = Option<usize>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Option<usize> {
        let Self(rows, program) = self;
        let (mut machine, mut row) =
            (Machine::new(program, P::splat), vec![P::zero(); rows.width()]);
        for first in (0..rows.count()).step_by(P::LANES) {
            rows.load(first, 1, &mut row);
            machine.run(&row);
            let mut holding = u32::MAX;
            for output in 0..program.outputs.len() {
                holding &= machine.output(output, &row).zeros();
            }
            if (holding.trailing_ones() as usize) < P::LANES {
                return Some(first + holding.trailing_ones() as usize);
            }
        }
        None
    }
}

/// A scalar that is mostly 0, 1 or -1, as selectors and bits are. A comparison costs less than a
/// multiplication.
#[derive(Clone, Copy)]
struct Mostly(Fr);

impl Mostly {
    #[inline(always)]
    fn times_unit(self, other: Self) -> Option<Self> {
        match self.0 {
            value if value == Fr::ZERO => Some(self),
            value if value == Fr::ONE => Some(other),
            value if value == MINUS_ONE => Some(Self(-other.0)),
            _ => None,
        }
    }
}

impl Add for Mostly {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Mostly {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Mul for Mostly {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.times_unit(other)
            .or_else(|| other.times_unit(self))
            .unwrap_or_else(|| Self(self.0 * other.0))
    }
}
