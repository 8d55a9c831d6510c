//! The owner's record of a worker's pay: a file that only grows, with a line of JSON for each entry.
//!
//! The worker checks nothing that it writes here. `shardproof earnings` does.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shardproof_protocol::api::MAX_CELLS;
use shardproof_protocol::wire::pb::{Cursor, Inquiry, Mail};
use shardproof_protocol::{Id, Note, Says, SignedNote};

/// The record's name in a worker's folder.
pub const RECORD_FILE: &str = "earnings.jsonl";
/// The worker's place in the feed of receipts. It stays when the record is moved away.
const PLACE_FILE: &str = "earnings-place";
/// Earlier versions kept that in the record, and it is looked for in so much of its end.
const TAIL_BYTES: u64 = 1 << 20;
/// The runs that have accepted answers and no payslip. Each new session asks whether they are lost.
const AWAITED_FILE: &str = "earnings-awaited";
/// Beyond so many, the oldest is no longer asked about.
const MOST_AWAITED: usize = 1024;

/// One line of the record.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// From a coordinator.
    Note(Box<SignedNote>),
    /// The worker's own list of what it has computed for a run.
    Answered(Id, Vec<Answered>),
    /// It has computed so many more answers. Only earlier versions wrote it.
    Computed(u64),
    /// It has been sent its payslips of all earlier receipts. Only earlier versions wrote it.
    NextReceipt(u64),
}

/// A chunk, the request [as notes name it](shardproof_protocol::Accepted::name), and what the worker
/// reckons that the step costs, by the formula of receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered(pub u32, pub u32, pub u64);

/// The entries of a record, from so many bytes before its end. A line that a crash cut short is left out.
pub fn read_record(path: &Path, bytes: u64) -> io::Result<Vec<Entry>> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
    let entries =
        BufReader::new(file).split(b'\n').map(|line| Ok(serde_json::from_slice(&line?).ok()));
    entries.filter_map(Result::transpose).collect()
}

/// The name of a cell's own file of this kind.
pub(crate) fn of_cell(name: &str, cell: u32) -> String {
    if cell == 0 { name.into() } else { format!("{name}-{cell}") }
}

pub(crate) struct Record {
    path: PathBuf,
    /// By cell, since each has its own feed.
    accounts: BTreeMap<u32, Account>,
    /// Answers that are not in the file yet.
    answered: BTreeMap<Id, Vec<Answered>>,
    /// The file may end in half a line.
    may_be_torn: bool,
}

#[derive(Default)]
struct Account {
    place: Cursor,
    /// Oldest first, each with the history in which it was said to be closed.
    awaited: VecDeque<(Id, Option<Id>)>,
}

impl Record {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(RECORD_FILE);
        let in_record = || {
            let tail = read_record(&path, TAIL_BYTES).unwrap_or_default();
            let place = |entry| if let Entry::NextReceipt(it) = entry { Some(it) } else { None };
            (tail.into_iter().rev().find_map(place), Vec::new())
        };
        let account = |cell| {
            let read = |name| fs::read(dir.join(of_cell(name, cell))).unwrap_or_default();
            let place = serde_json::from_slice(&read(PLACE_FILE)).ok();
            let (next_receipt, history) =
                place.or_else(|| (cell == 0).then(in_record)).unwrap_or_default();
            let awaited = serde_json::from_slice(&read(AWAITED_FILE)).unwrap_or_default();
            (cell, Account { place: Cursor { next_receipt, history }, awaited })
        };
        let accounts = (0..MAX_CELLS).map(account).collect();
        let record = Self { may_be_torn: path.exists(), path, accounts, answered: BTreeMap::new() };
        record.save_place(0);
        record
    }

    /// It is written with the next mail.
    pub fn answered(&mut self, run: Id, answer: Answered) {
        self.answered.entry(run).or_default().push(answer);
    }

    /// The worker's place in that cell's feed of receipts.
    pub fn place(&mut self, cell: u32) -> Cursor {
        self.account(cell).place.clone()
    }

    /// What to ask that cell's new leader, the latest run first.
    pub fn inquiries(&mut self, cell: u32) -> Vec<Inquiry> {
        let inquiry = |(run, history): &(Id, Option<Id>)| Inquiry {
            run: run.0.to_vec(),
            history: history.map(|it| it.0.to_vec()).unwrap_or_default(),
        };
        self.account(cell).awaited.iter().rev().map(inquiry).collect()
    }

    /// The cells that have accepted answers for a run, and have neither paid for it nor closed it.
    pub fn debtors(&self) -> Vec<u32> {
        let owes = |account: &Account| account.awaited.iter().any(|(_, closed)| closed.is_none());
        self.accounts.iter().filter(|(_, it)| owes(it)).map(|(&cell, _)| cell).collect()
    }

    /// Writes the answers that are not in the file yet.
    pub fn flush(&mut self) {
        self.add(0, Mail::default());
    }

    /// The file is opened each time, so that its owner can move it away.
    pub fn add(&mut self, cell: u32, Mail { notes, next_receipt, history }: Mail) {
        let notes: Vec<Box<SignedNote>> =
            notes.iter().filter_map(|note| serde_json::from_str(note).ok()).collect();
        self.track(cell, notes.iter().map(|it| &it.note), history[..].try_into().ok().map(Id));
        let answered = std::mem::take(&mut self.answered).into_iter();
        let answered = answered.map(|(run, answers)| Entry::Answered(run, answers));
        if let Err(error) = self.append(answered.chain(notes.into_iter().map(Entry::Note))) {
            return tracing::warn!(%error, "cannot add to {}", self.path.display());
        }
        let place = Cursor { next_receipt, history };
        if next_receipt.is_some()
            && place != self.place(cell)
            && place.history.len() <= size_of::<Id>()
        {
            self.account(cell).place = place;
            self.save_place(cell);
        }
    }

    fn account(&mut self, cell: u32) -> &mut Account {
        self.accounts.entry(cell).or_default()
    }

    fn track<'a>(&mut self, cell: u32, notes: impl Iterator<Item = &'a Note>, history: Option<Id>) {
        let awaited = &mut self.account(cell).awaited;
        let before = awaited.clone();
        for Note { job, says, .. } in notes {
            match (says, awaited.iter().position(|it| it.0 == job.run)) {
                (Says::Accepted(_), None) => awaited.push_back((job.run, None)),
                (Says::Accepted(_), Some(at)) => awaited[at].1 = None,
                (Says::Closed(_), Some(at)) => awaited[at].1 = history,
                (Says::Payslip(_), Some(at)) => drop(awaited.remove(at)),
                (_, None) => {}
            }
        }
        awaited.drain(..awaited.len().saturating_sub(MOST_AWAITED));
        if *awaited != before {
            self.save(&of_cell(AWAITED_FILE, cell), &self.accounts[&cell].awaited);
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

    fn save_place(&self, cell: u32) {
        let Cursor { next_receipt: Some(next), history, .. } = &self.accounts[&cell].place else {
            return;
        };
        self.save(&of_cell(PLACE_FILE, cell), &(next, &history[..]));
    }

    fn save(&self, name: &str, value: &impl Serialize) {
        let bytes = serde_json::to_vec(value).expect("it is plain data");
        let path = self.path.with_file_name(name);
        let new = path.with_extension("new");
        if let Err(error) = fs::write(&new, bytes).and_then(|()| fs::rename(&new, &path)) {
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
        assert_eq!(record.place(0).next_receipt, Some(7));
        record.answered(Id::default(), Answered(0, 0, 9));
        record.flush();
        let entries = read_record(&record.path, u64::MAX).unwrap();
        assert!(matches!(entries[..], [Entry::NextReceipt(7), Entry::Answered(..)]));
    }

    #[test]
    fn the_place_in_the_feed_stays_when_the_record_is_moved_away() {
        let dir = tempfile::tempdir().unwrap();
        let mut record = Record::open(dir.path());
        record.answered(Id::default(), Answered(0, 0, 1));
        record.add(0, Mail { notes: Vec::new(), next_receipt: Some(9), history: vec![3; 16] });
        fs::remove_file(&record.path).unwrap();
        let Cursor { next_receipt, history, .. } = Record::open(dir.path()).place(0);
        assert_eq!((next_receipt, &history[..]), (Some(9), &[3; 16][..]));
    }
}
