//! A circuit on disk, of which any range of gates can be read.

use std::{fs::File, io::Read, ops::Range, path::Path};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardproof_kernels::map_file;

use crate::{
    BlockFile, BlockWriter, Digest, Format, Gate, Result,
    circom::{R1CS_MAGIC, convert},
    error::{ensure, malformed},
    gate_block::{BLOCK_GATES, GateBlock, LEAST_GATE_BYTES},
};

pub(crate) const FORMAT: Format = Format { name: "circuit", magic: *b"SHPFcirc", version: 1 };

/// With three cells a gate, addresses still fit in 32 bits.
pub const MAX_GATES: u64 = 1 << 30;
/// Key generation keeps a counter for each variable, so a header may not claim many that no gate
/// could use.
const MAX_UNUSED_VARIABLES: u64 = 1 << 24;
/// Over twice the longest honest block, which has five new selectors in every gate.
const MAX_BLOCK_BYTES: u64 = 2 << 20;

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
}

/// Cheap to clone, and readable from many threads at once.
#[derive(Clone, Debug)]
pub struct Circuit {
    file: BlockFile,
    shape: Shape,
}

impl Circuit {
    /// Opens one of our own files, or converts a .r1cs file into a temporary one (in `TMPDIR`).
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let file = File::open(path)?;
        let mut magic = Vec::new();
        (&file).take(FORMAT.magic.len() as u64).read_to_end(&mut magic)?;
        if magic.starts_with(R1CS_MAGIC.as_bytes()) {
            return Self::from_r1cs(map_file(&file)?.as_ref());
        }
        ensure!(magic == FORMAT.magic, "neither a .r1cs file nor a Shardproof circuit");
        Self::from_blocks(BlockFile::from_file(file, FORMAT)?)
    }

    /// Converts the content of a .r1cs file.
    pub fn from_r1cs(bytes: &[u8]) -> Result<Self> {
        convert(bytes)
    }

    /// The given gates in a temporary file, followed by a cell for each public input that has none.
    /// They are not yet checked: see [`Self::check_gates`].
    pub fn from_gates(
        public_inputs: u32,
        witness_len: u32,
        gates: impl IntoIterator<Item = Gate>,
    ) -> Result<Self> {
        let mut writer = CircuitWriter::new(public_inputs, witness_len)?;
        gates.into_iter().try_for_each(|gate| writer.push(gate))?;
        writer.finish()
    }

    pub(crate) fn from_blocks(file: BlockFile) -> Result<Self> {
        let shape: Shape = file.header()?;
        let Shape { gates, public_inputs, witness_len, variables } = shape;
        ensure!(
            (1..=MAX_GATES).contains(&gates),
            "a circuit has from 1 to {MAX_GATES} gates, and this one has {gates}"
        );
        ensure!(
            gates.div_ceil(BLOCK_GATES as u64) == file.blocks() as u64
                && gates * LEAST_GATE_BYTES <= file.block_bytes().sum()
                && file.block_bytes().all(|bytes| bytes <= MAX_BLOCK_BYTES),
            "the circuit's header claims {gates} gates, which is not what the file holds"
        );
        ensure!(
            public_inputs < witness_len
                && witness_len <= variables
                && u64::from(public_inputs) <= 3 * gates
                && u64::from(variables) <= 3 * gates + MAX_UNUSED_VARIABLES,
            "{gates} gates cannot have {public_inputs} public inputs, {witness_len} witness values \
             and {variables} variables"
        );
        Ok(Self { file, shape })
    }

    /// The number of gates, before padding.
    pub fn gates(&self) -> u64 {
        self.shape.gates
    }

    pub fn public_inputs(&self) -> u32 {
        self.shape.public_inputs
    }

    /// The number of values in a witness, the constant 1 included.
    pub fn witness_len(&self) -> u32 {
        self.shape.witness_len
    }

    /// Every address is below this. Each one from [`Circuit::witness_len`] up is defined by the
    /// first gate that has it, in column `c` with `qo = -1`.
    pub fn variables(&self) -> u32 {
        self.shape.variables
    }

    /// Names the circuit, whichever kind of file it came from.
    pub fn digest(&self) -> Digest {
        self.file.digest()
    }

    /// The gates in `range`, which is cut short at the last gate.
    pub fn read(&self, range: Range<u64>) -> Result<Vec<Gate>> {
        let (mut next, end) = (range.start as usize, range.end.min(self.gates()) as usize);
        let mut gates = Vec::with_capacity(end.saturating_sub(next));
        while next < end {
            let block = self.block(next / BLOCK_GATES)?.gates;
            let wanted = &block[next % BLOCK_GATES..];
            gates.extend_from_slice(&wanted[..wanted.len().min(end - next)]);
            next += wanted.len();
        }
        Ok(gates)
    }

    /// All the gates in order, a few thousand at a time.
    pub fn stream(&self) -> impl Iterator<Item = Result<Vec<Gate>>> {
        (0..self.file.blocks()).map(|number| Ok(self.block(number)?.gates))
    }

    /// Refuses a circuit with a gate that reads an unused cell, which constrains nothing. It reads
    /// every gate, so it is for when keys are made.
    pub fn check_gates(&self) -> Result<()> {
        let check =
            |number| match self.block(number)?.gates.iter().position(Gate::reads_unused_cell) {
                None => Ok(()),
                Some(at) => Err(malformed!(
                    "gate {} reads an unused cell, in which a forger may put any value",
                    number * BLOCK_GATES + at
                )),
            };
        (0..self.file.blocks())
            .into_par_iter()
            .map(check)
            .find_first(Result::is_err)
            .unwrap_or(Ok(()))
    }

    /// The number of the R1CS constraint that a gate came from, if it came from one.
    pub fn source_constraint(&self, gate: u64) -> Result<Option<u32>> {
        let block = self.block(gate as usize / BLOCK_GATES)?;
        Ok(block.sources.get(gate as usize % BLOCK_GATES).copied())
    }

    /// The same for a range of gates. Those that have a source come before those that do not.
    pub fn source_constraints(&self, range: Range<u64>) -> Result<Vec<u32>> {
        let (start, end) = (range.start as usize, range.end.min(self.gates()) as usize);
        let mut sources = Vec::new();
        for number in start / BLOCK_GATES..end.div_ceil(BLOCK_GATES) {
            sources.extend(self.block(number)?.sources);
        }
        Ok(sources.into_iter().skip(start % BLOCK_GATES).take(end.saturating_sub(start)).collect())
    }

    /// Writes the circuit in our own format. `path` must not be the file that it was opened from.
    pub fn write_to(&self, path: impl AsRef<Path>) -> Result<()> {
        let mut writer = BlockWriter::create(path, FORMAT)?;
        writer.push_all(self.file.blocks(), |number| self.file.read(number))?;
        writer.finish(&self.shape).map(drop)
    }

    fn block(&self, number: usize) -> Result<GateBlock> {
        let bytes = self.file.read(number)?;
        let expected = BLOCK_GATES.min(self.gates() as usize - number * BLOCK_GATES);
        let in_range = |gate: &Gate| gate.cells.iter().all(|&cell| cell < self.variables());
        GateBlock::from_bytes(&bytes)
            .filter(|block| block.gates.len() == expected && block.gates.iter().all(in_range))
            .ok_or_else(|| malformed!("block {number} of the circuit does not match its header"))
    }
}

/// Takes gates one at a time into a temporary file, holding one block in memory.
pub(crate) struct CircuitWriter {
    writer: BlockWriter,
    block: GateBlock,
    shape: Shape,
    /// For each address up to the last public input, whether it has a cell.
    wired: Vec<bool>,
}

impl CircuitWriter {
    pub fn new(public_inputs: u32, witness_len: u32) -> Result<Self> {
        Ok(Self {
            writer: BlockWriter::temporary(FORMAT)?,
            block: GateBlock::default(),
            shape: Shape { gates: 0, public_inputs, witness_len, variables: witness_len },
            wired: vec![false; public_inputs as usize + 1],
        })
    }

    pub fn push(&mut self, gate: Gate) -> Result<()> {
        ensure!(self.shape.gates < MAX_GATES, "the circuit has more than {MAX_GATES} gates");
        for cell in gate.cells {
            self.shape.variables = self.shape.variables.max(cell.saturating_add(1));
            if let Some(wired) = self.wired.get_mut(cell as usize) {
                *wired = true;
            }
        }
        self.shape.gates += 1;
        self.block.gates.push(gate);
        if self.block.gates.len() == BLOCK_GATES {
            self.writer.push(&std::mem::take(&mut self.block).to_bytes())?;
        }
        Ok(())
    }

    /// Gates that come from R1CS constraints must precede all that do not.
    pub fn push_from(&mut self, constraint: u32, gate: Gate) -> Result<()> {
        self.block.sources.push(constraint);
        self.push(gate)
    }

    pub fn finish(mut self) -> Result<Circuit> {
        // The verifier reads every public input, and only a cell can answer that read.
        let unwired: Vec<_> =
            (1..=self.shape.public_inputs).filter(|&at| !self.wired[at as usize]).collect();
        for addresses in unwired.chunks(3) {
            let mut gate = Gate::default();
            gate.cells[..addresses.len()].copy_from_slice(addresses);
            self.push(gate)?;
        }
        if self.shape.gates == 0 {
            self.push(Gate::default())?;
        }
        if !self.block.gates.is_empty() {
            self.writer.push(&self.block.to_bytes())?;
        }
        Circuit::from_blocks(self.writer.finish(&self.shape)?)
    }
}
