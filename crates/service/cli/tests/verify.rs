//! `shardproof verify`: 0 for a valid proof, 1 for a false one, 2 and one line for a bad file.

use std::fs;
use std::path::Path;
use std::process::Command;

const KEY: &str = "verifying.key";
const PROOF: &str = "proof.bin";
const PUBLIC: &str = "public.json";
const ORDER: &str = "21888242871839275222246405745257275088548364400416034343698204186575808495617";

/// The exit status, standard output and standard error, after `change` to one file of a vector.
fn verify(file: &str, change: impl Fn(&mut Vec<u8>)) -> (i32, String, String) {
    let vector = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/vectors/transition");
    let folder = tempfile::tempdir().unwrap();
    for name in [KEY, PROOF, PUBLIC] {
        let mut bytes = fs::read(vector.join(name)).unwrap();
        if name == file {
            change(&mut bytes);
        }
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    let output = Command::new(env!("CARGO_BIN_EXE_shardproof"))
        .args(["verify", "--json", "--key", KEY, "--proof", PROOF, "--public", PUBLIC])
        .current_dir(&folder)
        .output()
        .unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
}

fn assert_unreadable(file: &str, reason: &str, change: impl Fn(&mut Vec<u8>)) {
    let (status, stdout, stderr) = verify(file, change);
    assert_eq!((status, stdout.as_str(), stderr.lines().count()), (2, "", 1), "{stderr}");
    assert!(stderr.contains(reason), "{stderr}");
}

#[test]
fn a_valid_proof_is_a_yes_and_a_false_one_a_no() {
    let answer = |(status, stdout, _): (i32, String, String)| {
        (status, serde_json::from_str::<serde_json::Value>(&stdout).unwrap()["valid"].as_bool())
    };
    assert_eq!(answer(verify(PROOF, |_| ())), (0, Some(true)));
    assert_eq!(answer(verify(PROOF, |proof| proof[300] ^= 1)), (1, Some(false)));
    assert_eq!(answer(verify(PUBLIC, |json| *json = br#"["1","2"]"#.into())), (1, Some(false)));
}

#[test]
fn a_bad_file_gets_one_clear_line() {
    assert_unreadable(PROOF, "cut off", |proof| proof.truncate(1000));
    assert_unreadable(PROOF, "trailing bytes", |proof| proof.push(0));
    assert_unreadable(PROOF, "not on the curve", |proof| proof[63] ^= 1);
    assert_unreadable(PROOF, "a scalar is not below", |proof| proof[256] = 0xff);
    assert_unreadable(PROOF, "not the size", |proof| *proof = vec![0; proof.len() + 256]);
    assert_unreadable(KEY, "cut off", |key| key.truncate(1000));
    assert_unreadable(KEY, "not a Shardproof verifying key", |key| key.clear());
    assert_unreadable(KEY, "number of rows", |key| key[63] = 200);
    assert_unreadable(PUBLIC, "decimal strings", |json| *json = b"[1, 2]".into());
    assert_unreadable(PUBLIC, "expected a string", |json| *json = b"[[1, 2]]".into());
    assert_unreadable(PUBLIC, "trailing comma", |json| *json = br#"["1","2",]"#.into());
    assert_unreadable(PUBLIC, "expects 2 public inputs", |json| *json = b"[]".into());
    assert_unreadable(PUBLIC, "input 1", |json| *json = format!(r#"["1","{ORDER}"]"#).into());
}

#[test]
fn public_inputs_may_be_saved_as_windows_saves_text() {
    assert_eq!(verify(PUBLIC, |json| *json = [b"\xef\xbb\xbf", &json[..]].concat()).0, 0);
    let utf16 = |json: &[u8]| Vec::from_iter(json.iter().flat_map(|&byte| [byte, 0]));
    assert_eq!(verify(PUBLIC, |json| *json = [vec![0xff, 0xfe], utf16(json)].concat()).0, 0);
}
