//! The first barrier has no challenge, so it is asked while the witness is still arriving.
//!
//! The job's first run carries that work on. If the upload ends in any other way, its answers are
//! recorded as a run that is over, and are then audited and paid like those of
//! a cancelled run. That waits for the upload's end, since until then its id may still become a job's run.
//! `journal/bugs/early-steps-are-unpaid.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_accountable::{self as accountable, Record, Run};
use shardproof_protocol::Id;
use shardproof_prover::Plan;
use shardproof_verifier::{Fr, format_public};

use super::Runs;
use super::{Event, Live, Move, Places, Work};
use crate::proving::context::Context;
use crate::{
    keys::SliceRef,
    records::{Journal, Manifest, RunRecord, Stored, key, put},
    spec::RunSpec,
    time::{SECOND, Time},
};

/// A full bucket may have no room for the manifest until this very upload is deleted.
const PATIENCE: Time = 300 * SECOND;

/// Early work that no job's run will carry on, by upload.
#[derive(Default)]
pub struct Early {
    /// Those whose uploads are still open.
    stopped: BTreeMap<Id, (Answers, Manifest)>,
    /// Those whose manifests are being stored, each with when that is given up.
    storing: BTreeMap<Id, (Answers, Time)>,
}

struct Answers {
    spec: RunSpec,
    records: Vec<Record>,
}

impl Runs {
    pub fn start_early(&mut self, cx: &Context, spec: RunSpec, public: Vec<Fr>) {
        if !cx.rules.starts_early {
            return;
        }
        let plan = Plan::new(&spec.key, spec.witnesses.into(), cx.rules.grouping);
        let slices = vec![None; spec.key.chunks.len() * usize::from(spec.witnesses)];
        let places = Places::new(spec, &plan, slices);
        let assignment = places.assignment(public, plan);
        self.insert(cx, Run::new(assignment, Default::default(), cx.rules.max_attempts), places);
    }

    pub fn add_slice(&mut self, cx: &mut Context, id: Id, number: u32, slice: SliceRef) {
        let Some(Live { run, places, slice_bytes, .. }) = self.live.get_mut(&id) else { return };
        places.slices[number as usize] = Some(slice);
        let chunk = places.reader_of(number);
        if let Some(inputs) = places.inputs(chunk) {
            slice_bytes[chunk as usize] = places.slice_bytes(chunk);
            run.add_inputs(chunk, inputs);
            self.drain(cx, id);
        }
    }

    pub fn stop_early(&mut self, cx: &mut Context, id: Id) {
        if let Some(Live { run, places, is_over: false, .. }) = self.live.get(&id)
            && !cx.journals.contains_key(&id)
            && let records = run.unfinished()
            && !records.is_empty()
        {
            let journal = accountable::Journal::from_iter(records.iter().cloned());
            let answered = BTreeSet::from_iter(journal.lines(false).iter().map(|it| it.chunk));
            let if_answered = |(number, slice): (u32, &Option<SliceRef>)| {
                slice.filter(|_| answered.contains(&places.reader_of(number))).unwrap_or_default()
            };
            let manifest = Manifest {
                public: format_public(&run.assignment().public),
                log_chunk: places.spec.key.log_chunk,
                slices: (0..).zip(&places.slices).map(if_answered).collect(),
            };
            let answers = Answers { spec: places.spec.clone(), records };
            self.early.stopped.insert(id, (answers, manifest));
        }
        self.release(cx, id);
    }

    pub fn pay_apart(&mut self, cx: &mut Context, upload: Id) {
        let Some((answers, manifest)) = self.early.stopped.remove(&upload) else { return };
        self.early.storing.insert(upload, (answers, cx.now + PATIENCE));
        cx.spawn(upload, Work::KeepEarly(upload, Box::new(manifest)));
    }

    /// All that the audit of these answers reads is durable.
    pub fn record_early(
        &mut self,
        cx: &mut Context,
        upload: Id,
        manifest: Stored,
        first_receipt: u64,
    ) {
        let (Answers { spec, records }, _) =
            self.early.storing.remove(&upload).expect("it waits for its task");
        let record =
            RunRecord { proved: Some(false), ..cx.new_record(&spec, manifest, first_receipt) };
        cx.emit(Event::Commit(vec![put(key::run(upload), &record)]));
        cx.journals.insert(upload, Journal { record, entries: Vec::new() });
        cx.commit_unfinished(upload, records);
        cx.once_durable(upload, Move::Account);
    }

    /// Returns whether its manifest is worth another try. If not, its answers are forgotten.
    pub fn still_keeps_early(&mut self, cx: &Context, upload: Id) -> bool {
        let is_in_time = cx.now < self.early.storing[&upload].1;
        if !is_in_time {
            self.early.storing.remove(&upload);
        }
        is_in_time
    }

    /// Those whose slices an audit will read, though no record says so yet.
    pub fn early_specs(&self) -> impl Iterator<Item = &RunSpec> {
        let stopped = self.early.stopped.values().map(|it| &it.0);
        stopped.chain(self.early.storing.values().map(|it| &it.0)).map(|it| &it.spec)
    }
}
