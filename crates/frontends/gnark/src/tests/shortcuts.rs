//! Each way of saving rows is taken where it should be, and takes exactly what the file does.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Constraints, R1csChoice, R1csLayout};

use super::draft::{Draft, minus, number, plus, scaled};
use super::drawn::{self, Gadget, element};
use super::forger::Side;
use super::{accepts, circuit, extended};
use crate::check::check;
use crate::reduced::{Reduced, Role};

/// `reads` makes them of so many public wires.
fn reading(entries: &[u64], public: usize, reads: impl Fn(Side) -> Vec<Side>) -> Draft {
    let mut draft = Draft::new(&vec![Fr::ZERO; public]);
    let reads = Vec::from_iter((1..=public).flat_map(|wire| reads(vec![(wire, Fr::ONE)])));
    let table = entries.iter().map(|&it| (it.into(), draft.count(it.into(), &reads)));
    let table = Vec::from_iter(table);
    let x = draft.commit(Fr::from(1000));
    draft.look_up(&x, &table, &reads);
    draft
}

fn sizes(reduced: &Reduced) -> Vec<usize> {
    reduced.tables.iter().filter(|it| !it.reads.is_empty()).map(|it| it.entries.len()).collect()
}

fn pairs(operation: fn(u64, u64) -> u64) -> Vec<u64> {
    (0..16).map(|at| at + 16 * operation(at % 4, at / 4)).collect()
}

#[test]
fn no_choice_of_halves_passes_a_read_that_is_no_entry() {
    let entries = pairs(|a, b| 3 & !(a ^ b));
    let draft = reading(&entries, 1, |wire| vec![wire]);
    let system = draft.system();
    let import = system.import().unwrap();
    assert_eq!(sizes(&import.0), [4, 4]);
    let circuit = circuit(&import);
    for read in 0..70 {
        let mut values = draft.values.clone();
        values[1] = read.into();
        let passes = |first: i32| {
            accepts(&circuit, &[&values[..], &[first.into(), values[1] - Fr::from(first)]].concat())
        };
        assert_eq!((-70..70).any(passes), entries.contains(&read), "{read}");
        assert_eq!(accepts(&circuit, &extended(&import, &values)), entries.contains(&read));
    }
}

#[test]
fn a_table_stays_whole_if_it_has_carries_or_many_reads() {
    for (entries, reads) in [(pairs(|a, b| (a + b) % 4), 1), (pairs(|a, b| a ^ b), 16)] {
        let system = reading(&entries, reads, |wire| vec![wire]).system();
        assert_eq!(sizes(&system.import().unwrap().0), [16]);
    }
}

#[test]
fn one_read_of_a_narrow_table_takes_what_two_reads_did() {
    let entries = Vec::from_iter(0..10);
    let second = |wire: &Side| plus(&scaled(wire, 4), &number(-4));
    let draft = reading(&entries, 4, |wire| vec![second(&wire), wire]);
    let system = draft.system();
    let import = system.import().unwrap();
    assert_eq!((sizes(&import.0), import.0.added.len()), (vec![3], 0));
    let circuit = circuit(&import);
    for quarters in -8..48 {
        let mut values = draft.values.clone();
        values[1..5].fill(Fr::ONE);
        values[3] = Fr::from(quarters) / Fr::from(4);
        assert_eq!(accepts(&circuit, &values), [4, 8, 12].contains(&quarters), "{quarters}");
    }

    // The narrow table may stand for the plain read, and never the whole one for the other.
    let mut reduced = import.0;
    reduced.tables[1].entries = reduced.tables[0].entries.clone();
    assert_eq!(check(&reduced), Err("a read may be no entry"));
}

/// `1/4` is no entry, and yet four times it is.
#[test]
fn a_wire_that_only_its_multiple_reads_need_not_be_an_entry() {
    let draft = reading(&[0, 1, 2], 4, |wire| vec![scaled(&wire, 4)]);
    let system = draft.system();
    let (import, mut values) = (system.import().unwrap(), draft.values.clone());
    values[1] = Fr::ONE / Fr::from(4);
    assert!(accepts(&circuit(&import), &extended(&import, &values)));
}

/// `x ← b·(y − x) + x`, as in a scalar multiplication. Each `x` has a term more than the last.
fn selections(steps: usize) -> Draft {
    let mut draft = Draft::new(&vec![Fr::ONE; steps + 1]);
    let mut x = vec![(1, Fr::ONE)];
    for step in 0..steps {
        let other = plus(&draft.mul(&x, &x), &number(step as u64));
        let change = draft.mul(&vec![(step + 2, Fr::ONE)], &minus(&other, &x));
        x = plus(&x, &change);
    }
    let last = draft.of(&x);
    draft.equal(&x, &number(last));
    draft
}

#[test]
fn a_growing_sum_takes_rows_only_for_its_new_terms() {
    let draft = selections(200);
    let system = draft.system();
    let circuit = system.import().unwrap().circuit(R1csChoice::Given(R1csLayout::Quintic).into());
    let circuit = circuit.unwrap();
    assert!(circuit.gates() < 4 * 200, "{}", circuit.gates());
    assert!(accepts(&circuit, &draft.values));
    let mut wrong = draft.values.clone();
    wrong[100] = Fr::ZERO;
    assert!(!accepts(&circuit, &wrong));
}

/// With a table the circuit keeps no constraints beside its rows, so only the rows reject.
#[test]
fn drawn_sums_that_nearly_repeat_bind_their_result() {
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draft = Draft::new(&[Fr::ZERO, Fr::ONE, element(&mut rng)]);
        let mut sums = [2, 3].map(|wire| vec![(wire, Fr::ONE)]);
        for _ in 0..80 {
            let [a, b] = [(); 2].map(|()| sums.choose(&mut rng).unwrap().clone());
            let a = plus(&scaled(&a, element(&mut rng)), &number(rng.random_range(0..2)));
            let new = match rng.random_range(0..4) {
                0 => draft.mul(&a, &b),
                1 => draft.mul(&minus(&a, &b), &vec![(3, Fr::ONE)]),
                2 => draft.mul(&a, &number(1)),
                _ => {
                    let square = draft.mul(&a, &a);
                    let fourth = draft.mul(&square, &square);
                    draft.mul(&fourth, &a)
                }
            };
            sums.choose_mut(&mut rng).unwrap().extend(new);
        }
        draft.values[1] = draft.of(&sums.concat());
        draft.equal(&sums.concat(), &vec![(1, Fr::ONE)]);
        let reads = [vec![(2, Fr::ONE)]];
        let table = [(Fr::ONE, draft.count(Fr::ONE, &reads))];
        let x = draft.commit(Fr::from(1000));
        draft.look_up(&x, &table, &reads);

        let system = draft.system();
        let circuit = circuit(&system.import().unwrap());
        assert!(accepts(&circuit, &draft.values), "{seed}");
        for wire in [1, 3] {
            let mut wrong = draft.values.clone();
            wrong[wire] += Fr::ONE;
            assert!(!accepts(&circuit, &wrong), "{seed}");
        }
    }
}

/// The drawn gadgets would otherwise say nothing of the rules that they are there for.
#[test]
fn each_drawn_gadget_takes_its_shortcut() {
    for seed in 0..20 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut drawn = |gadget| drawn::system(rng, &[gadget], None, Fr::from(1000)).system();
        let [short, pairs] = [Gadget::Short, Gadget::Pairs].map(&mut drawn);
        assert!(matches!(sizes(&short.import().unwrap().0)[..], [2 | 4]));
        assert_eq!(sizes(&pairs.import().unwrap().0), [4, 4]);
    }
    // Only the way through points has definitions that are sums.
    for gadget in [Gadget::Sum, Gadget::Long] {
        let has_sums = |seed: &u64| {
            let rng = &mut ChaCha8Rng::seed_from_u64(*seed);
            let system = drawn::system(rng, &[gadget], None, Fr::from(1000)).system();
            let reduced = system.import().unwrap().0;
            let is_sum = |at| {
                let is_new =
                    reduced.added_at(at).is_some_and(|it| matches!(it.role, Role::Definition));
                is_new && reduced.read(at).unwrap()[1].terms.is_empty()
            };
            reduced.locate().unwrap().into_iter().any(is_sum)
        };
        assert!((0..20).filter(has_sums).count() >= 15, "{gadget:?}");
    }
}
