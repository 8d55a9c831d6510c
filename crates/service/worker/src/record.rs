//! The owner's record of a worker's pay: a file that only grows, with a line of JSON for each entry.
//!
//! The worker checks nothing that it writes here. `shardproof earnings` does.

mod writer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::mem::take;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shardproof_pay::{AcceptedAt, Awaited};
use shardproof_protocol::api::MAX_CELLS;
use shardproof_protocol::wire::pb::{Cursor, Inquiry, Mail};
use shardproof_protocol::{Id, Note, Says, SignedNote};
use tokio::sync::broadcast;

use writer::Writer;

/// The record's name in a worker's folder.
pub const RECORD_FILE: &str = "earnings.jsonl";
/// The worker's place in the feed of receipts. It stays when the record is moved away.
const PLACE_FILE: &str = "earnings-place";
/// Earlier versions kept that in the record, and it is looked for in so much of its end.
const TAIL_BYTES: u64 = 1 << 20;
/// The runs that have accepted answers and no payslip. Each new session asks whether they are lost.
const AWAITED_FILE: &str = "earnings-awaited";
/// A run's first note comes within a second of its first record, so older runs will get none.
const MOST_UNNOTED: usize = 16;
/// After a restore, notes are looked for in so much of the record's end. That has about as many runs.
const PAYSLIP_BYTES: u64 = 64 << 20;

/// One line of the record.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// From a coordinator.
    Note(Box<SignedNote>),
    /// The worker's own list of what it has computed for a run.
    Answered(Id, Vec<Answered>),
    /// The same for its lots, each by its first witness. Only earlier versions wrote it.
    Calculated(Id, Vec<u16>),
    /// A restore may have lost the receipts of these runs, whose payslips had come.
    InDoubt(Vec<Id>),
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
    entries(path, bytes)?.collect()
}

/// All of a record's payslips, and for each run the first note that accepts answers.
pub fn read_payslips(path: &Path) -> io::Result<Vec<SignedNote>> {
    let (mut notes, mut accepted) = (Vec::new(), BTreeSet::new());
    for entry in entries(path, u64::MAX)? {
        if let Entry::Note(signed) = entry?
            && match signed.note.says {
                Says::Payslip(_) => true,
                Says::Accepted(_) => accepted.insert(signed.note.job.run),
                Says::Closed(_) => false,
            }
        {
            notes.push(*signed);
        }
    }
    Ok(notes)
}

fn entries(path: &Path, bytes: u64) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
    let entries =
        BufReader::new(file).split(b'\n').map(|line| Ok(serde_json::from_slice(&line?).ok()));
    Ok(entries.filter_map(Result::transpose))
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
    /// That of the latest session.
    cell: u32,
    /// The latest runs that it has answered for there, and has had no note of.
    unnoted: VecDeque<Id>,
    accepted_at: AcceptedAt,
    /// The awaited runs whose times are still only in the file.
    unread: BTreeSet<Id>,
    writer: Writer,
}

#[derive(Default)]
struct Account {
    place: Cursor,
    awaited: Awaited,
    /// To its open sessions, for the runs that they must ask about as well.
    unasked: Option<broadcast::Sender<Id>>,
}

/// What a session asks its leader.
#[derive(Clone)]
pub(crate) struct Inquiries {
    pub first: Vec<Inquiry>,
    pub later: broadcast::Sender<Id>,
}

fn notes(entries: Vec<Entry>) -> impl Iterator<Item = Note> {
    entries.into_iter().filter_map(|it| if let Entry::Note(it) = it { Some(it.note) } else { None })
}

impl Record {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(RECORD_FILE);
        let tail = read_record(&path, TAIL_BYTES).unwrap_or_default();
        let in_record = || {
            let place =
                |entry: &Entry| if let Entry::NextReceipt(it) = entry { Some(*it) } else { None };
            (tail.iter().rev().find_map(place), Vec::new())
        };
        let account = |cell| {
            let read = |name| fs::read(dir.join(of_cell(name, cell))).unwrap_or_default();
            let place = serde_json::from_slice(&read(PLACE_FILE)).ok();
            let (next_receipt, history) =
                place.or_else(|| (cell == 0).then(in_record)).unwrap_or_default();
            let awaited = serde_json::from_slice(&read(AWAITED_FILE)).unwrap_or_default();
            let place = Cursor { next_receipt, history, awaited: Vec::new() };
            (cell, Account { place, awaited, unasked: None })
        };
        let accounts: BTreeMap<_, _> = (0..MAX_CELLS).map(account).collect();
        let unread = accounts.values().flat_map(|it| it.awaited.open()).collect();
        let (writer, (answered, cell, unnoted, accepted_at)) =
            (Writer::new(path.clone()), Default::default());
        let record = Self { path, accounts, answered, cell, unnoted, accepted_at, unread, writer };
        record.save_place(0);
        record
    }

    /// It is written with the next mail.
    pub fn answered(&mut self, run: Id, answer: Answered) {
        self.answered.entry(run).or_default().push(answer);
        self.expect_note(run);
    }

    fn expect_note(&mut self, run: Id) {
        if !self.unnoted.contains(&run) {
            self.unnoted.push_front(run);
            self.unnoted.truncate(MOST_UNNOTED);
        }
    }

    /// The cell that it has left may lose its leader before the first notes of those runs go out.
    pub fn joined(&mut self, cell: u32) {
        let left = std::mem::replace(&mut self.cell, cell);
        if left != cell && !self.unnoted.is_empty() {
            let runs = take(&mut self.unnoted);
            self.account(left).awaited.expect(runs);
            self.save(&of_cell(AWAITED_FILE, left), &self.accounts[&left].awaited);
        }
    }

    /// The worker's place in that cell's feed of receipts, and the runs whose payslips it awaits.
    pub fn place(&mut self, cell: u32) -> Cursor {
        let Account { place, awaited, .. } = self.account(cell);
        let open = awaited.open().map(Cursor::name);
        Cursor { awaited: open.take(Cursor::MOST_AWAITED).collect(), ..place.clone() }
    }

    /// What to ask that cell's new leader, the latest run first.
    pub fn inquiries(&mut self, cell: u32) -> Inquiries {
        let inquiry = |(run, history): (Id, Option<Id>)| Inquiry {
            run: run.0.to_vec(),
            history: history.map(|it| it.0.to_vec()).unwrap_or_default(),
        };
        let Account { awaited, unasked, .. } = self.account(cell);
        let later = unasked.get_or_insert_with(|| broadcast::Sender::new(Awaited::MOST)).clone();
        Inquiries { first: awaited.latest_first().map(inquiry).collect(), later }
    }

    /// The cells that have accepted answers for a run, and have neither paid for it nor closed it.
    pub fn debtors(&self) -> Vec<u32> {
        let owes = |account: &Account| account.awaited.open().next().is_some();
        self.accounts.iter().filter(|(_, it)| owes(it)).map(|(&cell, _)| cell).collect()
    }

    /// The cells in whose feeds it has a place.
    pub fn cells(&self) -> Vec<u32> {
        let known = self.accounts.iter().filter(|(_, it)| !it.place.history.is_empty());
        known.map(|(&cell, _)| cell).collect()
    }

    /// Writes the answers that are not in the file yet.
    pub fn flush(&mut self) {
        self.add(0, Mail::default());
    }

    pub fn add(&mut self, cell: u32, Mail { notes, next_receipt, history, kept, .. }: Mail) {
        let notes: Vec<Box<SignedNote>> =
            notes.iter().filter_map(|note| serde_json::from_str(note).ok()).collect();
        let kept = kept.filter(|_| history != self.account(cell).place.history);
        let in_doubt = kept.map(|kept| self.reopen(cell, kept)).filter(|runs| !runs.is_empty());
        let before = self.account(cell).awaited.clone();
        let closes =
            |it: &Note| matches!(it.says, Says::Closed(_)) && self.unread.contains(&it.job.run);
        if notes.iter().any(|it| closes(&it.note)) {
            self.read_acceptances();
        }
        self.track(cell, notes.iter().map(|it| &it.note), history[..].try_into().ok().map(Id));
        let has_changed = in_doubt.is_some() || self.account(cell).awaited != before;
        let answered =
            take(&mut self.answered).into_iter().map(|(run, it)| Entry::Answered(run, it));
        let own = answered.chain(in_doubt.map(Entry::InDoubt));
        let line = |entry| serde_json::to_string(&entry).expect("an entry is plain data") + "\n";
        self.writer.append(own.chain(notes.into_iter().map(Entry::Note)).map(line).collect());
        if has_changed {
            self.save(&of_cell(AWAITED_FILE, cell), &self.accounts[&cell].awaited);
        }
        let place = Cursor { next_receipt, history, awaited: Vec::new() };
        if next_receipt.is_some()
            && place != self.account(cell).place
            && place.history.len() <= size_of::<Id>()
        {
            self.account(cell).place = place;
            self.save_place(cell);
        }
    }

    fn account(&mut self, cell: u32) -> &mut Account {
        self.accounts.entry(cell).or_default()
    }

    /// After a restore that has `kept` so many receipts, awaits the runs of the later ones again.
    fn reopen(&mut self, cell: u32, kept: u64) -> Vec<Id> {
        let is_later = |says: &Says| matches!(says, Says::Payslip(it) if it.cell == cell && it.receipt >= kept);
        let all = notes(read_record(&self.path, PAYSLIP_BYTES).unwrap_or_default());
        let (mut later, mut runs) =
            (Vec::from_iter(all.filter(|it| is_later(&it.says))), BTreeSet::new());
        later.retain(|it| runs.insert(it.job.run));
        let Account { awaited, unasked, .. } = self.account(cell);
        for run in awaited.reopen(later.iter().map(|it| it.job.run).collect()) {
            unasked.iter().for_each(|to| _ = to.send(run));
        }
        runs.into_iter().collect()
    }

    /// Once at most, and only if a run from before the worker's start is closed.
    fn read_acceptances(&mut self) {
        let runs = take(&mut self.unread);
        let all = notes(read_record(&self.path, PAYSLIP_BYTES).unwrap_or_default());
        all.filter(|it| runs.contains(&it.job.run)).for_each(|it| self.accepted_at.note(&it));
    }

    fn track<'a>(&mut self, cell: u32, notes: impl Iterator<Item = &'a Note>, history: Option<Id>) {
        let Account { awaited, unasked, .. } = self.accounts.entry(cell).or_default();
        for note @ Note { job, .. } in notes {
            self.unnoted.retain(|run| *run != job.run);
            if awaited.hear(note, history, &mut self.accepted_at) {
                unasked.iter().for_each(|to| _ = to.send(job.run));
            }
        }
        awaited.trim();
    }

    fn save_place(&self, cell: u32) {
        let Cursor { next_receipt: Some(next), history, .. } = &self.accounts[&cell].place else {
            return;
        };
        self.save(&of_cell(PLACE_FILE, cell), &(next, &history[..]));
    }

    fn save(&self, name: &str, value: &impl Serialize) {
        let bytes = serde_json::to_vec(value).expect("it is plain data");
        self.writer.replace(name.into(), bytes);
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::{Closed, Identity, JobName, Stamp, Terms};

    use super::*;

    #[test]
    fn a_torn_line_costs_no_other() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(RECORD_FILE), "{\"next_receipt\":7}\n{\"next_rec").unwrap();
        let mut record = Record::open(dir.path());
        assert_eq!(record.place(0).next_receipt, Some(7));
        record.answered(Id::default(), Answered(0, 0, 9));
        record.flush();
        drop(record);
        let entries = read_record(&dir.path().join(RECORD_FILE), u64::MAX).unwrap();
        assert!(matches!(entries[..], [Entry::NextReceipt(7), Entry::Answered(..)]));
    }

    fn mail(says: Says, at: u64) -> Mail {
        let job = JobName { tenant: "north".into(), batch: 0, run: Id([1; 16]) };
        let terms = Some(Terms { stamp: Stamp { at, ..Stamp::default() }, ..Terms::default() });
        let note = Note { worker: Default::default(), job, says, terms };
        let note = serde_json::to_string(&SignedNote::sign(&Identity::from_seed([1; 32]), note));
        Mail { notes: vec![note.unwrap()], history: vec![3; 16], ..Mail::default() }
    }

    #[test]
    fn a_cell_that_was_left_before_its_first_note_came_is_still_asked_for_the_payslip() {
        let dir = tempfile::tempdir().unwrap();
        let mut record = Record::open(dir.path());
        record.joined(2);
        record.answered(Id([1; 16]), Answered(0, 0, 1));
        record.joined(1);
        assert_eq!(record.debtors(), [2]);
        record.add(2, mail(Says::Payslip(Default::default()), 0));
        assert!(record.debtors().is_empty());
    }

    #[test]
    fn a_run_is_asked_about_until_the_leaders_clock_has_passed_its_answers() {
        let dir = tempfile::tempdir().unwrap();
        Record::open(dir.path()).add(0, mail(Says::Accepted(Vec::new()), 50));
        let mut record = Record::open(dir.path());
        let mut later = record.inquiries(0).later.subscribe();
        for (at, inquiries) in [(40, 1), (50, 1), (51, 0)] {
            let closed =
                Closed { stamp: Stamp { at, ..Stamp::default() }, receipts: 0, last: None };
            record.add(0, mail(Says::Closed(closed), 0));
            assert_eq!([later.try_recv().iter().len(), record.debtors().len()], [inquiries; 2]);
        }
    }

    /// Whether a note that closes the run `at` that time leaves it to be asked about.
    fn stays_open(record: &mut Record, at: u64) -> bool {
        let closed = Closed { stamp: Stamp { at, ..Stamp::default() }, receipts: 0, last: None };
        record.add(0, mail(Says::Closed(closed), 0));
        !record.debtors().is_empty()
    }

    #[test]
    fn so_it_is_by_a_worker_that_restarts_after_much_other_work() {
        let dir = tempfile::tempdir().unwrap();
        let mut record = Record::open(dir.path());
        record.add(0, mail(Says::Accepted(Vec::new()), 50));
        (0..TAIL_BYTES / 4).for_each(|_| record.answered(Id::default(), Answered(0, 0, 1)));
        record.flush();
        drop(record);
        let mut record = Record::open(dir.path());
        assert_eq!([40, 51].map(|at| stays_open(&mut record, at)), [true, false]);
    }

    #[test]
    fn so_it_is_if_a_leader_with_a_slower_clock_accepted_its_last_answers() {
        for restarts in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let mut record = Record::open(dir.path());
            [50, 20].into_iter().for_each(|at| record.add(0, mail(Says::Accepted(Vec::new()), at)));
            if restarts {
                drop(record);
                record = Record::open(dir.path());
            }
            assert_eq!([40, 51].map(|at| stays_open(&mut record, at)), [true, false]);
        }
    }

    #[test]
    fn a_restore_that_puts_many_payslips_in_doubt_leaves_an_unpaid_run_awaited() {
        let dir = tempfile::tempdir().unwrap();
        let payslip = &mail(Says::Payslip(Default::default()), 0).notes[0];
        let line = |run: u128| {
            let mut signed: Box<SignedNote> = serde_json::from_str(payslip).unwrap();
            signed.note.job.run = Id(run.to_le_bytes());
            serde_json::to_string(&Entry::Note(signed)).unwrap() + "\n"
        };
        let lines = String::from_iter((0..Awaited::MOST as u128).map(line));
        fs::write(dir.path().join(RECORD_FILE), lines).unwrap();
        let mut record = Record::open(dir.path());
        record.add(0, mail(Says::Accepted(Vec::new()), 50));
        record.add(0, Mail { history: vec![4; 16], kept: Some(0), ..Mail::default() });
        assert!(record.inquiries(0).first.iter().any(|it| it.run[..] == [1; 16]));
    }

    #[test]
    fn the_place_in_the_feed_stays_when_the_record_is_moved_away() {
        let dir = tempfile::tempdir().unwrap();
        let mut record = Record::open(dir.path());
        record.answered(Id::default(), Answered(0, 0, 1));
        record.add(0, Mail { next_receipt: Some(9), history: vec![3; 16], ..Mail::default() });
        drop(record);
        fs::remove_file(dir.path().join(RECORD_FILE)).unwrap();
        let Cursor { next_receipt, history, .. } = Record::open(dir.path()).place(0);
        assert_eq!((next_receipt, &history[..]), (Some(9), &[3; 16][..]));
    }
}
