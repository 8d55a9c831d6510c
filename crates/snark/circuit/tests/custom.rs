//! Custom gates, lookups and the gadgets made of them, judged by the plain checker.

use ark_bn254::Fr;
use ark_ff::Field;
use light_poseidon::PoseidonHasher;
use shardproof_circuit::gadgets::{Bitwise, Operation, Poseidon, Range, poseidon_in_plain_gates};
use shardproof_circuit::{
    Builder, Circuit, Constraint, Expr, Requirement, Table, Variable, Width, Witness,
};
use shardproof_laws::file_of;

/// Through a file. What wiring cannot see must be a variable of one cell, and not a public one.
fn finish(builder: Builder) -> (Circuit, Witness) {
    let ((circuit, witness), file) = (builder.finish().unwrap(), file_of(&[]));
    circuit.write_to(&file).unwrap();
    let circuit = Circuit::open(&file).unwrap();
    let rows = circuit.read(0..circuit.gates()).unwrap();
    let mut cells = vec![0; circuit.variables() as usize];
    rows.cells().iter().for_each(|&at| cells[at as usize] += 1);
    let local = rows.iter().flat_map(|row| &row.cells[circuit.relation().columns().wired..]);
    for &at in local.filter(|&&at| at != 0) {
        assert!(cells[at as usize] == 1 && at > circuit.public_inputs(), "variable {at} is local");
    }
    (circuit, witness)
}

fn failure(builder: Builder) -> Option<String> {
    let (circuit, witness) = finish(builder);
    circuit.first_failure(&witness).unwrap().map(|failure| failure.to_string())
}

fn changed(witness: &Witness, change: impl FnOnce(&mut [Fr])) -> Witness {
    let mut values = witness.public(witness.declared_len() - 1).unwrap();
    change(&mut values);
    Witness::from_values(&values)
}

fn every_variable_is_bound(builder: Builder) {
    let (circuit, witness) = finish(builder);
    assert_eq!(circuit.first_failure(&witness).unwrap(), None);
    for at in 0..witness.declared_len() as usize - 1 {
        let witness = changed(&witness, |values| values[at] += Fr::ONE);
        assert!(circuit.first_failure(&witness).unwrap().is_some(), "variable {}", at + 1);
    }
}

#[test]
fn a_failed_gate_is_named_with_its_row_and_values() {
    let mut builder = Builder::new();
    let cube = builder.custom_gate(Width { fixed: 1, cells: 2 }, |fixed, cells| {
        vec![Requirement::zero("cube", cells[1].clone() - fixed[0].clone() * cells[0].pow(3))]
    });
    let [x, y, z] = [2, -8, 7].map(|value| builder.input(value.into()));
    builder.enable(cube, &[Fr::from(-1)], &[x, y]);
    builder.enable(cube, &[5.into()], &[y, z]);
    assert_eq!(
        failure(builder).unwrap(),
        "gate `cube` fails on row 1; its cells are [wire 2 = -8, wire 3 = 7] and its fixed values [5, 1]"
    );
}

#[test]
fn a_lookup_finds_only_whole_entries_of_its_own_table() {
    let looked_up = |square: [u64; 2], even: u64| {
        let mut builder = Builder::new();
        let (squares, evens) = (builder.table(2), builder.table(1));
        for x in 1..5u64 {
            builder.add_entry(squares, &[x.into(), (x * x).into()]);
            builder.add_entry(evens, &[(2 * x).into()]);
        }
        builder.add_entry(squares, &[7.into(), 0.into()]);
        let (is_square, is_even) =
            (builder.lookup("square", squares), builder.lookup("even", evens));
        let [x, y, z] = [square[0], square[1], even].map(|value| builder.input(value.into()));
        builder.add(x, z);
        builder.enable(is_square, &[], &[x, y]);
        builder.enable(is_even, &[], &[z]);
        failure(builder)
    };
    assert_eq!(looked_up([3, 9], 8), None);
    for (square, even, reason) in [
        ([3, 4], 8, "lookup `square` fails on row 0: table 0 has no (3, 4);"),
        ([0, 0], 8, "lookup `square` fails on row 0: table 0 has no (0, 0);"),
        ([8, 0], 8, "lookup `square` fails on row 0: table 0 has no (8, 0);"),
        ([3, 9], 7, "lookup `even` fails on row 0: table 1 has no (7);"),
        ([3, 9], 0, "lookup `even` fails on row 0: table 1 has no (0);"),
    ] {
        let failure = looked_up(square, even).unwrap();
        assert!(failure.starts_with(reason), "{failure}");
    }
}

#[test]
fn every_lookup_gets_a_place_and_shares_a_row_with_a_gate_if_it_can() {
    for (gates, lookups, rows) in [(6, 6, 6), (6, 11, 6), (6, 1, 6), (0, 9, 3), (1, 13, 4)] {
        for wrong in 0..lookups {
            let mut builder = Builder::new();
            let table = builder.table(1);
            builder.add_entry(table, &[1.into()]);
            let is_one = builder.lookup("one", table);
            (0..gates).for_each(|_| _ = builder.bit(true));
            for at in 0..lookups {
                let x = builder.input((at != wrong).into());
                builder.enable(is_one, &[], &[x]);
            }
            let (circuit, witness) = finish(builder);
            assert_eq!(circuit.gates(), rows + 1);
            assert!(circuit.first_failure(&witness).unwrap().is_some());
        }
    }
}

#[test]
fn what_cannot_be_sound_or_proved_is_refused() {
    let refusal = |requires: fn(Table, &[Expr]) -> Requirement| {
        let mut builder = Builder::new();
        let (table, width) = (builder.table(1), Width { fixed: 0, cells: 2 });
        let gate = builder.custom_gate(width, move |_, cells| vec![requires(table, cells)]);
        let x = builder.input(0.into());
        builder.enable(gate, &[], &[x, Variable::UNUSED]);
        builder.finish().map(drop).unwrap_err().to_string()
    };
    let unused = "reads an unused cell in `it`";
    assert!(refusal(|_, cells| Requirement::zero("it", cells[1].clone())).contains(unused));
    assert!(
        refusal(|table, cells| Requirement::in_table("it", table, &cells[1..])).contains(unused)
    );
    assert!(refusal(|table, cells| Requirement::in_table("it", table, cells)).contains("2 values"));
    assert!(refusal(|_, cells| Requirement::zero("it", cells[0].pow(9))).contains("at most 9"));
}

#[test]
fn poseidon_in_a_row_is_circomlibs_and_binds_every_cell() {
    let (mut builder, mut plain) = (Builder::new(), Builder::new());
    let poseidon = Poseidon::new(&mut builder);
    let inputs = [Fr::from(3), Fr::from(-5)];
    let expected = light_poseidon::Poseidon::<Fr>::new_circom(2).unwrap().hash(&inputs).unwrap();
    let [left, right] = inputs.map(|value| builder.input(value));
    let hash = poseidon.hash(&mut builder, left, right);
    assert_eq!(builder.value(hash), expected);
    let root = poseidon.hash(&mut builder, hash, hash);
    builder.publish(root);
    every_variable_is_bound(builder);

    let [left, right] = inputs.map(|value| plain.input(value));
    let hash = poseidon_in_plain_gates(&mut plain, left, right);
    assert_eq!(plain.value(hash), expected);
    assert_eq!(finish(plain).0.gates(), 632);
}

#[test]
fn a_range_check_takes_exactly_the_numbers_below_its_bound() {
    let checked = |value: Fr, bits: u32| {
        let mut builder = Builder::new();
        let (x, mut range) = (builder.input(value), Range::new(&mut builder, 3));
        range.check(&mut builder, x, bits);
        builder
    };
    for bits in [0, 1, 3, 7, 12, 13, 24, 64, 253] {
        let bound = Fr::from(2).pow([u64::from(bits)]);
        every_variable_is_bound(checked(bound - Fr::ONE, bits));
        assert!(failure(checked(bound, bits)).is_some(), "2^{bits}");
        assert!(failure(checked(-Fr::ONE, bits)).is_some(), "-1 in {bits} bits");
    }
    // The sum still holds, with a limb that is too large.
    let (circuit, witness) = finish(checked(8.into(), 12));
    let forged = changed(&witness, |values| (values[1], values[2]) = (8.into(), 0.into()));
    let failure = circuit.first_failure(&forged).unwrap().unwrap();
    assert!(matches!(failure.constraint, Constraint::Lookup { .. }), "{failure}");
}

#[test]
fn bitwise_operations_take_words_and_give_their_result() {
    let applied = |a: u64, b: u64| {
        let mut builder = Builder::new();
        let mut bitwise = Bitwise::new(&mut builder, 8);
        let (x, y) = (builder.input(a.into()), builder.input(b.into()));
        let operations = [Operation::And, Operation::Or, Operation::Xor];
        let results = operations.map(|operation| bitwise.apply(&mut builder, operation, x, y));
        (results.map(|result| builder.value(result)), builder)
    };
    for (a, b) in [(0, 0), (0xff, 0x5a), (0x3c, 0xa5)] {
        let (results, builder) = applied(a, b);
        assert_eq!(results, [a & b, a | b, a ^ b].map(Fr::from));
        every_variable_is_bound(builder);
    }
    assert!(failure(applied(0x100, 0).1).is_some());
    // 1 AND 0 is given as 1, in the word and in its lowest limb: an entry of the other operations.
    let (circuit, witness) = finish(applied(1, 0).1);
    let forged = changed(&witness, |values| (values[2], values[11]) = (Fr::ONE, Fr::ONE));
    let failure = circuit.first_failure(&forged).unwrap().unwrap();
    assert!(matches!(failure.constraint, Constraint::Lookup { .. }), "{failure}");
}

#[test]
fn gadgets_and_plain_gates_share_a_circuit() {
    let mut builder = Builder::new();
    let (poseidon, mut range) = (Poseidon::new(&mut builder), Range::new(&mut builder, 4));
    let mut bitwise = Bitwise::new(&mut builder, 8);
    let x = builder.public_input(13.into());
    let square = builder.mul(x, x);
    range.check(&mut builder, square, 20);
    let mixed = bitwise.apply(&mut builder, Operation::Xor, x, square);
    let hash = poseidon.hash(&mut builder, mixed, x);
    builder.publish(hash);
    every_variable_is_bound(builder);
}

#[test]
fn too_many_wired_cells_are_refused_with_the_gate_that_needs_them() {
    let refusal = |cells: usize, looks_up: bool| {
        let mut builder = Builder::new();
        let wide = builder.custom_gate(Width { fixed: 0, cells }, |_, cells| {
            vec![Requirement::zero("long sum", cells.iter().cloned().sum())]
        });
        let (zero, table) = (builder.constant(0.into()), builder.table(1));
        builder.enable(wide, &[], &vec![zero; cells]);
        if looks_up {
            builder.add_entry(table, &[0.into()]);
            let lookup = builder.lookup("zero", table);
            builder.enable(lookup, &[], &[zero]);
        }
        builder.finish().err().map(|error| error.to_string())
    };
    assert_eq!(refusal(64, false), None);
    assert!(refusal(70, false).unwrap().contains("64 wired cells, and gate `long sum` needs 70. "));
    assert!(refusal(64, true).unwrap().contains("needs 64, and beside it lookup `zero` needs 1. "));
}
