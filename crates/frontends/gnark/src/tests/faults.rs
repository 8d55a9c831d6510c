//! The check must notice each mistake that a removal could make.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::Combination;

use super::draft::{Draft, number};
use super::drawn::{self, GADGETS, Gadget};
use crate::check::check;
use crate::reduced::{Cell, Read, Reduced, Role};

fn wire(wire: u32) -> Combination {
    Combination::of(vec![(wire, Fr::ONE)])
}

#[test]
fn the_check_notices_any_part_that_is_left_out_or_changed() {
    GADGETS.chunks(4).for_each(notices_each_fault);
}

fn notices_each_fault(gadgets: &[Gadget]) {
    let draft = drawn::system(&mut ChaCha8Rng::seed_from_u64(1), gadgets, None, Fr::from(1000));
    let system = draft.system();
    let fresh = || system.import().unwrap().0;
    let fault = |change: &dyn Fn(&mut Reduced)| {
        let mut reduced = fresh();
        change(&mut reduced);
        check(&reduced).unwrap_err()
    };
    let whole = fresh();
    assert_eq!(check(&whole), Ok(()));
    for at in 0..whole.kept.len() {
        // One whose new wire nothing else has may be left out.
        let mut reduced = fresh();
        let number = reduced.kept.remove(at).number as usize;
        let newest = draft.constraints[number].iter().flatten().map(|term| term.0).max();
        let uses = draft.constraints.iter().flatten().flatten().filter(|it| Some(it.0) == newest);
        let is_late = newest > system.challenge().map(|wire| wire as usize);
        assert!(check(&reduced).is_err() || is_late && uses.count() == 1, "{number}");
    }
    for at in 0..whole.added.len() {
        fault(&|it| _ = it.added.remove(at));
        if let Role::Coefficient(degree) = whole.added[at].role {
            fault(&|it| it.added[at].role = Role::Coefficient(degree + 1));
        }
    }
    for (at, lookup) in whole.lookups.iter().enumerate() {
        fault(&|it| _ = it.lookups.remove(at));
        fault(&|it| it.lookups[at].power += 1);
        for (read, own) in lookup.reads.iter().enumerate() {
            fault(&|it| _ = it.lookups[at].reads.remove(read));
            for (half, cell) in own.cells.iter().enumerate() {
                let Some(Cell { table, place }) = *cell else { continue };
                fault(&|it| it.lookups[at].reads[read].cells[half] = None);
                fault(&|it| it.tables[table as usize].reads[place as usize] = 1);
                let wider = |it: &mut Reduced| it.tables[table as usize].entries.push(Fr::from(99));
                assert_eq!(fault(&wider), "a read may be no entry");
                assert_eq!(
                    fault(&|it| it.tables[table as usize].reads.clear()),
                    "a read is in no row"
                );
            }
        }
        fault(&|it| it.lookups[at].entries[0] = Fr::from(99));
        let wider = |it: &mut Reduced| {
            it.lookups[at].entries.push(Fr::from(99));
            it.lookups[at].counts.push((1, Fr::ZERO));
        };
        assert_eq!(fault(&wider), "a count is not free");
        let count = wire(lookup.counts[0].0);
        assert_eq!(fault(&|it| _ = it.product(0, &count, &count)), "a count is not free");
        let stray = |it: &mut Reduced| {
            let sum = it.store(&Combination::of(vec![(0, Fr::from(99))])).unwrap();
            it.lookups[at].reads.push(Read { sum, cells: [None; 2] });
        };
        assert_eq!(fault(&stray), "a read may be no entry");
    }
    let challenge = wire(system.challenge().unwrap());
    assert_eq!(
        fault(&|it| _ = it.product(0, &challenge, &wire(1))),
        "the challenge is still there"
    );
}

/// `a·X` has an inverse at a random point, and yet this constraint says that `a` is not zero.
#[test]
fn the_check_takes_no_division_that_a_witness_could_break() {
    let mut draft = Draft::new(&[]);
    let (a, x) = (draft.wire(3), draft.commit(Fr::from(1000)));
    let product = draft.mul(&a, &x);
    draft.div(&number(1), &product);
    let system = draft.system();
    assert_eq!(check(&Reduced::new(&system)), Err("a witness could make a denominator zero"));
}
