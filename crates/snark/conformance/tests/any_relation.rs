//! Relations drawn at random, through the real prover. Then a cheater changes the table and proves
//! it as best it can, and the verifier must agree with a plain reading of the relation.

use std::collections::{BTreeSet, HashMap};

use ark_ff::{AdditiveGroup, Field};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_conformance::Case;
use shardproof_conformance::reference::Instance;
use shardproof_prover::fixture::drawn::{Drawn, Rows, edge};
use shardproof_prover::{Keys, Schedule, Scheme, Setup};
use shardproof_relation::{Entry, limits::MAX_TUPLE};
use shardproof_verifier::{Fr, Rejection, verify};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Broken {
    Gate,
    Wire,
    Lookup,
    Count,
}

fn broken(Instance { key, layout, public, rows, .. }: &Instance) -> BTreeSet<Broken> {
    let (relation, mut broken) = (&key.relation, BTreeSet::new());
    let (mut table, mut reads) = (HashMap::<_, Fr>::new(), HashMap::<_, Fr>::new());
    for witness in 0..layout.witnesses() {
        let own = &public[witness * key.public_inputs..][..key.public_inputs];
        let mut variables: HashMap<_, _> = (1u64..).map(Fr::from).zip(own).collect();
        for row in rows {
            let cells = &row[layout.cells(witness)];
            let values = relation.evaluate(row, cells);
            if relation.gates().iter().any(|gate| values[gate.polynomial] != Fr::ZERO) {
                broken.insert(Broken::Gate);
            }
            for (&address, value) in row[layout.addresses()].iter().zip(cells) {
                if address != Fr::ZERO && *variables.entry(address).or_insert(value) != value {
                    broken.insert(Broken::Wire);
                }
            }
            let selected = |entry: &Entry| {
                let mut tuple: Vec<_> = entry.tuple.iter().map(|&node| values[node]).collect();
                tuple.resize(MAX_TUPLE, Fr::ZERO);
                (values[entry.selector] == Fr::ONE).then_some(tuple)
            };
            for tuple in relation.lookups().iter().filter_map(|lookup| selected(&lookup.entry)) {
                *reads.entry(tuple).or_default() += Fr::ONE;
            }
            if let Some(tuple) = relation.table().filter(|_| witness == 0).and_then(selected) {
                *table.entry(tuple).or_default() += row[layout.counts().start];
            }
        }
    }
    if reads.keys().any(|tuple| !table.contains_key(tuple)) {
        broken.insert(Broken::Lookup);
    } else if table.iter().any(|(tuple, count)| reads.get(tuple).unwrap_or(&Fr::ZERO) != count) {
        broken.insert(Broken::Count);
    }
    broken
}

fn tamper(Instance { layout, public, rows, .. }: &mut Instance, used: usize, rng: &mut ChaCha8Rng) {
    let [one, other] = [(); 2].map(|()| layout.cells(rng.random_range(0..layout.witnesses())));
    let (row, cell) =
        (rng.random_range(0..rows.len().min(used + 2)), rng.random_range(0..one.len()));
    let change = if rng.random() { Fr::ONE } else { edge(rng) };
    match rng.random_range(0..7) {
        0 => {
            rows[row][one][cell] += change;
            rows[row][other][cell] -= change;
        }
        1 => one.zip(other).for_each(|(a, b)| rows[row].swap(a, b)),
        2 if !public.is_empty() => {
            let [a, b] = [(); 2].map(|()| rng.random_range(0..public.len()));
            if rng.random() { public.swap(a, b) } else { public[a] += change }
        }
        3 if !layout.counts().is_empty() => {
            rows.last_mut().unwrap()[layout.counts().start] += change
        }
        4 if cell < layout.addresses().len() => {
            let variable = rows[row][layout.addresses()][cell];
            for row in rows {
                for (address, cell) in layout.addresses().zip(one.clone()) {
                    if row[address] == variable {
                        row[cell] += change;
                    }
                }
            }
        }
        _ => rows[row][one][cell] += change,
    }
}

fn rejection(case: &Case) -> Option<Rejection> {
    let (public, proof) = case.decode().unwrap();
    verify(&case.key, &public, &proof).err()
}

/// Each round is made to fit the claim, and then the last helper's value is.
fn lie_carried_to_the_opening(instance: Instance) -> Case {
    let mut summed = instance.commit_wires().commit_helper().sum_check(|values, claim| {
        let gap = (claim - values[0] - values[1]) / Fr::from(2);
        values.iter_mut().for_each(|value| *value += gap);
    });
    let last = summed.evals.len() - 1;
    let [at_zero, at_one] = [Fr::ZERO, Fr::ONE].map(|value| {
        summed.evals[last] = value;
        summed.helped.summand(&summed.evals, &summed.point)
    });
    summed.evals[last] = (summed.claim - at_zero) / (at_one - at_zero);
    summed.open("carried to the opening")
}

#[test]
fn the_verifier_accepts_exactly_the_tables_that_satisfy_the_relation() {
    let (folder, mut alone) = (tempfile::tempdir().unwrap(), BTreeSet::new());
    let setup = |scheme: Scheme| {
        Setup::insecure(scheme, folder.path().join(scheme.to_string()), 8, 1, drop)
    };
    let setups = Scheme::ALL.map(|scheme| setup(scheme).unwrap());
    for seed in 0..120 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (rows, count) = (rng.random_range(1..6), *[1, 1, 2, 3, 5].choose(rng).unwrap());
        let mut drawn = Drawn::new(rng, rows, count, Rows::Sound);
        if drawn.fixed.len() > rows && rng.random_bool(0.3) {
            // The table has something close to an entry that is read.
            *drawn.fixed[rows].last_mut().unwrap() += Fr::ONE;
        }
        let ((circuit, witnesses), setup) = (drawn.circuit(rng), setups.choose(rng).unwrap());
        let keys =
            Keys::generate(setup, &circuit, 0, folder.path().join(seed.to_string()), drop).unwrap();
        let honest = Instance::new(setup.scheme(), &circuit, &witnesses);
        assert_eq!(honest.key, keys.verifying, "seed {seed}");
        let log_chunk = rng.random_range(0..=honest.key.log_rows);
        let real = keys.prove(
            &witnesses,
            log_chunk,
            Schedule::few_barriers(log_chunk, honest.layout),
            drop,
        );
        let expected = broken(&honest).is_empty().then(|| honest.clone().prove("honest").proof);
        assert_eq!(real.ok().map(|it| it.verified.proof().to_bytes()), expected, "seed {seed}");

        for trial in 0..6 {
            let mut table = honest.clone();
            tamper(&mut table, rows, rng);
            let broken = broken(&table);
            let verdict = rejection(&table.clone().prove("tampered"));
            assert_eq!(verdict.is_none(), broken.is_empty(), "seed {seed}: {broken:?}");
            if trial == 0 && !broken.is_empty() {
                let verdict = rejection(&lie_carried_to_the_opening(table));
                assert_eq!(verdict, Some(Rejection::Opening), "seed {seed}");
            }
            alone.extend(broken.first().copied().filter(|_| broken.len() == 1));
        }
    }
    assert_eq!(alone, [Broken::Gate, Broken::Wire, Broken::Lookup, Broken::Count].into());
}
