//! The helper columns, each a sum of fractions on every row.
//!
//! The wiring's are `Σ mult_j / (β + w_j + γ·addr_j)` over a group of cells, with one inverse for
//! each variable rather than each cell. The table's and the lookups' have one fraction each.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_kernels::{Kernel, Packed, Pass, invert_all};
use shardproof_relation::{Entry, Layout};
use shardproof_verifier::{Fr, Wiring, address_shift};

use crate::Shard;
use crate::multilinear::GRAIN;
use crate::rows::{ChunkRows, WitnessRows, map};
use crate::symbolic::Graph;

/// From a group's rows without their helpers. `None` if a used cell or a selected entry has a zero
/// denominator.
pub(crate) fn columns(rows: &ChunkRows, wiring: &Wiring, group: u32) -> Option<Vec<Vec<Fr>>> {
    let ChunkRows { shard, layout, values, counts, .. } = *rows;
    // Lookups are not shifted: one group could then read another's entry plus the shift.
    let beta = wiring.beta + wiring.gamma * address_shift(group.into());
    let mut columns = of_wiring(shard, layout, values, &Wiring { beta, ..*wiring })?;
    if let (Some(table), [counts]) = (shard.relation.table(), counts) {
        let mut column = of_entry(
            table,
            &WitnessRows { shard, values: &values[0], rows: &shard.listing },
            wiring,
        )?;
        shard.listing.iter().for_each(|&row| column[row as usize] *= counts[row as usize]);
        columns.push(column);
    }
    let lookups = values.par_iter().flat_map(|values| {
        let rows = WitnessRows { shard, values, rows: &shard.reading };
        shard
            .relation
            .lookups()
            .par_iter()
            .map(move |lookup| of_entry(&lookup.entry, &rows, wiring))
    });
    columns.extend(lookups.collect::<Option<Vec<_>>>()?);
    Some(columns)
}

fn of_wiring(
    shard: &Shard,
    layout: Layout,
    values: &[Vec<Fr>],
    wiring: &Wiring,
) -> Option<Vec<Vec<Fr>>> {
    let invert = |positions| Kernel::current().run(Invert { shard, values, wiring, positions });
    let pieces: Vec<_> = shard.wired.par_chunks(GRAIN).map(invert).collect::<Option<_>>()?;
    let mut inverses = vec![Fr::ZERO; shard.variables.len()];
    for (&position, inverse) in shard.wired.iter().zip(pieces.into_iter().flatten()) {
        inverses[position as usize] = inverse;
    }
    let column = |group: std::ops::Range<usize>| {
        let mut column = vec![Fr::ZERO; shard.rows()];
        column.par_chunks_mut(GRAIN).enumerate().for_each(|(piece, out)| {
            let (first, group) = (piece * GRAIN, group.clone());
            Kernel::current().run(Sum { shard, inverses: &inverses, first, group, out })
        });
        column
    };
    Some(layout.groups().map(column).collect())
}

/// `selector / denominator` on the given rows, and zero on the others.
fn of_entry(entry: &Entry, rows: &WitnessRows, wiring: &Wiring) -> Option<Vec<Fr>> {
    let graph = Graph::default();
    let (row, values) = graph.row(&rows.shard.relation);
    let fraction = [values[entry.selector], wiring.of_entry(entry, &values, |c| graph.constant(c))];
    let fractions = map(rows, &graph.compile(&row, &fraction));
    let pieces: Vec<_> = fractions.par_chunks(2 * GRAIN).map(quotients).collect::<Option<_>>()?;
    let mut column = vec![Fr::ZERO; rows.shard.rows()];
    rows.rows
        .iter()
        .zip(pieces.into_iter().flatten())
        .for_each(|(&row, value)| column[row as usize] = value);
    Some(column)
}

/// The inverses of some variables' denominators, unless one is zero.
struct Invert<'a> {
    shard: &'a Shard,
    values: &'a [Vec<Fr>],
    wiring: &'a Wiring,
    positions: &'a [u32],
}

impl Pass for Invert<'_> {
    type Output = Option<Vec<Fr>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let Wiring { beta, gamma, delta } = *self.wiring;
        let (beta, gamma, delta) = (P::splat(beta), P::splat(gamma), P::splat(delta));
        let (last, others) = self.values.split_last().expect("there is a witness");
        let mut denominators = Vec::with_capacity(self.positions.len().div_ceil(P::LANES));
        for positions in self.positions.chunks(P::LANES) {
            // Spare lanes repeat the last variable, so that they are zero only if it is.
            let at = |lane: usize| positions[lane.min(positions.len() - 1)] as usize;
            let mut mixed = P::gather(|lane| &last[at(lane)]);
            for values in others.iter().rev() {
                mixed = mixed * delta + P::gather(|lane| &values[at(lane)]);
            }
            let address = P::from_integers(|lane| self.shard.variables[at(lane)].address.into());
            denominators.push(beta + mixed + gamma * address);
        }
        invert_all(&mut denominators).then_some(())?;
        let mut inverses = vec![Fr::ZERO; self.positions.len()];
        for (inverse, out) in denominators.into_iter().zip(inverses.chunks_mut(P::LANES)) {
            inverse.store(out);
        }
        Some(inverses)
    }
}

struct Sum<'a> {
    shard: &'a Shard,
    inverses: &'a [Fr],
    first: usize,
    group: std::ops::Range<usize>,
    out: &'a mut [Fr],
}

impl Pass for Sum<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        let Self { shard, inverses, .. } = self;
        let (cells, wired) = (shard.columns.cells(), shard.columns.wired);
        for (first, out) in (self.first..).step_by(P::LANES).zip(self.out.chunks_mut(P::LANES)) {
            let (last, mut sum) = (out.len() - 1, P::zero());
            let row = |lane: usize| first + lane.min(last);
            for j in self.group.clone() {
                let inverse =
                    P::gather(|lane| &inverses[shard.cells[row(lane) * cells + j] as usize]);
                sum += inverse * P::from_integers(|lane| shard.mults[row(lane) * wired + j].into());
            }
            sum.store(out);
        }
    }
}

/// The quotient of each pair. Zero over anything is zero, and anything else over zero is `None`.
pub(crate) fn quotients(fractions: &[Fr]) -> Option<Vec<Fr>> {
    Kernel::current().run(Divide(fractions))
}

struct Divide<'a>(&'a [Fr]);

impl Pass for Divide<'_> {
    type Output = Option<Vec<Fr>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let (mut numerators, mut denominators) = (Vec::new(), Vec::new());
        for pairs in self.0.chunks(2 * P::LANES) {
            let [numerator, denominator] = P::load_interleaved(pairs);
            denominators.push(P::select(numerator.zeros(), P::one(), denominator));
            numerators.push(numerator);
        }
        invert_all(&mut denominators).then_some(())?;
        let mut quotients = vec![Fr::ZERO; self.0.len() / 2];
        for (at, out) in quotients.chunks_mut(P::LANES).enumerate() {
            (numerators[at] * denominators[at]).store(out);
        }
        Some(quotients)
    }
}
