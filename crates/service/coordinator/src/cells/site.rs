//! Where a coordinator finds the stores of cells 1, 2 and so on.

mod moving;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use shardproof_protocol::{Id, api::MAX_CELLS};
use shardproof_store::{Blobs, CELLS, Deployment, Error, HighWaterMark, Metadata, StoreConfig};

/// The stores of the cells after the first. The simulator has its own.
#[async_trait]
pub trait Site: Send + Sync {
    /// While this coordinator leads cell 0, it adds cells until there are so many.
    fn wanted(&self) -> u32;

    /// Where this coordinator keeps its own copy of the revocations, if it has a disk.
    fn revocations_file(&self) -> Option<PathBuf> {
        None
    }

    /// The cell's stores, founded or not.
    async fn stores(&self, cell: u32) -> Result<(Arc<dyn Metadata>, Blobs), Error>;

    /// The cells that may have a deployment, in order, given the `first` cell's bucket.
    async fn candidates(&self, _first: &Blobs) -> Result<Vec<u32>, Error> {
        Ok((1..MAX_CELLS).collect())
    }

    /// The deployment that is in a cell's stores, if there is one.
    async fn owner(&self, cell: u32) -> Result<Option<Deployment>, Error> {
        self.stores(cell).await?.1.owner().await
    }

    /// The stores of a cell that cell 0 has `listed`, and the marks that were seen there.
    async fn join(
        &self,
        cell: u32,
        _listed: Id,
    ) -> Result<(Arc<dyn Metadata>, Blobs, HighWaterMark), Error> {
        let (metadata, blobs) = self.stores(cell).await?;
        Ok((metadata, blobs, HighWaterMark::default()))
    }
}

/// The real [`Site`].
pub struct StoreSite {
    /// Cell 0's settings.
    pub stores: StoreConfig,
    /// Cell 0's file of seen marks.
    pub seen_marks: PathBuf,
    /// See [`Site::wanted`].
    pub wanted: u32,
}

/// The file of seen marks of the cell that is `listed` under this id, beside cell 0's.
pub fn seen_marks_file(first: &Path, listed: Id) -> PathBuf {
    first.with_added_extension(listed.to_string())
}

#[async_trait]
impl Site for StoreSite {
    fn wanted(&self) -> u32 {
        self.wanted
    }

    fn revocations_file(&self) -> Option<PathBuf> {
        Some(self.seen_marks.with_added_extension("revoked"))
    }

    async fn stores(&self, cell: u32) -> Result<(Arc<dyn Metadata>, Blobs), Error> {
        self.stores.of_cell(cell)?.open().await
    }

    async fn candidates(&self, first: &Blobs) -> Result<Vec<u32>, Error> {
        let (shared, mut all) = (first.folders(CELLS).await?, Vec::new());
        for cell in 1..MAX_CELLS {
            let StoreConfig { s3, s3_bucket, .. } = self.stores.of_cell(cell)?;
            let is_apart =
                s3.is_empty() || s3 != self.stores.s3 || s3_bucket != self.stores.s3_bucket;
            all.extend((is_apart || shared.contains(&cell.to_string())).then_some(cell));
        }
        Ok(all)
    }

    async fn owner(&self, cell: u32) -> Result<Option<Deployment>, Error> {
        let config = self.stores.of_cell(cell)?;
        // Opening embedded stores would make their folder.
        if config.s3.is_empty() && !config.dir.exists() {
            return Ok(None);
        }
        config.open().await?.1.owner().await
    }

    async fn join(
        &self,
        cell: u32,
        listed: Id,
    ) -> Result<(Arc<dyn Metadata>, Blobs, HighWaterMark), Error> {
        let (config, file) =
            (self.stores.of_cell(cell)?, seen_marks_file(&self.seen_marks, listed));
        let (metadata, blobs) = config.open().await?;
        let seen = HighWaterMark::load(&file, &config.bucket_address());
        let (following, bucket) = (seen.clone(), blobs.clone());
        tokio::spawn(async move { following.keep_up(&bucket, file).await });
        let metadata = moving::Moving::new(metadata);
        tokio::spawn(metadata.clone().follow(
            self.stores.clone(),
            config,
            listed,
            blobs.clone(),
            seen.clone(),
        ));
        Ok((metadata, blobs, seen))
    }
}
