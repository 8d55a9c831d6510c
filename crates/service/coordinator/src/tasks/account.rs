//! What is left to do once a run is over: its receipt.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use shardproof_accountable::{Line, Part};
use shardproof_protocol::{
    Address, Id, Identity, Lot, SignedReceipt,
    api::{Credit, Receipt, ReceiptLine, WorkerReceipt},
};

use crate::{
    Resources, keys,
    proving::tasks::{Account, Clearance, Done, Issued, Sign},
    records::{ReceiptRecord, Stored},
    storing::{StoredJournal, StoredValue},
    task_error::TaskError,
    time::MILLISECOND,
};

type Lines = BTreeMap<Address, Vec<ReceiptLine>>;

/// It needs only the journal and its audit, so any later leader can draw it up as well.
pub(super) async fn draft(task: &Account, resources: &Resources) -> Result<Done, TaskError> {
    let record = &task.journal.record;
    let journal = match &task.in_memory {
        Some(journal) => journal.clone(),
        None => task.journal.load(&resources.blobs).await?,
    };
    let mut lines = Lines::new();
    let mut in_doubt = BTreeSet::new();
    for line @ Line { worker, chunk, barrier, part, .. } in journal.lines(record.is_proved()) {
        let credit = match part {
            Part::Late => Credit::Late,
            _ if !task.clearance.covers(&line) => Credit::Unchecked,
            Part::Used => Credit::Used,
            Part::UsedHedge => Credit::UsedHedge,
            // It comes after the line whose answer it repeats.
            Part::Spare if line.needs_sample() && in_doubt.contains(&chunk) => Credit::Unchecked,
            Part::Spare => Credit::Spare,
            Part::Redone => Credit::Redone,
        };
        let Clearance { untried, untriable, .. } = &task.clearance;
        let awaits_trial = untried.contains(&worker) || untriable.contains(&worker);
        in_doubt
            .extend((awaits_trial && !matches!(part, Part::Spare | Part::Late)).then_some(chunk));
        lines.entry(worker).or_default().push(ReceiptLine {
            chunk,
            barrier: barrier as u32,
            credit,
        });
    }
    let (plan, barriers) = (record.plan(), record.plan().barriers().len() as u32);
    let mut steps = Vec::from_iter(plan.barriers().iter().map(|barrier| barrier.name.into()));
    let mut costs = plan.usual_costs();
    // They came first, and are listed last so that every barrier keeps its number.
    if let Some(lots) = &record.calculated {
        steps.push(Lot::STEP.into());
        costs.push(lots.cost);
        for (worker, first) in lots.each() {
            let line = ReceiptLine { chunk: first.into(), barrier: barriers, credit: Credit::Used };
            lines.entry(worker).or_default().push(line);
        }
    }
    if let Some(first) = &task.first {
        let first = first.salvage::<ReceiptRecord>(&resources.blobs).await?;
        let first = first.map(|it| SignedReceipt::from(it).receipt).unwrap_or_default();
        lines = arrears(first, lines);
    }
    Ok(Done::Drafted(Box::new(Receipt {
        cell: resources.cell,
        tenant: record.tenant.clone(),
        batch: record.batch,
        run: task.run,
        began: (record.began > 0).then_some(record.began / MILLISECOND),
        proved: record.is_proved(),
        chunk_rows: (record.outline.stacking.group_size() as u64) << record.outline.log_chunk,
        steps,
        costs,
        workers: lines.into_iter().map(|(worker, lines)| WorkerReceipt { worker, lines }).collect(),
        ..Receipt::default()
    })))
}

/// The earned lines that `first` has not paid, as far as it has left them unchecked.
fn arrears(first: Receipt, mut all: Lines) -> Lines {
    let owed = |WorkerReceipt { worker, lines: before }| {
        let mut own = all.remove(&worker)?;
        let mut take = |like: &ReceiptLine| {
            let fits = |it: &ReceiptLine| {
                (it.chunk, it.barrier) == (like.chunk, like.barrier) && it.credit.is_earned()
            };
            let same = own.iter().position(|it| it == like && fits(it));
            same.or_else(|| own.iter().position(fits)).map(|at| own.remove(at))
        };
        before.iter().filter(|it| it.credit.is_earned()).for_each(|paid| _ = take(paid));
        let unchecked = before.iter().filter(|it| it.credit == Credit::Unchecked);
        Some((worker, Vec::from_iter(unchecked.filter_map(take))))
    };
    first.workers.into_iter().filter_map(owed).filter(|(_, own)| !own.is_empty()).collect()
}

pub(super) async fn sign(task: &Sign, resources: &Resources) -> Result<Done, TaskError> {
    let mut work = task.clone();
    if let (None, Some(last)) = (task.head.last, &task.last) {
        let last = last.salvage::<ReceiptRecord>(&resources.blobs).await?;
        work.head.last = last.map(|last| SignedReceipt::from(last).digest);
    }
    let save = async |(run, signed): (Id, SignedReceipt)| {
        let (digest, record) = (signed.digest, ReceiptRecord::from(signed));
        let receipt = Stored::save(&resources.blobs, keys::RECEIPTS, &record).await;
        receipt.map(|receipt| Issued { run, receipt, digest })
    };
    let identity = resources.identity.clone();
    let signed = resources.compute(move || chain(work, &identity)).await?;
    let saves = Vec::from_iter(signed.into_iter().map(save));
    Ok(Done::Signed(try_join_all(saves).await?))
}

fn chain(task: Sign, identity: &Identity) -> Vec<(Id, SignedReceipt)> {
    let mut previous = task.head.last;
    let sign = |(draft, number)| {
        let mut receipt = Receipt { number, previous, history: task.history, ..draft };
        let run = receipt.run;
        if task.seconds.contains(&run) {
            receipt.run = Receipt::second_of(run);
        }
        let convicts = receipt.workers.iter_mut().filter(|it| task.liars.contains(&it.worker));
        convicts.flat_map(|it| &mut it.lines).for_each(|line| line.credit = Credit::Forfeited);
        task.instruments.iter().for_each(|instruments| instruments.amend(&mut receipt));
        let signed = SignedReceipt::sign(identity, receipt);
        previous = Some(signed.digest);
        (run, signed)
    };
    task.drafts.into_iter().zip(task.head.count..).map(sign).collect()
}
