//! Which stores to use, from flags, the environment or a configuration file.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::metadata::Embedded;
use crate::{Blobs, Error, Metadata};

const DEFAULT_DIR: &str = "shardproof-data";

#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreConfig {
    /// Folder for this machine's files, the embedded stores among them
    #[arg(long, env = "SHARDPROOF_DIR", default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self::embedded(DEFAULT_DIR)
    }
}

impl StoreConfig {
    pub fn embedded(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into() }
    }

    pub async fn open(&self) -> Result<(Arc<dyn Metadata>, Blobs), Error> {
        let blobs = Blobs::in_folder(self.dir.join("blobs"))?;
        Ok((Arc::new(Embedded::new(self.dir.join("metadata.redb"))), blobs))
    }
}
