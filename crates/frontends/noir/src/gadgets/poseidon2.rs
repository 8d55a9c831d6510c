//! The Poseidon2 permutation of four elements, with the parameters that its authors give for BN254.

use std::{array, sync::LazyLock};

use ark_bn254::Fr;
use ark_ff::{BigInt, BigInteger, MontFp, PrimeField};

use crate::system::{Sum, System};

pub const WIDTH: usize = 4;
const FULL_ROUNDS: usize = 8;
const PARTIAL_ROUNDS: usize = 56;

/// A partial round's matrix is all ones, plus this.
const DIAGONAL: [Fr; WIDTH] = [
    MontFp!("0x10dc6e9c006ea38b04b1e03b4bd9490c0d03f98929ca1d7fb56821fd19d3b6e7"),
    MontFp!("0x0c28145b6a44df3e0149b3d0a30b3bb599df9756d4dd9b84a86b38cfb45a740b"),
    MontFp!("0x00544b8338791518b2c7645a50392798b21f75bb60e3596170067d00141cac15"),
    MontFp!("0x222c01175718386f2e2e82eb122789e352e105a3b8fa852613bc534433ee428b"),
];

/// A constant for each S-box of each round.
static ROUNDS: LazyLock<Vec<Vec<Fr>>> = LazyLock::new(|| {
    let (mut constants, full) = (grain(), [WIDTH; FULL_ROUNDS / 2]);
    let boxes = full.into_iter().chain([1; PARTIAL_ROUNDS]).chain(full);
    boxes.map(|count| constants.by_ref().take(count).collect()).collect()
});

pub fn permute(system: &mut System, state: [Sum; WIDTH]) -> [Sum; WIDTH] {
    ROUNDS.iter().fold(mix_all(state), |mut state, constants| {
        for (element, &constant) in state.iter_mut().zip(constants) {
            *element = &*element + &Sum::of(constant);
        }
        let mut state = state.map(|element| system.name(element));
        for element in &mut state[..constants.len()] {
            let square = system.mul(element, element);
            let fourth = system.mul(&square, &square);
            *element = system.mul(&fourth, element);
        }
        if constants.len() == WIDTH {
            return mix_all(state);
        }
        let total: Sum = state.iter().cloned().sum();
        array::from_fn(|at| &state[at] * DIAGONAL[at] + &total)
    })
}

/// By the matrix with the rows `5 7 1 3`, `4 6 1 1`, `1 3 5 7` and `1 1 4 6`.
fn mix_all([a, b, c, d]: [Sum; WIDTH]) -> [Sum; WIDTH] {
    let twice = |sum: &Sum| sum + sum;
    let (front, back) = (a + &b, c + &d);
    let (with_b, with_d) = (twice(&b) + &back, twice(&d) + &front);
    let (second, fourth) = (twice(&twice(&front)) + &with_b, twice(&twice(&back)) + &with_d);
    [with_d + &second, second, with_b + &fourth, fourth]
}

/// The elements that the Poseidon paper's shift register gives for these parameters.
fn grain() -> impl Iterator<Item = Fr> {
    let bits = Fr::MODULUS_BIT_SIZE as usize;
    let fields = [(1, 2), (0, 4), (bits, 12), (WIDTH, 12), (FULL_ROUNDS, 10), (PARTIAL_ROUNDS, 10)];
    let fields = fields.into_iter().chain([((1 << 30) - 1, 30)]);
    let mut register = fields.fold(0u128, |all, (value, width)| all << width | value as u128);
    let mut shift = move || {
        let taps = [0, 13, 23, 38, 51, 62].map(|tap| register >> (79 - tap) & 1);
        register = (register << 1) | (taps.iter().sum::<u128>() % 2);
        register & 1 == 1
    };
    let pairs = std::iter::repeat_with(move || (shift(), shift())).skip(80);
    let mut stream = pairs.filter_map(|(is_kept, bit)| is_kept.then_some(bit));
    let number = move || BigInt::from_bits_be(&Vec::from_iter(stream.by_ref().take(bits)));
    std::iter::repeat_with(number).filter_map(Fr::from_bigint)
}
