//! What a receipt credits, and its place in the chain.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_accountable::{Journal, Line, Part};
use shardproof_protocol::{
    Address, Id, Identity, Lot, SignedReceipt,
    api::{Credit, Receipt, ReceiptLine, WorkerReceipt},
};

use crate::{
    proving::tasks::{Account, Clearance, Sign},
    time::MILLISECOND,
};

type Lines = BTreeMap<Address, Vec<ReceiptLine>>;

impl Account {
    /// It needs only the `journal` with its bodies, and its audit, so any later leader can draw it up as
    /// well. With the run's `first` receipt, it pays only what that left unchecked.
    pub fn draft(&self, cell: u32, journal: &Journal, first: Option<Receipt>) -> Receipt {
        let record = &self.journal.record;
        let mut lines = Lines::new();
        let mut in_doubt = BTreeSet::new();
        for line @ Line { worker, chunk, barrier, part, .. } in journal.lines(record.is_proved()) {
            let credit = match part {
                Part::Late => Credit::Late,
                _ if !self.clearance.covers(&line) => Credit::Unchecked,
                Part::Used => Credit::Used,
                Part::UsedHedge => Credit::UsedHedge,
                // It comes after the line whose answer it repeats.
                Part::Spare if line.needs_sample() && in_doubt.contains(&chunk) => {
                    Credit::Unchecked
                }
                Part::Spare => Credit::Spare,
                Part::Redone => Credit::Redone,
            };
            let Clearance { untried, untriable, .. } = &self.clearance;
            let awaits_trial = untried.contains(&worker) || untriable.contains(&worker);
            in_doubt.extend(
                (awaits_trial && !matches!(part, Part::Spare | Part::Late)).then_some(chunk),
            );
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
                let line =
                    ReceiptLine { chunk: first.into(), barrier: barriers, credit: Credit::Used };
                lines.entry(worker).or_default().push(line);
            }
        }
        if let Some(first) = first {
            lines = arrears(first, lines);
        }
        Receipt {
            cell,
            tenant: record.tenant.clone(),
            batch: record.batch,
            run: self.run,
            began: (record.began > 0).then_some(record.began / MILLISECOND),
            proved: record.is_proved(),
            chunk_rows: (record.outline.stacking.group_size() as u64) << record.outline.log_chunk,
            steps,
            costs,
            workers: lines
                .into_iter()
                .map(|(worker, lines)| WorkerReceipt { worker, lines })
                .collect(),
            ..Receipt::default()
        }
    }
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

impl Sign {
    /// Each draft with its run, numbered, chained and signed. Convicts forfeit their lines.
    pub fn chain(self, identity: &Identity) -> Vec<(Id, SignedReceipt)> {
        let mut previous = self.head.last;
        let sign = |(draft, number)| {
            let mut receipt = Receipt { number, previous, history: self.history, ..draft };
            let run = receipt.run;
            if self.seconds.contains(&run) {
                receipt.run = Receipt::second_of(run);
            }
            let convicts = receipt.workers.iter_mut().filter(|it| self.liars.contains(&it.worker));
            convicts.flat_map(|it| &mut it.lines).for_each(|line| line.credit = Credit::Forfeited);
            self.instruments.iter().for_each(|instruments| instruments.amend(&mut receipt));
            let signed = SignedReceipt::sign(identity, receipt);
            previous = Some(signed.digest);
            (run, signed)
        };
        self.drafts.into_iter().zip(self.head.count..).map(sign).collect()
    }
}
