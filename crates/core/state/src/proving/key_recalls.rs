//! Workers keep keys on their disks. So one that is damaged or unreadable in the blob store is
//! *recalled* from them and stored again, before any job fails or any trial is put off for it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Recall};

use super::context::Context;
use super::{
    Event, Proving,
    pieces::Pieces,
    spares::RETURNING,
    tasks::{Task, Work},
};
use crate::{
    task_error::KeyName,
    time::{SECOND, Time},
};

/// A sender has so long, and a second more for each piece that it sends.
const PATIENCE: Time = 5 * SECOND;
/// Anybody can claim a key. After so many have failed the recall goes on, but nothing waits for it.
const AWAITED_SENDERS: u32 = 8;
/// Their bytes are in memory.
const KEYS_AT_ONCE: usize = 4;
/// Longer than any task waits between two tries of a key.
const MEMORY: Time = 120 * SECOND;
/// A task that waits for a recall is woken at its end, and also tries its key again so often.
pub const BETWEEN_TRIES: Time = 5 * SECOND;

#[derive(Default)]
pub struct KeyRecalls {
    sought: BTreeMap<Digest, Sought>,
    /// Who last handed a key back. It is asked first for the next.
    last_sender: Option<Address>,
    /// Until then an earlier leader's workers may come back with a key, so no job fails for one.
    returning_until: Time,
}

struct Sought {
    bytes: u64,
    /// The run that last lacked it, and when.
    wanted: (Id, Time),
    /// The tasks that wait for it.
    tasks: BTreeSet<u64>,
    /// Those who have been asked in their present sessions.
    asked: BTreeSet<Address>,
    senders: u32,
    stage: Stage,
}

enum Stage {
    /// The next holder is yet to be chosen.
    Due,
    Coming {
        sender: Address,
        pieces: Pieces,
        due: Time,
    },
    Storing,
    /// It was written then. If a task still lacks it after a pause, it is recalled again.
    Kept(Time),
    /// Every holder has been asked.
    Exhausted,
}

impl Sought {
    fn is_awaited(&self) -> bool {
        self.senders <= AWAITED_SENDERS && !matches!(self.stage, Stage::Exhausted)
    }

    fn is_in_hand(&self) -> bool {
        matches!(self.stage, Stage::Coming { .. } | Stage::Storing)
    }
}

impl KeyRecalls {
    pub fn new(now: Time, had_workers: bool) -> Self {
        Self { returning_until: if had_workers { now + RETURNING } else { now }, ..Self::default() }
    }

    /// Begins the key's recall, or keeps it going.
    pub fn seek(&mut self, KeyName { digest, bytes }: KeyName, run: Id, now: Time) {
        let (wanted, (tasks, asked, senders)) = ((run, now), Default::default());
        let new = Sought { bytes, wanted, tasks, asked, senders, stage: Stage::Due };
        let sought = self.sought.entry(digest).or_insert(new);
        sought.wanted = wanted;
        if matches!(sought.stage, Stage::Kept(at) if at + BETWEEN_TRIES <= now) {
            (sought.stage, sought.asked) = (Stage::Due, BTreeSet::new());
        }
    }

    pub fn left(&mut self, worker: Address) {
        for sought in self.sought.values_mut() {
            sought.asked.remove(&worker);
            if matches!(sought.stage, Stage::Coming { sender, .. } if sender == worker) {
                sought.stage = Stage::Due;
            }
        }
    }
}

impl Proving {
    /// The task lacks this key. Returns whether it should wait for a worker to hand that back.
    pub(super) fn recall_key(&mut self, task: &Task, key: KeyName) -> bool {
        self.cx.key_recalls.seek(key, task.run, self.cx.now);
        let is_early =
            self.cx.now < self.cx.key_recalls.returning_until && self.runs.is_asking(task.run);
        let sought = self.cx.key_recalls.sought.get_mut(&key.digest).expect("it is sought");
        let waits = (sought.is_awaited() || is_early) && !self.cx.key_waits.has(task.number);
        sought.tasks.extend(waits.then_some(task.number));
        waits
    }

    /// `holders` gives the workers who say that they have a key, the most trusted first.
    pub fn review_key_recalls(&mut self, holders: impl Fn(Digest) -> Vec<Address>) {
        let (all, now, mut woken) = (&mut self.cx.key_recalls.sought, self.cx.now, BTreeSet::new());
        all.retain(|_, it| it.is_in_hand() || now < it.wanted.1 + MEMORY);
        let mut in_hand = all.values().filter(|it| it.is_in_hand()).count();
        for (&key, sought) in all {
            if matches!(sought.stage, Stage::Coming { due, .. } if due <= now) {
                (sought.stage, in_hand) = (Stage::Due, in_hand - 1);
            }
            if matches!(sought.stage, Stage::Due | Stage::Exhausted) {
                let unasked = holders(key).into_iter().filter(|it| !sought.asked.contains(it));
                let next = unasked.min_by_key(|&it| Some(it) != self.cx.key_recalls.last_sender);
                sought.stage = match next {
                    Some(sender) if in_hand < KEYS_AT_ONCE => {
                        let pieces = Pieces::new(sought.wanted.0, [(key, sought.bytes)]);
                        self.cx.events.extend(pieces.next().map(|it| Event::Recall(sender, it)));
                        sought.asked.insert(sender);
                        (sought.senders, in_hand) = (sought.senders + 1, in_hand + 1);
                        Stage::Coming { sender, pieces, due: now + PATIENCE }
                    }
                    Some(_) => Stage::Due,
                    None => Stage::Exhausted,
                };
            }
            if !sought.is_awaited() {
                woken.append(&mut sought.tasks);
            }
        }
        self.cx.tasks.wake(self.cx.now, &woken);
    }
}

impl Context {
    /// Takes a worker's answer to a recall, if that was of a key.
    pub fn key_recalled(&mut self, worker: Address, recall: Recall, piece: &Bytes) {
        let Some(Sought { stage, .. }) = self.key_recalls.sought.get_mut(&recall.slice) else {
            return;
        };
        match std::mem::replace(stage, Stage::Due) {
            Stage::Coming { sender, mut pieces, due }
                if sender == worker && pieces.next() == Some(recall) =>
            {
                match pieces.add(piece).then(|| pieces.next()) {
                    Some(Some(next)) => {
                        *stage = Stage::Coming { sender, pieces, due: due + SECOND };
                        self.emit(Event::Recall(sender, next));
                    }
                    Some(None) => {
                        tracing::warn!(key = %recall.slice, "a worker has handed back a damaged key");
                        (*stage, self.key_recalls.last_sender) = (Stage::Storing, Some(sender));
                        self.spawn(recall.run, Work::KeepKey(recall.slice, pieces.into_bytes()));
                    }
                    None => {}
                }
            }
            other => *stage = other,
        }
    }

    /// The key has been written again, or that has failed.
    pub fn key_kept(&mut self, key: Digest) {
        let sought = self.key_recalls.sought.get_mut(&key).expect("it stays while it is in hand");
        sought.stage = Stage::Kept(self.now);
        let mut woken = std::mem::take(&mut sought.tasks);
        woken.extend(self.tasks_without(key));
        self.tasks.wake(self.now, &woken);
    }
}
