//! A circuit on disk, of which any range of rows can be read.

use std::{fs::File, io::Read, ops::Range, path::Path};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardproof_kernels::{checkpoint, map_file};
use shardproof_relation::Relation;

use crate::{
    BlockFile, BlockWriter, CircuitWriter, Digest, Error, Format, Gate, KeptConstraints,
    PinnedFile, Result, Rows, Width,
    circom::{Conversion, R1CS_MAGIC, R1csChoice, R1csLayout, conversion_bytes},
    error::{ensure, malformed},
    row_block::{BLOCK_ROWS, RowBlock},
    unused,
};

pub(crate) const FORMAT: Format = Format { name: "circuit", magic: *b"SHPFcirc", version: 2 };

/// With three cells a gate, addresses still fit in 32 bits.
pub const MAX_GATES: u64 = 1 << 30;
/// Key generation keeps a counter for each variable, so a header may not claim many that no gate
/// could use.
const MAX_UNUSED_VARIABLES: u64 = 1 << 24;
/// The wires that a quintic row may stand for, beside its cells. One of Poseidon stands for six.
const ELIMINATED_A_ROW: u64 = 32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub gates: u64,
    pub public_inputs: u32,
    pub witness_len: u32,
    pub variables: u32,
}

impl Shape {
    /// Two public inputs, and every variable in the witness.
    pub fn generated(gates: u32, variables: u32) -> Self {
        Self { gates: gates.into(), public_inputs: 2, witness_len: variables, variables }
    }

    /// A circuit file's header.
    pub fn with(self, relation: &Relation) -> (Self, Vec<u8>) {
        (self, relation.to_bytes())
    }
}

/// Cheap to clone, and readable from many threads at once.
#[derive(Clone, Debug)]
pub struct Circuit {
    file: BlockFile,
    shape: Shape,
    relation: Relation,
}

impl Circuit {
    /// Opens one of our own files, or converts a .r1cs file into a temporary one (in `TMPDIR`).
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(path, R1csChoice::default())
    }

    /// The same, with a say in the layout of a .r1cs file. One of our own files has its layout already.
    pub fn open_with<'a>(path: impl AsRef<Path>, how: impl Into<Conversion<'a>>) -> Result<Self> {
        let file = File::open(path)?;
        if is_r1cs(&file)? {
            return how.into().run(map_file(&file)?.as_ref());
        }
        Self::from_blocks(BlockFile::from_file(file, FORMAT)?)
    }

    /// The same, for a disk that may give wrong bytes. No circuit comes of those.
    pub fn open_pinned<'a>(file: &PinnedFile, how: impl Into<Conversion<'a>>) -> Result<Self> {
        let pinned = file.map()?;
        if pinned.file().starts_with(R1CS_MAGIC.as_bytes()) {
            return how.into().run_pinned(&pinned);
        }
        Self::from_blocks(BlockFile::from_file(file.unchecked().try_clone()?, FORMAT)?)
    }

    /// Refuses a file that does not start as either kind does. It reads only that start.
    pub fn check_kind(path: impl AsRef<Path>) -> Result<()> {
        is_r1cs(&File::open(path)?).map(drop)
    }

    /// The most memory that [`Self::open`] takes for this file. Finding that out takes none.
    /// It refuses a .r1cs file with a constraint of over `most_terms` terms.
    pub fn opening_bytes(path: impl AsRef<Path>, most_terms: u64) -> Result<u64> {
        let file = File::open(path)?;
        if is_r1cs(&file)? {
            return conversion_bytes(map_file(&file)?.as_ref(), most_terms);
        }
        Ok(BlockFile::opening_bytes(file.metadata()?.len()))
    }

    /// The most memory that one thread takes to decode a block of rows of this relation, whatever the
    /// file holds: a byte can stand for a number of eight.
    pub fn reading_bytes(relation: &Relation) -> u64 {
        10 * RowBlock::most_bytes(relation.columns().into())
            + 3 * KeptConstraints::max_bytes(relation, 1)
    }

    /// Converts the content of a .r1cs file, to the layout that is cheapest for it.
    pub fn from_r1cs(bytes: &[u8]) -> Result<Self> {
        Conversion::from(R1csChoice::default()).run(bytes)
    }

    /// Like [`Self::open_with`], but it refuses one of our own files.
    pub fn from_r1cs_file<'a>(
        path: impl AsRef<Path>,
        how: impl Into<Conversion<'a>>,
    ) -> Result<Self> {
        how.into().run(map_file(&File::open(path)?)?.as_ref())
    }

    /// Converts the content of a .r1cs file to this layout.
    pub fn from_r1cs_in(bytes: &[u8], layout: R1csLayout) -> Result<Self> {
        Conversion::from(R1csChoice::Given(layout)).run(bytes)
    }

    /// The given plain gates in a temporary file, followed by a cell for each public input that has none.
    /// They are not yet checked: see [`Self::check_gates`].
    pub fn from_gates(
        public_inputs: u32,
        witness_len: u32,
        gates: impl IntoIterator<Item = Gate>,
    ) -> Result<Self> {
        let mut writer = CircuitWriter::new(Relation::plain(), public_inputs, witness_len)?;
        gates.into_iter().try_for_each(|gate| writer.push(gate.row()))?;
        writer.finish()
    }

    pub(crate) fn from_blocks(file: BlockFile) -> Result<Self> {
        let (shape, relation): (Shape, Vec<u8>) = file.header()?;
        let relation = Relation::from_bytes(&relation)?;
        let (columns, width) = (relation.columns(), Width::from(relation.columns()));
        let Shape { gates, public_inputs, witness_len, variables } = shape;
        let most_block_bytes =
            RowBlock::most_bytes(width) + KeptConstraints::max_bytes(&relation, 1);
        ensure!(
            (1..=MAX_GATES).contains(&gates),
            "a circuit has from 1 to {MAX_GATES} gates, and this one has {gates}"
        );
        ensure!(
            gates.div_ceil(BLOCK_ROWS as u64) == file.blocks() as u64
                && gates * RowBlock::least_row_bytes(width) <= file.block_bytes().sum()
                && file.block_bytes().all(|bytes| bytes <= most_block_bytes),
            "the circuit's header claims {gates} gates, which is not what the file holds"
        );
        let eliminated = if KeptConstraints::go_with(&relation) { ELIMINATED_A_ROW } else { 0 };
        ensure!(
            public_inputs < witness_len
                && witness_len <= variables
                && u64::from(public_inputs) <= columns.wired as u64 * gates
                && u64::from(variables)
                    <= (width.cells as u64 + eliminated) * gates + MAX_UNUSED_VARIABLES,
            "{gates} gates cannot have {public_inputs} public inputs, {witness_len} witness values \
             and {variables} variables"
        );
        Ok(Self { file, shape, relation })
    }

    /// What each row must satisfy.
    pub fn relation(&self) -> &Relation {
        &self.relation
    }

    /// The number of rows, before padding.
    pub fn gates(&self) -> u64 {
        self.shape.gates
    }

    /// How many each witness has.
    pub fn public_inputs(&self) -> u32 {
        self.shape.public_inputs
    }

    /// The number of values in a witness, the constant 1 included.
    pub fn witness_len(&self) -> u32 {
        self.shape.witness_len
    }

    /// Every address is below this. Each one from [`Circuit::witness_len`] up is defined by the
    /// first row that has it, by a gate in which its coefficient is 1 or -1.
    pub fn variables(&self) -> u32 {
        self.shape.variables
    }

    /// Names the circuit, whichever kind of file it came from.
    pub fn digest(&self) -> Digest {
        self.file.digest()
    }

    /// The rows in `range`, which is cut short at the last.
    pub fn read(&self, range: Range<u64>) -> Result<Rows> {
        Ok(self.read_with_kept(range)?.0)
    }

    /// The same, and the constraints that those rows keep, each run with its row.
    pub fn read_with_kept(&self, range: Range<u64>) -> Result<(Rows, Vec<(u64, KeptConstraints)>)> {
        let (mut next, end) = (range.start as usize, range.end.min(self.gates()) as usize);
        let (mut rows, mut kept) =
            (Rows::with_capacity(self.width(), end.saturating_sub(next)), Vec::new());
        while next < end {
            let block = self.block(next / BLOCK_ROWS)?;
            let wanted = next % BLOCK_ROWS..block.rows.len().min(next % BLOCK_ROWS + end - next);
            next += wanted.len();
            if wanted.end == block.rows.len() {
                kept.extend(block.kept.into_iter().map(|it| (next as u64 - 1, it)));
            }
            wanted.for_each(|at| rows.push(block.rows.row(at)));
        }
        Ok((rows, kept))
    }

    /// All the rows in order, a few thousand at a time.
    pub fn stream(&self) -> impl Iterator<Item = Result<Rows>> {
        (0..self.file.blocks()).map(|number| Ok(self.block(number)?.rows))
    }

    /// Refuses a circuit with a gate or lookup that reads an unused cell, which constrains nothing.
    /// It reads every row, so it is for when keys are made.
    pub fn check_gates(&self) -> Result<()> {
        let check = |number| {
            let rows = self.block(number)?.rows;
            let mut rows = rows.iter().zip((number * BLOCK_ROWS) as u64..);
            rows.try_for_each(|(row, at)| {
                checkpoint();
                unused::refuse_reads(&self.relation, row, at)
            })
        };
        (0..self.file.blocks())
            .into_par_iter()
            .map(check)
            .find_first(Result::is_err)
            .unwrap_or(Ok(()))
    }

    /// The number of the R1CS constraint that one of the relation's gates came from on a row, if it
    /// came from one.
    pub fn source_constraint(&self, row: u64, gate: usize) -> Result<Option<u32>> {
        let block = self.block(row as usize / BLOCK_ROWS)?;
        Ok(block
            .sources
            .get(row as usize % BLOCK_ROWS * self.relation.gates().len() + gate)
            .copied())
    }

    /// The same for every gate of each row in a range. Rows that have sources come before those that do not.
    pub fn source_constraints(&self, range: Range<u64>) -> Result<Vec<u32>> {
        let (start, end) = (range.start as usize, range.end.min(self.gates()) as usize);
        let (mut sources, each) = (Vec::new(), self.relation.gates().len());
        for number in start / BLOCK_ROWS..end.div_ceil(BLOCK_ROWS) {
            sources.extend(self.block(number)?.sources.into_iter().take(BLOCK_ROWS * each));
        }
        Ok(sources
            .into_iter()
            .skip(start % BLOCK_ROWS * each)
            .take(end.saturating_sub(start) * each)
            .collect())
    }

    /// Writes the circuit in our own format. `path` must not be the file that it was opened from.
    pub fn write_to(&self, path: impl AsRef<Path>) -> Result<()> {
        let mut writer = BlockWriter::create(path, FORMAT)?;
        writer.push_all(self.file.blocks(), |number| self.file.read(number))?;
        writer.finish(&self.shape.with(&self.relation)).map(drop)
    }

    fn width(&self) -> Width {
        self.relation.columns().into()
    }

    fn block(&self, number: usize) -> Result<RowBlock> {
        checkpoint();
        let bytes = self.file.read(number)?;
        let expected = BLOCK_ROWS.min(self.gates() as usize - number * BLOCK_ROWS);
        let may_keep = |kept: &KeptConstraints| {
            KeptConstraints::go_with(&self.relation) && kept.last_wire() < self.witness_len()
        };
        RowBlock::from_bytes(&bytes, self.width(), expected)
            .filter(|block| block.rows.cells().iter().all(|&cell| cell < self.variables()))
            .filter(|block| block.kept.iter().all(may_keep))
            .ok_or_else(|| malformed!("block {number} of the circuit does not match its header"))
    }
}

/// Otherwise it is one of our own files, or an error.
fn is_r1cs(file: &File) -> Result<bool> {
    let mut magic = Vec::new();
    file.take(FORMAT.magic.len() as u64).read_to_end(&mut magic)?;
    let is_r1cs = magic.starts_with(R1CS_MAGIC.as_bytes());
    if !is_r1cs && magic != FORMAT.magic {
        return Err(Error::wrong_kind("neither a .r1cs file nor a Shardproof circuit", &magic));
    }
    Ok(is_r1cs)
}
