//! Stores that kill their process just before or just after a chosen durable write.
//!
//! The fuse is a file with a number. It burns down by one on each side of every write, to metadata
//! or to blobs, and at zero the file goes and so does the process. If the start of a key follows the
//! number, only commits that put such a record count.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use shardproof_store::{Blobs, Error, Metadata, Term, Write};

use crate::process::kill_self;

/// Wraps the stores, so that the process dies at the write which `file` names.
pub fn attach(
    file: PathBuf,
    metadata: Arc<dyn Metadata>,
    blobs: Blobs,
) -> (Arc<dyn Metadata>, Blobs) {
    let fuse = Fuse(Arc::new(Mutex::new(file)));
    (Arc::new(Fused { inner: metadata, fuse: fuse.clone() }), blobs.watched(move || fuse.burn(&[])))
}

#[derive(Clone)]
struct Fuse(Arc<Mutex<PathBuf>>);

impl Fuse {
    fn burn(&self, writes: &[Write]) {
        let file = self.0.lock().expect("a broken fuse has ended the test");
        let text = fs::read_to_string(&*file).unwrap_or_default();
        let (left, aim) = text.split_once(' ').unwrap_or((&text, ""));
        let is_aimed_at = |write: &_| matches!(write, Write::Put(key, _) if key.starts_with(aim));
        let counts = aim.is_empty() || writes.iter().any(is_aimed_at);
        let Some(left) = left.parse::<u64>().ok().filter(|_| counts) else { return };
        if left == 0 {
            fs::remove_file(&*file).expect("the fuse was just read");
            drop(file);
            // A blob is slow to land. Whatever does not wait for it gets the time to go ahead.
            if writes.is_empty() {
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
            kill_self();
        }
        fs::write(&*file, format!("{} {aim}", left - 1)).expect("the fuse was just read");
    }
}

struct Fused<T: ?Sized> {
    inner: Arc<T>,
    fuse: Fuse,
}

#[async_trait]
impl Metadata for Fused<dyn Metadata> {
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error> {
        Ok(Arc::new(Fused { inner: self.inner.lead(advertise).await?, fuse: self.fuse.clone() }))
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        self.inner.leader().await
    }
}

#[async_trait]
impl Term for Fused<dyn Term> {
    fn epoch(&self) -> u64 {
        self.inner.epoch()
    }

    async fn commit(&self, writes: Vec<Write>) -> Result<(), Error> {
        if writes.is_empty() {
            return self.inner.commit(writes).await;
        }
        // Whatever was sent too early gets the time to reach a worker, and be seen there.
        tokio::time::sleep(std::time::Duration::from_millis(3)).await;
        self.fuse.burn(&writes);
        let committed = self.inner.commit(writes.clone()).await;
        self.fuse.burn(&writes);
        committed
    }

    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        self.inner.scan(prefix).await
    }

    async fn lost(&self) {
        self.inner.lost().await;
    }

    async fn resign(&self) {
        self.inner.resign().await;
    }
}
