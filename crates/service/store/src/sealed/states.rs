//! Choosing what a restore goes on from: the metadata store, a backup, or the bucket's latest mark.
//!
//! The latest of them wins. Each knows [its past](super::past), so one of another history is
//! refused, however high its numbers are.

use std::collections::BTreeMap;

use super::audit::Audit;
use super::head::{Check, Head};
use super::log::SegmentCheck;
use super::marks::{LogSegment, Marks};
use super::past::{HISTORY, MarkHistory, TERMS, history_of};
use super::{Pairs, REBUILT, WorthOf, format6};
use crate::Error;

/// A job that is not final may have been cancelled and replaced since. So an earlier value must not
/// run by itself: another statement would be proved under its number.
const JOBS: &str = "job/";

/// The kinds of record that a damaged store gets from earlier records if it lacks them.
const KEPT: [&str; 9] = [
    "banned/",
    "circuit/",
    "convicts/",
    "floor/",
    "generation/",
    "receipt-count",
    "revoked/",
    "verdict/",
    "verdict-page-count",
];

/// The records at some moment.
pub(super) struct State {
    pub(super) head: Head,
    pub(super) records: Pairs,
    /// Unless they are exactly what was committed.
    damage: Option<(Audit, Check)>,
}

/// What a restore goes on from.
#[derive(Default)]
pub(super) struct Choice {
    pub(super) head: Head,
    pub(super) records: Pairs,
    pub(super) losses: Vec<String>,
    pub(super) unreadable: Vec<String>,
    /// Values that jobs have had, where the records are damaged and may lack the latest.
    other_jobs: Vec<(String, Vec<u8>)>,
    /// Whether the bucket has followed these records to their last mark.
    pub(super) is_in_step: bool,
    /// Whether the bucket has any mark but fences.
    pub(super) was_used: bool,
    /// The number of the latest such mark, or 0.
    pub(super) last_used: u64,
    /// Whether they are what is left of a store whose head is lost or old.
    pub(super) is_remains: bool,
}

impl State {
    /// Of a metadata store, or a snapshot of one, if it has a head.
    pub(super) fn stored(stored: &Pairs, worth: WorthOf) -> Result<Option<Self>, Error> {
        let Some((deployment, head, check)) = Head::find(stored)? else { return Ok(None) };
        let mut audit = Audit::of(stored, deployment, worth);
        if let Check::Format6(earlier) = &check {
            let gone = earlier.missing(&audit.values, worth);
            audit.unreadable.extend(gone.filter(|key| !audit.unreadable.contains(key)));
        }
        Ok(Some(match audit.settle(&check) {
            Some(records) => Self { head, records, damage: None },
            None => Self { head, records: audit.values.clone(), damage: Some((audit, check)) },
        }))
    }

    /// Whether it is damaged, and its head is no later than the other's. It may be the head that is old.
    pub(super) fn seems_no_later_than(&self, other: &Self) -> bool {
        let Some((audit, check)) = &self.damage else { return false };
        let (ours, theirs) = (self.head.next.number, other.head.next.number);
        // If the other only fills its gaps and the sum then holds, the head is as late as the records.
        ours == theirs || ours < theirs && audit.fill_from(check, &other.records).is_none()
    }

    fn marked(mark: LogSegment, mut records: Pairs) -> Self {
        records.insert(REBUILT.into(), Vec::new());
        Self { head: Head::at(mark), records, damage: None }
    }

    fn past(&self) -> MarkHistory {
        MarkHistory::of(&self.records, &[self.head.last, self.head.next])
    }

    /// Whether this mark of `other` is in its past.
    fn has_passed(&self, other: &Self, mark: LogSegment) -> bool {
        let (past, history) = (self.past(), history_of(&other.records));
        // A rehearsal's numbers are far higher than production's, so age alone proves little.
        let is_ours = history == history_of(&self.records) || past.went_on_from(history, mark);
        past.has(mark) || is_ours && past.is_too_old(mark)
    }

    /// Whether it is at least as late as `other`. An error if neither came from the other.
    fn follows(&self, other: &Self, names: [&str; 2]) -> Result<bool, Error> {
        if self.has_passed(other, other.head.next) {
            return Ok(true);
        }
        if other.has_passed(self, self.head.last) {
            return Ok(false);
        }
        let [ours, theirs] = names;
        Err(Error::Refused(format!(
            "{ours} and {theirs} may be of two histories of one deployment, as after a rehearsal. \
             Restore the one that you mean to keep, with an empty store in place of the other"
        )))
    }

    /// Of the metadata store and a backup, with the records of the other.
    pub(super) fn later(
        store: Option<Self>,
        backup: Option<Self>,
    ) -> Result<(Option<Self>, Pairs), Error> {
        let (store, backup) = match (store, backup) {
            (Some(store), Some(backup)) => (store, backup),
            (store, backup) => return Ok((store.or(backup), Pairs::new())),
        };
        let is_later = store.follows(&backup, ["the metadata store", "the backup"])?;
        let is_as_late = store.head.next == backup.head.next;
        Ok(match is_later && !(is_as_late && store.damage.is_some()) {
            true => (Some(store), backup.records),
            false => (Some(backup), store.records),
        })
    }
}

/// `given` is the later of the metadata store and the backup, and `found` are the bucket's marks.
/// `earlier` has the records of the other of those two.
pub(super) async fn choose(
    mut given: Option<State>,
    earlier: Pairs,
    marks: &Marks,
    found: &[LogSegment],
) -> Result<Choice, Error> {
    let (mut losses, mut marked, mut latest) = (Vec::new(), None, None);
    for &mark in found.iter().rev() {
        let loss = match marks.read(mark).await? {
            SegmentCheck::Fence => continue,
            SegmentCheck::Records(records) => {
                marked = Some(State::marked(mark, records));
                latest.get_or_insert(mark);
                break;
            }
            SegmentCheck::Alarm => {
                "the bucket or both stores have been put back: a witness has seen marks that they lack"
            }
            SegmentCheck::Nothing => "the bucket's latest mark holds no records that can be read",
        };
        let is_known = given.as_ref().is_some_and(|given| {
            let (past, was_restored) = (given.past(), given.records.contains_key(HISTORY));
            past.has(mark) || !was_restored && past.is_too_old(mark)
        });
        if latest.is_none() && !is_known {
            losses.push(format!("whatever came after the records that are left, since {loss}"));
        }
        latest.get_or_insert(mark);
    }

    let others = [marked.as_ref().map(|it| it.records.clone()).unwrap_or_default(), earlier];
    if let Some(state) = &mut given
        && let Some((audit, check)) = &state.damage
        && let Some(records) = marked
            .as_ref()
            .and_then(|it| audit.settle_with(check, &it.records))
            .or_else(|| audit.fill_from(check, &others[1]))
    {
        (state.records, state.damage) = (records, None);
    }
    let chosen = match (given, marked) {
        (Some(given), Some(marked)) => {
            let is_later = given.follows(&marked, ["the records", "the bucket's marks"])?;
            let has_all = Some(marked.head.last) == latest && marked.head.last >= given.head.last;
            if is_later && !(given.damage.is_some() && has_all) { given } else { marked }
        }
        (Some(only), None) | (None, Some(only)) => only,
        (None, None) => {
            let loss = "all that was not archived, since neither store has the records";
            let last_used = latest.unwrap_or_default().number;
            return Ok(Choice { losses: vec![loss.into()], last_used, ..Choice::default() });
        }
    };
    let State { head, records, damage } = chosen;
    let mut choice = Choice { head, records, losses, ..Choice::default() };
    if let Some((audit, check)) = damage {
        // If the backup fits the sum, either the head is old or the records that differ are.
        let rival = audit.settle_with(&check, &others[1]).unwrap_or_default();
        choice.salvage(&audit, &others, &rival);
    }
    choice.is_in_step = choice.losses.is_empty() && latest.is_some_and(|it| it >= head.last);
    Ok(Choice {
        was_used: latest.is_some(),
        last_used: latest.unwrap_or_default().number,
        ..choice
    })
}

fn loss_of(key: &str) -> String {
    format!("the latest value of {key}")
}

/// The kinds of record that format 6 never wrote again.
const WRITTEN_ONCE: [&str; 3] = ["verdict/", "revoked/", "receipt/"];

impl Choice {
    /// Goes on from what is left of a store whose head is lost or may be old, if that may be later than these
    /// records, and has something that they lack.
    pub(super) fn consider_remains(&mut self, remains: &Audit) {
        let (terms, past) =
            (remains.values.get(TERMS), MarkHistory::of(&remains.values, &[<_>::default()]));
        // Within one term only the head tells which is the later. Marks hold all that was told.
        let is_in_doubt = terms.is_none() || terms == self.records.get(TERMS);
        let may_be_later = terms.is_some() && past.has(self.head.next)
            || !self.is_in_step && (is_in_doubt || past.is_too_old(self.head.next));
        if !may_be_later || !remains.has_more_than(&self.records) {
            return;
        }
        let earlier = std::mem::replace(&mut self.records, remains.values.clone());
        if is_in_doubt && !earlier.is_empty() {
            self.losses.push(
                "what the backup has beyond the metadata store, whose damage hides \
                 which is the later. If the backup is, empty the metadata store first"
                    .into(),
            );
        }
        (self.is_remains, self.is_in_step, self.unreadable) = (true, false, Vec::new());
        let rival = if is_in_doubt { earlier.clone() } else { Pairs::new() };
        self.salvage(remains, &[earlier], &rival);
    }

    /// For records that the sum does not vouch for. `others` are earlier records of their history,
    /// and `rival` are records that may be the later.
    fn salvage(&mut self, audit: &Audit, others: &[Pairs], rival: &Pairs) {
        let is_job = |key: &str| key.starts_with(JOBS);
        let mut lost = audit.unreadable.clone();
        let is_disputed = |&(key, job): &(&String, &Vec<u8>)| {
            is_job(key) && audit.values.get(key).is_some_and(|ours| ours != job)
        };
        for (key, job) in audit.differing().chain(rival).filter(is_disputed) {
            if let Some(ours) = self.records.remove_entry(key) {
                self.other_jobs.push(ours);
                lost.push(key.clone());
            }
            self.other_jobs.push((key.clone(), job.clone()));
        }
        // These may have been archived since, or else be later than our records.
        let is_lacking = |key: &&String| {
            is_job(key) && !audit.values.contains_key(*key) && !audit.unreadable.contains(key)
        };
        lost.extend(rival.keys().filter(is_lacking).cloned());
        // The sum does not say which record is wrong, so even a job whose copies agree may be old.
        let jobs = self.records.iter().chain(others.iter().flatten()).filter(|it| is_job(it.0));
        self.other_jobs.extend(jobs.map(|(key, job)| (key.clone(), job.clone())));
        for key in lost {
            self.losses.push(loss_of(&key));
            let mut earlier = others.iter().filter_map(|other| other.get(&key));
            match earlier.find(|value| !value.is_empty() && !is_job(&key)) {
                Some(value) => drop(self.records.insert(key, value.clone())),
                None => self.unreadable.push(key),
            }
        }
        // A record that is gone leaves no trace, but these kinds are not deleted, or do no harm again.
        let first_receipt = self.records.keys().find(|key| key.starts_with("receipt/")).cloned();
        let is_kept = |key: &String| {
            KEPT.iter().any(|kind| key.starts_with(kind))
                || key.starts_with("receipt/") && first_receipt.as_ref().is_some_and(|it| it < key)
        };
        for (key, value) in others.iter().flatten().filter(|it| is_kept(it.0) && !it.1.is_empty()) {
            self.records.entry(key.clone()).or_insert_with(|| value.clone());
        }
        self.losses
            .push("any record that is gone or old, since the metadata store is damaged".into());
        self.records.insert(REBUILT.into(), Vec::new());
    }

    /// A final job never changes, so any copy that has it has the latest value. Returns the values
    /// of the other jobs that are in doubt, which leave the records.
    pub(super) fn keep_final_jobs(
        &mut self,
        is_final: impl Fn(&[u8]) -> bool,
    ) -> BTreeMap<String, Vec<Vec<u8>>> {
        let mut in_doubt = BTreeMap::<_, Vec<_>>::new();
        for (key, job) in &self.other_jobs {
            in_doubt.entry(key.clone()).or_default().push(job.clone());
        }
        in_doubt.retain(|key, values| {
            let Some(job) = values.iter().find(|job| is_final(job)) else {
                self.records.remove(key);
                return true;
            };
            self.losses.retain(|loss| *loss != loss_of(key));
            self.unreadable.retain(|lost| lost != key);
            self.records.insert(key.clone(), job.clone());
            false
        });
        in_doubt
    }

    /// Records that were lost before the upgrade come from the backup, or are given up.
    pub(super) fn end_losses_of_format_6(&mut self, backed_up: &Pairs, worth: WorthOf) {
        let found = |key: &str| backed_up.get(key).filter(|value| !value.is_empty()).cloned();
        format6::put_back(&mut self.records, worth, found);
        let lost = format6::lost(&self.records, worth);
        let kept =
            |key: &str| found(key).filter(|_| WRITTEN_ONCE.iter().any(|it| key.starts_with(it)));
        // A record that is written once has its latest value in any backup, unless the sum denies it.
        let is_denied =
            format6::is_summed(&self.records, worth) && lost.iter().all(|key| kept(key).is_some());
        self.records.remove(format6::LOST);
        for key in lost {
            if let Some(value) = kept(&key) {
                self.losses.extend(is_denied.then(|| loss_of(&key)));
                self.records.insert(key, value);
            } else {
                self.losses.push(loss_of(&key));
                let job = found(&key).filter(|_| key.starts_with(JOBS));
                self.other_jobs.extend(job.map(|job| (key.clone(), job)));
                self.records.remove(&key);
                self.unreadable.push(key);
            }
        }
    }
}
