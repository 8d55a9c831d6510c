//! A pair of embedded stores, and what the tests do to them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use shardproof_store::{
    Blobs, Deployment, DurableLog, Envelope, Error, HighWaterMark, Restoring, StoreConfig, Term,
    Worth, Write,
};
use tempfile::TempDir;

pub type Records = BTreeMap<String, Vec<u8>>;

pub const SECRET: [u8; 32] = [1; 32];

pub struct Stores {
    pub raw: Arc<dyn Term>,
    pub blobs: Blobs,
    pub _dir: TempDir,
}

pub fn worth(key: &str) -> Worth {
    if key.starts_with("entry/") { Worth::Replaceable } else { Worth::Irreplaceable }
}

pub fn put(key: &str, value: impl Into<Vec<u8>>) -> Write {
    Write::Put(key.into(), value.into())
}

impl Stores {
    pub async fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let (metadata, blobs) = StoreConfig::embedded(dir.path()).open().await.unwrap();
        Self { raw: metadata.lead("").await.unwrap(), blobs, _dir: dir }
    }

    pub async fn open(&self) -> Result<(Arc<DurableLog>, Records), Error> {
        DurableLog::open(
            self.raw.clone(),
            self.blobs.clone(),
            worth,
            rand::random(),
            <_>::default(),
        )
        .await
    }

    pub async fn commit(&self, writes: Vec<Write>) {
        self.open().await.unwrap().0.commit(writes).await.unwrap();
    }

    pub async fn records(&self) -> Records {
        self.open().await.unwrap().1
    }

    /// With one record, and one mark of this number.
    pub async fn in_format_6(number: u64, key: &str, value: &str) -> Self {
        Self::all_in_format_6(number, &[(key, value)]).await
    }

    pub async fn all_in_format_6(number: u64, records: &[(&str, &str)]) -> Self {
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

    pub async fn look(&self) -> Result<Restoring, Error> {
        let (raw, blobs) = (self.raw.clone(), self.blobs.clone());
        Restoring::look(raw, blobs, worth, None, <_>::default(), rand::random()).await
    }

    /// Returns what it lost.
    pub async fn restore(&self) -> Result<Vec<String>, Error> {
        let mut restoring = self.look().await?;
        restoring.fence(Duration::ZERO).await?;
        let losses = restoring.losses().to_vec();
        restoring.finish(Vec::new()).await.and(Ok(losses))
    }

    /// As a copy of the disks is.
    pub async fn copy(&self) -> Self {
        let (copy, records) = (Self::new().await, self.raw.scan("").await.unwrap().into_iter());
        copy.raw.commit(records.map(|(key, value)| put(&key, value)).collect()).await.unwrap();
        for key in self.blobs.list("").await.unwrap() {
            copy.blobs.put(&key, self.blobs.get_if(&key, |_| true).await.unwrap()).await.unwrap();
        }
        copy
    }

    pub async fn open_with(&self, seen: HighWaterMark) -> Result<Arc<DurableLog>, Error> {
        let (raw, blobs) = (self.raw.clone(), self.blobs.clone());
        Ok(DurableLog::open(raw, blobs, worth, rand::random(), seen).await?.0)
    }

    /// A coordinator that remembers nothing, has `--found`, and knows the bucket by this address.
    pub fn newcomer(&self, address: &str) -> HighWaterMark {
        HighWaterMark::load(&self._dir.path().join("absent"), address).founding(true)
    }

    pub async fn restore_at(&self, address: &str, ask: fn(&mut Restoring)) {
        let (raw, blobs, seen) = (self.raw.clone(), self.blobs.clone(), self.newcomer(address));
        let restoring = Restoring::look(raw, blobs, worth, None, seen, rand::random());
        let mut restoring = restoring.await.unwrap();
        ask(&mut restoring);
        restoring.fence(SystemTime::UNIX_EPOCH.elapsed().unwrap()).await.unwrap();
        restoring.finish(Vec::new()).await.unwrap();
    }

    /// Restores them at this address, and leads. Returns a token, and a coordinator's file.
    pub async fn observers_of_a_restore(&self, address: &str) -> (String, PathBuf) {
        self.restore_at(address, |_| {}).await;
        self.observers_at(address).await
    }

    pub async fn observers_at(&self, address: &str) -> (String, PathBuf) {
        let token = self.open_with(self.newcomer(address)).await.unwrap().token(&SECRET);
        (token, self.file_of_a_standby(address).await)
    }

    /// The file of a coordinator that has watched the bucket at this address.
    pub async fn file_of_a_standby(&self, address: &str) -> PathBuf {
        self.file_of(self.newcomer(address)).await
    }

    /// What that coordinator remembers, once it has seen the bucket's latest mark too.
    pub async fn file_of(&self, seen: HighWaterMark) -> PathBuf {
        let file = self._dir.path().join("seen");
        let is_saved = async {
            while !file.exists() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! { never = seen.keep_up(&self.blobs, file.clone()) => never, () = is_saved => {} }
        file
    }

    pub async fn damage_marks(&self, latest: usize) {
        for mark in self.blobs.list("deployment").await.unwrap().iter().rev().take(latest) {
            self.blobs.put(mark, "damaged".into()).await.unwrap();
        }
    }

    pub async fn stored(&self, key: &str) -> Vec<u8> {
        self.raw.scan(key).await.unwrap().remove(0).1
    }
}
