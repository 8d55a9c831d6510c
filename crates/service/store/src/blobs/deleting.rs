//! Deleting one blob.

use object_store::ObjectStoreExt;

use super::{Backend, Blobs, Objects, parse};
use crate::Error;

impl Blobs {
    /// It succeeds if there is no such blob. Nothing fences it, so it may land after a later write.
    pub async fn delete(&self, key: &str) -> Result<(), Error> {
        self.counters.add("delete", key, 0);
        let key = &parse(key)?;
        let delete = |objects: Objects| async move {
            match objects.delete(key).await.map_err(Error::from) {
                Err(Error::NotFound(_)) => Ok(()),
                deleted => deleted,
            }
        };
        match &*self.backend {
            Backend::Memory(objects) => delete(objects.clone()).await,
            Backend::Folder(folder) => folder.run(delete).await,
            Backend::S3(s3) => s3.any(0, |node| delete(node)).await,
        }
    }
}
