//! What a restore recovers from damaged stores and backups, and what it names as lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use shardproof_store::{Error, HighWaterMark, MAX_WRITES, REBUILT, Restoring, Term, Write};

use crate::rig::{Stores, put, worth};

#[tokio::test(start_paused = true)]
async fn a_restore_has_what_the_former_owner_acknowledged_while_it_looked() {
    let former = Stores::new().await;
    let (term, _) = former.open().await.unwrap();
    let new = Stores { blobs: former.blobs.clone(), ..Stores::new().await };
    let mut restoring = new.look().await.unwrap();
    term.commit(vec![put("job/0", "in time")]).await.unwrap();
    term.mark().await.unwrap();
    assert_eq!(restoring.fence(Duration::ZERO).await, Ok(true));

    // It neither acknowledges anything more, nor shows what it has.
    assert!(term.await_mark_of("a".to_owned()..="b".to_owned()).await.is_err());
    term.commit(vec![put("job/1", "too late")]).await.unwrap();
    assert!(matches!(term.mark().await, Err(Error::Refused(_))));
    restoring.finish(Vec::new()).await.unwrap();
    assert_eq!(Vec::from_iter(new.records().await.keys()), ["job/0", REBUILT]);
}

#[tokio::test(start_paused = true)]
async fn a_rehearsals_metadata_store_never_takes_productions_bucket() {
    let (production, rehearsal) = (Stores::new().await, Stores::new().await);
    production.commit(vec![put("job/0", "shared")]).await;
    let copied = production.raw.scan("").await.unwrap().into_iter();
    rehearsal.raw.commit(copied.map(|(key, value)| put(&key, value)).collect()).await.unwrap();
    rehearsal.restore().await.unwrap();
    // So many terms that the rehearsal has forgotten where it came from.
    rehearsal.commit(vec![put("history", "restored")]).await;
    for _ in 0..300 {
        rehearsal.open().await.unwrap();
    }
    for (stores, value) in [(&rehearsal, "rehearsed"), (&production, "real")] {
        stores.commit(vec![put("job/1", value)]).await;
        stores.open().await.unwrap();
    }
    for (metadata, bucket) in [(&rehearsal, &production), (&production, &rehearsal)] {
        let (raw, blobs) = (metadata.raw.clone(), bucket.blobs.clone());
        let mistake = Stores { raw, blobs, ..Stores::new().await };
        assert!(mistake.restore().await.unwrap_err().to_string().contains("two histories"));
    }
    assert_eq!(production.records().await["job/1"], b"real");
}

#[tokio::test(start_paused = true)]
async fn nobody_leads_on_a_restore_that_was_interrupted() {
    let stores = Stores::new().await;
    stores.commit(vec![put("job/0", "value")]).await;
    stores.look().await.unwrap().fence(Duration::ZERO).await.unwrap();
    assert!(matches!(stores.open().await, Err(Error::Refused(_))));
    assert_eq!(stores.restore().await, Ok(Vec::new()));
    assert_eq!(stores.records().await, [("job/0".into(), "value".into())].into());
}

/// A term that ends after so many commits.
struct Dying(Arc<dyn Term>, AtomicI64);

#[async_trait::async_trait]
impl Term for Dying {
    fn epoch(&self) -> u64 {
        self.0.epoch()
    }

    async fn commit(&self, writes: Vec<Write>) -> Result<(), Error> {
        if writes.is_empty() || self.1.fetch_sub(1, Relaxed) > 0 {
            self.0.commit(writes).await
        } else {
            Err(Error::Deposed)
        }
    }

    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        self.0.scan(prefix).await
    }

    async fn lost(&self) {
        self.0.lost().await;
    }

    async fn resign(&self) {}
}

#[tokio::test(start_paused = true)]
async fn what_makes_up_for_a_loss_is_written_wherever_the_first_try_is_killed() {
    for commits in 0..5 {
        let stores = Stores::new().await;
        stores.commit(vec![put("verdict/0", "value")]).await;
        stores.raw.commit(vec![put("verdict/0", ""), put("copy/verdict/0", "")]).await.unwrap();
        stores.blobs.delete_prefix("deployment").await.unwrap();
        for commits in [commits, i64::MAX] {
            let (raw, blobs) = (Dying(stores.raw.clone(), commits.into()), stores.blobs.clone());
            let looking =
                Restoring::look(Arc::new(raw), blobs, worth, None, <_>::default(), rand::random());
            let mut restoring = looking.await.unwrap();
            restoring.fence(Duration::ZERO).await.unwrap();
            let bans = restoring.unreadable().iter().map(|key| put(key, "ban")).collect();
            drop(restoring.finish(bans).await);
        }
        assert_eq!(stores.records().await.get("verdict/0"), Some(&"ban".into()), "{commits}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_second_try_go_on_from_half_of_a_large_backup() {
    let lost = Stores::new().await;
    for part in ["job", "verdict"] {
        lost.commit((0..MAX_WRITES).map(|at| put(&format!("{part}/{at}"), "value")).collect())
            .await;
    }
    let backup = lost.open().await.unwrap().0.snapshot().await.unwrap();
    let seen = HighWaterMark::default();
    lost.open_with(seen.clone()).await.unwrap();
    for commits in 0..5 {
        let stores = Stores::new().await;
        for commits in [commits, i64::MAX] {
            let raw = Arc::new(Dying(stores.raw.clone(), commits.into()));
            let (blobs, backup) = (stores.blobs.clone(), Some(backup.clone()));
            let looking = Restoring::look(raw, blobs, worth, backup, seen.clone(), rand::random());
            let mut restoring = looking.await.unwrap();
            restoring.fence(Duration::ZERO).await.unwrap();
            drop(restoring.finish(vec![put("history", "new")]).await);
        }
        assert_eq!(stores.records().await.len(), 2 * MAX_WRITES + 1, "{commits}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_the_earlier_job_of_a_bucket_that_was_put_back() {
    let stores = Stores::new().await;
    stores.commit(vec![put("job/0", "cancelled")]).await;
    stores.open().await.unwrap();
    let earlier = stores.copy().await;
    // Each term leaves a mark, which the next one knows to be confirmed.
    for _ in 0..3 {
        stores.commit(vec![put("job/0", "published")]).await;
    }
    stores.raw.commit(vec![put("job/0", ""), put("copy/job/0", "")]).await.unwrap();

    let (raw, blobs) = (stores.raw.clone(), earlier.blobs.clone());
    let from = Restoring::look(raw, blobs, worth, None, <_>::default(), 1).await.unwrap();
    assert!(from.losses().contains(&"the latest value of job/0".into()));
    assert!(!from.records().contains_key("job/0"), "the cancelled job is back");
}

#[tokio::test(start_paused = true)]
async fn nor_does_the_earlier_of_two_copies_of_a_job() {
    let stores = Stores::new().await;
    stores.commit(["job/0", "job/1", "other"].map(|key| put(key, "cancelled")).into()).await;
    let earlier = [stores.stored("job/0").await, stores.stored("job/1").await];
    stores.commit(vec![put("job/0", "published"), put("job/1", "live")]).await;
    let [first, second] = earlier;
    let blows =
        [put("job/0", first), put("job/1", second), put("other", ""), put("copy/other", "")];
    stores.raw.commit(blows.into()).await.unwrap();
    stores.damage_marks(usize::MAX).await;

    let mut restoring = stores.look().await.unwrap();
    restoring.keep_final_jobs(|job| job == b"published");
    assert_eq!(restoring.records()["job/0"], b"published");
    assert_eq!(restoring.unreadable(), ["other", "job/1"]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_mends_a_damaged_record_of_a_later_store_whose_bucket_is_lost() {
    let stores = Stores::new().await;
    stores.commit(vec![put("job/0", "live")]).await;
    let backup = stores.open().await.unwrap().0.snapshot().await.unwrap();
    stores.commit(vec![put("job/1", "later")]).await;
    stores.raw.commit(vec![put("job/0", ""), put("copy/job/0", "")]).await.unwrap();

    let (raw, empty) = (stores.raw.clone(), Stores::new().await);
    let from = Restoring::look(raw, empty.blobs, worth, Some(backup), <_>::default(), 1).await;
    let from = from.unwrap();
    assert_eq!(from.losses(), [""; 0]);
    assert_eq!(Vec::from_iter(from.records().into_values()), [&b"live"[..], b"later"]);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_lost_its_head_is_not_given_up_for_an_earlier_backup() {
    for (terms_later, has_bucket) in [(0, false), (1, false), (0, true), (1, true)] {
        let stores = Stores::new().await;
        let mut term = stores.open().await.unwrap().0;
        term.commit(vec![put("job/0", "value")]).await.unwrap();
        let backup = term.snapshot().await.unwrap();
        for _ in 0..terms_later {
            term = stores.open().await.unwrap().0;
        }
        term.commit(vec![put("job/1", "later")]).await.unwrap();
        term.mark().await.unwrap();
        stores.raw.commit(vec![put("deployment", ""), put("copy/deployment", "")]).await.unwrap();

        let (raw, empty) = (stores.raw.clone(), Stores::new().await);
        let blobs = if has_bucket { stores.blobs.clone() } else { empty.blobs.clone() };
        let from = Restoring::look(raw, blobs, worth, Some(backup), <_>::default(), 1).await;
        let from = from.unwrap();
        assert!(from.records().contains_key("job/1"), "{terms_later} {has_bucket}");
        assert_eq!(from.losses().is_empty(), has_bucket);
    }
}

/// That head is from just before the backup, from its very moment, or from just after it.
#[tokio::test(start_paused = true)]
async fn nor_is_one_whose_head_is_old() {
    for moment in 0..3 {
        let stores = Stores::new().await;
        let (term, mut heads, mut backups) =
            (stores.open().await.unwrap().0, Vec::new(), Vec::new());
        term.commit(vec![put("job/0", "cancelled")]).await.unwrap();
        for _ in 0..3 {
            term.mark().await.unwrap();
            let keys = ["deployment", "copy/deployment"];
            heads.push([
                put(keys[0], stores.stored(keys[0]).await),
                put(keys[1], stores.stored(keys[1]).await),
            ]);
            backups.push(term.snapshot().await.unwrap());
        }
        term.commit(vec![put("job/0", "published"), put("job/1", "later")]).await.unwrap();
        stores.raw.commit(heads.remove(moment).into()).await.unwrap();

        let (raw, empty, backup) = (stores.raw.clone(), Stores::new().await, backups.remove(1));
        let from = Restoring::look(raw, empty.blobs, worth, Some(backup), <_>::default(), 1).await;
        let mut from = from.unwrap();
        // Either value may be the one that was replaced, unless it is final.
        assert!(!from.records().contains_key("job/0"), "{moment}");
        from.keep_final_jobs(|job| job == b"published");
        assert!(from.records()["job/0"] == b"published" && !from.losses().is_empty(), "{moment}");
    }
}

/// The bucket is lost. The metadata store is a snapshot from before the backup, and from its term.
async fn look_at_an_older_snapshot_without(damaged: &str) -> Restoring {
    let stores = Stores::new().await;
    let term = stores.open().await.unwrap().0;
    term.commit(vec![put("circuit/0", "value"), put("job/0", "live"), put("count", "1")])
        .await
        .unwrap();
    let old = stores.copy().await;
    term.commit(vec![put("job/0", "proved"), put("job/1", "live"), put("count", "2")])
        .await
        .unwrap();
    term.mark().await.unwrap();
    let (backup, empty) = (term.snapshot().await.unwrap(), Stores::new().await);
    old.raw.commit(vec![put(damaged, ""), put(&format!("copy/{damaged}"), "")]).await.unwrap();
    Restoring::look(old.raw, empty.blobs, worth, Some(backup), <_>::default(), 1).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_not_given_up_for_a_damaged_store_that_it_shows_to_be_older() {
    let from = look_at_an_older_snapshot_without("circuit/0").await;
    assert_eq!(from.losses(), [""; 0]);
    assert_eq!(from.records()["job/1"], b"live");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_only_the_backup_has_is_named_if_nothing_shows_which_is_the_later() {
    for damaged in ["count", "deployment"] {
        let from = look_at_an_older_snapshot_without(damaged).await;
        let is_named = from.losses().contains(&"the latest value of job/1".into());
        assert!(is_named || from.records().contains_key("job/1"), "{damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_live_job_of_the_backup_outlasts_any_damage_to_an_older_store() {
    for damaged in ["count", "deployment"] {
        let mut from = look_at_an_older_snapshot_without(damaged).await;
        let in_doubt = from.keep_final_jobs(|job| job == b"proved");
        assert_eq!(in_doubt["job/1"][0], b"live", "{damaged}");
        assert_eq!((in_doubt.len(), &from.records()["job/0"][..]), (1, &b"proved"[..]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_job_stays_away_though_both_copies_and_the_backup_have_it() {
    let stores = Stores::new().await;
    stores.commit(vec![put("job/0", "cancelled")]).await;
    let backup = stores.open().await.unwrap().0.snapshot().await.unwrap();
    let old = vec![
        put("job/0", stores.stored("job/0").await),
        put("copy/job/0", stores.stored("copy/job/0").await),
    ];
    stores.commit(vec![put("job/0", "replacement")]).await;
    stores.raw.commit(old).await.unwrap();

    let (raw, empty) = (stores.raw.clone(), Stores::new().await);
    let from = Restoring::look(raw, empty.blobs, worth, Some(backup), <_>::default(), 1).await;
    let mut from = from.unwrap();
    assert_eq!(from.keep_final_jobs(|_| false)["job/0"][0], b"cancelled");
    assert!(!from.losses().is_empty());
    let is_back = from.records().get("job/0").is_some_and(|job| job == b"cancelled");
    assert!(!is_back, "the cancelled job is back");
}

#[tokio::test(start_paused = true)]
async fn records_that_are_gone_from_a_damaged_store_come_from_the_backup() {
    let (stores, gone) = (Stores::new().await, ["floor/alice", "receipt/1", "verdict/0"]);
    stores.commit(gone.iter().chain(&["receipt/0"]).map(|key| put(key, "value")).collect()).await;
    let backup = stores.open().await.unwrap().0.snapshot().await.unwrap();
    stores.commit(vec![put("job/0", "later")]).await;
    let keys =
        gone.iter().chain(&["job/0"]).flat_map(|key| [key.to_string(), format!("copy/{key}")]);
    stores.raw.commit(keys.map(Write::Delete).collect()).await.unwrap();

    let (raw, empty) = (stores.raw.clone(), Stores::new().await);
    let from = Restoring::look(raw, empty.blobs, worth, Some(backup), <_>::default(), 1).await;
    let records = from.unwrap().records();
    assert!(gone.iter().all(|key| records.contains_key(*key)), "{:?}", records.keys());
}
