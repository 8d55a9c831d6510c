//! Where each cell's stores are.
//!
//! Cell 0 is at the root of each store, and cell k under `cells/k/`: in etcd, in the bucket and on
//! the local disk. That holds in stores of its own too, so no setting can give two cells one place.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::{Error, Secret, StoreConfig, config, parse_secret_toml};

/// The folder of all cells but the first. It is no part of cell 0.
pub const CELLS: &str = "cells";

/// One table of `--cell-stores`. What it leaves out is as for cell 0.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct Own {
    etcd: Option<Vec<String>>,
    etcd_ca: Option<PathBuf>,
    etcd_cert: Option<PathBuf>,
    etcd_key: Option<PathBuf>,
    s3: Option<Vec<String>>,
    s3_bucket: Option<String>,
    s3_region: Option<String>,
    s3_ca: Option<PathBuf>,
    s3_access_key: Option<String>,
    s3_secret_key: Option<String>,
}

fn read(file: &Path) -> Result<BTreeMap<u32, Own>, Error> {
    let bad = |why: &str| Error::Invalid(format!("cannot use {}: {why}", file.display()));
    let tables: BTreeMap<String, Own> =
        parse_secret_toml(&encoding_rs::UTF_8.decode(&config::read(file)?).0)
            .map_err(|why| bad(&why))?;
    let check = |(name, own): (String, Own)| match name.parse() {
        _ if [&own.etcd, &own.s3].into_iter().flatten().any(Vec::is_empty) => {
            Err(bad(&format!("[{name}] has an empty list of URLs")))
        }
        Ok(cell @ 1..) => Ok((cell, own)),
        _ => Err(bad(&format!("[{name}] must be the number of a cell, from 1 on"))),
    };
    tables.into_iter().map(check).collect()
}

impl StoreConfig {
    /// From cell 0's settings, those of any cell. The file is read each time, so that a cell can be
    /// added to it while the service runs.
    pub fn of_cell(&self, cell: u32) -> Result<Self, Error> {
        assert_eq!(self.cell, 0, "cells do not nest");
        let mut all = self.cell_stores.as_deref().map(read).transpose()?.unwrap_or_default();
        let (own, shared) = (all.remove(&cell).unwrap_or_default(), self.clone());
        if cell == 0 {
            return Ok(shared);
        }
        Ok(Self {
            dir: shared.dir.join(CELLS).join(cell.to_string()),
            etcd: own.etcd.unwrap_or(shared.etcd),
            etcd_ca: own.etcd_ca.or(shared.etcd_ca),
            etcd_cert: own.etcd_cert.or(shared.etcd_cert),
            etcd_key: own.etcd_key.or(shared.etcd_key),
            s3: own.s3.unwrap_or(shared.s3),
            s3_bucket: own.s3_bucket.unwrap_or(shared.s3_bucket),
            s3_region: own.s3_region.unwrap_or(shared.s3_region),
            s3_ca: own.s3_ca.or(shared.s3_ca),
            s3_access_key: own.s3_access_key.or(shared.s3_access_key),
            s3_secret_key: own.s3_secret_key.map(Secret).or(shared.s3_secret_key),
            cell_stores: shared.cell_stores,
            cell,
        })
    }

    /// What the names of this cell's keys and blobs begin with.
    pub fn prefix(&self) -> String {
        if self.cell == 0 { String::new() } else { format!("{CELLS}/{}/", self.cell) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(text: &str, cell: u32) -> Result<StoreConfig, Error> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let (s3, cell_stores) = (vec!["http://a".into()], Some(file.path().into()));
        StoreConfig { s3, cell_stores, ..StoreConfig::embedded("data") }.of_cell(cell)
    }

    #[test]
    fn a_cell_has_a_place_of_its_own_in_the_shared_stores_or_in_its_own() {
        let text = "\u{feff}[2]\r\ns3 = ['http://b']\r\ns3-bucket = 'two'\r\n";
        let addresses = [0, 1, 2].map(|cell| with(text, cell).unwrap().bucket_address());
        assert_eq!(
            addresses,
            ["http://a/shardproof", "http://a/shardproof/cells/1", "http://b/two/cells/2"]
        );
    }

    #[test]
    fn a_mistaken_file_is_refused_without_quoting_a_secret() {
        for text in
            ["[0]", "[one]", "[1]\ns3 = []", "[1]\nbucket = 'a'", "[1]\ns3-secret-key = 'hush"]
        {
            assert!(!with(text, 0).unwrap_err().to_string().contains("hush"));
        }
    }
}
