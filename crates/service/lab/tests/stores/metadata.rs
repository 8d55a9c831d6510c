//! Laws that every metadata store obeys.

use std::time::Duration;

use futures::future::try_join_all;
use shardproof_store::{Error, STORE_COMMIT_BYTES, STORE_WRITES, StoreConfig, Write};
use tokio::time::timeout;

use crate::{conformance, put, record, records};

conformance!(
    commits_outlive_their_term,
    one_leads_at_a_time,
    limits_are_exact,
    scans_are_whole_and_of_one_moment,
    commits_may_overlap_or_be_abandoned,
);

async fn commits_outlive_their_term(config: StoreConfig) {
    let term = config.open().await.unwrap().0.lead("a").await.unwrap();
    let delete = |key: &str| Write::Delete(key.into());
    term.commit(vec![put("a/1", "old"), put("a/2", "gone"), put("a0", ""), put("é", "x")])
        .await
        .unwrap();
    let last_wins = [delete("a/1"), put("a/1", "new"), put("a/3", "x"), delete("a/3")];
    term.commit([&last_wins[..], &[delete("a/2"), delete("absent")]].concat()).await.unwrap();
    term.commit(Vec::new()).await.unwrap();

    assert_eq!(term.scan("a/").await.unwrap(), [record("a/1", "new")]);
    assert_eq!(term.scan("b").await.unwrap(), []);
    drop(term);
    assert_eq!(records(&config).await, [record("a/1", "new"), record("a0", ""), record("é", "x")]);
}

async fn one_leads_at_a_time(config: StoreConfig) {
    let (metadata, _) = config.open().await.unwrap();
    assert_eq!(metadata.leader().await, Ok(None));
    let first = metadata.lead("first one").await.unwrap();
    assert_eq!(metadata.leader().await, Ok(Some("first one".into())));

    let mut candidate = metadata.lead("second");
    assert!(timeout(Duration::from_secs(4), &mut candidate).await.is_err());
    assert!(timeout(Duration::ZERO, first.lost()).await.is_err());
    first.resign().await;
    first.lost().await;
    let second = candidate.await.unwrap();
    assert!(second.epoch() > first.epoch());

    assert_eq!(first.commit(vec![put("late", "")]).await, Err(Error::Deposed));
    assert_eq!(first.commit(Vec::new()).await, Err(Error::Deposed));
    assert_eq!(first.scan("").await, Err(Error::Deposed));
    first.resign().await;
    assert_eq!(metadata.leader().await, Ok(Some("second".into())));
    assert_eq!(second.scan("").await, Ok(Vec::new()));
    second.resign().await;
    assert_eq!(metadata.leader().await, Ok(None));
}

async fn limits_are_exact(config: StoreConfig) {
    let term = config.open().await.unwrap().0.lead("a").await.unwrap();
    let commit = |count: usize, bytes: usize| {
        let mut writes: Vec<_> = (1..count).map(|i| put(&format!("{i:03}"), "")).collect();
        writes.push(Write::Put("big".into(), vec![1; bytes - 3 * count]));
        term.commit(writes)
    };
    assert!(matches!(commit(STORE_WRITES + 1, 1000).await, Err(Error::Invalid(_))));
    assert!(matches!(commit(2, STORE_COMMIT_BYTES + 1).await, Err(Error::Invalid(_))));
    assert_eq!(term.scan("").await, Ok(Vec::new()));
    commit(STORE_WRITES, STORE_COMMIT_BYTES).await.unwrap();
    assert_eq!(term.scan("").await.unwrap().len(), STORE_WRITES);
}

async fn scans_are_whole_and_of_one_moment(config: StoreConfig) {
    let term = config.open().await.unwrap().0.lead("a").await.unwrap();
    let filler: Vec<_> =
        (0..10_000).map(|i| record(&format!("m{i:05}"), &"x".repeat(999))).collect();
    for batch in filler.chunks(STORE_WRITES) {
        let writes = batch.iter().map(|(key, value)| Write::Put(key.clone(), value.clone()));
        term.commit(writes.collect()).await.unwrap();
    }
    let both_ends = |i: u32| term.commit(vec![put("a", &i.to_string()), put("z", &i.to_string())]);
    both_ends(0).await.unwrap();
    let write = async {
        for i in 1.. {
            both_ends(i).await.unwrap();
        }
    };
    let scan = async {
        for _ in 0..5 {
            let found = term.scan("").await.unwrap();
            let [first, middle @ .., last] = &found[..] else { panic!("too few records") };
            assert!(first.1 == last.1 && middle == filler);
        }
    };
    tokio::select! { () = write => {} () = scan => {} }
}

async fn commits_may_overlap_or_be_abandoned(config: StoreConfig) {
    let term = config.open().await.unwrap().0.lead("a").await.unwrap();
    let _ = timeout(Duration::ZERO, term.commit(vec![put("abandoned", "")])).await;
    try_join_all((0..50).map(|i| term.commit(vec![put(&format!("k{i}"), "")]))).await.unwrap();
    assert_eq!(term.scan("k").await.unwrap().len(), 50);
}
