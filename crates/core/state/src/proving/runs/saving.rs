//! From a run's records to commits, and from those to its next move.

use std::mem::take;

use shardproof_accountable::{Durable, Head, Next, Record};
use shardproof_protocol::Id;

use super::{Acceptance, Runs};
use crate::proving::{Event, Move, context::Context};
use crate::records::{EntryRecord, Journal, Marking, Stored, encode, key, put};

/// A record as it is committed.
pub struct Saved {
    /// These go first, and mean nothing without it.
    pub pieces: Vec<EntryRecord>,
    pub entry: EntryRecord,
    /// What its workers may then be told.
    pub acceptance: Option<Acceptance>,
}

impl Saved {
    /// Whether the entry alone would convict a liar, if its body never reached the blob store.
    fn stands_alone(&self) -> bool {
        matches!(self.entry.body, Stored::Inline(_)) || self.entry.signatures.is_some()
    }
}

impl Runs {
    /// A large body is a blob. Its signatures are then kept apart, in case it is missing.
    pub(super) fn save(&mut self, cx: &mut Context, id: Id, record: &Record) -> Saved {
        let (body, blob) = Stored::name_body(id, record);
        self.keep_body(cx, id, blob);
        let live = self.live.get_mut(&id).expect("it has just spoken");
        live.roll.iter_mut().for_each(|roll| roll.waits_since = cx.now);
        let acceptance = Acceptance::of(&live.workload.job, &cx.journals[&id].record, record);
        // If it was on record, its replies came from the workers' caches, and the next may do so too.
        live.is_resumed = live.is_resumed
            && match record.head {
                Head::Passed { barrier, .. } => {
                    !live.is_placed || barrier < cx.journals[&id].heads().barriers_passed()
                }
                Head::Rewound { .. } => false,
                Head::Piece | Head::Unfinished { .. } | Head::Repeated { .. } => true,
            };
        let mut entry = EntryRecord::new(record.head.clone(), body);
        Saved { pieces: entry.add_signatures(record), entry, acceptance }
    }

    /// A record that has its replies' signatures is committed while the replies are being stored. Any
    /// other waits for its body. If the run ends first, it is dropped, and nobody has seen it.
    pub(super) fn commit_if_saved(&mut self, cx: &mut Context, id: Id) {
        let Some(live) = self.live.get_mut(&id).filter(|live| !live.is_over) else { return };
        let is_saved = !live.bodies.are_awaited();
        let held = live.held.take_if(|(all, _)| is_saved || all.iter().all(Saved::stands_alone));
        let Some((mut saved, next)) = held else { return };
        if !is_saved {
            live.unaccepted.extend(saved.iter_mut().filter_map(|it| it.acceptance.take()));
        }
        saved.into_iter().for_each(|saved| self.append(cx, id, saved));
        self.report_progress(cx, id);
        cx.once_durable(id, Move::Proceed(next));
    }

    /// The records before this move are durable. It may also have to wait for their bodies.
    pub fn proceed_if_saved(&mut self, cx: &mut Context, id: Id, next: Durable<Next>) {
        match self.live.get_mut(&id).filter(|live| live.bodies.are_awaited()) {
            Some(live) => live.parked = Some(next),
            None => drop(self.with_run(cx, id, |run| run.proceed(next))),
        }
    }

    /// The body of one of the run's records is in the blob store.
    pub fn body_saved(&mut self, cx: &mut Context, id: Id) {
        self.live.entry(id).and_modify(|live| live.bodies.arrived());
        let Some(live) = self.live.get_mut(&id).filter(|live| !live.bodies.are_awaited()) else {
            return;
        };
        let (unaccepted, parked) = (take(&mut live.unaccepted), live.parked.take());
        unaccepted.into_iter().for_each(|acceptance| self.accept(cx, Some(acceptance)));
        self.commit_if_saved(cx, id);
        parked.into_iter().for_each(|next| self.proceed_if_saved(cx, id, next));
    }

    fn append(&mut self, cx: &mut Context, id: Id, Saved { pieces, entry, acceptance }: Saved) {
        self.accept(cx, acceptance);
        let entries = &cx.journals[&id].entries;
        // A body that was lost, and has come back the same from the workers, needs only its blob.
        // Only a barrier's latest record counts.
        let barrier = |it: &EntryRecord| match it.head {
            Head::Passed { barrier, .. } => Some(barrier),
            _ => None,
        };
        let records = entries
            .iter()
            .rev()
            .flatten()
            .filter(|it| !matches!(it.head, Head::Piece | Head::Repeated { .. }));
        let mut attempt = records.take_while(|it| barrier(it).is_some());
        if attempt.find(|earlier| barrier(earlier) == barrier(&entry)) == Some(&entry) {
            return;
        }
        pieces.into_iter().chain([entry]).for_each(|entry| cx.commit_entry(id, entry));
    }

    /// Format 6 kept none apart from their replies.
    pub(super) fn keep_signatures(&mut self, cx: &mut Context, id: Id, record: &Record) {
        let latest = cx.journals[&id].entries.iter().flatten().rfind(|it| it.head == record.head);
        if let Some(mut entry) = latest.filter(|it| it.signatures.is_none()).cloned() {
            let pieces = entry.add_signatures(record);
            self.append(cx, id, Saved { pieces, entry, acceptance: None });
        }
    }
}

impl Context {
    pub(super) fn commit_unfinished(&mut self, id: Id, records: Vec<Record>) {
        for record in records {
            let body = Stored::Inline(encode(&record.body).into());
            self.commit_entry(id, EntryRecord::new(record.head, body));
        }
    }

    pub(super) fn commit_entry(&mut self, id: Id, entry: EntryRecord) {
        let entries = &mut self.journals.get_mut(&id).expect("only a run on record saves").entries;
        self.events.push_back(Event::Commit(vec![put(key::entry(id, entries.len()), &entry)]));
        entries.push(Some(entry));
    }

    /// Once a body may be missing, no later query follows from the journal alone.
    pub(super) fn add_query(&self, id: Id, saved: &mut [Saved], next: &Next) {
        let Journal { record, entries } = &self.journals[&id];
        let is_blob = |it: &EntryRecord| matches!(it.body, Stored::Blob { .. });
        let passed = saved.iter_mut().rfind(|it| matches!(it.entry.head, Head::Passed { .. }));
        if let Some(Saved { entry, .. }) = passed
            && record.marking != Marking::InStep
            && (is_blob(entry) || entries.iter().flatten().any(is_blob))
        {
            entry.next_query = next.query();
        }
    }
}
