//! Custom gates, lookups and several witnesses, from the slicer to blame.

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::Field;
use shardproof_circuit::gadgets::{Poseidon, Range};
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_circuit::{Builder, Circuit, CircuitWriter, Constraint, Row, Witness};
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{
    Answer, Carried, Check, Chunk, Keys, Query, Refusal, Schedule, Scheme, Setup, SliceError,
    slice, slice_in_order,
};
use shardproof_verifier::{Fr, G1Affine, verify};

use crate::chunk_function::agrees;
use crate::localization::run;
use crate::reference::Reference;
use crate::slicing::shards;

const STEPS: u32 = 21;

fn values(witness: &Witness) -> Vec<Fr> {
    (0..witness.declared_len()).map(|address| witness.get(address).unwrap()).collect()
}

fn customs(count: u64) -> (Circuit, Vec<Witness>) {
    (custom::circuit(STEPS), (0..count).map(|seed| custom::witness(STEPS, seed)).collect())
}

fn generated(kind: Kind, gates: u64, count: u64) -> (Circuit, Vec<Witness>) {
    let (folder, generator) =
        (tempfile::tempdir().unwrap(), Generator::new(kind, gates, 1).unwrap());
    let witness =
        |batch: u64| generator.write_witness(batch, folder.path().join(batch.to_string())).unwrap();
    (
        generator.write_circuit(folder.path().join("circuit")).unwrap(),
        (0..count).map(witness).collect(),
    )
}

/// A chain of hashes, a row for each, beside plain gates and range checks.
fn gadgets(count: u64) -> (Circuit, Vec<Witness>) {
    let build = |seed: u64| {
        let mut builder = Builder::new();
        let (poseidon, mut range) = (Poseidon::new(&mut builder), Range::new(&mut builder, 3));
        let mut state = builder.public_input(seed.into());
        for step in 0..5 {
            let small = builder.input((seed + 37 * step).into());
            range.check(&mut builder, small, 9);
            let sum = builder.add(state, small);
            state = poseidon.hash(&mut builder, sum, small);
        }
        builder.publish(state);
        builder.finish().unwrap()
    };
    (build(0).0, (0..count).map(|seed| build(seed).1).collect())
}

fn cut((circuit, witnesses): &(Circuit, Vec<Witness>), log_chunk: u8) -> Fixture {
    Fixture::new(circuit, &witnesses[0], log_chunk).with_witnesses(witnesses)
}

#[test]
fn the_chunk_function_agrees_with_its_definition() {
    let batches =
        [(customs(1), 3), (customs(3), 6), (generated(Kind::Random, 100, 5), 5), (gadgets(2), 3)];
    for (batch, log_chunk) in batches {
        agrees(
            &batch.0,
            &batch.1.iter().map(values).collect::<Vec<_>>(),
            &cut(&batch, log_chunk),
            40,
        );
    }
}

#[test]
fn every_cut_gives_one_proof() {
    for batch in [customs(1), customs(4), generated(Kind::Random, 20, 64), gadgets(2)] {
        let mut proofs = Vec::new();
        for cut in (0..=6).map(|log_chunk| cut(&batch, log_chunk)) {
            for schedule in [cut.few_barriers(), Schedule::single(cut.key.log_chunk)] {
                proofs.push(cut.attempt(schedule, |_, _, _| ()).0);
            }
            verify(&cut.key.verifying, &cut.public, &proofs[0]).unwrap();
        }
        assert!(proofs.iter().all(|proof| *proof == proofs[0]));
    }
}

#[test]
fn a_row_derives_its_local_cells() {
    let (circuit, witnesses) = gadgets(1);
    let sent = cut(&(circuit.clone(), witnesses), 6).slices.concat().len();
    assert!(circuit.relation().columns().local > 70 && sent < 100, "{sent} bytes");
}

#[test]
fn the_slicer_finds_what_the_plain_checker_finds() {
    let (circuit, witnesses) = customs(1);
    let shards = shards(&cut(&(circuit.clone(), witnesses.clone()), 2));
    let sliced = |witness: &Witness| match slice_in_order(&shards, witness, &mut Carried::default())
    {
        Err(SliceError::Unsatisfied(failure)) => Some(*failure),
        other => other.map(|_| None).unwrap(),
    };
    // Every variable is in a gate, and gates are reported before lookups.
    for address in 1..circuit.witness_len() as usize {
        let mut wrong = values(&witnesses[0]);
        wrong[address] += Fr::ONE;
        let wrong = Witness::from_values(&wrong[1..]);
        let (found, expected) = (sliced(&wrong), circuit.first_failure(&wrong).unwrap());
        match &expected {
            Some(failure) if matches!(failure.constraint, Constraint::Lookup { .. }) => {
                assert!(found.is_some())
            }
            _ => assert_eq!(found, expected),
        }
    }
    let name = |witness: &Witness| {
        let (found, expected) =
            (sliced(witness).unwrap(), circuit.first_failure(witness).unwrap().unwrap());
        assert_eq!((found.row, &found.constraint), (expected.row, &expected.constraint));
        found.to_string()
    };
    let from = |first, pair: fn(u32) -> [u64; 2]| {
        custom::witness_with(STEPS, 0, |step, own| if step >= first { pair(step) } else { own })
    };
    assert_eq!(name(&from(6, |_| [1, 6])), "lookup `pair` fails on row 6: table 2 has no (1, 6)");
    // More distinct tuples than the table has.
    assert!(
        name(&from(2, |step| [(step + 2).into(), 0])).starts_with("lookup `pair` fails on row 3")
    );
    let only_unpaired =
        custom::witness_with(STEPS, 0, |step, own| if step == 5 { [4, 0] } else { own });
    assert_eq!(name(&only_unpaired), "lookup `range` fails on row 6: table 1 has no (-1)");
}

#[test]
fn reads_are_counted_once_and_in_order() {
    let batch = customs(1);
    let (cut, witness) = (cut(&batch, 3), &batch.1[0]);
    let (shards, mut carried) = (shards(&cut), Carried::default());
    assert!(
        carried.absorb(&shards[1], witness).is_err()
            && slice(&shards[3], witness, &carried).is_err()
    );
    slice_in_order(&shards[..3], witness, &mut carried).unwrap();
    assert_eq!(slice_in_order(&shards, witness, &mut carried).unwrap(), cut.slices);
    for (shard, expected) in shards.iter().zip(&cut.slices) {
        assert_eq!(slice(shard, witness, &carried.read_by(shard)).unwrap(), *expected);
    }
}

fn keygen_refusal(rows: &[[u64; 6]], cells: [u32; 6]) -> Option<String> {
    let mut writer = CircuitWriter::new(custom::relation(), 0, 3).unwrap();
    for fixed in rows {
        writer.push(Row { fixed: &fixed.map(Fr::from), cells: &cells }).unwrap();
    }
    let folder = tempfile::tempdir().unwrap();
    let setup = Setup::insecure(Scheme::Pst, folder.path().join("srs"), 1, 1, |_| ()).unwrap();
    Keys::generate(&setup, &writer.finish().unwrap(), 0, &folder, |_| ())
        .err()
        .map(|error| error.to_string())
}

#[test]
fn keys_are_refused_for_a_variable_that_only_a_local_cell_would_tie() {
    let idle = [0; 6];
    assert_eq!(keygen_refusal(&[idle], [1, 0, 0, 0, 0, 2]), None);
    for (rows, cells) in [(2, [1, 0, 0, 0, 0, 2]), (1, [1, 2, 0, 0, 0, 2])] {
        let refusal = keygen_refusal(&vec![idle; rows], cells).unwrap();
        assert!(refusal.contains("variable 2 is in a local cell"), "{refusal}");
    }
}

#[test]
fn keys_are_refused_for_lookups_that_could_not_be_counted() {
    let refusal = |rows: &[[u64; 6]]| keygen_refusal(rows, [0, 1, 2, 0, 0, 0]);
    let (lookup, entry) = ([0, 1, 0, 2, 0, 0], [0, 0, 1, 2, 0, 0]);
    assert_eq!(refusal(&[lookup, entry]), None);
    assert!(refusal(&[entry, lookup]).unwrap().contains("put the table last"));
    assert!(refusal(&[[0, 2, 0, 2, 0, 0], entry]).unwrap().contains("neither 0 nor 1 on row 0"));
}

#[test]
fn a_chunk_names_the_first_witness_that_fails_and_takes_at_most_64() {
    let mut builder = Builder::new();
    builder.bit(true);
    let (circuit, witness) = builder.finish().unwrap();
    let cut = Fixture::new(&circuit, &witness, 0);
    let (good, two) = (&cut.slices[0][..], &[&cut.slices[0][..8], &[2, 1, 2]].concat()[..]);
    let refusal = |slices: &[&[u8]]| {
        Chunk::new(cut.key.place(0), shards(&cut).remove(0).into(), slices).err()
    };
    assert_eq!(refusal(&[good, two, two]), Some(Refusal::Unsatisfied { witness: 1, row: 0 }));
    assert_eq!(refusal(&[good; 64]), None);
    for slices in [&[][..], &[good; 65], &[two, &[]]] {
        assert_eq!(refusal(slices), Some(Refusal::MalformedSlice));
    }
}

#[test]
fn a_lie_in_any_one_value_names_its_chunk() {
    let (cut, schedule) = (cut(&customs(2), 3), Schedule(vec![2]));
    let (_, honest) = cut.attempt(schedule.clone(), |_, _, _| ());
    // It has both lookups and rows of the table.
    let liar = 2;
    for (lied_to, answers) in &honest[..honest.len() - 1] {
        for index in 0.. {
            let Some(lie) = changed(answers[liar as usize].clone(), index) else { break };
            let (_, found) = run(&cut, &schedule, |chunk, query, answer| {
                if chunk == liar && query == lied_to {
                    *answer = lie.clone();
                }
            });
            assert!(
                matches!(found[..], [(chunk, _)] if chunk == liar),
                "{} {index}: {found:?}",
                lied_to.name()
            );
        }
    }
}

/// `None` past the last value.
fn changed(mut answer: Answer, index: usize) -> Option<Answer> {
    let (points, scalars): (&mut [G1Affine], &mut [Fr]) = match &mut answer {
        Answer::Wires(points) => (points, &mut []),
        Answer::Helper { commitments, sums } => (commitments, sums),
        Answer::Grid(values) | Answer::Table(values) => (&mut [], values),
        other => panic!("{other:?}"),
    };
    match index.checked_sub(points.len()) {
        None => points[index] = (points[index] + G1Affine::generator()).into_affine(),
        Some(index) => *scalars.get_mut(index)? += Fr::ONE,
    }
    Some(answer)
}

/// Whether the proof verifies and what is found, if chunk 2 answers everything so.
fn with_liar(cut: &Fixture, lie: impl Fn(&Query) -> Answer + Sync) -> (bool, Vec<(u32, Check)>) {
    run(cut, &Schedule(vec![1, 1]), |chunk, query, answer| {
        if chunk == 2 {
            *answer = lie(query);
        }
    })
}

#[test]
fn flawless_runs_on_false_counts_or_other_witnesses_fail_the_evaluation() {
    let cut = cut(&customs(3), 3);
    let [first, second, third] = cut.slices_of(2)[..] else { unreachable!() };
    let nothing_read = {
        let (mut slice, counts) = (first.to_vec(), 3);
        let given = 2 * 5 + 2;
        let sent =
            (given..given + counts).filter(|at| slice[8 + at / 4] >> (at % 4 * 2) & 3 == 2).count();
        (given..given + counts).for_each(|at| slice[8 + at / 4] &= !(3 << (at % 4 * 2)));
        slice.truncate(slice.len() - 2 * sent);
        slice
    };
    for slices in [[&nothing_read, second, third], [second, first, third], [first, second, second]]
    {
        let double = Chunk::new(cut.key.place(2), shards(&cut).remove(2).into(), &slices).unwrap();
        let found = with_liar(&cut, |query| double.clone().answer(query, Some(&cut.basis(2))));
        assert_eq!(found, (false, vec![(2, Check::Evaluation)]));
    }
}

#[test]
fn a_consistent_run_without_any_one_helper_is_found() {
    let batch = customs(2);
    let (cut, witnesses) = (cut(&batch, 3), batch.1.iter().map(values).collect::<Vec<_>>());
    let mut lazy = Reference::of(&batch.0, &witnesses, cut.key.place(2), &cut.bases[2]);
    for helper in lazy.layout.helpers() {
        lazy.skipped = Some(helper);
        assert_eq!(
            with_liar(&cut, |query| lazy.answer(query)),
            (false, vec![(2, Check::SumCheck)])
        );
    }
}
