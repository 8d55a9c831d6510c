//! The tables that the rows read, in place of the file's.
//!
//! A row can read only a wire, and each entry takes a row. So a read of the file's table `T` becomes
//! the first of these that saves rows:
//!
//! - Two reads of halves `A` and `B` with `A + B = T`. A table of a bitwise operation on two bytes has
//!   65,536 entries, and each of its halves has 256.
//! - For `α·w + β`, a read of `w` in `{e ∈ T : α·e + β ∈ T}`. gnark tests a short limb by reading both
//!   it and a multiple of it, and this one read then stands for both.
//! - A read of `T`, with a new wire if the read is a sum.

use ark_bn254::Fr;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use shardproof_circuit::{Combination, Result, tables::Table};

use crate::HashSet;
use crate::reduced::{Cell, Lookup, Parts, Reduced};

/// A table is gone through only for a read of so many of its entries, which bounds the work.
const ENTRIES_A_READ: usize = 64;

/// Gives each read of the lookup the cells that stand for it.
pub fn add(reduced: &mut Reduced, mut lookup: Lookup) -> Result<()> {
    // In thirds of a row. A sum has a row already, and needs one more cell in it.
    let cost = lookup.reads.iter().map(|read| if reduced.wires_in(read.sum) > 1 { 1 } else { 3 });
    let is_cheaper = cost.sum::<usize>() < 3 * lookup.entries.len();
    match is_cheaper.then(|| Halves::of(&lookup.entries)).flatten() {
        Some(halves) => split(reduced, &mut lookup, halves)?,
        None => narrow(reduced, &mut lookup)?,
    }
    reduced.lookups.push(lookup);
    Ok(())
}

/// Two tables whose sums are exactly the entries of another.
struct Halves {
    entries: [Vec<Fr>; 2],
    parts: Parts,
}

impl Halves {
    /// An entry's place is two operands side by side. One half has their low bits, and one the rest.
    fn of(entries: &[Fr]) -> Option<Self> {
        let bits = entries.len().checked_ilog2()? / 4;
        (bits > 0 && entries.len() == 1 << (4 * bits)).then_some(())?;
        let low = ((1 << bits) - 1) * (1 + (1 << (2 * bits)));
        let (first, second) =
            (|at: usize| entries[at & low], |at: usize| entries[at & !low] - entries[0]);
        let places = || 0..entries.len();
        places().all(|at| entries[at] == first(at) + second(at)).then_some(())?;
        Some(Self {
            entries: [
                places().filter(|at| at & !low == 0).map(first).collect(),
                places().filter(|at| at & low == 0).map(second).collect(),
            ],
            parts: places().map(|at| (entries[at], first(at))).collect(),
        })
    }
}

fn split(reduced: &mut Reduced, lookup: &mut Lookup, halves: Halves) -> Result<()> {
    let tables = halves.entries.map(|entries| new_table(reduced, entries));
    let advice = reduced.advise(halves.parts);
    for read in &mut lookup.reads {
        let sum = reduced.sum(read.sum);
        if !sum.terms.is_empty() {
            let wires = reduced.split(lookup.source, &sum, advice)?;
            read.cells = [0, 1].map(|half| Some(look_up(reduced, tables[half], wires[half])));
        }
    }
    Ok(())
}

fn narrow(reduced: &mut Reduced, lookup: &mut Lookup) -> Result<()> {
    let Lookup { source, entries, reads, .. } = lookup;
    let whole = new_table(reduced, entries.clone());
    // By wire that is read as it is, its cell once it has one.
    let wires = reads.iter().filter_map(|read| reduced.as_wire(read.sum));
    let mut plain = IndexMap::<_, _, RandomState>::from_iter(wires.map(|wire| (wire, None)));
    // By factor and constant, the other reads of those wires.
    let mut multiples = IndexMap::<_, Vec<_>, RandomState>::default();
    for (at, read) in reads.iter_mut().enumerate() {
        if reduced.as_wire(read.sum).is_none() {
            let sum = reduced.sum(read.sum);
            match sum.terms[..] {
                [] => {}
                [(wire, k)] if plain.contains_key(&wire) => {
                    multiples.entry([k, sum.constant]).or_default().push((at, wire));
                }
                _ => read.cells[0] = Some(named(reduced, *source, &sum, whole)?),
            }
        }
    }
    let set = HashSet::from_iter(&*entries);
    for ([factor, constant], own) in multiples {
        let both = entries.iter().copied().filter(|it| set.contains(&(factor * it + constant)));
        let both = (own.len() * ENTRIES_A_READ >= entries.len()).then(|| Vec::from_iter(both));
        let table = both.filter(|it| it.len() < own.len()).map(|it| new_table(reduced, it));
        for (at, wire) in own {
            reads[at].cells[0] = Some(match table {
                Some(table) => *plain[&wire].insert(look_up(reduced, table, wire)),
                None => named(reduced, *source, &reduced.sum(reads[at].sum), whole)?,
            });
        }
    }
    for read in reads {
        if let Some(wire) = reduced.as_wire(read.sum) {
            read.cells[0] =
                Some(*plain[&wire].get_or_insert_with(|| look_up(reduced, whole, wire)));
        }
    }
    Ok(())
}

fn new_table(reduced: &mut Reduced, entries: Vec<Fr>) -> u32 {
    reduced.tables.push(Table { entries, reads: Vec::new() });
    reduced.tables.len() as u32 - 1
}

fn named(reduced: &mut Reduced, source: u32, sum: &Combination, table: u32) -> Result<Cell> {
    reduced.name(source, sum).map(|wire| look_up(reduced, table, wire))
}

fn look_up(reduced: &mut Reduced, table: u32, wire: u32) -> Cell {
    let reads = &mut reduced.tables[table as usize].reads;
    reads.push(wire);
    Cell { table, place: reads.len() as u32 - 1 }
}
