//! Power is lost on every Garage node, the moment that a put has returned.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use shardproof_lab::stores::Member;

use crate::{cluster, contents};

#[tokio::test]
async fn a_put_that_returned_survives_a_power_cut_everywhere() {
    let (dir, stores) = cluster().await;
    let disk = dir.path().join("power.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores/power.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&disk).status();
    assert!(built.unwrap().success());

    // Garage keeps a small blob in its database, and a larger one in a file.
    for (key, length) in [("small", 100), ("large", 10_000)] {
        stores.garage.iter().for_each(|node| node.resume(Some(&disk)).unwrap());
        stores.ready().await.unwrap();
        let blobs = stores.config().open().await.unwrap().1;
        blobs.put(key, contents(key, length)).await.unwrap();
        stores.garage.iter().for_each(Member::freeze);
        stores.garage.iter().for_each(lose_power);

        stores.garage.iter().for_each(|node| node.resume(None).unwrap());
        stores.ready().await.unwrap();
        assert_eq!(blobs.get(key).await, Ok(contents(key, length)));
    }
}

fn lose_power(node: &Member) {
    node.kill();
    let database = node.disk().join("meta/db.lmdb/data.mdb");
    let kept = database.with_extension("mdb.synced");
    let file = File::options().write(true).open(database).unwrap();
    file.write_all_at(&fs::read(&kept).unwrap(), 0).unwrap();
    fs::remove_file(kept).unwrap();
}
