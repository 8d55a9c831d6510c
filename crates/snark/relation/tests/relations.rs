//! Defining, encoding and refusing relations.

use shardproof_relation::{Columns, Definition, Expr, Fr, InvalidRelation, Relation};

fn with_lookup() -> Definition {
    let mut definition = Definition::new(Columns { fixed: 4, wired: 2, local: 1 });
    let ([on, listed, tag, value], [a, b, x]) =
        (std::array::from_fn(Expr::fixed), std::array::from_fn(Expr::cell));
    definition
        .gate("power", on.clone() * (x - (a + Expr::constant(7)).pow(5)))
        .lookup("range", on, Expr::constant(1), [b])
        .table(listed, tag, [value]);
    definition
}

#[test]
fn the_plain_gate_is_its_equation() {
    let plain = Relation::plain();
    let values = plain.evaluate(&[2, 3, 5, 7, 11].map(Fr::from), &[10, 100, 1000].map(Fr::from));
    assert_eq!(values[plain.gates()[0].polynomial], Fr::from(20 + 300 + 5000 + 7000 + 11));
    assert_eq!((plain.degree(), with_lookup().finish().unwrap().degree()), (4, 6));
}

#[test]
fn whatever_decodes_has_no_other_encoding() {
    for relation in [Relation::plain(), with_lookup().finish().unwrap()] {
        let bytes = relation.to_bytes();
        assert_eq!(Relation::from_bytes(&bytes), Ok(relation));
        assert!(Relation::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
        for at in 0..bytes.len() {
            assert!(Relation::from_bytes(&bytes[..at]).is_err());
            for byte in 0..=u8::MAX {
                let changed = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
                assert!(
                    Relation::from_bytes(&changed).ok().is_none_or(|r| r.to_bytes() == changed)
                );
            }
        }
    }
}

#[test]
fn what_could_not_be_proved_is_refused() {
    use InvalidRelation::*;
    let (on, cell, one) = (Expr::fixed(0), Expr::cell(0), Expr::constant(1));
    let gate = |name: &str, polynomial| with_lookup().gate(name, polynomial).finish().err();
    let lookup = |selector: &Expr, inputs: usize| {
        with_lookup()
            .lookup("l", selector.clone(), one.clone(), vec![cell.clone(); inputs])
            .finish()
    };
    assert_eq!(gate("g", cell.clone() - one.clone()), Some(FailsOnPadding(1)));
    assert_eq!(gate("g", Expr::cell(3)), Some(OutOfRange));
    assert_eq!(gate("two\nlines", cell.clone()), Some(Name));
    assert!(matches!(gate("g", cell.pow(u32::MAX)), Some(TooMany { limit: 9, .. })));
    assert_eq!(lookup(&cell, 1), Err(Selector));
    assert_eq!(lookup(&one, 1), Err(Selector));
    assert_eq!(lookup(&on, 2), Err(Table));
    assert_eq!(with_lookup().table(on, one.clone(), [cell.clone()]).finish(), Err(Table));
}
