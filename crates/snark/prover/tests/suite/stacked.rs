//! Keys with several slots: one proof for every cut, and a chunk function that stays pure and total.

use std::collections::HashSet;
use std::sync::Mutex;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{
    Answer, Chunk, ChunksMade, Cut, CutKey, Grouping, InputKind, Place, Plan, Price, Query,
    Refusal, Schedule, Scheme, Setup, Shard, Stack, choose_stacking, replay,
};
use shardproof_relation::{Columns, Definition, Expr};
use shardproof_verifier::{Fr, Proof, Relation, Stacking, verify};

use crate::sample::{Sample, scalar};

/// A circuit of 2^7 rows whose last ranges hold no gate, under a key with 16 slots.
pub fn stack(witnesses: u64, [width, log_lanes]: [u8; 2], log_chunk: u8) -> Fixture {
    Fixture::generated_stack(Kind::Random, 75, witnesses, 4, log_chunk).with_lanes(width, log_lanes)
}

fn joined_bases(cut: &Fixture, chunk: u32) -> Vec<u8> {
    let bases = cut.inputs(chunk).into_iter().filter(|input| input.0 == InputKind::Basis);
    bases.flat_map(|input| input.1).copied().collect()
}

fn replayed(cut: &Fixture, chunk: u32, place: Place, query: &Query) -> Answer {
    let (shard, basis) = (cut.inputs(chunk)[0].1, joined_bases(cut, chunk));
    replay(Scheme::Powers, place, shard, &cut.slices_of(chunk), Some(&basis), query)
}

#[test]
fn every_stacking_has_one_proof_for_every_cut_and_schedule() {
    for (witnesses, lanes) in
        [(1, [1, 0]), (1, [1, 2]), (3, [1, 0]), (11, [1, 2]), (9, [1, 3]), (11, [2, 1])]
    {
        let mut proofs = HashSet::new();
        for (log_chunk, widths) in
            [(7, vec![1, 2, 3]), (6, vec![4, 1]), (4, vec![2, 2]), (3, vec![])]
        {
            let (cut, schedule) = (stack(witnesses, lanes, log_chunk), Schedule(widths));
            let (proof, history) = cut.attempt(schedule.clone(), |_, _, _| ());
            verify(&cut.key.verifying, &cut.public, &proof).unwrap();
            assert_eq!(
                Proof::from_bytes(&cut.key.verifying, &proof.to_bytes()).as_ref(),
                Ok(&proof)
            );

            let plan = cut.plan(schedule);
            assert!(
                plan.barriers().iter().map(|it| it.name).eq(history.iter().map(|it| it.0.name()))
            );
            assert!(matches!(history[plan.helper_barrier()].0, Query::Helper { .. }));
            for ((query, _), cost) in history.iter().zip(plan.usual_costs()) {
                assert_eq!(cut.chunk(0).usual_cost(Scheme::Powers, query), Some(cost));
            }
            assert_eq!(cut.localize(history), []);
            proofs.insert(proof.to_bytes());
        }
        assert_eq!(proofs.len(), 1, "{witnesses} witnesses as {lanes:?}");
    }
}

#[test]
fn lanes_that_are_shared_among_threads_give_a_true_proof() {
    let cut = Fixture::generated_stack(Kind::Random, 5000, 3, 2, 13).with_lanes(1, 2);
    verify(&cut.key.verifying, &cut.public, &cut.attempt(cut.few_barriers(), |_, _, _| ()).0)
        .unwrap();
}

#[test]
fn the_prover_stacks_every_batch_that_a_key_has_room_for() {
    for relation in [Relation::plain(), custom::relation()] {
        for log_slots in [0, 1, 5, 12] {
            let most = (64 << log_slots).min(4096);
            for witnesses in 0..=most + 1 {
                let chosen = choose_stacking(&relation, log_slots, witnesses);
                assert_eq!(chosen.is_some(), (1..=most).contains(&witnesses));
                assert!(chosen.is_none_or(|it| {
                    it.group_size() <= 64
                        && usize::from(it.width) == witnesses.div_ceil(1 << log_slots)
                }));
            }
        }
    }
}

/// A coordinator may ask anything in any order, and then have a judge replay it.
#[test]
fn what_a_chunk_has_kept_never_changes_an_answer() {
    let (cut, rng) = (stack(11, [2, 3], 5), &mut ChaCha8Rng::seed_from_u64(1));
    let (_, history) = cut.attempt(Schedule(vec![1, 2, 1]), |_, _, _| ());
    let (place, mut warm, basis) = (cut.array().place(1), cut.chunk(1), cut.basis(1));
    for _ in 0..300 {
        let mut query = history[rng.random_range(0..history.len())].0.clone();
        if let Query::Lanes { rho: point, .. }
        | Query::Helper { rho: point, .. }
        | Query::Rounds { r: point, .. }
        | Query::Table { r: point, .. }
        | Query::Open { r: point, .. } = &mut query
            && let Some(coordinate) = point.get_mut(rng.random_range(0..6))
        {
            *coordinate = scalar(rng);
        }
        let answer = warm.answer(&query, Some(&basis));
        assert!(Answer::is_share(place, cut.layout(), &query, &answer.to_bytes()), "{answer:?}");
        assert_eq!(answer, replayed(&cut, 1, place, &query));
        assert_eq!(Answer::from_bytes(place, cut.layout(), &query, &answer.to_bytes()), Ok(answer));
        assert_eq!(Query::from_bytes(&query.to_bytes()), Ok(query));
    }
}

#[test]
fn the_sums_that_a_basis_keeps_for_several_shards_change_no_answer() {
    for (lanes, log_chunk) in [([1, 0], 6), ([1, 3], 6), ([2, 2], 4)] {
        let [one, other] = [Kind::Rollup, Kind::Bits].map(|kind| {
            Fixture::generated_stack(kind, 1000, 7, 3, log_chunk).with_lanes(lanes[0], lanes[1])
        });
        assert_eq!(one.bases, other.bases);
        let mut has_grown = false;
        for number in 0..4 {
            let (basis, place) = (one.basis(number), one.array().place(number));
            let (bare, chunks) = (basis.memory_bytes(), [&one, &other].map(|it| it.chunk(number)));
            for (cut, chunk) in [&one, &other].into_iter().zip(&chunks).cycle().take(4) {
                let answer = chunk.clone().answer(&Query::Wires, Some(&basis));
                assert_eq!(answer, replayed(cut, number, place, &Query::Wires));
                basis.keep_sums(chunk.shard());
            }
            has_grown |= basis.memory_bytes() > bare;
            let first = one.basis(number);
            first.keep_sums(chunks[0].shard());
            let [kept, gone] = chunks;
            drop(gone);
            basis.keep_sums(kept.shard());
            assert_eq!(basis.memory_bytes(), first.memory_bytes());
        }
        assert!(has_grown);
    }
}

#[test]
fn a_query_with_a_point_of_another_length_is_refused() {
    let cut = stack(11, [1, 2], 5);
    let (_, history) = cut.attempt(Schedule(vec![2]), |_, _, _| ());
    let changes: [fn(&mut Query) -> bool; 8] = [
        |query| {
            matches!(query, Query::Lanes { .. })
                && point_of(query).map(|it| it.push(1.into())).is_some()
        },
        |query| {
            !matches!(query, Query::Lanes { .. })
                && point_of(query).map(|it| it.truncate(1)).is_some()
        },
        |query| point_of(query).map(|it| it.resize(8, 1.into())).is_some(),
        |query| y_of(query).map(Vec::pop).is_some(),
        |query| y_of(query).map(|it| it.push(1.into())).is_some(),
        |query| if let Query::Rounds { z, .. } = query { z.pop().is_some() } else { false },
        |query| {
            if let Query::Rounds { gates, .. } = query { gates.take().is_some() } else { false }
        },
        |query| {
            if let Query::Lanes { width, .. } = query { std::mem::take(width) > 0 } else { false }
        },
    ];
    for change in changes {
        let changed = history.iter().filter_map(|(query, _)| {
            let mut query = query.clone();
            change(&mut query).then_some(query)
        });
        let answers =
            Vec::from_iter(changed.map(|it| replayed(&cut, 4, cut.array().place(4), &it)));
        assert!(!answers.is_empty());
        assert!(
            answers.iter().all(|it| *it == Answer::Refusal(Refusal::MalformedQuery)),
            "{answers:?}"
        );
    }
}

fn point_of(query: &mut Query) -> Option<&mut Vec<Fr>> {
    match query {
        Query::Wires => None,
        Query::Lanes { rho, .. } | Query::Helper { rho, .. } => Some(rho),
        Query::Rounds { r, .. } | Query::Table { r, .. } | Query::Open { r, .. } => Some(r),
    }
}

fn y_of(query: &mut Query) -> Option<&mut Vec<Fr>> {
    match query {
        Query::Lanes { gates, .. } | Query::Rounds { gates: Some(gates), .. } => Some(&mut gates.y),
        _ => None,
    }
}

#[test]
fn any_place_gets_a_refusal_or_an_answer_of_the_right_shape() {
    let cut = stack(11, [1, 2], 5);
    let (_, history) = cut.attempt(Schedule(vec![2]), |_, _, _| ());
    let place = cut.array().place(4);
    let own = place.stack.unwrap();
    for byte in [0, 1, 2, 3, 5, 6, 7, 8, 21, 22, 28, 32, 64, 255] {
        let number = if byte == 255 { u32::MAX } else { byte.into() };
        let stacks = [
            Stack { log_slots: byte, ..own },
            Stack { log_lanes: byte, ..own },
            Stack { log_groups: byte, ..own },
            Stack { ranges: number, ..own },
        ];
        let others = [
            Place { log_rows: byte, ..place },
            Place { log_chunk: byte, ..place },
            Place { chunk: number, ..place },
            Place { chunk: 1, stack: None, ..place },
        ];
        for place in stacks.map(|it| Place { stack: Some(it), ..place }).into_iter().chain(others) {
            for (query, _) in &history {
                let answer = replayed(&cut, 4, place, query);
                assert!(place.exists() || answer == Answer::Refusal(Refusal::MalformedQuery));
                let layout =
                    Relation::plain().layout(4usize.unbounded_shr(place.log_lanes().into()));
                let decoded = Answer::from_bytes(
                    place,
                    layout.unwrap_or(cut.layout()),
                    query,
                    &answer.to_bytes(),
                );
                assert_eq!(decoded, Ok(answer));
            }
        }
    }
    assert!(!Place { chunk: 4 * own.ranges, ..place }.exists());
}

#[test]
fn lanes_are_refused_with_lookups_or_with_slices_that_do_not_fill_them() {
    let witnesses = [0, 1].map(|seed| custom::witness(8, seed));
    let lookups = Fixture::stacked(&custom::circuit(8), &witnesses, 2, 5);
    let refusal = |cut: &Fixture, slices| {
        let (place, shard) = (cut.key.place(0), Shard::from_bytes(&cut.shards[0]).unwrap());
        let stack = place.stack.map(|stack| Stack { log_lanes: 1, ..stack });
        Chunk::new(Place { stack, ..place }, shard.into(), &vec![&cut.slices[0]; slices]).err()
    };
    assert_eq!(refusal(&lookups, 2), Some(Refusal::MalformedShard));
    let plain = stack(1, [1, 0], 5);
    assert_eq!([1, 2, 3].map(|it| refusal(&plain, it).is_some()), [true, false, true]);
}

#[test]
fn a_relation_with_too_many_monomials_gets_no_lanes() {
    let sum = (0..4).map(Expr::cell).reduce(|sum, cell| sum + cell).unwrap();
    let mut definition = Definition::new(Columns { fixed: 1, wired: 4, local: 0 });
    let relation = definition.gate("power", Expr::fixed(0) * sum.pow(8)).finish().unwrap();
    assert_eq!(
        choose_stacking(&relation, 4, 16),
        Some(Stacking { witnesses: 16, width: 1, log_lanes: 0 })
    );
}

#[test]
fn a_key_gets_as_many_slots_as_the_setup_and_the_stride_allow() {
    let file = || tempfile::NamedTempFile::new().unwrap();
    let [pst, powers] =
        Scheme::ALL.map(|it| Setup::insecure(it, file().path(), 10, 1, |_| ()).unwrap());
    let wide = |setup: &Setup, log_rows, witnesses, width| {
        let asked = shardproof_prover::Slotting { witnesses, width };
        setup.log_slots(&Relation::plain(), log_rows, asked).map_err(|error| error.to_string())
    };
    let slots = |setup, log_rows, witnesses| wide(setup, log_rows, witnesses, 1);
    for (witnesses, width, expected) in [(8, 4, 1), (12, 3, 2), (8, 3, 2), (3, 8, 0), (512, 2, 3)] {
        assert_eq!(wide(&powers, 7, witnesses, width), Ok(expected));
    }
    assert!(wide(&powers, 7, 130, 65).unwrap_err().contains("a width of at most 64"));
    let cases = [(7, 1, 0), (7, 2, 1), (7, 5, 3), (7, 512, 3), (10, 64, 0), (3, 100, 3)];
    for (log_rows, witnesses, expected) in cases {
        assert_eq!(slots(&powers, log_rows, witnesses), Ok(expected));
    }
    assert_eq!(slots(&pst, 7, 64), Ok(0));
    assert!(slots(&pst, 7, 65).unwrap_err().contains("powers of tau"));
    assert!(
        slots(&powers, 7, 513)
            .unwrap_err()
            .contains("at most 512 witnesses, and not 513: that takes a setup for at least 2^11")
    );
    assert!(slots(&powers, 7, usize::MAX).unwrap_err().contains("fewer"));
}

#[test]
fn a_key_generation_that_is_stopped_goes_on_and_names_every_blob() {
    let (file, circuit) = (tempfile::NamedTempFile::new().unwrap(), Sample::new(75, 1).circuit());
    let setup = Setup::insecure(Scheme::Powers, file.path(), 11, 1, |_| ()).unwrap();
    let (made, stored) = (ChunksMade::default(), Mutex::new(Vec::new()));
    let make = |most: usize| {
        made.cut_keys(&setup, &circuit, 3, 5, |_, _, bytes| {
            let mut stored = stored.lock().unwrap();
            (stored.len() < most)
                .then(|| stored.push(Digest::of(bytes)))
                .ok_or(std::io::Error::other("full"))
        })
    };
    assert!(make(15).is_err());
    let (key, stored) = (make(usize::MAX).unwrap(), stored.lock().unwrap());
    let named = Vec::from_iter(key.chunks.iter().flat_map(|range| range.keys()));
    assert_eq!((made.count(), named.len(), stored.len()), (3 * 8, 3 * 9, 3 * 9));
    assert!(named.iter().all(|(input, _)| stored.contains(&input.digest)));
    assert!(named.iter().map(|(_, bytes)| bytes).sum::<u64>() <= Cut::of(&key).stored_bytes());
    assert!(key.to_bytes().len() as u64 <= Cut::of(&key).held_bytes());
    assert_eq!(CutKey::from_bytes(&key.to_bytes()).as_ref(), Ok(&key));

    let array = key.array(Stacking { witnesses: 8, width: 1, log_lanes: 0 });
    for place in (0..array.chunks()).map(|chunk| array.place(chunk)) {
        let (basis, _) = key.keys_at(place).last().unwrap();
        assert_eq!(basis.digest, Digest::of(&setup.basis_bytes(place).unwrap()));
    }
    let chunks = key.array(Plan::new(&key, 7, Grouping::One).outline().stacking).chunks();
    assert_eq!(
        Price::of_batch(&key, 7).map(|it| (it.chunks, it.slices)),
        Some((chunks.into(), 21))
    );
    assert_eq!((Price::most_witnesses(&key), Price::of_batch(&key, 513).is_none()), (512, true));
}
