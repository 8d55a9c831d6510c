//! Sealed terms on the embedded stores, in the cases that a whole service does not reach.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use shardproof_store::{
    Archive, Blobs, Deployment, Envelope, Error, MAX_COMMIT_BYTES, MAX_WRITES, REBUILT, Restoring,
    Sealed, SeenMarks, Snapshot, StoreConfig, Term, Worth, Write,
};
use tempfile::TempDir;

type Records = BTreeMap<String, Vec<u8>>;

const SECRET: [u8; 32] = [1; 32];

struct Stores {
    raw: Arc<dyn Term>,
    blobs: Blobs,
    _dir: TempDir,
}

fn worth(key: &str) -> Worth {
    if key.starts_with("entry/") { Worth::Replaceable } else { Worth::Irreplaceable }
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

    /// With one record, and one mark of this number.
    async fn in_format_6(number: u64, key: &str, value: &str) -> Self {
        Self::all_in_format_6(number, &[(key, value)]).await
    }

    async fn all_in_format_6(number: u64, records: &[(&str, &str)]) -> Self {
        let (stores, deployment) = (Self::new().await, Deployment([7; 16]));
        let number_of = |hash: blake3::Hash| u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
        let (mut inventory, mut sums) = (Vec::new(), [0u128; 2]);
        for (key, value) in records {
            let checksum = blake3::hash(key.as_bytes());
            let entry = [&checksum.as_bytes()[..16], key.as_bytes()].concat();
            inventory.resize(inventory.len().max(entry.len()), 0);
            inventory.iter_mut().zip(entry).for_each(|(all, byte)| *all ^= byte);
            let sum = number_of(blake3::keyed_hash(checksum.as_bytes(), value.as_bytes()));
            sums[0] = sums[0].wrapping_add(sum);
            sums[1] = sums[1].wrapping_add(sum.wrapping_mul(number_of(checksum)));
        }
        let mark = [&number.to_le_bytes()[..], &[0; 16]].concat();
        let head = [&mark[..], &mark, &inventory].concat();
        let records = records.iter().map(|(key, value)| (*key, value.as_bytes()));
        for (key, value) in records.chain([("deployment", &head[..])]) {
            let seal = |key: &str| put(key, Envelope { version: 6, deployment, value }.seal(key));
            stores.raw.commit(vec![seal(key), seal(&format!("copy/{key}"))]).await.unwrap();
        }
        let sums = sums.map(u128::to_le_bytes);
        let value = &[sums.as_flattened(), &[0, 0]].concat();
        let digest = Envelope { version: 6, deployment: Deployment([!7; 16]), value };
        stores.raw.commit(vec![put("digest", digest.seal("digest"))]).await.unwrap();
        let name = format!("deployment/{:018}/{number:020}-{:032}-v6-{deployment}", number / 64, 0);
        stores.blobs.put(&name, "".into()).await.unwrap();
        stores
    }

    async fn look(&self) -> Result<Restoring, Error> {
        let (raw, blobs) = (self.raw.clone(), self.blobs.clone());
        Restoring::look(raw, blobs, worth, None, <_>::default(), rand::random()).await
    }

    /// Returns what it lost.
    async fn restore(&self) -> Result<Vec<String>, Error> {
        let mut restoring = self.look().await?;
        restoring.fence(Duration::ZERO).await?;
        let losses = restoring.losses().to_vec();
        restoring.finish(Vec::new()).await.and(Ok(losses))
    }

    /// As a copy of the disks is.
    async fn copy(&self) -> Self {
        let (copy, records) = (Self::new().await, self.raw.scan("").await.unwrap().into_iter());
        copy.raw.commit(records.map(|(key, value)| put(&key, value)).collect()).await.unwrap();
        for key in self.blobs.list("").await.unwrap() {
            copy.blobs.put(&key, self.blobs.get_if(&key, |_| true).await.unwrap()).await.unwrap();
        }
        copy
    }

    async fn open_with(&self, seen: SeenMarks) -> Result<Arc<Sealed>, Error> {
        let (raw, blobs) = (self.raw.clone(), self.blobs.clone());
        Ok(Sealed::open(raw, blobs, worth, rand::random(), seen).await?.0)
    }

    /// A coordinator that remembers nothing, and knows the bucket by this address.
    fn newcomer(&self, address: &str) -> SeenMarks {
        SeenMarks::load(&self._dir.path().join("absent"), address)
    }

    async fn restore_at(&self, address: &str, ask: fn(&mut Restoring)) {
        let (raw, blobs, seen) = (self.raw.clone(), self.blobs.clone(), self.newcomer(address));
        let restoring = Restoring::look(raw, blobs, worth, None, seen, rand::random());
        let mut restoring = restoring.await.unwrap();
        ask(&mut restoring);
        restoring.fence(SystemTime::UNIX_EPOCH.elapsed().unwrap()).await.unwrap();
        restoring.finish(Vec::new()).await.unwrap();
    }

    /// Restores them at this address, and leads. Returns a token, and a coordinator's file.
    async fn witnesses_of_a_restore(&self, address: &str) -> (String, PathBuf) {
        self.restore_at(address, |_| {}).await;
        self.witnesses_at(address).await
    }

    async fn witnesses_at(&self, address: &str) -> (String, PathBuf) {
        let token = self.open_with(self.newcomer(address)).await.unwrap().token(&SECRET);
        (token, self.file_of_a_standby(address).await)
    }

    /// The file of a coordinator that has watched the bucket at this address.
    async fn file_of_a_standby(&self, address: &str) -> PathBuf {
        self.file_of(self.newcomer(address)).await
    }

    /// What that coordinator remembers, once it has seen the bucket's latest mark too.
    async fn file_of(&self, seen: SeenMarks) -> PathBuf {
        let file = self._dir.path().join("seen");
        let is_saved = async {
            while !file.exists() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! { never = seen.keep_up(&self.blobs, file.clone()) => never, () = is_saved => {} }
        file
    }

    async fn damage_marks(&self, latest: usize) {
        for mark in self.blobs.list("deployment").await.unwrap().iter().rev().take(latest) {
            self.blobs.put(mark, "damaged".into()).await.unwrap();
        }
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
async fn with_its_copy_damaged_too_an_entry_is_mended_or_else_dropped_if_nobody_relied_on_it() {
    for are_marks_sound in [true, false] {
        let stores = Stores::new().await;
        stores.commit(vec![put("entry/0", "marked")]).await;
        stores.commit(vec![put("entry/1", "not marked")]).await;
        let keys = ["entry/0", "entry/1", "copy/entry/0", "copy/entry/1"];
        stores.raw.commit(keys.map(|key| put(key, "damaged")).into()).await.unwrap();
        stores.damage_marks(usize::from(!are_marks_sound)).await;
        let expected: &[&[u8]] = if are_marks_sound { &[b"marked"] } else { &[b"", b""] };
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

#[tokio::test(start_paused = true)]
async fn every_mark_gives_all_the_records() {
    let stores = Stores::new().await;
    let (term, mut expected) = stores.open().await.unwrap();
    for number in 0..200 {
        let (key, gone) = (format!("job/{}", number % 23), format!("job/{}", number * 7 % 23));
        expected.remove(&gone);
        expected.insert(key.clone(), vec![number; 100]);
        term.commit(vec![Write::Delete(gone), put(&key, vec![number; 100])]).await.unwrap();
        Archive::of(term.clone()).put(&[]).await.unwrap();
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

#[tokio::test(start_paused = true)]
async fn a_restore_has_what_the_former_owner_acknowledged_while_it_looked() {
    let former = Stores::new().await;
    let (term, _) = former.open().await.unwrap();
    let new = Stores { blobs: former.blobs.clone(), ..Stores::new().await };
    let mut restoring = new.look().await.unwrap();
    term.commit(vec![put("job/0", "in time")]).await.unwrap();
    Archive::of(term.clone()).put(&[]).await.unwrap();
    assert_eq!(restoring.fence(Duration::ZERO).await, Ok(true));

    // It neither acknowledges anything more, nor shows what it has.
    assert!(term.await_mark_of("a".to_owned()..="b".to_owned()).await.is_err());
    term.commit(vec![put("job/1", "too late")]).await.unwrap();
    assert!(matches!(Archive::of(term).put(&[]).await, Err(Error::Refused(_))));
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
        if self.1.fetch_sub(1, Relaxed) > 0 {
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
    let seen = SeenMarks::default();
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

#[tokio::test]
async fn a_coordinator_knows_stores_that_are_put_back_at_another_address() {
    let (stores, old) = (Stores::new().await, Stores::new().await);
    stores.commit(vec![put("job/0", "value")]).await;
    let copied = stores.raw.scan("").await.unwrap().into_iter();
    old.raw.commit(copied.map(|(key, value)| put(&key, value)).collect()).await.unwrap();
    for mark in stores.blobs.list("").await.unwrap() {
        old.blobs.put(&mark, stores.blobs.get_if(&mark, |_| true).await.unwrap()).await.unwrap();
    }
    stores.open().await.unwrap();
    let file = stores._dir.path().join("seen");
    let (seen, is_saved) = (SeenMarks::load(&file, "here"), async {
        while !file.exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    tokio::select! { never = seen.keep_up(&stores.blobs, file.clone()) => never, () = is_saved => {} }
    let moved = || SeenMarks::load(&file, "there");
    Sealed::open(stores.raw, stores.blobs, worth, 1, moved()).await.unwrap();
    let refusal = Sealed::open(old.raw, old.blobs, worth, 2, moved()).await.map(drop).unwrap_err();
    assert!(refusal.to_string().contains("both stores have been put back"), "{refusal}");
}

/// Stores are copied at the address "first", restored at one, and the copy is then started at another.
#[tokio::test(start_paused = true)]
async fn witnesses_know_stores_from_before_a_restore_unless_that_may_have_been_a_rehearsal() {
    for (restored_at, back_at, is_known) in [
        ("first", "second", true),
        ("second", "third", true),
        ("second", "second", true),
        ("second", "first", false),
    ] {
        let stores = Stores::new().await;
        let term = stores.open_with(stores.newcomer("first")).await.unwrap();
        term.commit(vec![put("job/0", "value")]).await.unwrap();
        let old = [stores.copy().await, stores.copy().await];
        let (token, file) = stores.witnesses_of_a_restore(restored_at).await;

        let term = old[0].open_with(old[0].newcomer(back_at)).await.unwrap();
        let by_worker = term.hear(&token, &SECRET).await.is_err();
        let by_coordinator = old[1].open_with(SeenMarks::load(&file, back_at)).await.is_err();
        assert_eq!([by_worker, by_coordinator], [is_known; 2], "{restored_at}, {back_at}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn witnesses_know_stores_that_a_restore_has_replaced_at_their_own_address() {
    let former = Stores::new().await;
    former.open_with(former.newcomer("first")).await.unwrap();
    let present = former.copy().await;
    let (token, file) = present.witnesses_of_a_restore("second").await;

    let term = former.open_with(former.newcomer("first")).await.unwrap();
    let by_worker = term.hear(&token, &SECRET).await.is_err();
    let by_coordinator = former.open_with(SeenMarks::load(&file, "first")).await.is_err();
    assert!(by_worker || by_coordinator, "known issue: the former stores serve again");
}

/// A spare is told so only when it goes live, after the former stores have had a restore of their own.
#[tokio::test(start_paused = true)]
async fn they_do_at_any_address_if_the_restore_was_told_to_replace_them() {
    for was_a_spare in [false, true] {
        let former = Stores::new().await;
        former.open_with(former.newcomer("first")).await.unwrap();
        let present = former.copy().await;
        if was_a_spare {
            present.restore_at("second", |_| {}).await;
            former.restore_at("first", |_| {}).await;
        }
        present.restore_at("second", Restoring::replace_former_stores).await;
        let (token, file) = present.witnesses_at("second").await;
        for address in ["first", "third", "fourth"] {
            former.open_with(former.newcomer(address)).await.unwrap();
            let old = [former.copy().await, former.copy().await];
            let term = old[0].open_with(old[0].newcomer(address)).await.unwrap();
            assert!(term.hear(&token, &SECRET).await.is_err(), "{address}");
            assert!(old[1].open_with(SeenMarks::load(&file, address)).await.is_err(), "{address}");
        }
        // A later rehearsal is still one.
        let rehearsal = present.copy().await;
        let (token, file) = rehearsal.witnesses_of_a_restore("spare").await;
        let term = present.open_with(SeenMarks::load(&file, "second")).await.unwrap();
        term.hear(&token, &SECRET).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_refuses_a_deployment_that_was_founded_in_the_place_of_its_own() {
    let [older, lost, emptied] = [Stores::new().await, Stores::new().await, Stores::new().await];
    older.open_with(older.newcomer("here")).await.unwrap();
    let remembering = lost.newcomer("here");
    lost.open_with(remembering.clone()).await.unwrap();
    assert!(emptied.open_with(emptied.newcomer("here")).await.unwrap().is_cold());
    assert!(matches!(emptied.open_with(remembering.clone()).await, Err(Error::Refused(_))));
    assert!(emptied.open_with(emptied.newcomer("here")).await.is_err(), "it left no alarm");

    assert_eq!(emptied.restore().await.unwrap().len(), 1);
    emptied.open_with(remembering.clone()).await.unwrap();
    // A machine may be given to another deployment, whose bucket has the same address.
    older.open_with(remembering).await.unwrap();
}

/// The earlier version's file says neither where nor when it saw a mark.
#[tokio::test]
async fn or_at_another_address_if_it_has_refused_those_stores_while_they_were_empty() {
    for has_refused in [false, true] {
        let stores = Stores::new().await;
        let (file, value) =
            (stores._dir.path().join("seen"), &[[7, 0, 0, 0, 0, 0, 0, 0]; 5].concat());
        let earlier = Envelope { version: 6, deployment: Deployment::default(), value };
        std::fs::write(&file, earlier.seal("seen-marks")).unwrap();
        let remembering = SeenMarks::load(&file, "new");
        if has_refused {
            assert!(stores.open_with(remembering.clone()).await.is_err());
        }
        stores.open_with(stores.newcomer("new")).await.unwrap();
        assert_eq!(stores.open_with(remembering).await.is_err(), has_refused);
    }
}

#[tokio::test]
async fn a_standby_refuses_a_deployment_that_was_founded_at_its_new_address() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    lost.open_with(lost.newcomer("old")).await.unwrap();
    let file = lost.file_of_a_standby("old").await;
    let standby = || SeenMarks::load(&file, "new");
    // It would have refused them, had it been elected first.
    assert!(matches!(Stores::new().await.open_with(standby()).await, Err(Error::Refused(_))));

    emptied.open_with(emptied.newcomer("new")).await.unwrap();
    // A machine may be given to another service, which has a key of its own.
    emptied.open_with(standby().signing_as(b"another")).await.unwrap();
    let is_refused = emptied.open_with(standby()).await.is_err();
    assert!(is_refused, "it leads a deployment that has taken the place of its own");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn so_does_a_standby_whose_file_an_earlier_version_wrote_last() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    lost.open_with(lost.newcomer("old")).await.unwrap();
    let file = lost.file_of_a_standby("old").await;
    // Earlier versions noted a mark under its address alone. Here the signer's place is zeros.
    let bytes = std::fs::read(&file).unwrap();
    let sealed = Envelope::open("seen-marks", &bytes).unwrap();
    let mut entries = Vec::from_iter(sealed.value.chunks(80));
    entries.retain(|entry| entry[40..56] != [0; 16]);
    assert_eq!((sealed.value.len(), entries.len()), (160, 1));
    std::fs::write(&file, Envelope { value: entries[0], ..sealed }.seal("seen-marks")).unwrap();
    let standby = || SeenMarks::load(&file, "new");
    assert!(matches!(Stores::new().await.open_with(standby()).await, Err(Error::Refused(_))));

    emptied.open_with(emptied.newcomer("new")).await.unwrap();
    let is_refused = emptied.open_with(standby()).await.is_err();
    assert!(is_refused, "known issue: it leads a deployment that has taken the place of its own");
}

#[tokio::test(start_paused = true)]
async fn so_does_a_worker_or_a_client_if_no_coordinator_remembers() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    let former = lost.open_with(lost.newcomer("old")).await.unwrap();
    let (token, of_another_key) = (former.token(&SECRET), former.token(&[2; 32]));
    let term = emptied.open_with(emptied.newcomer("new")).await.unwrap();
    term.hear(&of_another_key, &SECRET).await.unwrap();
    for at in (0..token.len()).filter(|&at| &token[at..=at] != "0") {
        term.hear(&format!("{}0{}", &token[..at], &token[at + 1..]), &SECRET).await.unwrap();
    }
    // Two deployments that serve side by side stop neither.
    Archive::of(former.clone()).put(&[]).await.unwrap();
    term.hear(&former.token(&SECRET), &SECRET).await.unwrap();
    former.hear(&term.token(&SECRET), &SECRET).await.unwrap();

    assert!(term.hear(&token, &SECRET).await.is_err());
    assert!(emptied.open().await.is_err(), "it left no alarm");
    emptied.restore_at("new", Restoring::accept_loss).await;
    emptied.open().await.unwrap().0.hear(&token, &SECRET).await.unwrap();
}

/// Whether a token of an earlier deployment stops one that has taken a circuit since.
async fn a_late_token_stops_a_newer_deployment() -> bool {
    let [first, second] = [Stores::new().await, Stores::new().await];
    let token = first.open_with(first.newcomer("old")).await.unwrap().token(&SECRET);
    let term = second.open_with(second.newcomer("new")).await.unwrap();
    term.commit(vec![put("circuit/0", "value")]).await.unwrap();
    term.hear(&token, &SECRET).await.is_err()
}

#[tokio::test]
async fn no_worker_of_one_service_stops_a_second_that_is_in_use_with_the_same_key() {
    assert!(!a_late_token_stops_a_newer_deployment().await);
}

/// No fix exists: the inputs are those of the test before.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_late_worker_stops_a_deployment_that_has_taken_the_place_of_its_own() {
    assert!(a_late_token_stops_a_newer_deployment().await, "known issue: it goes on serving");
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_the_marks_is_lossless_only_where_the_former_witnesses_are_heard() {
    let lost = Stores::new().await;
    lost.open_with(lost.newcomer("here")).await.unwrap();
    for address in ["here", "there"] {
        let (empty, blobs, seen) =
            (Stores::new().await, lost.blobs.clone(), lost.newcomer(address));
        let restoring = Restoring::look(empty.raw, blobs, worth, None, seen, 1).await.unwrap();
        assert_eq!(restoring.is_lossless(), address == "here");
    }
}

/// The metadata store is lost, and the bucket is put back at its own address.
#[tokio::test(start_paused = true)]
async fn a_restore_that_replaces_the_former_stores_still_hears_witnesses_of_an_old_bucket() {
    for was_a_spare in [false, true] {
        let stores = Stores::new().await;
        stores.open_with(stores.newcomer("first")).await.unwrap();
        let here = if was_a_spare { "second" } else { "first" };
        stores.restore_at(here, |_| {}).await;
        let old = stores.copy().await;
        let (token, _) = stores.witnesses_at(here).await;
        let (of_a_rehearsal, _) = stores.copy().await.witnesses_of_a_restore("spare").await;

        let restored = Stores { blobs: old.blobs.clone(), ..Stores::new().await };
        for _ in 0..2 {
            restored.restore_at(here, Restoring::replace_former_stores).await;
            restored.open_with(restored.newcomer(here)).await.unwrap();
        }
        let term = restored.open_with(restored.newcomer(here)).await.unwrap();
        term.hear(&of_a_rehearsal, &SECRET).await.unwrap();
        assert!(term.hear(&token, &SECRET).await.is_err(), "{was_a_spare}");

        restored.restore_at(here, Restoring::accept_loss).await;
        restored.open().await.unwrap().0.hear(&token, &SECRET).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn production_may_move_before_a_rehearsal_and_after_one_that_it_has_outlived() {
    let production = Stores::new().await;
    for address in ["first", "second"] {
        let term = production.open_with(production.newcomer(address)).await.unwrap();
        term.commit(vec![put("job/0", address)]).await.unwrap();
    }
    let rehearsal = production.copy().await;
    let (token, file) = rehearsal.witnesses_of_a_restore("spare").await;
    for address in ["second", "third"] {
        let term = production.open_with(SeenMarks::load(&file, address)).await.unwrap();
        term.hear(&token, &SECRET).await.unwrap();
    }
}

/// Which mark is taken goes by the order of the addresses' hashes, so both orders are tried.
#[tokio::test(start_paused = true)]
async fn a_start_on_the_empty_stores_of_a_move_raises_no_alarm_after_a_rehearsal() {
    let mut refusals = Vec::new();
    for (home, spare) in [("first", "second"), ("second", "first")] {
        let production = Stores::new().await;
        production.open_with(production.newcomer(home)).await.unwrap();
        let rehearsal = production.copy().await;
        let (_, file) = rehearsal.witnesses_of_a_restore(spare).await;
        production.open_with(SeenMarks::load(&file, home)).await.unwrap();
        let file = production.file_of(SeenMarks::load(&file, home)).await;
        let moved = || SeenMarks::load(&file, "new");
        // Without the early start, it accepts the copy.
        production.copy().await.open_with(moved()).await.unwrap();

        let early = moved();
        assert!(matches!(
            Stores::new().await.open_with(early.clone()).await,
            Err(Error::Refused(_))
        ));
        refusals.extend(production.copy().await.open_with(early).await.err());
    }
    assert!(refusals.is_empty(), "a sound copy is refused: {refusals:?}");
}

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
        Archive::of(term).put(&[]).await.unwrap();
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
            Archive::of(term.clone()).put(&[]).await.unwrap();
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
    Archive::of(term.clone()).put(&[]).await.unwrap();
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
#[should_panic(expected = "known issue")]
async fn a_live_job_of_the_backup_outlasts_any_damage_to_an_older_store() {
    let from = look_at_an_older_snapshot_without("count").await;
    assert!(from.records().contains_key("job/1"), "known issue: the job is given up");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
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
    let from = from.unwrap();
    assert!(!from.losses().is_empty());
    let is_back = from.records().get("job/0").is_some_and(|job| job == b"cancelled");
    assert!(!is_back, "known issue: the cancelled job is back");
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
    assert_eq!((put("first").await, put("first").await), (Ok(Vec::new()), Ok(Vec::new())));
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
