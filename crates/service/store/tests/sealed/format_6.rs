//! Stores and backups that were written in format 6.

use std::time::Duration;

use shardproof_store::{Deployment, Envelope, Restoring, Snapshot, Write};

use crate::rig::{Stores, put, worth};

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_the_upgrade_is_of_the_same_history_after_a_restore() {
    let [old, stores] = [1, 9].map(|number| Stores::in_format_6(number, "job/0", "old"));
    let (backup, stores) = (Snapshot::if_format_6(&*old.await.raw).await.unwrap(), stores.await);
    stores.commit(vec![put("job/0", "new")]).await;
    for history in ["restored", "restored again"] {
        let mut restoring = stores.look().await.unwrap();
        restoring.fence(Duration::ZERO).await.unwrap();
        restoring.finish(vec![put("history", history)]).await.unwrap();

        let (raw, blobs) = (stores.raw.clone(), stores.blobs.clone());
        let from = Restoring::look(raw, blobs, worth, backup.clone(), <_>::default(), 1).await;
        assert_eq!(from.unwrap().records()["job/0"], b"new");
    }
}

#[tokio::test]
async fn two_upgraded_copies_of_a_deployment_are_told_apart_by_their_histories() {
    let mut terms = Vec::new();
    for (history, number) in [("production", 1), ("rehearsal", 1 << 50)] {
        let stores = Stores::in_format_6(number, "history", history).await;
        terms.push((stores.open().await.unwrap().0, stores));
    }
    terms[0].0.hear(&terms[1].0.token(&[1; 32]), &[1; 32]).await.unwrap();
}

/// Both copies are damaged, gone or old. Only the latest value can be put back afterwards.
#[tokio::test(start_paused = true)]
async fn a_store_of_format_6_that_has_lost_a_record_is_taken_over() {
    const KEYS: [&str; 2] = ["verdict/0", "copy/verdict/0"];
    let seal = |key: &str, value: &str| {
        let deployment = Deployment([7; 16]);
        put(key, Envelope { version: 6, deployment, value: value.as_bytes() }.seal(key))
    };
    let blows = [KEYS.map(|key| put(key, "")), KEYS.map(|key| Write::Delete(key.into()))];
    for blow in blows.into_iter().chain([KEYS.map(|key| seal(key, "old"))]) {
        let stores = Stores::in_format_6(1, KEYS[0], "value").await;
        let backup = Snapshot::if_format_6(&*stores.raw).await.unwrap();
        stores.raw.commit(blow.into()).await.unwrap();
        assert_eq!(stores.records().await, [(KEYS[0].into(), Vec::new())].into());

        assert_eq!(stores.look().await.unwrap().losses(), ["the latest value of verdict/0"]);
        let (raw, blobs) = (stores.raw.clone(), stores.blobs.clone());
        let from = Restoring::look(raw, blobs, worth, backup, <_>::default(), 1).await.unwrap();
        assert!(from.losses().is_empty() && from.records()[KEYS[0]] == b"value");
        let other = Stores::in_format_6(1, KEYS[0], "unproven").await;
        let backup = Snapshot::if_format_6(&*other.raw).await.unwrap();
        let (raw, blobs) = (stores.raw.clone(), stores.blobs.clone());
        let from = Restoring::look(raw, blobs, worth, backup, <_>::default(), 1).await.unwrap();
        assert!(from.losses().len() == 1 && from.records()[KEYS[0]] == b"unproven");
        for (value, believed) in [("old", ""), ("value", "value")] {
            stores.raw.commit(vec![seal(KEYS[0], value)]).await.unwrap();
            assert_eq!(stores.records().await, [(KEYS[0].into(), believed.into())].into());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backups_earlier_job_does_not_take_the_place_of_one_that_format_6_had_lost() {
    let [earlier, stores] =
        ["cancelled", "published"].map(|it| Stores::in_format_6(1, "job/0", it));
    let (backup, stores) =
        (Snapshot::if_format_6(&*earlier.await.raw).await.unwrap(), stores.await);
    stores.raw.commit(vec![put("job/0", ""), put("copy/job/0", "")]).await.unwrap();
    assert_eq!(stores.records().await, [("job/0".into(), Vec::new())].into());

    let (raw, blobs) = (stores.raw.clone(), stores.blobs.clone());
    let from = Restoring::look(raw, blobs, worth, backup, <_>::default(), 1).await.unwrap();
    assert_eq!(from.losses(), ["the latest value of job/0"]);
    assert!(!from.records().contains_key("job/0"));
}

/// The other one is written again after the upgrade, so the sum over both can never hold.
#[tokio::test(start_paused = true)]
async fn a_backup_mends_one_of_two_records_that_format_6_had_lost_with_no_loss() {
    let records = [("verdict/0", "value"), ("receipt-count", "1")];
    let stores = Stores::all_in_format_6(1, &records).await;
    let backup = Snapshot::if_format_6(&*stores.raw).await.unwrap();
    let blows = records.map(|(key, _)| [put(key, ""), put(&format!("copy/{key}"), "")]);
    stores.raw.commit(blows.into_iter().flatten().collect()).await.unwrap();
    let look = async || {
        let (raw, blobs) = (stores.raw.clone(), stores.blobs.clone());
        Restoring::look(raw, blobs, worth, backup.clone(), <_>::default(), 1).await.unwrap()
    };
    assert_eq!(stores.records().await["verdict/0"], b"");
    assert!(look().await.losses().is_empty());

    stores.commit(vec![put("receipt-count", "2")]).await;
    let restoring = look().await;
    assert_eq!(restoring.records()["verdict/0"], b"value");
    assert_eq!(restoring.records()["receipt-count"], b"2");
    assert!(restoring.losses().is_empty(), "it names {:?}", restoring.losses());
}
