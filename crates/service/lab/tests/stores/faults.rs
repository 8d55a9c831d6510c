//! Members of the stores die, freeze and fall behind while they are in use.

use std::time::Duration;

use axum::http::{StatusCode, Uri};
use shardproof_lab::stores::Stores;
use shardproof_store::{Error, StoreConfig};

use crate::load::Load;
use crate::{cluster, contents, put, raw, record, records};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_member_may_freeze_or_die_and_no_request_fails() {
    let (dir, stores) = cluster().await;
    let load = Load::start(&stores.config()).await;
    for (etcd, garage) in stores.etcd.iter().zip(&stores.garage) {
        load.progress().await;
        etcd.freeze();
        garage.freeze();
        load.progress().await;
        etcd.thaw();
        garage.thaw();
        load.progress().await;
        etcd.kill();
        garage.kill();
        load.progress().await;
        etcd.restart().unwrap();
        garage.restart().unwrap();
        stores.ready().await.unwrap();
    }
    let acknowledged = load.stop().await;
    drop(stores);
    let stores = Stores::start(dir.path()).await.unwrap();
    acknowledged.check(&stores.config()).await;
}

#[tokio::test]
async fn without_a_quorum_nothing_is_acknowledged_and_with_one_all_resumes() {
    let (_dir, stores) = cluster().await;
    let (metadata, blobs) = stores.config().open().await.unwrap();
    let term = metadata.lead("a").await.unwrap();
    term.commit(vec![put("k", "before")]).await.unwrap();
    let majority = || stores.etcd[1..].iter().chain(&stores.garage[1..]);
    majority().for_each(|member| member.kill());

    let bytes = contents("blob", 10_000);
    let (commit, check, write, size, list) = tokio::join!(
        term.commit(vec![put("k", "in doubt")]),
        term.commit(Vec::new()),
        blobs.put("a/blob", bytes.clone()),
        blobs.size("a/absent"),
        blobs.list("a"),
    );
    for result in [commit, check, write, size.map(drop), list.map(drop)] {
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
    term.lost().await;

    majority().for_each(|member| member.restart().unwrap());
    let next = metadata.lead("a").await.unwrap();
    next.commit(vec![put("k", "after")]).await.unwrap();
    stores.ready().await.unwrap();
    blobs.put("a/blob", bytes).await.unwrap();
    drop(next);
    assert_eq!(records(&stores.config()).await, [record("k", "after")]);
}

#[tokio::test]
async fn garage_survives_losing_the_files_that_it_never_syncs() {
    let (_dir, stores) = cluster().await;
    let (blobs, bytes) = (stores.config().open().await.unwrap().1, contents("blob", 10_000));
    blobs.put("blob", bytes.clone()).await.unwrap();
    stores.garage.iter().for_each(|node| node.kill());
    for node in &stores.garage {
        for file in ["meta/cluster_layout", "meta/peer_list", "meta/node_key", "data/garage-marker"]
        {
            std::fs::write(node.disk().join(file), "").unwrap();
        }
        node.restart().unwrap();
    }
    stores.ready().await.unwrap();
    assert_eq!(raw(&blobs, "blob").await, Ok(bytes));
}

#[tokio::test]
async fn one_node_that_has_a_blob_outweighs_two_that_lack_it() {
    let (_dir, stores) = cluster().await;
    let (bytes, holder) = (contents("blob", 10_000), stores.config_through(0));
    holder.open().await.unwrap().1.put("a/b/blob", bytes.clone()).await.unwrap();

    let s3 = vec![empty_node().await, empty_node().await, holder.s3[0].clone()];
    let blobs = StoreConfig { s3, ..stores.config() }.open().await.unwrap().1;
    for _ in 0..6 {
        assert_eq!(raw(&blobs, "a/b/blob").await.as_ref(), Ok(&bytes));
        assert_eq!(blobs.list("a").await.unwrap(), ["a/b/blob"]);
        assert_eq!(blobs.folders("a").await.unwrap(), ["b"]);
    }
}

/// Nodes 0 and 1 acknowledged the blob. Now 0 is down, so all hangs on 1.
#[tokio::test]
async fn a_node_that_missed_a_write_is_not_believed_while_the_last_holder_is_silent() {
    let (_dir, stores) = cluster().await;
    let (bytes, mut config) = (contents("blob", 10_000), stores.config());
    stores.garage[2].kill();
    config.open().await.unwrap().1.put("a/b/blob", bytes.clone()).await.unwrap();
    stores.garage[0].kill();
    config.s3[2] = empty_node().await;
    let blobs = config.open().await.unwrap().1;
    let read = async || {
        let key = "a/b/blob";
        tokio::join!(raw(&blobs, key), blobs.size(key), blobs.list("a"), blobs.folders("a"))
    };
    let whole = (Ok(bytes), Ok(10_000), Ok(vec!["a/b/blob".into()]), Ok(vec!["b".into()]));
    assert_eq!(read().await, whole);

    stores.garage[1].freeze();
    let thaw = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        stores.garage[1].thaw();
    };
    assert_eq!(tokio::join!(read(), thaw).0, whole);

    stores.garage[1].kill();
    let (get, size, list, folders) = read().await;
    for result in [get.map(drop), size.map(drop), list.map(drop), folders.map(drop)] {
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
}

#[tokio::test]
async fn a_blob_is_not_confirmed_on_the_word_of_one_node() {
    let (_dir, stores) = cluster().await;
    let (bytes, holder) = (contents("blob", 10_000), stores.config_through(0));
    holder.open().await.unwrap().1.put("a/blob", bytes).await.unwrap();
    let confirm = async |s3| {
        StoreConfig { s3, ..stores.config() }
            .open()
            .await
            .unwrap()
            .1
            .confirm("a/blob", blake3::hash(&contents("blob", 10_000)))
            .await
    };
    assert_eq!(confirm(stores.config().s3).await, Ok(10_000));

    // The two that lack it take no writes, and nor can the holder without them.
    stores.garage[1..].iter().for_each(|node| node.kill());
    let alone = confirm(vec![empty_node().await, empty_node().await, holder.s3[0].clone()]).await;
    assert!(alone.is_err(), "{alone:?}");
}

/// An S3 node that has missed every write.
async fn empty_node() -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = async |uri: Uri| match uri.query() {
        Some(_) => (StatusCode::OK, "<ListBucketResult></ListBucketResult>"),
        None => (StatusCode::NOT_FOUND, ""),
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
}
