//! Stores, marks and backups of formats 7 to 9.

use shardproof_store::{Envelope, Error, FORMAT, MARKS, Snapshot, Write};

use crate::rig::{Records, Stores, put, worth};

fn jobs() -> Records {
    ["job/0", "job/1"].map(|key| (key.into(), "live".into())).into()
}

/// With `jobs()`, which a mark holds. Checkpoints of these formats differ from ours only in their number.
async fn in_format(version: u8) -> Stores {
    let stores = Stores::new().await;
    stores.commit(jobs().into_iter().map(|(key, value)| put(&key, value)).collect()).await;
    stores.open().await.unwrap();
    let reseal = |from: &str, to: &str, bytes: &[u8]| {
        Envelope { version, ..Envelope::open(from, bytes).unwrap() }.seal(to)
    };
    for (key, bytes) in stores.raw.scan("").await.unwrap() {
        stores.raw.commit(vec![put(&key, reseal(&key, &key, &bytes))]).await.unwrap();
    }
    let mut marks = Vec::new();
    for key in stores.blobs.list(MARKS).await.unwrap() {
        let (name, bytes) = (
            key.replace(&format!("-v{FORMAT}-"), &format!("-v{version}-")),
            stores.blobs.get_if(&key, |_| true).await,
        );
        marks.push((reseal(&key, &name, &bytes.unwrap()), name));
    }
    stores.blobs.delete_prefix(MARKS).await.unwrap();
    for (bytes, name) in marks {
        stores.blobs.put(&name, bytes.into()).await.unwrap();
    }
    stores
}

async fn lose(stores: &Stores, key: &str) {
    let both = [key.into(), format!("copy/{key}")].map(Write::Delete);
    stores.raw.commit(both.into()).await.unwrap();
}

#[tokio::test]
async fn a_store_of_format_7_or_later_is_mended_from_its_marks_and_taken_over() {
    for format in 7..FORMAT {
        let stores = in_format(format).await;
        lose(&stores, "job/0").await;
        assert_eq!(stores.records().await, jobs());
        let head = stores.stored("deployment").await;
        assert_eq!(Envelope::open("deployment", &head).unwrap().version, FORMAT);
    }
}

#[tokio::test(start_paused = true)]
async fn its_marks_alone_restore_it() {
    for format in 7..FORMAT {
        let stores = in_format(format).await;
        let all = stores.raw.scan("").await.unwrap().into_iter().map(|(key, _)| Write::Delete(key));
        stores.raw.commit(all.collect()).await.unwrap();
        assert_eq!(stores.restore().await, Ok(Vec::new()));
        let records = stores.records().await;
        assert!(jobs().iter().all(|(key, job)| records.get(key) == Some(job)), "{records:?}");
    }
}

#[tokio::test]
async fn its_backup_is_whole_and_in_its_format_and_changes_neither_store() {
    for format in 7..FORMAT {
        let stores = in_format(format).await;
        lose(&stores, "job/0").await;
        let contents = async || (stores.raw.scan("").await, stores.blobs.list("").await);
        let before = contents().await;
        let backup = Snapshot::if_earlier_format(&*stores.raw, &stores.blobs, worth).await;
        let backup = backup.unwrap().unwrap();
        assert_eq!((backup.format(), backup.records(worth).unwrap().unwrap().1), (format, jobs()));
        assert!(contents().await == before);

        stores.blobs.delete_prefix(MARKS).await.unwrap();
        let backup = Snapshot::if_earlier_format(&*stores.raw, &stores.blobs, worth).await;
        assert!(matches!(backup, Err(Error::Refused(_))));
    }
}
