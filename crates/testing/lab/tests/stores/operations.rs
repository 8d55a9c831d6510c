//! The procedures of docs/stores.md.

use std::path::Path;
use std::process::Command;

use shardproof_lab::stores::{Member, Stores};
use shardproof_store::Error;

use crate::load::Load;
use crate::{cluster, etcdctl, eventually, put, record, records};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_disk_does_not_count_until_it_has_caught_up() {
    let (_dir, stores) = cluster().await;
    worst_return(&stores, |member| {
        member.wipe().unwrap();
        member.restart().unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_does_not_count_until_it_has_caught_up() {
    returns_with_an_old_disk(Member::rejoin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_has_to_say_that_a_disk_is_old() {
    returns_with_an_old_disk(Member::restart).await;
}

async fn returns_with_an_old_disk(start: fn(&Member) -> anyhow::Result<()>) {
    let (_dir, stores) = cluster().await;
    let old = |member: &Member| member.disk().with_extension("old");
    for member in machine(&stores, 1) {
        member.kill();
        copy(member.disk(), &old(member));
        member.restart().unwrap();
    }
    stores.ready().await.unwrap();
    worst_return(&stores, |member| {
        member.wipe().unwrap();
        copy(&old(member), member.disk());
        start(member).unwrap();
    })
    .await;
}

/// Of the other two only one may start, so they wait for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_could_not_read_its_log_at_first_does_not_keep_the_cluster_down() {
    let (_dir, stores) = cluster().await;
    stores.etcd.iter().for_each(Member::kill);
    let squatter = std::net::TcpListener::bind(stores.etcd[0].address()).unwrap();
    stores.etcd.iter().for_each(|member| member.restart().unwrap());
    let has_tried = async || stores.etcd[0].process().last_words().contains("unreadable");
    eventually("it fails to read its log", has_tried).await;
    drop(squatter);
    stores.ready().await.unwrap();
}

/// The third member runs, so it votes for whoever asks, and it knows nothing of the second's past.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_makes_no_quorum_with_a_member_that_was_cut_off() {
    let (_dir, stores) = cluster().await;
    let [first, second, third] = &stores.etcd[..] else { panic!("three members") };
    let old = second.disk().with_extension("old");
    stores.etcd.iter().for_each(Member::kill);
    copy(second.disk(), &old);
    [first, second].into_iter().for_each(|member| member.resume(None).unwrap());
    let metadata = stores.config().open().await.unwrap().0;
    let term = metadata.lead("a").await.unwrap();
    term.commit(vec![put("k", "v")]).await.unwrap();
    term.resign().await;

    first.kill();
    second.wipe().unwrap();
    copy(&old, second.disk());
    third.resume(None).unwrap();
    second.restart().unwrap();
    assert!(matches!(metadata.leader().await, Err(Error::Unavailable(_))));
    first.restart().unwrap();
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_machines_go_on_without_the_third_if_vouched_for_or_if_it_is_replaced() {
    let (_dir, stores) = cluster().await;
    let load = Load::start(&stores.config()).await;
    load.progress().await;
    let acknowledged = load.stop().await;
    machine(&stores, 0).for_each(|member| member.wipe().unwrap());
    machine(&stores, 1).for_each(|member| member.resume(None).unwrap());
    eventually("two are a quorum", async || {
        let (metadata, blobs) = stores.config().open().await.unwrap();
        metadata.leader().await.is_ok() && blobs.list("journal").await.is_ok()
    })
    .await;

    (0..2).flat_map(|index| machine(&stores, index)).for_each(|member| member.restart().unwrap());
    stores.ready().await.unwrap();
    acknowledged.check(&stores.config()).await;
}

/// Machines 0 and 1 acknowledge writes that 2 misses. Then 0 is down and 1 has forgotten them, so
/// 1 and 2 would be a quorum that knows nothing.
async fn worst_return(stores: &Stores, forget_and_return: impl Fn(&Member)) {
    machine(stores, 2).for_each(Member::kill);
    let load = Load::start(&stores.config()).await;
    load.progress().await;
    let acknowledged = load.stop().await;
    machine(stores, 0).for_each(Member::kill);
    machine(stores, 1).for_each(forget_and_return);
    machine(stores, 2).for_each(|member| member.restart().unwrap());

    let (metadata, blobs) = stores.config().open().await.unwrap();
    let (leader, size, list) =
        tokio::join!(metadata.leader(), blobs.size("journal/0/000000"), blobs.list("journal"));
    for result in [leader.map(drop), size.map(drop), list.map(drop)] {
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }

    machine(stores, 0).for_each(|member| member.restart().unwrap());
    stores.ready().await.unwrap();
    machine(stores, 0).for_each(Member::kill);
    acknowledged.check(&stores.config()).await;
    stores.garage[2].kill();
    acknowledged.check_blobs(&stores.config_through(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_machine_can_be_replaced_in_turn_under_load() {
    let (_dir, stores) = cluster().await;
    let load = Load::start(&stores.config()).await;
    for index in 0..3 {
        load.progress().await;
        machine(&stores, index).for_each(|member| member.wipe().unwrap());
        load.progress().await;
        machine(&stores, index).for_each(|member| member.restart().unwrap());
        stores.ready().await.unwrap();
    }
    load.stop().await.check(&stores.config()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_fails_no_request() {
    let (_dir, stores) = cluster().await;
    let load = Load::start(&stores.config()).await;
    for member in stores.etcd.iter().chain(&stores.garage) {
        load.progress().await;
        stop(member).await;
        member.restart().unwrap();
        stores.ready().await.unwrap();
    }
    load.stop().await.check(&stores.config()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_restores_a_cluster_that_lost_every_disk() {
    let (dir, stores) = cluster().await;
    let load = Load::start(&stores.config()).await;
    load.progress().await;
    let acknowledged = load.stop().await;
    // A leader that was overlooked, and that the backup remembers as leading.
    let overlooked = stores.config().open().await.unwrap().0.lead("overlooked").await.unwrap();

    let (snapshot, blobs) = (dir.path().join("etcd.snapshot"), dir.path().join("garage.copy"));
    let saved = etcdctl(&stores, &["snapshot", "save", snapshot.to_str().unwrap()]).await;
    assert!(saved.status.success());
    stores.garage[0].rejoin().unwrap();
    stores.ready().await.unwrap();
    stop(&stores.garage[0]).await;
    copy(stores.garage[0].disk(), &blobs);
    overlooked.commit(vec![put("after the backup", "")]).await.unwrap();

    (0..3).flat_map(|index| machine(&stores, index)).for_each(|member| member.wipe().unwrap());
    for (etcd, garage) in stores.etcd.iter().zip(&stores.garage) {
        etcd.restore(&snapshot).unwrap();
        copy(&blobs, garage.disk());
        garage.restart().unwrap();
    }
    stores.ready().await.unwrap();
    assert_eq!(overlooked.commit(vec![put("on a lost past", "")]).await, Err(Error::Deposed));
    acknowledged.check(&stores.config()).await;
    stores.config().open().await.unwrap().1.put("new", vec![1; 10_000].into()).await.unwrap();
}

fn machine(stores: &Stores, index: usize) -> impl Iterator<Item = &Member> {
    [&stores.etcd[index], &stores.garage[index]].into_iter()
}

async fn stop(member: &Member) {
    member.process().terminate();
    eventually("it stops on SIGTERM", async || !member.process().is_running()).await;
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}
