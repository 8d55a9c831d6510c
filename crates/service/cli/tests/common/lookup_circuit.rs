//! A few hundred rows with a custom gate, range and bitwise lookups, and a table of its own.

use shardproof_circuit::gadgets::{Bitwise, Operation, Range};
use shardproof_circuit::{Builder, Circuit, Requirement, Width, Witness};

/// Each statement has its own witness. At the step `flawed`, the lookup `digit` alone fails.
pub fn build(statement: u64, flawed: Option<u64>) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let (mut range, mut bitwise) = (Range::new(&mut builder, 4), Bitwise::new(&mut builder, 8));
    let cube = builder.custom_gate(Width { fixed: 1, cells: 3 }, |fixed, cells| {
        let cube = (cells[0].clone() + cells[1].clone()).pow(3) + fixed[0].clone();
        vec![Requirement::zero("cube", cells[2].clone() - cube)]
    });
    let digits = builder.table(1);
    (0..10u64).for_each(|digit| builder.add_entry(digits, &[digit.into()]));
    let is_digit = builder.lookup("digit", digits);

    let mut state = builder.public_input(statement.into());
    for step in 0..80 {
        let byte = builder.input(((statement + 37 * step) % 256).into());
        let digit = if flawed == Some(step) { 10 } else { (statement + step) % 10 };
        let digit = builder.input(digit.into());
        builder.enable(is_digit, &[], &[digit]);
        let mixed = bitwise.apply(&mut builder, Operation::Xor, byte, digit);
        let product = builder.mul(mixed, byte);
        range.check(&mut builder, product, 16);
        let sum = builder.value(state) + builder.value(product);
        let next = builder.input(sum * sum * sum + shardproof_verifier::Fr::from(step));
        builder.enable(cube, &[step.into()], &[state, product, next]);
        state = next;
    }
    builder.publish(state);
    builder.finish().unwrap()
}
