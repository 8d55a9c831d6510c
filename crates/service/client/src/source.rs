//! A tenant's file as it was when a call began. The tenant may open it for its next batch at any time.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, stream};
use shardproof_slicing::blocking;

use crate::Error;

const PIECE_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct Source {
    pub path: PathBuf,
    file: Arc<File>,
    was: Metadata,
}

impl Source {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let file = File::open(path)?;
            io::Result::Ok(Self { path: path.into(), was: file.metadata()?, file: file.into() })
        };
        open().map_err(|error| Error::file(path, error))
    }

    pub fn bytes(&self) -> u64 {
        self.was.len()
    }

    /// What was read of a file that has changed since may be part of another, or zeros.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        // `cp -p` puts the time of writing back, and not that of change. Moving the file alters
        // the latter too, and does no harm, so it counts only while the file has its name.
        let change = |file: &Metadata| (file.ctime(), file.ctime_nsec());
        let is_touched =
            |now: Metadata| now.ino() == self.was.ino() && change(&now) != change(&self.was);
        if self.path.metadata().is_ok_and(is_touched) {
            return Err(self.changed());
        }
        self.compare(self.file.metadata())
    }

    fn changed(&self) -> Error {
        Error::file(&self.path, "it changed while it was sent")
    }

    /// For whoever reads it by its name, which another file may have taken.
    pub fn check_path(&self) -> Result<(), Error> {
        self.check_unchanged().and(self.compare(self.path.metadata()))
    }

    fn compare(&self, now: io::Result<Metadata>) -> Result<(), Error> {
        let stamp = |file: &Metadata| (file.ino(), file.len(), file.modified().ok());
        match now.is_ok_and(|now| stamp(&now) != stamp(&self.was)) {
            true => Err(self.changed()),
            false => Ok(()),
        }
    }

    /// Each piece is checked after it is read and before it leaves, since the last one makes a job.
    pub fn pieces(self, start: u64) -> impl Stream<Item = Result<Bytes, Error>> {
        let next = |(source, at): (Self, u64)| async move {
            if at >= source.bytes() {
                return Ok(None);
            }
            let read = move || {
                let mut piece = vec![0; PIECE_BYTES.min(source.bytes() - at) as usize];
                let read = source.file.read_exact_at(&mut piece, at);
                source.check_unchanged()?;
                read.map_err(|error| Error::file(&source.path, error))?;
                Ok(Some((piece.into(), (source, at + PIECE_BYTES))))
            };
            blocking(read).await
        };
        stream::try_unfold((self, start), next)
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    #[tokio::test]
    async fn no_piece_leaves_once_the_file_has_changed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(PIECE_BYTES + 1).unwrap();
        file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        let mut pieces = Source::open(file.path()).unwrap().pieces(0).boxed();
        pieces.next().await.unwrap().unwrap();
        let change = || file.path().metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
        let before = change();
        // The clock of the file system moves in ticks.
        while change() == before {
            file.as_file().write_all_at(&[1], PIECE_BYTES).unwrap();
            file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        pieces.next().await.unwrap().unwrap_err();
    }
}
