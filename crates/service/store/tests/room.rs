//! The reserve with which a full bucket empties itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{Method, StatusCode, Uri};
use bytes::Bytes;
use shardproof_store::{Blobs, Error, Secret, StoreConfig};

const MIB: usize = 1 << 20;
const OVER_QUOTA: (u16, &str) = (403, "QuotaExceeded");

/// An S3 that keeps only sizes. Its limit is exact, whereas Garage's quota lags behind its writes.
struct Bucket {
    sizes: BTreeMap<String, usize>,
    limit: usize,
    longest: usize,
    refusal: (u16, &'static str),
    deletions: usize,
    terms: Vec<Option<Arc<()>>>,
}

async fn serve(
    State(bucket): State<Arc<Mutex<Bucket>>>,
    Query(query): Query<BTreeMap<String, String>>,
    method: Method,
    uri: Uri,
    body: Bytes,
) -> (StatusCode, [(&'static str, &'static str); 1], String) {
    let (mut bucket, key) = (bucket.lock().unwrap(), uri.path().replace("/shardproof/", ""));
    let is_full = bucket.sizes.values().sum::<usize>() + body.len() > bucket.limit;
    let (status, text) = match method {
        Method::PUT if body.len() > bucket.longest => (403, String::new()),
        Method::PUT if is_full || key.ends_with("cursed") => {
            (bucket.refusal.0, format!("<Error><Code>{}</Code></Error>", bucket.refusal.1))
        }
        Method::PUT => {
            bucket.sizes.insert(key, body.len());
            (200, String::new())
        }
        Method::POST => {
            let keys = str::from_utf8(&body).unwrap().split("<Key>").skip(1);
            let deleted = String::from_iter(keys.map(|rest| {
                let key = rest.split_once('<').unwrap().0;
                bucket.sizes.remove(key);
                format!("<Deleted><Key>{key}</Key></Deleted>")
            }));
            bucket.deletions += 1;
            (200, format!("<DeleteResult>{deleted}</DeleteResult>"))
        }
        _ => {
            let found = bucket.sizes.iter().filter(|(key, _)| key.starts_with(&query["prefix"]));
            let date = "<LastModified>2020-01-01T00:00:00Z</LastModified>";
            let found = String::from_iter(found.map(|(key, size)| {
                format!("<Contents><Key>{key}</Key><Size>{size}</Size>{date}</Contents>")
            }));
            (200, format!("<ListBucketResult>{found}</ListBucketResult>"))
        }
    };
    (status.try_into().unwrap(), [("etag", "0")], text)
}

/// A bucket, and the leader of each cell in it.
async fn start(
    mib: usize,
    refusal: (u16, &'static str),
    cells: u32,
) -> (Arc<Mutex<Bucket>>, Vec<Blobs>) {
    let bucket = Bucket {
        sizes: BTreeMap::new(),
        limit: mib * MIB,
        longest: usize::MAX,
        refusal,
        deletions: 0,
        terms: Vec::new(),
    };
    let bucket = Arc::new(Mutex::new(bucket));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = axum::Router::new().fallback(serve).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, routes.with_state(bucket.clone())).into_future());
    let config = StoreConfig {
        etcd: vec![url.clone()],
        s3: vec![url],
        s3_access_key: Some("key".into()),
        s3_secret_key: Some(Secret("secret".into())),
        ..StoreConfig::embedded("unused")
    };
    let mut leaders = Vec::new();
    for cell in 0..cells {
        let blobs = config.of_cell(cell).unwrap().open().await.unwrap().1;
        blobs.keep_reserve(false).await.unwrap();
        bucket.lock().unwrap().terms.push(blobs.right_to_the_reserve());
        leaders.push(blobs);
    }
    (bucket, leaders)
}

/// Writes until that is refused, and returns how many MiB were taken.
async fn fill(blobs: &Blobs, folder: &str) -> usize {
    let mut taken = 0;
    while blobs.put(&format!("{folder}/{taken}"), vec![0; MIB].into()).await.is_ok() {
        taken += 1;
    }
    taken
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect(what);
}

#[tokio::test]
async fn the_tenants_of_cells_that_share_a_bucket_cannot_take_all_its_reserves() {
    for count in 1..=4 {
        let (bucket, cells) = start(16 * count + 2, OVER_QUOTA, count as u32).await;
        // Each cell in turn finds the bucket full, has no live job, and lets in whoever it may.
        for (turn, cell) in cells.iter().cycle().take(2 * count).enumerate() {
            fill(cell, &format!("_uploads/before-{turn}")).await;
            drop(cell.put("_journals/own", vec![0; MIB].into()).await);
            cell.delete("_journals/own").await.unwrap();
            drop(cell.keep_reserve(false).await);
            for other in &cells {
                fill(other, &format!("_uploads/{turn}")).await;
            }
        }
        let mut room = 0;
        for cell in &cells {
            room += fill(cell, "_journals/run").await;
        }
        assert!(room >= 6, "the live jobs of {count} cells have {room} MiB");

        bucket.lock().unwrap().limit = 200 * MIB;
        for cell in &cells {
            cell.keep_reserve(true).await.unwrap();
            cell.put("_uploads/later/0", "slice".into()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_small_reserve_grows_once_there_is_room() {
    let (bucket, cells) = start(15, OVER_QUOTA, 1).await;
    assert_eq!(fill(&cells[0], "_uploads/0").await, 15 - 6);
    bucket.lock().unwrap().limit = 100 * MIB;
    cells[0].keep_reserve(true).await.unwrap();
    assert_eq!(fill(&cells[0], "_uploads/1").await, 100 - 9 - 16);
}

#[tokio::test]
async fn a_full_bucket_is_known_by_what_it_refuses_whatever_it_says() {
    let scene = async |refusal| {
        let (bucket, cells) = start(16, refusal, 1).await;
        let put = async |key| cells[0].put(key, "bytes".into()).await;
        eventually("room for a live job", async || put("_journals/run/0").await.is_ok()).await;
        assert!(matches!(put("_uploads/0/0").await, Err(Error::Full(_))), "{refusal:?}");

        bucket.lock().unwrap().limit = 40 * MIB;
        let admit = async || cells[0].keep_reserve(true).await.and(put("_uploads/0/0").await);
        eventually("room for tenants", async || admit().await.is_ok()).await;
    };
    let refusals = [(507, "Other"), (400, "IncompleteBody"), (403, "Other"), (503, "Other")];
    futures::future::join_all(refusals.map(scene)).await;
}

#[tokio::test]
async fn a_bucket_that_refuses_one_name_is_not_full() {
    let (bucket, cells) = start(20, (403, "AccessDenied"), 1).await;
    cells[0].put("_journals/cursed", "bytes".into()).await.unwrap_err();
    eventually("the trial's end", async || bucket.lock().unwrap().deletions > 0).await;
    assert_eq!(fill(&cells[0], "_uploads/0").await, 20 - 16);
}

#[tokio::test]
async fn a_process_that_holds_no_term_leaves_the_reserve_alone() {
    let (bucket, cells) = start(18, OVER_QUOTA, 1).await;
    bucket.lock().unwrap().terms.clear();
    assert_eq!(fill(&cells[0], "_doctor").await, 18 - 16);
}

#[tokio::test]
async fn a_store_that_takes_no_large_blob_admits_tenants_again_beside_live_jobs() {
    let (bucket, cells) = start(16, OVER_QUOTA, 1).await;
    cells[0].put("_journals/run/0", "entry".into()).await.unwrap();
    bucket.lock().unwrap().longest = 10 * MIB;
    for (mib, is_short) in [(30, true), (40, false)] {
        bucket.lock().unwrap().limit = mib * MIB;
        drop(cells[0].keep_reserve(true).await);
        assert_eq!(cells[0].is_short_of_room(), is_short, "{mib} MiB");
    }
}

#[tokio::test]
async fn a_blob_that_is_too_large_for_s3_is_refused_for_good() {
    let (bucket, leaders) = start(64, (400, "EntityTooLarge"), 1).await;
    let (blobs, size) = (&leaders[0], (5 << 30) + 1);
    // These zeros take no memory until they are read.
    let refusal = blobs.put("keys/large", vec![0; size].into()).await.unwrap_err();
    assert!(matches!(&refusal, Error::Invalid(why) if why.contains("5 GiB")), "{refusal}");
    assert_eq!(blobs.presign_put("keys/large", size as u64, Duration::from_secs(1)).await, None);

    let refusal = blobs.put("keys/cursed", "a store may have a lower limit".into()).await;
    assert!(matches!(refusal, Err(Error::Invalid(_))), "{refusal:?}");
    assert!(!bucket.lock().unwrap().sizes.contains_key("keys/large"));
}
