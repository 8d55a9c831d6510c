//! Well-formed inputs that no key generation would make, as a coordinator would craft them to get
//! two honest workers to differ. Damaged inputs are mostly refused; these reach the arithmetic.

use std::sync::Arc;

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use rand::{RngExt, SeedableRng, seq::IndexedRandom, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPoolBuilder, prelude::*};
use shardproof_digest::Digest;
use shardproof_prover::fixture::drawn::edge;
use shardproof_prover::{
    Answer, Basis, Chunk, MAX_LOG_TABLE, Place, Query, Scheme, Shard, Stage, replay,
};
use shardproof_verifier::{Fr, G1Affine, Relation, Wiring, encoding::write_g1};

pub fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

/// As a slice has them, none of them shortened.
pub fn in_full(values: &[Fr]) -> Vec<u8> {
    let tags = values.chunks(4).map(|four| u8::MAX >> (8 - 2 * four.len()));
    tags.chain(values.iter().flat_map(|value| value.into_bigint().to_bytes_le())).collect()
}

/// So many variables as a shard has them, with extreme addresses and multiplicities.
pub fn extreme_variables(count: u32, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let lowest = *[0, (1 << 31) - count / 2, u32::MAX - (count - 1)].choose(rng).unwrap();
    let mut variables = vec![0, 0];
    for position in 1..count {
        let first = *[i32::MIN, i32::MAX, -2, -1, 0, 1].choose(rng).unwrap();
        variables.extend([lowest + position, first as u32]);
    }
    words(&variables)
}

/// As a shard has it. A method is its numbers, and a step is a row and the position of a method.
pub fn derivation(methods: &[&[u64]], steps: Vec<(u32, usize)>) -> Vec<u8> {
    let (count, mut last) = (methods.len() as u64, 0);
    let mut numbers = [&[count], &methods.concat()[..], &[steps.len() as u64]].concat();
    for (row, method) in steps {
        let distance = i64::from(row) - std::mem::replace(&mut last, row.into());
        numbers
            .push((2 * distance.unsigned_abs() - u64::from(distance < 0)) * count + method as u64);
    }
    let bytes = |number: u64| {
        let rests =
            std::iter::successors(Some(number), |rest| Some(rest >> 7).filter(|&it| it > 0));
        rests.map(|rest| rest as u8 & 0x7f | u8::from(rest > 0x7f) << 7)
    };
    numbers.into_iter().flat_map(bytes).collect()
}

/// A shard with extreme addresses and multiplicities, and a slice that satisfies it.
fn shard_and_slice(place: Place, rng: &mut ChaCha8Rng) -> (Vec<u8>, Vec<u8>) {
    let rows = rng.random_range(1..=1u32 << place.log_chunk);
    let (fresh, reach) = (rng.random_range(0.05..1.0), *[2, 40, usize::MAX].choose(rng).unwrap());
    let (mut values, mut given) = (vec![Fr::ZERO], Vec::new());
    let (mut selectors, mut cells, mut deriving) = (Vec::new(), Vec::new(), Vec::new());
    for row in 0..rows {
        let [ql, qr, qo, qm] = [(); 4].map(|()| edge(rng));
        let qo = if rng.random() { -Fr::ONE } else { qo };
        let own = [0, 1, 2].map(|column| {
            // Old variables in `a` and `b` let a kernel take many rows at once.
            if !rng.random_bool(if column == 2 { fresh } else { fresh / 8.0 }) {
                return rng.random_range(0..values.len().min(reach));
            }
            values.push(edge(rng));
            match column == 2 && qo.square() == Fr::ONE {
                true => deriving.push(row),
                false => given.extend(values.last().copied()),
            }
            values.len() - 1
        });
        let [a, b, c] = own.map(|cell| values[cell]);
        let qc = -(ql * a + qr * b + qo * c + qm * a * b);
        selectors.extend([ql, qr, qo, qm, qc].iter().flat_map(|held| held.0.to_bytes_le()));
        cells.extend(own.map(|cell| cell as u32));
    }

    let count = values.len() as u32;
    let start = [*b"SPshard3", place.first_row().to_le_bytes()].concat();
    let shard = [
        start,
        words(&[0, 0, 0, rows, count, rows]),
        Relation::plain().to_bytes(),
        selectors,
        extreme_variables(count, rng),
        words(&(0..rows).collect::<Vec<_>>()),
        words(&cells),
        derivation(&[&[1, 0, 2]], deriving.into_iter().map(|row| (row, 0)).collect()),
        derivation(&[], Vec::new()),
    ];

    (shard.concat(), [b"SPslice1".to_vec(), in_full(&given)].concat())
}

/// Small multiples of the generator, so that sums are often doublings or the identity.
pub fn basis(log_points: u8, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let multiple = |k| (G1Affine::generator() * Fr::from(k)).into_affine();
    let points: Vec<_> =
        [1, -1, 0, 2, -2, 3][..rng.random_range(1..=6)].iter().copied().map(multiple).collect();
    let mut bytes = Vec::new();
    (0..1 << log_points).for_each(|_| write_g1(&mut bytes, points.choose(rng).unwrap()));
    bytes
}

/// Queries in no order, which share wirings and starts of points so that caches are tempted.
pub fn queries(place: Place, rng: &mut ChaCha8Rng) -> Vec<Query> {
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
            Query::Helper { wiring, rho: vec![] },
            Query::Rounds {
                wiring,
                alpha: scalar,
                z: z.clone(),
                r: before_rounds,
                width: width as u8,
                gates: None,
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
        let place =
            Place { log_rows: 32, log_chunk, chunk: rng.random::<u32>() >> log_chunk, stack: None };
        let ((shard, slice), basis) = (shard_and_slice(place, rng), basis(log_chunk, rng));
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
