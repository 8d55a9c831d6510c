//! One cell is restored onto another bucket, while its coordinators run.

use std::fs;
use std::process::Command;

use shardproof_lab::damage::Lone;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::stores::Stores;

use super::Service;
use crate::rig::until;

#[tokio::test(flavor = "multi_thread")]
async fn standbys_follow_a_cell_to_its_new_bucket() {
    let dirs = [Scratch::new(), Scratch::new()];
    let (old, new) =
        tokio::try_join!(Lone::garage(dirs[0].path()), Lone::garage(dirs[1].path())).unwrap();
    let file = dirs[0].path().join("cells.toml");
    let name = |bucket: &Lone| {
        let config = Lone::config(dirs[0].path(), "", &bucket.address);
        let (key, secret) = (config.s3_access_key.unwrap(), config.s3_secret_key.unwrap().0);
        let keys = format!("s3-access-key = {key:?}\ns3-secret-key = {secret:?}");
        fs::write(&file, format!("[1]\ns3 = {:?}\n{keys}", config.s3)).unwrap();
    };
    name(&old);
    let option = format!("--cell-stores={}", file.display());
    let service = Service::start_with(2, 2, |plan| {
        plan.coordinators = 2;
        plan.coordinator_command.push(option.clone());
    })
    .await;
    let run = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
        command.args(words.split(' ')).args(["--dir", "coordinator-0", &option]);
        command.envs(service.cluster.stores.iter().flat_map(Stores::environment));
        let output = command.current_dir(service.folder.path("")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run("backup --out backup");

    let [first, late] = [0, 1].map(|at| &service.cluster.coordinators[at].process);
    late.freeze();
    drop(old);
    name(&new);
    run("restore --cell 1 --replace --accept-loss --from backup");
    service.prove(1).await;
    late.thaw();
    until("its move", async || fs::read_to_string(late.log()).unwrap().contains("has moved")).await;
    first.kill();
    service.prove(1).await;
}
