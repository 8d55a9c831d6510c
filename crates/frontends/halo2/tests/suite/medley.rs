//! A small circuit with all that halo2-base does not use.

use halo2_axiom::circuit::{Layouter, SimpleFloorPlanner, Value};
use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::{
    Advice, Any, Circuit, Column, ConstraintSystem, Error, Expression, Fixed, Instance, Selector,
    TableColumn,
};

use crate::mutation::Subject;
use crate::mutation::Verdict::{Copy, Gate, Lookup, Satisfied};

const FIBONACCI: [u64; 6] = [1, 1, 2, 3, 5, 8];

#[derive(Clone)]
pub struct Medley;

#[derive(Clone)]
pub struct Config {
    advice: [Column<Advice>; 4],
    fixed: [Column<Fixed>; 3],
    instances: [Column<Instance>; 2],
    selectors: [Selector; 4],
    table: [TableColumn; 2],
}

pub fn assigned() -> (Medley, Vec<Vec<Fr>>) {
    (Medley, vec![[8, 8, 1].map(Fr::from).into(), [30, 77].map(Fr::from).into()])
}

impl Circuit<Fr> for Medley {
    type Config = Config;
    type FloorPlanner = SimpleFloorPlanner;
    type Params = ();

    fn without_witnesses(&self) -> Self {
        Self
    }

    fn configure(system: &mut ConstraintSystem<Fr>) -> Config {
        let advice @ [a, b, c, d] = [(); 4].map(|()| system.advice_column());
        let fixed @ [left, right, constants] = [(); 3].map(|()| system.fixed_column());
        let instances @ [copied, queried] = [(); 2].map(|()| system.instance_column());
        let selectors @ [steps, reads, squares, small] = [
            system.selector(),
            system.selector(),
            system.complex_selector(),
            system.complex_selector(),
        ];
        let table @ [root, square] = [(); 2].map(|()| system.lookup_table_column());
        for column in [a.into(), d.into(), Column::<Any>::from(copied)] {
            system.enable_equality(column);
        }
        system.enable_constant(constants);
        system.create_gate("step", |_| [steps.expr() * (a.prev() + a.cur() - a.next())]);
        system.create_gate("instance", |_| {
            [reads.expr() * (-queried.cur() + queried.rot(2) + a.rot(3) * Fr::from(10))]
        });
        // It has no selector, and `right` turns off its read of the last row, which halo2 blinds.
        system.create_gate("weights", |_| {
            [("ζ", left.cur() * (b.cur() - a.cur()) + right.prev() * (b.prev() - left.next()))]
        });
        system.lookup("square", |_| {
            vec![(squares.expr() * a.cur(), root), (squares.expr() * c.cur(), square)]
        });
        system.lookup_any("small", |_| {
            let one = Expression::Constant(Fr::from(1));
            vec![(small.expr() * (d.cur() + one), left.cur() + left.cur())]
        });
        system.lookup("any root", |_| vec![(d.next() * right.cur(), root)]);
        Config { advice, fixed, instances, selectors, table }
    }

    fn synthesize(&self, config: Config, mut layouter: impl Layouter<Fr>) -> Result<(), Error> {
        let Config { advice: [a, b, c, d], fixed: [left, right, _], .. } = config;
        let [steps, reads, squares, small] = config.selectors;
        let known = |value: u64| Value::known(Fr::from(value));
        layouter.assign_table(
            || "squares",
            |mut table| {
                (0..10).try_for_each(|x| {
                    table.assign_cell(|| "", config.table[0], x as usize, || known(x))?;
                    table.assign_cell(|| "", config.table[1], x as usize, || known(x * x))
                })
            },
        )?;
        let [first, last, zero] = layouter.assign_region(
            || "all",
            |mut region| {
                let mut cells = Vec::new();
                for (row, value) in FIBONACCI.into_iter().enumerate() {
                    cells.push(region.assign_advice(a, row, known(value)).cell());
                    region.assign_advice(b, row, known(value));
                    region.assign_advice(c, row, known(value * value));
                    region.assign_fixed(left, row, Fr::from(row as u64));
                    squares.enable(&mut region, row)?;
                }
                (1..5).try_for_each(|row| steps.enable(&mut region, row))?;
                reads.enable(&mut region, 0)?;
                region.assign_fixed(right, 4, Fr::from(1));
                region.assign_fixed(left, 6, Fr::from(5));
                region.assign_advice(d, 5, known(9));
                region.assign_advice(d, 0, known(3));
                small.enable(&mut region, 0)?;
                region.constrain_constant(cells[0], Fr::from(1))?;
                Ok([cells[0], cells[5], region.assign_advice(d, 2, known(0)).cell()])
            },
        )?;
        // The last is beyond the instance's values, where halo2 has zeros.
        for (row, cell) in [last, last, first, zero].into_iter().enumerate() {
            layouter.constrain_instance(cell, config.instances[0], row);
        }
        Ok(())
    }
}

#[test]
fn every_cell_changed() {
    let subject = Subject::new(5, assigned());
    assert_eq!(subject.verdicts(&subject.cells), [Satisfied, Copy, Gate, Lookup].into());
}

/// A forger does not ask the importer for a witness, so the circuit itself must bind the instances
/// and the constants.
#[test]
fn a_witness_that_the_importer_would_not_make_fails_too() {
    let ((medley, instances), subject) = (assigned(), Subject::new(5, assigned()));
    let witness = subject.imported.witness(&medley, &instances).unwrap();
    assert_eq!(witness.public(5).unwrap(), [8, 8, 1, 30, 77].map(ark_bn254::Fr::from));
    for (input, gate) in
        [(0, "equal instances"), (1, "equal instances"), (2, "constant"), (3, "instance")]
    {
        let mut values = witness.public(witness.declared_len() - 1).unwrap();
        values[input] = 2.into();
        let forged = shardproof_circuit::Witness::from_values(&values);
        let failure = subject.imported.circuit().first_failure(&forged).unwrap().unwrap();
        assert!(failure.to_string().starts_with(&format!("gate `{gate}`")), "{failure}");
    }
}

#[test]
fn a_value_in_a_cell_that_the_imported_circuit_never_assigned_is_refused() {
    let (medley, instances) = assigned();
    let imported = shardproof_halo2::Imported::allowing_unconstrained(5, &medley, &[3, 2]).unwrap();
    let changes =
        [((Medley::configure(&mut ConstraintSystem::default()).advice[3].into(), 9), Fr::from(1))];
    let refusal = imported.witness(&crate::mutation::Mutated(&medley, &changes), &instances);
    assert_eq!(
        refusal.map(drop).unwrap_err().to_string(),
        "row 9 of advice column 3 is not equal to the constant 0, which the circuit ties it to"
    );
    assert!(imported.witness(&medley, &instances[..1]).is_err());
}

#[test]
fn a_failure_names_halo2s_region_gate_and_row() {
    let ((medley, instances), subject) = (assigned(), Subject::new(5, assigned()));
    let advice = Medley::configure(&mut ConstraintSystem::default()).advice;
    let failure = |column: usize, row, value| {
        let changes = [((advice[column].into(), row), value)];
        let witness =
            subject.imported.witness(&crate::mutation::Mutated(&medley, &changes), &instances);
        subject.imported.check(&witness.unwrap()).unwrap_err().to_string()
    };
    assert_eq!(
        failure(0, 4, -Fr::from(5)),
        "`step` fails on row 3, in region `all`, where row 2 of advice column 0 is 2, row 3 of \
         advice column 0 is 3, row 4 of advice column 0 is -5"
    );
    assert!(failure(2, 5, Fr::from(63)).starts_with("`square` fails on row 5, in region `all`"));
}
