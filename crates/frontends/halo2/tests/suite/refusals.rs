//! What cannot be carried over is refused by name.

use halo2_axiom::circuit::{Layouter, Region, SimpleFloorPlanner, Value};
use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::{
    Advice, Circuit, Column, ConstraintSystem, Error, Expression, FirstPhase, Fixed, SecondPhase,
};
use shardproof_halo2::Imported;

type Columns = (Column<Advice>, Column<Fixed>);
type Configure = fn(&mut ConstraintSystem<Fr>, Columns);

/// An advice and a fixed column that are both 1 in row 0, and whatever the two functions add.
#[derive(Clone)]
struct Sketch(Configure, fn(&mut Region<Fr>, Columns));

impl Circuit<Fr> for Sketch {
    type Config = Columns;
    type FloorPlanner = SimpleFloorPlanner;
    type Params = Option<Configure>;

    fn without_witnesses(&self) -> Self {
        self.clone()
    }

    fn params(&self) -> Self::Params {
        Some(self.0)
    }

    fn configure(system: &mut ConstraintSystem<Fr>) -> Columns {
        (system.advice_column(), system.fixed_column())
    }

    fn configure_with_params(system: &mut ConstraintSystem<Fr>, more: Self::Params) -> Columns {
        let columns = Self::configure(system);
        more.unwrap()(system, columns);
        columns
    }

    fn synthesize(&self, columns: Columns, mut layouter: impl Layouter<Fr>) -> Result<(), Error> {
        let assign = |mut region: Region<Fr>| {
            region.assign_advice(columns.0, 0, Value::known(Fr::one()));
            region.assign_fixed(columns.1, 0, Fr::one());
            self.1(&mut region, columns);
            Ok(())
        };
        layouter.assign_region(|| "", assign)
    }
}

fn refused(sketch: Sketch, reason: &str) {
    let refusal = Imported::new(4, &sketch, &[]).map(drop).unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

#[test]
fn for_its_constraint_system() {
    let refused = |configure: Configure, reason| refused(Sketch(configure, |_, _| ()), reason);
    refused(|system, _| _ = system.challenge_usable_after(FirstPhase), "draws a challenge");
    refused(|system, _| _ = system.advice_column_in(SecondPhase), "column 1 is in a later phase");
    refused(
        |system, (a, f)| _ = system.lookup_any("memory", |_| vec![(f.cur(), a.cur())]),
        "lookup `memory` has an advice or instance column",
    );
    refused(
        |system, (a, f)| system.create_gate("before", |_| [f.cur() * a.prev()]),
        "`before` is enabled on row 0, from where it reads a row that halo2 blinds",
    );
    refused(
        |system, (a, _)| system.create_gate("always", |_| [a.cur()]),
        "`always` is enabled on row 10",
    );
    refused(|system, (_, f)| system.create_gate("fixed", |_| [f.cur()]), "`fixed` fails on row 0");
    refused(
        |system, (a, f)| {
            let one = Expression::Constant(Fr::one());
            system.lookup_any("blank", |_| vec![(a.cur(), f.cur() + one)]);
        },
        "`blank` fails on row 1",
    );
    refused(
        |system, (a, f)| {
            system.create_gate("high", |_| [f.cur() * a.cur().square().square().square() * a.cur()])
        },
        "at most 9",
    );
}

#[test]
fn for_its_assignment() {
    let tie = |region: &mut Region<Fr>, (_, f): Columns| {
        let [one, two] = [1, 2].map(|row| region.assign_fixed(f, row, Fr::from(row as u64)));
        region.constrain_equal(one, two);
    };
    refused(Sketch(|system, (_, f)| system.enable_equality(f), tie), "constants 1 and 2");
    refused(Sketch(|_, _| (), tie), "must be included in the permutation");
    refused(
        Sketch(|_, _| (), |region, (_, f)| _ = region.assign_fixed(f, 15, Fr::one())),
        "too small",
    );
}
