//! A chunk's rows and wiring. Decoding is a copy and one pass over the cells, because the slicer
//! does it for every chunk inside a job's latency. `docs/chunks.md` has the format.

use std::sync::OnceLock;

use shardproof_circuit::{KeptConstraints, Row};
use shardproof_relation::{Columns, Relation};
use shardproof_verifier::Fr;

use crate::derivation::Derivation;
use crate::needs::Needs;
use crate::selectors;
use crate::words::held_as;
use crate::{HashMap, Refusal};

const MAGIC: &[u8; 8] = b"SPshard3";

/// A variable that the chunk's cells name by its position in the shard's list.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Variable {
    pub address: u32,
    /// The multiplicity of its first wired cell in this chunk; the others have 1. It is positive only
    /// if an earlier chunk has the variable too.
    pub first: i32,
}

/// What the slicer needs to know of the rest of the circuit. The chunk function reads none of it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Context {
    /// The number of values in a .wtns file.
    pub witness_len: u32,
    /// The rows of the whole circuit that are in the table.
    pub table_rows: u32,
    /// The rows in later chunks.
    pub rows_after: u32,
}

/// The rows of one chunk that are not padding, of which there is at least one.
#[derive(Clone, Debug)]
pub struct Shard {
    pub(crate) relation: Relation,
    pub(crate) columns: Columns,
    pub(crate) first_row: u64,
    pub(crate) context: Context,
    /// Each distinct row of the fixed columns, one after another.
    pub(crate) fixed: Vec<Fr>,
    /// By rising address. Position 0 has address 0, and stands for the unused cells.
    pub(crate) variables: Vec<Variable>,
    /// For each row, the position of its fixed values.
    pub(crate) kinds: Vec<u32>,
    /// For each row, the positions of its variables.
    pub(crate) cells: Vec<u32>,
    /// How the chunk works out the variables that a slice lacks.
    pub(crate) derivation: Derivation,
    /// How the slicer works out those that a .wtns file lacks, and that no earlier chunk has.
    pub(crate) definitions: Derivation,
    /// The slicer checks these too. The chunk function reads none of them.
    pub(crate) kept: Vec<KeptConstraints>,

    // The rest follows from the above.
    /// For each row, those of its wired cells.
    pub(crate) mults: Vec<i32>,
    /// The positions of the variables that are not derived, rising: what a slice holds.
    pub(crate) given: Vec<u32>,
    /// The positions of the variables that have a wired cell, rising.
    pub(crate) wired: Vec<u32>,
    /// The rows that are in the table.
    pub(crate) listing: Vec<u32>,
    /// The rows that have a lookup.
    pub(crate) reading: Vec<u32>,
    /// The first witness that is sliced works them out for the others.
    pub(crate) needs: [OnceLock<Needs>; 3],
}

impl Shard {
    fn empty(relation: Relation, first_row: u64, context: Context) -> Self {
        Self {
            columns: relation.columns(),
            relation,
            first_row,
            context,
            fixed: Vec::new(),
            variables: Vec::new(),
            kinds: Vec::new(),
            cells: Vec::new(),
            derivation: Derivation::default(),
            definitions: Derivation::default(),
            kept: Vec::new(),
            mults: Vec::new(),
            given: Vec::new(),
            wired: Vec::new(),
            listing: Vec::new(),
            reading: Vec::new(),
            needs: Default::default(),
        }
    }

    /// Numbers the fixed values and the variables of `rows`. Every `first` is left at zero, and the
    /// shard is complete once they and its derivations are set, and it is [`Self::completed`].
    pub(crate) fn unwired(
        relation: &Relation,
        first_row: u64,
        context: Context,
        rows: &[Row],
    ) -> Self {
        let (mut shard, mut kinds) =
            (Self::empty(relation.clone(), first_row, context), HashMap::default());
        for row in rows {
            let next = kinds.len() as u32;
            shard.kinds.push(*kinds.entry(row.fixed).or_insert_with(|| {
                shard.fixed.extend(row.fixed);
                next
            }));
        }
        let mut cells: Vec<(u32, u32)> =
            rows.iter().flat_map(|row| row.cells).copied().zip(0..).collect();
        cells.sort_unstable_by_key(|(address, _)| *address);
        shard.variables.push(Variable { address: 0, first: 0 });
        shard.cells.resize(cells.len(), 0);
        for (address, cell) in cells {
            if address != shard.variables[shard.variables.len() - 1].address {
                shard.variables.push(Variable { address, first: 0 });
            }
            shard.cells[cell as usize] = shard.variables.len() as u32 - 1;
        }
        shard
    }

    /// Works out what the format leaves implicit. `None` if a position is out of range, a
    /// variable has no cell, or a step writes an unused cell.
    pub(crate) fn completed(mut self) -> Option<Self> {
        let count = self.variables.len();
        self.cells.iter().all(|&position| (position as usize) < count).then_some(())?;
        let kinds = (0..self.kind_count()).map(|kind| self.kind(kind));
        let roles = selectors::roles(&self.relation, kinds);
        let (mut has_cell, mut is_wired) = (vec![false; count], vec![false; count]);
        self.mults.reserve_exact(self.rows() * self.columns.wired);
        for ((row, &kind), cells) in
            (0..).zip(&self.kinds).zip(self.cells.chunks(self.columns.cells()))
        {
            let (role, (wired, local)) =
                (roles.get(kind as usize)?, cells.split_at(self.columns.wired));
            self.listing.extend(role.lists.then_some(row));
            self.reading.extend(role.reads.then_some(row));
            self.mults.extend(wired.iter().map(|&position| {
                match std::mem::replace(&mut is_wired[position as usize], true) {
                    true => i32::from(position != 0),
                    false => self.variables[position as usize].first,
                }
            }));
            local.iter().for_each(|&position| has_cell[position as usize] = true);
        }
        let (positions, derived) = (1..count as u32, self.derivation.written(&self));
        self.given = positions.clone().filter(|&at| !derived[at as usize]).collect();
        self.wired = positions.filter(|&at| is_wired[at as usize]).collect();
        (!derived[0] && (1..count).all(|at| is_wired[at] || has_cell[at])).then_some(self)
    }

    /// Accepts what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        Self::decode(bytes).ok_or(Refusal::MalformedShard)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (first_row, bytes) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (counts, bytes) = bytes.split_first_chunk::<24>()?;
        let [witness_len, table_rows, rows_after, kinds, variables, rows] = words(counts);
        let (relation, mut bytes) = Relation::from_prefix(bytes).ok()?;
        let context = Context { witness_len, table_rows, rows_after };
        let mut shard = Self::empty(relation, u64::from_le_bytes(*first_row), context);
        let mut take = |count: u32, each: usize| bytes.split_off(..count as usize * each);

        // Fixed values are stored as they are held, so reading one takes no multiplication.
        let fixed = take(kinds, 32 * shard.columns.fixed)?.as_chunks().0;
        shard.fixed.reserve_exact(fixed.len());
        for value in fixed {
            shard.fixed.push(held_as(value)?);
        }
        shard.variables = (take(variables, 8)?.chunks_exact(8).map(words))
            .map(|[address, first]| Variable { address, first: first as i32 })
            .collect();
        let mut positions = |each: usize| {
            Some(
                take(rows, 4 * each)?
                    .as_chunks()
                    .0
                    .iter()
                    .copied()
                    .map(u32::from_le_bytes)
                    .collect(),
            )
        };
        (shard.kinds, shard.cells) = (positions(1)?, positions(shard.columns.cells())?);
        shard.derivation = Derivation::read(&mut bytes, &shard.relation, rows)?;
        shard.definitions = Derivation::read(&mut bytes, &shard.relation, rows)?;
        if KeptConstraints::go_with(&shard.relation) {
            shard.kept = KeptConstraints::read_all(std::mem::take(&mut bytes))?;
        }
        let well_formed = bytes.is_empty()
            && rows > 0
            && kinds as usize == shard.kind_count()
            && matches!(shard.variables[..], [Variable { address: 0, first: 0 }, ..])
            && shard.variables.is_sorted_by(|one, next| one.address < next.address);
        well_formed.then_some(shard)?.completed()
    }

    /// The form that its digest names.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = [*MAGIC, self.first_row.to_le_bytes()].concat();
        let Context { witness_len, table_rows, rows_after } = self.context;
        put(&mut out, &[witness_len, table_rows, rows_after]);
        put(
            &mut out,
            &[self.kind_count(), self.variables.len(), self.rows()].map(|count| count as u32),
        );
        out.extend(self.relation.to_bytes());
        out.reserve(self.stored_bytes() + 3 * self.rows());
        for value in &self.fixed {
            out.extend(value.0.0.map(u64::to_le_bytes).as_flattened());
        }
        self.variables.iter().for_each(|v| put(&mut out, &[v.address, v.first as u32]));
        put(&mut out, &self.kinds);
        put(&mut out, &self.cells);
        self.derivation.write(&mut out);
        self.definitions.write(&mut out);
        KeptConstraints::write_all(&self.kept, &mut out);
        out
    }

    /// What its rows must satisfy.
    pub fn relation(&self) -> &Relation {
        &self.relation
    }

    /// The runs of constraints against which a witness is checked in place of its gates.
    pub fn kept(&self) -> &[KeptConstraints] {
        &self.kept
    }

    /// Whether it keeps constraints or solves past a power. The first chunk function refuses it then.
    pub fn is_extended(&self) -> bool {
        let derivations = [&self.derivation, &self.definitions];
        !self.kept.is_empty() || derivations.iter().any(|it| it.leaves_out_powers(&self.relation))
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        let lists = [&self.given, &self.wired, &self.listing, &self.reading];
        self.stored_bytes()
            + 4 * (self.mults.len() + lists.map(Vec::len).iter().sum::<usize>())
            + self.derivation.memory_bytes()
            + self.definitions.memory_bytes()
            + self.kept.iter().map(KeptConstraints::bytes).sum::<usize>()
            + size_of_val(self.relation.polynomials().nodes())
    }

    fn stored_bytes(&self) -> usize {
        32 * self.fixed.len() + 8 * self.variables.len() + 4 * (self.kinds.len() + self.cells.len())
    }

    /// The last value of the .wtns file that slicing this chunk reads.
    pub fn last_variable(&self) -> u32 {
        let in_rows = self.variables[self.first_beyond_witness().saturating_sub(1)].address;
        self.kept.iter().map(KeptConstraints::last_wire).fold(in_rows, u32::max)
    }

    /// The position of the first variable that the .wtns file does not have.
    pub(crate) fn first_beyond_witness(&self) -> usize {
        let witness_len = self.context.witness_len.max(1);
        self.variables.partition_point(|variable| variable.address < witness_len)
    }

    #[inline(always)]
    pub(crate) fn rows(&self) -> usize {
        self.kinds.len()
    }

    /// Without fixed columns, all rows are of one kind.
    pub(crate) fn kind_count(&self) -> usize {
        self.fixed.len().checked_div(self.columns.fixed).unwrap_or(1)
    }

    #[inline(always)]
    pub(crate) fn kind(&self, kind: usize) -> &[Fr] {
        &self.fixed[kind * self.columns.fixed..][..self.columns.fixed]
    }

    #[inline(always)]
    pub(crate) fn fixed(&self, row: usize) -> &[Fr] {
        self.kind(self.kinds[row] as usize)
    }

    #[inline(always)]
    pub(crate) fn cells(&self, row: usize) -> &[u32] {
        let count = self.columns.wired + self.columns.local;
        &self.cells[row * count..][..count]
    }

    /// The positions in one column of cells.
    pub(crate) fn column(&self, cell: usize) -> impl Iterator<Item = usize> {
        self.cells[cell..].iter().step_by(self.columns.cells()).map(|&position| position as usize)
    }

    /// A row's number in the whole array.
    pub(crate) fn number(&self, row: u32) -> u64 {
        self.first_row.saturating_add(row.into())
    }
}

fn words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|i| u32::from_le_bytes(bytes.as_chunks().0[i]))
}

fn put(out: &mut Vec<u8>, words: &[u32]) {
    out.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}
