//! setup, keygen, prove and verify as a user runs them, on good and on bad input.

use std::fs;
use std::process::Command;

use ark_ff::{BigInteger, PrimeField};
use shardproof_circuit::Witness;
use shardproof_lab::scratch::Scratch;
use shardproof_verifier::{Fr, VerifyingKey};

const KEYGEN: &str = "keygen --srs srs --circuit circuit --out keys";
const PROVE: &str = "prove --keys keys --witness 0.wtns --proof proof --public public.json";
const VERIFY: &str = "verify --key keys/verifying.key --proof proof --public public.json";
const CONTRACT: &str = "contract --key keys/verifying.key --out Verifier.sol";

struct Folder(Scratch);

impl Folder {
    fn with_setup() -> Self {
        let folder = Self(Scratch::new());
        folder.run("setup --gates 2^10 --insecure-seed 1 --out srs", 0);
        folder
    }

    fn with_keys(gates: u64) -> Self {
        let folder = Self::with_setup();
        folder.run(&format!("generate --kind random --gates {gates} --out ."), 0);
        assert!(
            folder.run(&format!("{KEYGEN} --json"), 0).contains(&format!("\"gates\":{gates},"))
        );
        folder
    }

    /// Standard output on success, and otherwise the one line of standard error.
    fn run(&self, arguments: &str, status: i32) -> String {
        let output = Command::new(env!("CARGO_BIN_EXE_shardproof"))
            .args(arguments.split(' '))
            .env("SHARDPROOF_LOG", "off")
            .current_dir(&self.0)
            .output()
            .unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(status), "{arguments}: {errors}");
        assert_eq!(errors.lines().count(), usize::from(status != 0), "{arguments}: {errors}");
        if status == 0 { String::from_utf8(output.stdout).unwrap() } else { errors }
    }

    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.0.path().join(name)).unwrap()
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        fs::write(self.0.path().join(name), bytes).unwrap();
    }

    fn has_proof(&self) -> bool {
        self.0.path().join("proof").exists()
    }
}

#[test]
fn any_size_is_proved_in_any_number_of_chunks() {
    for gates in [1, 2, 513, 1024] {
        let folder = Folder::with_keys(gates);
        folder.run(PROVE, 0);
        folder.run(VERIFY, 0);
        let proof = folder.read("proof");
        for chunks in [1, 8, 2048] {
            folder.run(&format!("{PROVE} --chunks {chunks}"), 0);
            assert_eq!(folder.read("proof"), proof);
        }
        folder.run(&format!("{PROVE} --chunks 3"), 2);
    }
}

/// Constraint `i` is `x[i+1]·x[i+1] = x[i+2]`, and `x[1]` is public.
fn squares(count: u32) -> Vec<u8> {
    let words =
        |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>();
    let section = |kind, body: Vec<u8>| [words(&[kind, body.len() as u32, 0]), body].concat();
    let counts = words(&[count + 2, 0, 1, 0, count + 2, 0, count]);
    let header = [words(&[32]), Fr::MODULUS.to_bytes_le(), counts].concat();
    let term = |variable| words(&[1, variable, 1, 0, 0, 0, 0, 0, 0, 0]);
    let constraints = (1..=count).flat_map(|x| [x, x, x + 1]).flat_map(term).collect();
    let labels = (0..count + 2).flat_map(|label| words(&[label, 0])).collect();
    let sections = [section(1, header), section(2, constraints), section(3, labels)];
    [b"r1cs".to_vec(), words(&[1, 3]), sections.concat()].concat()
}

#[test]
fn an_unsatisfied_witness_gets_its_gate_and_constraint_and_no_proof() {
    let folder = Folder::with_setup();
    folder.write("circuit", &squares(4));
    folder.run(KEYGEN, 0);
    folder.write("0.wtns", &Witness::from_values(&[2, 4, 16, 255, 65025].map(Fr::from)).to_bytes());
    let reason = folder.run(&format!("{PROVE} --chunks 4"), 1);
    assert!(reason.contains("gate 2") && reason.contains("constraint 2"), "{reason}");
    assert!(!folder.has_proof());

    folder.write("0.wtns", &Witness::from_values(&[2, 4, 16, 256, 65536].map(Fr::from)).to_bytes());
    folder.run(PROVE, 0);
    folder.run(VERIFY, 0);
    assert_eq!(folder.read("public.json"), br#"["2"]"#);
}

#[test]
fn a_damaged_file_is_bad_input() {
    let folder = Folder::with_keys(1024);
    let files = ["srs", "circuit", "0.wtns", "keys/setup", "keys/circuit", "keys/verifying.key"];
    for (index, name) in files.into_iter().enumerate() {
        let good = folder.read(name);
        let overwritten = |at: usize| [&good[..at], &[0xff; 8], &good[at + 8..]].concat();
        let cut_off = [0, 10, good.len() / 2, good.len() - 1].map(|length| good[..length].to_vec());
        let lying = [0, 28, 60, good.len() - 8].map(overwritten);
        for bad in cut_off.into_iter().chain(lying).chain([[&good[..], &[0]].concat()]) {
            folder.write(name, &bad);
            folder.run(if index < 2 { KEYGEN } else { PROVE }, 2);
            assert!(!folder.has_proof());
        }
        folder.write(name, &good);
    }
    folder.run(PROVE, 0);
}

#[test]
fn files_that_do_not_belong_together_are_bad_input() {
    let (folder, other) = (Folder::with_keys(1000), Folder::with_keys(1001));
    for name in ["keys/verifying.key", "0.wtns"] {
        let good = folder.read(name);
        folder.write(name, &other.read(name));
        folder.run(PROVE, 2);
        folder.write(name, &good);
    }
    folder.run("generate --kind random --gates 1025 --out .", 0);
    assert!(folder.run(KEYGEN, 2).contains("use a setup for 2^11"));
}

#[test]
fn several_witnesses_have_one_proof_and_a_false_one_is_named() {
    let folder = Folder::with_setup();
    folder.run("generate --kind random --gates 100 --batches 2 --out .", 0);
    folder.run(KEYGEN, 0);
    let prove = format!("{PROVE} --witness 1.wtns");
    assert!(folder.run(&format!("{prove} --chunks 4 --json"), 0).contains("slice_bytes"));
    folder.run(VERIFY, 0);

    let public: [Vec<String>; 2] = serde_json::from_slice(&folder.read("public.json")).unwrap();
    let [first, second] = public;
    for (statements, status) in [(vec![second, first.clone()], 1), (vec![first], 2)] {
        folder.write("public.json", &serde_json::to_vec(&statements).unwrap());
        folder.run(VERIFY, status);
    }

    let mut wrong = folder.read("1.wtns");
    *wrong.iter_mut().nth_back(31).unwrap() ^= 1;
    folder.write("1.wtns", &wrong);
    let reason = folder.run(&prove, 1);
    assert!(reason.contains("witness 1 (1.wtns)") && reason.contains("`plain`"), "{reason}");
    assert!(
        folder.run(&format!("{PROVE}{}", " --witness 0.wtns".repeat(64)), 2).contains("1 to 64")
    );
}

#[test]
fn inspect_foretells_the_keys_the_proof_and_the_contract() {
    for scheme in ["pst", "powers"] {
        let folder = Folder(Scratch::new());
        let json = |arguments: &str| -> serde_json::Value {
            serde_json::from_str(&folder.run(&format!("{arguments} --json"), 0)).unwrap()
        };
        folder.run("generate --kind random --gates 700 --out .", 0);
        let told = json(&format!("inspect --circuit circuit --scheme {scheme} --witness 0.wtns"));
        assert_eq!(told["layout"], "plain");
        assert_eq!(told["other_layouts"], serde_json::json!([]));
        let setup = format!("setup --insecure-seed 1 --scheme {scheme} --out srs");
        folder.run(&format!("{setup} --gates 2^{}", told["ptau_power"]), 0);
        let (keys, contract) = (json(KEYGEN), json(CONTRACT));
        assert_eq!(told["upload_bytes"], json(PROVE)["slice_bytes"]);
        let blind = json("inspect --circuit circuit");
        assert!(blind["upload_bytes"].as_u64() >= told["upload_bytes"].as_u64());
        assert!(
            blind["cpu_s"].as_f64() >= told["cpu_s"].as_f64() && told["cpu_s"].as_f64() > Some(0.0)
        );
        assert_eq!(told["proof_bytes"], folder.read("proof").len());
        assert_eq!(told["witness_bytes"], folder.read("0.wtns").len());
        for (later, field) in
            [(&keys, "gates"), (&keys, "rows"), (&contract, "gas"), (&contract, "contract_bytes")]
        {
            assert_eq!(told[field].as_u64().unwrap(), later[field], "{field}");
        }
    }
}

#[test]
fn inspect_shows_every_layout_of_a_r1cs_file() {
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    let section = |kind, body: Vec<u8>| [words(&[kind, body.len() as u32, 0]), body].concat();
    let header = [words(&[32]), Fr::MODULUS.to_bytes_le(), words(&[3, 1, 0, 1, 3, 0, 1])].concat();
    let square = [2, 2, 1].map(|wire| words(&[1, wire, 1, 0, 0, 0, 0, 0, 0, 0])).concat();
    let r1cs = [b"r1cs".to_vec(), words(&[1, 2]), section(1, header), section(2, square)].concat();
    let folder = Folder(Scratch::new());
    fs::write(folder.0.path().join("r1cs"), r1cs).unwrap();
    let table = folder.run("inspect --circuit r1cs", 0);
    let layouts = Vec::from_iter(table.lines().next().unwrap().split_whitespace());
    assert_eq!(layouts, ["layout", "plain", "six", "bits", "quintic"], "{table}");
}

#[test]
fn a_contract_is_refused_if_no_transaction_could_verify_a_proof() {
    let folder = Folder::with_keys(16);
    let mut key = VerifyingKey::from_bytes(&folder.read("keys/verifying.key")).unwrap();
    key.public_inputs = 14_000;
    fs::write(folder.0.path().join("keys/verifying.key"), key.to_bytes()).unwrap();
    let reason = folder.run(CONTRACT, 2);
    assert!(
        reason.contains("no transaction could verify") && reason.contains("14000 public inputs")
    );
    assert!(!folder.0.path().join("Verifier.sol").exists());
}

#[test]
fn one_key_proves_any_batch_up_to_its_witnesses_and_the_proof_grows_with_their_logarithm() {
    let folder = Folder(Scratch::new());
    folder.run("setup --gates 2^14 --insecure-seed 1 --scheme powers --out srs", 0);
    folder.run("generate --kind random --gates 100 --batches 3 --out .", 0);
    for _ in 0..2 {
        assert!(
            folder.run(&format!("{KEYGEN} --witnesses 100 --json"), 0).contains("\"slots\":128")
        );
    }
    let prove = |count: usize, flags: &str| {
        let more = String::from_iter((1..count).map(|at| format!(" --witness {}.wtns", at % 3)));
        folder.run(&format!("{PROVE}{more}{flags}"), 0);
        folder.run(VERIFY, 0);
        folder.read("proof")
    };
    let (alone, round) = (prove(1, "").len(), 6 * 32);
    assert_eq!([2, 16, 100].map(|count| (prove(count, "").len() - alone) / round), [1, 4, 7]);
    let foretold = folder.run("inspect --circuit circuit --witnesses 100 --json", 0);
    assert!(foretold.contains(&format!("\"proof_bytes\":{},", alone + 7 * round)), "{foretold}");
    assert!(prove(300, "") == prove(300, " --chunks 4"));

    let mut public: Vec<Vec<String>> = serde_json::from_slice(&folder.read("public.json")).unwrap();
    public.swap(298, 299);
    folder.write("public.json", &serde_json::to_vec(&public).unwrap());
    folder.run(VERIFY, 1);
    folder.run(CONTRACT, 0);
}

#[test]
fn inspect_foretells_what_a_width_saves_and_costs() {
    let folder = Folder(Scratch::new());
    let json = |arguments: &str| -> serde_json::Value {
        serde_json::from_str(&folder.run(&format!("{arguments} --json"), 0)).unwrap()
    };
    folder.run("generate --kind random --gates 100 --out .", 0);
    let widths = json("inspect --circuit circuit --witnesses 16")["widths"].take();
    let figures = |name| [0, 1, 2, 3].map(|at| widths[at][name].as_f64().unwrap());
    assert_eq!(figures("side_by_side"), [1.0, 2.0, 4.0, 8.0]);
    assert!(figures("gas").is_sorted_by(|a, b| a < b) && figures("cpu_s")[1] < figures("cpu_s")[0]);
    let told = json("inspect --circuit circuit --witnesses 16 --width 4");
    assert_eq!((&told["gas"], &told["widths"]), (&widths[2]["gas"], &widths));

    folder.run("setup --gates 2^12 --insecure-seed 1 --scheme powers --out srs", 0);
    let keys = json(&format!("{KEYGEN} --witnesses 16 --width 4"));
    assert_eq!(keys["slots"], 4);
    assert_eq!(4 * keys["rows"].as_u64().unwrap(), 1 << told["ptau_power"].as_u64().unwrap());
    folder.run(&format!("{PROVE}{}", " --witness 0.wtns".repeat(15)), 0);
    folder.run(VERIFY, 0);
    assert_eq!(told["proof_bytes"], folder.read("proof").len());
}

#[test]
fn keygen_keeps_a_key_with_one_slot_and_refuses_more_witnesses_than_the_setup_serves() {
    let folder = Folder(Scratch::new());
    folder.run("setup --gates 2^8 --insecure-seed 1 --scheme powers --out srs", 0);
    folder.run("generate --kind random --gates 100 --out .", 0);
    assert!(folder.run(&format!("{KEYGEN} --witnesses 129"), 2).contains("at most 128 witnesses"));
    let first = folder.run(&format!("{KEYGEN} --json"), 0);
    assert_eq!(folder.run(&format!("{KEYGEN} --witnesses 8 --json"), 0), first);
}
