//! circomlib's Poseidon of two elements, as gates.

use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use light_poseidon::{PoseidonParameters, parameters::bn254_x5::get_poseidon_parameters};

use crate::{Builder, Variable};

const WIDTH: usize = 3;

static PARAMETERS: LazyLock<PoseidonParameters<Fr>> =
    LazyLock::new(|| get_poseidon_parameters(WIDTH as u8).expect("the library has this width"));

pub fn hash(builder: &mut Builder, left: Variable, right: Variable) -> Variable {
    let PoseidonParameters { ark, mds, full_rounds, partial_rounds, .. } = &*PARAMETERS;
    let partial = full_rounds / 2..full_rounds / 2 + partial_rounds;
    let mut shift = |x, by| builder.define([Fr::ONE, Fr::ZERO, Fr::ZERO, by], x, Variable::UNUSED);
    let (left, right) = (shift(left, ark[1]), shift(right, ark[2]));
    let mut state = [builder.constant(ark[0]), left, right];

    // A round's constants ride in the gates that end the round before.
    for (round, next_constants) in ark.chunks(WIDTH).skip(1).enumerate() {
        let boxes = if partial.contains(&round) { 1 } else { WIDTH };
        state[..boxes].iter_mut().for_each(|x| *x = fifth_power(builder, *x));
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
