//! Large relations drawn at random, in several mixtures of constants, cells and earlier results.

use ark_ff::PrimeField;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Builder, Circuit, Requirement, Width, Witness};
use shardproof_relation::Expr;
use shardproof_verifier::Fr;

const MOST_DEGREE: usize = 4;

#[derive(Clone)]
struct Term {
    polynomial: Expr,
    degree: usize,
    value: Fr,
}

fn scalar(rng: &mut ChaCha8Rng) -> Fr {
    Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>())
}

/// One gate of so many operations. The seed also chooses the mixture.
pub fn tangled(seed: u64, operations: usize) -> (Circuit, Witness) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let values = Vec::from_iter((0..rng.random_range(4..40)).map(|_| scalar(&mut rng)));
    let (mut builder, row) = (Builder::new(), values.clone());
    let gate = builder.custom_gate(Width { fixed: 0, cells: row.len() }, move |_, cells| {
        let cell = |(it, &value): (&Expr, _)| Term { polynomial: it.clone(), degree: 1, value };
        let cells = Vec::from_iter(cells.iter().zip(&values).map(cell));
        requirements(&mut rng.clone(), seed as usize, &cells, operations)
    });
    for _ in 0..3 {
        let cells = Vec::from_iter(row.iter().map(|&value| builder.input(value)));
        cells.iter().take(1 + seed as usize % 7).for_each(|&cell| builder.publish(cell));
        builder.enable(gate, &[], &cells);
    }
    builder.finish().unwrap()
}

fn requirements(
    rng: &mut ChaCha8Rng,
    mixture: usize,
    cells: &[Term],
    operations: usize,
) -> Vec<Requirement> {
    let (constants, reuse) = ([0.0, 0.1, 0.8][mixture % 3], [0.0, 0.3, 0.9][mixture / 3 % 3]);
    let length = rng.random_range(8..100);
    let (mut results, mut requirements) = (cells.to_vec(), Vec::new());
    let mut last = cells[0].clone();
    for left in (0..operations).rev() {
        let from = if rng.random_bool(reuse) { &results } else { cells };
        let (mut other, value) = (from[rng.random_range(0..from.len())].clone(), scalar(rng));
        if rng.random_bool(constants) {
            other = Term { polynomial: Expr::constant(value), degree: 0, value };
        }
        let (a, b) = if rng.random_bool(0.5) { (last, other) } else { (other, last) };
        let (larger, both) = (a.degree.max(b.degree), a.degree + b.degree);
        let (polynomial, degree, value) = match rng.random_range(0..3) {
            0 if both <= MOST_DEGREE => (a.polynomial * b.polynomial, both, a.value * b.value),
            1 => (a.polynomial - b.polynomial, larger, a.value - b.value),
            _ => (a.polynomial + b.polynomial, larger, a.value + b.value),
        };
        last = Term { polynomial, degree, value };
        results.push(last.clone());
        if left % length == 0 {
            requirements.push(Requirement::zero("tangle", last.polynomial - Expr::constant(value)));
            last = cells[rng.random_range(0..cells.len())].clone();
        }
    }
    requirements
}
