//! An imported circuit is satisfied exactly when halo2's `MockProver` is.

use std::collections::{BTreeSet, HashMap};

use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::Circuit;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_halo2::Imported;
use shardproof_relation::Columns;

use crate::circuits::{base, wide};
use crate::mutation::Subject;
use crate::mutation::Verdict::{self, Copy, Gate, Lookup, Satisfied};

fn sampled<C: Circuit<Fr>>(subject: &Subject<C>, cells: usize) -> BTreeSet<Verdict> {
    subject.verdicts(subject.cells.sample(&mut ChaCha8Rng::seed_from_u64(1), cells))
}

fn takes<C: Circuit<Fr>>(subject: &Subject<C>, (circuit, instances): base::Assigned<C>) {
    let lengths: Vec<_> = instances.iter().map(Vec::len).collect();
    let strict = Imported::new(subject.k, &circuit, &lengths).unwrap();
    let imported = &subject.imported;
    assert_eq!(strict.circuit().digest(), imported.circuit().digest());
    let witness = imported.witness(&circuit, &instances).unwrap();
    assert_eq!(imported.circuit().first_failure(&witness).unwrap(), None);
}

/// In one column halo2-base looks up under a selector. With several it copies to columns that have none.
#[test]
fn range_checks_with_every_cell_changed() {
    for (k, count) in [(8, 3), (7, 6)] {
        let subject = Subject::new(k, base::range_checks(k, 6, count, 0));
        assert_eq!(subject.verdicts(&subject.cells), [Satisfied, Copy, Gate, Lookup].into());
        takes(&subject, base::range_checks(k, 6, count, 7));
    }
}

#[test]
fn poseidon() {
    let subject = Subject::new(11, base::poseidon(11, 2, 0));
    assert!(sampled(&subject, 60).is_superset(&[Copy, Gate].into()));
    takes(&subject, base::poseidon(11, 2, 7));
}

#[test]
fn poseidon_in_a_row_is_wired_only_at_its_ends() {
    let subject = Subject::new(4, wide::poseidon(3, 0));
    let circuit = subject.imported.circuit();
    assert_eq!(circuit.relation().columns(), Columns { fixed: 1, wired: 2, local: 78 });
    assert_eq!(circuit.gates(), 3);
    assert!(sampled(&subject, 12).contains(&Gate));
    takes(&subject, wide::poseidon(3, 7));
}

#[test]
fn an_ecdsa_signature() {
    let subject = Subject::new(15, base::ecdsa(15, 14, 0));
    assert!(sampled(&subject, 4).is_superset(&[Copy, Gate].into()));
    takes(&subject, base::ecdsa(15, 14, 7));

    let circuit = subject.imported.circuit();
    let mut chunks = HashMap::<u32, BTreeSet<usize>>::new();
    for (at, row) in circuit.read(0..circuit.gates()).unwrap().iter().enumerate() {
        row.cells.iter().for_each(|&cell| _ = chunks.entry(cell).or_default().insert(at >> 14));
    }
    let crossing = chunks.values().filter(|chunks| chunks.len() > 1).count();
    assert!(crossing * 20 < chunks.len(), "{crossing} of {} variables cross chunks", chunks.len());
}
