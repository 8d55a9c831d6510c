//! One suite of laws, for both fields on every kernel that this processor has, against arkworks.

mod common;

use ark_bn254::{Fq, Fr};
use ark_ff::{BigInt, BigInteger};
use common::every_kernel;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_kernels::{
    Field, Kernel, MAX_LANES, MAX_PRODUCTS, Packed, Pass, Product, invert_all,
};

/// Elements whose *representations* sit on the edges of limbs, of words and of the field.
fn edges<F: Field>() -> Vec<F> {
    let unit = F::from(2u64).pow([256]).inverse().unwrap();
    let powers = [0, 1, 48, 51, 52, 64, 102, 103, 104, 128, 153, 154, 156];
    let powers = powers.into_iter().chain([192, 204, 205, 206, 208, 212, 252, 253, 254, 255, 256]);
    let near = |power| [-1, 0, 1].map(|offset| F::from(2u64).pow([power]) + F::from(offset));
    powers.flat_map(near).flat_map(|x| [x * unit, -x * unit]).collect()
}

/// Half edges and half uniform.
fn elements<F: Field>(rng: &mut ChaCha8Rng, count: usize) -> Vec<F> {
    let edges = edges();
    let element = |_| match rng.random() {
        true => *edges.choose(rng).unwrap(),
        false => F::from_le_bytes_mod_order(&rng.random::<[u8; 32]>()),
    };
    (0..count).map(element).collect()
}

fn lanes<F: Field, P: Packed<F>>(value: P) -> Vec<F> {
    let mut out = vec![F::ZERO; P::LANES];
    value.store(&mut out);
    out
}

macro_rules! law {
    ($name:ident) => {
        mod $name {
            use super::*;

            struct Law;

            impl<F: Field> Pass<F> for Law {
                type Output = ();

                fn run<P: Packed<F>>(self) {
                    $name::<F, P>(&mut ChaCha8Rng::seed_from_u64(1));
                }
            }

            #[test]
            fn on_every_kernel() {
                for kernel in every_kernel() {
                    kernel.run::<Fr, _>(Law);
                    kernel.run::<Fq, _>(Law);
                }
            }
        }
    };
}

/// The largest integers that a register may hold for these elements: `p` more than in memory.
fn unreduced<F: Field, P: Packed<F>>(values: &[F]) -> P {
    let plus_p = |value: &F| {
        let mut words = BigInt(*value.words());
        words.add_with_carry(&BigInt(F::P));
        words.0
    };
    let words: Vec<_> = values.iter().map(plus_p).collect();
    P::read(|lane| &words[lane])
}

/// The lanes, after a check that they keep the invariant.
fn checked_lanes<F: Field, P: Packed<F>>(value: P) -> Vec<F> {
    value.write(|_, words| assert!(BigInt(words) < BigInt(F::P) << 1));
    lanes(value)
}

fn scaled<F: Field, P: Packed<F>>(mut value: P, factor: P) -> P {
    value.scale(&factor);
    value
}

/// As many terms as may be, all the same: their columns are then as large as they can get.
fn most_products<F: Field, P: Packed<F>>(a: P, b: P, negated: bool) -> Vec<F> {
    let sum = P::sum_of_products(&[Product { factors: [&a, &b], negated }; MAX_PRODUCTS]);
    checked_lanes(sum)
}

fn most_times<F: Field>(value: F) -> F {
    [value; MAX_PRODUCTS].iter().sum()
}

law!(operators_agree_on_edges_however_reduced);
fn operators_agree_on_edges_however_reduced<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    let edges = edges::<F>();
    for (&a, b) in edges.iter().flat_map(|a| edges.chunks(P::LANES).map(move |b| (a, b))) {
        let c = *edges.choose(rng).unwrap();
        let expect = |f: fn(F, F, F) -> F| b.iter().map(|&b| f(a, b, c)).collect::<Vec<_>>();
        for forms in 0..8 {
            let form = |bit: u8, values: &[F]| match forms >> bit & 1 {
                0 => P::load(values),
                _ => unreduced(values),
            };
            let (x, y, z) = (form(0, &[a; MAX_LANES]), form(1, b), form(2, &[c; MAX_LANES]));
            assert_eq!(checked_lanes(x + y), expect(|a, b, _| a + b));
            assert_eq!(checked_lanes(x - y), expect(|a, b, _| a - b));
            assert_eq!(checked_lanes(x * y), expect(|a, b, _| a * b));
            assert_eq!(checked_lanes(scaled(x, y)), expect(|a, b, _| a * b));
            assert_eq!(most_products(x, y, false), expect(|a, b, _| most_times(a * b)));
            assert_eq!(most_products(x, y, true), expect(|a, b, _| -most_times(a * b)));
            assert_eq!(checked_lanes(y.square()), expect(|_, b, _| b * b));
            assert_eq!(checked_lanes(-y), expect(|_, b, _| -b));
            assert_eq!(checked_lanes(x.minus(y.loose())), expect(|a, b, _| a - b));
            assert_eq!(checked_lanes(x.plus_or_minus(0, y.loose())), expect(|a, b, _| a - b));
            assert_eq!(checked_lanes(x.plus_or_minus(!0, y.loose())), expect(|a, b, _| a + b));
            assert_eq!(
                checked_lanes(z.square_minus(&x, &y.loose())),
                expect(|a, b, c| c * c - a - b)
            );
            assert_eq!(checked_lanes(x.advance(&x, z, y)), expect(|a, b, c| a + a * (b - c)));
        }
    }
}

/// An element that AVX2 holds as five signed limbs, each as large as it can be or nearly so.
/// Its representation is twice that integer, and just below `2p`.
fn with_full_limbs<F: Field>(rng: &mut ChaCha8Rng) -> [u64; 4] {
    let (top, signs): (u64, u8) = (F::P[3] >> 12, rng.random());
    let mut half = BigInt::<4>::from(top - 1 - rng.random_range(0..1 << 20));
    for limb in 0..4 {
        let slack = rng.random::<u64>() >> rng.random_range(24..64);
        let size = BigInt::from((1 << 50) - 1 - slack);
        half <<= 51;
        match signs >> limb & 1 {
            0 => half.add_with_carry(&size),
            _ => half.sub_with_borrow(&size),
        };
    }
    (half << 1).0
}

law!(products_of_the_fullest_signed_limbs_agree);
fn products_of_the_fullest_signed_limbs_agree<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    for _ in 0..100_000 / P::LANES {
        let [x, y] = [(); 2].map(|()| {
            let words: Vec<_> = (0..P::LANES).map(|_| with_full_limbs::<F>(rng)).collect();
            let packed = P::read(|lane| &words[lane]);
            let element = |words: &[u64; 4]| {
                let mut reduced = BigInt(*words);
                assert!(!reduced.sub_with_borrow(&BigInt(F::P)));
                F::from_words(reduced.0)
            };
            (packed, words.iter().map(element).collect::<Vec<_>>())
        });
        let expect =
            |f: fn(F, F) -> F| x.1.iter().zip(&y.1).map(|(&a, &b)| f(a, b)).collect::<Vec<_>>();
        assert_eq!(checked_lanes(x.0 * y.0), expect(|a, b| a * b));
        assert_eq!(checked_lanes(scaled(x.0, y.0)), expect(|a, b| a * b));
        assert_eq!(
            checked_lanes(x.0.square_minus(&x.0, &y.0.loose())),
            expect(|a, b| a * a - a - b)
        );
        assert_eq!(most_products(x.0, y.0, false), expect(|a, b| most_times(a * b)));
        assert_eq!(most_products(x.0, y.0, true), expect(|a, b| -most_times(a * b)));
        assert_eq!(checked_lanes(x.0 + y.0), expect(|a, b| a + b));
    }
}

// A loose element's limbs are not carried, so runs of ones make them as large as they can be.
law!(the_fullest_loose_limbs_are_added_exactly);
fn the_fullest_loose_limbs_are_added_exactly<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    let element = |words: &[u64; 4]| {
        F::from_le_bytes_mod_order(&BigInt(*words).to_bytes_le()) * F::from_words([1, 0, 0, 0])
    };
    for _ in 0..20_000 / P::LANES {
        let tight: Vec<_> = (0..P::LANES).map(|_| with_full_limbs::<F>(rng)).collect();
        let runs = |_| {
            let [a, b, c] = [(); 3].map(|()| *[0, !0, !1, !0 << 8].choose(rng).unwrap());
            [a, b, c, rng.random_range(0..2 * F::P[3] - 0xffff) & !0xffff | c >> 48]
        };
        let loose: Vec<_> = (0..P::LANES).map(runs).collect();
        let (x, y) = (P::read(|lane| &tight[lane]), P::read_loose(|lane| &loose[lane]));
        let expect = |f: fn(F, F) -> F| {
            tight.iter().zip(&loose).map(|(a, b)| f(element(a), element(b))).collect::<Vec<_>>()
        };
        assert_eq!(checked_lanes(x.minus(y).square()), expect(|a, b| (a - b).square()));
        assert_eq!(checked_lanes(x.plus_or_minus(!0, y) * x), expect(|a, b| (a + b) * a));
        assert_eq!(checked_lanes(x.square_minus(&x, &y)), expect(|a, b| a * a - a - b));
    }
}

// Results feed later operations unreduced, so a bound that creeps shows here.
law!(random_programs_agree);
fn random_programs_agree<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    for start in elements::<F>(rng, 2000 * 4 * P::LANES).chunks(4 * P::LANES) {
        let mut model: Vec<_> = start.chunks(P::LANES).map(<[F]>::to_vec).collect();
        let mut packed: Vec<_> = start.chunks(P::LANES).map(P::load).collect();
        for _ in 0..100 {
            let [i, j, k, out] = [(); 4].map(|()| rng.random_range(0..4));
            let (a, b, c) = (packed[i], packed[j], packed[k]);
            let (result, law): (P, fn(F, F, F) -> F) = match rng.random_range(0..7) {
                0 => (a + b, |a, b, _| a + b),
                1 => (a - b, |a, b, _| a - b),
                2 => (a * b, |a, b, _| a * b),
                3 => (a.square(), |a, _, _| a * a),
                4 => (a.double(), |a, _, _| a + a),
                5 => (-a, |a, _, _| -a),
                _ => (P::fold(a, b, c), |a, b, c| a + c * (b - a)),
            };
            packed[out] = result;
            model[out] =
                (0..P::LANES).map(|l| law(model[i][l], model[j][l], model[k][l])).collect();
            assert_eq!(checked_lanes(result), model[out]);
            let zeros =
                model[out].iter().rev().fold(0, |mask, x| mask << 1 | u32::from(x.is_zero()));
            assert_eq!(result.zeros(), zeros);
        }
    }
}

law!(sums_of_products_agree_for_any_count_and_signs);
fn sums_of_products_agree_for_any_count_and_signs<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    for start in elements::<F>(rng, 200 * 8 * P::LANES).chunks(8 * P::LANES) {
        let mut packed: Vec<P> = start.chunks(P::LANES).map(unreduced).collect();
        for count in (0..=MAX_PRODUCTS).cycle().take(30) {
            let factors = |rng: &mut ChaCha8Rng| [(); 2].map(|()| packed.choose(rng).unwrap());
            let terms: Vec<_> = (0..count)
                .map(|_| Product { factors: factors(rng), negated: rng.random() })
                .collect();
            let mut expected = vec![F::ZERO; P::LANES];
            for &Product { factors: [a, b], negated } in &terms {
                for ((sum, a), b) in expected.iter_mut().zip(lanes(*a)).zip(lanes(*b)) {
                    *sum += if negated { -a * b } else { a * b };
                }
            }
            let sum = P::sum_of_products(&terms);
            assert_eq!(checked_lanes(sum), expected);
            packed[count] = sum;
        }
    }
}

law!(loads_pad_and_stores_stop_at_the_end);
fn loads_pad_and_stores_stop_at_the_end<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    for len in 0..=4 * P::LANES + 1 {
        let values = elements::<F>(rng, len);
        let at = |i: usize| values.get(i).copied().unwrap_or(F::ZERO);
        assert_eq!(P::load(&values).sum(), (0..P::LANES).map(at).sum());
        let parts = P::load_interleaved::<4>(&values);
        for (k, part) in parts.into_iter().enumerate() {
            assert_eq!(lanes(part), (0..P::LANES).map(|l| at(4 * l + k)).collect::<Vec<_>>());
        }
        let mut out = vec![F::ONE; len];
        P::store_interleaved(parts, &mut out);
        let expected = (0..len).map(|i| if i < 4 * P::LANES { at(i) } else { F::ONE });
        assert_eq!(out, expected.collect::<Vec<_>>());
    }
}

law!(gather_and_select_keep_lanes_apart);
fn gather_and_select_keep_lanes_apart<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    let dictionary = elements::<F>(rng, 3 * P::LANES);
    for mask in 0..1 << P::LANES {
        let [set, clear] = [0, 1].map(|k| P::gather(|lane| &dictionary[3 * lane + k]));
        let expected = (0..P::LANES).map(|l| dictionary[3 * l + usize::from(mask >> l & 1 == 0)]);
        assert_eq!(lanes(P::select(mask, set, clear)), expected.collect::<Vec<_>>());
    }
}

law!(integers_convert);
fn integers_convert<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    let mut integers = vec![0, 1, -1, i64::MAX, i64::MIN, 1 << 52, -(1 << 52), (1 << 52) - 1];
    integers.extend([0, 1, -1, (1 << 32) - 1, 1 - (1 << 32)].repeat(MAX_LANES));
    integers.extend([0, 1 << 32, -(1 << 32)].repeat(MAX_LANES));
    integers.extend((0..100_000).map(|i| rng.random::<i64>() >> (31 + i % 33)));
    integers.extend((0..1024).map(|i| rng.random::<i64>() >> (i % 64)));
    for chunk in integers.chunks_exact(P::LANES) {
        let expected: Vec<_> = chunk.iter().map(|&value| F::from(value)).collect();
        assert_eq!(lanes(P::from_integers(|lane| chunk[lane])), expected);
    }
}

law!(inversion_is_exact_and_reports_any_zero);
fn inversion_is_exact_and_reports_any_zero<F: Field, P: Packed<F>>(rng: &mut ChaCha8Rng) {
    let mut pool = elements::<F>(rng, 20_000);
    pool.retain(|x| !x.is_zero());
    for values in [1, 2, 3, 50].iter().flat_map(|len| pool.chunks_exact(len * P::LANES)) {
        let mut packed: Vec<_> = values.chunks(P::LANES).map(P::load).collect();
        assert!(invert_all(&mut packed));
        let inverses = packed.iter().flat_map(|&value| lanes(value));
        assert!(inverses.zip(values).all(|(inverse, value)| inverse * value == F::ONE));

        let mut values = values.to_vec();
        let spoiled = rng.random_range(0..values.len());
        values[spoiled] = F::ZERO;
        let mut packed: Vec<_> = values.chunks(P::LANES).map(P::load).collect();
        assert!(!invert_all(&mut packed));
        assert_eq!(packed.into_iter().flat_map(lanes).collect::<Vec<_>>(), values);
    }
    assert!(invert_all::<F, P>(&mut []));
}

#[test]
fn no_avx512_names_the_fastest_kernel_but_ifma() {
    let mut names = every_kernel().into_iter().map(|kernel| kernel.to_string());
    let chosen = Kernel::named("no-avx512").map(|kernel| kernel.to_string());
    assert_eq!(chosen, names.find(|name| name != "ifma"));
}
