//! Blobs as files under one folder.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use object_store::local::LocalFileSystem;
use tokio::fs;

use super::{Key, Objects};
use crate::Error;
use crate::reserve::Reserve;

pub(super) struct Folder {
    root: PathBuf,
    /// Only a coordinator's own folder has one.
    reserve: Option<Reserve>,
    pub(super) objects: Objects,
}

impl Folder {
    pub(super) fn open(root: PathBuf, reserve: Option<Reserve>) -> Result<Self, Error> {
        std::fs::create_dir_all(&root)?;
        // It holds witnesses. A folder that is another user's stays as that user has set it.
        // So does one that was given for a backup and has files already, which may be anybody's.
        if reserve.is_some() || root.read_dir()?.next().is_none() {
            let _ = std::fs::set_permissions(
                &root,
                std::os::unix::fs::PermissionsExt::from_mode(0o700),
            );
        }
        let root = root.canonicalize()?;
        // Any of these may be new. One that we may not read is not ours, and so not new.
        for folder in root.ancestors().filter_map(|folder| std::fs::File::open(folder).ok()) {
            let _ = folder.sync_all();
        }
        let objects = Arc::new(LocalFileSystem::new_with_prefix(&root)?.with_fsync(true));
        Ok(Self { root, reserve, objects })
    }

    /// Whether it is a coordinator's own, and not a backup.
    pub(super) fn is_embedded(&self) -> bool {
        self.reserve.is_some()
    }

    /// Makes a write of this key, with the reserve if it may have that.
    pub(super) async fn write<F>(&self, key: &str, ask: impl Fn(Objects) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        let Some(reserve) = &self.reserve else { return self.run(ask).await };
        reserve.admit(key)?;
        let written = self.run(&ask).await;
        if reserve.yields_to(key, &written) { self.run(ask).await } else { written }
    }

    /// Tries a few times, since `remove` may prune a folder just as a request is about to use it.
    pub(super) async fn run<T, F>(&self, ask: impl Fn(Objects) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        for _ in 0..8 {
            match ask(self.objects.clone()).await {
                Err(Error::Unavailable(_) | Error::NotFound(_)) => {}
                result => return result,
            }
        }
        ask(self.objects.clone()).await
    }

    pub(super) fn path(&self, key: &Key) -> PathBuf {
        self.root.join(key.as_ref())
    }

    /// Takes the remains of interrupted writes too, and the parents that this leaves empty.
    pub(super) async fn remove(&self, prefix: &Key) -> Result<(), Error> {
        let folder = self.path(prefix);
        match fs::remove_dir_all(&folder).await {
            Err(e) if matches!(e.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
            removed => removed?,
        }
        for parent in folder.ancestors().skip(1).take_while(|parent| *parent != self.root) {
            if fs::remove_dir(parent).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}
