//! The row that is being filled, and the file that it goes into.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use shardproof_relation::Relation;

use crate::{Circuit, CircuitWriter, Result, Row, Width};

pub(super) struct Sheet<'a> {
    pub fixed: Vec<Fr>,
    /// The builder's own numbers, which become addresses as the row is written.
    pub cells: Vec<u32>,
    addresses: &'a [u32],
    writer: CircuitWriter,
}

impl<'a> Sheet<'a> {
    pub fn new(relation: Relation, public_inputs: u32, addresses: &'a [u32]) -> Result<Self> {
        let Width { fixed, cells } = relation.columns().into();
        let writer = CircuitWriter::new(relation, public_inputs, addresses.len() as u32)?;
        Ok(Self { fixed: vec![Fr::ZERO; fixed], cells: vec![0; cells], addresses, writer })
    }

    pub fn next_row(&mut self) -> Result<()> {
        self.cells.iter_mut().for_each(|cell| *cell = self.addresses[*cell as usize]);
        self.writer.push(Row { fixed: &self.fixed, cells: &self.cells })?;
        self.fixed.fill(Fr::ZERO);
        self.cells.fill(0);
        Ok(())
    }

    pub fn finish(self) -> Result<Circuit> {
        self.writer.finish()
    }
}
