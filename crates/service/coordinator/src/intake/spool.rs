//! Files on the local disk that hold an upload while it is being used.
//!
//! They are never synced, and nothing is promised on their strength. So those of an earlier
//! process cannot be trusted, and are deleted. Their bytes are hashed on the way in, and nothing
//! that was read from one is acted on until [`Spool::check`] has found them unchanged.

use std::collections::HashMap;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use shardproof_circuit::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_slicing::blocking;
use tempfile::NamedTempFile;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::{Incoming, store_error};

/// Each is a circuit or a witness, so this bounds a tenant's use of the disk.
const FILES_A_TENANT: usize = 16;
const PIECES_AHEAD: usize = 16;
/// A disk with less room than this for spools is full.
const LEAST_ROOM: u64 = 64 << 20;

#[derive(Clone)]
pub struct Spools {
    dir: PathBuf,
    quotas: Arc<Mutex<HashMap<String, Arc<Semaphore>>>>,
}

impl Spools {
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        if dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        fs::create_dir_all(&dir)?;
        Ok(Self { dir, quotas: Arc::default() })
    }

    /// What spools take counts as room: tenants could fill the next leader's disk just as well.
    pub fn check_room(&self) -> io::Result<()> {
        let files = fs::read_dir(&self.dir)?.filter_map(|file| file.ok()?.metadata().ok());
        let lacking = LEAST_ROOM.saturating_sub(files.map(|file| 512 * file.blocks()).sum());
        if lacking == 0 {
            return Ok(());
        }
        match fallocate(tempfile::tempfile_in(&self.dir)?, FallocateFlags::empty(), 0, lacking) {
            Err(Errno::OPNOTSUPP) => Ok(()),
            reserved => Ok(reserved?),
        }
    }

    /// The file has `length` bytes from the start, so that it can be mapped once, before it is
    /// filled. They take no room until then.
    pub fn create(&self, tenant: &str, length: u64) -> Result<Arc<Spool>, ApiError> {
        let mut quotas = self.quotas.lock().expect("no holder panics");
        let quota =
            quotas.entry(tenant.into()).or_insert_with(|| Semaphore::new(FILES_A_TENANT).into());
        let _quota = quota.clone().try_acquire_owned().map_err(|_| {
            let message = format!("{FILES_A_TENANT} files are part way in, which is the limit");
            ApiError::new(ErrorCode::QueueFull, message).retry_after(1000)
        })?;
        drop(quotas);
        let file = NamedTempFile::new_in(&self.dir).map_err(disk_error)?;
        file.as_file().set_len(length).map_err(disk_error)?;
        Ok(Arc::new(Spool {
            file,
            filled: watch::Sender::new(0),
            writer: Mutex::default(),
            _quota,
        }))
    }
}

pub fn disk_error(error: io::Error) -> ApiError {
    store_error(format_args!("the coordinator cannot use its disk: {error}"))
}

/// It is filled from the front, and what is filled never changes. Dropping it deletes it.
pub struct Spool {
    file: NamedTempFile,
    filled: watch::Sender<u64>,
    writer: Mutex<Writer>,
    _quota: OwnedSemaphorePermit,
}

#[derive(Default)]
struct Writer {
    /// Of what is filled, as it arrived.
    hasher: blake3::Hasher,
    has_failed: bool,
}

impl Spool {
    pub fn path(&self) -> &Path {
        self.file.path()
    }

    pub fn filled(&self) -> u64 {
        *self.filled.borrow()
    }

    /// Whether a write has failed, most likely on a full disk.
    pub fn has_failed(&self) -> bool {
        self.writer().has_failed
    }

    /// That of the bytes that arrived, whatever the disk has made of them.
    pub fn digest(&self) -> Digest {
        self.writer().hasher.finalize().into()
    }

    /// Fails unless the disk still has the bytes that arrived. It vouches for reads before it.
    pub async fn check(self: &Arc<Self>) -> Result<(), ApiError> {
        let spool = self.clone();
        let check = move || {
            let (arrived, mut found) = (spool.writer().hasher.clone(), blake3::Hasher::new());
            found.update_reader(fs::File::open(spool.path())?.take(arrived.count()))?;
            let changed = || io::Error::other("a file has changed there since it arrived");
            (found.finalize() == arrived.finalize()).then_some(()).ok_or_else(changed)
        };
        blocking(check).await.map_err(disk_error)
    }

    pub async fn filled_to(&self, bytes: u64) {
        let _ = self.filled.subscribe().wait_for(|&filled| filled >= bytes).await;
    }

    pub fn read(&self, offset: u64, bytes: u64) -> io::Result<Bytes> {
        let mut part = vec![0; bytes as usize];
        self.file.as_file().read_exact_at(&mut part, offset).map(|()| part.into())
    }

    /// Takes in `body`, which starts at `offset`. That must not be beyond what is filled.
    pub async fn receive(
        self: &Arc<Self>,
        mut offset: u64,
        mut body: Incoming,
    ) -> Result<(), ApiError> {
        let (queue, mut queued) = mpsc::channel::<Bytes>(PIECES_AHEAD);
        let spool = self.clone();
        let write = blocking(move || {
            while let Some(piece) = queued.blocking_recv() {
                spool.write(offset, &piece).map_err(disk_error)?;
                offset += piece.len() as u64;
            }
            Ok(())
        });
        let read = async move {
            while let Some(piece) = body.next().await?
                && queue.send(piece).await.is_ok()
            {
                body.give_way().await;
            }
            Ok(())
        };
        let (read, written) = tokio::join!(read, write);
        written.and(read)
    }

    /// The writer of a broken call may still be at work when that of the next one starts.
    fn write(&self, offset: u64, piece: &[u8]) -> io::Result<()> {
        let mut writer = self.writer();
        let filled = self.filled();
        if let Some(new) = piece.get((filled - offset) as usize..) {
            self.file
                .as_file()
                .write_all_at(new, filled)
                .inspect_err(|_| writer.has_failed = true)?;
            writer.hasher.update(new);
            self.filled.send_replace(filled + new.len() as u64);
        }
        Ok(())
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().expect("no holder panics")
    }
}
