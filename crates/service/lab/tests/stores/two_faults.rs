//! Two members of three are away, or have lost their past.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use shardproof_lab::stores::{Member, Stores};
use shardproof_store::{DurableLog, Error, Term, Worth};

use crate::{cluster, contents, etcdctl, eventually, put, raw, record, records};

fn has_said(member: &Member, words: &str) -> bool {
    fs::read_to_string(member.process().log()).unwrap().contains(words)
}

/// Node 0 runs, and lacks "blob". The two that have it are down.
async fn put_behind_the_first(stores: &Stores) {
    stores.garage[0].kill();
    stores.config().open().await.unwrap().1.put("blob", contents("blob", 10)).await.unwrap();
    stores.garage.iter().for_each(Member::kill);
    stores.garage[0].resume(None).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_empty_nodes_deny_no_blob_and_serve_once_a_disk_is_back() {
    two_start_before_their_disks_are_mounted(Member::restart).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_do_two_empty_nodes_that_are_resumed() {
    two_start_before_their_disks_are_mounted(|node| node.resume(None)).await;
}

async fn two_start_before_their_disks_are_mounted(start: fn(&Member) -> anyhow::Result<()>) {
    let (_dir, stores) = cluster().await;
    put_behind_the_first(&stores).await;
    let (holders, aside) = (&stores.garage[1..], |it: &Member| it.disk().with_extension("aside"));
    for node in holders {
        fs::rename(node.disk(), aside(node)).unwrap();
        start(node).unwrap();
    }
    let has_decided = |node| has_said(node, "is empty too") || has_said(node, "caught up");
    eventually("both decide", async || holders.iter().all(has_decided)).await;
    assert!(!holders.iter().any(|node| has_said(node, "caught up")));

    holders[0].wipe().unwrap();
    fs::rename(aside(&holders[0]), holders[0].disk()).unwrap();
    holders[0].restart().unwrap();
    stores.ready().await.unwrap();
    let last = stores.config_through(2).open().await.unwrap().1;
    assert_eq!(raw(&last, "blob").await, Ok(contents("blob", 10)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn or_once_the_operator_gives_both_disks_up() {
    let (_dir, stores) = cluster().await;
    let first = stores.config_through(0).open().await.unwrap().1;
    first.put("blob", contents("blob", 100_000)).await.unwrap();
    eventually("the first has it", async || raw(&first, "blob").await.is_ok()).await;
    stores.garage[0].restart().unwrap();
    stores.ready().await.unwrap();
    stores.garage[1..].iter().for_each(|node| node.wipe().unwrap());
    stores.garage[1].restart().unwrap();
    stores.garage[2].rejoin().unwrap();
    stores.ready().await.unwrap();
    stores.garage[0].kill();
    let blobs = stores.config().open().await.unwrap().1;
    assert_eq!(raw(&blobs, "blob").await, Ok(contents("blob", 100_000)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_catching_up_makes_no_majority_for_our_only_endpoint() {
    let (_dir, stores) = cluster().await;
    put_behind_the_first(&stores).await;
    stores.garage[1].wipe().unwrap();
    stores.garage[1].restart().unwrap();
    let own_disk = stores.config_through(0).open().await.unwrap().1;
    eventually("the two are linked", async || own_disk.put("other", "".into()).await.is_ok()).await;
    let mut config = stores.config();
    config.s3.truncate(1);
    let only = config.open().await.unwrap().1.allow_missing();
    let (read, listed) = tokio::join!(raw(&only, "blob"), only.list(""));
    for answer in [read.map(drop), listed.map(drop)] {
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
    }
    stores.garage[2].restart().unwrap();
    eventually("it is served", async || raw(&only, "blob").await.is_ok()).await;
}

/// These are the steps of docs/stores.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn etcd_is_rebuilt_from_its_last_disk() {
    let (dir, stores) = cluster().await;
    let (metadata, survivor) = (stores.config().open().await.unwrap().0, &stores.etcd[0]);
    let term = metadata.lead("a").await.unwrap();
    term.commit(vec![put("k", "v")]).await.unwrap();
    term.resign().await;
    assert!(etcdctl(&stores, &["get", "any"]).await.status.success(), "the survivor is up to date");
    stores.etcd[1..].iter().for_each(|member| member.wipe().unwrap());
    survivor.process().terminate();
    eventually("it stops", async || !survivor.process().is_running()).await;

    let manual = include_str!("../../../../../docs/stores.md");
    let save = manual.split('`').find(|it| it.ends_with("> SNAPSHOT")).unwrap();
    let save = save.replace("DIR", survivor.disk().to_str().unwrap());
    assert!(
        Command::new("sh").args(["-c", &save]).current_dir(dir.path()).status().unwrap().success()
    );
    let snapshot = dir.path().join("SNAPSHOT");
    fs::rename(survivor.disk(), survivor.disk().with_extension("aside")).unwrap();
    stores.etcd.iter().for_each(|member| member.restore(&snapshot).unwrap());
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}

/// A machine that is rolled back with its memory votes at once on its old disk, as after `resume`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_bucket_shows_a_write_that_one_holder_has_lost_with_its_memory_while_the_other_is_down()
{
    let (_dir, stores) = cluster().await;
    let (metadata, blobs) = stores.config().open().await.unwrap();
    let seal = async |term| {
        DurableLog::open(
            term,
            blobs.clone(),
            |_| Worth::Irreplaceable,
            rand::random(),
            <_>::default(),
        )
        .await
    };
    seal(metadata.lead("first").await.unwrap()).await.unwrap().0.resign().await;
    crate::operations::commit_behind_the_third_and_roll_the_second_back(&stores, async |term| {
        let term = seal(term).await.unwrap().0;
        term.commit(vec![put("k", "v")]).await.unwrap();
        term.mark().await.unwrap();
    })
    .await;
    stores.etcd[1].resume(None).unwrap();
    eventually("two are a quorum", async || metadata.leader().await.is_ok()).await;
    let refusal = seal(metadata.lead("last").await.unwrap()).await.map(drop).unwrap_err();
    assert!(refusal.to_string().contains("older than the bucket"), "{refusal}");
}

/// The second cannot tell this from `an_old_disk_makes_no_quorum_with_a_member_that_was_cut_off`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn a_sound_member_that_restarts_while_another_is_gone_serves_by_itself() {
    let (_dir, stores) = cluster().await;
    let (metadata, second) = (stores.config().open().await.unwrap().0, &stores.etcd[1]);
    stores.etcd[0].kill();
    second.restart().unwrap();
    let log = || fs::read_to_string(second.process().log()).unwrap();
    let keeps_waiting = || log().matches("waiting for both other members").count() > 3;
    eventually("an outcome", async || keeps_waiting() || metadata.leader().await.is_ok()).await;
    assert!(metadata.leader().await.is_ok(), "known issue: it waits for the third or the operator");
}

/// Stands before Garage on a node's PATH, so that its fetch of missing blocks never ends.
const ENDLESS_FETCH: &str = r#"#!/bin/sh
case $* in *'set fetch-missing true') touch "$0.fetching"; exit 1 ;; esac
PATH=${PATH#*:} exec shardproof-garage "$@"
"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn after_a_blackout_the_bucket_serves_while_its_nodes_fetch_what_they_missed() {
    let (_dir, mut stores) = cluster().await;
    put_behind_the_first(&stores).await;
    stores.garage.iter().for_each(Member::kill);
    let program = |node: &Member| node.disk().with_extension("bin").join("shardproof-garage");
    for node in &mut stores.garage {
        let file = program(node);
        fs::create_dir(file.parent().unwrap()).unwrap();
        fs::write(&file, ENDLESS_FETCH).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o755)).unwrap();
        node.use_programs_in(file.parent().unwrap());
        node.restart().unwrap();
    }
    let has_the_tables = |node| program(node).with_extension("fetching").exists();
    eventually("each has the tables", async || stores.garage.iter().all(has_the_tables)).await;
    let serving = stores.garage.iter().filter(|node| TcpStream::connect(node.address()).is_ok());
    assert!(serving.count() >= 2, "known issue: no quorum serves until its blocks are fetched");
}
