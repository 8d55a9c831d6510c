//! Proofs by cheating provers. Each is as good as its cheat allows, so it gets as far as one
//! particular check, and a verifier without that check would accept it.

mod batches;
mod stacks;

use ark_ff::{AdditiveGroup, Field};
use shardproof_prover::Scheme;
use shardproof_verifier::{Fr, Rejection};

use crate::Case;
use crate::circuits::transition;
use crate::opening::Secrets;
use crate::opening::powers::{Cheat, Prover};
use crate::reference::{Helped, Instance, Row, Summed};

/// The last gate of [`transition`]. In any cut it is in another chunk than row 0.
const SQUARE: usize = 49;
/// Columns of one witness of plain gates.
const WIRE: usize = 11;
const HELPER: usize = 14;

/// Each forgery, and the check that must stop it.
pub fn all() -> Vec<(Case, Rejection)> {
    let [pst, powers] = Scheme::ALL.map(transition_under);
    [
        of_the_relation(&pst),
        of_the_relation(&powers),
        of_the_opening(&powers),
        carried(batches::lies()),
        batches::changed_statements(),
        stacks::all(),
    ]
    .concat()
}

/// A broken gate, carried as far as the opening over powers of tau, and each way to cheat there.
fn of_the_opening(honest: &Instance) -> Vec<(Case, Rejection)> {
    let forge = |cheat| {
        let secrets = Secrets::Powers(Prover::new(honest.key.log_rows, Some(cheat)));
        let helped = Instance { secrets, ..broken_gate(honest) }.commit_wires().commit_helper();
        (false_evals(helped.sum_check(meet_claim)).open(&format!("{cheat:?}")), Rejection::Opening)
    };
    let cheats = Cheat::OF_TRANSCRIPT.into_iter().chain([Cheat::LongRemainder]);
    cheats.chain((0..4).map(Cheat::Excess)).map(forge).collect()
}

fn of_the_relation(honest: &Instance) -> Vec<(Case, Rejection)> {
    let lies = vec![
        ("a broken gate", broken_gate(honest).commit_wires().commit_helper()),
        ("a broken wire between chunks", broken_wire(honest).commit_wires().commit_helper()),
        ("a helper forged to cancel a broken wire", balanced_helper(honest)),
        ("a helper of zeros but for the reads", blank_helper(honest)),
        ("a helper chosen after its challenges", late_helper(honest)),
        ("a false public input", false_input(honest).commit_wires().commit_helper()),
    ];
    [vec![(late_inputs(honest), Rejection::Round(0))], carried(lies)].concat()
}

fn carried(lies: Vec<(&str, Helped)>) -> Vec<(Case, Rejection)> {
    let mut all = Vec::new();
    for (lie, helped) in lies {
        // A lie can be told plainly, or be carried from each check to the next.
        let plain = helped.clone().sum_check(|_, _| ());
        let bent = || helped.clone().sum_check(meet_claim);
        all.extend([
            (plain.open(lie), Rejection::Round(helped.wired.rho.len())),
            (bent().open(&format!("{lie}, claiming the right sum")), Rejection::Relation),
            (false_evals(bent()).open(&format!("{lie}, with evals to fit")), Rejection::Opening),
            (late_evals(bent()).open(&format!("{lie}, with evals after λ")), Rejection::Opening),
        ]);
    }
    all
}

fn transition_under(scheme: Scheme) -> Instance {
    let (circuit, witness) = transition(Fr::ONE);
    Instance::new(scheme, &circuit, &[witness])
}

/// Every wire is whole.
fn broken_gate(honest: &Instance) -> Instance {
    let mut instance = honest.clone();
    instance.rows[SQUARE][WIRE + 2] += Fr::ONE;
    instance
}

/// Every gate holds, but the last one squares another secret than the rest use.
fn broken_wire(honest: &Instance) -> Instance {
    let mut instance = honest.clone();
    instance.rows[SQUARE][WIRE..HELPER].copy_from_slice(&[3, 3, 9].map(Fr::from));
    instance
}

/// The table is flawless, for another statement.
fn false_input(honest: &Instance) -> Instance {
    let mut instance = honest.clone();
    instance.public[1] += Fr::ONE;
    instance
}

/// The helper has the right sum, and is wrong on one padding row.
fn balanced_helper(honest: &Instance) -> Helped {
    let mut wired = broken_wire(honest).commit_wires();
    let excess = wired.instance.rows.iter().map(|row| row[HELPER]).sum::<Fr>() + wired.reads();
    wired.instance.rows[SQUARE + 1][HELPER] -= excess;
    wired.commit_helper()
}

/// The helper has the right sum, and saves its whole MSM.
fn blank_helper(honest: &Instance) -> Helped {
    let mut wired = broken_wire(honest).commit_wires();
    wired.instance.rows.iter_mut().for_each(|row| row[HELPER] = Fr::ZERO);
    wired.instance.rows[0][HELPER] = -wired.reads();
    wired.commit_helper()
}

/// Beats a transcript that leaves the helper out: knowing `α` and `z`, one entry fixes the sum.
fn late_helper(honest: &Instance) -> Helped {
    let mut wired = broken_gate(honest).commit_wires();
    let mut rehearsal = wired.clone().commit_helper();
    let shift = solve(rehearsal.first_claim(), |shift| {
        rehearsal.wired.instance.rows[0][HELPER] = wired.instance.rows[0][HELPER] + shift;
        rehearsal.partial_sum(&[])
    });
    wired.instance.rows[0][HELPER] += shift;
    wired.commit_helper()
}

/// Beats a transcript that leaves the public inputs out: other inputs with the same reads.
fn late_inputs(honest: &Instance) -> Case {
    let wired = honest.clone().commit_wires();
    let (wiring, first) = (wired.wiring, honest.public[0] + Fr::ONE);
    let second_read = wired.reads() - Fr::ONE / wiring.denominator([first, Fr::ONE], Fr::from);
    let second = Fr::ONE / second_read - wiring.denominator([Fr::ZERO, Fr::from(2)], Fr::from);
    let mut summed = wired.commit_helper().sum_check(|_, _| ());
    summed.helped.wired.instance.public = vec![first, second];
    summed.open("public inputs chosen after the challenges")
}

/// Moves a round polynomial by a constant, so that it adds up to the claim.
fn meet_claim(values: &mut [Fr], claim: Fr) {
    let shift = (claim - values[0] - values[1]) / Fr::from(2);
    values.iter_mut().for_each(|value| *value += shift);
}

fn false_evals(summed: Summed) -> Summed {
    let helper = summed.evals.len() - 1;
    fit_evals(summed, |evals, shift| evals[helper] += shift)
}

/// Beats a transcript that draws `λ` before it has the evals: two errors that `λ` cancels.
fn late_evals(summed: Summed) -> Summed {
    let lambda = summed.helped.wired.transcript.clone().evals(&summed.evals);
    // The summand is linear in the first two multiplicities together.
    let mult = summed.helped.wired.instance.layout.mults().start;
    fit_evals(summed, |evals, shift| {
        evals[mult + 1] += shift;
        evals[mult] -= shift * lambda;
    })
}

/// Moves the evals in one direction until they satisfy the relation.
fn fit_evals(mut summed: Summed, step: impl Fn(&mut Row, Fr)) -> Summed {
    let shift = solve(summed.claim, |shift| {
        let mut evals = summed.evals.clone();
        step(&mut evals, shift);
        summed.helped.summand(&summed.helped.row(&evals, &summed.point), &summed.point)
    });
    step(&mut summed.evals, shift);
    summed
}

/// Where an affine function has the value `target`.
fn solve(target: Fr, mut affine: impl FnMut(Fr) -> Fr) -> Fr {
    let at_zero = affine(Fr::ZERO);
    (target - at_zero) / (affine(Fr::ONE) - at_zero)
}
