//! etcd's disks from before `etcd-member` drew names, beside and among later ones.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use shardproof_lab::process::{Launch, Process};
use shardproof_lab::stores::{Member, Stores};

use crate::operations::copy;
use crate::{cluster, eventually, put, record, records};

/// Founds the cluster again, as earlier versions did. It runs until the result is dropped.
async fn found_without_names(stores: &Stores) -> Vec<Process> {
    found_with_flags(stores, &[]).await
}

async fn found_with_flags(stores: &Stores, more: &[&str]) -> Vec<Process> {
    let peer_url = |member: &Member| {
        let (host, port) = member.address().split_once(':').unwrap();
        format!("http://{host}:{}", port.parse::<u16>().unwrap() + 1)
    };
    let members = || stores.etcd.iter().enumerate();
    let all = Vec::from_iter(members().map(|(at, it)| format!("member{at}={}", peer_url(it))));
    members().for_each(|(_, member)| member.wipe().unwrap());
    let start = |(at, member): (usize, &Member)| {
        let (all, client, peer) = (all.join(","), member.address(), peer_url(member));
        let flags = format!(
            "--name member{at} --initial-cluster {all} --pre-vote --logger zap \
             --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} \
             --listen-client-urls http://{client} --advertise-client-urls http://{client}"
        );
        let launch = Launch::new("etcd", member.disk().with_extension("log"));
        launch
            .args(flags.split(' ').chain(more.iter().copied()))
            .flag("--data-dir", member.disk().join("data"))
            .start()
            .unwrap()
    };
    let running = members().map(start).collect();
    for index in 0..3 {
        let metadata = stores.config_through(index).open().await.unwrap().0;
        eventually("it serves", async || metadata.leader().await.is_ok()).await;
    }
    running
}

async fn commit(stores: &Stores, value: &str) {
    let term = stores.config().open().await.unwrap().0.lead("a").await.unwrap();
    term.commit(vec![put("k", value)]).await.unwrap();
    term.resign().await;
}

async fn start_all(stores: &Stores) {
    stores.etcd.iter().for_each(|member| member.restart().unwrap());
    stores.ready().await.unwrap();
}

/// A copy of the first member's disk, from a cluster with no names that has had 30 elections.
async fn stray_disk(stores: &Stores) -> PathBuf {
    stray_disk_with_flags(stores, &[]).await
}

async fn stray_disk_with_flags(stores: &Stores, more: &[&str]) -> PathBuf {
    let (first, earlier) = (&stores.etcd[0], stores.etcd[0].disk().with_extension("earlier"));
    let running = found_with_flags(stores, more).await;
    let elections = r#"until ask endpoint status | awk -F', ' '$7 < 30 { exit 1 } END { if (!NR) exit 1 }'; do
        ask move-leader "$(ask endpoint status | awk -F', ' '$5 == "false" { print $2; exit }')"
    done"#;
    let endpoints = stores.config().etcd.join(",");
    let script = format!(r#"ask() {{ etcdctl --endpoints {endpoints} "$@"; }}; {elections}; true"#);
    // The limit only turns a hang into a failure.
    let mut bash = tokio::process::Command::new("timeout");
    let held = bash.args(["300", "bash", "-c", &script]).output().await.unwrap();
    assert!(held.status.success(), "no 30 elections: {}", String::from_utf8_lossy(&held.stderr));
    drop(running);
    copy(first.disk(), &earlier);
    earlier
}

fn votes(member: &Member) -> bool {
    let line = fs::read(format!("/proc/{}/cmdline", member.process().id().unwrap()));
    line.unwrap().starts_with(b"etcd")
}

/// How often it has asked the operator whether its disk belongs.
fn doubts(member: &Member) -> usize {
    let log = fs::read(member.disk().with_extension("log")).unwrap();
    String::from_utf8_lossy(&log).matches("cannot tell whether this disk").count()
}

/// Its log is the longest. The present cluster was founded by either version.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_nameless_disk_of_an_earlier_cluster_neither_wins_nor_holds_the_others_up() {
    let (_dir, stores) = cluster().await;
    let (first, earlier) = (&stores.etcd[0], stray_disk(&stores).await);

    for is_upgraded in [true, false] {
        if is_upgraded {
            drop(found_without_names(&stores).await);
            start_all(&stores).await;
        } else {
            stores.etcd.iter().for_each(|member| member.wipe().unwrap());
            stores.etcd.iter().for_each(|member| member.found().unwrap());
        }
        commit(&stores, "v").await;
        stores.ready().await.unwrap();
        stores.etcd.iter().for_each(Member::kill);
        first.wipe().unwrap();
        copy(&earlier, first.disk());
        start_all(&stores).await;
        for index in 0..3 {
            assert_eq!(records(&stores.config_through(index)).await, [record("k", "v")]);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stray_disk_does_not_vote_at_the_first_start_after_the_upgrade() {
    let (_dir, stores) = cluster().await;
    let (first, second, earlier) = (&stores.etcd[0], &stores.etcd[1], stray_disk(&stores).await);
    let running = found_without_names(&stores).await;
    commit(&stores, "v").await;
    drop(running);
    first.wipe().unwrap();
    copy(&earlier, first.disk());

    second.restart().unwrap();
    eventually("it waits", async || second.disk().join("waiting").exists()).await;
    first.restart().unwrap();
    eventually("one goes ahead", async || votes(first) || votes(second)).await;
    assert!(!votes(first), "a disk of an earlier cluster votes");
    stores.etcd[2].restart().unwrap();
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config_through(0)).await, [record("k", "v")]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_that_was_copied_without_the_times_of_its_files() {
    let (_dir, stores) = cluster().await;
    let (first, second) = (&stores.etcd[0], &stores.etcd[1]);
    let earlier = stray_disk_with_flags(&stores, &["--snapshot-count", "5"]).await;
    let running = found_without_names(&stores).await;
    commit(&stores, "v").await;
    drop(running);
    first.wipe().unwrap();
    copy(&earlier, first.disk());
    for file in first.disk().join("data/member/snap").read_dir().unwrap() {
        fs::File::open(file.unwrap().path()).unwrap().set_modified(SystemTime::now()).unwrap();
    }

    second.restart().unwrap();
    eventually("it waits", async || second.disk().join("waiting").exists()).await;
    first.restart().unwrap();
    eventually("it decides", async || votes(first) || votes(second) || doubts(first) > 0).await;
    assert!(!votes(first), "a disk of an earlier cluster votes");

    // Nor does it vote once the third is back. The operator's word then costs no record.
    stores.etcd[2].restart().unwrap();
    eventually("one goes ahead", async || stores.etcd.iter().any(votes)).await;
    let so_far = doubts(first);
    eventually("it looks again", async || votes(first) || doubts(first) > so_far + 2).await;
    assert!(!votes(first), "a disk of an earlier cluster votes");
    first.kill();
    first.rejoin().unwrap();
    stores.ready().await.unwrap();
    for index in 0..3 {
        assert_eq!(records(&stores.config_through(index)).await, [record("k", "v")]);
    }
}

/// Both logs have entries of the same terms and indexes, which Raft takes to be the same entries.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_its_log_kept_beside_members_that_are_yet_to_be_upgraded() {
    let (_dir, stores) = cluster().await;
    let (first, earlier) = (&stores.etcd[0], stores.etcd[0].disk().with_extension("earlier"));
    let running = found_without_names(&stores).await;
    commit(&stores, "earlier").await;
    records(&stores.config_through(0)).await;
    drop(running);
    copy(first.disk(), &earlier);

    let running = found_without_names(&stores).await;
    commit(&stores, "v").await;
    running[0].kill();
    first.wipe().unwrap();
    copy(&earlier, first.disk());
    first.restart().unwrap();
    let metadata = stores.config_through(0).open().await.unwrap().0;
    eventually("it serves", async || metadata.leader().await.is_ok()).await;
    assert_eq!(records(&stores.config_through(0)).await, [record("k", "v")]);
    assert!(!first.disk().join("name").exists(), "it has left the cluster for a moment");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgraded_member_keeps_its_disk() {
    let (_dir, stores) = cluster().await;
    let running = found_without_names(&stores).await;
    commit(&stores, "v").await;
    drop(running);
    for _ in 0..2 {
        stores.etcd.iter().for_each(Member::kill);
        start_all(&stores).await;
    }
    // Only a disk that is replaced, or founded by this version, has that file.
    assert!(stores.etcd.iter().all(|member| !member.disk().join("name").exists()));
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}

/// The only names that the old disk has heard are a tenant's, and they are later than any real one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_in_a_record_does_not_let_a_disk_from_before_the_upgrade_vote() {
    let (_dir, stores) = cluster().await;
    let [first, second, third] = &stores.etcd[..] else { panic!("three members") };
    let names = [0, 1, 2].map(|index| format!(r#""name":"member{index}-{}""#, "9".repeat(19)));
    let (running, old) = (found_without_names(&stores).await, first.disk().with_extension("old"));
    commit(&stores, &names.concat()).await;
    records(&stores.config_through(0)).await;
    drop(running);
    copy(first.disk(), &old);
    start_all(&stores).await;
    second.kill();
    commit(&stores, "v").await;

    third.kill();
    first.wipe().unwrap();
    copy(&old, first.disk());
    second.restart().unwrap();
    eventually("it waits", async || second.disk().join("waiting").exists()).await;
    first.restart().unwrap();
    eventually("one goes ahead", async || votes(first) || votes(second)).await;
    assert!(!votes(first));
    third.restart().unwrap();
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}
