//! Which stores to use.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::metadata::{Embedded, Etcd};
use crate::{Blobs, Error, Metadata};

/// Where the stores are.
#[derive(Clone, Debug, PartialEq)]
pub struct StoreConfig {
    /// For the embedded stores, and for what a coordinator keeps on its own disk.
    pub dir: PathBuf,

    /// The URLs of etcd's members. With none, the metadata store is embedded.
    pub etcd: Vec<String>,
    /// The authority that signed etcd's certificates.
    pub etcd_ca: Option<PathBuf>,
    /// Our certificate, if etcd asks for one.
    pub etcd_cert: Option<PathBuf>,
    /// The private key of that certificate.
    pub etcd_key: Option<PathBuf>,

    /// The URLs of S3's nodes. With none, blobs are in a folder.
    pub s3: Vec<String>,
    /// It belongs to one deployment.
    pub s3_bucket: String,
    /// As it goes into signatures.
    pub s3_region: String,
    /// The authority that signed S3's certificates.
    pub s3_ca: Option<PathBuf>,
    /// The name of our key for S3.
    pub s3_access_key: Option<String>,
    /// Its secret.
    pub s3_secret_key: Option<Secret>,

    /// The file that gives some cells stores of their own.
    pub cell_stores: Option<PathBuf>,
    /// Whose part of the stores is meant. [`Self::of_cell`] sets it.
    pub cell: u32,
}

/// A string that stays out of logs.
#[derive(Clone, PartialEq)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

impl StoreConfig {
    /// Unless the operator names another.
    pub const DEFAULT_BUCKET: &str = "shardproof";
    /// Unless the operator names another.
    pub const DEFAULT_REGION: &str = "us-east-1";

    /// Both stores in one folder, with no server.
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
            cell_stores: None,
            cell: 0,
        }
    }

    /// Where the bucket is. For the embedded one, that is the path of its folder.
    pub fn bucket_address(&self) -> String {
        let Some(url) = self.s3.iter().min() else {
            let dir = self.dir.canonicalize().or_else(|_| std::path::absolute(&self.dir));
            return dir.unwrap_or_default().display().to_string();
        };
        format!("{url}/{}/{}", self.s3_bucket, self.prefix()).trim_end_matches('/').into()
    }

    /// Connects lazily, so that a coordinator can start while its stores are down.
    pub async fn open(&self) -> Result<(Arc<dyn Metadata>, Blobs), Error> {
        match (self.etcd.is_empty(), self.s3.is_empty()) {
            (true, true) => {
                let blobs = Blobs::embedded(&self.dir)?;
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
    // No store would be shown them, and a bucket's URL goes to every worker.
    if let Some((_, host)) = url.rsplit_once('@') {
        let why = "has a user or a password; give S3's keys, or etcd's certificate, as options";
        return Err(Error::Invalid(format!("the URL of {host} {why}")));
    }
    let wanted = match url.split_once("://") {
        Some(("https", _)) => return Ok(()),
        Some(("http", _)) if !has_certificates => return Ok(()),
        _ if has_certificates => "https://, since certificates were given",
        _ => "http:// or https://",
    };
    Err(Error::Invalid(format!("{url} must start with {wanted}")))
}
