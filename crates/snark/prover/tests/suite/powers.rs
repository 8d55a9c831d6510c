//! Whole proofs under powers of tau. `commitment` has the laws of the opening by itself.

use ark_ec::{AffineRepr, CurveGroup};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardproof_circuit::generate::Kind;
use shardproof_laws::proptest::sample::select;
use shardproof_laws::{Codec, file_of, never_panics, resealed};
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{
    Answer, Check, CutKey, Grouping, Place, Plan, Query, Refusal, Schedule, Scheme, Setup, Step,
    replay,
};
use shardproof_verifier::{Fr, G1Affine, verify};

use crate::hostile::mutate;

/// Its blocks have 16 rows.
fn cut(log_chunk: u8) -> Fixture {
    Fixture::generated_under(Scheme::Powers, Kind::Random, 100, 0, log_chunk)
}

#[test]
fn every_cut_gives_one_proof_with_lookups_and_several_witnesses() {
    let (circuit, witnesses) =
        (custom::circuit(12), [0, 1, 2].map(|seed| custom::witness(12, seed)));
    let proofs = (0..8).map(|log_chunk| {
        let cut = Fixture::under(Scheme::Powers, &circuit, &witnesses[0], log_chunk)
            .with_witnesses(&witnesses);
        let (proof, history) = cut.attempt(cut.few_barriers(), |_, _, _| ());
        assert_eq!(cut.localize(history), []);
        verify(&cut.key.verifying, &cut.public, &proof).unwrap()
    });
    assert!(proofs.collect::<Vec<_>>().windows(2).all(|pair| pair[0] == pair[1]));
}

#[test]
fn a_lie_at_any_step_names_its_chunk_whether_chunks_are_smaller_or_larger_than_blocks() {
    for cut in [2, 4, 5].map(cut) {
        for step in [Step::Wires, Step::Helper, Step::Table, Step::Fold, Step::Open] {
            let moved =
                |point: &mut G1Affine| *point = (*point + G1Affine::generator()).into_affine();
            let (proof, history) =
                cut.attempt(Schedule(vec![1]), |chunk, query, answer| match answer {
                    _ if (chunk, query.step()) != (2, step) => {}
                    Answer::Wires(points) | Answer::Helper { commitments: points, .. } => {
                        moved(&mut points[0])
                    }
                    Answer::Table(values) => values[0] += Fr::from(1),
                    Answer::Opening(share) => share.scalars[0] += Fr::from(1),
                    other => panic!("{other:?}"),
                });
            assert!(verify(&cut.key.verifying, &cut.public, &proof).is_err());
            assert_eq!(cut.localize(history), [(2, Check::Opening)], "{step}");
        }
    }
}

#[test]
fn it_takes_one_more_barrier_than_pst_and_replies_stay_within_64_kb() {
    let [pst, powers] =
        Scheme::ALL.map(|scheme| Fixture::generated_under(scheme, Kind::Bits, 1 << 17, 0, 17));
    let barriers = |cut: &Fixture| Plan::new(&cut.key, 1, Grouping::Several).barriers().len();
    let (_, history) = powers.attempt(powers.few_barriers(), |_, _, _| ());
    assert_eq!([barriers(&powers), history.len()], [barriers(&pst) + 1; 2]);
    let bytes: usize = history.iter().map(|(_, answers)| answers[0].to_bytes().len()).sum();
    assert!(bytes <= 64_000, "{bytes}");
}

#[test]
fn any_place_basis_scheme_and_query_of_the_opening_have_a_well_formed_answer() {
    for cut in [2, 5].map(cut) {
        let (_, history) = cut.attempt(Schedule(vec![]), |_, _, _| ());
        let answers = (0..4000u64).into_par_iter().filter_map(|seed| {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut place, mut scheme, mut basis) =
                (cut.key.place(1), Scheme::Powers, cut.bases[1].clone());
            let mut query = history[3 + seed as usize % 2].0.to_bytes();
            match seed / 2 % 4 {
                0 => query = mutate(&query, rng),
                1 => basis = mutate(&basis, rng),
                2 => place = Place { log_rows: (seed / 8) as u8, ..place },
                _ => scheme = Scheme::Pst,
            }
            let decoded = Query::from_bytes(&query).ok()?;
            assert_eq!(decoded.to_bytes(), query);
            let answer =
                replay(scheme, place, &cut.shards[1], &cut.slices_of(1), Some(&basis), &decoded);
            let decode = |bytes: &[u8]| Answer::from_bytes(place, cut.layout(), &decoded, bytes);
            assert_eq!(decode(&answer.to_bytes()).as_ref(), Ok(&answer));
            // One remainder too many would spoil a proof and fail no chunk's check.
            assert!(decode(&[answer.to_bytes(), vec![0; 32]].concat()).is_err());
            Some(answer)
        });
        let answers: Vec<_> = answers.collect();
        assert!(answers.iter().any(|answer| matches!(answer, Answer::Opening(_))));
        assert!(answers.contains(&Answer::Refusal(Refusal::MalformedBasis)));
    }
}

#[test]
fn cut_keys_and_setups_obey_the_laws_of_a_codec() {
    let keys = [2, 7].map(|log_chunk| CutKey::clone(&cut(log_chunk).key)).to_vec();
    Codec::new(CutKey::to_bytes, |bytes| CutKey::from_bytes(bytes).ok()).is_canonical(select(keys));
    let setup = |log_rows| {
        let file = file_of(&[]);
        Setup::insecure(Scheme::Powers, &file, log_rows, 1, |_| ()).unwrap();
        std::fs::read(file).unwrap()
    };
    never_panics(select([0, 1, 5].map(setup).to_vec()), |bytes| {
        Setup::open(resealed(bytes)).is_ok_and(|setup| {
            (0..=setup.log_rows()).all(|log_rows| {
                let place = Place { log_rows, log_chunk: log_rows, chunk: 0, stack: None };
                setup.combining_key(log_rows, 0).is_ok() && setup.basis(place).is_ok()
            })
        })
    });
}
