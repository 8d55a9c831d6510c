//! Choosing what a restore goes on from: the metadata store, a backup, or the bucket's latest mark.
//!
//! The latest of them wins. Each knows [its past](super::past), so one of another history is
//! refused, however high its numbers are.

use super::audit::Audit;
use super::envelope::Deployment;
use super::head::{Check, Head};
use super::log::Held;
use super::marks::{Mark, Marks};
use super::past::{HISTORY, Past, history_of};
use super::{Pairs, REBUILT, WorthOf, format6};
use crate::Error;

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
    /// Whether the bucket has followed these records to their last mark.
    pub(super) is_in_step: bool,
    /// Whether the bucket has any mark but fences.
    pub(super) was_used: bool,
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

    /// What is left of a store that has no head.
    pub(super) fn remains(stored: &Pairs, deployment: Deployment, worth: WorthOf) -> Pairs {
        Audit::of(stored, deployment, worth).values
    }

    fn marked(mark: Mark, mut records: Pairs) -> Self {
        records.insert(REBUILT.into(), Vec::new());
        Self { head: Head::at(mark), records, damage: None }
    }

    fn past(&self) -> Past {
        Past::of(&self.records, &[self.head.last, self.head.next])
    }

    /// Whether this mark of `other` is in its past.
    fn has_passed(&self, other: &Self, mark: Mark) -> bool {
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

    /// Of the metadata store and a backup.
    pub(super) fn later(store: Option<Self>, backup: Option<Self>) -> Result<Option<Self>, Error> {
        let (store, backup) = match (store, backup) {
            (Some(store), Some(backup)) => (store, backup),
            (store, backup) => return Ok(store.or(backup)),
        };
        let is_later = store.follows(&backup, ["the metadata store", "the backup"])?;
        let is_as_late = store.head.next == backup.head.next;
        Ok(Some(if is_later && !(is_as_late && store.damage.is_some()) { store } else { backup }))
    }
}

/// `given` is the later of the metadata store and the backup, and `found` are the bucket's marks.
pub(super) async fn choose(
    mut given: Option<State>,
    marks: &Marks,
    found: &[Mark],
) -> Result<Choice, Error> {
    let (mut losses, mut marked, mut latest) = (Vec::new(), None, None);
    for &mark in found.iter().rev() {
        let loss = match marks.read(mark).await? {
            Held::Fence => continue,
            Held::Records(records) => {
                marked = Some(State::marked(mark, records));
                latest.get_or_insert(mark);
                break;
            }
            Held::Alarm => {
                "both stores have been put back: a witness has seen marks that they lack"
            }
            Held::Nothing => "the bucket's latest mark holds no records that can be read",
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

    if let (Some(state), Some(marked)) = (&mut given, &marked)
        && let Some((audit, check)) = &state.damage
        && let Some(records) = audit.settle_with(check, &marked.records)
    {
        (state.records, state.damage) = (records, None);
    }
    let chosen = match (given, marked) {
        (Some(given), Some(marked)) => {
            let is_later = given.follows(&marked, ["the records", "the bucket's marks"])?;
            let has_all = Some(marked.head.last) == latest && marked.head.last >= given.head.last;
            if is_later && !(given.damage.is_some() && has_all) {
                given.with_lost_ones_of(marked)
            } else {
                marked
            }
        }
        (Some(only), None) | (None, Some(only)) => only,
        (None, None) => {
            let loss = "all that was not archived, since neither store has the records";
            return Ok(Choice { losses: vec![loss.into()], ..Choice::default() });
        }
    };
    if let Some((audit, _)) = &chosen.damage {
        losses.extend(audit.unreadable.iter().map(|key| format!("the latest value of {key}")));
        losses.push("any record that is gone or old, since the metadata store is damaged".into());
    }
    let State { head, mut records, damage } = chosen;
    let mut unreadable = damage.as_ref().map(|it| it.0.unreadable.clone()).unwrap_or_default();
    unreadable.retain(|key| !records.contains_key(key));
    records.extend(damage.map(|_| (REBUILT.into(), Vec::new())));
    let is_in_step = losses.is_empty() && latest.is_some_and(|latest| latest >= head.last);
    Ok(Choice { head, records, losses, unreadable, is_in_step, was_used: latest.is_some() })
}

/// The kinds of record that format 6 never wrote again.
const WRITTEN_ONCE: [&str; 3] = ["verdict/", "revoked/", "receipt/"];

impl Choice {
    /// Records that were lost before the upgrade come from the backup, or are given up.
    pub(super) fn end_losses_of_format_6(&mut self, backed_up: &Pairs, worth: WorthOf) {
        let found = |key: &str| backed_up.get(key).filter(|value| !value.is_empty()).cloned();
        format6::put_back(&mut self.records, worth, found);
        self.records.remove(format6::LOST);
        for key in format6::lost(&self.records, worth) {
            self.losses.push(format!("the latest value of {key}"));
            // It cannot be shown to be the latest, and an old job could be published over a later one.
            let never_changes = WRITTEN_ONCE.iter().any(|kind| key.starts_with(kind));
            if let Some(earlier) = found(&key).filter(|_| never_changes) {
                self.records.insert(key, earlier);
            } else {
                self.records.remove(&key);
                self.unreadable.push(key);
            }
        }
    }
}

impl State {
    /// An earlier value of a record that cannot be read is better than none.
    fn with_lost_ones_of(mut self, mut earlier: Self) -> Self {
        for key in self.damage.iter().flat_map(|(audit, _)| &audit.unreadable) {
            self.records.extend(earlier.records.remove_entry(key));
        }
        self
    }
}
