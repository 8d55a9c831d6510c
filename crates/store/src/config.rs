//! Which stores to use, from flags, the environment or a configuration file.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::metadata::{Embedded, Etcd};
use crate::{Blobs, Error, Metadata};

const DEFAULT_DIR: &str = "shardproof-data";
const DEFAULT_BUCKET: &str = "shardproof";
const DEFAULT_REGION: &str = "us-east-1";

#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreConfig {
    /// Folder for this machine's files, the embedded stores among them
    #[arg(long, env = "SHARDPROOF_DIR", default_value = DEFAULT_DIR)]
    pub dir: PathBuf,

    /// URLs of all etcd members, to use instead of the embedded metadata store
    #[arg(long, env = "SHARDPROOF_ETCD", value_name = "URL,...", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Authority that signed etcd's certificates [default: the system's]
    #[arg(long, env = "SHARDPROOF_ETCD_CA", value_name = "PEM")]
    pub etcd_ca: Option<PathBuf>,
    /// Client certificate to show to etcd
    #[arg(long, env = "SHARDPROOF_ETCD_CERT", value_name = "PEM")]
    pub etcd_cert: Option<PathBuf>,
    /// Private key of that certificate
    #[arg(long, env = "SHARDPROOF_ETCD_KEY", value_name = "PEM")]
    pub etcd_key: Option<PathBuf>,

    /// URLs of all S3 nodes, to use instead of the embedded blob store
    #[arg(long, env = "SHARDPROOF_S3", value_name = "URL,...", value_delimiter = ',')]
    pub s3: Vec<String>,
    /// Bucket, which must exist and hold nothing else
    #[arg(long, env = "SHARDPROOF_S3_BUCKET", value_name = "NAME", default_value = DEFAULT_BUCKET)]
    pub s3_bucket: String,
    /// Region of the bucket
    #[arg(long, env = "SHARDPROOF_S3_REGION", value_name = "NAME", default_value = DEFAULT_REGION)]
    pub s3_region: String,
    /// Authority that signed the S3 nodes' certificates, besides the system's
    #[arg(long, env = "SHARDPROOF_S3_CA", value_name = "PEM")]
    pub s3_ca: Option<PathBuf>,
    /// S3 access key [default: the AWS_* variables, or the machine's role]
    #[arg(long, env = "SHARDPROOF_S3_ACCESS_KEY", value_name = "ID")]
    pub s3_access_key: Option<String>,
    /// Its secret; prefer the environment, since other users can read a command line
    #[arg(long, env = "SHARDPROOF_S3_SECRET_KEY", value_name = "SECRET", hide_env_values = true)]
    pub s3_secret_key: Option<Secret>,
}

/// A string that stays out of logs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(pub String);

impl From<String> for Secret {
    fn from(secret: String) -> Self {
        Self(secret)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self::embedded(DEFAULT_DIR)
    }
}

impl StoreConfig {
    pub fn embedded(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            etcd: Vec::new(),
            etcd_ca: None,
            etcd_cert: None,
            etcd_key: None,
            s3: Vec::new(),
            s3_bucket: DEFAULT_BUCKET.into(),
            s3_region: DEFAULT_REGION.into(),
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
                Ok((Arc::new(Embedded::new(self.dir.join("metadata.redb"))), blobs))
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
