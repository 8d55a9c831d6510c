//! Writing a circuit a row at a time.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use shardproof_relation::Relation;

use crate::{
    BlockWriter, Circuit, KeptConstraints, MAX_GATES, Result, Row, Width,
    circuit::{FORMAT, Shape},
    error::ensure,
    row_block::{BLOCK_ROWS, RowBlock},
    unused,
};

/// Takes rows into a temporary file (in `TMPDIR`), holding one block in memory.
pub struct CircuitWriter {
    writer: BlockWriter,
    block: RowBlock,
    shape: Shape,
    relation: Relation,
    /// For each address up to the last public input, whether it has a wired cell.
    wired: Vec<bool>,
}

impl CircuitWriter {
    /// For witnesses of `witness_len` values. It has no rows yet.
    pub fn new(relation: Relation, public_inputs: u32, witness_len: u32) -> Result<Self> {
        Ok(Self {
            writer: BlockWriter::temporary(FORMAT)?,
            block: RowBlock::new(relation.columns().into()),
            shape: Shape { gates: 0, public_inputs, witness_len, variables: witness_len },
            relation,
            wired: vec![false; public_inputs as usize + 1],
        })
    }

    /// # Panics
    /// If the row does not have the relation's width.
    pub fn push(&mut self, row: Row) -> Result<()> {
        ensure!(self.shape.gates < MAX_GATES, "the circuit has more than {MAX_GATES} gates");
        if self.block.rows.len() == BLOCK_ROWS {
            self.writer.push(&self.block.to_bytes())?;
            self.block = RowBlock::new(row.width());
        }
        self.block.rows.push(row);
        self.shape.gates += 1;
        for cell in row.cells {
            self.shape.variables = self.shape.variables.max(cell.saturating_add(1));
        }
        for &cell in &row.cells[..self.relation.columns().wired] {
            if let Some(wired) = self.wired.get_mut(cell as usize) {
                *wired = true;
            }
        }
        Ok(())
    }

    /// Rows that come from R1CS constraints must precede all that do not. `sources` has a
    /// constraint for each of the relation's gates.
    pub(crate) fn push_from(&mut self, sources: &[u32], row: Row) -> Result<()> {
        self.push(row).map(|()| self.block.sources.extend(sources))
    }

    /// Keeps constraints with the latest row's block. If that has no room, idle rows lead to the next.
    pub(crate) fn keep(&mut self, kept: KeptConstraints) -> Result<()> {
        while self.block.rows.is_empty()
            || !KeptConstraints::fit_a_block(self.block.kept.iter().chain([&kept]))
        {
            self.push_idle(&[])?;
        }
        self.block.kept.push(kept);
        Ok(())
    }

    /// Adds a cell for each public input that has none: the verifier reads every one, and only a
    /// cell can answer that read. The rows are not yet checked: see [`Circuit::check_gates`].
    pub fn finish(mut self) -> Result<Circuit> {
        let unwired: Vec<_> =
            (1..=self.shape.public_inputs).filter(|&at| !self.wired[at as usize]).collect();
        for addresses in unwired.chunks(self.relation.columns().wired) {
            ensure!(
                unused::rests_on_zeros(&self.relation),
                "public input {} has no wired cell, and a gate without a selector would bind one",
                addresses[0] - 1
            );
            self.push_idle(addresses)?;
        }
        if self.shape.gates == 0 {
            self.push_idle(&[])?;
        }
        self.writer.push(&self.block.to_bytes())?;
        Circuit::from_blocks(self.writer.finish(&self.shape.with(&self.relation))?)
    }

    fn push_idle(&mut self, addresses: &[u32]) -> Result<()> {
        let (Width { fixed, cells: width }, mut cells) =
            (self.block.rows.width(), addresses.to_vec());
        cells.resize(width, 0);
        self.push(Row { fixed: &vec![Fr::ZERO; fixed], cells: &cells })
    }
}
