//! The dashboard in headless Chromium. `tests/dashboard/browse.mjs` looks and clicks, and calls for
//! each event that it wants to see.

use std::process::Stdio;
use std::time::{Duration, Instant};

use shardproof_lab::cluster::Role;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::rig::{Rig, TENANT, WORKERS, in_repository, until};

#[tokio::test(flavor = "multi_thread")]
async fn the_dashboard_shows_a_straggler_a_hedge_and_a_lie_and_follows_the_leader() {
    let rig = Rig::start(3, "", None).await;
    let leader = rig.cluster.leader().await.unwrap();
    let follower = rig.cluster.urls().into_iter().find(|url| *url != leader.api).unwrap();
    let mut browser = Command::new("node")
        .arg(in_repository("tests/dashboard/browse.mjs"))
        .args([rig.cluster.dashboard().unwrap(), leader.api.clone(), follower])
        .arg(rig.cluster.tenant(TENANT).unwrap().token)
        .current_dir(rig.folder.path(""))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut cues = BufReader::new(browser.stdout.take().unwrap()).lines();
    let workers = rig.cluster.fleet.workers();
    while let Some(cue) = cues.next_line().await.unwrap() {
        match cue.split_once(' ').unwrap() {
            ("submit", batch) => rig.submit(batch.parse().unwrap()).await,
            ("lie", batch) => {
                let is_convicted = async || !rig.operator.verdicts(0).await.unwrap().is_empty();
                let verdict = until("the verdict", is_convicted);
                alone_until(&rig, "lie:helper", batch.parse().unwrap(), verdict).await;
            }
            ("straggle", first) => {
                let batch = straggle(&rig, first.parse().unwrap()).await.to_string();
                browser.stdin.take().unwrap().write_all(batch.as_bytes()).await.unwrap();
            }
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

/// Proves a batch that a new rogue has to itself at first, so that nobody can take its part away.
async fn alone_until(rig: &Rig, behaviour: &str, batch: u64, played: impl Future<Output = ()>) {
    let fleet = &rig.cluster.fleet;
    fleet.workers().iter().for_each(|worker| worker.process.kill());
    let have_left = async || rig.operator.workers().await.unwrap().iter().all(|it| !it.connected);
    until("an empty fleet", have_left).await;
    fleet.add(vec![Role::Rogue(vec![format!("--behaviour={behaviour}")])]).unwrap();
    rig.submit(batch).await;
    played.await;
    fleet.workers()[..WORKERS].iter().for_each(|worker| worker.process.restart().unwrap());
    let has_ended = async || rig.tenant.client.status(batch).await.unwrap().finished_at.is_some();
    until("the proof", has_ended).await;
}

/// Returns a batch that a worker's silence held up for three times as long as all else took. The
/// dashboard measures a silence against the rest of the job, so a slow machine needs a longer one.
async fn straggle(rig: &Rig, first: u64) -> u64 {
    let mut silence = Duration::from_secs(4);
    for batch in first..first + 5 {
        let is_asked = async || !rig.tenant.client.timeline(batch).await.unwrap().spans.is_empty();
        let played = async {
            until("a request", is_asked).await;
            tokio::time::sleep(silence).await;
        };
        let start = Instant::now();
        alone_until(rig, "wait:86400000", batch, played).await;
        let rest = start.elapsed() - silence;
        if silence > 3 * rest {
            return batch;
        }
        silence = 6 * rest;
    }
    panic!("the machine became twice as slow, five times in a row");
}
