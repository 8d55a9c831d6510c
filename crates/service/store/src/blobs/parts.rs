//! Keys that name a range of a blob, so that many small strings can be stored in one write.
//!
//! The parts of a blob tend to be wanted together, so the last few such blobs are kept in memory.

use std::num::NonZero;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lru::LruCache;
use tokio::sync::OnceCell;

use crate::Error;

const BLOBS_KEPT: NonZero<usize> = NonZero::new(128).unwrap();

/// The key of a range of a blob of about a megabyte at most. Only `get` takes it.
pub fn part_key(blob: &str, range: Range<u64>) -> String {
    format!("{blob}@{}-{}", range.start, range.end)
}

pub(super) fn split(key: &str) -> Option<(&str, Range<usize>)> {
    let (blob, range) = key.rsplit_once('@')?;
    let (start, end) = range.split_once('-')?;
    Some((blob, start.parse().ok()?..end.parse().ok()?))
}

pub(super) struct Wholes(Mutex<LruCache<String, Arc<OnceCell<Bytes>>>>);

impl Wholes {
    pub(super) fn new() -> Self {
        Self(Mutex::new(LruCache::new(BLOBS_KEPT)))
    }

    /// The blob, from memory if that copy `is_sound`. One that is not is forgotten.
    pub(super) async fn get_or<F: Future<Output = Result<Bytes, Error>>>(
        &self,
        blob: &str,
        is_sound: impl Fn(&Bytes) -> bool,
        fetch: impl Fn() -> F,
    ) -> Result<Bytes, Error> {
        let kept = || self.0.lock().expect("no holder panics");
        let cell = kept().get_or_insert_ref(blob, Arc::default).clone();
        let whole = cell.get_or_try_init(&fetch).await?;
        if is_sound(whole) {
            return Ok(whole.clone());
        }
        kept().pop(blob);
        fetch().await
    }
}
