//! A tenant's file as it was when a call began. The tenant may open it for its next batch at any time.
//!
//! A write through a mapping changes none of the file's times. So each piece is hashed first, and
//! compared when it is read again. If all agree, the file held just that between the two passes.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use shardproof_circuit::Fingerprints;
use shardproof_slicing::{blocking, raise_file_limit};

use crate::Error;

const PIECE_BYTES: u64 = 1 << 20;
const HASHES_AT_ONCE: usize = 8;
const FILES_AT_ONCE: usize = 4;
const FEW_FILES: usize = 64;

/// What is done with one piece of a file, given its number.
type Work<T> = fn(&Source, u64) -> Result<T, Error>;

#[derive(Clone)]
pub(crate) struct Source {
    pub path: PathBuf,
    file: Arc<File>,
    was: Metadata,
    pub fingerprints: Arc<Fingerprints>,
    /// Set once a piece has differed. The request that it breaks reports only a broken connection.
    is_spoiled: Arc<AtomicBool>,
}

impl Source {
    pub async fn open_all(paths: &[impl AsRef<Path> + Sync]) -> Result<Vec<Self>, Error> {
        // Each stays open, and a batch may have more than the usual limit of 1,024.
        if paths.len() > FEW_FILES {
            raise_file_limit();
        }
        let all: Vec<_> =
            paths.iter().map(|path| Self::open(path.as_ref())).collect::<Result<_, _>>()?;
        let hashed = Vec::from_iter(all.into_iter().map(Self::hashed));
        stream::iter(hashed).buffered(FILES_AT_ONCE).try_collect().await
    }

    async fn hashed(self) -> Result<Self, Error> {
        let pieces = self.map(self.bytes(), |it, piece| Ok(Fingerprints::of(&it.read(piece)?)));
        let add = async |all: Fingerprints, next| Ok(all.then(next));
        let fingerprints = pieces.try_fold(Fingerprints::default(), add).await?.into();
        Ok(Self { fingerprints, ..self })
    }

    fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let (file, (fingerprints, is_spoiled)) = (File::open(path)?, Default::default());
            let (path, was) = (path.into(), file.metadata()?);
            io::Result::Ok(Self { path, was, file: file.into(), fingerprints, is_spoiled })
        };
        open().map_err(|error| Error::file(path, error))
    }

    fn read(&self, piece: u64) -> Result<Bytes, Error> {
        let at = piece * PIECE_BYTES;
        let mut bytes = vec![0; PIECE_BYTES.min(self.bytes() - at) as usize];
        let read = self.file.read_exact_at(&mut bytes, at);
        self.check_unchanged()?;
        read.map_err(|error| Error::file(&self.path, error)).and(Ok(bytes.into()))
    }

    /// A piece as it was when it was hashed.
    fn compared(&self, piece: u64) -> Result<Bytes, Error> {
        let bytes = self.read(piece)?;
        if !self.fingerprints.fit(piece * PIECE_BYTES, &bytes) {
            self.is_spoiled.store(true, Relaxed);
            return Err(self.changed());
        }
        Ok(bytes)
    }

    /// Does `work` for each of the pieces that hold its first `bytes`.
    fn map<T: Send + 'static>(&self, bytes: u64, work: Work<T>) -> BoxStream<'_, Result<T, Error>> {
        let start = move |piece| {
            let source = self.clone();
            blocking(move || work(&source, piece))
        };
        let pieces = 0..bytes.min(self.bytes()).div_ceil(PIECE_BYTES);
        stream::iter(pieces).map(start).buffered(HASHES_AT_ONCE).boxed()
    }

    /// At least its first `bytes`, if it has so many.
    pub async fn start(&self, bytes: u64) -> Result<Bytes, Error> {
        Ok(self.map(bytes, Self::compared).try_collect::<Vec<_>>().await?.concat().into())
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
        if self.is_spoiled.load(Relaxed) || self.path.metadata().is_ok_and(is_touched) {
            return Err(self.changed());
        }
        self.compare(self.file.metadata())
    }

    pub fn changed(&self) -> Error {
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
                let piece = at / PIECE_BYTES;
                let rest = source.compared(piece)?.slice((at % PIECE_BYTES) as usize..);
                Ok(Some((rest, (source, (piece + 1) * PIECE_BYTES))))
            };
            blocking(read).await
        };
        stream::try_unfold((self, start), next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_piece_leaves_once_the_file_has_changed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(PIECE_BYTES + 1).unwrap();
        file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        let mut pieces =
            Source::open_all(&[file.path()]).await.unwrap().remove(0).pieces(0).boxed();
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
