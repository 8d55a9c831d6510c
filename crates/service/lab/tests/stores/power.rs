//! Power is lost on every Garage node, the moment that a put has returned.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use shardproof_lab::stores::{Member, Stores};
use shardproof_store::{Blobs, Error};
use tokio::time::sleep;

use crate::{cluster, contents};

#[tokio::test]
async fn a_put_that_returned_survives_a_power_cut_everywhere() {
    let (dir, stores) = cluster().await;
    let disk = dir.path().join("power.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores/power.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&disk).status();
    assert!(built.unwrap().success());

    // With two nodes, each must keep the blob. Background work may happen to sync it in time,
    // hence the rounds. Garage keeps a small blob in its database, and a larger one in a file.
    stores.garage.iter().for_each(Member::kill);
    let blobs = stores.config().open().await.unwrap().1;
    for (turns, length) in (1..).zip([100, 10_000].repeat(3)) {
        // On a busy machine the slowed disks can outlast Garage's timeout. A put that is refused
        // promises nothing, so such a round does not count. Its keys are not used again, since
        // what it left behind could stand in for a later put that was not synced.
        let mut names = (0..3).map(|again| format!("blob{turns}-{again}"));
        loop {
            let name = names.next().expect("in three rounds running, the store refused a put");
            if round(&stores, &blobs, &disk, &name, turns, length).await == turns as usize {
                break;
            }
        }
    }
}

/// Cuts the power after so many puts, and finds each one that returned. Says how many did.
async fn round(
    stores: &Stores,
    blobs: &Blobs,
    disk: &Path,
    name: &str,
    turns: u64,
    length: usize,
) -> usize {
    let pair = &stores.garage[..2];
    pair.iter().for_each(|node| node.resume(Some(disk)).unwrap());
    blobs.put(&format!("warm-up-{name}"), contents(name, length)).await.unwrap();
    pair.iter().for_each(|node| fs::write(slow(node), "").unwrap());
    // Some commit while another's sync is under way, which must not count for them.
    let put = async |turn| {
        let key = format!("{name}-{turn}");
        sleep(Duration::from_millis(70 * turn)).await;
        match blobs.put(&key, contents(&key, length)).await {
            Err(Error::Unavailable(_)) => None,
            done => Some(done.map(|()| key).unwrap()),
        }
    };
    let kept: Vec<_> = join_all((0..turns).map(put)).await.into_iter().flatten().collect();
    pair.iter().for_each(Member::freeze);
    pair.iter().for_each(lose_power);

    for (index, node) in pair.iter().enumerate() {
        node.resume(None).unwrap();
        let alone = stores.config_through(index).open().await.unwrap().1;
        for key in &kept {
            assert_eq!(crate::raw(&alone, key).await, Ok(contents(key, length)));
        }
        node.kill();
    }
    kept.len()
}

fn slow(node: &Member) -> PathBuf {
    database(node).with_extension("mdb.slow")
}

fn database(node: &Member) -> PathBuf {
    node.disk().join("meta/db.lmdb/data.mdb")
}

fn drop_unsynced_blocks(folder: &Path) {
    const SYNCED: u32 = 0o5000;
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let file = entry.metadata().unwrap();
        if file.is_dir() {
            drop_unsynced_blocks(&entry.path());
        } else if entry.file_name().len() == 64 && file.mode() & SYNCED != SYNCED {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

fn lose_power(node: &Member) {
    node.kill();
    fs::remove_file(slow(node)).unwrap();
    drop_unsynced_blocks(&node.disk().join("data"));
    let synced = fs::read(database(node).with_extension("mdb.synced")).unwrap();
    File::options().write(true).open(database(node)).unwrap().write_all_at(&synced, 0).unwrap();
}
