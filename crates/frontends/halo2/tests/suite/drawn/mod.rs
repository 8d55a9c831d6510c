//! Circuits drawn at random against `MockProver`, in both directions: an assignment has a satisfying
//! witness exactly if halo2 accepts it, and halo2 accepts whatever a forger can make us accept.

mod circuit;

use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ark_bn254::Fr;
use halo2_axiom::dev::MockProver;
use halo2_axiom::halo2curves::bn256;
use rand::{RngExt, SeedableRng, seq::IndexedRandom, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardproof_circuit::Circuit;
use shardproof_halo2::{Error, Imported};
use shardproof_relation::{Entry, limits::MAX_TUPLE};

use circuit::{COLUMNS, Drawn, K, scalar};

const VALUES: [i64; 4] = [-1, 0, 1, 2];

fn instances(drawn: &Drawn) -> Vec<Vec<bn256::Fr>> {
    drawn.instances.iter().map(|column| column.iter().copied().map(scalar).collect()).collect()
}

/// `MockProver` panics while it describes some failures.
fn halo2_failures(drawn: &Drawn) -> usize {
    let mock = MockProver::run(K, drawn, instances(drawn)).unwrap();
    let count = || mock.verify().err().map_or(0, |failures| failures.len());
    catch_unwind(AssertUnwindSafe(count)).unwrap_or(usize::MAX)
}

/// As the verifier sees it, so a forger chooses what is in the unused cells.
fn holds(circuit: &Circuit, values: &[Fr], rng: &mut ChaCha8Rng) -> bool {
    let (relation, mut table, mut reads) = (circuit.relation(), HashSet::new(), HashSet::new());
    for row in circuit.read(0..circuit.gates()).unwrap().iter() {
        let cell =
            |&at: &u32| if at == 0 { rng.random::<u128>().into() } else { values[at as usize - 1] };
        let row = relation.evaluate(row.fixed, &Vec::from_iter(row.cells.iter().map(cell)));
        if relation.gates().iter().any(|gate| row[gate.polynomial] != 0.into()) {
            return false;
        }
        let selected = |entry: &Entry| {
            let tuple = entry.tuple.iter().map(|&node| row[node]).chain([0.into(); MAX_TUPLE]);
            (row[entry.selector] != 0.into()).then(|| Vec::from_iter(tuple.take(MAX_TUPLE)))
        };
        table.extend(relation.table().and_then(selected));
        reads.extend(relation.lookups().iter().filter_map(|lookup| selected(&lookup.entry)));
    }
    reads.is_subset(&table)
}

/// A few cells get one value, and so mostly do their copies.
fn changed(drawn: &Drawn, rng: &mut ChaCha8Rng) -> Drawn {
    let (mut next, value) = (drawn.clone(), *VALUES.choose(rng).unwrap());
    for _ in 0..rng.random_range(1..4) {
        if rng.random_bool(0.2) {
            next.instances.iter_mut().flatten().choose(rng).into_iter().for_each(|it| *it = value);
            continue;
        }
        let place = *drawn.advice.keys().choose(rng).unwrap();
        let copies =
            drawn.copies.iter().filter(|pair| pair.contains(&place) && rng.random_bool(0.8));
        for place in copies.flatten().chain([&place]) {
            next.advice.entry(*place).and_modify(|it| *it = value);
        }
        for [_, (column, row)] in
            drawn.exposed.iter().filter(|it| it[0] == place && rng.random_bool(0.8))
        {
            next.instances[*column].get_mut(*row).into_iter().for_each(|it| *it = value);
        }
    }
    next
}

/// The assignment that has these values of our variables.
fn assignment(imported: &Imported, drawn: &Drawn, values: &[Fr]) -> Drawn {
    let small = |value: &Fr| VALUES.into_iter().find(|&it| Fr::from(it) == *value).unwrap();
    let mut forged = drawn.clone();
    for place in
        (0..COLUMNS).flat_map(|column| (0..drawn.usable_rows).map(move |row| (column, row)))
    {
        if let Some(address) = imported.address(place.0, place.1) {
            forged.advice.insert(place, small(&values[address as usize - 1]));
        }
    }
    forged.instances.iter_mut().flatten().zip(values).for_each(|(it, value)| *it = small(value));
    forged
}

/// A walk that stays near satisfying assignments. Counts those that were accepted, those that were
/// rejected, and the forger's changes that we accepted.
fn walk(seed: u64) -> [usize; 3] {
    let (rng, mut counts) = (&mut ChaCha8Rng::seed_from_u64(seed), [0; 3]);
    let mut drawn = Drawn::new(rng);
    let imported = match Imported::allowing_unconstrained(
        K,
        &drawn,
        &drawn.instances.each_ref().map(Vec::len),
    ) {
        Ok(imported) => imported,
        Err(refusal) => {
            let says_never =
                matches!(refusal, Error::NeverHolds { .. } | Error::UnequalConstants(..));
            assert!(!says_never || halo2_failures(&drawn) > 0, "seed {seed}: {refusal}");
            return counts;
        }
    };
    let mut fewest = usize::MAX;
    for _ in 0..20 {
        let next = changed(&drawn, rng);
        let (failures, witness) =
            (halo2_failures(&next), imported.witness(&next, &instances(&next)));
        let values = witness.map(|it| it.public(it.declared_len() - 1).unwrap());
        let values = values.ok().filter(|values| holds(imported.circuit(), values, rng));
        assert_eq!(values.is_some(), failures == 0, "seed {seed}: {next:?}");
        counts[usize::from(failures > 0)] += 1;
        if let Some(mut values) = values {
            for _ in 0..rng.random_range(1..3) {
                let value = Fr::from(*VALUES.choose(rng).unwrap());
                values.iter_mut().choose(rng).into_iter().for_each(|it| *it = value);
            }
            if holds(imported.circuit(), &values, rng) {
                let forged = assignment(&imported, &next, &values);
                assert_eq!(halo2_failures(&forged), 0, "seed {seed}: {forged:?}");
                counts[2] += 1;
            }
        }
        if failures <= fewest {
            (drawn, fewest) = (next, failures);
        }
    }
    counts
}

#[test]
fn any_circuit_accepts_exactly_what_halo2_accepts() {
    let add = |a: [usize; 3], b: [usize; 3]| std::array::from_fn(|at| a[at] + b[at]);
    let counts = (0..20_000).into_par_iter().map(walk).reduce(|| [0; 3], add);
    assert!(counts.iter().all(|&count| count > 1000), "{counts:?}");
}
