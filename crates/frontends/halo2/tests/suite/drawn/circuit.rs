//! halo2 circuits drawn at random. Few rows and small values make every coincidence common.

use std::collections::BTreeMap;

use halo2_axiom::circuit::{Cell, Layouter, SimpleFloorPlanner, Value};
use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::{
    Advice, Circuit, Column, ConstraintSystem, Error, Expression, Fixed, Instance, Selector,
    TableColumn,
};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

pub const K: u32 = 5;
/// Of advice, and of fixed values.
pub const COLUMNS: usize = 3;
/// The first two may be in any expression, and the others only guard a gate.
const SELECTORS: usize = 4;

/// A column and a row. In a copy, the column after the advice is the first fixed one.
pub type Place = (usize, usize);

pub fn scalar(value: i64) -> Fr {
    let size = Fr::from(value.unsigned_abs());
    if value < 0 { -size } else { size }
}

#[derive(Clone, Debug)]
enum Term {
    Constant(i64),
    Advice(usize, i32),
    Fixed(usize, i32),
    Instance(usize, i32),
    Selector(usize),
    Apply(char, Box<[Term; 2]>),
}

impl Term {
    fn draw(rng: &mut ChaCha8Rng, leaves: usize, with_cells: bool) -> Self {
        if leaves > 1 {
            let left = rng.random_range(1..leaves);
            let operands = [left, leaves - left].map(|leaves| Self::draw(rng, leaves, with_cells));
            return Self::Apply(
                *['+', '-', '*', '*', 'n', 's'].choose(rng).unwrap(),
                operands.into(),
            );
        }
        let (column, rotation) = (
            rng.random_range(0..COLUMNS),
            *[0, 0, 0, 0, 1, 1, -1, 2, 32, -31].choose(rng).unwrap(),
        );
        match rng.random_range(0..if with_cells { 12 } else { 3 }) {
            0 => Self::Constant(rng.random_range(0..2)),
            1 => Self::Fixed(column, rotation),
            2 => Self::Selector(column % 2),
            3 => Self::Instance(column % 2, rotation),
            _ => Self::Advice(column, rotation),
        }
    }

    /// Times something that is zero on most rows.
    fn guarded(self, rng: &mut ChaCha8Rng) -> Self {
        let guard = match rng.random() {
            true => Self::Selector(rng.random_range(0..2)),
            false => Self::Fixed(rng.random_range(0..COLUMNS), rng.random_range(-1..2)),
        };
        Self::Apply('*', [guard, self].into())
    }

    /// The same in the next columns, as halo2-base repeats its gate.
    fn shifted(self) -> Self {
        match self {
            Self::Advice(column, by) => Self::Advice((column + 1) % COLUMNS, by),
            Self::Fixed(column, by) => Self::Fixed((column + 1) % COLUMNS, by),
            Self::Apply(operator, operands) => {
                Self::Apply(operator, operands.map(Self::shifted).into())
            }
            other => other,
        }
    }

    fn expression(&self, config: &Config) -> Expression<Fr> {
        match *self {
            Self::Constant(value) => Expression::Constant(scalar(value)),
            Self::Advice(column, by) => config.advice[column].rot(by),
            Self::Fixed(column, by) => config.fixed[column].rot(by),
            Self::Instance(column, by) => config.instances[column].rot(by),
            Self::Selector(number) => config.selectors[number].expr(),
            Self::Apply(operator, ref operands) => {
                match (operator, operands.each_ref().map(|it| it.expression(config))) {
                    ('+', [a, b]) => a + b,
                    ('-', [a, b]) => a - b,
                    ('*', [a, b]) => a * b,
                    ('n', [a, b]) => -a + b,
                    (_, [a, b]) => a * scalar(2) + b,
                }
            }
        }
    }
}

/// The constraint system.
#[derive(Clone, Debug, Default)]
pub struct System {
    gates: Vec<Vec<Term>>,
    /// Pairs of an input and a column of the table.
    lookups: Vec<Vec<[Term; 2]>>,
    into_table_column: Option<Term>,
}

impl System {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        let mut system = Self::default();
        for _ in 0..rng.random_range(0..3) {
            let selector = rng.random_bool(0.7).then(|| rng.random_range(0..SELECTORS));
            let polynomial = |_| {
                let leaves = rng.random_range(1..6);
                match (selector, Term::draw(rng, leaves, true)) {
                    (Some(number), term) => Term::Apply('*', [Term::Selector(number), term].into()),
                    (None, term) if leaves % 2 == 0 => term.guarded(rng),
                    (None, term) => Term::Apply(
                        '+',
                        [term, Term::draw(rng, 2, true)].map(|it| it.guarded(rng)).into(),
                    ),
                }
            };
            let gate: Vec<_> = (0..1 + system.gates.len() % 2).map(polynomial).collect();
            if rng.random_bool(0.3) {
                system.gates.push(gate.iter().cloned().map(Term::shifted).collect());
            }
            system.gates.push(gate);
        }
        let input = |rng: &mut ChaCha8Rng| {
            let leaves = rng.random_range(1..3);
            let term = Term::draw(rng, leaves, true);
            if rng.random_bool(0.8) { term.guarded(rng) } else { term }
        };
        for _ in 0..*[0, 0, 1, 1, 2].choose(rng).unwrap() {
            let columns = (1..rng.random_range(2..5))
                .map(|at| [input(rng), Term::draw(rng, 1 + at % 2, false)]);
            system.lookups.push(columns.collect());
        }
        system.into_table_column = rng.random_bool(0.4).then(|| input(rng));
        system
    }
}

#[derive(Clone)]
pub struct Config {
    advice: [Column<Advice>; COLUMNS],
    fixed: [Column<Fixed>; COLUMNS],
    instances: [Column<Instance>; 2],
    selectors: [Selector; SELECTORS],
    table: TableColumn,
}

/// A circuit with one assignment.
#[derive(Clone, Debug, Default)]
pub struct Drawn {
    system: System,
    table: Vec<i64>,
    fixed: BTreeMap<Place, i64>,
    enabled: Vec<Place>,
    constant: Option<(Place, i64)>,
    pub usable_rows: usize,
    pub copies: Vec<[Place; 2]>,
    /// A cell, and the place in the instances that it is tied to.
    pub exposed: Vec<[Place; 2]>,
    pub advice: BTreeMap<Place, i64>,
    pub instances: [Vec<i64>; 2],
}

impl Drawn {
    /// All its advice and instances are zero.
    pub fn new(rng: &mut ChaCha8Rng) -> Self {
        let (system, mut halo2) = (System::draw(rng), ConstraintSystem::default());
        Self::configure_with_params(&mut halo2, system.clone());
        let usable_rows = (1 << K) - halo2.blinding_factors() - 1;
        let place = |rng: &mut ChaCha8Rng, columns: usize| {
            let row = if rng.random_bool(0.9) {
                rng.random_range(0..5)
            } else {
                usable_rows - rng.random_range(1..4)
            };
            (rng.random_range(0..columns), row)
        };
        let mut drawn = Self { system, usable_rows, ..Self::default() };
        drawn.table = (0..rng.random_range(1..4)).map(|_| rng.random_range(0..3)).collect();
        drawn.fixed = (0..rng.random_range(0..8))
            .map(|_| (place(rng, COLUMNS), rng.random_range(1..3)))
            .collect();
        drawn.enabled = (0..rng.random_range(1..7)).map(|_| place(rng, SELECTORS)).collect();
        drawn.advice = (0..rng.random_range(5..50)).map(|_| (place(rng, COLUMNS), 0)).collect();
        drawn.copies = (0..rng.random_range(0..4))
            .map(|_| [place(rng, COLUMNS), place(rng, COLUMNS + 1)])
            .collect();
        drawn.exposed = (0..rng.random_range(0..3))
            .map(|at| [place(rng, COLUMNS + 1), (at % 2, rng.random_range(0..4))])
            .collect();
        drawn.constant =
            rng.random_bool(0.3).then(|| (place(rng, COLUMNS), rng.random_range(0..2)));
        drawn.instances = [(); 2].map(|()| vec![0; rng.random_range(0..5)]);
        // `MockProver` takes a fixed cell that is copied and not assigned to differ from zero. The
        // real prover does not.
        let copied =
            drawn.copies.iter().map(|it| it[1]).chain(drawn.exposed.iter().map(|it| it[0]));
        for (_, row) in copied.filter(|(column, _)| *column == COLUMNS) {
            drawn.fixed.entry((0, row)).or_default();
        }
        drawn
    }
}

impl Circuit<Fr> for Drawn {
    type Config = Config;
    type FloorPlanner = SimpleFloorPlanner;
    type Params = System;

    fn without_witnesses(&self) -> Self {
        self.clone()
    }

    fn params(&self) -> System {
        self.system.clone()
    }

    fn configure(halo2: &mut ConstraintSystem<Fr>) -> Config {
        let config = Config {
            advice: [(); _].map(|()| halo2.advice_column()),
            fixed: [(); _].map(|()| halo2.fixed_column()),
            instances: [(); _].map(|()| halo2.instance_column()),
            selectors: std::array::from_fn(|at| {
                if at < 2 { halo2.complex_selector() } else { halo2.selector() }
            }),
            table: halo2.lookup_table_column(),
        };
        config.advice.into_iter().for_each(|column| halo2.enable_equality(column));
        config.instances.into_iter().for_each(|column| halo2.enable_equality(column));
        halo2.enable_equality(config.fixed[0]);
        halo2.set_minimum_degree(9);
        let constants = halo2.fixed_column();
        halo2.enable_constant(constants);
        config
    }

    fn configure_with_params(halo2: &mut ConstraintSystem<Fr>, system: System) -> Config {
        let config = Self::configure(halo2);
        let expression = |term: &Term| term.expression(&config);
        for gate in &system.gates {
            halo2.create_gate("gate", |_| Vec::from_iter(gate.iter().map(expression)));
        }
        for lookup in &system.lookups {
            halo2.lookup_any("any", |_| {
                lookup.iter().map(|pair| pair.each_ref().map(expression).into()).collect()
            });
        }
        if let Some(input) = &system.into_table_column {
            halo2.lookup("column", |_| vec![(expression(input), config.table)]);
        }
        config
    }

    fn synthesize(&self, config: Config, mut layouter: impl Layouter<Fr>) -> Result<(), Error> {
        let known = |value| Value::known(scalar(value));
        layouter.assign_table(
            || "",
            |mut table| {
                (0..).zip(&self.table).try_for_each(|(row, &it)| {
                    table.assign_cell(|| "", config.table, row, || known(it))
                })
            },
        )?;
        let cell = |(column, row_offset): Place| {
            let column = config.advice.get(column).map_or(config.fixed[0].into(), |&it| it.into());
            Cell { row_offset, column }
        };
        layouter.assign_region(
            || "",
            |mut region| {
                for (&(column, row), &value) in &self.fixed {
                    region.assign_fixed(config.fixed[column], row, scalar(value));
                }
                for (&(column, row), &value) in &self.advice {
                    region.assign_advice(config.advice[column], row, known(value));
                }
                self.copies.iter().for_each(|&[a, b]| region.constrain_equal(cell(a), cell(b)));
                self.enabled.iter().try_for_each(|&(number, row)| {
                    config.selectors[number].enable(&mut region, row)
                })?;
                self.constant.map_or(Ok(()), |(place, value)| {
                    region.constrain_constant(cell(place), scalar(value))
                })
            },
        )?;
        for &[place, (column, row)] in &self.exposed {
            layouter.constrain_instance(cell(place), config.instances[column], row);
        }
        Ok(())
    }
}
