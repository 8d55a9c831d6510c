//! The commands on the files of `tests/gnark/`.

mod common;
#[path = "common/says.rs"]
mod says;
#[path = "common/gnark.rs"]
mod stored;

use std::fs;

use common::Folder;
use serde_json::json;

const PROVE: &str = "prove --keys keys --proof proof --public public.json";

fn with_keys(name: &str, gates: &str) -> Folder {
    let folder = Folder::new();
    stored::unpack(name, folder.0.path());
    folder.run(0, &format!("setup --insecure-seed 1 --scheme powers --gates {gates} --out srs"));
    folder.run(0, &format!("keygen --srs srs --circuit {name}.ccs --out keys"));
    folder
}

impl Folder {
    #[track_caller]
    fn prove(&self, files: &str) -> Vec<u8> {
        self.run(0, &format!("{PROVE} {files}"));
        self.run(0, "verify --key keys/verifying.key --proof proof --public public.json");
        fs::read(self.path("proof")).unwrap()
    }
}

#[test]
fn a_system_with_no_challenge_is_proved_from_its_witness_alone() {
    let folder = with_keys("chain", "2^14");
    let report = folder.run(0, "inspect --circuit chain.ccs --witness chain.solved");
    assert_eq!([&report["sampled"], &report["public_inputs"]], [&json!(true), &json!(1)]);
    assert_eq!(report["other_layouts"].as_array().unwrap().len(), 3);
    let converted = folder.run(0, "convert --circuit chain.ccs --layout quintic --out circuit");
    assert_eq!(converted["gates"], report["other_layouts"][2]["gates"]);

    let alone = folder.prove("--witness chain.solved");
    assert_eq!(alone, folder.prove("--witness chain.solved --program chain.ccs"));
    stored::falsify(&folder.path("chain.solved"), 966, &folder.path("false.solved"));
    assert_eq!(folder.run(1, &format!("{PROVE} --witness false.solved"))["constraint"], 960);

    let mut newer = fs::read(folder.path("chain.ccs")).unwrap();
    newer[16] = 17;
    fs::write(folder.path("newer.ccs"), newer).unwrap();
    folder.says(2, "inspect --circuit newer.ccs", &["it is from gnark 0.17.3"]);
}

#[test]
fn a_signature_is_proved_without_its_challenge() {
    let folder = with_keys("ecdsa", "2^18");
    folder.prove("--witness ecdsa.solved --program ecdsa.ccs");
    folder.says(2, &format!("{PROVE} --witness ecdsa.solved"), &["give it as --program"]);
    folder.says(
        2,
        "convert --circuit ecdsa.ccs --layout plain --out circuit",
        &["only the layout `tables`"],
    );
    stored::falsify(&folder.path("ecdsa.solved"), 1, &folder.path("false.solved"));
    let said = folder.run(1, &format!("{PROVE} --witness false.solved --program ecdsa.ccs"));
    assert!(said["reason"].as_str().unwrap().starts_with("constraint "), "{said}");
}
