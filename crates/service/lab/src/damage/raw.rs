//! The stores as an operator's tools see them: etcd by its JSON API, S3 and the folder by name.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use shardproof_store::{CELLS, MAX_WRITES, StoreConfig, Term, Write};

use super::{Changes, Place};

/// Those of one cell. The embedded records can be reached only while their coordinator is stopped.
pub struct RawStores {
    config: StoreConfig,
    blobs: Box<dyn ObjectStore>,
    http: reqwest::Client,
}

impl RawStores {
    /// It needs no coordinator.
    pub fn open(config: StoreConfig) -> Result<Self> {
        let blobs: Box<dyn ObjectStore> = match config.s3.first() {
            None => {
                let folder = config.dir.join("blobs");
                std::fs::create_dir_all(&folder)?;
                Box::new(LocalFileSystem::new_with_prefix(folder)?)
            }
            Some(node) => Box::new(PrefixStore::new(
                AmazonS3Builder::new()
                    .with_endpoint(node)
                    .with_allow_http(true)
                    .with_region(&config.s3_region)
                    .with_bucket_name(&config.s3_bucket)
                    .with_access_key_id(config.s3_access_key.clone().context("no access key")?)
                    .with_secret_access_key(config.s3_secret_key.clone().context("no secret")?.0)
                    .build()?,
                config.prefix(),
            )),
        };
        Ok(Self { config, blobs, http: reqwest::Client::new() })
    }

    /// All of them, as they are stored.
    pub async fn records(&self) -> Result<BTreeMap<Place, Vec<u8>>> {
        let pairs = if self.config.etcd.is_empty() {
            self.embedded(async |term| term.scan("").await).await?
        } else {
            let prefix = self.etcd_prefix();
            let end = BASE64.encode([prefix.as_bytes(), &[0xff]].concat());
            let found =
                self.etcd("range", json!({ "key": self.etcd_key(""), "range_end": end })).await?;
            let pair = |pair: &Value| {
                let field = |name| BASE64.decode(pair[name].as_str().unwrap_or_default());
                Ok((String::from_utf8(field("key")?)?.split_off(prefix.len()), field("value")?))
            };
            found["kvs"].as_array().into_iter().flatten().map(pair).collect::<Result<_>>()?
        };
        Ok(pairs.into_iter().map(|(key, value)| (Place::Record(key), value)).collect())
    }

    /// The names of all of them.
    pub async fn blobs(&self) -> Result<Vec<Place>> {
        let places = self.blobs.list(None).map_ok(|blob| Place::Blob(blob.location.into()));
        let mut places: Vec<_> = places.try_collect().await?;
        places.retain(|place| place.key().split('/').next() != Some(CELLS));
        Ok(places)
    }

    /// `None` if nothing is there.
    pub async fn get(&self, place: &Place) -> Result<Option<Vec<u8>>> {
        let Place::Blob(name) = place else { return Ok(self.records().await?.remove(place)) };
        match self.blobs.get(&Path::parse(name)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?.into())),
        }
    }

    /// Makes each place hold what it is given.
    pub async fn apply(&self, changes: Changes) -> Result<()> {
        let mut writes = Vec::new();
        for change in changes {
            match change {
                (Place::Record(key), Some(value)) => writes.push(Write::Put(key, value)),
                (Place::Record(key), None) => writes.push(Write::Delete(key)),
                (Place::Blob(name), None) => self.blobs.delete(&Path::parse(name)?).await?,
                (Place::Blob(name), Some(bytes)) => {
                    self.blobs.put(&Path::parse(name)?, bytes.into()).await?;
                }
            }
        }
        for writes in writes.chunks(MAX_WRITES) {
            if self.config.etcd.is_empty() {
                self.embedded(async |term| term.commit(writes.to_vec()).await).await?;
            } else {
                let steps: Vec<_> = writes.iter().map(|it| self.etcd_step(it)).collect();
                self.etcd("txn", json!({ "success": steps })).await?;
            }
        }
        Ok(())
    }

    async fn embedded<T>(
        &self,
        work: impl AsyncFnOnce(Arc<dyn Term>) -> Result<T, shardproof_store::Error>,
    ) -> Result<T> {
        let term = self.config.open().await?.0.lead("").await?;
        let done = work(term.clone()).await;
        term.resign().await;
        Ok(done?)
    }

    async fn etcd(&self, call: &str, body: Value) -> Result<Value> {
        let url = format!("{}/v3/kv/{call}", self.config.etcd[0]);
        let response = self.http.post(url).body(body.to_string()).send().await?;
        Ok(serde_json::from_slice(&response.error_for_status()?.bytes().await?)?)
    }

    fn etcd_prefix(&self) -> String {
        format!("shardproof/{}records/", self.config.prefix())
    }

    fn etcd_key(&self, key: &str) -> String {
        BASE64.encode(self.etcd_prefix() + key)
    }

    fn etcd_step(&self, write: &Write) -> Value {
        match write {
            Write::Put(key, value) => {
                json!({ "request_put": { "key": self.etcd_key(key), "value": BASE64.encode(value) } })
            }
            Write::Delete(key) => json!({ "request_delete_range": { "key": self.etcd_key(key) } }),
        }
    }
}
