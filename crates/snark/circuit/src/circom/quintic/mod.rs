//! R1CS to rows of five cells, which at degree 6 all share one helper column:
//!
//! ```text
//! Σ qᵢ·wᵢ + Σ_{i<4} pᵢ·wᵢ⁵ + m₀·w₀w₁ + m₁·w₀w₂ + m₂·w₁w₂ + m₃·w₀w₁w₂ + constant = 0
//! s·wᵢ·(wᵢ − 1) = 0     for i < 3
//! ```
//!
//! Each window of constraints becomes a system of equations, which is simplified and cut into rows.
//! The passes are heuristics. Soundness rests on [`check`](super::check), which follows their every
//! move, and on [`windows`]. `journal/quintic-rows.md` explains them.
//!
//! **The output is frozen.** A verifying key follows from it, so a better heuristic is a new layout.

mod chains;
mod differences;
mod factors;
mod polynomial;
mod seating;
mod spans;
mod substitution;
mod system;
pub mod tables;
mod windows;
mod words;

use rayon::prelude::*;
use shardproof_relation::{Columns, Definition, Expr, Relation};

use super::{Constraints, Located, r1cs::R1cs};
use crate::{
    Circuit, CircuitWriter, Conversion, KeptConstraints, R1csLayout, Result, Row, Rows,
    error::malformed,
};
use windows::{Window, Windows};

const CELLS: usize = 5;
/// The first so many cells have fifth powers, and the first so many products and bit checks.
const POWER_CELLS: usize = 4;
const PRODUCT_CELLS: usize = 3;

// The fixed columns after `q`.
const POWERS: usize = CELLS;
const PRODUCTS: usize = POWERS + POWER_CELLS;
const CONSTANT: usize = PRODUCTS + 4;
const CHECKS_BITS: usize = CONSTANT + 1;
const FIXED: usize = CHECKS_BITS + 1;

/// The most memory that a window takes for each of its terms.
const BYTES_A_TERM: u64 = 400;

pub(super) fn relation() -> Relation {
    let (w, m) = (Expr::cell, |i| Expr::fixed(PRODUCTS + i));
    let q = |i: usize| match i < POWER_CELLS {
        true => Expr::fixed(i) + Expr::fixed(POWERS + i) * ((w(i) * w(i)) * (w(i) * w(i))),
        false => Expr::fixed(i),
    };
    let gate = w(0) * (q(0) + w(1) * (m(0) + m(3) * w(2)) + m(1) * w(2))
        + w(1) * (q(1) + m(2) * w(2))
        + (2..CELLS).map(|i| w(i) * q(i)).sum()
        + Expr::fixed(CONSTANT);
    let mut definition = Definition::new(Columns { fixed: FIXED, wired: CELLS, local: 0 });
    definition.gate("r1cs", gate);
    for i in 0..PRODUCT_CELLS {
        definition
            .gate(format!("bit in cell {i}"), Expr::fixed(CHECKS_BITS) * (w(i) * w(i) - w(i)));
    }
    definition.finish().expect("it is within every limit")
}

/// The most memory that [`convert`] takes on [`Conversion::PRICED_THREADS`].
pub(super) fn most_bytes(r1cs: &R1cs, file_bytes: u64) -> u64 {
    let terms = file_bytes / 36 + u64::from(r1cs.constraints);
    let at_once = terms.min((Conversion::PRICED_THREADS * windows::MAX_TERMS) as u64);
    4 * u64::from(r1cs.wires) + BYTES_A_TERM * at_once
}

pub(super) fn convert(
    r1cs: &dyn Constraints,
    order: &[Located],
    progress: &(dyn Fn(R1csLayout, u64, u64) + Sync),
) -> Result<Circuit> {
    let mut writer = CircuitWriter::new(relation(), r1cs.public(), r1cs.wires())?;
    for_each_part(r1cs, order, &[], progress, &mut |part| match part {
        Part::Row(row) => writer.push(row),
        Part::Kept(kept) => writer.keep(kept),
    })?;
    writer.finish()
}

/// The quintic rows of a .r1cs file, for a circuit that has other rows too. Those may have the
/// `shared` wires, which are never eliminated, and any wire that no constraint has.
pub fn for_each_quintic_row(
    file: &std::fs::File,
    shared: &[u32],
    mut each: impl FnMut(Row) -> Result<()> + Send,
) -> Result<()> {
    let bytes = shardproof_kernels::map_file(file)?;
    let r1cs = &R1cs::parse(bytes.as_ref())?;
    let order = &super::order::for_locality(r1cs)?;
    for_each_part(r1cs, order, shared, &|_, _, _| (), &mut |part| match part {
        Part::Row(row) => each(row),
        Part::Kept(_) => Ok(()),
    })
}

enum Part<'a> {
    Row(Row<'a>),
    Kept(KeptConstraints),
}

type Sink<'a> = &'a mut (dyn FnMut(Part) -> Result<()> + Send);

fn for_each_part(
    r1cs: &dyn Constraints,
    order: &[Located],
    shared: &[u32],
    progress: &(dyn Fn(R1csLayout, u64, u64) + Sync),
    sink: Sink,
) -> Result<()> {
    let (windows, relation) = (&Windows::cut(r1cs, order)?, &relation());
    windows.share(shared);
    let (mut output, mut ready, mut done) = (Output { sink, variables: r1cs.wires() }, vec![], 0);
    for wave in windows.all.chunks(rayon::current_num_threads()).chain([&[][..]]) {
        progress(R1csLayout::Quintic, done as u64, order.len() as u64);
        let convert = |constraints: &&[Located]| {
            Converted::of(windows.read(constraints)?, relation, r1cs.repeats_sums())
        };
        let (written, next) = rayon::join(
            || ready.into_iter().try_for_each(|window| output.write(window?)),
            || wave.par_iter().with_max_len(1).map(convert).collect::<Vec<Result<_>>>(),
        );
        (ready, done) =
            (written.and(Ok(next))?, done + wave.iter().map(|it| it.len()).sum::<usize>());
    }
    Ok(())
}

/// A window's rows, whose cells are its own variables.
struct Converted {
    rows: Rows,
    /// The wire that each of the first variables is.
    wires: Vec<u32>,
    kept: Vec<KeptConstraints>,
}

impl Converted {
    fn of(window: Window, relation: &Relation, repeats_sums: bool) -> Result<Self> {
        let Window { constraints, wires, is_private, kept } = window;
        let mut system = system::System::new(&is_private);
        factors::read(&mut system, constraints);
        substitution::fold_constants(&mut system);
        substitution::find_fifth_powers(&mut system);
        spans::shorten(&mut system);
        if repeats_sums {
            differences::take(&mut system);
        }
        words::share(&mut system);
        substitution::inline(&mut system);
        let rows = chains::rows(&mut system);
        system.finish(relation, &rows).map_err(|fault| {
            malformed!(
                "the quintic layout failed its own check, as {fault}: please report that, and use \
                 another layout"
            )
        })?;
        Ok(Self { rows, wires, kept })
    }
}

struct Output<'a> {
    sink: Sink<'a>,
    variables: u32,
}

impl Output<'_> {
    /// New variables get their addresses in the order of their first rows. Kept constraints are
    /// spread evenly over the rows.
    fn write(&mut self, Converted { rows, wires: mut addresses, kept }: Converted) -> Result<()> {
        let (share, mut rows) = (rows.len().div_ceil(kept.len()), rows.iter());
        for kept in kept {
            for Row { fixed, cells: own } in rows.by_ref().take(share) {
                let mut cells = [0; CELLS];
                for (cell, &variable) in cells.iter_mut().zip(own).filter(|it| *it.1 != 0) {
                    addresses.resize(addresses.len().max(variable as usize + 1), 0);
                    if addresses[variable as usize] == 0 {
                        addresses[variable as usize] = self.variables;
                        self.variables = (self.variables.checked_add(1))
                            .ok_or_else(|| malformed!("the circuit has too many variables"))?;
                    }
                    *cell = addresses[variable as usize];
                }
                (self.sink)(Part::Row(Row { fixed, cells: &cells }))?;
            }
            (self.sink)(Part::Kept(kept))?;
        }
        Ok(())
    }
}
