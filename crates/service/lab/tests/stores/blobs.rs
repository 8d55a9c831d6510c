//! Laws that every blob store obeys, and those of the cache.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use shardproof_lab::damage::{Lone, Meddler, Meddling};
use shardproof_store::{Blobs, Error, StoreConfig, part_key};
use tokio::time::timeout;

use crate::{cluster, conformance, contents, eventually, on_seaweedfs, raw};

conformance!(obeys_the_laws, an_interrupted_repeat_never_harms_a_blob);
on_seaweedfs!(
    obeys_the_laws,
    an_interrupted_repeat_never_harms_a_blob,
    urls_are_safe_to_interrupt,
    urls_grant_one_blob,
    a_long_listing_is_whole
);

async fn an_interrupted_repeat_never_harms_a_blob(config: StoreConfig) {
    let blobs = &config.open().await.unwrap().1;
    let key = |step| format!("repeated/{step:02}");
    for step in 0..40 {
        let (bytes, began) = (contents(&key(step), 10_000), Instant::now());
        blobs.put(&key(step), bytes.clone()).await.unwrap();
        let _ = timeout(began.elapsed() * step / 32, blobs.put(&key(step), bytes)).await;
    }
    for step in 0..40 {
        assert_eq!(raw(blobs, &key(step)).await.map(|bytes| bytes.len()), Ok(10_000));
    }
    assert_eq!(blobs.list("repeated").await.unwrap(), Vec::from_iter((0..40).map(key)));
    assert_eq!(blobs.folders("repeated").await, Ok(Vec::new()));
    eventually("every copy is deleted", async || {
        blobs.delete_prefix("repeated").await.unwrap();
        blobs.list("").await.unwrap().is_empty()
    })
    .await;
}

async fn obeys_the_laws(config: StoreConfig) {
    // Spawned, since the coordinator needs every one of these futures to be `Send`.
    tokio::spawn(laws(config.open().await.unwrap().1)).await.unwrap();
}

#[tokio::test]
async fn memory_obeys_the_laws() {
    laws(Blobs::in_memory()).await;
}

async fn laws(blobs: Blobs) {
    bytes_come_back(&blobs).await;
    absence_is_its_own_error(&blobs).await;
    prefixes_are_folders(&blobs).await;
    writes_survive_deletes_next_door(&blobs).await;
}

async fn a_long_listing_is_whole(config: StoreConfig) {
    let blobs = &config.open().await.unwrap().1;
    let keys: Vec<_> = (0..3100).map(|i| format!("long/{:02}/{i:04}", i / 700)).collect();
    for keys in keys.chunks(50) {
        try_join_all(keys.iter().map(|key| blobs.put(key, contents(key, 1)))).await.unwrap();
    }
    assert!(blobs.list("long").await.unwrap() == keys);
    assert!(blobs.list_after("long", &keys[99]).await.unwrap() == keys[100..]);
}

/// Its four pages together take longer than any one request may.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_may_take_long_if_each_page_comes() {
    let dir = tempfile::tempdir().unwrap();
    let garage = Lone::garage(dir.path()).await.unwrap();
    let slow = Meddler::before(&garage.address).await.unwrap();
    slow.meddle(|it| it.starts_with("GET").then_some(Meddling::Delay(Duration::from_secs(5))));
    a_long_listing_is_whole(Lone::config(dir.path(), "unused", &slow.address)).await;
}

async fn bytes_come_back(blobs: &Blobs) {
    for length in [0, 1, 50_000, (9 << 20) + 1] {
        let key = format!("sized/{length}");
        let bytes = contents(&key, length);
        blobs.put(&key, bytes.clone()).await.unwrap();
        blobs.put(&key, bytes.clone()).await.unwrap();
        assert_eq!(blobs.size(&key).await, Ok(length as u64));
        assert!(blobs.get(&key, blake3::hash(&bytes)).await.unwrap() == bytes);
    }
}

async fn absence_is_its_own_error(blobs: &Blobs) {
    assert!(matches!(raw(blobs, "no/such").await, Err(Error::NotFound(_))));
    assert!(matches!(blobs.size("sized").await, Err(Error::NotFound(_))));
    assert_eq!(blobs.list("no/such").await, Ok(Vec::new()));
    assert_eq!(blobs.folders("no/such").await, Ok(Vec::new()));
    assert_eq!(blobs.delete_prefix("no/such").await, Ok(()));
    assert!(matches!(raw(blobs, "a/../../secret").await, Err(Error::Invalid(_))));
    assert!(matches!(blobs.delete_prefix("/").await, Err(Error::Invalid(_))));
}

async fn prefixes_are_folders(blobs: &Blobs) {
    for key in ["jobs/1/a/x", "jobs/1/a/y", "jobs/10/x", "jobs/note"] {
        blobs.put(key, contents(key, 10)).await.unwrap();
    }
    assert_eq!(blobs.list("jobs/1").await.unwrap(), ["jobs/1/a/x", "jobs/1/a/y"]);
    assert_eq!(blobs.folders("jobs/").await.unwrap(), ["1", "10"]);
    assert_eq!(blobs.list_after("jobs", "jobs/1/a/x").await.unwrap()[..1], ["jobs/1/a/y"]);
    while blobs.folders("jobs").await.unwrap() != ["10"] {
        blobs.delete_prefix("jobs/1/a").await.unwrap();
    }
    assert_eq!(blobs.list("jobs").await.unwrap(), ["jobs/10/x", "jobs/note"]);
}

async fn writes_survive_deletes_next_door(blobs: &Blobs) {
    let churn = |side| async move {
        for i in 0..50 {
            let (folder, key) = (format!("busy/{side}{i}"), format!("busy/{side}{i}/x"));
            blobs.put(&key, contents(&key, 10)).await.unwrap();
            assert_eq!(raw(blobs, &key).await, Ok(contents(&key, 10)));
            blobs.delete_prefix(&folder).await.unwrap();
        }
    };
    tokio::join!(churn('a'), churn('b'), churn('c'));
}

#[tokio::test]
async fn presigned_urls_open_one_blob_and_spread_over_live_nodes() {
    let (dir, stores) = cluster().await;
    let (blobs, ttl) = (stores.config().open().await.unwrap().1, Duration::from_secs(600));
    let (http, bytes) = (reqwest::Client::new(), contents("slice", 100_000));
    let url = blobs.presign_put("slices/0", 100_000, ttl).await.unwrap();
    http.put(url).body(bytes.clone()).send().await.unwrap().error_for_status().unwrap();
    // Two nodes acknowledge a put, and a URL of the third fails until that has it too.
    for node in 0..3 {
        let alone = stores.config_through(node).open().await.unwrap().1;
        eventually("each node has it", async || raw(&alone, "slices/0").await.is_ok()).await;
    }
    let url = blobs.presign_get("slices/0", ttl).await.unwrap();
    assert!(http.get(&url).send().await.unwrap().bytes().await.unwrap() == bytes);
    let other = http.get(url.replace("slices/0", "slices/1")).send().await.unwrap();
    assert_eq!(other.status(), 403);

    let url = blobs.presign_get(&part_key("slices/0", 10..20), ttl).await.unwrap();
    let range = async |range| http.get(&url).header("range", range).send().await.unwrap();
    assert!(range("bytes=10-19").await.bytes().await.unwrap() == bytes[10..20]);
    assert_eq!(range("bytes=10-20").await.status(), 403);
    assert!(http.get(&url).send().await.unwrap().status().is_client_error());

    stores.garage[0].freeze();
    eventually("URLs name just the live nodes", async || {
        let mut named = [false; 3];
        for _ in 0..6 {
            let url = blobs.presign_get("slices/0", ttl).await.unwrap();
            named[stores.garage.iter().position(|node| url.contains(node.address())).unwrap()] =
                true;
        }
        named == [false, true, true]
    })
    .await;

    let folder = StoreConfig::embedded(dir.path()).open().await.unwrap().1;
    assert_eq!(folder.presign_get("slices/0", ttl).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_put_to_a_second_url_never_harms_a_blob() {
    let (_dir, stores) = cluster().await;
    urls_are_safe_to_interrupt(stores.config()).await;
}

async fn urls_are_safe_to_interrupt(config: StoreConfig) {
    let (blobs, http) = (config.open().await.unwrap().1, reqwest::Client::new());
    let key = |step| format!("granted/{step:02}");
    let grant = async |step| {
        let url = blobs.presign_put(&key(step), 10_000, Duration::from_secs(600)).await.unwrap();
        http.put(url).body(contents(&key(step), 10_000))
    };
    for step in 0..80 {
        let (first, second, began) = (grant(step).await, grant(step).await, Instant::now());
        first.send().await.unwrap().error_for_status().unwrap();
        let _ = timeout(began.elapsed() * step / 64, second.send()).await;
    }
    for step in 0..80 {
        assert_eq!(raw(&blobs, &key(step)).await.map(|bytes| bytes.len()), Ok(10_000));
    }
}

/// As when a leader stops in the middle of a write, and the next one takes its upload over.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_that_was_adopted_outlives_the_interruption_of_its_writer() {
    let (_dir, stores) = cluster().await;
    let (blobs, http) = (&stores.config().open().await.unwrap().1, &reqwest::Client::new());
    let race = async |lane: u32| {
        let (mut adopted, mut usual) = (Vec::new(), Duration::from_secs(60));
        for step in 0..40 {
            let key = format!("adopted/{lane}-{step}");
            let bytes = contents(&key, 10_000);
            let digest = blake3::hash(&bytes);
            let url = blobs.presign_put(&key, 10_000, Duration::from_secs(600)).await.unwrap();
            let began = Instant::now();
            // The patience hovers about the time that a write takes.
            match timeout(usual, http.put(url).body(bytes).send()).await {
                Ok(_) => usual = began.elapsed() * 9 / 10,
                Err(_) => usual = usual * 11 / 10,
            }
            adopted
                .extend(blobs.adopt(&key, |it| blake3::hash(it) == digest).await.ok().map(|_| key));
        }
        adopted
    };
    let adopted = join_all((0..8).map(race)).await.concat();
    let mut lost = Vec::new();
    for key in &adopted {
        lost.extend(raw(blobs, key).await.err());
    }
    assert!(!adopted.is_empty() && lost.is_empty(), "of {}: {lost:?}", adopted.len());
}

#[tokio::test]
async fn the_cache_is_bounded_checked_and_kept() {
    let (dir, blobs) = (tempfile::tempdir().unwrap(), Blobs::in_memory());
    let cached = blobs.through_cache(dir.path(), 25_000).unwrap();
    for (key, length) in [("k/a", 10_000), ("k/b", 10_000), ("k/c", 10_000), ("k/huge", 30_000)] {
        blobs.put(key, contents(key, length)).await.unwrap();
    }
    for key in ["k/a", "k/b", "k/a", "k/c", "k/huge"] {
        let bytes = raw(&blobs, key).await.unwrap();
        assert_eq!(cached.get(key, blake3::hash(&bytes)).await, Ok(bytes));
    }
    let files = || fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(files().count(), 2);

    // With the originals gone, only the cache can answer.
    blobs.delete_prefix("k").await.unwrap();
    let reopened = blobs.through_cache(dir.path(), 25_000).unwrap();
    let read = async |key| reopened.get(key, blake3::hash(&contents(key, 10_000))).await;
    assert_eq!(read("k/a").await, Ok(contents("k/a", 10_000)));
    assert!(read("k/b").await.is_err());
    files().for_each(|file| fs::write(file, [0; 10_000]).unwrap());
    assert!(matches!(read("k/a").await, Err(Error::NotFound(_))));
    assert_eq!(files().count(), 1, "the damaged copy is kept");
}

#[tokio::test]
async fn a_granted_url_can_neither_copy_a_blob_nor_make_us_fetch_a_longer_one() {
    let (_dir, stores) = cluster().await;
    urls_grant_one_blob(stores.config()).await;
}

async fn urls_grant_one_blob(config: StoreConfig) {
    let (blobs, http) = (config.open().await.unwrap().1, reqwest::Client::new());
    blobs.put("secret", contents("secret", 100)).await.unwrap();
    let grant =
        async |bytes| blobs.presign_put("granted", bytes, Duration::from_secs(600)).await.unwrap();
    let url = grant(0).await;
    let source = format!("/{}/secret", url.split('/').nth(3).unwrap());
    let copy =
        http.put(&url).header("x-amz-copy-source", source).header("content-length", 0).body("");
    assert!(copy.send().await.unwrap().status().is_client_error());

    let url = grant(11).await;
    assert!(http.put(&url).body(vec![0; 12]).send().await.unwrap().status().is_client_error());
    http.put(&url).body(vec![0; 11]).send().await.unwrap().error_for_status().unwrap();
    assert!(matches!(raw(&blobs.at_most(10), "granted").await, Err(Error::Damaged(_))));
    assert_eq!(raw(&blobs.at_most(11), "granted").await, Ok(vec![0; 11].into()));
}
