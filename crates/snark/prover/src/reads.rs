//! Counting how often one witness reads each entry of the table.
//!
//! The table's rows come after every lookup. So the reads are gathered chunk by chunk, the table's
//! chunks take their counts out, and what is left at the end is not in the table.

use std::collections::BTreeMap;

use ark_ff::AdditiveGroup;
use shardproof_circuit::{Constraint, Failure};
use shardproof_relation::Entry;
use shardproof_verifier::Fr;

use crate::rows::{WitnessRows, map};
use crate::symbolic::Graph;
use crate::{HashMap, Shard};

/// How many rows have their tuples in memory at once.
const PIECE: usize = 1 << 12;

#[derive(Clone, Debug, Default)]
pub(crate) struct Reads {
    /// By the tuple without its last zeros.
    open: HashMap<Box<[Fr]>, Read>,
    /// By the first row of a chunk: a count for each of its rows that is in the table.
    counts: BTreeMap<u64, Vec<u64>>,
    /// The first read that is not in the table, once the last chunk has been absorbed.
    missing: Option<Failure>,
    /// The length of the table's tuples.
    tuple: usize,
}

#[derive(Clone, Copy, Debug)]
struct Read {
    count: u64,
    /// Where it was first.
    row: u64,
    lookup: usize,
}

/// The reads of one chunk, which need nothing of the others to be counted.
#[derive(Default)]
pub(crate) struct Tally(HashMap<Box<[Fr]>, Read>);

impl Tally {
    pub fn of(shard: &Shard, values: &[Fr]) -> Self {
        let lookups: Vec<_> = shard.relation.lookups().iter().map(|lookup| &lookup.entry).collect();
        let mut reads = HashMap::<Box<[Fr]>, Read>::default();
        each_tuple(shard, values, &shard.reading, &lookups, |row, lookup, tuple| {
            if let Some(read) = reads.get_mut(tuple) {
                read.count += 1;
            } else if may_lack_first_missing(shard, &reads) {
                reads.insert(tuple.into(), Read { count: 1, row: shard.number(row), lookup });
            }
        });
        Self(reads)
    }
}

/// With more tuples than the table has, the first that is missing is among them already.
fn may_lack_first_missing(shard: &Shard, reads: &HashMap<Box<[Fr]>, Read>) -> bool {
    reads.len() <= shard.context.table_rows as usize
}

impl Reads {
    /// Takes each chunk once, in order.
    pub fn absorb(&mut self, shard: &Shard, Tally(own): Tally) {
        let Some(table) = shard.relation.table() else { return };
        self.tuple = table.tuple.len();
        if may_lack_first_missing(shard, &self.open) {
            for (tuple, read) in own {
                self.open
                    .entry(tuple)
                    .and_modify(|first| first.count += read.count)
                    .or_insert(read);
            }
        }
        // The table reads no cell.
        let values =
            &vec![Fr::ZERO; if shard.listing.is_empty() { 0 } else { shard.variables.len() }];
        let counts = self.counts.entry(shard.first_row).or_default();
        each_tuple(shard, values, &shard.listing, &[table], |_, _, tuple| {
            counts.push(self.open.remove(tuple).map_or(0, |read| read.count));
        });
        if shard.context.rows_after == 0 {
            let first = std::mem::take(&mut self.open)
                .into_iter()
                .min_by_key(|(_, read)| (read.row, read.lookup));
            self.missing = first.and_then(|(tuple, Read { row, lookup, .. })| {
                let (lookup, mut entry) = (shard.relation.lookups().get(lookup)?, tuple.into_vec());
                entry.resize(lookup.entry.tuple.len(), Fr::ZERO);
                let constraint = Constraint::Lookup { name: lookup.name.clone(), entry };
                Some(Failure { row, constraint, fixed: Vec::new(), cells: Vec::new() })
            });
        }
    }

    /// The part that slicing one chunk reads.
    pub fn read_by(&self, shard: &Shard) -> Self {
        let counts = self.counts.range(shard.first_row..=shard.first_row);
        let counts = counts.map(|(row, counts)| (*row, counts.clone())).collect();
        Self { counts, missing: self.missing(shard).cloned(), ..Self::default() }
    }

    pub fn memory_bytes(&self) -> usize {
        3 * self.open.capacity() * size_of::<(Box<[Fr]>, Read)>()
            + self.open.len() * self.tuple * size_of::<Fr>()
            + self.counts.values().map(|counts| size_of_val(&counts[..])).sum::<usize>()
    }

    /// `None` if the chunk has lookups to count, and has not been absorbed.
    pub fn counts(&self, shard: &Shard) -> Option<&[u64]> {
        match shard.relation.table() {
            Some(_) => self.counts.get(&shard.first_row).map(Vec::as_slice),
            None => Some(&[]),
        }
    }

    /// It is reported with the last chunk, however far absorbing has run ahead of slicing.
    pub fn missing(&self, shard: &Shard) -> Option<&Failure> {
        self.missing.as_ref().filter(|_| shard.context.rows_after == 0)
    }
}

/// Each selected entry of `rows` in order: its row, its place among `entries`, and its tuple without
/// the last zeros.
fn each_tuple(
    shard: &Shard,
    values: &[Fr],
    rows: &[u32],
    entries: &[&Entry],
    mut each: impl FnMut(u32, usize, &[Fr]),
) {
    let graph = Graph::default();
    let (row, polynomials) = graph.row(&shard.relation);
    let nodes = entries.iter().flat_map(|entry| [&entry.selector].into_iter().chain(&entry.tuple));
    let program = graph.compile(&row, &nodes.map(|&node| polynomials[node]).collect::<Vec<_>>());
    for rows in rows.chunks(PIECE) {
        let outputs = map(&WitnessRows { shard, values, rows }, &program);
        for (&row, mut rest) in rows.iter().zip(outputs.chunks(program.outputs.len())) {
            for (number, entry) in entries.iter().enumerate() {
                let own;
                (own, rest) = rest.split_at(1 + entry.tuple.len());
                if own[0] != Fr::ZERO {
                    let last = own.iter().rposition(|value| *value != Fr::ZERO).unwrap_or(0);
                    each(row, number, &own[1..=last]);
                }
            }
        }
    }
}
