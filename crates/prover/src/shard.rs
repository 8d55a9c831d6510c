//! A chunk's gates and wiring. Decoding is a copy and one pass over the cells, because the slicer
//! does it for every chunk inside a job's latency. `docs/chunks.md` has the format.

use std::collections::HashMap;

use ark_ff::{AdditiveGroup, MontFp};
use shardproof_circuit::Gate;
use shardproof_verifier::Fr;

use crate::Refusal;
use crate::words::held_as;

const MAGIC: &[u8; 8] = b"SPshard1";
pub(crate) const MINUS_ONE: Fr = MontFp!("-1");

/// A variable that the chunk's cells name by its position in the shard's list.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Variable {
    pub address: u32,
    /// The multiplicity of its first cell in this chunk; the others have 1. It is positive only if
    /// an earlier chunk has the variable too.
    pub first: i32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    /// The position of its selectors.
    pub kind: u32,
    /// The positions of its variables.
    pub cells: [u32; 3],
    pub mults: [i32; 3],
    /// Whether `qo = -1` and the chunk has not met the variable in `c` before.
    pub derives: bool,
}

/// The rows of one chunk that hold gates, of which there is at least one.
#[derive(Clone, Debug)]
pub struct Shard {
    pub(crate) first_row: u64,
    pub(crate) witness_len: u32,
    /// Each distinct `ql qr qo qm qc`.
    pub(crate) selectors: Vec<[Fr; 5]>,
    /// By rising address. Position 0 has address 0, and stands for the unused cells.
    pub(crate) variables: Vec<Variable>,
    pub(crate) rows: Vec<Row>,
    /// The positions of the variables that no row derives, rising: what a slice holds.
    pub(crate) given: Vec<u32>,
}

impl Shard {
    /// Numbers the selectors and variables of `gates`. Every `first` is left at zero, and the
    /// shard is complete once they are set and it is [`Self::wired`].
    pub(crate) fn unwired(first_row: u64, witness_len: u32, gates: &[Gate]) -> Self {
        let (mut kinds, mut selectors, mut rows) = (HashMap::new(), Vec::new(), Vec::new());
        for gate in gates {
            let kind = *kinds.entry(&gate.selectors).or_insert_with(|| {
                selectors.push(gate.selectors);
                selectors.len() as u32 - 1
            });
            rows.push(Row::new([kind, 0, 0, 0]));
        }
        let mut cells: Vec<(u32, u32)> = gates.iter().flat_map(|g| g.cells).zip(0..).collect();
        cells.sort_unstable_by_key(|(address, _)| *address);
        let mut variables = vec![Variable { address: 0, first: 0 }];
        for (address, cell) in cells {
            if address != variables[variables.len() - 1].address {
                variables.push(Variable { address, first: 0 });
            }
            rows[cell as usize / 3].cells[cell as usize % 3] = variables.len() as u32 - 1;
        }
        Self { first_row, witness_len, selectors, variables, rows, given: Vec::new() }
    }

    /// Works out what the format leaves implicit. `None` if a position is out of range or a
    /// variable has no cell.
    pub(crate) fn wired(mut self) -> Option<Self> {
        #[derive(Clone, Copy, PartialEq)]
        enum Met {
            No,
            Given,
            Derived,
        }
        let mut met = vec![Met::No; self.variables.len()];
        *met.first_mut()? = Met::Derived;
        for row in &mut self.rows {
            let defines = self.selectors.get(row.kind as usize)?[2] == MINUS_ONE;
            for (column, cell) in row.cells.into_iter().enumerate() {
                let met = met.get_mut(cell as usize)?;
                row.mults[column] = i32::from(cell != 0);
                if *met == Met::No {
                    row.mults[column] = self.variables[cell as usize].first;
                    row.derives = defines && column == 2;
                    *met = if row.derives { Met::Derived } else { Met::Given };
                }
            }
        }
        self.given =
            (0..).zip(&met).filter(|(_, met)| **met == Met::Given).map(|(at, _)| at).collect();
        (!met.contains(&Met::No)).then_some(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        Self::decode(bytes).ok_or(Refusal::MalformedShard)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (first_row, bytes) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (counts, bytes) = bytes.split_first_chunk::<16>()?;
        let [witness_len, kinds, variables, rows] = words(counts);
        let (selectors, bytes) = bytes.split_at_checked(kinds as usize * 160)?;
        let (variables, bytes) = bytes.split_at_checked(variables as usize * 8)?;
        if rows == 0 || bytes.len() != rows as usize * 16 {
            return None;
        }
        // Selectors are stored as they are held, so reading one takes no multiplication.
        let mut kinds = vec![[Fr::ZERO; 5]; kinds as usize];
        for (selector, bytes) in kinds.as_flattened_mut().iter_mut().zip(selectors.as_chunks().0) {
            *selector = held_as(bytes)?;
        }
        let variables: Vec<_> = (variables.chunks_exact(8).map(words))
            .map(|[address, first]| Variable { address, first: first as i32 })
            .collect();
        let well_formed = matches!(variables[..], [Variable { address: 0, first: 0 }, ..])
            && variables.is_sorted_by(|one, next| one.address < next.address);
        let rows = bytes.chunks_exact(16).map(words).map(Row::new).collect();
        let first_row = u64::from_le_bytes(*first_row);
        let shard =
            Self { first_row, witness_len, selectors: kinds, variables, rows, given: Vec::new() };
        well_formed.then_some(shard)?.wired()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = [*MAGIC, self.first_row.to_le_bytes()].concat();
        let counts = [self.selectors.len(), self.variables.len(), self.rows.len()];
        out.reserve(16 + counts[0] * 160 + counts[1] * 8 + counts[2] * 16);
        put(&mut out, [self.witness_len]);
        put(&mut out, counts.map(|count| count as u32));
        for selector in self.selectors.as_flattened() {
            out.extend(selector.0.0.map(u64::to_le_bytes).as_flattened());
        }
        self.variables.iter().for_each(|v| put(&mut out, [v.address, v.first as u32]));
        for &Row { kind, cells: [a, b, c], .. } in &self.rows {
            put(&mut out, [kind, a, b, c]);
        }
        out
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.selectors[..])
            + size_of_val(&self.variables[..])
            + size_of_val(&self.rows[..])
            + size_of_val(&self.given[..])
    }

    /// The last value of the .wtns file that slicing this chunk reads.
    pub fn last_variable(&self) -> u32 {
        self.variables[self.first_beyond_witness().saturating_sub(1)].address
    }

    /// The position of the first variable that the .wtns file does not have.
    pub(crate) fn first_beyond_witness(&self) -> usize {
        self.variables.partition_point(|variable| variable.address < self.witness_len.max(1))
    }
}

impl Row {
    pub const UNUSED: Self = Self::new([0; 4]);

    const fn new([kind, a, b, c]: [u32; 4]) -> Self {
        Self { kind, cells: [a, b, c], mults: [0; 3], derives: false }
    }
}

fn words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|i| u32::from_le_bytes(bytes.as_chunks().0[i]))
}

fn put<const N: usize>(out: &mut Vec<u8>, words: [u32; N]) {
    out.extend(words.map(u32::to_le_bytes).as_flattened());
}
