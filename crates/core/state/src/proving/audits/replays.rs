//! An unproved run is replayed in full before it is paid, which can take as long as proving it.
//!
//! So unless that is quick, its audit goes on in *turns* once its trials are held. Turns use idle cores,
//! hold up no other audit, and go to the tenants in rotation. Each puts its chunks on record, so that
//! the next leader goes on from there. `journal/bugs/false-steps-are-paid.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use shardproof_protocol::Id;

use super::Audits;
use crate::proving::context::Context;
use crate::proving::{
    AFTER_A_PANIC, Event,
    tasks::{Audit, Work},
};
use crate::{
    records::{Replayed, key, put},
    task_error::TaskError,
    time::{SECOND, Time},
};

const AFTER_AN_ERROR: Time = 10 * SECOND;

/// The audits that go on in turns.
#[derive(Default)]
pub struct Replays {
    /// By tenant, the oldest first. Each has when it may go on.
    waiting: BTreeMap<String, VecDeque<(Time, Box<Audit>)>>,
    /// Theirs, and that of the turn under way.
    runs: BTreeSet<Id>,
    is_busy: bool,
    latest_tenant: String,
}

impl Replays {
    pub fn has(&self, run: Id) -> bool {
        self.runs.contains(&run)
    }

    /// The audit's next turn may come at that time. One that has had a turn keeps its place.
    pub fn add(&mut self, at: Time, audit: Audit) {
        let own = self.waiting.entry(audit.journal.record.tenant.clone()).or_default();
        let place = if self.runs.insert(audit.run) { own.len() } else { 0 };
        own.insert(place, (at, Box::new(Audit { liars: [].into(), ..audit })));
    }

    /// The turn under way is over, and so is the audit unless it has been added again.
    pub fn end_turn(&mut self, run: Id, is_last: bool) {
        self.is_busy = false;
        if is_last {
            self.runs.remove(&run);
        }
    }

    fn next_turn(&mut self, now: Time) -> Option<Box<Audit>> {
        if self.is_busy {
            return None;
        }
        let later = self.waiting.range::<String, _>((Excluded(&self.latest_tenant), Unbounded));
        let (tenant, place) = later.chain(&self.waiting).find_map(|(tenant, own)| {
            Some((tenant.clone(), own.iter().position(|(at, _)| *at <= now)?))
        })?;
        let (_, audit) = self.waiting.get_mut(&tenant)?.remove(place)?;
        self.waiting.retain(|_, own| !own.is_empty());
        (self.is_busy, self.latest_tenant) = (true, tenant);
        Some(audit)
    }
}

impl Audits {
    pub fn start_turn(&mut self, cx: &mut Context) {
        if let Some(mut audit) = self.replays.next_turn(cx.now) {
            audit.liars = cx.convicts.clone();
            audit.journal.record = cx.journals[&audit.run].record.clone();
            cx.spawn(audit.run, Work::Audit(audit));
        }
    }

    pub fn turn_failed(&mut self, cx: &mut Context, audit: &Audit, error: TaskError) {
        tracing::warn!(run = %audit.run, "a turn of its audit will be tried again: {error}");
        let delay = if matches!(error, TaskError::Bug(_)) { AFTER_A_PANIC } else { AFTER_AN_ERROR };
        let is_unreadable = matches!(error, TaskError::Unreadable(None, _));
        let is_overdue =
            audit.is_overdue || is_unreadable && self.has_long_been_unread(cx, audit.run);
        self.replays.add(cx.now + delay, Audit { is_overdue, ..audit.clone() });
        self.replays.end_turn(audit.run, false);
        self.start_turn(cx);
    }
}

impl Context {
    /// To be called once the verdicts of these chunks have been committed.
    pub(super) fn record_replayed(&mut self, run: Id, replayed: Replayed) {
        let record = &mut self.journals.get_mut(&run).expect("it waits for its audit").record;
        if record.replayed.replace(replayed) != record.replayed {
            self.events.push_back(Event::Commit(vec![put(key::run(run), record)]));
        }
    }

    /// Whether the run's receipt waits for such turns, in this term or since an earlier one.
    pub fn is_replayed_in_turns(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|it| it.record.replayed.is_some())
    }
}
