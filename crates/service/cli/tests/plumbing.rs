//! Commands among pipes and redirections, and files that are not quite right.

mod common;

use std::fs;
use std::process::Command;

use common::Folder;

/// A folder with a circuit, two witnesses and keys.
fn prepared() -> Folder {
    let folder = Folder::new();
    folder.run(0, "setup --gates 2^8 --insecure-seed 1 --out srs");
    folder.run(0, "generate --kind random --gates 2^6 --seed 1 --batches 2 --out .");
    folder.run(0, "keygen --srs srs --circuit circuit --out keys");
    folder
}

/// Runs a script in which `$0` is the program. Returns its standard error.
#[track_caller]
fn shell(folder: &Folder, status: i32, script: &str) -> String {
    let mut bash = Command::new("bash");
    bash.args(["-eo", "pipefail", "-c", script, env!("CARGO_BIN_EXE_shardproof")]);
    let output = bash.current_dir(&folder.0).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(status), "{script}: {said}");
    said
}

#[test]
fn a_file_that_is_standard_output_gets_no_message() {
    let (folder, prove) = (prepared(), "$0 prove --keys keys --witness 0.wtns");
    shell(&folder, 0, &format!("{prove} --proof proof --public public"));
    shell(&folder, 0, &format!("{prove} --public public --proof /dev/stdout > own; cmp own proof"));
    shell(&folder, 0, &format!("{prove} --json --proof own --public /dev/stdout | cmp public"));
    let contract = "$0 contract --key keys/verifying.key --out";
    shell(&folder, 0, &format!("{contract} sol; {contract} /dev/stdout | cmp sol"));
    let said = shell(&folder, 2, &format!("{prove} --proof both --public both"));
    assert!(said.contains("the same file"), "{said}");
}

#[test]
fn a_circuit_can_come_from_a_pipe() {
    let script =
        "$0 keygen --srs srs --circuit <(cat circuit) --out piped; cmp {keys,piped}/verifying.key";
    shell(&prepared(), 0, script);
}

#[test]
fn a_list_in_a_file_of_options_is_the_option_repeated() {
    let folder = prepared();
    fs::write(folder.path("options"), r#"witness = ["0.wtns", "1.wtns"]"#).unwrap();
    folder.run(0, "prove --config options --keys keys --proof listed --public public");
    folder.run(
        0,
        "prove --witness 0.wtns --witness 1.wtns --keys keys --proof given --public public",
    );
    shell(&folder, 0, "cmp listed given");
}

#[test]
fn one_option_takes_several_witnesses() {
    let (folder, prove) = (prepared(), "prove --keys keys --public public --witness 0.wtns");
    folder.run(0, &format!("{prove} 1.wtns --proof once"));
    folder.run(0, &format!("{prove} --witness 1.wtns --proof twice"));
    shell(&folder, 0, "cmp once twice");
}

#[test]
fn a_larger_setup_is_advised_only_if_it_would_give_more_slots() {
    let folder = Folder::new();
    let advice = |gates: u32| {
        let script = format!(
            "$0 setup --scheme powers --gates {gates} --insecure-seed 1 --out {gates}.srs
             $0 generate --kind random --gates {gates} --out {gates}
             $0 keygen --srs {gates}.srs --circuit {gates}/circuit --witnesses 32 --out {gates}/keys"
        );
        shell(&folder, 0, &script)
    };
    assert!(advice(16).contains("no setup gives a circuit of 2^4 rows 32 slots"));
    assert!(advice(32).contains("powers of tau for 2^10 rows, could have 32 slots"));
}

#[test]
fn an_option_overrides_the_keys_of_a_file_that_it_excludes() {
    let folder = prepared();
    let with = |options: &str, status, words: &str| {
        fs::write(folder.path("options"), options).unwrap();
        shell(&folder, status, &format!("$0 {words} --config options"))
    };
    let prove = "prove --witness 0.wtns --proof proof --public public";
    with("input = 'absent.json'\nkeys = 'keys'", 0, prove);
    // A group of choices, under a command's own command.
    folder.run(0, "configure --hosts localhost --tenants old --out config");
    with("market = true", 0, "token add --tenant new --tenants config/tenants.toml");
    assert!(folder.run(0, "token list --tenants config/tenants.toml")["tenants"]["new"].is_array());
    // Another name of the same option.
    with("witness = 'absent.wtns'", 0, "inspect --circuit circuit --input 0.wtns");

    for (options, words) in [
        ("ptau = 'absent'\ninsecure_seed = 1", "setup --gates 2 --out new"),
        ("rehearsal = true", "restore --dir absent --replace"),
    ] {
        assert!(with(options, 2, words).contains("cannot be used with"), "{words}");
    }
}

#[test]
fn a_witness_whose_values_come_first_is_not_blamed_on_its_field() {
    let folder = prepared();
    let file = fs::read(folder.path("0.wtns")).unwrap();
    fs::write(folder.path("swapped"), [&file[..12], &file[64..], &file[12..64]].concat()).unwrap();
    let said = shell(&folder, 2, "$0 prove --keys keys --witness swapped --proof p --public q");
    assert!(said.contains("first section"), "{said}");
}

#[test]
fn a_slip_in_the_tenants_file_is_named_by_its_line_and_not_quoted() {
    let folder = Folder::new();
    fs::write(folder.path("tenants"), "operators = []\n[tenants]\nalice = [secret]\n").unwrap();
    let said = shell(&folder, 2, "$0 token add --tenants tenants --tenant bob");
    assert!(said.contains("line 3") && !said.contains("secret"), "{said}");
}
