//! A variable beyond the witness is defined by a gate in which its coefficient is 1 or -1.

use ark_bn254::Fr;
use shardproof_circuit::{CircuitWriter, Expr, Row, Witness};
use shardproof_relation::{Columns, Definition};

/// From 0 to 1 a square rises by 1, as a variable with the coefficient 1 does.
#[test]
fn the_checker_does_not_take_a_square_for_a_definition() {
    let (on, x, square) = (Expr::fixed(0), Expr::cell(0), Expr::cell(1));
    let mut definition = Definition::new(Columns { fixed: 1, wired: 2, local: 0 });
    definition.gate("square", on.clone() * (x.clone() * x.clone() - square));
    definition.gate("two", on * (x - Expr::constant(2)));
    let mut writer = CircuitWriter::new(definition.finish().unwrap(), 1, 2).unwrap();
    writer.push(Row { fixed: &[Fr::from(1)], cells: &[2, 1] }).unwrap();
    let witness = Witness::from_values(&[Fr::from(4)]);
    assert_eq!(writer.finish().unwrap().first_failure(&witness).unwrap(), None);
}
