//! Damaged blobs are never read, and can be put right.

use std::time::Duration;

use blake3::hash;
use shardproof_store::{Blobs, Error, StoreConfig, part_key};

use crate::{cluster, conformance, contents, eventually, on_seaweedfs, raw};

conformance!(damage_is_named_and_a_put_replaces_it);
on_seaweedfs!(damage_is_named_and_a_put_replaces_it);

async fn damage_is_named_and_a_put_replaces_it(config: StoreConfig) {
    let (blobs, good) = (config.open().await.unwrap().1, contents("good", 10_000));
    let (part, in_part) = (part_key("a/blob", 100..200), good.slice(100..200));
    for bad in [contents("bad", 10_000), good.slice(..150)] {
        blobs.put("a/blob", bad).await.unwrap();
        let damaged = Err(Error::Damaged("a/blob".into()));
        eventually("the damage shows", async || blobs.get("a/blob", hash(&good)).await == damaged)
            .await;
        let reader = config.open().await.unwrap().1;
        eventually("in a part too", async || reader.get(&part, hash(b"other")).await == damaged)
            .await;

        blobs.put("a/blob", good.clone()).await.unwrap();
        for _node in 0..3 {
            assert_eq!(blobs.get("a/blob", hash(&good)).await.as_ref(), Ok(&good));
            assert_eq!(reader.get(&part, hash(&in_part)).await.as_ref(), Ok(&in_part));
        }
        eventually("no node has the damaged copy", async || {
            let reads = futures::future::join_all([(); 3].map(|()| raw(&blobs, "a/blob"))).await;
            reads.iter().all(|read| read.as_ref() == Ok(&good))
        })
        .await;
    }
}

#[tokio::test]
async fn a_url_leads_to_the_mended_copy() {
    let (_dir, stores) = cluster().await;
    let (blobs, good) = (stores.config().open().await.unwrap().1, contents("good", 10_000));
    for bytes in [contents("bad", 10_000), good.clone()] {
        blobs.put("blob", bytes).await.unwrap();
    }
    for node in 0..3 {
        let blobs = stores.config_through(node).open().await.unwrap().1;
        eventually("the URL serves it", async || {
            let Some(url) = blobs.presign_get("blob", Duration::from_secs(60)).await else {
                return false;
            };
            reqwest::get(url).await.unwrap().bytes().await.unwrap() == good
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writers_that_race_to_replace_a_blob_leave_one_of_their_copies() {
    let (_dir, stores) = cluster().await;
    let blobs = stores.config().open().await.unwrap().1;
    let rivals = ["a", "b", "c"].map(|name| contents(name, 10_000));
    for round in 0..20 {
        let key = format!("raced/{round}");
        blobs.put(&key, "old".into()).await.unwrap();
        let puts = rivals.iter().map(|bytes| blobs.put(&key, bytes.clone()));
        futures::future::try_join_all(puts).await.unwrap();
        blobs.get_if(&key, |bytes| rivals.contains(bytes)).await.unwrap();
    }
}

#[tokio::test]
async fn the_cache_takes_no_damaged_copy_and_mends_the_store_from_a_good_one() {
    let (dir, blobs) = (tempfile::tempdir().unwrap(), Blobs::in_memory());
    let (cached, good) = (blobs.through_cache(dir.path(), 25_000).unwrap(), contents("good", 100));
    blobs.put("k/a", "bad".into()).await.unwrap();
    assert_eq!(cached.get("k/a", hash(&good)).await, Err(Error::Damaged("k/a".into())));
    assert_eq!(cached.mend("k/a", hash(&good)).await, Err(Error::Damaged("k/a".into())));
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);

    blobs.put("k/a", good.clone()).await.unwrap();
    cached.get("k/a", hash(&good)).await.unwrap();
    blobs.delete_prefix("k").await.unwrap();
    cached.mend("k/a", hash(&good)).await.unwrap();
    assert_eq!(raw(&blobs, "k/a").await, Ok(good));
}
