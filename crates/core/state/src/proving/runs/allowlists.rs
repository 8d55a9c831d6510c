//! Keys may be free, so a convict can come back under a new one and spoil the same run again.
//!
//! So at its second failed proof a run closes its *roll*: it asks only the workers who are connected
//! then. Each later failure takes a liar off the roll. The roll opens to all who have come since
//! only if those on it are slow with a barrier, so once it has an honest worker, the liars run out.

use std::collections::BTreeSet;

use shardproof_protocol::{Address, Id};

use super::Runs;
use super::{Event, Live};
use crate::proving::context::Context;
use crate::time::{SECOND, Time};

/// How long those on a roll may take for a barrier. It doubles whenever the roll opens.
const PATIENCE: (Time, Time) = (2 * SECOND, 32 * SECOND);
/// After so many attempts, a run rests once for each opening of its roll. That slows liars who come
/// without end, and costs nothing once the roll stays shut.
const ATTEMPTS_WITHOUT_REST: u32 = 32;
const ATTEMPTS_A_DOUBLING: u32 = 4;
const MOST_DOUBLINGS: u32 = 5;
/// A job with no limit on attempts then goes on in a fresh run, so that no journal grows without end.
const ATTEMPTS_A_RUN: u32 = 128;

pub struct Allowlist {
    listed: BTreeSet<Address>,
    /// Those who are connected, and not listed.
    latecomers: BTreeSet<Address>,
    patience: Time,
    /// Whether it has opened since the last failed proof.
    has_opened: bool,
    /// Since when the open barrier has wanted answers.
    pub waits_since: Time,
    /// Until then the run asks nothing.
    pub rests_until: Option<Time>,
}

impl Runs {
    /// The run's proof has just failed.
    pub(super) fn close_roll(&mut self, cx: &Context, id: Id) {
        let Live { run, roll, .. } = self.live.get_mut(&id).expect("it has just spoken");
        let attempt = run.journal().attempt();
        if attempt > 1 {
            let roll = roll.get_or_insert_with(|| Allowlist {
                listed: self.connected.clone(),
                latecomers: BTreeSet::new(),
                patience: PATIENCE.0,
                has_opened: false,
                waits_since: cx.now,
                rests_until: None,
            });
            let rest = |beyond: u32| SECOND << (beyond / ATTEMPTS_A_DOUBLING).min(MOST_DOUBLINGS);
            if std::mem::take(&mut roll.has_opened) {
                roll.rests_until =
                    attempt.checked_sub(ATTEMPTS_WITHOUT_REST).map(|it| cx.now + rest(it));
            }
        }
    }

    pub fn joined(&mut self, worker: Address) {
        self.connected.insert(worker);
        for (&id, Live { run, roll, .. }) in &mut self.live {
            if let Some(roll) = roll.as_mut().filter(|it| !it.listed.contains(&worker)) {
                roll.latecomers.insert(worker);
                run.suspend(worker);
                self.news.push(id);
            }
        }
    }

    pub fn left(&mut self, cx: &mut Context, worker: Address) {
        self.connected.remove(&worker);
        cx.key_recalls.left(worker);
        let was_late = |(&id, live): (_, &mut Live)| {
            live.roll.as_mut()?.latecomers.remove(&worker).then_some(id)
        };
        for id in Vec::from_iter(self.live.iter_mut().filter_map(was_late)) {
            self.let_in(cx, id, worker);
        }
    }

    pub fn review_rolls(&mut self, cx: &mut Context) {
        let mut admitted = Vec::new();
        for (&id, Live { run, roll, is_over, .. }) in &mut self.live {
            let Some(roll) = roll.as_mut().filter(|_| !*is_over) else { continue };
            if cx.rules.max_attempts == u32::MAX && run.journal().attempt() > ATTEMPTS_A_RUN {
                cx.events.push_back(Event::Stuck(id));
            }
            self.news.extend(roll.rests_until.take_if(|until| *until <= cx.now).map(|_| id));
            if roll.rests_until.is_some() || run.question().is_none_or(|it| it.wanted.is_empty()) {
                roll.waits_since = cx.now;
            } else if !roll.latecomers.is_empty()
                && (roll.waits_since + roll.patience <= cx.now
                    || self.connected.is_subset(run.set_aside()))
            {
                (roll.waits_since, roll.patience) = (cx.now, PATIENCE.1.min(2 * roll.patience));
                admitted.extend(roll.latecomers.iter().map(|&worker| (id, worker)));
                roll.listed.append(&mut roll.latecomers);
                roll.has_opened = true;
            }
        }
        admitted.into_iter().for_each(|(id, worker)| self.let_in(cx, id, worker));
    }

    fn let_in(&mut self, cx: &mut Context, id: Id, worker: Address) {
        let cut = self.live[&id].places.spec.cut;
        if cx.barred(cut).all(|barred| barred != worker) {
            self.with_run(cx, id, |run| run.reinstate(worker));
        }
    }
}
