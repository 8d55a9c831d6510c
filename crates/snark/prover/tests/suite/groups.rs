//! Witnesses that are sliced abreast get the slices, and the verdicts, that each would get alone.

use std::str::FromStr;

use shardproof_circuit::{Interleaved, Witness};
use shardproof_kernels::{Kernel, MAX_LANES};
use shardproof_prover::fixture::{Fixture, kept};
use shardproof_prover::{Carried, Group, Shard, slice, slice_in_order};

/// The shards of a circuit, and for each kernel that has vectors, a full group and a small one.
fn groups(rounds: usize, log_chunk: u8) -> (Vec<Shard>, Vec<(Kernel, Vec<Witness>)>) {
    let (circuit, witnesses) = kept::circuit(rounds, 16);
    let shards = Fixture::new(&circuit, &witnesses[0], log_chunk).shards;
    let sizes = |kernel| match Group::most(kernel, circuit.relation(), 16) {
        1 => vec![],
        full => [full, 6].map(|size| (kernel, witnesses[..size].to_vec())).into(),
    };
    let shards = shards.iter().map(|it| Shard::from_bytes(it).unwrap()).collect();
    (shards, Kernel::available().into_iter().flat_map(sizes).collect())
}

/// The same witnesses as lanes, from which one more has been left out if there is room for it.
fn interleaved(witnesses: &[Witness]) -> Vec<Witness> {
    let (len, lanes) = (witnesses[0].declared_len(), MAX_LANES.min(witnesses.len() + 1));
    let (mut all, spare) = (Interleaved::new(lanes, len), lanes - witnesses.len());
    for wire in (0..len).rev() {
        let value = |lane: usize| match witnesses.get(lane.wrapping_sub(spare)) {
            Some(witness) => witness.get(wire).unwrap(),
            None => witnesses[0].get(wire % 3).unwrap(),
        };
        let values = std::array::from_fn(value);
        let numbers = values.map(|it| u32::from_str(&it.to_string()));
        // A tape knows of only some short values that they are.
        match wire % 2 == 0 && numbers.iter().all(Result::is_ok) {
            true => all.set_short(wire, &numbers.map(Result::unwrap)),
            false => all.set(wire, &values),
        }
    }
    all.into_witnesses(|lane| lane >= spare).into_iter().flatten().collect()
}

#[test]
fn lanes_have_the_slices_of_their_files_in_any_company() {
    let (shards, groups) = groups(60, 6);
    for (kernel, files) in groups {
        let lanes = interleaved(&files);
        let sliced = |it| slice_in_order(&shards, it, &mut Carried::default()).unwrap();
        for (lane, file) in lanes.iter().zip(&files) {
            assert!(sliced(lane) == sliced(file) && lane.clone().to_bytes() == file.to_bytes());
            assert_eq!(lane.public_as_written(2).unwrap(), file.public_as_written(2).unwrap());
        }
        let mut mixed = Vec::from_iter(&lanes);
        mixed[1] = &files[1];
        for all in [lanes.iter().collect(), lanes.iter().rev().collect(), mixed] {
            let mut carried = vec![Carried::default(); all.len()];
            for shard in &shards {
                let mut alone = Vec::new();
                for (witness, carried) in all.iter().zip(&mut carried) {
                    carried.absorb(shard, witness).unwrap();
                    alone.push(slice(shard, witness, carried).unwrap());
                }
                let group = Group::new(kernel, shard, all.clone()).unwrap();
                assert!((0..group.runs()).all(|run| group.satisfies(run)));
                assert_eq!(group.unchecked_slices(&carried), Some(alone), "{kernel:?}");
            }
        }
    }
}

#[test]
fn a_group_has_the_slices_of_its_witnesses() {
    for log_chunk in [3, 6, 10] {
        let (shards, groups) = groups(60, log_chunk);
        for (kernel, witnesses) in groups {
            let mut alone = vec![Carried::default(); witnesses.len()];
            let mut together = alone.clone();
            for shard in &shards {
                let group = Group::new(kernel, shard, witnesses.iter().collect()).unwrap();
                let is_independent = Carried::left_by(shard, &witnesses[0]).is_some();
                let earlier = if is_independent { &[] } else { &together[..] };
                let (mut left, mut slices) = (group.left(earlier).unwrap().into_iter(), Vec::new());
                for ((witness, alone), together) in
                    witnesses.iter().zip(&mut alone).zip(&mut together)
                {
                    alone.absorb(shard, witness).unwrap();
                    slices.push(slice(shard, witness, alone).unwrap());
                    together.extend(shard, left.next().unwrap()).unwrap();
                }
                assert!(left.next().is_none() && (0..group.runs()).all(|run| group.satisfies(run)));
                assert_eq!(group.unchecked_slices(&together), Some(slices), "{kernel:?}");
            }
        }
    }
}

#[test]
fn a_wrong_value_is_noticed_in_any_wire_of_any_witness() {
    let (shards, groups) = groups(8, 6);
    for (kernel, witnesses) in groups {
        let mut noticed = 0;
        for wire in 1..witnesses[0].declared_len() {
            // The lowest bit, one beyond a small value, and one that passes the modulus.
            for (byte, bit) in [(0, 1), (4, 1), (8, 1), (31, 0x80)] {
                let (mut all, at) = (witnesses.clone(), wire as usize % witnesses.len());
                let mut file = all[at].to_bytes();
                file[Witness::file_bytes(wire) as usize + byte] ^= bit;
                all[at] = Witness::from_bytes(file).unwrap();
                let alone = slice_in_order(&shards, &all[at], &mut Carried::default());
                let hold = |all: &[Witness]| {
                    let group = |it| Group::new(kernel, it, all.iter().collect()).unwrap();
                    shards.iter().map(group).all(|it| (0..it.runs()).all(|run| it.satisfies(run)))
                };
                let holds = hold(&all);
                let is_reduced = all[at].check_values().is_ok();
                assert!(!is_reduced || hold(&interleaved(&all)) == holds, "wire {wire} of lanes");
                assert_eq!(holds, alone.is_ok(), "byte {byte} of wire {wire}, with {kernel:?}");
                noticed += u32::from(!holds);
            }
        }
        assert!(noticed > 3 * witnesses[0].declared_len());
    }
}
