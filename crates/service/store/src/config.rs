//! Which stores to use.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::metadata::{Embedded, Etcd};
use crate::{Blobs, Error, Metadata};

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub dir: PathBuf,

    pub etcd: Vec<String>,
    pub etcd_ca: Option<PathBuf>,
    pub etcd_cert: Option<PathBuf>,
    pub etcd_key: Option<PathBuf>,

    pub s3: Vec<String>,
    pub s3_bucket: String,
    pub s3_region: String,
    pub s3_ca: Option<PathBuf>,
    pub s3_access_key: Option<String>,
    pub s3_secret_key: Option<Secret>,
}

/// A string that stays out of logs.
#[derive(Clone)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

impl StoreConfig {
    pub const DEFAULT_BUCKET: &str = "shardproof";
    pub const DEFAULT_REGION: &str = "us-east-1";

    pub fn embedded(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            etcd: Vec::new(),
            etcd_ca: None,
            etcd_cert: None,
            etcd_key: None,
            s3: Vec::new(),
            s3_bucket: Self::DEFAULT_BUCKET.into(),
            s3_region: Self::DEFAULT_REGION.into(),
            s3_ca: None,
            s3_access_key: None,
            s3_secret_key: None,
        }
    }

    /// Connects lazily, so that a coordinator can start while its stores are down.
    pub async fn open(&self) -> Result<(Arc<dyn Metadata>, Blobs), Error> {
        match (self.etcd.is_empty(), self.s3.is_empty()) {
            (true, true) => {
                let blobs = Blobs::in_folder(self.dir.join("blobs"))?;
                Ok((Arc::new(Embedded::new(self.dir.clone())), blobs))
            }
            (false, false) => Ok((Arc::new(Etcd::new(self)?), Blobs::in_s3(self)?)),
            _ => Err(Error::Invalid(
                "give both --etcd and --s3, or neither: a new leader needs both halves of the state"
                    .into(),
            )),
        }
    }
}

pub(crate) fn read(pem: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(pem).map_err(|e| Error::Invalid(format!("cannot read {}: {e}", pem.display())))
}

/// Whoever gave certificates means to use them, and must not get plain text without noticing.
pub(crate) fn check_url(url: &str, has_certificates: bool) -> Result<(), Error> {
    let wanted = match url.split_once("://") {
        Some(("https", _)) => return Ok(()),
        Some(("http", _)) if !has_certificates => return Ok(()),
        _ if has_certificates => "https://, since certificates were given",
        _ => "http:// or https://",
    };
    Err(Error::Invalid(format!("{url} must start with {wanted}")))
}
