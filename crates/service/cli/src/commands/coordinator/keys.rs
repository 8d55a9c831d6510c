//! The keys by which a coordinator knows its service, and knows a backup to be of it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use shardproof_digest::Digest;
use shardproof_protocol::Identity;
use shardproof_store::HighWaterMark;

use super::receipt_key_file;

/// What a command was given of the files from `configure`.
pub struct Keys {
    receipts: Option<Identity>,
    /// A hash of the certificate's key.
    certificate: Option<[u8; 32]>,
    /// A receipt key in `--dir` is lost with that disk, and a backup brings its own. So the
    /// certificate's key must stand in for it.
    is_in_folder: bool,
}

impl Keys {
    /// `receipts` is the key that is in the file `named`, or by default in `dir`.
    pub fn new(
        receipts: Option<Identity>,
        named: Option<&Path>,
        dir: &Path,
        tls_key: Option<&Path>,
    ) -> Result<Self> {
        let hash = |file: &Path| {
            let mut pem =
                fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            pem.retain(|byte| !byte.is_ascii_whitespace());
            anyhow::Ok(Digest::of(&pem).0)
        };
        let own = receipt_key_file(None, dir, false).0.canonicalize().ok();
        let is_in_folder = named.is_none_or(|it| own.is_some() && it.canonicalize().ok() == own);
        Ok(Self { receipts, certificate: tls_key.map(hash).transpose()?, is_in_folder })
    }

    /// The secret that names the service, if that is not the receipt key.
    pub fn stand_in(&self) -> Option<[u8; 32]> {
        self.certificate.filter(|_| self.is_in_folder)
    }

    /// Makes `seen`, which is cell 0's, refuse a backup that names other keys.
    pub fn tell(&self, mut seen: HighWaterMark) -> HighWaterMark {
        if let Some(key) = &self.receipts {
            seen = seen.signing_as(key.address().to_string().as_bytes()).with_secret(&key.secret());
        }
        self.certificate.iter().fold(seen, |seen, key| seen.certified_by(key, self.is_in_folder))
    }
}
