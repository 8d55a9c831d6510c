//! A verifier that an earlier version wrote stays deployed.

use std::fs;
use std::process::Command;

use crate::rig::Rig;

#[tokio::test]
async fn an_earlier_verifier_serves_the_rollup_and_the_registry() {
    let Some(earlier) = std::env::var_os("SHARDPROOF_EARLIER").filter(|it| !it.is_empty()) else {
        return eprintln!("SKIPPED: SHARDPROOF_EARLIER names no earlier binary");
    };
    let mut rig = Rig::start().await;
    let key = rig.client.verifying_key(rig.circuit).await.unwrap();
    fs::write(rig.path("verifying.key"), key.to_bytes()).unwrap();
    let arguments = ["contract", "--key", "verifying.key", "--out", "Earlier.sol"];
    let written = Command::new(earlier).args(arguments).current_dir(rig.path("")).output().unwrap();
    assert!(written.status.success(), "{written:?}");
    for (batch, steps) in (0..).zip([&[0][..], &[1], &[2, 3]]) {
        rig.submit(batch, steps).await;
    }
    rig.client.wait(2).await.unwrap();
    let flags = format!("--private-key {} --until 3 --max-batches 2", rig.anvil.key(0));

    let rollup = rig.example("rollup/deploy.mjs", &["Earlier.sol", "public.json"]);
    rig.target = format!("--rollup {rollup}");
    rig.run(0, &flags).await;
    rig.expect(&[0, 1, 3]).await;

    let registry = rig.example("registry.mjs", &[]);
    let verifier = rig.example("verifier.mjs", &["Earlier.sol"]);
    rig.target = format!("--registry {registry} --verifier {verifier}");
    rig.run(0, &flags).await;
    assert_eq!(rig.recorded(&registry).await.len(), 3);
}
