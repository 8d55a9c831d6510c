//! The procedures of docs/stores.md.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use shardproof_lab::stores::{Member, Stores};
use shardproof_store::{Error, Term};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::load::Load;
use crate::{cluster, contents, etcdctl, eventually, put, raw, record, records};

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

/// A member that left the cluster to come back would leave two, and both would be needed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_may_be_lost_while_sound_members_come_back() {
    let (_dir, stores) = cluster().await;
    let metadata = stores.config().open().await.unwrap().0;
    metadata.lead("a").await.unwrap().commit(vec![put("k", "v")]).await.unwrap();
    let members = async || etcdctl(&stores, &["member", "list"]).await.stdout;
    let before = members().await;
    let restart_all = |lost: Option<&Member>| {
        stores.etcd.iter().for_each(Member::kill);
        lost.into_iter().for_each(|member| member.wipe().unwrap());
        stores.etcd.iter().for_each(|member| member.restart().unwrap());
    };
    restart_all(None);
    stores.ready().await.unwrap();
    assert_eq!(String::from_utf8(members().await), String::from_utf8(before));

    restart_all(None);
    eventually("two are a quorum", async || metadata.leader().await.is_ok()).await;
    restart_all(Some(&stores.etcd[2]));
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}

/// Its leader knew how long its log had been, and would never send it the rest again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_with_an_old_disk_catches_up_beside_a_running_leader() {
    let (_dir, stores) = cluster().await;
    let term = stores.config().open().await.unwrap().0.lead("a").await.unwrap();
    for (index, member) in stores.etcd.iter().enumerate() {
        let old = member.disk().with_extension("old");
        member.kill();
        copy(member.disk(), &old);
        member.restart().unwrap();
        stores.ready().await.unwrap();
        term.commit(vec![put("k", &index.to_string())]).await.unwrap();
        stores.ready().await.unwrap();
        member.wipe().unwrap();
        copy(&old, member.disk());
        member.restart().unwrap();
        stores.ready().await.unwrap();
    }
    term.resign().await;
    for index in 0..3 {
        assert_eq!(records(&stores.config_through(index)).await, [record("k", "2")]);
    }
}

/// A cluster that is founded again has the same IDs, and the earlier one's log may be the longer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_of_an_earlier_cluster_does_not_win_after_a_power_cut() {
    let (_dir, stores) = cluster().await;
    let (first, earlier) = (&stores.etcd[0], stores.etcd[0].disk().with_extension("earlier"));
    for member in &stores.etcd {
        member.restart().unwrap();
        stores.ready().await.unwrap();
    }
    first.kill();
    copy(first.disk(), &earlier);
    stores.etcd.iter().for_each(|member| member.wipe().unwrap());
    stores.etcd.iter().for_each(|member| member.found().unwrap());
    stores.ready().await.unwrap();
    let metadata = stores.config().open().await.unwrap().0;
    metadata.lead("a").await.unwrap().commit(vec![put("k", "v")]).await.unwrap();
    stores.ready().await.unwrap();

    stores.etcd.iter().for_each(Member::kill);
    first.wipe().unwrap();
    copy(&earlier, first.disk());
    stores.etcd.iter().for_each(|member| member.restart().unwrap());
    stores.ready().await.unwrap();
    for index in 0..3 {
        assert_eq!(records(&stores.config_through(index)).await, [record("k", "v")]);
    }
}

/// The script finds members' names in the log, which also holds tenants' text.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_in_a_record_does_not_let_an_old_disk_vote() {
    let (_dir, stores) = cluster().await;
    let [first, second, third] = &stores.etcd[..] else { panic!("three members") };
    let metadata = stores.config().open().await.unwrap().0;
    let names = [0, 1, 2].map(|index| format!(r#""name":"member{index}-{}""#, "9".repeat(19)));
    let (term, old) = (metadata.lead("a").await.unwrap(), first.disk().with_extension("old"));
    term.commit(vec![put("k", &names.concat())]).await.unwrap();
    stores.ready().await.unwrap();
    first.kill();
    copy(first.disk(), &old);
    first.restart().unwrap();
    stores.ready().await.unwrap();
    second.kill();
    term.commit(vec![put("k", "v")]).await.unwrap();
    term.resign().await;

    third.kill();
    first.wipe().unwrap();
    copy(&old, first.disk());
    [first, second].into_iter().for_each(|member| member.restart().unwrap());
    assert!(matches!(metadata.leader().await, Err(Error::Unavailable(_))));
    third.restart().unwrap();
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}

/// Damage to the log shows as the script reads it, and damage to the database only once etcd runs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_disk_is_replaced_even_after_a_power_cut() {
    let (_dir, stores) = cluster().await;
    for (member, file) in stores.etcd.iter().zip(["wal/0*.wal", "snap/db"]) {
        assert!(etcdctl(&stores, &["put", "mark", "MARKMARK"]).await.status.success());
        // A member that is told to stop writes its database first.
        stores.ready().await.unwrap();
        stop(member).await;
        stores.etcd.iter().for_each(Member::kill);
        let spoil = format!(r"LC_ALL=C sed -i 's/\x08MARKMARK/\x5eMARKMARK/g' data/member/{file}");
        let spoiled = Command::new("bash").args(["-c", &spoil]).current_dir(member.disk()).status();
        assert!(spoiled.unwrap().success());
        let name = || fs::read(member.disk().join("name")).ok();
        let damaged = name();
        stores.etcd.iter().for_each(|member| member.restart().unwrap());
        eventually("it is replaced", async || {
            // As a service manager does.
            if !member.process().is_running() {
                member.restart().unwrap();
            }
            name() != damaged
        })
        .await;
        stores.ready().await.unwrap();
    }
}

/// It shows its position with a throwaway etcd, which a full disk kills.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_member_shows_its_position_again() {
    let (_dir, stores) = cluster().await;
    stores.etcd.iter().for_each(Member::kill);
    stores.etcd[0].restart().unwrap();
    end_child(&stores.etcd[0], "waiting-").await;
    end_child(&stores.etcd[0], "waiting-").await;
    stores.etcd[1..].iter().for_each(|member| member.restart().unwrap());
    stores.ready().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_dies_while_it_catches_up_starts_again() {
    let (_dir, stores) = cluster().await;
    stores.garage[1].kill();
    stores.garage[0].restart().unwrap();
    end_child(&stores.garage[0], "\0server\0").await;
    stores.garage[1].restart().unwrap();
    stores.ready().await.unwrap();
}

/// On a full disk, that room is all in which a deletion can be recorded.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_nodes_tables_have_room_that_blocks_cannot_take() {
    use std::os::unix::fs::MetadataExt;
    let (_dir, stores) = cluster().await;
    let tables = stores.garage[0].disk().join("meta/db.lmdb/data.mdb");
    // Not every file system can keep any.
    let probe = stores.garage[0].disk().join("probe");
    fs::write(&probe, "").unwrap();
    Command::new("fallocate").args(["--keep-size", "--length=8MiB"]).arg(&probe).status().unwrap();
    let room = fs::metadata(probe).unwrap().blocks() * 512;
    let has_room = |file: fs::Metadata| room == 0 || file.blocks() * 512 >= file.len() + room;
    eventually("room", async || has_room(fs::metadata(&tables).unwrap())).await;
}

/// A stock Garage keeps it for ten minutes, and so needs room for all that is written in that time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deleted_blob_leaves_the_disks_within_five_minutes_and_its_twin_does_not() {
    let (_dir, stores) = cluster().await;
    let (blobs, shared) = (stores.config().open().await.unwrap().1, contents("shared", 90_000));
    // Equal bytes share a block.
    blobs.put("dead/twin", shared.clone()).await.unwrap();
    blobs.put("dead/alone", contents("alone", 100_000)).await.unwrap();
    let blocks = |size: &str| {
        let mut find = Command::new("find");
        find.args(stores.garage.iter().map(|node| node.disk().join("data"))).args(["-size", size]);
        String::from_utf8(find.output().unwrap().stdout).unwrap().lines().count()
    };
    assert!(blocks("100000c") >= 2);
    blobs.delete("dead/twin").await.unwrap();
    blobs.put("twin", shared.clone()).await.unwrap();
    let freed = async {
        while blocks("100000c") > 0 {
            // As the collector does, since a node that is behind may bring a blob back.
            blobs.delete_prefix("dead").await.unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), freed).await.expect("the block is still there");
    assert_eq!(raw(&blobs, "twin").await, Ok(shared));
}

/// Its peers fail to read the one block for a while, as on disks that stall.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_serves_only_once_it_has_every_block_that_a_peer_has() {
    let (_dir, stores) = cluster().await;
    let ([node, peers @ ..], bytes) = (&stores.garage[..], contents("blob", 100_000)) else {
        panic!("three nodes")
    };
    node.wipe().unwrap();
    stores.config().open().await.unwrap().1.put("blob", bytes.clone()).await.unwrap();
    let mut find = Command::new("find");
    find.args(peers.iter().map(|peer| peer.disk().join("data"))).args(["-size", "100000c"]);
    let found = String::from_utf8(find.output().unwrap().stdout).unwrap();
    let blocks = Vec::from_iter(found.lines().map(Path::new));
    assert!(blocks.len() >= 2, "{found}");
    for block in &blocks {
        fs::rename(block, block.with_extension("aside")).unwrap();
        fs::create_dir(block).unwrap();
    }
    node.restart().unwrap();
    let log = || fs::read_to_string(node.process().log()).unwrap();
    eventually("six rounds", async || log().contains("round 6") || log().contains("caught up"))
        .await;
    assert!(!log().contains("caught up"));
    for block in &blocks {
        fs::remove_dir(block).unwrap();
        fs::rename(block.with_extension("aside"), block).unwrap();
    }
    stores.ready().await.unwrap();
    peers.iter().for_each(Member::kill);
    assert_eq!(raw(&stores.config_through(0).open().await.unwrap().1, "blob").await, Ok(bytes));
}

/// A kill can leave it with a block's row, and with neither the block nor the order to fetch it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_fetches_a_block_whose_row_it_has_already() {
    let (_dir, stores) = cluster().await;
    let node = &stores.garage[0];
    node.kill();
    stores.config().open().await.unwrap().1.put("blob", contents("blob", 100_000)).await.unwrap();
    let blocks = |action: &str| {
        let mut find = Command::new("find");
        find.arg(node.disk().join("data")).args(["-size", "100000c", action]);
        find.output().unwrap().stdout
    };
    // An order from the start before may still be queued, but not every time.
    for start in 0..6 {
        node.restart().unwrap();
        stores.ready().await.unwrap();
        node.kill();
        let has_it = !blocks("-print").is_empty();
        assert!(has_it || start > 0, "it has not caught up");
        assert!(has_it, "it does not look for the block");
        blocks("-delete");
    }
}

/// As when the service files are enabled before the founding.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_before_the_founding_costs_neither_syncs_nor_blobs() {
    let (_dir, stores) = cluster().await;
    let unsynced = |node: &Member| node.disk().join("unsynced");
    stores.garage.iter().for_each(|node| node.wipe().unwrap());
    stores.garage.iter().for_each(|node| node.restart().unwrap());
    eventually("they wait", async || stores.garage.iter().all(|it| unsynced(it).exists())).await;
    stores.garage.iter().for_each(Member::kill);
    stores.garage.iter().for_each(|node| node.found().unwrap());
    stores.ready().await.unwrap();
    let (blobs, bytes) = (stores.config().open().await.unwrap().1, contents("blob", 100_000));
    blobs.put("blob", bytes.clone()).await.unwrap();

    for node in &stores.garage {
        node.kill();
        let settings = fs::read_to_string(node.disk().join("garage.toml")).unwrap();
        assert!(settings.contains("data_fsync = true"), "{settings}");
        // Earlier versions left that file.
        fs::write(unsynced(node), "").unwrap();
    }
    stores.garage.iter().for_each(|node| node.resume(None).unwrap());
    stores.ready().await.unwrap();
    assert_eq!(raw(&stores.config().open().await.unwrap().1, "blob").await, Ok(bytes));
}

/// Garage by itself waits half a minute between tries, and would not make so many.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_others_keep_dialling_a_node_that_they_have_lost() {
    let (_dir, stores) = cluster().await;
    stores.garage[2].kill();
    let (host, port) = stores.garage[2].address().split_once(':').unwrap();
    let listener = std::net::TcpListener::bind((host, port.parse::<u16>().unwrap() + 1)).unwrap();
    listener.set_nonblocking(true).unwrap();
    let dials = Cell::new(0);
    let count = async || {
        dials.set(dials.get() + listener.incoming().map_while(Result::ok).count());
        dials.get() >= 24
    };
    eventually("two dozen tries", count).await;
}

/// Waits until the member's script has a child with this in its arguments, and kills that.
async fn end_child(member: &Member, argument: &str) {
    let script = member.process().id().unwrap();
    let read = |path: String| fs::read_to_string(path).unwrap_or_default();
    let is_wanted = |pid: &&str| read(format!("/proc/{pid}/cmdline")).contains(argument);
    let is_script = |pid: &&str| read(format!("/proc/{pid}/cmdline")).starts_with("bash");
    let has_killed = async || {
        let children = read(format!("/proc/{script}/task/{script}/children"));
        let Some(pid) = children.split(' ').filter(|it| !is_script(it)).find(is_wanted) else {
            return false;
        };
        Command::new("bash").args(["-c", "kill -KILL $0", pid]).status().unwrap();
        eventually("it ends", async || !is_wanted(&pid)).await;
        true
    };
    eventually("the script starts it", has_killed).await;
}

/// The third member runs, so it votes for whoever asks, and it knows nothing of the second's past.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_makes_no_quorum_with_a_member_that_was_cut_off() {
    let (_dir, stores) = cluster().await;
    let commit = async |term: Arc<dyn Term>| term.commit(vec![put("k", "v")]).await.unwrap();
    commit_behind_the_third_and_roll_the_second_back(&stores, commit).await;
    stores.etcd[1].restart().unwrap();
    let metadata = stores.config().open().await.unwrap().0;
    assert!(matches!(metadata.leader().await, Err(Error::Unavailable(_))));
    stores.etcd[0].restart().unwrap();
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config()).await, [record("k", "v")]);
}

/// Afterwards only the third runs.
pub async fn commit_behind_the_third_and_roll_the_second_back(
    stores: &Stores,
    commit: impl AsyncFnOnce(Arc<dyn Term>),
) {
    let [first, second, third] = &stores.etcd[..] else { panic!("three members") };
    let old = second.disk().with_extension("old");
    stores.etcd.iter().for_each(Member::kill);
    copy(second.disk(), &old);
    [first, second].into_iter().for_each(|member| member.resume(None).unwrap());
    let metadata = stores.config().open().await.unwrap().0;
    let term = metadata.lead("a").await.unwrap();
    commit(term.clone()).await;
    term.resign().await;

    first.kill();
    second.wipe().unwrap();
    copy(&old, second.disk());
    third.resume(None).unwrap();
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
async fn an_upgrade_of_etcd_keeps_every_member_and_record() {
    let (_dir, mut stores) = cluster().await;
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../.tools/etcd");
    assert!(releases.exists(), "scripts/install/etcd fetches both releases");
    stores.etcd.iter().for_each(|member| member.wipe().unwrap());
    for member in &mut stores.etcd {
        member.use_programs_in(&releases.join("3.4"));
        member.found().unwrap();
    }
    stores.ready().await.unwrap();
    await_cluster_version(&stores, "3.4.0").await;
    let members = etcdctl(&stores, &["member", "list"]).await.stdout;

    let load = Load::start(&stores.config()).await;
    for index in 0..stores.etcd.len() {
        load.progress().await;
        stop(&stores.etcd[index]).await;
        stores.etcd[index].use_programs_in(&releases.join("3.5"));
        stores.etcd[index].restart().unwrap();
        stores.ready().await.unwrap();
    }
    await_cluster_version(&stores, "3.5.0").await;
    load.stop().await.check(&stores.config()).await;
    assert_eq!(etcdctl(&stores, &["member", "list"]).await.stdout, members);
}

async fn await_cluster_version(stores: &Stores, version: &str) {
    let is_agreed = async || {
        let mut stream = TcpStream::connect(stores.etcd[0].address()).await.unwrap();
        stream.write_all(b"GET /version HTTP/1.0\r\n\r\n").await.unwrap();
        let mut said = String::new();
        stream.read_to_string(&mut said).await.unwrap();
        said.contains(&format!(r#""etcdcluster":"{version}""#))
    };
    eventually("the members agree on their version", is_agreed).await;
}

/// It has closed its queue of blocks by the time that the put's next block makes a row.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_told_to_stop_during_a_put_does_not_abort() {
    let (_dir, stores) = cluster().await;
    let (node, bytes) = (&stores.garage[0], contents("blob", 4 << 20));
    let blobs = stores.config_through(0).open().await.unwrap().1;
    let url = blobs.presign_put("blob", 4 << 20, Duration::from_secs(600)).await.unwrap();
    let (host, mut socket) = (node.address(), TcpStream::connect(node.address()).await.unwrap());
    let (path, length) = (url.split_once(host).unwrap().1, bytes.len());
    let head = format!(
        "PUT {path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.write_all(&bytes[..length / 2]).await.unwrap();
    let has_a_block = async || {
        let find =
            Command::new("find").arg(node.disk().join("data")).args(["-size", "1048576c"]).output();
        !find.unwrap().stdout.is_empty()
    };
    eventually("its first block", has_a_block).await;
    node.process().terminate();
    eventually("it takes no more", async || TcpStream::connect(host).await.is_err()).await;
    // Only to let the bug show: the queue's worker ends at about the same time as the listener.
    tokio::time::sleep(Duration::from_millis(500)).await;
    drop(socket.write_all(&bytes[length / 2..]).await);
    drop(socket.read_to_end(&mut Vec::new()).await);
    eventually("it stops", async || !node.process().is_running()).await;
    let log = fs::read_to_string(node.process().log()).unwrap();
    assert!(!log.contains("panicked"), "{log}");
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

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_start_leaves_the_folder_of_the_first_alone() {
    let (_dir, stores) = cluster().await;
    let cases =
        [("etcd-member", &stores.etcd, "waiting"), ("garage-node", &stores.garage, "unsynced")];
    for (script, members, leftover) in cases {
        let leftover = members[0].disk().join(leftover);
        fs::write(&leftover, "").unwrap();
        let addresses = Vec::from_iter(members.iter().map(Member::address)).join(",");
        let mut second = tokio::process::Command::new("timeout");
        second.args(["60", &format!("{}/../../../deploy/{script}", env!("CARGO_MANIFEST_DIR"))]);
        second.arg("start").arg(members[0].disk()).args(["0", &addresses]);
        second.envs(stores.environment()).env("GARAGE_RPC_SECRET", "0".repeat(64));
        assert_eq!(second.status().await.unwrap().code(), Some(1), "{script}");
        assert!(leftover.exists(), "{script}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_our_only_endpoint_never_says_by_itself_that_a_blob_is_absent() {
    let (_dir, stores) = cluster().await;
    stores.garage[0].kill();
    let mut config = stores.config();
    config.open().await.unwrap().1.put("blob", contents("blob", 10)).await.unwrap();
    stores.garage.iter().for_each(Member::kill);
    stores.garage[0].resume(None).unwrap();
    let own_disk = stores.config_through(0).open().await.unwrap().1.allow_missing();
    let is_absent = |read: Result<_, Error>| read.is_err_and(|error| error.is_loss());
    eventually("it serves", async || is_absent(raw(&own_disk, "blob").await)).await;

    config.s3.truncate(1);
    let only = config.open().await.unwrap().1.allow_missing();
    assert!(!is_absent(raw(&only, "blob").await));
    stores.garage[1].resume(None).unwrap();
    eventually("a peer helps", async || raw(&only, "blob").await.is_ok()).await;
}
