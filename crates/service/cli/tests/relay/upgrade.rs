//! A verifier that an earlier version wrote stays deployed.

use std::process::Command;

use crate::rig::{Rig, in_repository};

#[tokio::test]
async fn the_verifier_of_5b42e6e_serves_the_rollup_and_the_registry() {
    serves("5b42e6e").await;
}

#[tokio::test]
async fn so_does_that_of_80150ee() {
    serves("80150ee").await;
}

#[tokio::test]
async fn so_does_that_of_dd873cc() {
    serves("dd873cc").await;
}

#[tokio::test]
async fn so_does_that_of_507f417b() {
    serves("507f417b").await;
}

/// That commit wrote it for the rig's circuit and setup.
const EARLIER: &str = "Rollup.verifier.sol";

async fn serves(commit: &str) {
    let mut rig = Rig::start().await;
    let archive = in_repository(&format!("tests/stored/{commit}.tar.gz"));
    let tar = Command::new("tar")
        .arg("xzof")
        .arg(archive)
        .arg(EARLIER)
        .current_dir(rig.path(""))
        .status();
    assert!(tar.unwrap().success());
    for (batch, steps) in (0..).zip([&[0][..], &[1], &[2, 3]]) {
        rig.submit(batch, steps).await;
    }
    rig.client.wait(2).await.unwrap();
    let flags = format!("--private-key {} --until 3 --max-batches 2", rig.anvil.key(0));

    let rollup = rig.example("rollup/deploy.mjs", &[EARLIER, "public.json"]);
    rig.target = format!("--rollup {rollup}");
    rig.run(0, &flags).await;
    rig.expect(&[0, 1, 3]).await;

    let registry = rig.example("registry.mjs", &[]);
    let verifier = rig.example("verifier.mjs", &[EARLIER]);
    rig.target = format!("--registry {registry} --verifier {verifier}");
    rig.run(0, &flags).await;
    assert_eq!(rig.recorded(&registry).await.len(), 3);
}
