//! The lots that a worker has taken on, and the calculators that it has compiled.
//!
//! Lots run beside the steps of proofs, which never wait for them. Only a lot of no witnesses has a
//! calculator compiled, so the time of any other can be foreseen.

use std::collections::BTreeSet;
use std::time::Duration;

use shardproof_calculator::{Caged, Interest};
use shardproof_digest::Digest;
use shardproof_protocol::{Commission, Dropped, Identity, Report, Source, WrongInput};

use super::{FETCHES_AT_ONCE, answers::Answers, disk_cache::DiskCache, weighed::Weighed};
use crate::{Action, Calculated, Calculation, Item};

/// A leader gives a worker one for each thread, and one to compile.
const MAX_WAITING: usize = 512;
/// A shard's bytes, its decoded form, and a witness's values in it.
const MEMORY_A_SHARD_BYTE: u64 = 6;
const COMPILING_BYTES: u64 = 256 << 20;
const COMPILING_A_WASM_BYTE: u64 = 64;

pub(super) struct Lots {
    /// The worker's own, of which lots take a part.
    limit: u64,
    held: Vec<HeldLot>,
    compiled: Weighed<Digest, Caged>,
    pub answers: Answers,
}

pub(super) struct HeldLot {
    pub digest: Digest,
    calculator: Digest,
    /// The keys that it reads.
    needs: Vec<Source>,
    /// The memory that it may take.
    bytes: u64,
    stage: Stage,
}

enum Stage {
    Waiting(Box<Commission>, Option<Caged>),
    Running {
        _interest: Interest,
    },
    /// It has been handed back, and its thread has yet to end.
    Stopping,
}

impl HeldLot {
    pub fn awaits(&self, item: Item) -> bool {
        self.is_waiting() && self.items().any(|own| own == item)
    }

    fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting(..))
    }

    fn items(&self) -> impl Iterator<Item = Item> {
        self.needs.iter().map(|source| Item::Key(source.digest))
    }
}

fn dropped(request: Digest, why: Dropped) -> Action {
    Action::Report(Report::Dropped { request, why })
}

/// What one witness at a time takes, with these shards.
fn calculating_bytes(calculator: &Caged, shards: &[Source]) -> u64 {
    let add =
        |sum: u64, it: &Source| sum.saturating_add(it.bytes.saturating_mul(MEMORY_A_SHARD_BYTE));
    shards.iter().fold(calculator.calculating_bytes(1, 1), add)
}

impl Lots {
    pub fn new(limit: u64) -> Self {
        Self { limit, held: Vec::new(), compiled: Weighed::new(), answers: Answers::new() }
    }

    /// For all that run at once.
    fn room(&self) -> u64 {
        self.limit / 2
    }

    fn running(&self) -> impl Iterator<Item = &HeldLot> {
        self.held.iter().filter(|held| !held.is_waiting())
    }

    fn running_bytes(&self) -> u64 {
        self.running().map(|held| held.bytes).sum()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.running_bytes() + self.compiled.bytes() + self.answers.bytes()
    }

    pub fn take(&mut self, commission: Box<Commission>, out: &mut Vec<Action>) {
        let Commission { lot, sources, .. } = &*commission;
        let (digest, calculator) = (lot.digest(), lot.calculator);
        let compiled = self.compiled.get(&calculator).cloned();
        let (needs, bytes) = match (&compiled, sources.split_first()) {
            (Some(compiled), Some((_, shards))) => (shards, calculating_bytes(compiled, shards)),
            (None, Some((wasm, _))) if lot.witnesses == 0 => {
                let growth = wasm.bytes.saturating_mul(COMPILING_A_WASM_BYTE);
                (&sources[..], growth.saturating_add(COMPILING_BYTES).min(self.room()))
            }
            _ => return out.push(dropped(digest, Dropped::InputUnavailable)),
        };
        let is_new = self.held.iter().all(|held| held.digest != digest);
        if !is_new || !(1..=self.room()).contains(&bytes) || self.held.len() >= MAX_WAITING {
            return out.push(dropped(digest, Dropped::Cancelled));
        }
        let (needs, stage) = (needs.to_vec(), Stage::Waiting(commission, compiled));
        self.held.push(HeldLot { digest, calculator, needs, bytes, stage });
    }

    pub fn give_up(
        &mut self,
        which: impl Fn(&HeldLot) -> bool,
        why: Dropped,
        out: &mut Vec<Action>,
    ) {
        self.held.retain_mut(|held| {
            if matches!(held.stage, Stage::Stopping) || !which(held) {
                return true;
            }
            out.push(dropped(held.digest, why));
            !matches!(std::mem::replace(&mut held.stage, Stage::Stopping), Stage::Waiting(..))
        });
    }

    /// Fetches what lots lack, and starts those that can. Returns whether any has started.
    pub fn advance(
        &mut self,
        identity: &Identity,
        disk_cache: &mut DiskCache,
        pinned: &mut BTreeSet<Item>,
        out: &mut Vec<Action>,
    ) -> bool {
        pinned.extend(self.held.iter().flat_map(HeldLot::items));
        let running = self.running().count();
        for at in 0..self.held.len() {
            let has_room = self.running_bytes() + self.held[at].bytes <= self.room();
            let held = &mut self.held[at];
            if !held.is_waiting() {
                continue;
            }
            for (item, source) in held.items().zip(&held.needs) {
                // One fetch is left for the steps of proofs.
                if !disk_cache.has(item)
                    && !disk_cache.awaits(item)
                    && disk_cache.fetches() + 1 < FETCHES_AT_ONCE
                {
                    disk_cache.fetch(item, source, pinned, out);
                }
            }
            if !has_room || !held.items().all(|item| disk_cache.has(item)) {
                continue;
            }
            held.items().for_each(|item| disk_cache.touch(item));
            let interest = Interest::default();
            let wanted = interest.wanted();
            let stage = std::mem::replace(&mut held.stage, Stage::Running { _interest: interest });
            let Stage::Waiting(commission, calculator) = stage else { unreachable!("it waited") };
            out.push(Action::Calculate(Box::new(Calculation {
                identity: identity.clone(),
                commission: *commission,
                calculator,
                memory_bytes: held.bytes,
                taping_bytes: self.limit / 8,
                wanted,
                encode: Box::new(|truth| truth),
            })));
        }
        self.running().count() > running
    }

    pub fn ended(
        &mut self,
        now: Duration,
        done: Calculated,
        disk_cache: &mut DiskCache,
        out: &mut Vec<Action>,
    ) {
        let (lot, digest) = (&done.lot, done.lot.digest());
        let at = self.held.iter().position(|held| held.digest == digest);
        let held = self.held.remove(at.expect("only a lot that started can end"));
        let report = match done.result {
            Ok((calculator, reply)) => {
                let bytes = calculator.compiled_bytes();
                self.compiled.insert(held.calculator, bytes, calculator);
                self.compiled.shrink_to(self.limit / 4);
                self.answers.keep(now, lot, &reply);
                Action::Report(Report::Reply(reply))
            }
            Err(error) => {
                // Its words may be the tenant's.
                tracing::debug!("a lot is handed back: {:?}", error.to_string());
                if let Some(&WrongInput(damaged)) = error.downcast_ref() {
                    disk_cache.discard(Item::Key(damaged), out);
                }
                dropped(digest, Dropped::Cancelled)
            }
        };
        out.extend(matches!(held.stage, Stage::Running { .. }).then_some(report));
    }
}
