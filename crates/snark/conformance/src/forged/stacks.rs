//! Forgeries against stacked witnesses. Where a forgery is aimed at one rule of the protocol, its maker
//! asserts that the sum would be right without that rule.

use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Builder, Circuit, Witness};
use shardproof_prover::fixture::custom;
use shardproof_verifier::{Fr, Rejection, Stacking, eq};

use super::{carried, false_evals, meet_claim};
use crate::Case;
use crate::circuits::{CUSTOM_STEPS, stacked};
use crate::opening::Secrets;
use crate::opening::powers::Cheat;
use crate::reference::{Helped, Instance, Wired, completed};

/// Columns of one witness of plain gates.
const CONSTANT: usize = 4;
const ADDRESS: usize = 5;
const WIRE: usize = 11;
const HELPER: usize = 14;
/// The last row of [`squares`], and how many it has with its padding.
const UNREAD_SQUARE: usize = 2;
const ROWS: usize = 4;
const LOG_SLOTS: u8 = 4;

/// It multiplies a public `x` by a secret `y`, publishes `x²`, and computes `y²`, which nothing reads.
fn squares(number: u64) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let (x, y) =
        (builder.public_input((100 + number).into()), builder.input((7 * number + 2).into()));
    builder.mul(x, y);
    let square = builder.mul(x, x);
    builder.publish(square);
    builder.mul(y, y);
    builder.finish().expect("the circuit is well formed")
}

fn batch(count: u64, log_slots: u8, lanes: [u8; 2]) -> Instance {
    let witnesses = Vec::from_iter((0..count).map(|number| squares(number).1));
    Instance::stacked(&squares(0).0, &witnesses, log_slots, lanes)
}

/// Six witnesses in three groups of two lanes, and a dead group.
fn honest() -> Instance {
    batch(6, LOG_SLOTS, [1, 1])
}

fn changed(mut instance: Instance, change: impl FnOnce(&mut Instance)) -> Instance {
    change(&mut instance);
    instance
}

/// One witness's cells on one row.
fn cells(instance: &mut Instance, witness: usize, row: usize) -> &mut [Fr] {
    let (width, lanes) = (instance.layout.witnesses(), 1 << instance.stacking.log_lanes);
    let (slot, columns) = (witness / width, instance.layout.cells(witness % width));
    &mut instance.rows[slot % lanes + lanes * (row + ROWS * (slot / lanes))][columns]
}

/// Every wire stays whole.
fn break_gate(instance: &mut Instance, witness: usize, by: i8) {
    cells(instance, witness, UNREAD_SQUARE)[2] += Fr::from(by);
}

/// Every gate still holds.
fn break_wire(instance: &mut Instance, witness: usize, by: i8) {
    let own = cells(instance, witness, UNREAD_SQUARE);
    own[0] += Fr::from(by);
    own[2] = own[0] * own[1];
}

fn swap(instance: &mut Instance, one: (usize, usize), other: (usize, usize)) {
    let mut held = cells(instance, one.0, one.1).to_vec();
    cells(instance, other.0, other.1).swap_with_slice(&mut held);
    cells(instance, one.0, one.1).copy_from_slice(&held);
}

fn helped(instance: Instance) -> Helped {
    instance.commit_wires().commit_helper()
}

pub(super) fn all() -> Vec<(Case, Rejection)> {
    let of_one_key = [
        false_gates(),
        carried(false_wiring()),
        in_every_shape(),
        changed_statements(),
        of_the_opening(),
    ];
    let others =
        [beyond_the_slots(), vec![with_no_round_after_the_lanes()], carried(false_lookups())];
    [of_one_key.concat(), others.concat()].concat()
}

/// The rounds over lanes see these first.
fn false_gates() -> Vec<(Case, Rejection)> {
    let lies = [
        ("a false gate in one lane", changed(honest(), |it| break_gate(it, 3, 1))),
        (
            "false gates that cancel across lanes",
            changed(honest(), |it| {
                [(2, 1), (3, -1)].into_iter().for_each(|(at, by)| break_gate(it, at, by))
            }),
        ),
        (
            "false gates that cancel between a witness and its repeat",
            changed(batch(5, LOG_SLOTS, [1, 1]), |it| {
                [(4, 1), (5, -1)].into_iter().for_each(|(at, by)| break_gate(it, at, by))
            }),
        ),
    ];
    let forge = |(lie, instance): (&str, Instance)| {
        let silent = instance.clone().fold_lanes(|values, _| values.fill(Fr::ZERO)).commit_helper();
        let carried = carried(vec![(&format!("{lie}, with rounds of zeros"), silent)]);
        [vec![(instance.prove(lie), Rejection::Round(0))], carried].concat()
    };
    lies.into_iter().flat_map(forge).collect()
}

fn false_wiring() -> Vec<(&'static str, Helped)> {
    let lie = |change: fn(&mut Instance)| helped(changed(honest(), change));
    vec![
        ("a broken wire in one lane", lie(|it| break_wire(it, 3, 1))),
        (
            "broken wires that cancel across lanes",
            lie(|it| [(2, 1), (3, -1)].into_iter().for_each(|(at, by)| break_wire(it, at, by))),
        ),
        (
            "values swapped between lanes",
            lie(|it| swap(it, (2, UNREAD_SQUARE), (3, UNREAD_SQUARE))),
        ),
        ("values swapped between groups", {
            let groups = batch(6, LOG_SLOTS, [1, 0]);
            helped(changed(groups, |it| swap(it, (1, UNREAD_SQUARE), (4, UNREAD_SQUARE))))
        }),
        ("inputs swapped between lanes", lie(|it| it.public[..4].rotate_left(2))),
        ("inputs swapped between groups", lie(|it| it.public[..8].rotate_left(4))),
        ("a helper fitted to y", fitted_to_y(false)),
        ("a helper fitted to y, from another lane", fitted_to_y(true)),
        ("a helper fitted to θ", fitted_to_theta()),
        ("a helper balanced in a dead group", {
            let (mut wired, gap) = unbalanced();
            wired.instance.rows[3 * ROWS][HELPER] += gap;
            wired.commit_helper()
        }),
    ]
}

/// A broken wire, and what the helper's sum then lacks.
fn unbalanced() -> (Wired, Fr) {
    let wired = changed(honest(), |it| break_wire(it, 3, 1)).commit_wires();
    let gap = -wired.reads() - wired.instance.rows.iter().map(|row| row[HELPER]).sum::<Fr>();
    (wired, gap)
}

/// What the helper is multiplied by in a row's constraint.
fn denominator(wired: &Wired, row: usize) -> Fr {
    let row = &wired.instance.rows[row];
    (0..3).map(|j| wired.wiring.denominator([row[WIRE + j], row[ADDRESS + j]], Fr::from)).product()
}

/// Beats a verifier that tests the helpers at `y`: the errors on two rows cancel there.
fn fitted_to_y(from_lane_1: bool) -> Helped {
    let (mut wired, gap) = unbalanced();
    let y = wired.gates.clone().expect("there are lanes").y.split_off(1);
    let [a, b] = [0, 1].map(|row| eq(&y, &completed(&[], row, y.len())) * denominator(&wired, row));
    for (row, error) in [(0, gap * b / (b - a)), (1, gap * a / (a - b))] {
        wired.instance.rows[row][HELPER] += error;
        if from_lane_1 {
            let moved = error * (Fr::ONE - wired.rho[0]) / wired.rho[0];
            wired.instance.hidden.extend([(row, HELPER, -error), (ROWS + row, HELPER, moved)]);
        }
    }
    let helped = wired.commit_helper();
    let mut careless = helped.clone();
    careless.z = y;
    assert_eq!(careless.partial_sum(&[]), careless.first_claim());
    helped
}

/// Beats a verifier that mixes the helpers' constraints by `θ`: each is off by one constant.
fn fitted_to_theta() -> Helped {
    let (mut wired, gap) = unbalanced();
    let theta = wired.gates.as_ref().expect("there are lanes").theta;
    let rows = 0..wired.instance.rows.len();
    let inverses = Vec::from_iter(rows.map(|row| Fr::ONE / denominator(&wired, row)));
    let error = gap / (Fr::ONE / theta + inverses.iter().sum::<Fr>());
    wired.instance.rows.iter_mut().zip(inverses).for_each(|(row, by)| row[HELPER] += error * by);
    let helped = wired.commit_helper();
    let mut careless = helped.clone();
    careless.alpha = theta;
    assert_eq!(careless.partial_sum(&[]), careless.first_claim());
    helped
}

/// A flaw of each kind in each of three witnesses, however they lie.
fn in_every_shape() -> Vec<(Case, Rejection)> {
    let mut all = Vec::new();
    for lanes @ [_, log_lanes] in [[1, 0], [1, 1], [1, 2], [2, 0], [2, 1], [3, 0]] {
        let (honest, after_lanes) = (batch(3, LOG_SLOTS, lanes), log_lanes.into());
        for witness in 0..3 {
            let lies = [
                ("gate", changed(honest.clone(), |it| break_gate(it, witness, 1)), 0),
                ("wire", changed(honest.clone(), |it| break_wire(it, witness, 1)), after_lanes),
                (
                    "input",
                    changed(honest.clone(), |it| it.public[2 * witness + 1] += Fr::ONE),
                    after_lanes,
                ),
            ];
            all.extend(lies.map(|(kind, instance, round)| {
                let name = format!("a false {kind} in witness {witness}, stacked as {lanes:?}");
                (instance.prove(&name), Rejection::Round(round))
            }));
        }
    }
    all
}

/// True proofs, with another statement or header.
fn changed_statements() -> Vec<(Case, Rejection)> {
    let wired = honest().commit_wires();
    let (reads, rho) = (wired.reads(), wired.rho[0]);
    let mut late = wired.commit_helper().sum_check(|_, _| ());
    late.helped.wired.instance.public[1] += rho;
    late.helped.wired.instance.public[3] += rho - Fr::ONE;
    assert_eq!(late.helped.wired.reads(), reads);

    let mut more = honest().prove("inputs beyond the last witness");
    more.public.extend_from_within(..2);

    let relabelled = |name, instance: Instance, header: Stacking| {
        let case = instance.prove(name);
        let (mut public, mut proof) = case.decode().expect("it is honest");
        while public.len() < 2 * usize::from(header.witnesses) {
            public.extend_from_within(public.len() - 2..);
        }
        proof.header = Some(header);
        (Case::new(name, &case.key, &public, &proof), Rejection::Round(1))
    };
    vec![
        (late.open("false inputs that fold to the true ones"), Rejection::Round(1)),
        (more, Rejection::PublicCount { expected: 12, found: 14 }),
        relabelled("a repeat counted as a witness", batch(5, LOG_SLOTS, [1, 1]), honest().stacking),
        relabelled(
            "groups counted as lanes",
            honest(),
            Stacking { log_lanes: 2, ..honest().stacking },
        ),
    ]
}

/// A proof of another circuit, whose last gate has another constant. It must open the key falsely.
fn of_another_circuit(mut instance: Instance, cheat: Cheat) -> Instance {
    for row in instance.rows.chunks_mut(2).skip(UNREAD_SQUARE).step_by(ROWS).flatten() {
        (row[CONSTANT], row[WIRE + 2]) = (row[CONSTANT] - row[2], row[WIRE + 2] + Fr::ONE);
    }
    instance.hidden.push((UNREAD_SQUARE, CONSTANT, instance.rows[2 * UNREAD_SQUARE][2]));
    cheating(instance, cheat)
}

fn cheating(mut instance: Instance, cheat: Cheat) -> Instance {
    if let Secrets::Powers(prover) = &mut instance.secrets {
        prover.cheat = Some(cheat);
    }
    instance
}

/// These use fewer slots than the key has, so the remainder must be shorter than the key's blocks.
fn of_the_opening() -> Vec<(Case, Rejection)> {
    let stray = |column| {
        let instance = changed(honest(), |it| it.hidden.push((8 * ROWS, column, Fr::ONE)));
        instance.prove(&format!("a term of column {column} beyond the proof's slots"))
    };
    let false_key = of_another_circuit(batch(4, LOG_SLOTS, [1, 1]), Cheat::LongRemainder);
    let cheat = |cheat| {
        let instance = cheating(changed(honest(), |it| break_wire(it, 3, 1)), cheat);
        false_evals(helped(instance).sum_check(meet_claim)).open(&format!("stacked, {cheat:?}"))
    };
    let cheats = [Cheat::LongRemainder, Cheat::ReversedAfterZeta, Cheat::Excess(3)].map(cheat);
    let cases = [stray(WIRE), stray(HELPER), false_key.prove("false values of the key")];
    cases.into_iter().chain(cheats).map(|case| (case, Rejection::Opening)).collect()
}

/// Headers that the key does not allow. The first proof passes every other check.
fn beyond_the_slots() -> Vec<(Case, Rejection)> {
    let crowded = of_another_circuit(batch(4, 1, [1, 1]), Cheat::BeyondTheSlots);
    let customs = [0, 0].map(|seed| custom::witness(CUSTOM_STEPS, seed));
    let folded = Instance::stacked(&custom::circuit(CUSTOM_STEPS), &customs, 2, [1, 1]);
    let cases = [
        crowded.prove("more witnesses than slots"),
        batch(1, 7, [1, 7]).prove("128 lanes"),
        folded.prove("lookups in lanes"),
    ];
    cases.map(|case| (case.clone(), Rejection::Shape { log_rows: case.key.log_rows })).into()
}

/// The public inputs count even if no round is left to carry them.
fn with_no_round_after_the_lanes() -> (Case, Rejection) {
    let [.., one_gate] = stacked();
    let mut instance = Instance::stacked(&one_gate.batch.0, &one_gate.batch.1, 3, [1, 1]);
    instance.public[1] = Fr::from(2);
    (instance.prove("a false input, and no round after the lanes"), Rejection::Relation)
}

/// Group 0 reads `(1, 1)` with something added, and another group counts it. Were lookups shifted as
/// addresses are, adding `2^32` would make it group 1's entry.
fn false_lookups() -> Vec<(&'static str, Helped)> {
    let lie = |added: u64, group: usize| {
        let pair = |step, own| if step == 6 { [1 + added, 1] } else { own };
        let mut witnesses = [0, 1, 2].map(|seed| custom::witness(7, seed));
        witnesses[0] = custom::witness_with(7, 0, pair);
        let mut instance = Instance::stacked(&custom::circuit(7), &witnesses, 2, [1, 0]);
        let (entry, count) =
            ((group << instance.key.log_rows) + 7 + 5, instance.layout.counts().start);
        instance.rows[entry][count] += Fr::ONE;
        helped(instance)
    };
    vec![
        ("a read of another group's entry plus 2^32", lie(1 << 32, 1)),
        ("a false read counted in another group", lie(1, 1)),
        ("a false read counted in a dead group", lie(1, 3)),
    ]
}

#[cfg(test)]
mod tests {
    use shardproof_verifier::verify;

    use super::*;

    const PUBLIC_SQUARE: usize = 1;

    fn is_accepted(case: Case) -> bool {
        let (public, proof) = case.decode().unwrap();
        verify(&case.key, &public, &proof).is_ok()
    }

    /// With `y` at this address, witness 1 publishes the square of witness 0's secret as its `x²`.
    fn swapped_between_groups(address: u64) -> Case {
        let mut instance = batch(2, 1, [1, 0]);
        let moved = Fr::from(address) - instance.rows[UNREAD_SQUARE][ADDRESS];
        for group in instance.rows.chunks_mut(ROWS) {
            for (row, cell) in [(0, 1), (UNREAD_SQUARE, 0), (UNREAD_SQUARE, 1)] {
                group[row][ADDRESS + cell] += moved;
            }
        }
        for column in ADDRESS..ADDRESS + 2 {
            let addresses = Vec::from_iter(instance.rows[..ROWS].iter().map(|row| row[column]));
            instance.key.fixed[column] = instance.secrets.commit(&addresses);
        }
        swap(&mut instance, (0, UNREAD_SQUARE), (1, PUBLIC_SQUARE));
        instance.public[3] = cells(&mut instance, 1, PUBLIC_SQUARE)[2];
        assert_ne!(instance.public[3], instance.public[2].square());
        instance.prove("swapped")
    }

    /// No verifier can see a key's addresses. So the rule is key generation's, and rests on their type.
    #[test]
    fn an_address_beyond_2_to_the_32_would_allow_a_forgery_and_no_circuit_can_have_one() {
        assert!(is_accepted(swapped_between_groups((1 << 32) + 1)));
        let rows = squares(0).0.read(0..1).unwrap();
        let largest = u64::MAX >> (64 - 8 * size_of_val(&rows.cells()[0]));
        assert!(largest < 1 << 32 && !is_accepted(swapped_between_groups(largest)));
    }

    /// The statement is true in each, which is why a proof must not be known by its bytes.
    #[test]
    fn terms_that_no_constraint_sees_are_accepted() {
        let in_a_dead_group = changed(honest(), |it| cells(it, 7, 2)[0] = Fr::from(99));
        assert!(is_accepted(in_a_dead_group.prove("dead")));
        let mut wired = honest().commit_wires();
        let rho = wired.rho[0];
        wired.instance.hidden.extend([(1, HELPER, rho), (ROWS + 1, HELPER, rho - Fr::ONE)]);
        assert!(is_accepted(wired.commit_helper().sum_check(|_, _| ()).open("folds to zero")));
    }
}
