//! What is not understood is refused by name.

use ark_bn254::Fr;
use ark_ff::{Field, PrimeField};
use ciborium::{Value, cbor};
use shardproof_circuit::{R1csChoice, R1csLayout};

use super::draft::{Draft, Parts, minus, number, plus, scaled, solved, tagged};
use super::forger::Side;
use crate::{System, body::FIRST_TAG};

#[track_caller]
fn refused(file: Vec<u8>, expected: &str) {
    let error = System::from_bytes(file).and_then(|it| it.import().map(drop)).unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
}

/// A public wire, a read, the counts of the table `[0, 1]`, and the challenge.
struct Wires {
    public: Side,
    read: Side,
    table: Vec<(Fr, Side)>,
    x: Side,
}

fn drafted(rest: impl FnOnce(&mut Draft, &Wires)) -> Draft {
    let mut draft = Draft::new(&[Fr::ONE]);
    let read = draft.wire(1);
    let table = [0, 1].map(|it| (it.into(), draft.count(it.into(), std::slice::from_ref(&read))));
    let x = draft.commit(Fr::from(1000));
    rest(&mut draft, &Wires { public: vec![(1, Fr::ONE)], read, table: table.into(), x });
    draft
}

fn range_check(draft: &mut Draft, it: &Wires) {
    draft.look_up(&it.x, &it.table, std::slice::from_ref(&it.read));
}

#[track_caller]
fn gadget_refused(expected: &str, rest: impl FnOnce(&mut Draft, &Wires)) {
    refused(drafted(rest).parts().file(), expected);
}

#[track_caller]
fn file_refused(expected: &str, change: impl FnOnce(&mut Parts)) {
    let mut parts = drafted(range_check).parts();
    change(&mut parts);
    refused(parts.file(), expected);
}

fn commitments(place: u64, all: &[(u32, u32)]) -> Value {
    let one =
        |&(wire, own)| cbor!({"CommitmentIndex" => wire, "PrivateCommitted" => [own]}).unwrap();
    Value::Tag(FIRST_TAG + place, Value::Array(all.iter().map(one).collect()).into())
}

fn blueprints(third: Value) -> impl FnOnce(&mut Parts) {
    |it| it.set("Blueprints", vec![tagged(0), tagged(1), third].into())
}

#[test]
fn other_kinds_of_system() {
    let bls = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
    file_refused("it is for BLS12-381", |it| it.set("ScalarField", bls.into()));
    file_refused("another field", |it| it.set("ScalarField", "2f".into()));
    file_refused("Plonk's sparse system", |it| it.set("Type", 2.into()));
    file_refused("Plonk's sparse system", blueprints(tagged(9)));
    file_refused("unknown type 3", |it| it.set("Type", 3.into()));
    file_refused("tables of variables", blueprints(tagged(13)));
    file_refused("GKR", blueprints(Value::Tag((1 << 32) + 16, Value::Null.into())));
    file_refused("GKR", |it| it.set("GkrInfo", cbor!({"Circuit" => [1]}).unwrap()));
    file_refused("unknown tag 5309775", blueprints(tagged(40)));
    file_refused("a second commitment", |it| {
        it.set("CommitmentInfo", commitments(2, &[(5, 2), (6, 2)]))
    });
    file_refused("unknown kind", |it| it.set("CommitmentInfo", commitments(3, &[(5, 2)])));
    file_refused("unknown field `Lookups`", |it| it.set("Lookups", Value::Null));
    file_refused("from gnark 0.17.0, and only the files of 0.11 to 0.16", |it| it.minor = 17);
    file_refused("from gnark 0.10.0", |it| it.minor = 10);
    refused(b"\xb0dLogs\xf6".into(), "0.10 or earlier");
    refused(b"\x1f\x8b".into(), "gzip");
    // Its count and its constant read as a length, the version 0.0.0 and a section.
    refused(solved(&[Fr::ONE; 300]), "not a constraint system");
}

#[test]
fn an_older_file_has_other_tags() {
    let old = |it: &mut Parts| {
        it.minor = 12;
        it.set("CommitmentInfo", commitments(7, &[(5, 2)]));
        it.set("GkrInfo", cbor!({"Circuit" => null, "MaxNIns" => 0}).unwrap());
    };
    let mut parts = drafted(range_check).parts();
    old(&mut parts);
    assert_eq!(System::from_bytes(parts.file()).unwrap().import().unwrap().0.lookups.len(), 1);
    blueprints(tagged(6))(&mut parts);
    refused(parts.file(), "tables of variables");
}

#[test]
fn a_file_in_which_gnark_would_see_other_constraints() {
    file_refused("more constraints than it claims", |it| it.set("NbConstraints", 3.into()));
    file_refused("has 4 constraints, and claims 5", |it| it.set("NbConstraints", 5.into()));
    file_refused("does not start where", |it| it.starts[1] = 0);
    file_refused("differ in length", |it| _ = it.starts.pop());
    file_refused("in no instruction", |it| it.instructions[3].1.push(0));
    file_refused("constraint 0: its length", |it| it.instructions[0].1[1] += 1);
    file_refused("constraint 0: there is no wire 99", |it| it.instructions[0].1[5] = 99);
    file_refused("there is no coefficient 99", |it| it.instructions[0].1[4] = 99);
    file_refused("over 32 bits", |it| it.instructions[0].1[5] += 1 << 32);
    file_refused("that it does not list", |it| it.instructions[0].0 = 2);
    file_refused("first coefficients", |it| it.coefficients[3] = Fr::ONE);
    file_refused("below the modulus", |it| it.coefficients.push(Fr::new_unchecked(Fr::MODULUS)));
    file_refused("duplicate field", |it| it.body.push(("Type".into(), 1.into())));
    file_refused("not what it holds", |it| it.set("NbInternalVariables", (1 << 30).into()));
    file_refused("not an internal wire", |it| it.set("CommitmentInfo", commitments(2, &[(1, 0)])));
    file_refused("no older than its challenge", |it| {
        it.set("CommitmentInfo", commitments(2, &[(5, 6)]))
    });
    let file = drafted(range_check).parts().file();
    refused(file[..file.len() - 1].into(), "cut off");
    refused([&file[..], &[0]].concat(), "goes on after");
}

#[test]
fn fractions_that_are_no_lookup() {
    let is_shared = "a table's count is not a private wire that only it has";
    gadget_refused(is_shared, |draft, it| {
        range_check(draft, it);
        draft.equal(&it.table[1].1, &number(7));
    });
    gadget_refused(is_shared, |draft, it| {
        let table = [(Fr::ONE, it.public.clone())];
        draft.look_up(&it.x, &table, std::slice::from_ref(&it.read));
    });
    gadget_refused(is_shared, |draft, it| {
        let table = [(Fr::ONE, plus(&it.table[0].1, &it.table[1].1))];
        draft.look_up(&it.x, &table, std::slice::from_ref(&it.read));
    });
    gadget_refused("divides a value that depends", |draft, it| {
        let copy = draft.mul(&plus(&it.table[0].1, &it.x), &number(1));
        draft.look_up(&it.x, &[(Fr::ONE, minus(&copy, &it.x))], std::slice::from_ref(&it.read));
    });
    let fractions = |draft: &mut Draft, it: &Wires| {
        let entry = draft.div(&it.table[1].1, &minus(&it.x, &number(1)));
        let [read, other] =
            [&it.read, &it.public].map(|at| draft.div(&number(1), &minus(&it.x, at)));
        [entry, read, other]
    };
    gadget_refused("in an earlier sum too", |draft, it| {
        let [entry, read, other] = fractions(draft, it);
        draft.equal(&entry, &read);
        draft.equal(&entry, &plus(&read, &other));
    });
    gadget_refused("its reads differ in weight", |draft, it| {
        let [entry, read, other] = fractions(draft, it);
        draft.equal(&entry, &minus(&read, &other));
    });
    gadget_refused("no table of constants", |draft, it| {
        let [_, read, _] = fractions(draft, it);
        draft.equal(&read, &number(0));
    });
    gadget_refused("different powers", |draft, it| {
        let ([entry, ..], square) = (fractions(draft, it), draft.mul(&it.x, &it.x));
        let read = draft.div(&number(1), &minus(&square, &it.read));
        draft.equal(&entry, &read);
    });
    for at in [0, 1] {
        gadget_refused("multiplies a fraction", |draft, it| {
            let [entry, ..] = fractions(draft, it);
            draft.mul(&entry, [&it.x, &it.read][at]);
        });
    }
    gadget_refused("reads the constant 2", |draft, it| {
        draft.look_up(&it.x, &it.table, &[number(2)])
    });
    gadget_refused("tables of variables", |draft, it| {
        draft.div(&it.table[0].1, &minus(&it.x, &it.read));
    });
}

#[test]
fn other_uses_of_the_challenge() {
    let divisor = "divides by more than a power";
    gadget_refused(divisor, |draft, it| {
        let product = draft.mul(&it.x, &it.read);
        draft.div(&number(1), &product);
    });
    gadget_refused(divisor, |draft, it| {
        let square = draft.mul(&it.x, &it.x);
        draft.div(&number(1), &plus(&square, &it.x));
    });
    gadget_refused(divisor, |draft, it| {
        let copy = draft.mul(&plus(&it.x, &it.read), &number(1));
        draft.div(&number(1), &minus(&copy, &it.x));
    });
    gadget_refused("at constraint 0: no witness satisfies it", |draft, it| {
        draft.equal(&it.x, &it.read)
    });
    gadget_refused("more than one term with a new wire", |draft, it| {
        let root = draft.wire(0);
        draft.require(&root, &root, &it.x);
    });
    gadget_refused("only part of a factor", |draft, it| {
        let new = draft.wire(0);
        draft.require(&plus(&new, &it.read), &it.x, &number(1));
    });
    gadget_refused("a hint reads the challenge", |draft, it| {
        let bit = draft.hint(&it.x);
        draft.require(&bit, &bit, &bit);
    });
    for key in [0, 1] {
        gadget_refused("as when the challenge is hashed", |draft, it| {
            let round = |state: Side, _| {
                let state = plus(&state, &scaled(&it.read, key));
                draft.mul(&state, &state)
            };
            (0..50).fold(it.x.clone(), round);
        });
    }
}

#[test]
fn a_system_with_tables_has_one_layout() {
    let system = drafted(range_check).system();
    let error = system.import().unwrap().circuit(R1csChoice::Given(R1csLayout::Plain).into());
    assert!(error.unwrap_err().to_string().contains("only the layout `tables`"));
}

#[test]
fn witnesses_that_are_not_solved_ones() {
    let draft = drafted(range_check);
    let (system, file) = (draft.system(), solved(&draft.values));
    let import = system.import().unwrap();
    let refused = |file: &[u8], expected| {
        let error = import.witness(file).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    };
    refused(&file[..file.len() - 1], "cut off");
    refused(&solved(&draft.values[..5]), "has 5 values and the system has 9 wires");
    refused(
        &[&file[..36], &[255; 32], &file[68..]].concat(),
        "value 1 of the witness is not below",
    );
    refused(&[&[0, 0, 0, 1, 0, 0, 0, 1][..], &solved(&draft.values[1..3])].concat(), "`Solve`");
    refused(b"wtns", "it seems to be a .wtns file");
    let solution = [file.clone(), solved(&[Fr::ONE; 4]).repeat(3)].concat();
    let [whole, alone] =
        [solution, file].map(|it| import.witness(&it).unwrap().unwrap().to_bytes());
    assert_eq!(whole, alone);
}
