//! Inputs, bounds and the cache. The command's `circomlib` tests compare real calculators with snarkjs.

mod imitation;

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use ark_bn254::Fr;
use imitation::summing;
use shardproof_calculator::{Calculator, Error, Input, Interest};
use shardproof_circuit::Witness;

fn calculate(calculator: &Calculator, json: &str) -> Result<Vec<Witness>, Error> {
    let interest = Interest::default();
    calculator.calculate(&Input::parse(json.as_bytes())?, 3, &interest.wanted(), || ())
}

#[test]
fn values_are_read_as_circom_reads_them_and_long_numbers_exactly() {
    let calculator = Calculator::compile(&summing(8)).unwrap();
    let beyond = "21888242871839275222246405745257275088548364400416034343698204186575808495619";
    let json = format!(
        r#"{{"in": [[" 7 ", "0x1F", true, -1], [1e3, 18446744073709551617, "{beyond}", "0b11"]]}}"#
    );
    let witness = calculate(&calculator, &format!("\u{feff}{json}")).unwrap().remove(0);
    let expected = [7, 31, 1, -1, 1000, (1i128 << 64) + 1, 2, 3].map(Fr::from);
    assert_eq!(witness.public(9).unwrap()[1..], expected);
}

#[test]
fn the_first_wrong_input_is_named_with_its_signal() {
    let calculator = Calculator::compile(&summing(2)).unwrap();
    let deep = format!(r#"{{"in": {}1{}}}"#, "[".repeat(5000), "]".repeat(5000));
    for (wrong, expected) in [
        (r#"{"in": [1]}"#, "Not enough values for input signal in: it takes 2, not 1"),
        (r#"{"in": [1, 2, 3]}"#, "Too many values for input signal in"),
        (r#"{"in": [1, 2], "out": 3}"#, "Signal out not found"),
        (r#"{"bus": [[{"x": 1}]]}"#, "Signal bus[0][0].x not found"),
        ("{}", "Not all inputs have been set. Only 0 out of 2"),
        (r#"{"in": [1, 1.5]}"#, "Value 1 of input signal in is not an exact integer: 1.5"),
        (r#"{"in": [1, 4503599627370497.5]}"#, "Value 1 of input signal in is not an exact"),
        (r#"{"in": [1, 0.99999999999999999999]}"#, "Value 1 of input signal in is not an exact"),
        (r#"{"in": [1, 1e-400]}"#, "Value 1 of input signal in is not an exact"),
        (r#"{"in": [1, 1e+30]}"#, "Value 1 of input signal in"),
        (r#"{"in": ["", null]}"#, "Value 0 of input signal in"),
        (&deep, "Input signal in is nested"),
        (r#"{"in": [13, 0]}"#, "Assert Failed. Error in template Sum_0 line: 7"),
        (r#"{"in": [14, 0]}"#, "the calculator did not end within"),
        (r#"{"in": [15, 0]}"#, "Not enough memory. This calculator may have 128 MiB."),
    ] {
        let batch = format!(r#"[{{"in": [1, 2]}}, {wrong}, {{}}, {{"in": [1, 2]}}]"#);
        let Err(Error::Failed { input: 1, reason }) = calculate(&calculator, &batch) else {
            panic!("{wrong} is not named")
        };
        assert!(reason.starts_with(expected), "{reason}");
    }
}

#[test]
fn what_is_no_calculator_or_no_input_is_refused() {
    let good = summing(2);
    let reads_files = r#"(module (import "wasi_snapshot_preview1" "fd_read" (func)))"#;
    let many_locals = format!("(module (func (local {})))", "i32 ".repeat(500));
    let mut other_prime = good.clone();
    other_prime[good.windows(4).position(|it| it == [1, 0, 0, 0xf0]).unwrap()] = 3;
    for (wasm, expected) in [
        (b"r1cs".to_vec(), "not WebAssembly"),
        (good[..good.len() / 2].to_vec(), "unexpected end"),
        (wat::parse_str(reads_files).unwrap(), "fd_read"),
        (wat::parse_str(many_locals).unwrap(), "variables"),
        (wat::parse_str("(module)").unwrap(), "no memory"),
        (wat::parse_str("(module (func) (start 0))").unwrap(), "start function"),
        (other_prime, "--prime bn128"),
    ] {
        let Err(Error::Unusable(why)) = Calculator::compile(&wasm) else { panic!("{expected}") };
        assert!(why.contains(expected), "{why}");
    }
    for json in ["", "[1]", "7", r#"{"in": [1,]}"#, "{} {}"] {
        assert!(matches!(Input::parse(json.as_bytes()), Err(Error::Unusable(_))), "{json}");
    }
}

#[test]
fn a_calculation_that_nobody_wants_is_stopped_and_is_no_failure() {
    let (calculator, wanted) = (Calculator::compile(&summing(1)), Interest::default().wanted());
    let inputs = Input::parse(br#"{"in": 14}"#).unwrap();
    let stopped = calculator.unwrap().calculate(&inputs, 1, &wanted, || ());
    assert!(matches!(stopped, Err(Error::Interrupted(_))));
}

#[test]
fn batches_are_the_same_however_they_are_spaced_but_for_spaces_in_strings() {
    let digest =
        |json: &str| Input::digest(Default::default(), &Input::parse(json.as_bytes()).unwrap());
    assert_eq!(digest(r#"{"a\"": 1, "b\\": [2, 3]}"#), digest(r#"{"a\"":1,"b\\":[2,3]}"#));
    assert_ne!(digest(r#"{"in": "1 000"}"#), digest(r#"{"in": "1000"}"#));
    assert_ne!(digest(r#"{"in ": 1}"#), digest(r#"{"in": 1}"#));
}

#[test]
fn a_folder_is_read_in_the_order_of_its_numbers() {
    let folder = tempfile::tempdir().unwrap();
    assert!(Input::read(&[&folder]).unwrap_err().to_string().contains("no .json file"));
    for name in ["b10.json", "b2.JSON", "c1.json", "._b2.json", "notes.txt"] {
        fs::write(folder.path().join(name), "{}").unwrap();
    }
    let read = Input::read(&[&folder]).unwrap();
    let names = read.iter().map(|(path, _)| path.file_name().unwrap());
    assert!(names.eq(["b2.JSON", "b10.json", "c1.json"]));
}

#[test]
fn machine_code_is_kept_unless_it_is_damaged_or_others_can_write_it() {
    let (folder, wasm) = (tempfile::tempdir().unwrap(), summing(2));
    let kept = || {
        let calculator = Calculator::compile_once(&wasm, folder.path()).unwrap();
        let witness = calculate(&calculator, r#"{"in": [3, 4]}"#).unwrap().remove(0);
        assert_eq!(witness.get(1).unwrap(), 7.into());
        let file = fs::read_dir(&folder).unwrap().next().unwrap().unwrap();
        (file.path(), file.metadata().unwrap().ino())
    };
    let (path, first) = kept();
    assert_eq!(kept().1, first);
    let mut bytes = fs::read(&path).unwrap();
    bytes[4200] ^= 1;
    fs::write(&path, bytes).unwrap();
    let second = kept().1;
    fs::set_permissions(&path, PermissionsExt::from_mode(0o666)).unwrap();
    assert!(second != first && kept().1 != second);
}
