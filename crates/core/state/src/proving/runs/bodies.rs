//! When the bodies of a run's records are stored.
//!
//! Only blame and audits read a body, and a run that is proved at once has neither. So bodies stay in
//! memory, and the workers keep their replies too. After a crash the next leader asks for them again,
//! and holds each to its recorded digest and signature. See journal/bodies-only-in-doubt.md.

use std::mem::take;

use bytes::Bytes;
use shardproof_protocol::Id;

use super::{Live, Runs, Work};
use crate::proving::context::Context;
use crate::records::Marking;
use crate::time::{SECOND, Time};

/// From a run's first barrier. It bounds what a crash of the leader and the workers together can cost.
const KEPT_FOR: Time = 5 * SECOND;
/// Between two bodies that are stored only for their age. Long jobs have few. When the service is
/// late every run is old, and storing them all would make it later.
const OLD_BODIES_APART: Time = SECOND;

/// Those of one run.
#[derive(Default)]
pub struct Bodies {
    care: Care,
    /// Each with its key.
    kept: Vec<(String, Bytes)>,
    first_barrier: Option<Time>,
    on_their_way: usize,
}

/// It only ever rises.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Care {
    #[default]
    Kept,
    /// The run does not wait for that, or lateness would put the bucket back on its path.
    Stored,
    /// No challenge, proof or note of pay comes before the bodies that it follows from.
    Awaited,
}

impl Bodies {
    /// Whether the run must wait for one.
    pub fn are_awaited(&self) -> bool {
        self.care == Care::Awaited && self.on_their_way > 0
    }

    /// One is in the blob store.
    pub fn arrived(&mut self) {
        self.on_their_way -= 1;
    }
}

impl Runs {
    /// The run has a new record, whose body is this `blob` unless it lies in the record.
    pub(super) fn keep_body(&mut self, cx: &mut Context, run: Id, blob: Option<(String, Bytes)>) {
        let bodies = &mut self.live.get_mut(&run).expect("it has just spoken").bodies;
        bodies.first_barrier.get_or_insert(cx.now);
        bodies.kept.extend(blob);
        let is_in_step = cx.journals[&run].record.marking == Marking::InStep;
        let is_strict = is_in_step || cx.rules.mark_lag == 0;
        self.take_care(cx, run, if is_strict { Care::Awaited } else { Care::Kept });
    }

    /// From now on, the run's bodies get at least this care.
    pub(super) fn take_care(&mut self, cx: &mut Context, run: Id, care: Care) {
        let Some(bodies) = self.live.get_mut(&run).map(|live| &mut live.bodies) else { return };
        bodies.care = bodies.care.max(care);
        if bodies.care > Care::Kept {
            bodies.on_their_way += bodies.kept.len();
            for (key, bytes) in take(&mut bodies.kept) {
                cx.spawn(run, Work::Put(key, bytes));
            }
        }
    }

    /// Whether nothing will read this run's bodies. A bucket that refuses them must not keep them in
    /// memory, run after run.
    pub fn needs_no_bodies(&self, cx: &Context, run: Id) -> bool {
        cx.journals.get(&run).is_some_and(|it| it.record.is_proved())
            && self.live.get(&run).is_none_or(|live| !live.bodies.are_awaited())
    }

    /// The oldest run has the most to lose, and goes first.
    pub fn store_an_old_body(&mut self, cx: &mut Context) {
        let keeping = self.live.iter_mut().filter(|(_, it)| !it.bodies.kept.is_empty());
        if cx.now >= self.next_old_body
            && let Some((&run, Live { bodies, .. })) =
                keeping.min_by_key(|(_, it)| it.bodies.first_barrier)
            && bodies.first_barrier.is_some_and(|it| it + KEPT_FOR <= cx.now)
        {
            let (key, bytes) = bodies.kept.remove(0);
            bodies.on_their_way += 1;
            self.next_old_body = cx.now + OLD_BODIES_APART;
            cx.spawn(run, Work::Put(key, bytes));
        }
    }

    pub fn store_all_bodies(&mut self, cx: &mut Context) -> Vec<u64> {
        let first = cx.tasks.next_number();
        for run in Vec::from_iter(self.live.keys().copied()) {
            self.take_care(cx, run, Care::Stored);
        }
        (first..cx.tasks.next_number()).collect()
    }
}
