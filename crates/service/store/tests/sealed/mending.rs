//! Records that are damaged, gone or put back are mended when a term opens.

use shardproof_store::{Error, MAX_COMMIT_BYTES, MAX_WRITES, REBUILT, Write};

use crate::rig::{Records, Stores, put};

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

/// Every way to leave each of three records as it is, to damage or delete both its copies, or to put
/// an old value back in both. Then the same with the latest commit in no mark, and with no marks.
#[tokio::test]
async fn no_old_value_is_believed_whatever_else_is_lost() {
    const KEYS: [&str; 3] = ["a", "b", "c"];
    for way in 0..3 * 64 {
        let (stores, mut states) = (Stores::new().await, Vec::new());
        for value in ["old", "new"] {
            stores.commit(KEYS.map(|key| put(key, value)).into()).await;
            states.push(Records::from_iter(stores.raw.scan("").await.unwrap()));
        }
        let (is_marked, are_marks_sound) = (way / 64 != 1, way / 64 != 2);
        if is_marked {
            stores.open().await.unwrap();
        }
        if !are_marks_sound {
            stores.damage_marks(usize::MAX).await;
        }
        let blows =
            KEYS.iter().zip([way % 4, way / 4 % 4, way / 16 % 4]).flat_map(|(key, blow)| {
                [key.to_string(), format!("copy/{key}")].map(|key| match blow {
                    0 | 1 => put(&key, states[1 - blow][&key].clone()),
                    2 => put(&key, vec![0]),
                    _ => Write::Delete(key),
                })
            });
        stores.raw.commit(blows.collect()).await.unwrap();
        let all = |value: &str| Records::from(KEYS.map(|key| (key.into(), value.into())));
        let found = stores.open().await.map(|(_, records)| records);
        match (way % 64 == 0 || is_marked && are_marks_sound, are_marks_sound) {
            (true, _) => assert_eq!(found, Ok(all("new")), "{way}"),
            // Nobody can have been told of that commit. It goes as a whole, and the term knows.
            (false, true) => {
                let rebuilt = all("old").into_iter().chain([(REBUILT.into(), Vec::new())]);
                assert_eq!(found, Ok(rebuilt.collect()), "{way}");
            }
            (false, false) => assert!(matches!(found, Err(Error::Refused(_))), "{way}"),
        }
    }
}

async fn a_damaged_entry(is_marked: bool) -> Vec<u8> {
    let stores = Stores::new().await;
    stores.commit(vec![put("entry/0", "signed replies")]).await;
    if is_marked {
        stores.open().await.unwrap();
    }
    stores.raw.commit(vec![put("entry/0", "damaged")]).await.unwrap();
    stores.records().await.remove("entry/0").unwrap()
}

#[tokio::test]
async fn a_damaged_entry_of_a_journal_is_mended_from_the_latest_mark() {
    assert_eq!(a_damaged_entry(true).await, b"signed replies");
}

#[tokio::test]
async fn so_is_one_that_no_mark_holds_yet() {
    assert_eq!(a_damaged_entry(false).await, b"signed replies");
}

#[tokio::test]
async fn with_its_copy_damaged_too_an_entry_is_mended_or_else_stays_lost() {
    for are_marks_sound in [true, false] {
        let stores = Stores::new().await;
        stores.commit(vec![put("entry/0", "marked")]).await;
        stores.commit(vec![put("entry/1", "not marked")]).await;
        let keys = ["entry/0", "entry/1", "copy/entry/0", "copy/entry/1"];
        stores.raw.commit(keys.map(|key| put(key, "damaged")).into()).await.unwrap();
        stores.damage_marks(usize::from(!are_marks_sound)).await;
        let expected: &[&[u8]] = if are_marks_sound { &[b"marked", b""] } else { &[b"", b""] };
        assert_eq!(Vec::from_iter(stores.records().await.into_values()), expected);
    }
}

#[tokio::test]
async fn records_that_are_mended_from_a_mark_cost_no_later_commit() {
    let stores = Stores::new().await;
    stores.commit(vec![put("a", "marked"), put("b", "marked"), put("c", "marked")]).await;
    stores.commit(vec![put("c", "later"), put("d", "later")]).await;
    let gone = ["a", "copy/a", "b", "copy/b"].map(|key| Write::Delete(key.into()));
    stores.raw.commit(gone.into()).await.unwrap();
    let values = Vec::from_iter(stores.records().await.into_values());
    assert_eq!(values, ["marked", "marked", "later", "later"].map(str::as_bytes));
}
