//! Sealed terms on the embedded stores, in the cases that a whole service does not reach.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardproof_store::{
    Archive, Blobs, Error, MAX_COMMIT_BYTES, MAX_WRITES, Restoring, Sealed, StoreConfig, Term,
    Worth, Write,
};
use tempfile::TempDir;

type Records = BTreeMap<String, Vec<u8>>;

struct Stores {
    raw: Arc<dyn Term>,
    blobs: Blobs,
    _dir: TempDir,
}

fn worth(_: &str) -> Worth {
    Worth::Irreplaceable
}

fn put(key: &str, value: impl Into<Vec<u8>>) -> Write {
    Write::Put(key.into(), value.into())
}

impl Stores {
    async fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let (metadata, blobs) = StoreConfig::embedded(dir.path()).open().await.unwrap();
        Self { raw: metadata.lead("").await.unwrap(), blobs, _dir: dir }
    }

    async fn open(&self) -> Result<(Arc<Sealed>, Records), Error> {
        Sealed::open(self.raw.clone(), self.blobs.clone(), worth, rand::random(), <_>::default())
            .await
    }

    async fn commit(&self, writes: Vec<Write>) {
        self.open().await.unwrap().0.commit(writes).await.unwrap();
    }

    async fn records(&self) -> Records {
        self.open().await.unwrap().1
    }

    async fn stored(&self, key: &str) -> Vec<u8> {
        self.raw.scan(key).await.unwrap().remove(0).1
    }
}

#[tokio::test]
async fn the_largest_commit_fits_with_its_copies() {
    let stores = Stores::new().await;
    let value = vec![0; MAX_COMMIT_BYTES / MAX_WRITES - 200];
    let writes = (0..MAX_WRITES).map(|number| put(&format!("{number:0200}"), value.clone()));
    stores.commit(writes.collect()).await;
    assert_eq!(stores.records().await.len(), MAX_WRITES);
}

#[tokio::test]
async fn a_bit_that_is_flipped_in_a_key_makes_no_record_and_loses_none() {
    let stores = Stores::new().await;
    stores.commit(vec![put("job/0", "value")]).await;
    let moved = put("job/1", stores.stored("job/0").await);
    stores.raw.commit(vec![Write::Delete("job/0".into()), moved]).await.unwrap();
    assert_eq!(stores.records().await, [("job/0".into(), "value".into())].into());
    assert_eq!(stores.raw.scan("job/1").await.unwrap(), []);
}

#[tokio::test]
async fn an_earlier_value_that_is_put_back_is_not_believed() {
    for copy in ["job/0", "copy/job/0"] {
        let stores = Stores::new().await;
        stores.commit(vec![put("job/0", "live")]).await;
        let earlier = put(copy, stores.stored(copy).await);
        stores.commit(vec![put("job/0", "proved")]).await;
        stores.raw.commit(vec![earlier]).await.unwrap();
        assert_eq!(stores.records().await, [("job/0".into(), "proved".into())].into());
    }
}

#[tokio::test]
async fn one_old_copy_of_each_of_several_records_is_mended() {
    for (count, folders) in [(5, ["", "copy/"]), (30, ["", ""]), (30, ["copy/", "copy/"])] {
        let (stores, mut earlier) = (Stores::new().await, Vec::new());
        let keys = Vec::from_iter((0..count).map(|batch| format!("job/{batch}")));
        stores.commit(keys.iter().map(|key| put(key, "live")).collect()).await;
        for (key, folder) in keys.iter().zip(folders.iter().cycle()) {
            let copy = format!("{folder}{key}");
            earlier.push(put(&copy, stores.stored(&copy).await));
        }
        stores.commit(keys.iter().map(|key| put(key, "proved")).collect()).await;
        stores.raw.commit(earlier).await.unwrap();
        let latest = keys.into_iter().map(|key| (key, "proved".into()));
        assert_eq!(stores.records().await, latest.collect());
    }
}

#[tokio::test]
async fn of_two_lost_records_one_is_written_anew_and_only_the_latest_of_the_other_is_believed() {
    let (stores, mut states) = (Stores::new().await, Vec::new());
    for value in ["old", "new"] {
        stores.commit(vec![put("a", value), put("b", value)]).await;
        states.push(stores.stored("b").await);
    }
    let damage = ["a", "copy/a", "b", "copy/b"].map(|key| put(key, vec![0]));
    stores.raw.commit(damage.into()).await.unwrap();
    stores.commit(vec![put("a", "anew")]).await;
    for (stored, believed) in states.into_iter().zip(["", "new"]) {
        stores.raw.commit(vec![put("b", stored)]).await.unwrap();
        let expected = [("a".into(), "anew".into()), ("b".into(), believed.into())];
        assert_eq!(stores.records().await, expected.into());
    }
}

/// Every way to leave each of three records as it is, to lose it, or to put an old value back, and
/// then every such way again.
#[tokio::test]
async fn no_old_value_is_believed_unless_two_other_records_are_lost() {
    const KEYS: [&str; 3] = ["a", "b", "c"];
    let stores = Stores::new().await;
    let mut states = Vec::new();
    for value in ["old", "new"] {
        stores.commit(KEYS.map(|key| put(key, value)).into()).await;
        states.push(Records::from_iter(stores.raw.scan("").await.unwrap()));
    }
    states.push(states[0].keys().map(|key| (key.clone(), vec![0])).collect());
    let (old, new, lost) = (0, 1, 2);
    let ways = || (0..27).map(|way| [way % 3, way / 3 % 3, way / 9]);
    for (first, second) in ways().flat_map(|first| ways().map(move |second| (first, second))) {
        stores.raw.commit(vec![put("digest", states[new]["digest"].clone())]).await.unwrap();
        for way in [first, second] {
            let copies = KEYS.iter().zip(way).flat_map(|(key, state)| {
                [key.to_string(), format!("copy/{key}")]
                    .map(|it| put(&it, states[state][&it].clone()))
            });
            stores.raw.commit(copies.collect()).await.unwrap();
            let count = |state| way.iter().filter(|&&it| it == state).count();
            let Ok((_, records)) = stores.open().await else {
                assert!(count(old) > 0 && count(new) < 2, "{first:?}, {second:?}");
                continue;
            };
            let has = |value: &str| records.values().filter(|it| **it == value.as_bytes()).count();
            assert!(has("old") == 0 || count(lost) == 2, "{first:?}, {second:?}");
            assert!(count(new) < 2 || has("new") == count(new), "{first:?}, {second:?}");
        }
    }
}

#[tokio::test]
async fn nobody_leads_on_a_restore_that_was_interrupted() {
    let stores = Stores::new().await;
    stores.commit(vec![put("job/0", "value")]).await;
    let begin = || Restoring::begin(stores.raw.clone(), stores.blobs.clone(), worth);
    begin().await.unwrap().term.commit(vec![put("floor", "1")]).await.unwrap();
    assert!(matches!(stores.open().await, Err(Error::Refused(_))));
    begin().await.unwrap().finish().await.unwrap();
    assert_eq!(stores.records().await.len(), 2);
}

#[tokio::test]
async fn two_empty_metadata_stores_never_both_get_one_bucket() {
    for _ in 0..20 {
        let (first, second) = (Stores::new().await, Stores::new().await);
        let second = Stores { blobs: first.blobs.clone(), ..second };
        let _ = tokio::join!(first.open(), second.open());
        assert!(first.open().await.is_err() || second.open().await.is_err());
    }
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
    assert_eq!((put("first").await, put("first").await), (Ok(()), Ok(())));
    assert!(put("second").await.unwrap_err().to_string().contains("job/0"));
    assert_eq!(archive.get("job/0").await, Ok("first".into()));
}

#[tokio::test]
async fn old_marks_are_deleted() {
    let stores = Stores::new().await;
    let archive = Archive::of(stores.open().await.unwrap().0);
    for _ in 0..300 {
        archive.put(&[]).await.unwrap();
    }
    assert!((64..=128).contains(&stores.blobs.list("deployment").await.unwrap().len()));
    stores.open().await.unwrap();
}

#[tokio::test]
async fn a_deployment_with_no_record_yet_outlives_its_marks_but_takes_no_other_bucket() {
    let (first, second) = (Stores::new().await, Stores::new().await);
    let second = Stores { blobs: first.blobs.clone(), ..second };
    let founded = first.open().await.unwrap().0.deployment();
    first.blobs.delete_prefix("deployment").await.unwrap();
    assert_eq!(first.open().await.unwrap().0.deployment(), founded);

    first.blobs.delete_prefix("deployment").await.unwrap();
    second.open().await.unwrap();
    assert!(matches!(first.open().await, Err(Error::Refused(_))));
}
