//! Room that the embedded stores keep on their disk, so that a full one can still empty itself.
//!
//! It is a file that holds nothing. When the service's own write finds the disk full, the file is
//! deleted, which lets a leader be elected, mark the bucket, end jobs and collect. Tenants' blobs are
//! refused until there is room to make the file again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::Error;

pub(crate) const BYTES: u64 = 16 << 20;
/// The folders of the blobs whose number and size tenants choose.
const TENANTS: [&str; 4] = ["_uploads/", "_waiting/", "keys/", "sources/"];

#[derive(Clone)]
pub(crate) struct Reserve(PathBuf);

impl Reserve {
    pub(crate) fn in_folder(dir: &Path) -> Self {
        Self(dir.join("reserve"))
    }

    /// Whether a blob may be written now.
    pub(crate) fn admit(&self, key: &str) -> Result<(), Error> {
        if !is_tenants(key) || self.0.exists() {
            return Ok(());
        }
        let Some(disk) = self.0.parent().and_then(|dir| statvfs(dir).ok()) else { return Ok(()) };
        let bytes = BYTES.min(disk.f_blocks * disk.f_frsize / 16);
        if disk.f_bavail * disk.f_frsize < 2 * bytes {
            return Err(Error::Full("the room that is left is kept for the records".into()));
        }
        // A file system that cannot do this has no reserve.
        let make = || {
            io::Result::Ok(fallocate(File::create(&self.0)?, FallocateFlags::empty(), 0, bytes)?)
        };
        if let Err(error) = make() {
            tracing::debug!("no room is kept in {}: {error}", self.0.display());
        }
        Ok(())
    }

    /// Gives the room up if this write needs it. Returns whether it is worth trying again.
    pub(crate) fn yields_to<T>(&self, key: &str, written: &Result<T, Error>) -> bool {
        matches!(written, Err(Error::Full(_)))
            && !is_tenants(key)
            && fs::remove_file(&self.0).is_ok()
    }
}

pub(crate) fn is_tenants(key: &str) -> bool {
    TENANTS.iter().any(|folder| key.starts_with(folder))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_goes_to_the_services_own_writes_and_comes_back() {
        let dir = tempfile::tempdir().unwrap();
        let (reserve, full) =
            (Reserve::in_folder(dir.path()), Err::<(), _>(Error::Full("".into())));
        for _ in 0..2 {
            reserve.admit("_uploads/1/pack").unwrap();
            assert!(!reserve.yields_to("_uploads/1/pack", &full) && reserve.0.exists());
            assert!(!reserve.yields_to("deployment/1", &Ok(())));
            assert!(reserve.yields_to("deployment/1", &full) && !reserve.0.exists());
        }
    }
}
