//! Transfers that are slow, that break, or that the store fails with an error.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use blake3::hash;
use bytes::Bytes;
use futures::future::join_all;
use shardproof_lab::damage::{Changes, Place};
use shardproof_lab::damage::{Lone, Meddler, Meddling, RawStores, make_unreadable};
use shardproof_lab::scratch::Scratch;
use shardproof_store::{Blobs, Error, StoreConfig, copy_key, part_key};

use crate::contents;

/// Three blocks of Garage's.
const LARGE: usize = 3 << 20;
const MIDDLING: usize = 50_000;

/// One Garage behind two proxies, with some other blob in it.
struct Site {
    /// Through the first proxy alone.
    blobs: Blobs,
    proxies: [Meddler; 2],
    config: StoreConfig,
    _garage: Lone,
    dir: Scratch,
}

impl Site {
    async fn start() -> Self {
        let dir = Scratch::new();
        let _garage = Lone::garage(dir.path()).await.unwrap();
        let proxy = async || Meddler::before(&_garage.address).await.unwrap();
        let proxies = [proxy().await, proxy().await];
        let config = Lone::config(dir.path(), "unused", &proxies[0].address);
        let blobs = config.open().await.unwrap().1;
        let site = Self { blobs, proxies, config, _garage, dir };
        site.put("other", MIDDLING).await;
        site
    }

    async fn through_both(&self) -> Blobs {
        let s3 = self.proxies.iter().map(|proxy| format!("http://{}", proxy.address)).collect();
        StoreConfig { s3, ..self.config.clone() }.open().await.unwrap().1
    }

    async fn put(&self, key: &str, length: usize) -> Bytes {
        self.blobs.put(key, contents(key, length)).await.unwrap();
        contents(key, length)
    }

    /// Meddles with the requests that have `words` in their first line, and counts them.
    fn meddle(&self, words: &'static str, how: fn() -> Meddling) -> Arc<AtomicU32> {
        let count = Arc::new(AtomicU32::new(0));
        let seen = count.clone();
        self.proxies[0].meddle(move |request| {
            seen.fetch_add(request.contains(words).into(), Relaxed);
            request.contains(words).then(how)
        });
        count
    }

    /// Delays the first request with each first line, but for probes, and counts them all.
    fn delay_each_first(&self, delay: Duration) -> Arc<Mutex<BTreeMap<String, u32>>> {
        let counts = Arc::new(Mutex::new(BTreeMap::new()));
        let seen = counts.clone();
        self.proxies[0].meddle(move |request| {
            let mut seen = seen.lock().unwrap();
            let count = seen.entry(request.into()).and_modify(|it| *it += 1).or_insert(1);
            (*count == 1 && !request.contains("/probe")).then_some(Meddling::Delay(delay))
        });
        counts
    }

    /// Flips a bit in the file of the block that holds these bytes, as a disk would.
    /// Garage renames other files meanwhile: from `.tmp…` once written, and to `.corrupted`.
    fn spoil_block(&self, part: &[u8]) {
        let is_block = |file: &Path| file.extension().is_none_or(|it| it == "zst");
        let holds = |file: &Path| match fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            read => read.unwrap().windows(64).any(|it| *it == part[..64]),
        };
        let mut blocks = files(&self.dir.path().join("garage/data"));
        blocks.retain(|file| is_block(file) && holds(file));
        let [block] = &blocks[..] else { panic!("they are in {blocks:?}") };
        let mut bytes = fs::read(block).unwrap();
        bytes[1000] ^= 1;
        fs::write(block, bytes).unwrap();
    }
}

fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else { return vec![path.into()] };
    entries.flat_map(|entry| files(&entry.unwrap().path())).collect()
}

#[track_caller]
fn assert_unavailable(read: Result<Bytes, Error>) {
    assert!(matches!(read, Err(Error::Unavailable(_))), "{:?}", read.map(|bytes| bytes.len()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_of_any_kind_that_is_lost_is_sent_again() {
    let site = Site::start().await;
    for blobs in [&site.blobs, &site.through_both().await] {
        let sent = site.delay_each_first(Duration::from_secs(600));
        let bytes = contents("blob", MIDDLING);
        blobs.put("lost/written", bytes.clone()).await.unwrap();
        assert_eq!(blobs.list("lost").await.unwrap(), ["lost/written"]);
        assert_eq!(blobs.size("lost/written").await, Ok(MIDDLING as u64));
        assert!(blobs.get("lost/written", hash(&bytes)).await.unwrap() == bytes);
        blobs.delete("other").await.unwrap();
        assert!(
            sent.lock().unwrap().iter().any(|(request, &n)| request.contains("list-") && n == 2)
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_attempt_that_was_only_slow_undoes_no_later_change() {
    const LATE: Duration = Duration::from_secs(4);
    let site = Site::start().await;
    let (sent, blobs) = (site.delay_each_first(LATE), &site.blobs);
    site.put("new/deleted", 10).await;
    site.proxies[0].meddle(|_| None);
    blobs.delete_prefix("new").await.unwrap();

    site.delay_each_first(LATE);
    blobs.delete("other").await.unwrap();
    site.proxies[0].meddle(|_| None);
    let again = site.put("other", 10).await;

    site.delay_each_first(LATE);
    site.put("replaced", 10).await;
    site.proxies[0].meddle(|_| None);
    let replaced = site.put("replaced", 20).await;

    tokio::time::sleep(LATE).await;
    assert_eq!(Vec::from_iter(sent.lock().unwrap().values().copied()), [2]);
    assert_eq!(blobs.list("").await.unwrap(), ["other", "replaced"]);
    for (key, bytes) in [("other", again), ("replaced", replaced)] {
        assert_eq!(blobs.get(key, hash(&bytes)).await, Ok(bytes));
    }
}

/// Each takes half a minute.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_over_a_slow_link_end_and_are_sent_once() {
    let site = Site::start().await;
    let bytes = site.put("blob/read", LARGE).await;
    let sent = site.meddle("/blob/", || Meddling::Throttle(100_000));
    let (_, read) =
        tokio::join!(site.put("blob/written", LARGE), site.blobs.get("blob/read", hash(&bytes)));
    assert!(read.unwrap() == bytes);
    assert_eq!(sent.load(Relaxed), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trickle_is_given_up_or_read_elsewhere() {
    let site = Site::start().await;
    let bytes = site.put("blob", LARGE).await;
    site.meddle("/blob", || Meddling::Throttle(1000));
    assert_unavailable(site.blobs.get("blob", hash(&bytes)).await);
    let both = site.through_both().await;
    for _either_first in 0..2 {
        assert!(both.get("blob", hash(&bytes)).await.unwrap() == bytes);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_link_that_cuts_every_long_answer_at_the_same_point_damages_nothing() {
    let site = Site::start().await;
    let bytes = site.put("blob", LARGE).await;
    site.meddle("GET", || Meddling::CutAfter(200_000));
    assert!(site.blobs.get("blob", hash(&bytes)).await.unwrap() == bytes);
    let (key, part) = (part_key("blob", 7..999_999), bytes.slice(7..999_999));
    assert!(site.blobs.get(&key, hash(&part)).await.unwrap() == part);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_a_store_that_sheds_large_answers() {
    let site = Site::start().await;
    let bytes = site.put("blob", 4 * MIDDLING).await;
    site.meddle("GET /shardproof/", || Meddling::Shed(20_000));
    assert!(site.blobs.get("blob", hash(&bytes)).await.unwrap() == bytes);
    let (key, part) = (part_key("blob", 7..99_999), bytes.slice(7..99_999));
    assert!(site.blobs.get(&key, hash(&part)).await.unwrap() == part);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_of_a_failing_store_wait_and_share_one_check_of_it() {
    let site = Site::start().await;
    let bytes = site.put("blob", MIDDLING).await;
    let checks = Arc::new(AtomicU32::new(0));
    let (seen, began) = (checks.clone(), Instant::now());
    site.proxies[0].meddle(move |request| {
        seen.fetch_add(request.contains("/other").into(), Relaxed);
        request.starts_with("GET /shardproof/").then_some(Meddling::Answer(500))
    });
    let blobs = site.blobs.fail_fast();
    join_all((0..50).map(|_| blobs.get("blob", hash(&bytes))))
        .await
        .into_iter()
        .for_each(assert_unavailable);
    assert!(u64::from(checks.load(Relaxed)) <= began.elapsed().as_secs());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_header_at_a_granted_url_keeps_a_blob_from_being_read() {
    let (site, bytes) = (Site::start().await, contents("blob", MIDDLING));
    let url =
        site.blobs.presign_put("blob", MIDDLING as u64, Duration::from_secs(600)).await.unwrap();
    for header in ["content-type", "content-language", "cache-control", "content-disposition"] {
        let put = reqwest::Client::new().put(&url).header(header, "é".as_bytes());
        put.body(bytes.clone()).send().await.unwrap().error_for_status().unwrap();
        assert_eq!(site.blobs.size("blob").await, Ok(MIDDLING as u64));
        assert!(site.blobs.get("blob", hash(&bytes)).await.unwrap() == bytes);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bad_block_is_damage_and_writing_the_blob_again_mends_it() {
    let site = &Site::start().await;
    let case = async |(key, length, bad): (&str, usize, usize)| {
        let (bytes, blobs) = (site.put(key, length).await, site.through_both().await);
        site.spoil_block(&bytes[bad..]);
        for blobs in [blobs.clone(), blobs.fail_fast()] {
            assert_eq!(blobs.get(key, hash(&bytes)).await.err(), Some(Error::Damaged(key.into())));
        }
        blobs.ensure(key, bytes.clone()).await.unwrap();
        assert!(blobs.get(key, hash(&bytes)).await.unwrap() == bytes);
    };
    join_all([("small", MIDDLING, 100), ("large", LARGE, 5 << 19)].map(case)).await;
}

#[tokio::test]
async fn a_file_that_gives_errors_is_unreadable_until_it_is_written_again() {
    let dir = Scratch::new();
    let (blobs, bytes) = (Blobs::in_folder(dir.path().into()).unwrap(), contents("blob", MIDDLING));
    for key in ["blob", "other"] {
        blobs.put(key, bytes.clone()).await.unwrap();
    }
    make_unreadable(&dir.path().join("blob")).unwrap();
    let (read, size) = tokio::join!(blobs.get("blob", hash(&bytes)), blobs.size("blob"));
    assert_eq!([read.err(), size.err()], [(); 2].map(|()| Some(Error::Unreadable("blob".into()))));
    blobs.ensure("blob", bytes.clone()).await.unwrap();
    assert!(blobs.get("blob", hash(&bytes)).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_bad_block_takes_one_copy_even_of_two_that_an_earlier_version_wrote() {
    let site = Site::start().await;
    let (bytes, copy) = (site.put("blob", MIDDLING).await, copy_key("blob"));
    let plain = Changes::from([(Place::Blob(copy.clone()), Some(bytes.to_vec()))]);
    RawStores::open(site.config.clone()).unwrap().apply(plain).await.unwrap();
    assert!(site.blobs.get(&copy, hash(&bytes)).await.unwrap() == bytes);

    site.blobs.ensure(&copy, bytes.clone()).await.unwrap();
    site.spoil_block(&bytes[100..]);
    assert!(site.blobs.get_either("blob", hash(&bytes)).await.unwrap() == bytes);
    assert!(site.blobs.fail_fast().get("blob", hash(&bytes)).await.unwrap() == bytes);
}

fn mostly_failing_and_sometimes_busy() -> Meddling {
    static REQUESTS: AtomicU32 = AtomicU32::new(0);
    Meddling::Answer(if REQUESTS.fetch_add(1, Relaxed).is_multiple_of(5) { 503 } else { 500 })
}

/// Each lasts longer than it takes to call a blob unreadable.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_is_busy_or_failing_or_partly_absent_has_no_damage() {
    let case = async |(words, how, has_absent_node): (_, fn() -> Meddling, bool)| {
        let site = Site::start().await;
        let bytes = site.put("blob", MIDDLING).await;
        site.meddle(words, how);
        site.proxies[1].meddle(|_| Some(Meddling::Answer(502)));
        let blobs = if has_absent_node { site.through_both().await } else { site.blobs.clone() };
        let began = Instant::now();
        // Only if every endpoint fails each read itself may the blob be called unreadable.
        let always_fails = words.starts_with("GET") || matches!(how(), Meddling::GiveUp(_));
        while began.elapsed() < Duration::from_secs(25) {
            match blobs.get("blob", hash(&bytes)).await {
                Err(Error::Unreadable(_)) if always_fails => {}
                read => assert_unavailable(read),
            }
        }
    };
    let cases: [(_, fn() -> Meddling, _); _] = [
        ("/blob", || Meddling::Answer(503), false),
        ("/blob", || Meddling::Answer(429), false),
        ("/blob", mostly_failing_and_sometimes_busy, false),
        ("/blob", || Meddling::GiveUp(Duration::from_secs(5)), false),
        ("GET /shardproof/", || Meddling::Answer(500), false),
        ("/blob", || Meddling::Answer(500), true),
    ];
    join_all(cases.map(case)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_is_unreadable_only_if_its_errors_last_and_only_while_they_do() {
    let site = Site::start().await;
    let (passing, lasting) =
        (site.put("passing", MIDDLING).await, site.put("lasting", MIDDLING).await);
    let first = OnceLock::new();
    site.proxies[0].meddle(move |request| {
        let is_early = first.get_or_init(Instant::now).elapsed() < Duration::from_secs(8);
        let fails = request.contains("/lasting") || (is_early && request.contains("/passing"));
        fails.then_some(Meddling::Answer(500))
    });
    let (of_passing, of_lasting) = tokio::join!(
        site.blobs.get("passing", hash(&passing)),
        site.blobs.get("lasting", hash(&lasting))
    );
    assert!(of_passing.unwrap() == passing);
    assert_eq!(of_lasting.err(), Some(Error::Unreadable("lasting".into())));
    assert!(site.blobs.unreadable().iter().eq(["lasting"]));
    site.proxies[0].meddle(|_| None);
    assert!(site.blobs.get("lasting", hash(&lasting)).await.unwrap() == lasting);
    assert!(site.blobs.unreadable().is_empty());
}

/// Reads as a job's task does, until the blob is said to need mending.
async fn finding(blobs: &Blobs, bytes: &[u8]) -> Error {
    let (blobs, began) = (blobs.fail_fast(), Instant::now());
    loop {
        match blobs.get("blob", hash(bytes)).await.map(drop).unwrap_err() {
            finding if finding.needs_mending() => return finding,
            _ => assert!(began.elapsed() < Duration::from_secs(240), "it passes for an outage"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_is_damaged_even_if_every_large_one_is() {
    let site = Site::start().await;
    let bytes = site.put("blob", MIDDLING).await;
    site.put("small", 10).await;
    [&bytes, &contents("other", MIDDLING)].into_iter().for_each(|it| site.spoil_block(&it[100..]));
    assert_eq!(finding(&site.blobs, &bytes).await, Error::Damaged("blob".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_is_unreadable_even_if_each_read_of_it_is_slow_to_fail() {
    let site = Site::start().await;
    let bytes = site.put("blob", MIDDLING).await;
    site.meddle("GET /shardproof/blob", || Meddling::GiveUp(Duration::from_secs(5)));
    assert_eq!(finding(&site.blobs, &bytes).await, Error::Unreadable("blob".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_is_not_lost_if_it_is_only_slow_or_new_blobs_fail_too() {
    let case = async |(words, how): (_, fn() -> Meddling)| {
        let site = Site::start().await;
        let (bytes, blobs) = (site.put("blob", MIDDLING).await, &site.blobs);
        site.meddle(words, how);
        for _until_it_may_be_unreadable in 0..2 {
            assert!(!blobs.get("blob", hash(&bytes)).await.is_err_and(|it| it.is_loss()));
        }
    };
    let cases: [(_, fn() -> Meddling); _] = [
        ("/blob", || Meddling::Delay(Duration::from_secs(17))),
        ("/blob", || Meddling::Answer(504)),
        ("GET /shardproof/", || Meddling::Answer(500)),
    ];
    join_all(cases.map(case)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_versions_copies_are_parted_once_and_then_outlive_a_bad_block() {
    let (site, bytes) = (Site::start().await, contents("blob", MIDDLING));
    let key = &format!("proofs/{}", hash(&bytes));
    let plain = [key.clone(), copy_key(key)].map(|it| (Place::Blob(it), Some(bytes.to_vec())));
    RawStores::open(site.config.clone()).unwrap().apply(Changes::from(plain)).await.unwrap();
    let writes = site.meddle("PUT", || Meddling::Delay(Duration::ZERO));
    for _term in 0..2 {
        site.blobs.invert_copies("proofs").await.unwrap();
    }
    assert_eq!(writes.load(Relaxed), 1);
    site.spoil_block(&bytes[100..]);
    assert!(site.blobs.get_either(key, hash(&bytes)).await.unwrap() == bytes);
}

/// A busy machine only lengthens pauses, so this holds them to their least.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_says_to_slow_down_is_asked_ever_less_often() {
    const REFUSALS: usize = 6;
    let (site, asked) = (Site::start().await, Arc::new(Mutex::new([const { Vec::new() }; 3])));
    let (blob, seen) = (site.put("slow/read", MIDDLING).await, asked.clone());
    site.proxies[0].meddle(move |request| {
        let kind = ["slow/written", "slow/read", "list-type"]
            .iter()
            .position(|it| request.contains(it))?;
        let times = &mut seen.lock().unwrap()[kind];
        times.push(Instant::now());
        (times.len() <= REFUSALS).then_some(Meddling::Answer([503, 429, 503][kind]))
    });
    let write = site.blobs.put("slow/written", blob.clone());
    let (read, list) = (site.blobs.get("slow/read", hash(&blob)), site.blobs.list("slow"));
    tokio::try_join!(write, read, list).unwrap();
    for times in asked.lock().unwrap().iter() {
        assert_eq!(times.len(), REFUSALS + 1);
        for (number, pair) in times.windows(2).enumerate() {
            assert!(pair[1] - pair[0] >= Duration::from_millis(50 << number), "pause {number}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_bytes_that_pass_are_no_damage() {
    let site = Site::start().await;
    let (bytes, reads) = (site.put("blob", 5).await, AtomicU32::new(0));
    let wrong = "HTTP/1.1 200 OK\r\nETag: \"0\"\r\nLast-Modified: Thu, 01 Jan 1970 00:00:00 GMT\r\n\
                 Content-Length: 5\r\nConnection: close\r\n\r\nwrong";
    site.proxies[0].meddle(move |request| {
        let is_wrong = request.contains("/blob") && reads.fetch_add(1, Relaxed) % 3 < 2;
        is_wrong.then(|| Meddling::Say(wrong.into()))
    });
    for blobs in [site.blobs.clone(), site.blobs.allow_missing().fail_fast()] {
        assert_eq!(blobs.get("blob", hash(&bytes)).await.as_ref(), Ok(&bytes));
    }
}

#[tokio::test]
async fn a_large_write_is_given_up_once_a_probe_beside_it_gets_no_answer() {
    let site = Site::start().await;
    site.meddle("HTTP", || Meddling::Delay(Duration::from_secs(600)));
    let error = site.blobs.put("large", contents("large", LARGE)).await.unwrap_err();
    assert!(error.to_string().contains("probe"), "{error}");
}
