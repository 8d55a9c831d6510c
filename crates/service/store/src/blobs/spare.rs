//! Spare names, so that no S3 object is overwritten while it is the only copy.
//!
//! In Garage, an overwrite that is interrupted at its last step destroys both the old object and
//! the new. So only the first attempt at a blob that is not there yet uses the blob's own key. Any
//! other goes to `KEY~/NONCE`, where a reader looks when the key itself gives nothing sound. An
//! earlier copy with other bytes is deleted, but only once the new one is durable.

use futures::TryStreamExt;
use object_store::ObjectStore;

use super::Key;
use super::s3::Node;
use crate::Error;

/// Callers' keys may not contain it.
pub(super) const MARK: char = '~';

pub(super) fn fresh(key: &Key) -> Result<Key, Error> {
    Ok(folder(key)?.join(format!("{:016x}", rand::random::<u64>())))
}

pub(super) async fn find(node: &Node, key: &Key) -> Result<Vec<Key>, Error> {
    Ok(node.list(Some(&folder(key)?)).map_ok(|spare| spare.location).try_collect().await?)
}

/// The key of the blob that is stored under `name`.
pub(super) fn key_of(name: &Key) -> String {
    name.as_ref().split(MARK).next().unwrap_or_default().to_owned()
}

fn folder(key: &Key) -> Result<Key, Error> {
    Key::parse(format!("{key}{MARK}")).map_err(Error::failed)
}
