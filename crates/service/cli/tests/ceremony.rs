//! A ceremony from its first file to a proof, by the commands alone.

mod common;

use std::fs;

use common::Folder;

fn two_contributions() -> Folder {
    let folder = Folder::new();
    folder.run(0, "ceremony new --gates 1000 --out 0");
    folder.run(0, "ceremony contribute 0 --name ann --out 1");
    folder.run(0, "ceremony contribute 1 --name bob --entropy dice --out 2");
    folder
}

#[test]
fn its_setup_proves_circuits_up_to_its_size_and_is_not_marked_insecure() {
    let folder = two_contributions();
    let finished = folder.run(0, "ceremony finish 2 --out srs");
    let ann = finished["contributions"][0]["hash"].as_str().unwrap();
    assert_eq!(
        folder.run(0, &format!("ceremony verify 0 1 2 --srs srs --includes {ann}")),
        finished
    );

    for (kind, gates) in [("rollup", 1024), ("bits", 300), ("random", 5)] {
        folder.run(0, &format!("generate --kind {kind} --gates {gates} --batches 2 --out {kind}"));
        folder.run(0, &format!("keygen --srs srs --circuit {kind}/circuit --out keys"));
        let files = "--proof proof --public public";
        folder.run(0, &format!("prove --keys keys --witness {kind}/1.wtns --chunks 4 {files}"));
        let verdict = folder.run(0, &format!("verify --key keys/verifying.key {files}"));
        assert_eq!(verdict["insecure"], false);
        fs::remove_dir_all(folder.path("keys")).unwrap();
    }
}

#[test]
fn nothing_is_built_on_a_corrupted_contribution_and_it_is_named() {
    let folder = two_contributions();
    let mut bytes = fs::read(folder.path("2")).unwrap();
    bytes[5000] ^= 1;
    fs::write(folder.path("2"), &bytes).unwrap();
    for command in ["verify 1 2", "contribute 2 --name cyd --out next", "finish 2 --out next"] {
        let named = &folder.run(1, &format!("ceremony {command}"))["contribution"];
        assert_eq!((&named["number"], &named["name"]), (&2.into(), &"bob".into()));
        assert!(!folder.path("next").exists());
    }
    fs::write(folder.path("2"), &bytes[..5000]).unwrap();
    folder.run(2, "ceremony verify 2");
}

#[test]
fn a_fork_another_setup_and_an_overwrite_are_refused() {
    let folder = two_contributions();
    let fork = folder.run(0, "ceremony contribute 1 --name bob --entropy dice --out fork");
    let hash = fork["contributions"][1]["hash"].as_str().unwrap();
    folder.run(1, &format!("ceremony verify 2 --includes {hash}"));
    folder.run(1, "ceremony verify 2 fork");
    folder.run(0, "ceremony finish fork --out srs");
    folder.run(1, "ceremony verify 2 --srs srs");
    folder.run(1, "ceremony finish 0 --out known");
    folder.run(2, "ceremony contribute 2 --name cyd --out 2");
    folder.run(0, "ceremony verify 2");
}
