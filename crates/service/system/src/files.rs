//! Files that appear whole or not at all, and that a power cut does not take back.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::{Builder, NamedTempFile};

/// The mode of a file for its owner alone. Its folder may have been there already, open to all.
pub const SECRET: u32 = 0o600;
/// The mode of a file that anybody may read.
pub const PUBLIC: u32 = 0o666;

/// A file beside its destination, which is removed unless it is put there.
pub struct PendingFile {
    /// To be written.
    pub file: NamedTempFile,
    destination: PathBuf,
}

impl PendingFile {
    /// A link at `path` is followed, and so stays a link.
    pub fn new(path: &Path, mode: u32) -> io::Result<Self> {
        let destination = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let mut builder = Builder::new();
        builder.prefix(".draft-").permissions(Permissions::from_mode(mode));
        Ok(Self { file: builder.tempfile_in(destination.with_file_name(""))?, destination })
    }

    /// Puts it in place of whatever is there.
    pub fn replace(self) -> io::Result<()> {
        File::open(self.file.path())?.sync_all()?;
        self.file.persist(&self.destination)?;
        File::open(self.destination.with_file_name(""))?.sync_all()
    }

    /// Fails if something is there.
    pub fn create(self) -> io::Result<()> {
        File::open(self.file.path())?.sync_all()?;
        self.file.persist_noclobber(&self.destination)?;
        File::open(self.destination.with_file_name(""))?.sync_all()
    }
}

/// As [`std::fs::write`].
pub fn write(path: &Path, bytes: impl AsRef<[u8]>, mode: u32) -> io::Result<()> {
    let mut draft = PendingFile::new(path, mode)?;
    draft.file.write_all(bytes.as_ref())?;
    draft.replace()
}
