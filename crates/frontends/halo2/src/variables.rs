//! Which cells are one variable, and which of those are constants.
//!
//! Every advice cell, instance value and distinct constant has a number, in that order, and a
//! variable is named by the highest number in it. So it is a constant exactly if that one is.

use std::collections::HashMap;

use ark_ff::AdditiveGroup;
use halo2_axiom::plonk::{self, Any, Column};
use shardproof_relation::Fr;

use crate::{
    Error, Result,
    polynomial::{Preset, Source},
    synthesis::Synthesis,
};

pub struct Variables {
    advice_columns: usize,
    usable_rows: usize,
    instance_lengths: Vec<usize>,
    first_constant: u32,
    /// The first is zero.
    constants: Vec<Fr>,
    /// For each number, a higher one in the same variable, or itself. In the end, the highest.
    names: Vec<u32>,
}

impl Variables {
    pub fn of(synthesis: &Synthesis) -> Result<Self> {
        let (advice_columns, usable_rows) = (synthesis.assigned.len(), synthesis.usable_rows);
        let instance_lengths = synthesis.instance_lengths.clone();
        let cells = advice_columns * usable_rows + instance_lengths.iter().sum::<usize>();
        u32::try_from(cells + 2 * synthesis.copies.len() + 1).map_err(|_| Error::TooLarge)?;
        let (first_constant, constants) = (cells as u32, vec![Fr::ZERO]);
        let names = (0..=first_constant).collect();
        let mut all = Self {
            advice_columns,
            usable_rows,
            instance_lengths,
            first_constant,
            constants,
            names,
        };

        let mut is_blank: Vec<bool> =
            synthesis.assigned.iter().flatten().map(Option::is_none).collect();
        let mut numbers = HashMap::from([(Fr::ZERO, first_constant)]);
        let permuted = synthesis.system.permutation().get_columns();
        for copy in &synthesis.copies {
            if let Some(&(column, _)) = copy.iter().find(|(column, _)| !permuted.contains(column)) {
                return Err(plonk::Error::ColumnNotInPermutation(column).into());
            }
            let [a, b] = copy.map(|(column, row)| all.copied(synthesis, column, row, &mut numbers));
            for cell in [a, b] {
                is_blank.get_mut(cell as usize).into_iter().for_each(|is| *is = false);
            }
            all.tie(a, b)?;
        }
        // halo2 gives zero to a cell that nothing assigns. Saying so here lets a lookup that has no
        // selector be settled at once on the rows that the circuit does not use.
        for (cell, _) in is_blank.iter().enumerate().filter(|(_, is)| **is) {
            all.names[cell] = first_constant;
        }
        for cell in (0..all.names.len()).rev() {
            all.names[cell] = all.names[all.names[cell] as usize];
        }
        Ok(all)
    }

    /// The number of one end of a copy constraint.
    fn copied(
        &mut self,
        synthesis: &Synthesis,
        column: Column<Any>,
        row: usize,
        numbers: &mut HashMap<Fr, u32>,
    ) -> u32 {
        let source = match column.column_type() {
            Any::Advice(_) => Source::Advice(column.index()),
            Any::Instance => Source::Instance(column.index()),
            Any::Fixed => {
                let value = synthesis.preset((Preset::Fixed(column.index()), 0), row);
                return *numbers.entry(value).or_insert_with(|| {
                    self.constants.push(value);
                    self.names.push(self.names.len() as u32);
                    self.names.len() as u32 - 1
                });
            }
        };
        self.number(source, row).expect("copies are between usable rows")
    }

    fn tie(&mut self, a: u32, b: u32) -> Result<()> {
        let [a, b] = [a, b].map(|mut cell| {
            while self.names[cell as usize] != cell {
                self.names[cell as usize] = self.names[self.names[cell as usize] as usize];
                cell = self.names[cell as usize];
            }
            cell
        });
        if let Some((one, other)) = self.constant(a).zip(self.constant(b)).filter(|_| a != b) {
            return Err(Error::UnequalConstants(one.to_string(), other.to_string()));
        }
        self.names[a.min(b) as usize] = a.max(b);
        Ok(())
    }

    /// `None` in a row that halo2 blinds. An instance column is zero after its values.
    fn number(&self, source: Source, row: usize) -> Option<u32> {
        match source {
            Source::Advice(_) if row >= self.usable_rows => None,
            Source::Advice(column) => Some((column * self.usable_rows + row) as u32),
            Source::Instance(column) if row >= self.instance_lengths[column] => {
                Some(self.first_constant)
            }
            Source::Instance(column) => {
                let before: usize = self.instance_lengths[..column].iter().sum();
                Some(self.instances().start + (before + row) as u32)
            }
        }
    }

    /// The variable in a cell, unless halo2 blinds it.
    pub fn at(&self, source: Source, row: usize) -> Option<u32> {
        self.number(source, row).map(|cell| self.of_cell(cell))
    }

    pub fn of_cell(&self, cell: u32) -> u32 {
        self.names[cell as usize]
    }

    /// Every variable's name is below this.
    pub fn bound(&self) -> usize {
        self.names.len()
    }

    pub fn constant(&self, variable: u32) -> Option<Fr> {
        variable.checked_sub(self.first_constant).map(|at| self.constants[at as usize])
    }

    /// The numbers of the instance values.
    pub fn instances(&self) -> std::ops::Range<u32> {
        (self.advice_columns * self.usable_rows) as u32..self.first_constant
    }

    pub fn check_shape(&self, advice: usize, lengths: impl Iterator<Item = usize>) -> Result<()> {
        let same = advice == self.advice_columns && lengths.eq(self.instance_lengths.clone());
        same.then_some(()).ok_or(Error::Shape)
    }

    /// The value under each number, if the cells of every variable agree.
    pub fn values(&self, value: impl Fn(Source, usize) -> Fr) -> Result<Vec<Fr>> {
        let cells = self.cells().map(|(source, row)| value(source, row));
        let values: Vec<Fr> = cells.chain(self.constants.iter().copied()).collect();
        let describe = |cell: usize| match self.cells().nth(cell) {
            Some((source, row)) => source.on(row),
            None => format!("the constant {}", values[cell]),
        };
        match (0..values.len()).find(|&cell| values[cell] != values[self.names[cell] as usize]) {
            None => Ok(values),
            Some(cell) => Err(Error::BrokenCopy {
                cell: describe(cell),
                tied_to: describe(self.names[cell] as usize),
            }),
        }
    }

    /// In the order of their numbers.
    fn cells(&self) -> impl Iterator<Item = (Source, usize)> {
        let advice = (0..self.advice_columns).map(|at| (Source::Advice(at), self.usable_rows));
        let instances = (0..).map(Source::Instance).zip(self.instance_lengths.iter().copied());
        advice.chain(instances).flat_map(|(source, rows)| (0..rows).map(move |row| (source, row)))
    }
}
