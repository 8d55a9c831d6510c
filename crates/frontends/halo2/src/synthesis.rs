//! All that a halo2 circuit fixes: its constraint system, fixed columns, selectors and copies.

use ark_ff::AdditiveGroup;
use halo2_axiom::{
    circuit::Value,
    plonk::{
        self, Advice, Any, Assigned, Assignment, Challenge, Circuit, Column, ConstraintSystem,
        Fixed, FloorPlanner, Instance, Selector,
    },
};
use shardproof_relation::Fr;

use crate::{
    Error, Halo2Fr, Result,
    polynomial::{Preset, Query, Source},
    scalar,
};

pub struct Synthesis {
    pub system: ConstraintSystem<Halo2Fr>,
    pub instance_lengths: Vec<usize>,
    pub rows: usize,
    /// The rows after these hold halo2's blinding.
    pub usable_rows: usize,
    pub copies: Vec<[(Column<Any>, usize); 2]>,
    /// For each advice cell, the region that assigns it, if one does.
    pub assigned: Vec<Vec<Option<u32>>>,
    /// Their names. The first stands for what is outside every region.
    regions: Vec<String>,
    region: u32,
    fixed: Vec<Vec<Fr>>,
    selectors: Vec<Vec<bool>>,
    /// Some of halo2's calls cannot return an error, so it waits here.
    refused: Option<plonk::Error>,
}

pub fn configure<C: Circuit<Halo2Fr>>(
    circuit: &C,
) -> Result<(ConstraintSystem<Halo2Fr>, C::Config)> {
    let mut system = ConstraintSystem::default();
    let config = C::configure_with_params(&mut system, circuit.params());
    if system.num_challenges() > 0 {
        return Err(Error::Challenge);
    }
    match system.advice_column_phase().iter().position(|&phase| phase > 0) {
        Some(column) => Err(Error::LaterPhase { column }),
        None => Ok((system, config)),
    }
}

impl Synthesis {
    pub fn of<C: Circuit<Halo2Fr>>(
        k: u32,
        circuit: &C,
        instance_lengths: &[usize],
    ) -> Result<Self> {
        let (system, config) = configure(circuit)?;
        let rows = 1u32.checked_shl(k).ok_or(Error::TooLarge)? as usize;
        if rows < system.minimum_rows() {
            return Err(plonk::Error::NotEnoughRowsAvailable { current_k: k }.into());
        }
        let usable_rows = rows - system.blinding_factors() - 1;
        if instance_lengths.len() != system.num_instance_columns() {
            return Err(Error::Shape);
        }
        if instance_lengths.iter().any(|&length| length > usable_rows) {
            return Err(plonk::Error::InstanceTooLarge.into());
        }
        let constants = system.constants().clone();
        let mut synthesis = Self {
            instance_lengths: instance_lengths.to_vec(),
            rows,
            usable_rows,
            copies: Vec::new(),
            assigned: vec![vec![None; usable_rows]; system.num_advice_columns()],
            regions: vec![String::new()],
            region: 0,
            fixed: vec![vec![Fr::ZERO; rows]; system.num_fixed_columns()],
            selectors: vec![vec![false; rows]; system.num_selectors()],
            refused: None,
            system,
        };
        C::FloorPlanner::synthesize(&mut synthesis, circuit, config, constants)?;
        synthesis.refused.take().map_or(Ok(synthesis), |error| Err(error.into()))
    }

    /// Rotations wrap around.
    pub fn rotated(&self, row: usize, rotation: i32) -> usize {
        row.wrapping_add_signed(rotation as isize) % self.rows
    }

    pub fn preset(&self, (column, rotation): Query<Preset>, row: usize) -> Fr {
        let row = self.rotated(row, rotation);
        match column {
            Preset::Fixed(column) => self.fixed[column][row],
            Preset::Selector(column) => self.selectors[column][row].into(),
        }
    }

    /// The name of the region that assigns a cell.
    pub fn region(&self, source: Source, row: usize) -> Option<&str> {
        let Source::Advice(column) = source else { return None };
        let region = (*self.assigned[column].get(row)?)?;
        Some(self.regions[region as usize].as_str()).filter(|name| !name.is_empty())
    }

    fn accepts(&mut self, row: usize) -> bool {
        let (is_usable, current_k) = (row < self.usable_rows, self.rows.ilog2());
        if !is_usable {
            self.refused = Some(plonk::Error::NotEnoughRowsAvailable { current_k });
        }
        is_usable
    }
}

impl Assignment<Halo2Fr> for Synthesis {
    fn enable_selector<A, AR>(
        &mut self,
        _: A,
        selector: &Selector,
        row: usize,
    ) -> std::result::Result<(), plonk::Error> {
        if self.accepts(row) {
            self.selectors[selector.index()][row] = true;
        }
        Ok(())
    }

    fn assign_advice<'v>(
        &mut self,
        column: Column<Advice>,
        row: usize,
        _: Value<Assigned<Halo2Fr>>,
    ) -> Value<&'v Assigned<Halo2Fr>> {
        if self.accepts(row) {
            self.assigned[column.index()][row] = Some(self.region);
        }
        Value::unknown()
    }

    fn assign_fixed(&mut self, column: Column<Fixed>, row: usize, to: Assigned<Halo2Fr>) {
        if self.accepts(row) {
            self.fixed[column.index()][row] = scalar(to.evaluate());
        }
    }

    fn fill_from_row(
        &mut self,
        column: Column<Fixed>,
        row: usize,
        to: Value<Assigned<Halo2Fr>>,
    ) -> std::result::Result<(), plonk::Error> {
        let mut known = None;
        to.map(|value| known = Some(scalar(value.evaluate())));
        if self.accepts(row) {
            let value = known.ok_or(plonk::Error::Synthesis)?;
            self.fixed[column.index()][row..self.usable_rows].fill(value);
        }
        Ok(())
    }

    fn copy(&mut self, left: Column<Any>, left_row: usize, right: Column<Any>, right_row: usize) {
        if self.accepts(left_row) && self.accepts(right_row) {
            self.copies.push([(left, left_row), (right, right_row)]);
        }
    }

    fn query_instance(
        &self,
        _: Column<Instance>,
        _: usize,
    ) -> std::result::Result<Value<Halo2Fr>, plonk::Error> {
        Ok(Value::unknown())
    }

    fn get_challenge(&self, _: Challenge) -> Value<Halo2Fr> {
        unreachable!("a circuit that has one was refused")
    }

    fn enter_region<NR: Into<String>, N: FnOnce() -> NR>(&mut self, name: N) {
        self.region = self.regions.len() as u32;
        self.regions.push(name().into());
    }

    fn exit_region(&mut self) {
        self.region = 0;
    }

    fn annotate_column<A, AR>(&mut self, _: A, _: Column<Any>) {}

    fn push_namespace<NR, N>(&mut self, _: N) {}

    fn pop_namespace(&mut self, _: Option<String>) {}
}
