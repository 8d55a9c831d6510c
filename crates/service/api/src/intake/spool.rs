//! Files on the local disk that hold an upload while it is being used.
//!
//! They are never synced, and nothing is promised on their strength. So those of an earlier
//! process cannot be trusted, and are deleted. Their bytes are hashed on the way in, and nothing
//! that was read from one is acted on until [`Spool::check`] has found them unchanged. A disk may
//! err only once, so each read is also compared with what arrived.

use std::io::Read;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;
use shardproof_circuit::PinnedFile;
use shardproof_digest::Digest;
use shardproof_kernels::{mapping_faults, survive_mapping_faults};
use shardproof_limits::{Limit, PerTenant, Permit};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_slicing::blocking;
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::{mpsc, watch};

use super::{Incoming, store_error};

/// Each is a circuit or a witness. Its first unpublished batch may have as many again.
const FILES_A_TENANT: u64 = 16;
const PIECES_AHEAD: usize = 16;
/// A disk with less room than this for spools is full.
const LEAST_ROOM: u64 = 64 << 20;

/// The folder of such files.
#[derive(Clone)]
pub struct Spools {
    dir: PathBuf,
    shares: Arc<PerTenant<Arc<Share>>>,
}

/// What a file is for.
#[derive(Clone, Copy)]
pub enum Kind {
    /// No record counts it, so it is taken only while the tenant's files are within its quota.
    Circuit {
        quota: u64,
    },
    Witness,
    /// Later batches must not keep out the one that they wait for.
    FirstWitness,
}

/// One tenant's use of the disk.
struct Share {
    files: Limit,
    first_files: Limit,
    bytes: AtomicU64,
}

impl Default for Share {
    fn default() -> Self {
        let [files, first_files] = [FILES_A_TENANT; 2].map(Limit::new);
        Self { files, first_files, bytes: AtomicU64::new(0) }
    }
}

impl Spools {
    /// Makes the folder anew.
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        if dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        survive_mapping_faults();
        Ok(Self { dir, shares: Arc::default() })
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
    pub fn create(&self, tenant: &str, kind: Kind, length: u64) -> Result<Arc<Spool>, ApiError> {
        let share = self.shares.of(tenant, Arc::default);
        let files = if let Kind::FirstWitness = kind { &share.first_files } else { &share.files };
        let _place = files.try_take(1).ok_or_else(|| {
            let message = format!("{FILES_A_TENANT} files are part way in, which is the limit");
            ApiError::new(ErrorCode::QueueFull, message).retry_after(1000)
        })?;
        let (file, path) = NamedTempFile::new_in(&self.dir).map_err(disk_error)?.into_parts();
        let pin = || PinnedFile::new(file, tempfile::tempfile_in(&self.dir)?, length);
        Ok(Arc::new(Spool {
            file: pin().map_err(disk_error)?,
            path,
            filled: watch::Sender::new(0),
            writer: Mutex::default(),
            length,
            faults: mapping_faults(),
            kind,
            share,
            _place,
        }))
    }
}

pub fn disk_error(error: io::Error) -> ApiError {
    store_error(format_args!("the coordinator cannot use its disk: {error}"))
}

/// It is filled from the front, and what is filled never changes. Dropping it deletes it.
pub struct Spool {
    file: PinnedFile,
    path: TempPath,
    filled: watch::Sender<u64>,
    writer: Mutex<Writer>,
    /// That which it was made with.
    length: u64,
    /// Of all mappings, before it was made.
    faults: u64,
    kind: Kind,
    share: Arc<Share>,
    _place: Permit,
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.share.bytes.fetch_sub(self.filled(), Relaxed);
    }
}

#[derive(Default)]
struct Writer {
    /// Of what is filled, as it arrived.
    hasher: blake3::Hasher,
    has_failed: bool,
}

impl Spool {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn file(&self) -> &PinnedFile {
        &self.file
    }

    pub fn filled(&self) -> u64 {
        *self.filled.borrow()
    }

    /// Whether a write has failed, most likely on a full disk.
    pub fn has_failed(&self) -> bool {
        self.writer().has_failed
    }

    /// Whether it has lost its end, a read was wrong, or reading it as memory may have given zeros.
    pub fn is_unsound(&self) -> bool {
        let least = self.length.max(self.filled());
        mapping_faults() != self.faults
            || self.file.has_changed()
            || self.file.unchecked().metadata().map_or(true, |file| file.len() < least)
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
            (found.finalize() == arrived.finalize() && !spool.is_unsound())
                .then_some(())
                .ok_or_else(changed)
        };
        blocking(check).await.map_err(disk_error)
    }

    pub async fn filled_to(&self, bytes: u64) {
        let _ = self.filled.subscribe().wait_for(|&filled| filled >= bytes).await;
    }

    pub fn read(&self, offset: u64, bytes: u64) -> io::Result<Bytes> {
        self.file.read(offset..offset + bytes)
    }

    /// Takes in `body`, which starts at `offset`. That must not be beyond what is filled.
    pub async fn receive(
        self: &Arc<Self>,
        mut offset: u64,
        mut body: Incoming,
    ) -> Result<(), ApiError> {
        let (queue, mut queued) = mpsc::channel::<Bytes>(PIECES_AHEAD);
        // A thread is taken only while there is something to write, however slowly the body comes.
        let write = async move {
            let mut pieces = Vec::new();
            while queued.recv_many(&mut pieces, PIECES_AHEAD).await > 0 {
                let (spool, pieces) = (self.clone(), std::mem::take(&mut pieces));
                let write = move |at, piece: &Bytes| {
                    spool.write(at, piece).map(|()| at + piece.len() as u64)
                };
                offset = blocking(move || pieces.iter().try_fold(offset, write)).await?;
            }
            Ok(())
        };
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
    fn write(&self, offset: u64, piece: &[u8]) -> Result<(), ApiError> {
        let mut writer = self.writer();
        let filled = self.filled();
        if let Some(new) = piece.get((filled - offset) as usize..) {
            self.check_share(new.len() as u64)
                .and_then(|()| self.file.append(new).map_err(disk_error))
                .inspect_err(|_| writer.has_failed = true)?;
            writer.hasher.update(new);
            self.share.bytes.fetch_add(new.len() as u64, Relaxed);
            self.filled.send_replace(filled + new.len() as u64);
        }
        Ok(())
    }

    /// A tenant leaves as much room free as its files take, so it cannot fill the disk for others.
    fn check_share(&self, more: u64) -> Result<(), ApiError> {
        let taken = self.share.bytes.load(Relaxed) + more;
        if let Kind::Circuit { quota } = self.kind
            && taken > quota
        {
            let message = "the tenant's files that are part way in take its --storage-quota-mib";
            return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(1000));
        }
        // A file system that gives no size is not taken for a full one.
        let disk = fstatvfs(self.file.unchecked()).ok().filter(|disk| disk.f_blocks > 0);
        if disk.is_some_and(|disk| taken + more > disk.f_bavail.saturating_mul(disk.f_frsize)) {
            return Err(disk_error(io::Error::other(
                "the tenant's files would take half of its room",
            )));
        }
        Ok(())
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::intake::Pieces;

    /// One byte, and then nothing for ever.
    struct Slow(Option<Bytes>);

    #[async_trait::async_trait]
    impl Pieces for Slow {
        async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
            match self.0.take() {
                None => std::future::pending().await,
                piece => Ok(piece),
            }
        }
    }

    #[test]
    fn a_body_that_comes_slowly_holds_no_thread() {
        let folder = tempfile::tempdir().unwrap();
        let spools = Spools::open(folder.path().join("spool")).unwrap();
        let [eve, alice] = ["eve", "alice"].map(|it| spools.create(it, Kind::Witness, 2).unwrap());
        let body = || Incoming::new(Slow(Some("r".into())), None);
        let both = async {
            tokio::select! {
                _ = async { tokio::join!(eve.receive(0, body()), alice.receive(0, body())) } => unreachable!(),
                _ = async { tokio::join!(eve.filled_to(1), alice.filled_to(1)) } => {}
            }
        };
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().max_blocking_threads(1).build().unwrap();
        runtime
            .block_on(async { tokio::time::timeout(Duration::from_secs(120), both).await })
            .unwrap();
    }
}
