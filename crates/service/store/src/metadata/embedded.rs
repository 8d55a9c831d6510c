//! Metadata in one redb file. To lead is to hold the file open, which redb lets only one do.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use async_trait::async_trait;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::{Changes, Metadata, Term, Write, changes};
use crate::Error;

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const EPOCH: TableDefinition<(), u64> = TableDefinition::new("epoch");
const CACHE_BYTES: usize = 64 << 20;
const LOCK_POLL: Duration = Duration::from_millis(50);

pub(crate) struct Embedded {
    file: PathBuf,
    latest: watch::Sender<Weak<EmbeddedTerm>>,
}

impl Embedded {
    pub(crate) fn new(file: PathBuf) -> Self {
        Self { file, latest: watch::Sender::default() }
    }
}

#[async_trait]
impl Metadata for Embedded {
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let mut polls = 0u64;
        let (database, epoch) = loop {
            let file = self.file.clone();
            if let Some(begun) = spawn_blocking(move || begin(&file)).await?? {
                break begun;
            }
            polls += 1;
            if polls == 20 {
                tracing::warn!("waiting for another coordinator to close {}", self.file.display());
            }
            tokio::time::sleep(LOCK_POLL).await;
        };
        let term = Arc::new(EmbeddedTerm {
            advertise: advertise.to_owned(),
            epoch,
            database: Arc::new(Mutex::new(Some(database))),
            over: watch::Sender::new(false),
        });
        self.latest.send_replace(Arc::downgrade(&term));
        Ok(term)
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        let term = self.latest.borrow().upgrade();
        Ok(term.filter(|term| !*term.over.borrow()).map(|term| term.advertise.clone()))
    }
}

/// Opens the file and counts a new epoch, unless somebody else has it open.
fn begin(file: &Path) -> Result<Option<(Database, u64)>, redb::Error> {
    let database = match Database::builder().set_cache_size(CACHE_BYTES).create(file) {
        Err(DatabaseError::DatabaseAlreadyOpen) => return Ok(None),
        opened => opened?,
    };
    // The file may be new, and its name has to be as durable as its contents.
    file.parent().map_or(Ok(()), |folder| std::fs::File::open(folder)?.sync_all())?;
    let transaction = database.begin_write()?;
    transaction.open_table(RECORDS)?;
    let mut epochs = transaction.open_table(EPOCH)?;
    let epoch = epochs.get(())?.map_or(0, |last| last.value()) + 1;
    epochs.insert((), epoch)?;
    drop(epochs);
    transaction.commit()?;
    Ok(Some((database, epoch)))
}

struct EmbeddedTerm {
    advertise: String,
    epoch: u64,
    database: Arc<Mutex<Option<Database>>>,
    over: watch::Sender<bool>,
}

impl EmbeddedTerm {
    /// A failure ends the term: after an I/O error redb serves nothing until it is opened again.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, Error> {
        let database = self.database.clone();
        let result = spawn_blocking(move || {
            let database = database.lock().map_err(|_| Error::Deposed)?;
            Ok(work(database.as_ref().ok_or(Error::Deposed)?)?)
        })
        .await?;
        if result.is_err() {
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
        self.run(move |database| apply(database, changes)).await
    }

    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let prefix = prefix.to_owned();
        self.run(move |database| {
            let mut records = Vec::new();
            for record in database.begin_read()?.open_table(RECORDS)?.range(prefix.as_str()..)? {
                let (key, value) = record?;
                if !key.value().starts_with(&prefix) {
                    break;
                }
                records.push((key.value().to_owned(), value.value().to_vec()));
            }
            Ok(records)
        })
        .await
    }

    async fn lost(&self) {
        let _ = self.over.subscribe().wait_for(|over| *over).await;
    }

    async fn resign(&self) {
        self.over.send_replace(true);
        let database = self.database.clone();
        let close = move || drop(database.lock().unwrap_or_else(|e| e.into_inner()).take());
        let _ = spawn_blocking(close).await;
    }
}

fn apply(database: &Database, changes: Changes) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let mut records = transaction.open_table(RECORDS)?;
    for (key, value) in changes {
        match value {
            Some(value) => records.insert(key.as_str(), value.as_slice())?,
            None => records.remove(key.as_str())?,
        };
    }
    drop(records);
    Ok(transaction.commit()?)
}

impl From<redb::Error> for Error {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(cause) => cause.into(),
            other => Self::failed(other),
        }
    }
}
