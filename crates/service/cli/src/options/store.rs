use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use shardproof_store::{CELLS, Secret, StoreConfig};

#[derive(clap::Args)]
pub struct StoreOptions {
    /// Folder for this machine's files, the embedded stores among them
    #[arg(long, env = "SHARDPROOF_DIR", default_value = "shardproof-data")]
    dir: PathBuf,

    /// URLs of all etcd members, to use instead of the embedded metadata store
    #[arg(long, env = "SHARDPROOF_ETCD", value_name = "URL,...", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Authority that signed etcd's certificates [default: the system's]
    #[arg(long, env = "SHARDPROOF_ETCD_CA", value_name = "PEM")]
    etcd_ca: Option<PathBuf>,
    /// Client certificate to show to etcd
    #[arg(long, env = "SHARDPROOF_ETCD_CERT", value_name = "PEM")]
    etcd_cert: Option<PathBuf>,
    /// Private key of that certificate
    #[arg(long, env = "SHARDPROOF_ETCD_KEY", value_name = "PEM")]
    etcd_key: Option<PathBuf>,

    /// URLs of all S3 nodes, to use instead of the embedded blob store
    #[arg(long, env = "SHARDPROOF_S3", value_name = "URL,...", value_delimiter = ',')]
    s3: Vec<String>,
    /// Bucket, which must exist and hold nothing else
    #[arg(long, env = "SHARDPROOF_S3_BUCKET", value_name = "NAME", default_value = StoreConfig::DEFAULT_BUCKET)]
    s3_bucket: String,
    /// Region of the bucket
    #[arg(long, env = "SHARDPROOF_S3_REGION", value_name = "NAME", default_value = StoreConfig::DEFAULT_REGION)]
    s3_region: String,
    /// Authority that signed the S3 nodes' certificates, besides the system's
    #[arg(long, env = "SHARDPROOF_S3_CA", value_name = "PEM")]
    s3_ca: Option<PathBuf>,
    /// S3 access key [default: the AWS_* variables, or the machine's role]
    #[arg(long, env = "SHARDPROOF_S3_ACCESS_KEY", value_name = "ID")]
    s3_access_key: Option<String>,
    /// Its secret; prefer the environment, since other users can read a command line
    #[arg(long, env = "SHARDPROOF_S3_SECRET_KEY", value_name = "SECRET", hide_env_values = true)]
    s3_secret_key: Option<String>,

    /// TOML file that gives some cells an etcd or a bucket of their own
    #[arg(long, env = "SHARDPROOF_CELL_STORES", value_name = "FILE")]
    cell_stores: Option<PathBuf>,
}

impl StoreOptions {
    /// For a command that opens a coordinator's stores. Run by root, it would leave files in the
    /// embedded ones that the coordinator's own user cannot write, and the service would stop.
    pub fn for_maintenance(self) -> Result<StoreConfig> {
        let is_embedded = self.etcd.is_empty() || self.s3.is_empty();
        // The folder of a container's volume can have another owner than the stores in it.
        let mut owned = ["blobs", ""].iter().filter_map(|it| self.dir.join(it).metadata().ok());
        if let Some(owner) = owned.next().map(|found| found.uid()) {
            ensure!(
                !is_embedded || owner == 0 || !rustix::process::geteuid().is_root(),
                "{} belongs to user {owner}, who could not write what root leaves there; run this \
                 command as that user",
                self.dir.display()
            );
        }
        Ok(self.into())
    }

    /// The same for stores that must be there, since opening the embedded ones would create them.
    pub fn existing(self) -> Result<StoreConfig> {
        let is_embedded = self.etcd.is_empty() && self.s3.is_empty();
        let has = |name: &&str| !matches!(self.dir.join(name).try_exists(), Ok(false));
        ensure!(
            !is_embedded || ["blobs", "metadata.redb", "metadata.copy.redb", CELLS].iter().any(has),
            "{} holds no stores. Give the coordinator's own --dir, or its --etcd and --s3",
            self.dir.display()
        );
        self.for_maintenance()
    }
}

impl From<StoreOptions> for StoreConfig {
    fn from(options: StoreOptions) -> Self {
        Self {
            dir: options.dir,
            etcd: options.etcd,
            etcd_ca: options.etcd_ca,
            etcd_cert: options.etcd_cert,
            etcd_key: options.etcd_key,
            s3: options.s3,
            s3_bucket: options.s3_bucket,
            s3_region: options.s3_region,
            s3_ca: options.s3_ca,
            s3_access_key: options.s3_access_key,
            s3_secret_key: options.s3_secret_key.map(Secret),
            cell_stores: options.cell_stores,
            cell: 0,
        }
    }
}
