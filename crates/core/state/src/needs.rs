//! What the records need of the blobs that are ever deleted. The collector keeps it, a backup copies
//! it, and a restore checks it.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::Id;

use crate::keys::SliceRef;
use crate::records::{
    CalculatorRecord, Cause, DoubtRecord, JobRecord, Journal, KeptRecord, Records, Stage, Stored,
};

/// What the loss of a blob would cost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It can be made again, or may have been collected.
    Wanted,
    /// No live job needs it, but a retry, a span or a trial would read it.
    Witness,
    /// A call or a live job fails without it.
    Required,
}

/// What a record names in the folder of an upload.
pub enum Contents<'a> {
    /// This manifest, and all its slices.
    Witness(&'a Stored),
    /// Those of one chunk.
    Slices(&'a [SliceRef]),
    /// Both of its copies.
    Calculator(&'a CalculatorRecord),
}

/// The upload, what one record names there, and how badly that is needed.
pub type Needed<'a> = (Id, Contents<'a>, Need);

/// What one tenant's records need.
pub(crate) fn of_tenant<'a>(
    jobs: &'a BTreeMap<u64, JobRecord>,
    kept: &'a BTreeMap<u64, KeptRecord>,
    calculators: &'a BTreeMap<Digest, CalculatorRecord>,
) -> impl Iterator<Item = Needed<'a>> {
    let of_job = |job: &'a JobRecord| {
        let need = match &job.stage {
            Stage::Live { .. } => Need::Required,
            // Its tenant has been told to send it again.
            Stage::Failed(why) if why.cause == Cause::WitnessLost => Need::Wanted,
            _ => Need::Witness,
        };
        let witness = job.witness.as_ref()?;
        Some((witness.upload, Contents::Witness(witness.manifest.as_ref()?), need))
    };
    (jobs.values().filter_map(of_job))
        .chain(kept.values().map(|it| (it.upload, Contents::Witness(&it.manifest), Need::Witness)))
        .chain(calculators.values().map(|it| (it.upload, Contents::Calculator(it), Need::Required)))
}

/// What all these records need. An open upload is not acknowledged, so it needs nothing.
pub fn of_records(Records { ledger, proving, .. }: &Records) -> impl Iterator<Item = Needed<'_>> {
    let doubted = BTreeSet::from_iter(proving.doubts.values().map(|it| it.job.run));
    let of_runs = proving.journals.iter().map(move |(run, journal)| {
        let is_due =
            journal.needs_audit(|| doubted.contains(run)) && !proving.unsolved.contains(run);
        let (inputs, need) =
            (&journal.record.inputs, if is_due { Need::Witness } else { Need::Wanted });
        (inputs.upload, Contents::Witness(&inputs.manifest), need)
    });
    let of_doubts =
        proving.doubts.values().map(|it| (it.upload, Contents::Slices(&it.slices), Need::Witness));
    let of_tenants =
        ledger.tenants.values().flat_map(|it| of_tenant(&it.jobs, &it.kept, &it.calculators));
    of_tenants.chain(of_runs).chain(of_doubts)
}

/// The cuts whose keys a run, an audit or a trial may yet read, even if their circuits are retired.
pub fn cuts<'a>(
    journals: impl Iterator<Item = &'a Journal>,
    doubts: impl Iterator<Item = &'a DoubtRecord>,
) -> BTreeSet<Digest> {
    journals.map(|it| it.record.inputs.cut).chain(doubts.map(|it| it.cut)).collect()
}

impl Journal {
    /// Whether it has answers for which no proof vouches.
    pub(crate) fn needs_audit(&self, has_doubts: impl FnOnce() -> bool) -> bool {
        match self.record.is_proved() {
            true => self.heads().attempt() > 1,
            false => !self.entries.is_empty() || has_doubts(),
        }
    }
}
