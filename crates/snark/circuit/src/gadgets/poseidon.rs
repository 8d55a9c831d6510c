//! circomlib's Poseidon of two elements: in one row, or in plain gates.

use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use light_poseidon::{PoseidonParameters, parameters::bn254_x5::get_poseidon_parameters};

use shardproof_relation::{Expr, Ring};

use crate::{Builder, CustomGate, Requirement, Variable, Width};

const WIDTH: usize = 3;

static PARAMETERS: LazyLock<PoseidonParameters<Fr>> =
    LazyLock::new(|| get_poseidon_parameters(WIDTH as u8).expect("the library has this width"));

/// A whole hash in a row: two inputs, the output, and a local cell for each of 77 fifth powers.
pub struct Poseidon(CustomGate);

impl Poseidon {
    /// Adds the gate to the builder's relation.
    pub fn new(builder: &mut Builder) -> Self {
        let width = Width { fixed: 0, cells: 2 + powers_and_hash(Fr::ZERO, Fr::ZERO).len() };
        Self(builder.custom_gate(width, |_, cells| {
            let (mut next, mut requirements) = (cells[2..].iter().cloned(), Vec::new());
            let mut hold = |value: Expr| {
                let (cell, step) = (next.next().expect("they were counted"), requirements.len());
                requirements.push(Requirement::zero(
                    format!("poseidon: step {step}"),
                    cell.clone() - value,
                ));
                cell
            };
            let hash = rounds([cells[0].clone(), cells[1].clone()], Expr::constant, &mut hold);
            hold(hash);
            requirements
        }))
    }

    /// A new variable that is the hash of the two.
    pub fn hash(&self, builder: &mut Builder, left: Variable, right: Variable) -> Variable {
        let values = powers_and_hash(builder.value(left), builder.value(right));
        let made = values.into_iter().map(|value| builder.input(value));
        let cells: Vec<_> = [left, right].into_iter().chain(made).collect();
        builder.enable(self.0, &[], &cells);
        cells[cells.len() - 1]
    }
}

fn powers_and_hash(left: Fr, right: Fr) -> Vec<Fr> {
    let mut values = Vec::new();
    let hash = rounds(
        [left, right],
        |constant| constant,
        |power| {
            values.push(power);
            power
        },
    );
    values.push(hash);
    values
}

/// The hash, with every fifth power passed through `hold`, but for the first, which is a constant,
/// and the last round's, which only the hash reads.
fn rounds<T: Ring>(
    [left, right]: [T; 2],
    constant: impl Fn(Fr) -> T,
    mut hold: impl FnMut(T) -> T,
) -> T {
    let PoseidonParameters { ark, mds, full_rounds, partial_rounds, .. } = &*PARAMETERS;
    let (mut state, last) = ([constant(Fr::ZERO), left, right], full_rounds + partial_rounds - 1);
    for (round, constants) in ark.chunks(WIDTH).enumerate() {
        for (at, x) in state.iter_mut().enumerate() {
            *x = x.clone() + constant(constants[at]);
            if at < boxes(round) {
                let square = x.clone() * x.clone();
                let power = square.clone() * square * x.clone();
                *x = if (round, at) == (0, 0) || round == last { power } else { hold(power) };
            }
        }
        let term = |i: usize, j: usize| constant(mds[i][j]) * state[j].clone();
        state = std::array::from_fn(|i| term(i, 0) + term(i, 1) + term(i, 2));
    }
    state[0].clone()
}

/// How many elements of the state a round raises to the fifth power.
fn boxes(round: usize) -> usize {
    let first_partial = PARAMETERS.full_rounds / 2;
    if (first_partial..first_partial + PARAMETERS.partial_rounds).contains(&round) {
        1
    } else {
        WIDTH
    }
}

/// The same hash in 632 plain gates, for a circuit that has too few to be worth a wide row.
pub fn poseidon_in_plain_gates(builder: &mut Builder, left: Variable, right: Variable) -> Variable {
    let PoseidonParameters { ark, mds, .. } = &*PARAMETERS;
    let mut shift = |x, by| builder.define([Fr::ONE, Fr::ZERO, Fr::ZERO, by], x, Variable::UNUSED);
    let (left, right) = (shift(left, ark[1]), shift(right, ark[2]));
    let mut state = [builder.constant(ark[0]), left, right];

    // A round's constants ride in the gates that end the round before.
    for (round, next_constants) in ark.chunks(WIDTH).skip(1).enumerate() {
        state[..boxes(round)].iter_mut().for_each(|x| *x = fifth_power(builder, *x));
        state = std::array::from_fn(|i| mix(builder, &mds[i], state, next_constants[i]));
    }
    let state = state.map(|x| fifth_power(builder, x));
    mix(builder, &mds[0], state, Fr::ZERO)
}

fn fifth_power(builder: &mut Builder, x: Variable) -> Variable {
    let square = builder.mul(x, x);
    let fourth = builder.mul(square, square);
    builder.mul(fourth, x)
}

fn mix(builder: &mut Builder, row: &[Fr], [x, y, z]: [Variable; WIDTH], constant: Fr) -> Variable {
    let two_terms = builder.define([row[0], row[1], Fr::ZERO, constant], x, y);
    builder.define([Fr::ONE, row[2], Fr::ZERO, Fr::ZERO], two_terms, z)
}
