//! Power is lost on every Garage node, the moment that a put has returned.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use shardproof_lab::stores::Member;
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
    let (pair, blobs) = (&stores.garage[..2], stores.config().open().await.unwrap().1);
    for (round, length) in [100, 10_000].repeat(3).into_iter().enumerate() {
        let key = &format!("blob{round}");
        pair.iter().for_each(|node| node.resume(Some(&disk)).unwrap());
        blobs.put(&format!("warm-up{round}"), contents(key, length)).await.unwrap();
        pair.iter().for_each(|node| fs::write(slow(node), "").unwrap());
        // Some commit while another's sync is under way, which must not count for them.
        let keys: Vec<_> = (0..=round as u64).map(|turn| (turn, format!("{key}-{turn}"))).collect();
        let put = async |(turn, key): &(u64, String)| {
            sleep(Duration::from_millis(70 * turn)).await;
            blobs.put(key, contents(key, length)).await.unwrap();
        };
        join_all(keys.iter().map(put)).await;
        pair.iter().for_each(Member::freeze);
        pair.iter().for_each(lose_power);

        for (index, node) in pair.iter().enumerate() {
            node.resume(None).unwrap();
            let alone = stores.config_through(index).open().await.unwrap().1;
            for (_, key) in &keys {
                assert_eq!(crate::raw(&alone, key).await, Ok(contents(key, length)));
            }
            node.kill();
        }
    }
}

fn slow(node: &Member) -> PathBuf {
    database(node).with_extension("mdb.slow")
}

fn database(node: &Member) -> PathBuf {
    node.disk().join("meta/db.lmdb/data.mdb")
}

fn lose_power(node: &Member) {
    node.kill();
    fs::remove_file(slow(node)).unwrap();
    let synced = fs::read(database(node).with_extension("mdb.synced")).unwrap();
    File::options().write(true).open(database(node)).unwrap().write_all_at(&synced, 0).unwrap();
}
