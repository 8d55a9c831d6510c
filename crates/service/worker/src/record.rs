//! The owner's record of a worker's pay: a file that only grows, with a line of JSON for each entry.
//!
//! The worker checks nothing that it writes here. `shardproof earnings` does.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shardproof_protocol::wire::pb::{Cursor, Mail};
use shardproof_protocol::{Id, SignedNote};

/// The record's name in a worker's folder.
pub const RECORD_FILE: &str = "earnings.jsonl";
/// The worker's place in the feed of receipts. It stays when the record is moved away.
const PLACE_FILE: &str = "earnings-place";
/// Earlier versions kept that in the record, and it is looked for in so much of its end.
const TAIL_BYTES: u64 = 1 << 20;

/// One line of the record.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// From a coordinator.
    Note(Box<SignedNote>),
    /// By the worker's own count, it has computed so many more answers.
    Computed(u64),
    /// It has been sent its payslips of all earlier receipts. Only earlier versions wrote it.
    NextReceipt(u64),
}

/// The entries of a record, from so many bytes before its end. A line that a crash cut short is left out.
pub fn read_record(path: &Path, bytes: u64) -> io::Result<Vec<Entry>> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
    let entries =
        BufReader::new(file).split(b'\n').map(|line| Ok(serde_json::from_slice(&line?).ok()));
    entries.filter_map(Result::transpose).collect()
}

pub(crate) struct Record {
    path: PathBuf,
    pub place: Cursor,
    /// Answers that are not in the file yet.
    pub computed: u64,
    /// The file may end in half a line.
    may_be_torn: bool,
}

impl Record {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(RECORD_FILE);
        let in_record = || {
            let tail = read_record(&path, TAIL_BYTES).unwrap_or_default();
            let place = |entry| if let Entry::NextReceipt(it) = entry { Some(it) } else { None };
            (tail.into_iter().rev().find_map(place), Vec::new())
        };
        let place = fs::read(dir.join(PLACE_FILE)).ok();
        let place = place.and_then(|place| serde_json::from_slice(&place).ok());
        let (next_receipt, history) = place.unwrap_or_else(in_record);
        let place = Cursor { next_receipt, history };
        let record = Self { may_be_torn: path.exists(), path, place, computed: 0 };
        record.save_place();
        record
    }

    /// The file is opened each time, so that its owner can move it away.
    pub fn add(&mut self, Mail { notes, next_receipt, history }: Mail) {
        let notes =
            notes.iter().filter_map(|note| serde_json::from_str(note).ok()).map(Entry::Note);
        let computed = (self.computed > 0).then_some(Entry::Computed(self.computed));
        if let Err(error) = self.append(notes.chain(computed)) {
            return tracing::warn!(%error, "cannot add to {}", self.path.display());
        }
        self.computed = 0;
        let place = Cursor { next_receipt, history };
        if next_receipt.is_some() && place != self.place && place.history.len() <= size_of::<Id>() {
            self.place = place;
            self.save_place();
        }
    }

    fn append(&mut self, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        let line = |entry| serde_json::to_string(&entry).expect("an entry is plain data") + "\n";
        let mut text = String::from_iter(entries.map(line));
        if text.is_empty() {
            return Ok(());
        }
        text.insert_str(0, if self.may_be_torn { "\n" } else { "" });
        let file = File::options().create(true).append(true).open(&self.path);
        let written = file.and_then(|mut file| file.write_all(text.as_bytes()));
        self.may_be_torn = written.is_err();
        written
    }

    fn save_place(&self) {
        let Cursor { next_receipt: Some(next), history } = &self.place else { return };
        let place = serde_json::to_vec(&(next, &history[..])).expect("it is plain data");
        let path = self.path.with_file_name(PLACE_FILE);
        let new = path.with_extension("new");
        if let Err(error) = fs::write(&new, place).and_then(|()| fs::rename(&new, &path)) {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_costs_no_other() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(RECORD_FILE), "{\"next_receipt\":7}\n{\"next_rec").unwrap();
        let mut record = Record::open(dir.path());
        assert_eq!(record.place.next_receipt, Some(7));
        record.computed = 9;
        record.add(Mail::default());
        let entries = read_record(&record.path, u64::MAX).unwrap();
        assert!(matches!(entries[..], [Entry::NextReceipt(7), Entry::Computed(9)]));
    }

    #[test]
    fn the_place_in_the_feed_stays_when_the_record_is_moved_away() {
        let dir = tempfile::tempdir().unwrap();
        let mut record = Record::open(dir.path());
        record.computed = 1;
        record.add(Mail { notes: Vec::new(), next_receipt: Some(9), history: vec![3; 16] });
        fs::remove_file(&record.path).unwrap();
        let Cursor { next_receipt, history } = Record::open(dir.path()).place;
        assert_eq!((next_receipt, &history[..]), (Some(9), &[3; 16][..]));
    }
}
