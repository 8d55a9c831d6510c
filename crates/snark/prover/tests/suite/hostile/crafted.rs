//! Well-formed inputs that no key generation would make, as a coordinator would craft them to get
//! two honest workers to differ. Damaged inputs are mostly refused; these reach the arithmetic.

use std::sync::Arc;

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInt, BigInteger, Field, PrimeField};
use rand::{RngExt, SeedableRng, seq::IndexedRandom, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPoolBuilder, prelude::*};
use shardproof_circuit::Digest;
use shardproof_prover::{
    Answer, Basis, Chunk, MAX_LOG_TABLE, Place, Query, Scheme, Shard, Stage, replay,
};
use shardproof_verifier::{Fr, G1Affine, Relation, Wiring, encoding::write_g1};

/// A number at the edge of a limb, a window or the field: as its value, or as it is held in memory.
fn edge(rng: &mut ChaCha8Rng) -> Fr {
    let bits = *[0, 1, 15, 51, 52, 63, 64, 65, 104, 128, 156, 192, 208, 252].choose(rng).unwrap();
    let base = match rng.random_range(0..8) {
        0 | 1 => Fr::ZERO,
        2 => Fr::from(Fr::MODULUS_MINUS_ONE_DIV_TWO),
        3 => Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>()),
        _ => Fr::from(BigInt::one() << bits),
    };
    let near =
        (base + Fr::from(rng.random_range(-1..=1))) * Fr::from(*[1, -1].choose(rng).unwrap());
    if rng.random_bool(0.3) { Fr::new_unchecked(near.into_bigint()) } else { near }
}

/// A shard with extreme addresses and multiplicities, and a slice that satisfies it.
fn shard_and_slice(place: Place, rng: &mut ChaCha8Rng) -> (Vec<u8>, Vec<u8>) {
    let rows = rng.random_range(1..=1u32 << place.log_chunk);
    let (fresh, reach) = (rng.random_range(0.05..1.0), *[2, 40, usize::MAX].choose(rng).unwrap());
    let (mut values, mut given) = (vec![Fr::ZERO], Vec::new());
    let (mut selectors, mut cells) = (Vec::new(), Vec::new());
    for _ in 0..rows {
        let [ql, qr, qo, qm] = [(); 4].map(|()| edge(rng));
        let qo = if rng.random() { -Fr::ONE } else { qo };
        let own = [0, 1, 2].map(|column| {
            // Old variables in `a` and `b` let a kernel take many rows at once.
            if !rng.random_bool(if column == 2 { fresh } else { fresh / 8.0 }) {
                return rng.random_range(0..values.len().min(reach));
            }
            values.push(edge(rng));
            given.extend(values.last().filter(|_| column < 2 || qo.square() != Fr::ONE).copied());
            values.len() - 1
        });
        let [a, b, c] = own.map(|cell| values[cell]);
        let qc = -(ql * a + qr * b + qo * c + qm * a * b);
        selectors.extend([ql, qr, qo, qm, qc].iter().flat_map(|held| held.0.to_bytes_le()));
        cells.extend(own.map(|cell| cell as u32));
    }

    let count = values.len() as u32;
    let lowest = *[0, (1 << 31) - count / 2, u32::MAX - (count - 1)].choose(rng).unwrap();
    let mut variables = vec![0, 0];
    for position in 1..count {
        let first = *[i32::MIN, i32::MAX, -2, -1, 0, 1].choose(rng).unwrap();
        variables.extend([lowest + position, first as u32]);
    }
    let words = |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect();
    let start = [*b"SPshard2", place.first_row().to_le_bytes()].concat();
    let shard = [
        start,
        words(&[0, 0, 0, rows, count, rows]),
        Relation::plain().to_bytes(),
        selectors,
        words(&variables),
        words(&(0..rows).collect::<Vec<_>>()),
        words(&cells),
    ];

    let mut slice = b"SPslice1".to_vec();
    slice.extend(given.chunks(4).map(|four| u8::MAX >> (8 - 2 * four.len())));
    slice.extend(given.iter().flat_map(|value| value.into_bigint().to_bytes_le()));
    (shard.concat(), slice)
}

/// Small multiples of the generator, so that sums are often doublings or the identity.
fn basis(place: Place, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let multiple = |k| (G1Affine::generator() * Fr::from(k)).into_affine();
    let points: Vec<_> =
        [1, -1, 0, 2, -2, 3][..rng.random_range(1..=6)].iter().copied().map(multiple).collect();
    let mut bytes = Vec::new();
    (0..1 << place.log_chunk).for_each(|_| write_g1(&mut bytes, points.choose(rng).unwrap()));
    bytes
}

/// Queries in no order, which share wirings and starts of points so that caches are tempted.
fn queries(place: Place, rng: &mut ChaCha8Rng) -> Vec<Query> {
    let variables = usize::from(place.log_chunk);
    let mut point = |length| (0..length).map(|_| edge(rng)).collect::<Vec<_>>();
    let (trunk, z) = (point(variables), point(place.log_rows.into()));
    let wirings = [(); 2].map(|()| Wiring { beta: edge(rng), gamma: edge(rng), delta: Fr::ONE });
    let mut all = vec![Query::Wires];
    for _ in 0..4 {
        let (wiring, scalar, mut r) = (*wirings.choose(rng).unwrap(), edge(rng), trunk.clone());
        if rng.random_bool(0.3) {
            r[rng.random_range(0..variables)] = edge(rng);
        }
        let width = rng.random_range(1..=variables.min(4));
        let before_rounds = r[..rng.random_range(0..=variables - width)].to_vec();
        let left = rng.random_range(0..=variables.min(MAX_LOG_TABLE.into()));
        all.extend([
            Query::Helper { wiring },
            Query::Rounds {
                wiring,
                alpha: scalar,
                z: z.clone(),
                r: before_rounds,
                width: width as u8,
            },
            Query::Table { wiring, r: r[..variables - left].to_vec() },
            Query::Open { wiring, r: r.clone(), lambda: scalar, stage: Stage::Quotients },
        ]);
    }
    all.shuffle(rng);
    all
}

/// The digest is that of the answers of the first prover, which used arkworks for everything.
#[test]
fn crafted_inputs_get_the_same_answers_with_any_history_and_threads() {
    let one_thread = ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let answers = (0..240).flat_map(|seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let log_chunk = if seed % 40 == 0 { 12 } else { rng.random_range(1..9) };
        let place = Place { log_rows: 32, log_chunk, chunk: rng.random::<u32>() >> log_chunk };
        let ((shard, slice), basis) = (shard_and_slice(place, rng), basis(place, rng));
        let queries = queries(place, rng);

        let afresh = |query| replay(Scheme::Pst, place, &shard, &[&slice], Some(&basis), query);
        let answers: Vec<_> = queries.par_iter().map(afresh).collect();
        one_thread.install(|| {
            let shard = Arc::new(Shard::from_bytes(&shard).unwrap());
            let mut chunk = Chunk::new(place, shard, &[&slice]).unwrap();
            let basis = Basis::from_bytes(Scheme::Pst, place, &basis).unwrap();
            for (query, answer) in queries.iter().zip(&answers) {
                assert!(chunk.answer(query, Some(&basis)) == *answer, "seed {seed}: {query:?}");
            }
        });
        answers
    });
    let answers: Vec<_> = answers.collect();
    let refusals = answers.iter().filter(|answer| matches!(answer, Answer::Refusal(_))).count();
    assert!((1..answers.len() / 4).contains(&refusals), "{refusals}");
    assert_eq!(
        Digest::of(&answers.iter().flat_map(Answer::to_bytes).collect::<Vec<_>>()).to_string(),
        "812b150255b16e5629fb5bd5e8ff053a66bf182be8f50ac9205604ab04bb1935"
    );
}
