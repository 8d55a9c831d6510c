//! Importing halo2 circuits.

mod agreement;
mod chain;
mod circuits;
mod drawn;
mod medley;
mod mutation;
mod proofs;
mod prover;
mod refusals;

use std::process::Command;

#[test]
fn the_server_does_not_link_halo2() {
    let links_halo2 = |package| {
        let tree = ["tree", "--offline", "--locked", "--edges", "normal", "--prefix", "none", "-p"];
        let output = Command::new(env!("CARGO")).args(tree).arg(package).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().lines().any(|line| line.starts_with("halo2"))
    };
    assert!(links_halo2("shardproof-halo2"));
    assert!(!links_halo2("shardproof"));
}
