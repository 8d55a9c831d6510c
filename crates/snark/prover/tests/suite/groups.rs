//! Witnesses that are sliced abreast get the slices, and the verdicts, that each would get alone.

use shardproof_circuit::Witness;
use shardproof_kernels::Kernel;
use shardproof_prover::fixture::{Fixture, kept};
use shardproof_prover::{Carried, Group, Shard, slice};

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

#[test]
fn a_group_has_the_slices_of_its_witnesses() {
    for log_chunk in [3, 6, 10] {
        let (shards, groups) = groups(60, log_chunk);
        for (kernel, witnesses) in groups {
            let mut alone = vec![Carried::default(); witnesses.len()];
            let mut together = alone.clone();
            for shard in &shards {
                let group = Group::new(kernel, shard, witnesses.iter().collect()).unwrap();
                let (mut left, mut slices) = (group.left().into_iter().flatten(), Vec::new());
                for ((witness, alone), together) in
                    witnesses.iter().zip(&mut alone).zip(&mut together)
                {
                    alone.absorb(shard, witness).unwrap();
                    slices.push(slice(shard, witness, alone).unwrap());
                    match Carried::left_by(shard, witness) {
                        Some(_) => together.extend(shard, left.next().unwrap()).unwrap(),
                        None => together.absorb(shard, witness).unwrap(),
                    }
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
                let alone =
                    shardproof_prover::slice_in_order(&shards, &all[at], &mut Carried::default());
                let mut groups =
                    shards.iter().map(|it| Group::new(kernel, it, all.iter().collect()).unwrap());
                let holds = groups.all(|it| (0..it.runs()).all(|run| it.satisfies(run)));
                assert_eq!(holds, alone.is_ok(), "byte {byte} of wire {wire}, with {kernel:?}");
                noticed += u32::from(!holds);
            }
        }
        assert!(noticed > 3 * witnesses[0].declared_len());
    }
}
