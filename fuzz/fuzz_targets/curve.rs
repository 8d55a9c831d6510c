//! Sums and decoding of points, on every kernel, against arkworks.
#![no_main]

use std::sync::LazyLock;

use ark_bn254::{Fq, Fr, G1Affine, G1Projective};
use ark_ec::{AffineRepr, CurveGroup, PrimeGroup, ScalarMul};
use ark_ff::{BigInteger, PrimeField, Zero};
use libfuzzer_sys::{
    arbitrary::{self, Arbitrary},
    fuzz_target,
};
use shardproof_kernels::{Bases, Kernel};

/// Small multiples of the generator, so that sums often meet their equals and their opposites.
static MULTIPLES: LazyLock<Vec<G1Affine>> = LazyLock::new(|| {
    let logarithms: Vec<_> = (0..=u8::MAX).map(|byte| Fr::from(byte as i8)).collect();
    G1Projective::generator().batch_mul(&logarithms)
});

#[derive(Arbitrary, Debug)]
struct Term<'a> {
    logarithm: i8,
    scalar: &'a [u8],
    negated: bool,
    /// Repeats let a short input fill whole batches.
    copies: u8,
}

#[derive(Arbitrary, Debug)]
struct Input<'a> {
    /// Bytes of the encoded points to overwrite.
    damage: [Option<(u16, u8)>; 2],
    terms: Vec<Term<'a>>,
}

fn decode(bytes: &[u8]) -> Option<G1Affine> {
    let [x, y] = [&bytes[..32], &bytes[32..]].map(|word| {
        Some(Fq::from_be_bytes_mod_order(word)).filter(|x| x.into_bigint().to_bytes_be() == word)
    });
    match (x?, y?) {
        (x, y) if x.is_zero() && y.is_zero() => Some(G1Affine::identity()),
        (x, y) => Some(G1Affine::new_unchecked(x, y)).filter(G1Affine::is_on_curve),
    }
}

fuzz_target!(|input: Input| {
    let (mut points, mut scalars, mut logarithm) = (vec![], vec![], Fr::zero());
    for term in input.terms.iter().take(32) {
        let magnitude = Fr::from_le_bytes_mod_order(term.scalar);
        let scalar = if term.negated { -magnitude } else { magnitude };
        for _ in 0..term.copies {
            points.push(MULTIPLES[usize::from(term.logarithm as u8)]);
            scalars.push(scalar);
        }
        logarithm += scalar * Fr::from(i32::from(term.logarithm) * i32::from(term.copies));
    }
    let sum = G1Affine::generator() * logarithm;
    let few: Vec<_> = points.iter().step_by(64).copied().collect();
    let pairs: Vec<_> = few.chunks_exact(2).map(|pair| pair[0] + pair[1]).collect();

    for kernel in Kernel::available() {
        assert_eq!(Bases::new(&points).on(kernel).msm(&scalars), sum);

        let bases = Bases::new(&few).on(kernel);
        assert_eq!(bases.pairwise_sums().to_affine(), G1Projective::normalize_batch(&pairs));
        let mut bytes = bases.to_bytes();
        for &(at, value) in input.damage.iter().flatten() {
            if let Some(byte) = bytes.get_mut(usize::from(at)) {
                *byte = value;
            }
        }
        let expected: Option<Vec<_>> = bytes.chunks(64).map(decode).collect();
        assert_eq!(Bases::from_bytes(kernel, &bytes).map(|bases| bases.to_affine()), expected);
    }
});
