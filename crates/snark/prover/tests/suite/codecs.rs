//! The laws of a codec, for the inputs of a chunk, its queries and answers, and the keys.

use std::fs;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shardproof_laws::proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
};
use shardproof_laws::values::{point, scalar};
use shardproof_laws::{Codec, file_of, never_panics, resealed};
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{
    Answer, Basis, CutKey, Place, PstSetup, Query, Refusal, Scheme, Shard, Stage,
};
use shardproof_verifier::encoding::write_g1;
use shardproof_verifier::{GateChallenges, Layout, MAX_LOG_ROWS, Wiring};

use crate::chunk_function::queries;
use crate::sample::Sample;

/// Making keys is slow, so the cases share these.
fn cuts() -> Vec<Fixture> {
    let cut = |(gates, log_chunk)| Sample::new(gates, gates as u64).cut(log_chunk);
    [(1, 0), (3, 0), (5, 1), (7, 3), (20, 3), (30, 4)]
        .map(cut)
        .into_iter()
        .chain([custom::cut(6, 2, 3), custom::cut(3, 1, 4)])
        .collect()
}

#[test]
fn cut_keys() {
    let keys: Vec<_> = cuts().iter().map(|cut| CutKey::clone(&cut.key)).collect();
    Codec::new(CutKey::to_bytes, |bytes| CutKey::from_bytes(bytes).ok()).is_canonical(select(keys));
}

/// A shard is known by its bytes, so those are the value here.
#[test]
fn shards() {
    let shards: Vec<_> = cuts().into_iter().flat_map(|cut| cut.shards).collect();
    Codec::new(Vec::clone, |bytes| Some(Shard::from_bytes(bytes).ok()?.to_bytes()))
        .is_canonical(select(shards));
}

/// The kernels' tests show that the points have one encoding.
#[test]
fn bases() {
    let bases = vec(point(), 4).prop_map(|points| {
        let mut bytes = Vec::new();
        points.iter().for_each(|point| write_g1(&mut bytes, point));
        bytes
    });
    let place = Place { log_rows: 4, log_chunk: 2, chunk: 1, stack: None };
    for scheme in Scheme::ALL {
        never_panics(bases.clone(), |bytes| Basis::from_bytes(scheme, place, bytes).is_ok());
    }
}

#[test]
fn setups_with_their_checksums_put_right() {
    let setup = |log_rows| {
        let file = file_of(&[]);
        PstSetup::insecure(&file, log_rows, 1, |_| ()).unwrap();
        fs::read(file).unwrap()
    };
    never_panics(select([0, 1, 3].map(setup).to_vec()), |bytes| {
        PstSetup::open(resealed(bytes)).is_ok_and(|setup| {
            (0..=setup.log_rows()).all(|level| setup.points(level, 0..1 << level).is_ok())
        })
    });
}

#[test]
fn queries_whether_or_not_they_fit() {
    let wiring = || {
        (scalar(), scalar(), scalar()).prop_map(|(beta, gamma, delta)| Wiring {
            beta,
            gamma,
            delta,
        })
    };
    let point = || prop_oneof![vec(scalar(), 0..3), vec(scalar(), 0..=usize::from(MAX_LOG_ROWS))];
    let gates = || (scalar(), point()).prop_map(|(theta, y)| GateChallenges { theta, y });
    let queries = prop_oneof![
        Just(Query::Wires),
        (scalar(), gates(), point(), any::<u8>())
            .prop_map(|(delta, gates, rho, width)| Query::Lanes { delta, gates, rho, width }),
        (wiring(), point()).prop_map(|(wiring, rho)| Query::Helper { wiring, rho }),
        (
            wiring(),
            scalar(),
            point(),
            point(),
            any::<u8>(),
            prop_oneof![Just(None), gates().prop_map(Some)]
        )
            .prop_map(|(wiring, alpha, z, r, width, gates)| Query::Rounds {
                wiring,
                alpha,
                z,
                r,
                width,
                gates
            }),
        (wiring(), point()).prop_map(|(wiring, r)| Query::Table { wiring, r }),
        (wiring(), point(), scalar()).prop_map(|(wiring, r, lambda)| Query::Open {
            wiring,
            r,
            lambda,
            stage: Stage::Quotients
        }),
    ];
    Codec::new(Query::to_bytes, |bytes| Query::from_bytes(bytes).ok()).is_canonical(queries);
}

#[test]
fn answers_and_refusals() {
    use Refusal::*;
    let cuts = cuts();
    let refusal = prop_oneof![
        any::<(u8, u64)>().prop_map(|(witness, row)| Unsatisfied { witness, row }),
        select(vec![
            ZeroDenominator,
            MalformedQuery,
            MalformedShard,
            MalformedSlice,
            MalformedBasis
        ]),
    ];
    let draws = (any::<Index>(), any::<u64>(), prop::option::weighted(0.2, refusal));
    let answers = draws.prop_map(|(cut, seed, refusal)| {
        let cut = cut.get(&cuts);
        let query = queries(cut.key.place(0), 1, &mut ChaCha8Rng::seed_from_u64(seed)).remove(0);
        let share = || cut.chunk(0).answer(&query, Some(&cut.basis(0)));
        let answer = refusal.map_or_else(share, Answer::Refusal);
        ((cut.key.place(0), cut.layout()), query, answer)
    });
    let decode = |((place, layout), query, _): &((Place, Layout), Query, Answer), bytes: &[u8]| {
        let answer = Answer::from_bytes(*place, *layout, query, bytes).ok();
        let is_share = !matches!(answer, None | Some(Answer::Refusal(_)));
        assert_eq!(Answer::is_share(*place, *layout, query, bytes), is_share);
        Some(((*place, *layout), query.clone(), answer?))
    };
    Codec::shaped(|(_, _, answer): &(_, _, Answer)| answer.to_bytes(), decode)
        .is_canonical(answers);
}
