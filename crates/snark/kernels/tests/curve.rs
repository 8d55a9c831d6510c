//! Every operation on points, on every kernel, against arkworks.

mod common;

use ark_bn254::{Fq, Fr, G1Affine, G1Projective};
use ark_ec::{AffineRepr, CurveGroup, PrimeGroup, ScalarMul, VariableBaseMSM};
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use common::every_kernel;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_kernels::{Bases, FixedBase};

type Draw = fn(&mut ChaCha8Rng) -> Fr;

fn uniform(rng: &mut ChaCha8Rng) -> Fr {
    Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>())
}

/// `±2^k` and its neighbours, and the scalars on either side of `r / 2`: the extremes of digits.
fn edge(rng: &mut ChaCha8Rng) -> Fr {
    let power = Fr::from(2).pow([rng.random_range(0..254)]);
    let centre = *[power, -power, Fr::from(2).inverse().unwrap()].choose(rng).unwrap();
    centre + Fr::from(rng.random_range(-1..=1))
}

const SCALARS: [(&str, Draw); 9] = [
    ("uniform", uniform),
    ("zero", |_| Fr::ZERO),
    ("equal", |_| Fr::from(7).inverse().unwrap()),
    ("minus one", |_| -Fr::ONE),
    ("bits", |rng| Fr::from(rng.random::<bool>())),
    ("small", |rng| Fr::from(rng.random_range(-300..300))),
    ("words", |rng| Fr::from(rng.random::<u64>()) * Fr::from(rng.random_range(-1..=1))),
    ("edges", edge),
    ("mixed", |rng| SCALARS[rng.random_range(0..8)].1(rng)),
];

/// Points by their discrete logarithms. Small ones make sums meet their equals and opposites.
const POINTS: [(&str, Draw); 5] = [
    ("distinct", uniform),
    ("equal", |_| Fr::from(5)),
    ("identity", |_| Fr::ZERO),
    ("colliding", |rng| Fr::from(rng.random_range(-3..=3))),
    ("mixed", |rng| POINTS[rng.random_range(0..4)].1(rng)),
];

fn draw(count: usize, from: Draw) -> Vec<Fr> {
    let mut rng = ChaCha8Rng::seed_from_u64(count as u64);
    (0..count).map(|_| from(&mut rng)).collect()
}

fn points(logarithms: &[Fr]) -> Vec<G1Affine> {
    G1Projective::generator().batch_mul(logarithms)
}

fn on_every_kernel(points: &[G1Affine]) -> impl Iterator<Item = Bases> {
    every_kernel().into_iter().map(|kernel| Bases::new(points).on(kernel))
}

#[test]
fn msm_agrees_for_every_kind_of_point_and_scalar() {
    for len in [0, 1, 2, 3, 7, 16, 17, 100, 1025, 5000] {
        for (point_kind, logarithm) in POINTS {
            let points = points(&draw(len + 1, logarithm));
            for (scalar_kind, scalar) in SCALARS {
                let scalars = draw(len, scalar);
                let expected = G1Projective::msm_unchecked(&points, &scalars);
                for bases in on_every_kernel(&points) {
                    assert_eq!(bases.msm(&scalars), expected, "{len} {point_kind} {scalar_kind}");
                }
            }
        }
    }
}

#[test]
fn msm_agrees_at_every_size_and_thread_count() {
    let logarithms = draw(1 << 17, uniform);
    let points = points(&logarithms);
    for threads in [1, 2, 5, 48] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        for bases in on_every_kernel(&points) {
            for (log_len, scalar) in
                (0..=17).flat_map(|n| [(n, uniform as Draw), (n, SCALARS[8].1)])
            {
                let scalars = draw(1 << log_len, scalar);
                let logarithm: Fr = scalars.iter().zip(&logarithms).map(|(s, l)| s * l).sum();
                let sum = pool.install(|| bases.msm(&scalars));
                assert_eq!(
                    sum,
                    G1Affine::generator() * logarithm,
                    "2^{log_len}, {threads} threads"
                );
            }
        }
    }
}

#[test]
fn an_msm_of_more_than_one_piece_agrees() {
    let (len, logarithms) = ((1 << 18) + 77, draw(1001, uniform));
    let points: Vec<_> = points(&logarithms).into_iter().cycle().take(len).collect();
    let scalars = draw(len, |rng| Fr::from(rng.random::<i32>()));
    let logarithm: Fr = scalars.iter().zip(logarithms.iter().cycle()).map(|(s, l)| s * l).sum();
    for bases in on_every_kernel(&points) {
        assert_eq!(bases.msm(&scalars), G1Affine::generator() * logarithm);
    }
}

#[test]
fn sums_of_pairs_and_of_groups_agree() {
    for (len, (kind, logarithm)) in
        [0, 1, 2, 35, 20_000].iter().flat_map(|&n| POINTS.map(|p| (n, p)))
    {
        let points = points(&draw(len, logarithm));
        let pairs: Vec<_> = points.chunks_exact(2).map(|pair| pair[0] + pair[1]).collect();
        let pairs = G1Projective::normalize_batch(&pairs);
        for bases in on_every_kernel(&points) {
            assert_eq!(bases.pairwise_sums().to_affine(), pairs, "{len} {kind}");
            for groups in [0, 1, 3, len / 2] {
                let mut rng = ChaCha8Rng::seed_from_u64(2);
                let group_of: Vec<_> =
                    (0..len).map(|_| rng.random_range(0..=groups as u32)).collect();
                let mut sums = vec![G1Projective::ZERO; groups + 1];
                group_of.iter().zip(&points).for_each(|(&g, point)| sums[g as usize] += point);
                let expected = G1Projective::normalize_batch(&sums[..groups]);
                assert_eq!(
                    bases.sum_groups(&group_of, groups).to_affine(),
                    expected,
                    "{len} {kind}"
                );
            }
        }
    }
}

/// Each list of logarithms is one group, and the groups' points are dealt out in turn.
fn check_sums_of(lists: &[Vec<i32>]) {
    let table = points(&(-100..=100).map(Fr::from).collect::<Vec<_>>());
    let mut members = Vec::new();
    for (group, list) in (0u32..).zip(lists) {
        members.extend((0..).zip(list).map(|(turn, &n)| (turn, group, table[(n + 100) as usize])));
    }
    members.sort_by_key(|&(turn, ..)| turn);
    let (group_of, members): (Vec<_>, Vec<_>) = members.into_iter().map(|(_, g, p)| (g, p)).unzip();
    let totals: Vec<_> = lists.iter().map(|list| Fr::from(list.iter().sum::<i32>())).collect();
    let expected = encode(&points(&totals));
    for bases in on_every_kernel(&members) {
        assert!(bases.sum_groups(&group_of, lists.len()).to_bytes() == expected);
    }
}

// So a running sum doubles, cancels, meets the identity and starts again, in every order.
#[test]
fn every_short_list_of_small_multiples_sums_right() {
    let list = |len, code: i32| (0..len).map(|i| code / 5i32.pow(i) % 5 - 2).collect();
    let lists = (0..=6).flat_map(|len| (0..5i32.pow(len)).map(move |code| list(len, code)));
    check_sums_of(&lists.collect::<Vec<_>>());
}

#[test]
fn one_special_sum_in_any_lane_leaves_the_others_right() {
    for special in [[7, 7, 14, 1], [7, -7, 3, 3], [0, 0, 0, 5], [3, 0, 4, -7]] {
        for lane in 0..35 {
            let mut lists: Vec<_> = (0..35).map(|n| vec![1, 2 + n, 40, 100]).collect();
            lists[lane] = special.to_vec();
            check_sums_of(&lists);
        }
    }
}

#[test]
fn groups_of_very_uneven_sizes_sum_right() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let list = |rank| (0..30_000 / rank).map(|_| rng.random_range(-100..=100)).collect();
    check_sums_of(&(1..5000).map(list).collect::<Vec<_>>());
}

#[test]
fn fixed_base_multiples_agree() {
    let scalars = draw(5000, SCALARS[8].1);
    for point in points(&[Fr::ZERO, Fr::ONE, -Fr::from(11)]) {
        let expected = point.into_group().batch_mul(&scalars);
        for (kernel, count) in every_kernel().into_iter().flat_map(|k| [(k, 0), (k, 1 << 25)]) {
            assert_eq!(
                FixedBase::new(kernel, point, count).multiples(&scalars).to_affine(),
                expected
            );
        }
    }
}

fn encode(points: &[G1Affine]) -> Vec<u8> {
    let coordinates =
        points.iter().flat_map(|point| <[Fq; 2]>::from(point.xy().unwrap_or_default()));
    coordinates.flat_map(|coordinate| coordinate.into_bigint().to_bytes_be()).collect()
}

#[test]
fn bytes_round_trip_also_for_sums() {
    for len in [0, 1, 9, 5001] {
        let points = points(&draw(len, POINTS[4].1));
        for kernel in every_kernel() {
            let bases = Bases::from_bytes(kernel, &encode(&points)).unwrap();
            assert_eq!(bases.to_affine(), points);
            assert_eq!(bases.to_bytes(), encode(&points));
            let sums = bases.pairwise_sums();
            assert_eq!(sums.to_bytes(), encode(&sums.to_affine()));
        }
    }
}

#[test]
fn decoding_refuses_a_bad_point_in_any_place() {
    let good = encode(&points(&draw(19, uniform)));
    let modulus = Fq::MODULUS;
    let integers = |x: u64, y: u64, [x_wraps, y_wraps]: [bool; 2]| {
        let word = |value: u64, wraps| {
            let mut word = if wraps { modulus } else { 0u64.into() };
            word.add_with_carry(&value.into());
            word.to_bytes_be()
        };
        [word(x, x_wraps), word(y, y_wraps)].concat()
    };
    // The generator is (1, 2).
    let off_curve = [(1, 3), (0, 2), (1, 0)].map(|(x, y)| integers(x, y, [false; 2]));
    let unreduced = [[true, false], [false, true]].map(|w| [integers(1, 2, w), integers(0, 0, w)]);
    for kernel in every_kernel() {
        assert!(Bases::from_bytes(kernel, &integers(1, 2, [false; 2])).is_some());
        assert!(Bases::from_bytes(kernel, &good[..good.len() - 1]).is_none());
        for bad in off_curve.iter().chain(unreduced.as_flattened()).chain([&vec![0xff; 64]]) {
            for at in (0..good.len()).step_by(64) {
                let mut bytes = good.clone();
                bytes[at..at + 64].copy_from_slice(bad);
                assert!(Bases::from_bytes(kernel, &bytes).is_none());
            }
        }
    }
}
