//! The dashboard in headless Chromium. `tests/dashboard/browse.mjs` looks and clicks, and calls for
//! each event that it wants to see.

use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::rig::{Rig, TENANT, in_repository};

#[tokio::test(flavor = "multi_thread")]
async fn the_dashboard_shows_a_straggler_a_hedge_and_a_lie_and_follows_the_leader() {
    let rig = Rig::start(3, "", Some("straggler@1,cheater@2")).await;
    let leader = rig.cluster.leader().await.unwrap();
    let follower = rig.cluster.urls().into_iter().find(|url| *url != leader.api).unwrap();
    let mut browser = Command::new("node")
        .arg(in_repository("tests/dashboard/browse.mjs"))
        .args([rig.cluster.dashboard().unwrap(), leader.api.clone(), follower])
        .arg(rig.cluster.tenant(TENANT).unwrap().token)
        .current_dir(rig.folder.path(""))
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut cues = BufReader::new(browser.stdout.take().unwrap()).lines();
    let workers = rig.cluster.fleet.workers();
    while let Some(cue) = cues.next_line().await.unwrap() {
        match cue.split_once(' ').unwrap() {
            ("submit", batch) => rig.submit(batch.parse().unwrap()).await,
            ("freeze", "workers") => workers.iter().for_each(|worker| worker.process.freeze()),
            ("thaw", "workers") => workers.iter().for_each(|worker| worker.process.thaw()),
            ("kill", "leader") => leader.process.kill(),
            _ => panic!("the browser says: {cue}"),
        }
    }
    assert!(browser.wait().await.unwrap().success(), "the browser's complaint is above");
    let shown = rig.folder.run(0, "evidence verify verdict-0.evidence");
    assert_eq!(shown["worker"], rig.operator.verdicts(0).await.unwrap()[0].worker.to_string());
}
