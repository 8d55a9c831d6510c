//! Metadata in a folder. To lead is to hold the lock on a file there.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::mirror::Mirror;
use super::{Changes, Metadata, Term, Write, changes};
use crate::Error;
use crate::reserve::Reserve;

const LOCK: &str = "metadata.lock";
const LOCK_POLL: Duration = Duration::from_millis(50);

/// Only this process can read them, so they stay in memory.
type Notices = watch::Sender<BTreeMap<String, Vec<u8>>>;

pub(crate) struct Embedded {
    dir: PathBuf,
    reserve: Reserve,
    latest: watch::Sender<Weak<EmbeddedTerm>>,
    notices: Notices,
}

impl Embedded {
    pub(crate) fn new(dir: PathBuf) -> Self {
        let (latest, notices) = <_>::default();
        Self { reserve: Reserve::in_folder(&dir), dir, latest, notices }
    }
}

#[async_trait]
impl Metadata for Embedded {
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let mut polls = 0u64;
        let held = loop {
            let dir = self.dir.clone();
            let begun = spawn_blocking(move || begin(&dir)).await?;
            if !self.reserve.yields_to(LOCK, &begun)
                && let Some(begun) = begun?
            {
                break begun;
            }
            polls += 1;
            if polls == 20 {
                // `backup` comes here too, while it waits for that coordinator's snapshot.
                tracing::info!(
                    "a coordinator is running on {}; waiting for it",
                    self.dir.display()
                );
            }
            tokio::time::sleep(LOCK_POLL).await;
        };
        let term = Arc::new(EmbeddedTerm {
            advertise: advertise.to_owned(),
            epoch: held.mirror.commits(),
            held: Arc::new(Mutex::new(Some(held))),
            reserve: self.reserve.clone(),
            over: watch::Sender::new(false),
            notices: self.notices.clone(),
            dir: self.dir.clone(),
        });
        self.latest.send_replace(Arc::downgrade(&term));
        Ok(term)
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        let term = self.latest.borrow().upgrade();
        Ok(term.filter(|term| !*term.over.borrow()).map(|term| term.advertise.clone()))
    }

    async fn notice(&self, name: &str) -> Result<Vec<u8>, Error> {
        if name == super::SURVEYED {
            return Ok(tokio::fs::read(self.dir.join(name)).await.unwrap_or_default());
        }
        Ok(self.notices.borrow().get(name).cloned().unwrap_or_default())
    }

    async fn peek(&self) -> Result<Option<Vec<(String, Vec<u8>)>>, Error> {
        let dir = self.dir.clone();
        spawn_blocking(move || Mirror::peek(&dir)).await?
    }
}

struct LockedMirror {
    mirror: Mirror,
    /// Last, so that it is released once the files are closed.
    _lock: File,
}

/// Opens the files and commits once, which gives a new epoch, unless somebody else has them.
fn begin(dir: &Path) -> Result<Option<LockedMirror>, Error> {
    let lock = File::options().append(true).create(true).open(dir.join(LOCK))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        locked => locked.map_err(std::io::Error::from)?,
    }
    let mut mirror = Mirror::open(dir)?;
    mirror.commit(&Changes::new())?;
    Ok(Some(LockedMirror { mirror, _lock: lock }))
}

struct EmbeddedTerm {
    advertise: String,
    epoch: u64,
    held: Arc<Mutex<Option<LockedMirror>>>,
    reserve: Reserve,
    over: watch::Sender<bool>,
    notices: Notices,
    dir: PathBuf,
}

impl EmbeddedTerm {
    /// A failure ends the term: after an I/O error redb serves nothing until it is opened again.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Mirror) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let held = self.held.clone();
        let result = spawn_blocking(move || {
            let mut held = held.lock().map_err(|_| Error::Deposed)?;
            work(&mut held.as_mut().ok_or(Error::Deposed)?.mirror)
        });
        let result = result.await.map_err(Error::from).flatten();
        if result.is_err() {
            // For the next term, which makes the same commit.
            self.reserve.yields_to(LOCK, &result);
            self.resign().await;
        }
        result
    }
}

#[async_trait]
impl Term for EmbeddedTerm {
    fn epoch(&self) -> u64 {
        self.epoch
    }

    async fn commit(&self, writes: Vec<Write>) -> Result<(), Error> {
        let changes = changes(writes)?;
        if changes.is_empty() {
            return if *self.over.borrow() { Err(Error::Deposed) } else { Ok(()) };
        }
        self.run(move |mirror| mirror.commit(&changes)).await
    }

    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let prefix = prefix.to_owned();
        self.run(move |mirror| mirror.scan(&prefix)).await
    }

    async fn post(&self, name: &str, notice: Vec<u8>) -> Result<(), Error> {
        self.commit(Vec::new()).await?;
        if name == super::SURVEYED {
            return Ok(tokio::fs::write(self.dir.join(name), notice).await?);
        }
        self.notices.send_modify(|all| drop(all.insert(name.into(), notice)));
        Ok(())
    }

    async fn lost(&self) {
        let _ = self.over.subscribe().wait_for(|over| *over).await;
    }

    async fn resign(&self) {
        self.over.send_replace(true);
        let held = self.held.clone();
        let close = move || drop(held.lock().unwrap_or_else(|e| e.into_inner()).take());
        let _ = spawn_blocking(close).await;
    }
}
