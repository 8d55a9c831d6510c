//! The owner's record of a worker's pay: a file that only grows, with a line of JSON for each entry.
//!
//! The worker checks nothing that it writes here. `shardproof earnings` does.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shardproof_protocol::SignedNote;
use shardproof_protocol::wire::pb::Mail;

/// The record's name in a worker's folder.
pub const RECORD_FILE: &str = "earnings.jsonl";
/// The place in the feed is looked for in so much of the record's end.
const TAIL_BYTES: u64 = 1 << 20;

/// One line of the record.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// From a coordinator.
    Note(Box<SignedNote>),
    /// By the worker's own count, it has computed so many more answers.
    Computed(u64),
    /// It has been sent its payslips of all earlier receipts.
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
    pub next_receipt: Option<u64>,
    /// Answers that are not in the file yet.
    pub computed: u64,
    /// The file may end in half a line.
    may_be_torn: bool,
}

impl Record {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(RECORD_FILE);
        let tail = read_record(&path, TAIL_BYTES).unwrap_or_default();
        let place =
            |entry| if let Entry::NextReceipt(number) = entry { Some(number) } else { None };
        let next_receipt = tail.into_iter().rev().find_map(place);
        Self { may_be_torn: path.exists(), path, next_receipt, computed: 0 }
    }

    /// The file is opened each time, so that its owner can move it away.
    pub fn add(&mut self, Mail { notes, next_receipt }: Mail) {
        let notes =
            notes.iter().filter_map(|note| serde_json::from_str(note).ok()).map(Entry::Note);
        let computed = (self.computed > 0).then_some(Entry::Computed(self.computed));
        let next_receipt = next_receipt.filter(|&next| Some(next) != self.next_receipt);
        let mut text = String::new();
        for entry in notes.chain(computed).chain(next_receipt.map(Entry::NextReceipt)) {
            text += &serde_json::to_string(&entry).expect("an entry is plain data");
            text += "\n";
        }
        if text.is_empty() {
            return;
        }
        text.insert_str(0, if self.may_be_torn { "\n" } else { "" });
        let file = File::options().create(true).append(true).open(&self.path);
        let written = file.and_then(|mut file| file.write_all(text.as_bytes()));
        self.may_be_torn = written.is_err();
        match written {
            Ok(()) => (self.computed, self.next_receipt) = (0, next_receipt.or(self.next_receipt)),
            Err(error) => tracing::warn!(%error, "cannot add to {}", self.path.display()),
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
        assert_eq!(record.next_receipt, Some(7));
        record.add(Mail { notes: Vec::new(), next_receipt: Some(9) });
        assert_eq!(Record::open(dir.path()).next_receipt, Some(9));
    }
}
