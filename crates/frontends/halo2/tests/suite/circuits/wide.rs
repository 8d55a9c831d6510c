//! A chain of circomlib's Poseidon hashes, one a row: the cheapest way that halo2 has to hash.

use std::sync::LazyLock;

use ark_ff::PrimeField;
use halo2_axiom::arithmetic::Field;
use halo2_axiom::circuit::{Layouter, SimpleFloorPlanner, Value};
use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::{
    Advice, Circuit, Column, ConstraintSystem, Error, Expression, Instance, Selector,
};
use light_poseidon::parameters::bn254_x5::get_poseidon_parameters;

use super::base::Assigned;

/// The two inputs, 77 fifth powers and the hash.
const CELLS: usize = 80;

/// A coefficient for each cell, and then a constant.
type Linear = [Fr; CELLS + 1];

/// Each cell after the inputs is `Σ factor·linear^5`. halo2's expressions are trees, so the linear
/// layers are multiplied out.
static STEPS: LazyLock<Vec<Vec<(Fr, Linear)>>> = LazyLock::new(|| {
    let parameters = get_poseidon_parameters::<ark_bn254::Fr>(3).unwrap();
    let convert = |value: &ark_bn254::Fr| Fr::from_raw(value.into_bigint().0);
    let mds = |i: usize, j: usize| convert(&parameters.mds[i][j]);
    let unit = |at: usize| -> Linear { std::array::from_fn(|i| Fr::from(u64::from(i == at))) };
    let (mut state, mut steps) = ([[Fr::ZERO; CELLS + 1], unit(0), unit(1)], Vec::new());
    for (round, constants) in parameters.ark.chunks(3).enumerate() {
        state.iter_mut().zip(constants).for_each(|(x, constant)| x[CELLS] += convert(constant));
        if round == 64 {
            steps.push((0..3).map(|j| (mds(0, j), state[j])).collect());
            break;
        }
        for (at, x) in
            state.iter_mut().enumerate().take(if (4..61).contains(&round) { 1 } else { 3 })
        {
            if (round, at) == (0, 0) {
                x[CELLS] = x[CELLS].pow([5]);
            } else {
                steps.push(vec![(Fr::ONE, *x)]);
                *x = unit(steps.len() + 1);
            }
        }
        let mixed = |i, cell: usize| (0..3).map(|j| mds(i, j) * state[j][cell]).sum();
        state = std::array::from_fn(|i| std::array::from_fn(|cell| mixed(i, cell)));
    }
    steps
});

#[derive(Clone)]
pub struct HashARow(Vec<Vec<Fr>>);

/// The last hash is public.
pub fn poseidon(count: u64, seed: u64) -> Assigned<HashARow> {
    let mut hash = Fr::from(seed);
    let row = |sibling: u64| {
        let mut cells = vec![hash, Fr::from(sibling)];
        for step in &*STEPS {
            let value =
                |x: &Linear| cells.iter().zip(x).fold(x[CELLS], |sum, (c, by)| sum + c * by);
            hash = step.iter().map(|(factor, x)| factor * value(x).pow_vartime([5])).sum();
            cells.push(hash);
        }
        cells
    };
    (HashARow((0..count).map(row).collect()), vec![vec![hash]])
}

impl Circuit<Fr> for HashARow {
    type Config = (Selector, [Column<Advice>; CELLS], Column<Instance>);
    type FloorPlanner = SimpleFloorPlanner;
    type Params = ();

    fn without_witnesses(&self) -> Self {
        self.clone()
    }

    fn configure(system: &mut ConstraintSystem<Fr>) -> Self::Config {
        let (on, instance) = (system.selector(), system.instance_column());
        let cells: [_; CELLS] = std::array::from_fn(|_| system.advice_column());
        [cells[0], cells[1], cells[CELLS - 1]]
            .into_iter()
            .for_each(|it| system.enable_equality(it));
        system.enable_equality(instance);
        // halo2-axiom stops at degree 5 unless it is told.
        system.set_minimum_degree(6);
        let power = |(factor, x): &(Fr, Linear)| {
            let terms = cells.iter().zip(x).filter(|(_, by)| **by != Fr::ZERO);
            let x = terms
                .fold(Expression::Constant(x[CELLS]), |sum, (cell, by)| sum + cell.cur() * *by);
            x.clone().square().square() * x * *factor
        };
        system.create_gate("poseidon", |_| {
            let rest = |(step, cell): (&Vec<_>, &Column<Advice>)| {
                on.expr() * step.iter().map(power).fold(cell.cur(), |rest, power| rest - power)
            };
            STEPS.iter().zip(&cells[2..]).map(rest).collect::<Vec<_>>()
        });
        (on, cells, instance)
    }

    fn synthesize(
        &self,
        config: Self::Config,
        mut layouter: impl Layouter<Fr>,
    ) -> Result<(), Error> {
        let (on, columns, instance) = config;
        let last = layouter.assign_region(
            || "chain",
            |mut region| {
                let mut last = None;
                for (row, values) in self.0.iter().enumerate() {
                    on.enable(&mut region, row)?;
                    let assign = |(&column, &value)| {
                        region.assign_advice(column, row, Value::known(value)).cell()
                    };
                    let cells: Vec<_> = columns.iter().zip(values).map(assign).collect();
                    if let Some(before) = last.replace(cells[CELLS - 1]) {
                        region.constrain_equal(before, cells[0]);
                    }
                }
                last.ok_or(Error::Synthesis)
            },
        )?;
        layouter.constrain_instance(last, instance, 0);
        Ok(())
    }
}
