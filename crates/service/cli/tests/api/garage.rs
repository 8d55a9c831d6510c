//! Where our Garage differs from a stock one.

use std::fs;
use std::time::Duration;

use shardproof_lab::damage::{Lone, Meddler, Meddling};
use shardproof_lab::scratch::Scratch;

use crate::lone::{OnS3, run_on, says};
use crate::service::{SMALL, Shape};

fn as_stock_garage(request: &str) -> Option<Meddling> {
    let words = "Forbidden: Garage does not support anonymous access yet";
    let head = format!("HTTP/1.1 403 Forbidden\r\ncontent-length: {}", words.len());
    let is_unsigned = request.starts_with("GET") && request.contains("/probe-unsigned");
    is_unsigned.then(|| Meddling::Say(format!("{head}\r\n\r\n{words}")))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_service_is_founded_on_a_stock_garage() {
    let dir = Scratch::new();
    let (etcd, garage) =
        tokio::try_join!(Lone::etcd(dir.path()), Lone::garage(dir.path())).unwrap();
    let bucket = Meddler::before(&garage.address).await.unwrap();
    let config = Lone::config(dir.path(), &etcd.address, &bucket.address);
    bucket.meddle(as_stock_garage);
    let refused = run_on(&config, &["found"]).await;
    assert!(String::from_utf8_lossy(&refused.stderr).contains("stock Garage"), "{refused:?}");
    bucket.meddle(|_| None);
    assert!(run_on(&config, &["found"]).await.status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_leads_a_service_that_is_on_one_until_it_is_patched_and_a_backup_still_works() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    site.service.alice.skip(0).await.unwrap();
    site.bucket.meddle(as_stock_garage);
    site.coordinator().process.restart().unwrap();
    says(site.coordinator(), "stock Garage").await;
    let backup = site.service.folder.path("backup");
    let backed_up = run_on(&site.config, &["backup", "--out", backup.to_str().unwrap()]).await;
    assert!(backed_up.status.success(), "{backed_up:?}");
    site.bucket.meddle(|_| None);
    site.service.alice.skip(1).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_put_of_many_blocks_ends_if_the_disk_takes_none() {
    let dir = Scratch::new();
    let (etcd, garage) =
        tokio::try_join!(Lone::etcd(dir.path()), Lone::garage(dir.path())).unwrap();
    let blobs = Lone::config(dir.path(), &etcd.address, &garage.address).open().await.unwrap().1;
    let data = dir.path().join("garage/data");
    fs::remove_dir_all(&data).unwrap();
    fs::write(data, "no folder").unwrap();
    let (body, patience) = (vec![7; 32 << 20], Duration::from_secs(60));
    let url = blobs.presign_put("blob", body.len() as u64, patience).await.unwrap();
    match reqwest::Client::new().put(url).body(body).timeout(patience).send().await {
        Ok(answer) => assert!(answer.status().is_server_error()),
        Err(error) => assert!(!error.is_timeout(), "it never answers"),
    }
}
