//! The marks and the archive in the bucket.

use std::time::Duration;

use shardproof_store::{Archive, Blobs, DurableLog, Error, MARKS, REBUILT, Term, Write};

use crate::rig::{Stores, put};

#[tokio::test(start_paused = true)]
async fn every_mark_gives_all_the_records() {
    let stores = Stores::new().await;
    let (term, mut expected) = stores.open().await.unwrap();
    for number in 0..200 {
        let (key, gone) = (format!("job/{}", number % 23), format!("job/{}", number % 23 * 7 % 23));
        expected.remove(&gone);
        expected.insert(key.clone(), vec![number; 100]);
        term.commit(vec![Write::Delete(gone), put(&key, vec![number; 100])]).await.unwrap();
        term.mark().await.unwrap();
        assert_eq!(term.marked_records().await.unwrap().as_ref(), Some(&expected));
    }
    let empty = Stores { blobs: stores.blobs.clone(), ..Stores::new().await };
    assert_eq!(empty.restore().await, Ok(Vec::new()));
    expected.insert(REBUILT.into(), Vec::new());
    assert_eq!(empty.records().await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_restore_falls_back_to_an_earlier_mark_only_as_a_loss() {
    let stores = Stores::new().await;
    for value in ["old", "new"] {
        stores.commit(vec![put("job/0", value)]).await;
    }
    stores.open().await.unwrap();
    stores.damage_marks(1).await;
    let empty = Stores { blobs: stores.blobs.clone(), ..Stores::new().await };
    let restoring = empty.look().await.unwrap();
    assert_eq!((restoring.losses().len(), &restoring.records()["job/0"][..]), (1, &b"old"[..]));
    // The metadata store knows that mark, so with it nothing is lost.
    assert_eq!(stores.restore().await, Ok(Vec::new()));
    assert_eq!(stores.records().await["job/0"], b"new");
}

#[tokio::test]
async fn of_two_copies_of_a_metadata_store_at_most_one_goes_on() {
    for _ in 0..20 {
        let (first, second) = (Stores::new().await, Stores::new().await);
        let second = Stores { blobs: first.blobs.clone(), ..second };
        first.commit(vec![put("job/0", "value")]).await;
        let copied = first.raw.scan("").await.unwrap().into_iter();
        second.raw.commit(copied.map(|(key, value)| put(&key, value)).collect()).await.unwrap();
        let opened = tokio::join!(first.open(), second.open());
        assert!(opened.0.is_err() || opened.1.is_err());
        assert!(first.open().await.is_err() || second.open().await.is_err());
    }
}

#[tokio::test]
async fn an_archived_record_is_never_replaced_by_other_sound_bytes() {
    let stores = Stores::new().await;
    let archive = Archive::of(stores.open().await.unwrap().0);
    let put = async |value: &str| archive.put(&[("job/0".into(), value.into())]).await;
    assert_eq!((put("first").await, put("first").await), (Ok(Vec::new()), Ok(Vec::new())));
    assert!(put("second").await.unwrap_err().to_string().contains("job/0"));
    assert_eq!(archive.get("job/0").await, Ok("first".into()));
}

/// Keeps the term marking until the bucket has at most so many marks, and returns how many.
async fn tidied_to(most: usize, stores: &Stores, term: &DurableLog) -> usize {
    let tidied = async {
        loop {
            match stores.blobs.list(MARKS).await.unwrap().len() {
                count if count <= most => return count,
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::select! {
        end = term.keep_marking() => panic!("{end}"),
        count = tokio::time::timeout(Duration::from_secs(60), tidied) => count.expect("they stay"),
    }
}

#[tokio::test]
async fn old_marks_are_deleted() {
    let stores = Stores::new().await;
    let (term, _) = stores.open().await.unwrap();
    for _ in 0..300 {
        term.mark().await.unwrap();
    }
    assert!(tidied_to(128, &stores, &term).await >= 64);
    stores.open().await.unwrap();
}

#[tokio::test]
async fn a_term_begins_before_the_old_marks_are_deleted() {
    let stores = Stores { blobs: Blobs::in_memory(), ..Stores::new().await };
    let (term, _) = stores.open().await.unwrap();
    // A checkpoint of this size lasts for 500 marks.
    for job in 0..8 {
        term.commit(vec![put(&format!("job/{job}"), vec![0; 256 << 10])]).await.unwrap();
    }
    for _ in 0..450 {
        term.mark().await.unwrap();
    }
    let before = stores.blobs.list(MARKS).await.unwrap().len();
    let (term, _) = stores.open().await.unwrap();
    assert_eq!(stores.blobs.list(MARKS).await.unwrap().len(), before + 1);
    tidied_to(before - 128, &stores, &term).await;
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_emptied_under_a_term_does_not_pass_for_a_sound_one() {
    let stores = Stores::new().await;
    let term = stores.open().await.unwrap().0;
    term.commit(vec![put("job/0", "live")]).await.unwrap();
    for _ in 0..3 {
        term.mark().await.unwrap();
    }
    let latest = stores.blobs.list(MARKS).await.unwrap().pop().unwrap();
    stores.blobs.delete(&latest).await.unwrap();
    term.mark().await.expect("the loss of one mark stops nobody");

    stores.blobs.delete_prefix(MARKS).await.unwrap();
    assert!(matches!(term.mark().await, Err(Error::Refused(_))));
    assert!(matches!(stores.open().await, Err(Error::Refused(_))));
    let restoring = stores.look().await.unwrap();
    assert!(!restoring.is_in_step() && restoring.records().contains_key("job/0"));
}

/// As `s3 rm --recursive` does, it deletes what it has listed, and so spares the marks written since.
#[tokio::test(start_paused = true)]
async fn nor_does_one_that_is_emptied_of_all_but_its_latest_marks() {
    let stores = Stores::new().await;
    stores.commit(vec![put("circuit/0", "key")]).await;
    stores.blobs.put("keys/key", "key".into()).await.unwrap();
    stores.open_with(stores.newcomer("here")).await.unwrap();
    // The loss of one blob is only damage.
    for sentinel in stores.blobs.list("anchors").await.unwrap() {
        stores.blobs.delete(&sentinel).await.unwrap();
        stores.open_with(stores.newcomer("here")).await.unwrap();
    }
    let listed = stores.blobs.list("").await.unwrap();
    let term = stores.open().await.unwrap().0;
    for name in listed {
        stores.blobs.delete(&name).await.unwrap();
    }
    let end = tokio::time::timeout(Duration::from_secs(10), term.keep_marking()).await;
    assert!(matches!(end, Ok(Error::Refused(_))), "the leader goes on");
    assert!(matches!(stores.open().await, Err(Error::Refused(_))), "the next one does");
}
