//! Writing the record on a thread of its own, so that no answer waits for the disk.
//!
//! The small files beside it say what the worker need not be sent again. So each is replaced only once
//! all earlier lines are synced. What the disk does not take is kept, and tried again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

const RETRY: Duration = Duration::from_secs(1);
/// So much waits in memory for a disk that is full.
const MOST_UNWRITTEN: usize = 64 << 20;

enum Change {
    Append(String),
    Replace(String, Vec<u8>),
}

/// Dropping it waits for a last try.
pub(super) struct Writer(Option<(mpsc::Sender<Change>, JoinHandle<()>)>);

struct Unwritten {
    record: PathBuf,
    lines: Vec<u8>,
    /// By name.
    files: BTreeMap<String, Vec<u8>>,
    /// A crash may have left half a line.
    may_be_torn: bool,
    is_synced: bool,
    /// Once lines are dropped the small files stay as they are, so that a restart asks for them again.
    has_dropped: bool,
}

impl Writer {
    pub(super) fn new(record: PathBuf) -> Self {
        let ((to, changes), (lines, files)) = (mpsc::channel(), Default::default());
        let may_be_torn = record.exists();
        let unwritten =
            Unwritten { record, lines, files, may_be_torn, is_synced: true, has_dropped: false };
        Self(Some((to, std::thread::spawn(move || unwritten.follow(&changes)))))
    }

    pub(super) fn append(&self, lines: String) {
        self.send(Change::Append(lines));
    }

    /// The file of this name beside the record.
    pub(super) fn replace(&self, name: String, bytes: Vec<u8>) {
        self.send(Change::Replace(name, bytes));
    }

    fn send(&self, change: Change) {
        if let Some((to, _)) = &self.0 {
            to.send(change).expect("the thread outlives the writer");
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((to, thread)) = self.0.take() {
            drop(to);
            drop(thread.join());
        }
    }
}

impl Unwritten {
    fn follow(mut self, changes: &Receiver<Change>) {
        let (mut is_open, mut has_failed) = (true, false);
        while is_open {
            let first = changes.recv_timeout(RETRY);
            is_open = !matches!(first, Err(RecvTimeoutError::Disconnected));
            first.into_iter().chain(changes.try_iter()).for_each(|change| self.add(change));
            let written = self.write();
            if let (Err(error), false) = (&written, has_failed) {
                tracing::warn!(%error, "notes wait in memory for {}", self.record.display());
            }
            has_failed = written.is_err();
        }
    }

    fn add(&mut self, change: Change) {
        match change {
            Change::Append(lines) if lines.is_empty() => {}
            Change::Append(_) if self.lines.len() > MOST_UNWRITTEN => self.has_dropped = true,
            Change::Append(lines) => {
                self.lines.extend(std::mem::take(&mut self.may_be_torn).then_some(b'\n'));
                self.lines.extend(lines.bytes());
            }
            Change::Replace(..) if self.has_dropped => {}
            Change::Replace(name, bytes) => drop(self.files.insert(name, bytes)),
        }
    }

    /// The record is opened each time, so that its owner can move it away.
    fn write(&mut self) -> io::Result<()> {
        if !self.lines.is_empty() || !self.is_synced {
            let mut file = File::options().create(true).append(true).open(&self.record)?;
            self.is_synced = false;
            // A full disk takes a part, which must not be written twice.
            while !self.lines.is_empty() {
                let written = file.write(&self.lines)?;
                self.lines.drain(..written);
            }
            file.sync_data()?;
            self.is_synced = true;
        }
        while let Some(first) = self.files.first_entry() {
            let path = self.record.with_file_name(first.key());
            let new = path.with_extension("new");
            let mut file = File::create(&new)?;
            file.write_all(first.get())?;
            file.sync_data()?;
            fs::rename(new, path)?;
            first.remove();
        }
        Ok(())
    }
}
