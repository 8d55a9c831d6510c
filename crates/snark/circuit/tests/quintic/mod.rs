//! The quintic layout against the meaning of R1CS. These tests share nothing with its own check.

mod drawn;
mod tangled;

use std::ops::{Add, Mul, Sub};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use drawn::{Drawn, sum};
use rayon::prelude::*;
use shardproof_circuit::{Circuit, Constraint, Conversion, R1csChoice, R1csLayout, Row, Witness};

use tangled::Tangled;

use crate::{R1cs, Side};

fn quintic(r1cs: &R1cs) -> Circuit {
    let circuit = Circuit::from_r1cs_in(&r1cs.to_bytes(), R1csLayout::Quintic).unwrap();
    circuit.check_gates().unwrap();
    circuit
}

/// `SHARDPROOF_SYSTEMS` asks for a longer search.
fn seeds() -> impl ParallelIterator<Item = u64> {
    (0..std::env::var("SHARDPROOF_SYSTEMS").map_or(400, |it| it.parse().unwrap())).into_par_iter()
}

fn blamed(circuit: &Circuit, values: &[Fr]) -> Option<usize> {
    match circuit.first_failure(&Witness::from_values(&values[1..])).unwrap()?.constraint {
        Constraint::Kept { number } => Some(number as usize),
        other => panic!("the constraints hold, and yet {other:?} fails"),
    }
}

fn first_broken(r1cs: &R1cs, values: &[Fr]) -> Option<usize> {
    let fails = |[a, b, c]: &[Side; 3]| sum(a, values) * sum(b, values) != sum(c, values);
    r1cs.constraints.iter().position(fails)
}

#[test]
fn a_true_witness_passes_and_any_wrong_wire_names_the_first_constraint_that_it_breaks() {
    seeds().for_each(|seed| {
        let (r1cs, mut values) = Drawn::system(seed, 10 + seed as usize % 90, 30);
        let circuit = quintic(&r1cs);
        assert_eq!(blamed(&circuit, &values), None, "seed {seed}");
        for wire in (1..values.len()).skip(seed as usize % 5).step_by(5) {
            values[wire] += Fr::ONE;
            assert_eq!(blamed(&circuit, &values), first_broken(&r1cs, &values), "seed {seed}");
            values[wire] -= Fr::ONE;
        }
    });
}

/// A value and its derivative.
#[derive(Clone, Copy)]
struct Dual(Fr, Fr);

impl Add for Dual {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Dual {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0, self.1 - other.1)
    }
}

impl Mul for Dual {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        Self(self.0 * other.0, self.0 * other.1 + self.1 * other.0)
    }
}

/// The derivatives of every gate at a solution. Column 0 stands for the unused cells.
fn gate_derivatives(circuit: &Circuit, witness: &[Fr], with_bits: bool) -> Vec<Vec<Fr>> {
    let (relation, mut values, mut all) = (circuit.relation(), witness.to_vec(), Vec::new());
    let gates = |row: Row, values: &[Fr], moved: u32| {
        let flat = |value| Dual(value, Fr::ZERO);
        let cell = |at: usize| {
            let value = values.get(row.cells[at] as usize).copied().unwrap_or_default();
            Dual(value, (row.cells[at] == moved).into())
        };
        let nodes = relation.polynomials().evaluate(flat, |at| flat(row.fixed[at]), cell);
        Vec::from_iter(relation.gates().iter().map(|gate| nodes[gate.polynomial]))
    };
    for row in circuit.read(0..u64::MAX).unwrap().iter() {
        if row.cells.contains(&(values.len() as u32)) {
            values.push(gates(row, &values, 0)[0].0);
        }
        let mut own = vec![vec![Fr::ZERO; circuit.variables() as usize]; relation.gates().len()];
        for &variable in row.cells {
            for (line, Dual(value, slope)) in own.iter_mut().zip(gates(row, &values, variable)) {
                assert_eq!(value, Fr::ZERO);
                line[variable as usize] = slope;
            }
        }
        if !with_bits {
            own[1..].iter_mut().for_each(|line| line[1..witness.len()].fill(Fr::ZERO));
        }
        all.extend(own.into_iter().filter(|line| line.iter().any(|it| *it != Fr::ZERO)));
    }
    all
}

fn constraint_derivatives(r1cs: &R1cs, values: &[Fr], with_bits: bool) -> Vec<Vec<Fr>> {
    let line = |[a, b, c]: &[Side; 3]| {
        let mut line = vec![Fr::ZERO; values.len()];
        for (side, factor) in [(a, sum(b, values)), (b, sum(a, values)), (c, -Fr::ONE)] {
            let terms = side.iter().filter(|term| term.0 != 0);
            terms.for_each(|&(wire, k)| line[wire as usize] += factor * Fr::from(k));
        }
        line
    };
    let is_wanted = |[a, _, c]: &&[Side; 3]| with_bits || a.len() != 1 || !c.is_empty();
    r1cs.constraints.iter().filter(is_wanted).map(line).collect()
}

/// The reduced basis of what `lines` require of the `bound` columns, when all others are free.
fn required_of(bound: &[usize], mut lines: Vec<Vec<Fr>>) -> Vec<Vec<Fr>> {
    let free = (0..lines.first().map_or(0, Vec::len)).filter(|column| !bound.contains(column));
    let mut basis: Vec<Vec<Fr>> = Vec::new();
    for column in free.chain(bound.iter().copied()) {
        let Some(at) = lines.iter().position(|line| line[column] != Fr::ZERO) else { continue };
        let mut pivot = lines.swap_remove(at);
        let inverse = pivot[column].inverse().unwrap();
        pivot.iter_mut().for_each(|it| *it *= inverse);
        for line in lines.iter_mut().chain(&mut basis).filter(|line| line[column] != Fr::ZERO) {
            let factor = line[column];
            line.iter_mut().zip(&pivot).for_each(|(it, other)| *it -= factor * other);
        }
        basis.extend(bound.contains(&column).then_some(pivot));
    }
    basis.iter().map(|line| bound.iter().map(|&column| line[column]).collect()).collect()
}

/// A forger is not bound by the kept constraints. It chooses the unused cells and all our own
/// variables. Near a solution, it must still be able to move the wires that the rows have, the public
/// ones among them, in exactly the directions that the R1CS allows. A bit cannot move at all, which
/// would hide a lost sum of bits, so that is also tried as if no wire had to be one.
#[test]
fn a_forger_who_chooses_our_variables_has_no_freedom_that_the_constraints_lack() {
    let noticed = seeds().filter(|&seed| {
        let (r1cs, values) =
            Drawn::system(seed, 10 + seed as usize % 90, [3, 10, 40][seed as usize % 3]);
        let circuit = quintic(&r1cs);
        let rows = circuit.read(0..u64::MAX).unwrap();
        let wires = (1..r1cs.wires).filter(|wire| rows.cells().contains(wire));
        let wires = Vec::from_iter(wires.map(|wire| wire as usize));
        let [_, (mut gates, expected)] = [true, false].map(|with_bits| {
            let expected = required_of(&wires, constraint_derivatives(&r1cs, &values, with_bits));
            let gates = gate_derivatives(&circuit, &values, with_bits);
            assert!(required_of(&wires, gates.clone()) == expected, "seed {seed}");
            (gates, expected)
        });
        if !gates.is_empty() {
            gates.remove(seed as usize % gates.len());
        }
        required_of(&wires, gates) != expected
    });
    let noticed = noticed.count();
    assert!(noticed > seeds().count() * 8 / 10, "a lost gate was noticed only {noticed} times");
}

/// The converter's own check does not show that a prover can work out the new variables.
#[test]
fn tangled_systems_keep_their_meaning_and_contradictory_ones_are_converted() {
    seeds().for_each(|seed| {
        let (mut r1cs, values) = Tangled::system(seed);
        let circuit = quintic(&r1cs);
        assert_eq!(blamed(&circuit, &values), None, "seed {seed}");
        let rows = circuit.read(0..u64::MAX).unwrap();
        let wires = (1..r1cs.wires).filter(|wire| rows.cells().contains(wire));
        let wires = Vec::from_iter(wires.map(|wire| wire as usize));
        let expected = required_of(&wires, constraint_derivatives(&r1cs, &values, true));
        let found = required_of(&wires, gate_derivatives(&circuit, &values, true));
        assert!(found == expected, "seed {seed}");

        let count = r1cs.constraints.len();
        r1cs.constraints.push(r1cs.constraints[seed as usize % count].clone());
        r1cs.constraints[count][2].push((0, 1));
        assert_eq!(blamed(&quintic(&r1cs), &values), Some(count), "seed {seed}");
    });
}

/// A verifying key follows from the rows, and its contract may be deployed. So none of these digests
/// may ever change: a better conversion is a new layout. The system takes two windows.
#[test]
fn every_layout_gives_the_same_rows_for_good_and_on_any_number_of_threads() {
    let (r1cs, values) = Drawn::system(1, 150_000, 5000);
    let bytes = r1cs.to_bytes();
    let convert = |layout, threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| Circuit::from_r1cs_in(&bytes, layout).unwrap())
    };
    let circuits = R1csLayout::ALL.map(|layout| convert(layout, 3));
    assert_eq!(blamed(&circuits[3], &values), None);
    assert_eq!(convert(R1csLayout::Quintic, 1).digest(), circuits[3].digest());
    let digests = circuits.map(|circuit| circuit.digest().to_string()[..16].to_owned());
    assert_eq!(
        digests,
        ["240db293a1d5b4de", "5fdc175b607b3f9b", "c78d7a749bffff1d", "d5b37bcd1e4d52ab"]
    );
}

fn chosen(r1cs: &R1cs, choice: R1csChoice, most_rows: u64) -> R1csLayout {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, r1cs.to_bytes()).unwrap();
    let circuit = Circuit::open_with(&file, Conversion { most_rows, ..choice.into() }).unwrap();
    R1csLayout::of(circuit.relation()).unwrap()
}

/// So many fifth powers in a chain, and one sum of so many terms.
fn powers_and_a_sum(powers: u32, terms: u32) -> R1cs {
    let product = |wires: [u32; 3]| wires.map(|wire| vec![(wire, 1)]);
    let power = |x| [[x, x, x + 1], [x + 1, x + 1, x + 2], [x + 2, x, x + 3]].map(product);
    let sum = [vec![], vec![], (1..=terms).map(|wire| (3 * powers + wire, 1)).collect()];
    let constraints = (0..powers).flat_map(|at| power(1 + 3 * at)).chain([sum]).collect();
    R1cs { wires: 3 * powers + terms + 2, public: 1, constraints }
}

#[test]
fn the_choice_follows_the_wish_and_fits_the_setup() {
    use R1csLayout::{Plain, Quintic, Six};
    let (usual, any) = (R1csChoice::default(), 1 << 30);
    let [gas, cpu] = [R1csChoice::LeastGas { witnesses: 1 }, R1csChoice::LeastCpu { witnesses: 1 }];
    let (large, small) = (powers_and_a_sum(12_000, 0), powers_and_a_sum(100, 0));
    let earlier = R1csChoice::CheapestRowByRow { witnesses: 1 };
    assert_eq!([usual, gas, earlier].map(|it| chosen(&large, it, any)), [Quintic, Plain, Plain]);
    assert_eq!([usual, gas, cpu].map(|it| chosen(&small, it, any)), [Plain, Plain, Quintic]);
    assert_eq!([512, 256, 2].map(|rows| chosen(&small, gas, rows)), [Plain, Quintic, Quintic]);
    assert_eq!(
        [1024, 256].map(|rows| chosen(&powers_and_a_sum(0, 600), usual, rows)),
        [Plain, Six]
    );

    let too_long = powers_and_a_sum(12_000, 20_000);
    assert_eq!(chosen(&too_long, usual, any), Plain);
    let refusal = Circuit::from_r1cs_in(&too_long.to_bytes(), Quintic).unwrap_err().to_string();
    assert!(refusal.contains("constraint 36000 has 20000 terms"), "{refusal}");
}

/// Many constraints that take no row, and a dense system that would take cubic time to eliminate.
#[test]
fn hostile_systems_are_converted_all_the_same() {
    let bit = [vec![(1, 1)], vec![(1, 1), (0, -1)], vec![]];
    let mut constraints = vec![bit; 700_000];
    constraints.push([vec![], vec![], vec![(2, 1)]]);
    let circuit = quintic(&R1cs { wires: 3, public: 1, constraints });
    assert_eq!([0, 1].map(|x| blamed(&circuit, &[1, 1, x].map(Fr::from))), [None, Some(700_000)]);

    let mut dense = powers_and_a_sum(1, 0);
    let term =
        |row: u32, at: u32| (4 + (row * 7 + at * at * row) % 20_000, i64::from(row + at) + 1);
    let sum = |row| [vec![], vec![], (0..8).map(|at| term(row, at)).collect()];
    dense.constraints.extend((0..20_000).map(sum));
    let values = [vec![Fr::ONE], vec![Fr::ZERO; 20_003]].concat();
    assert_eq!(blamed(&quintic(&R1cs { wires: 20_004, ..dense }), &values), None);
}
