//! Sorted memories, at sizes where the forger can try every setting of the switches.

use super::*;
use crate::gadgets::memory::{Access, Memory};
use crate::gadgets::network;
use crate::system::{Sum, System};

#[test]
fn the_network_makes_every_order() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for length in (0..40).flat_map(|length| [length; 30]) {
        let targets = rand::seq::index::sample(rng, length, length).into_vec();
        let records = targets.iter().map(|&it| [Sum::of((it as u64).into())]).collect();
        let sorted = network::permute(&mut System::for_values(Form::R1cs), records, &targets);
        assert!(sorted.iter().map(|it| it[0].value()).eq((0..length as u64).map(Fr::from)));
    }
}

#[test]
fn no_order_of_a_sorted_memory_excuses_a_wrong_access() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for _ in 0..300 {
        let initial = Vec::from_iter(0..rng.random_range(1..=2i64));
        let access = |rng: &mut ChaCha8Rng| {
            let index = [-1, 0, 0, 0, 0, 1, 1, 2][rng.random_range(0..8)];
            (rng.random::<bool>(), index, rng.random_range(0..2i64))
        };
        let accesses = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| access(rng)));
        let mut array = initial.clone();
        let is_right = accesses.iter().all(|&(is_write, index, value): &(bool, i64, i64)| {
            let element = array.get_mut(index as usize);
            element.is_some_and(|it| std::mem::replace(it, value) == value || is_write)
        });
        let [constraints, witness] =
            [System::for_constraints(Form::R1cs), System::for_values(Form::R1cs)].map(|mut it| {
                let mut hint = |value: i64| it.hint(value.into());
                let initial = initial.iter().map(|&value| hint(value)).collect();
                let access = |&(is_write, at, value)| Access {
                    is_write,
                    index: hint(at),
                    value: hint(value),
                };
                Memory { initial, accesses: accesses.iter().map(access).collect() }
                    .check_sorted(&mut it);
                it
            });
        let (mut file, honest) = (Cursor::new(Vec::new()), values(&witness.finish_witness()));
        constraints.finish_r1cs(0, &mut file).unwrap();
        let (constraints, fixed) =
            (Constraints::read(file.get_ref()), initial.len() + 2 * accesses.len());
        assert_eq!(constraints.hold(&honest), is_right, "{initial:?} {accesses:?}");
        let mut forge = |_| constraints.forge(&honest, fixed + 1, rng, &mut |rng| rng.random());
        assert!(is_right || (0..400).find_map(&mut forge).is_none(), "{initial:?} {accesses:?}");
    }
}
