//! Forgeries against lookups, and against several witnesses in one proof.

use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::Witness;
use shardproof_prover::Scheme;
use shardproof_prover::fixture::custom::{self, SHIFTS};
use shardproof_verifier::{Fr, Rejection};

use crate::Case;
use crate::circuits::CUSTOM_STEPS;
use crate::reference::{Helped, Instance};

/// The last step that reads the table of squares.
const STEP: usize = 6;
/// The row of `(1, 1)` in that table.
const ENTRY: usize = CUSTOM_STEPS as usize + 5;
const PADDING: usize = (CUSTOM_STEPS + custom::TABLE_ROWS) as usize;
const LOCAL: usize = 5;

fn batch(last: Witness) -> Instance {
    let witnesses = [custom::witness(CUSTOM_STEPS, 0), custom::witness(CUSTOM_STEPS, 1), last];
    Instance::new(Scheme::Pst, &custom::circuit(CUSTOM_STEPS), &witnesses)
}

fn honest() -> Instance {
    batch(custom::witness(CUSTOM_STEPS, 2))
}

/// Every gate and every wire holds, and the last witness looks this up among the squares.
fn reading(pair: [u64; 2]) -> Instance {
    batch(custom::witness_with(
        CUSTOM_STEPS,
        2,
        |step, own| if step as usize == STEP { pair } else { own },
    ))
}

fn changed(mut instance: Instance, change: impl FnOnce(&mut Instance)) -> Helped {
    change(&mut instance);
    instance.commit_wires().commit_helper()
}

/// Tables that are false, each committed to as far as the helpers.
pub(super) fn lies() -> Vec<(&'static str, Helped)> {
    let layout = honest().layout;
    let (count, [table, read]) = (
        layout.counts().start,
        [layout.table_helpers(), layout.lookup_helpers(2)].map(|all| all.start),
    );
    let other_table = custom::entry(SHIFTS, 1);
    vec![
        ("a value outside its table", changed(reading([1, 2]), |_| ())),
        (
            "a value from another table",
            changed(reading(other_table), |it| {
                // Counted where it is, which would balance were there no tags.
                it.rows[ENTRY + 4][count] += Fr::ONE;
            }),
        ),
        ("a false count", changed(honest(), |it| it.rows[ENTRY][count] += Fr::ONE)),
        (
            "a count moved to another entry",
            changed(honest(), |it| {
                it.rows[ENTRY][count] += Fr::ONE;
                it.rows[ENTRY + 1][count] -= Fr::ONE;
            }),
        ),
        ("a lookup's helper that leaves out a false read", {
            let mut wired = reading([1, 2]).commit_wires();
            wired.instance.rows[STEP][read] = Fr::ZERO;
            wired.commit_helper()
        }),
        ("a table's helper that answers a false read", {
            let mut wired = reading([1, 2]).commit_wires();
            wired.instance.rows[PADDING][table] = wired.instance.rows[STEP][read];
            wired.commit_helper()
        }),
        (
            "a false local cell in the last witness",
            changed(honest(), |it| it.rows[STEP][layout.cells(2)][LOCAL] += Fr::ONE),
        ),
        // Beats gates that are added up over the witnesses, and not mixed.
        (
            "false gates that cancel between two witnesses",
            changed(honest(), |it| {
                it.rows[STEP][layout.cells(0)][LOCAL] += Fr::ONE;
                it.rows[STEP][layout.cells(1)][LOCAL] -= Fr::ONE;
            }),
        ),
        // Every gate and every lookup holds, and the wires add up.
        (
            "a row swapped between two witnesses",
            changed(honest(), |it| {
                layout
                    .cells(0)
                    .zip(layout.cells(1))
                    .for_each(|(one, other)| it.rows[STEP].swap(one, other));
            }),
        ),
        ("statements in another order", changed(honest(), |it| it.public.rotate_left(2))),
        (
            "a witness left out, and zeros in its place",
            changed(honest(), |it| {
                it.rows.iter_mut().for_each(|row| row[layout.cells(2)].fill(Fr::ZERO));
            }),
        ),
        (
            "a witness left out, and another twice",
            changed(batch(custom::witness(CUSTOM_STEPS, 1)), |it| it.public = honest().public),
        ),
    ]
}

/// True proofs, with the statement of another batch.
pub(super) fn changed_statements() -> Vec<(Case, Rejection)> {
    let witnesses = [0, 1].map(|seed| custom::witness(CUSTOM_STEPS, seed));
    let two = Instance::new(Scheme::Pst, &custom::circuit(CUSTOM_STEPS), &witnesses);
    let mut short = two.prove("a proof of two witnesses, for three statements");
    let mut long = honest().prove("a proof of three witnesses, for two statements");
    let mut reordered = honest().prove("a true proof, with its statements in another order");
    std::mem::swap(&mut short.public, &mut long.public);
    reordered.public.rotate_left(2);
    vec![
        (short, Rejection::PublicCount { expected: 4, found: 6 }),
        (long, Rejection::PublicCount { expected: 6, found: 4 }),
        (reordered, Rejection::Round(0)),
    ]
}
