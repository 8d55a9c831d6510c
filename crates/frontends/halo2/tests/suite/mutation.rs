//! Changing an assignment, and asking both halo2's `MockProver` and the imported circuit about it.

use std::{collections::BTreeSet, sync::Arc};

use halo2_axiom::arithmetic::Field;
use halo2_axiom::circuit::{Layouter, Value};
use halo2_axiom::dev::{AdviceCellValue, MockProver, VerifyFailure};
use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::{self, Any, Circuit, Column, ConstraintSystem};
use rayon::iter::ParallelIterator;
use shardproof_circuit::Constraint;
use shardproof_halo2::{Error, Imported};

use crate::circuits::base::Assigned;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Satisfied,
    Copy,
    Gate,
    Lookup,
}

pub type Cell = (Column<Any>, usize);

/// A circuit, its import, and what a mutation needs to know of its assignment.
pub struct Subject<C> {
    pub k: u32,
    assigned: Assigned<C>,
    pub imported: Imported,
    /// Every advice cell that the circuit assigns, and every instance value.
    pub cells: Vec<(Cell, Fr)>,
    permuted: Vec<Column<Any>>,
    next_copy: Vec<Vec<(usize, usize)>>,
}

impl<C: Circuit<Fr>> Subject<C> {
    pub fn new(k: u32, assigned: Assigned<C>) -> Self {
        let (circuit, instances) = &assigned;
        let imported = Imported::allowing_unconstrained(
            k,
            circuit,
            &Vec::from_iter(instances.iter().map(Vec::len)),
        )
        .unwrap();
        let mock = MockProver::run(k, circuit, instances.clone()).unwrap();
        let mut system = ConstraintSystem::default();
        C::configure_with_params(&mut system, circuit.params());
        let (mut cells, mut blank) = (Vec::new(), ConstraintSystem::<Fr>::default());
        for column in (0..system.num_advice_columns()).map(|_| blank.advice_column()) {
            for (row, cell) in mock.advice_values(column).iter().enumerate() {
                // The cells that nothing assigns share one zero.
                if let AdviceCellValue::Assigned(value) = cell
                    && Arc::strong_count(value) == 1
                {
                    cells.push(((column.into(), row), value.evaluate()));
                }
            }
        }
        for values in instances {
            let column = blank.instance_column().into();
            cells.extend((0..).map(|row| (column, row)).zip(values.clone()));
        }
        let permuted = mock.permutation().columns().to_vec();
        let next_copy = mock.permutation().mapping().map(ParallelIterator::collect).collect();
        let subject = Self { k, assigned, imported, cells, permuted, next_copy };
        assert_eq!(subject.verdict(&[]), Verdict::Satisfied);
        subject
    }

    /// The cell and all its copies, by halo2's own account.
    pub fn copies(&self, (column, row): Cell) -> Vec<Cell> {
        let Some(at) = self.permuted.iter().position(|it| *it == column) else {
            return vec![(column, row)];
        };
        let next =
            |&(c, r): &(usize, usize)| Some(self.next_copy[c][r]).filter(|it| *it != (at, row));
        std::iter::successors(Some((at, row)), next).map(|(c, r)| (self.permuted[c], r)).collect()
    }

    /// Panics unless halo2 finds the same kind of fault, or none if we find none.
    pub fn verdict(&self, changes: &[(Cell, Fr)]) -> Verdict {
        let (circuit, mut instances) =
            (Mutated(&self.assigned.0, changes), self.assigned.1.clone());
        for ((column, row), value) in
            changes.iter().filter(|(it, _)| *it.0.column_type() == Any::Instance)
        {
            // The zeros after its values cannot be changed.
            instances[column.index()].get_mut(*row).into_iter().for_each(|it| *it = *value);
        }
        let ours = match self.imported.witness(&circuit, &instances) {
            Err(Error::BrokenCopy { .. }) => Verdict::Copy,
            witness => match self.imported.circuit().first_failure(&witness.unwrap()).unwrap() {
                None => Verdict::Satisfied,
                Some(failure) if matches!(failure.constraint, Constraint::Gate { .. }) => {
                    Verdict::Gate
                }
                Some(_) => Verdict::Lookup,
            },
        };
        if let Ok(witness) = self.imported.witness(&circuit, &instances) {
            assert_eq!(self.imported.check(&witness).is_ok(), ours == Verdict::Satisfied);
        }
        let failures = MockProver::run(self.k, &circuit, instances).unwrap().verify().err();
        let kind = |failure: &VerifyFailure| match failure {
            VerifyFailure::Permutation { .. } => Verdict::Copy,
            VerifyFailure::ConstraintNotSatisfied { .. } => Verdict::Gate,
            VerifyFailure::Lookup { .. } => Verdict::Lookup,
            other => panic!("{other}"),
        };
        let theirs: BTreeSet<_> =
            failures.map_or([Verdict::Satisfied].into(), |all| all.iter().map(kind).collect());
        assert!(theirs.contains(&ours), "{ours:?} and not {theirs:?}, after {changes:?}");
        ours
    }

    /// Changes each cell alone, and then with all its copies: by a little, and out of every range.
    pub fn verdicts<'a>(
        &self,
        cells: impl IntoIterator<Item = &'a (Cell, Fr)>,
    ) -> BTreeSet<Verdict> {
        let mut verdicts = BTreeSet::new();
        for &(cell, value) in cells {
            verdicts.insert(self.verdict(&[(cell, value + Fr::ONE)]));
            for value in [value + Fr::ONE, -value - Fr::ONE] {
                let changes: Vec<_> = self.copies(cell).into_iter().map(|it| (it, value)).collect();
                verdicts.insert(self.verdict(&changes));
            }
        }
        verdicts
    }
}

/// The circuit, with some advice cells assigned once more.
pub struct Mutated<'a, C>(pub &'a C, pub &'a [(Cell, Fr)]);

impl<C: Circuit<Fr>> Circuit<Fr> for Mutated<'_, C> {
    type Config = C::Config;
    type FloorPlanner = C::FloorPlanner;
    type Params = C::Params;

    fn without_witnesses(&self) -> Self {
        Self(self.0, &[])
    }

    fn params(&self) -> C::Params {
        self.0.params()
    }

    fn configure(system: &mut ConstraintSystem<Fr>) -> C::Config {
        C::configure(system)
    }

    fn configure_with_params(system: &mut ConstraintSystem<Fr>, params: C::Params) -> C::Config {
        C::configure_with_params(system, params)
    }

    fn synthesize(
        &self,
        config: C::Config,
        mut layouter: impl Layouter<Fr>,
    ) -> Result<(), plonk::Error> {
        self.0.synthesize(config, layouter.namespace(|| "as it was"))?;
        // Every region of halo2-axiom starts at row 0.
        layouter.assign_region(
            || "changes",
            |mut region| {
                for &((column, row), value) in self.1 {
                    if let Ok(column) = column.try_into() {
                        region.assign_advice(column, row, Value::known(value));
                    }
                }
                Ok(())
            },
        )
    }
}
