//! An etcd that is full, or too old.

use shardproof_lab::damage::Lone;
use shardproof_lab::scratch::Scratch;
use shardproof_store::{Error, Write, check_up};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

#[tokio::test]
async fn an_etcd_that_its_history_has_filled_shrinks_to_its_records() {
    // Batches so small make a compaction last for seconds, as that of a large etcd does.
    let options = ["--quota-backend-bytes=16777216", "--experimental-compaction-batch-limit=10"];
    let dir = Scratch::new();
    let etcd = Lone::etcd_with(dir.path(), &options).await.unwrap();
    let metadata = Lone::config(dir.path(), &etcd.address, &etcd.address).open().await.unwrap().0;
    let term = metadata.lead("a").await.unwrap();
    let records = Vec::from_iter((0..100).map(|n| Write::Put(format!("job/{n}"), vec![1; 5000])));
    while term.commit(records.clone()).await.is_ok() {}
    let size = || dir.path().join("etcd/member/snap/db").metadata().unwrap().len() >> 20;
    assert!(size() >= 15, "it is full at {} MiB", size());

    let term = metadata.lead("a").await.unwrap();
    assert!(size() < 4, "it has {} MiB", size());
    assert_eq!(term.scan("").await.unwrap().len(), 100);
}

/// A proxy that turns 3.5.N into 3.3.N, wherever etcd says so.
async fn aged(member: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (mut asked, mut told) = near.into_split();
            let (mut answers, mut onward) = TcpStream::connect(&member).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut asked, &mut onward).await });
            tokio::spawn(async move {
                let mut piece = [0; 4096];
                while let Ok(length @ 1..) = answers.read(&mut piece).await {
                    let is_version = |it: &[u8]| it == b"3.5." || it == b"3.4.";
                    if let Some(at) = piece[..length].windows(4).position(is_version) {
                        piece[at + 2] = b'3';
                    }
                    told.write_all(&piece[..length]).await.unwrap();
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn the_checkup_names_a_member_that_is_too_old() {
    let dir = Scratch::new();
    let (etcd, garage) =
        tokio::try_join!(Lone::etcd(dir.path()), Lone::garage(dir.path())).unwrap();
    let mut config = Lone::config(dir.path(), &etcd.address, &garage.address);
    config.etcd.push(format!("http://{}", aged(etcd.address.clone()).await));
    let findings = check_up(&config).await.unwrap();
    assert!(findings[0].1.as_ref().unwrap().contains("version 3."));
    let (name, Err(Error::Invalid(why))) = &findings[1] else { panic!("{findings:?}") };
    assert!(name.ends_with(&config.etcd[1]) && why.contains("etcd 3.3."), "{name}: {why}");
}
