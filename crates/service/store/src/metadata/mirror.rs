//! Records in two redb files, which every commit changes and syncs at the same time.
//!
//! redb takes a damaged last commit for one that was never finished, and falls back in silence. A
//! second file shows that, and mends it: at opening, the file with more commits replaces the other.

use std::fs::{self, File};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::{io, thread};

use redb::backends::InMemoryBackend;
use redb::{
    Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError,
};

use super::Changes;
use crate::Error;

const FILES: [&str; 2] = ["metadata.redb", "metadata.copy.redb"];
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const STAMP: TableDefinition<(), Stamp> = TableDefinition::new("stamp");
const CACHE_BYTES: usize = 32 << 20;
const PEEKS: usize = 20;

/// A random name that the two files share, and how many commits a file has seen.
type Stamp = (u128, u64);

type Records = Vec<(String, Vec<u8>)>;

/// A sound file, or what is wrong with it.
type Checked = Result<(Database, Stamp), String>;

pub(super) struct Mirror {
    files: [Database; 2],
    stamp: Stamp,
}

impl Mirror {
    /// Makes the files if neither exists. Nobody else may have them open.
    pub(super) fn open(dir: &Path) -> Result<Self, Error> {
        let paths = FILES.map(|name| dir.join(name));
        if !paths[0].try_exists()? && !paths[1].try_exists()? {
            replace(&paths[0], &Changes::new(), (rand::random(), 0))?;
        }
        let read = |at: usize| check(|| open(&paths[at]));
        let (sound, stamp, other, why) = match [read(0)?, read(1)?] {
            [Ok((first, stamp)), Ok((second, same))] if stamp == same => {
                return Ok(Self { files: [first, second], stamp });
            }
            files => better(files, &paths)?,
        };
        let records = scan(&sound, "")?.into_iter().map(|(key, value)| (key, Some(value)));
        replace(&paths[other], &records.collect(), stamp)?;
        if stamp.1 > 0 {
            tracing::warn!("{} is made anew from its copy: {why}", paths[other].display());
        }
        Ok(Self { files: [sound, open(&paths[other])?], stamp })
    }

    /// The records that [`Self::open`] would find. The files are copied into memory, so somebody may
    /// have them open. `None` if they never stand still for that long.
    pub(super) fn peek(dir: &Path) -> Result<Option<Records>, Error> {
        let paths = FILES.map(|name| dir.join(name));
        if !paths[0].try_exists()? && !paths[1].try_exists()? {
            return Ok(Some(Vec::new()));
        }
        let read = || paths.each_ref().map(|path| fs::read(path).map_err(|error| error.kind()));
        let Some(copies) = (0..PEEKS).map(|_| read()).find(|copies| *copies == read()) else {
            return Ok(None);
        };
        let [first, second] =
            copies.map(|copy| check(|| in_memory(&copy.map_err(io::Error::from)?)));
        Ok(Some(scan(&better([first?, second?], &paths)?.0, "")?))
    }

    /// It grows with each commit.
    pub(super) fn commits(&self) -> u64 {
        self.stamp.1
    }

    /// After an error the files may differ, and must be opened again.
    pub(super) fn commit(&mut self, changes: &Changes) -> Result<(), Error> {
        self.stamp.1 += 1;
        let ([first, second], stamp) = (&self.files, self.stamp);
        thread::scope(|scope| {
            let second = scope.spawn(|| apply(second, changes, stamp));
            apply(first, changes, stamp)?;
            Ok(second.join().map_err(|_| Error::Deposed)??)
        })
    }

    pub(super) fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        Ok(scan(&self.files[0], prefix)?)
    }
}

fn open(path: &Path) -> Result<Database, redb::Error> {
    Ok(Database::builder().set_cache_size(CACHE_BYTES).open(path)?)
}

fn in_memory(bytes: &[u8]) -> Result<Database, redb::Error> {
    // redb would make a new database of it.
    if bytes.is_empty() {
        return Err(io::Error::from(io::ErrorKind::InvalidData).into());
    }
    let copy = InMemoryBackend::new();
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, bytes)?;
    Ok(Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(copy)?)
}

/// The file to go by and its stamp; the number of the other, and what is wrong with that.
fn better(
    files: [Checked; 2],
    paths: &[PathBuf; 2],
) -> Result<(Database, Stamp, usize, String), Error> {
    Ok(match files {
        [Ok((_, (name, _))), Ok((_, (other, _)))] if name != other => {
            return Err(refused(paths, "are of different stores; move the wrong one away"));
        }
        [Ok((file, stamp)), Ok((_, less))] if stamp > less => (file, stamp, 1, behind(less)),
        [Ok((_, less)), Ok((file, stamp))] => (file, stamp, 0, behind(less)),
        [Ok((file, stamp)), Err(why)] => (file, stamp, 1, why),
        [Err(why), Ok((file, stamp))] => (file, stamp, 0, why),
        [Err(first), Err(second)] => {
            let advice = "move them away and run `shardproof restore`";
            return Err(refused(paths, &format!("are damaged ({first}; {second}); {advice}")));
        }
    })
}

/// The file with every page checked, or what is wrong with it. The outer error is the system's,
/// such as a full disk, and says nothing about the file.
fn check(open: impl FnOnce() -> Result<Database, redb::Error>) -> Result<Checked, Error> {
    let read = || -> Result<_, redb::Error> {
        let mut file = open()?;
        file.check_integrity()?;
        let stamp = match file.begin_read()?.open_table(STAMP) {
            // An older release made it, which its records will say.
            Err(TableError::TableDoesNotExist(_)) => None,
            table => table?.get(())?.map(|stamp| stamp.value()),
        };
        Ok((file, stamp.unwrap_or_default()))
    };
    let says_nothing = |error: &io::Error| {
        use io::ErrorKind::*;
        matches!(
            error.kind(),
            StorageFull
                | QuotaExceeded
                | FileTooLarge
                | PermissionDenied
                | ReadOnlyFilesystem
                | OutOfMemory
        )
    };
    // redb panics on some damage.
    match catch_unwind(AssertUnwindSafe(read)) {
        Ok(Err(redb::Error::Io(error))) if says_nothing(&error) => Err(error.into()),
        Ok(Err(error @ redb::Error::DatabaseAlreadyOpen)) => Err(error.into()),
        Ok(read) => Ok(read.map_err(|error| error.to_string())),
        Err(_) => Ok(Err("redb panicked on it".into())),
    }
}

/// The file gets its name only once it is whole, so a kill leaves nothing half made.
fn replace(path: &Path, records: &Changes, stamp: Stamp) -> Result<(), redb::Error> {
    let draft = path.with_extension("new");
    File::create(&draft)?;
    apply(&Database::create(&draft)?, records, stamp)?;
    fs::rename(draft, path)?;
    Ok(path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())?)
}

fn apply(file: &Database, changes: &Changes, stamp: Stamp) -> Result<(), redb::Error> {
    let transaction = file.begin_write()?;
    transaction.open_table(STAMP)?.insert((), stamp)?;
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

fn scan(file: &Database, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, redb::Error> {
    let mut records = Vec::new();
    for record in file.begin_read()?.open_table(RECORDS)?.range(prefix..)? {
        let (key, value) = record?;
        if !key.value().starts_with(prefix) {
            break;
        }
        records.push((key.value().to_owned(), value.value().to_vec()));
    }
    Ok(records)
}

fn behind((_, commits): Stamp) -> String {
    format!("it ended at commit {commits}")
}

fn refused([first, second]: &[PathBuf; 2], what: &str) -> Error {
    Error::Refused(format!("{} and {} {what}", first.display(), second.display()))
}

impl From<redb::Error> for Error {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(cause) => cause.into(),
            other => Self::failed(other),
        }
    }
}
