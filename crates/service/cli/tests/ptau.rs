//! Setups from files that snarkjs made, and what is refused.

mod common;

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::common::Folder;

const SNARKJS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../node_modules/.bin/snarkjs");
const HERMEZ: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/ceremony/powersOfTau28_hez_final_08.ptau");
const POWER: usize = 8;
/// After the preamble, the header section, and the start of the next.
const G1_POWERS: usize = 12 + 12 + 44 + 12;
const G2_POWERS: usize = G1_POWERS + 64 * ((2 << POWER) - 1) + 12;

fn output(folder: &Folder, program: &str, args: &str) -> std::process::Output {
    let mut command = Command::new(program);
    command.args(args.split_whitespace()).current_dir(folder.path("")).output().expect(program)
}

fn snarkjs(folder: &Folder, args: &str) {
    let output = output(folder, SNARKJS, &format!("powersoftau {args}"));
    assert!(output.status.success(), "snarkjs {args}: {output:?}");
}

/// `new.ptau` has no contribution, and `two.ptau` has two.
fn ceremony() -> Folder {
    let folder = Folder::new();
    snarkjs(&folder, &format!("new bn128 {POWER} new.ptau"));
    snarkjs(&folder, "contribute new.ptau one.ptau --name=first -e=entropy");
    snarkjs(&folder, "beacon one.ptau two.ptau 0102030405060708 10 --name=second");
    folder
}

#[test]
fn files_before_and_after_prepare_phase2_give_one_setup_which_proves() {
    let folder = ceremony();
    snarkjs(&folder, "prepare phase2 two.ptau final.ptau");
    snarkjs(&folder, "truncate final.ptau");
    let setups = ["two", "final", "final_07"].map(|name| {
        let made = folder
            .run(0, &format!("setup --ptau {name}.ptau --unknown-ceremony --gates 2^7 --out srs"));
        let b2sum = output(&folder, "b2sum", &format!("{name}.ptau")).stdout;
        assert_eq!(made["ptau"]["blake2b"], str::from_utf8(&b2sum[..128]).unwrap());
        assert_eq!(
            (&made["ptau"]["contributions"], &made["scheme"]),
            (&2.into(), &"powers".into())
        );
        fs::read(folder.path("srs")).unwrap()
    });
    assert!(setups.iter().all(|setup| *setup == setups[0]));

    fs::remove_file(folder.path("srs")).unwrap();
    folder.run(0, "setup --ptau final.ptau --unknown-ceremony --gates 2^8 --out srs");
    for gates in [1, 100, 256] {
        folder.run(
            0,
            &format!("generate --kind random --gates {gates} --seed 1 --batches 1 --out {gates}"),
        );
        let keys = folder.run(0, &format!("keygen --srs srs --circuit {gates}/circuit --out keys"));
        assert_eq!(keys["insecure"], false);
        let files = "--proof proof --public public.json";
        let proofs = [1, 4, 256].map(|chunks| {
            folder.run(
                0,
                &format!("prove --keys keys --witness {gates}/0.wtns --chunks {chunks} {files}"),
            );
            fs::read(folder.path("proof")).unwrap()
        });
        assert!(proofs.iter().all(|proof| *proof == proofs[0]));
        folder.run(0, &format!("verify --key keys/verifying.key {files}"));
        fs::remove_dir_all(folder.path("keys")).unwrap();
    }
}

#[test]
fn a_flawless_file_of_an_unknown_ceremony_needs_a_flag_and_is_never_named() {
    let folder = ceremony();
    folder.run(2, "setup --ptau two.ptau --gates 2^4 --out srs");
    assert!(!folder.path("srs").exists());
    let small = folder.run(0, "setup --ptau two.ptau --unknown-ceremony --gates 2^2 --out small");
    let other = folder.run(0, "setup --ptau one.ptau --unknown-ceremony --gates 2^2 --out other");
    assert_ne!(small["setup"], other["setup"]);
    for report in reports(&folder, "two.ptau --unknown-ceremony") {
        assert_eq!((&report["setup"], &report["ceremony"]), (&small["setup"], &Value::Null));
    }
}

#[test]
fn the_hermez_ceremony_is_named() {
    let folder = Folder::new();
    fs::copy(HERMEZ, folder.path("hermez.ptau")).unwrap();
    for report in reports(&folder, "hermez.ptau") {
        assert_eq!(report["ceremony"], "Hermez");
    }
}

/// What `setup` and `keygen` print under these powers of tau. `verify` and `contract` have only the
/// key, which does not show where it is from, so they give its digest and nothing of its setup.
fn reports(folder: &Folder, ptau: &str) -> [Value; 2] {
    let files = "--proof proof --public public.json";
    let setup = folder.run(0, &format!("setup --ptau {ptau} --gates 2^8 --out srs"));
    folder.run(0, "generate --kind random --gates 50 --seed 1 --batches 1 --out made");
    let keys = folder.run(0, "keygen --srs srs --circuit made/circuit --out keys");
    folder.run(0, &format!("prove --keys keys --witness made/0.wtns {files}"));
    let verdict = folder.run(0, &format!("verify --key keys/verifying.key {files}"));
    for said in [verdict, folder.run(0, "contract --key keys/verifying.key --out Verifier.sol")] {
        assert_eq!(said["key"].as_str().unwrap(), keys["key"]);
        assert_eq!((said.get("setup"), said.get("ceremony")), (None, None));
    }
    [setup, keys]
}

#[test]
fn a_file_that_cannot_be_trusted_is_refused_in_one_line_and_leaves_nothing() {
    let folder = ceremony();
    snarkjs(&folder, "new bls12-381 2 bls.ptau");
    let read = |name| fs::read(folder.path(name)).unwrap();
    let (good, new) = (read("two.ptau"), read("new.ptau"));
    let refused = |bytes: &[u8], gates: usize, reason: &str| {
        fs::write(folder.path("bad.ptau"), bytes).unwrap();
        let files = || fs::read_dir(folder.path("")).unwrap().count();
        let (before, args) = (
            files(),
            format!("setup --ptau bad.ptau --unknown-ceremony --gates {gates} --out srs"),
        );
        let output = output(&folder, env!("CARGO_BIN_EXE_shardproof"), &args);
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert_eq!((output.status.code(), files()), (Some(2), before), "{reason}: {complaint}");
        assert!(
            complaint.lines().count() == 1 && complaint.contains(reason),
            "{reason}: {complaint}"
        );
    };
    for length in [0, 30, G1_POWERS + 100, G2_POWERS + 100, good.len() - 1] {
        refused(&good[..length], 4, "cut off");
    }
    refused(&[&good[..], &[0]].concat(), 4, "bytes follow");
    refused(&good, 257, "too small");
    refused(&read("bls.ptau"), 4, "another curve");
    refused(b"text, and not powers", 4, "not a .ptau file");
    refused(&new, 4, "nobody has contributed");
    // It lists contributions, but has the powers of 1.
    refused(
        &[&new[..new.len() - 12], &good[new.len() - 12..]].concat(),
        4,
        "nobody has contributed",
    );

    // Each point that is used: damaged, the identity, and another point of its group.
    let g1 = [0, 1, 31, 32, 128, 255].map(|exponent| (G1_POWERS + 64 * exponent, 64));
    let g2 = [0, 1, 2, 4, 8, 16].map(|exponent| (G2_POWERS + 128 * exponent, 128));
    for (at, size) in g1.into_iter().chain(g2) {
        let flipped = [&[good[at] ^ 1], &good[at + 1..at + size]].concat();
        for point in [&flipped, &vec![0; size][..], &good[at + size..][..size]] {
            refused(&[&good[..at], point, &good[at + size..]].concat(), 256, "damaged or forged");
        }
    }
}
