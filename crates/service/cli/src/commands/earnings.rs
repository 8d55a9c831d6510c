use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use shardproof_pay::{Promised, Shortfall};
use shardproof_protocol::{Accepted, Address, Id, Identity, api::Credit};
use shardproof_system::KeyFile;
use shardproof_worker::{Answered, Entry, IDENTITY_FILE, RECORD_FILE, read_record};

use crate::files;
use crate::output::{Outcome, Output};

/// Show what a worker has earned, from the record in its folder. It works offline.
///
/// Exits with 1 if a payslip lacks work that the service had accepted, or if notes state a lower cost
/// for an answer than the step that the worker computed has.
#[derive(clap::Args)]
pub struct Args {
    /// The worker's folder.
    #[arg(long, env = "SHARDPROOF_WORKER_DIR", default_value = "shardproof-worker")]
    dir: PathBuf,
    /// The address that signs receipts, as the market gave it to you. Notes by any other are worthless.
    /// If the key has changed, give each.
    #[arg(long)]
    signer: Vec<Address>,
    /// Write a claim for the market: the notes of each run that is underpaid, has no payslip, or
    /// may have lost its receipt.
    #[arg(long, value_name = "FILE")]
    claim: Option<PathBuf>,
    // It also proves the runs whose payslips are right; there is no gain to measure. Off, since
    // those are seldom in dispute. Turn it on when the market pays less than the payslips say.
    // journal/workers-pay.md is about claims, and docs/workers.md about this flag.
    /// Put every run in the claim, for when the market pays less than the payslips say.
    #[arg(long, requires = "claim")]
    all: bool,
}

#[derive(Default, Serialize)]
struct Earnings {
    signers: BTreeSet<Address>,
    /// Notes with a bad signature, by another than `--signer`, or about another worker.
    worthless_notes: usize,
    /// By the worker's own count.
    computed: u64,
    accepted: usize,
    /// The cost of the steps that the worker has listed, and of those of them that were accepted.
    computed_cost: u64,
    accepted_cost: u64,
    /// Accepted answers that are not on that list, and so count in neither.
    unlisted: usize,
    /// Accepted lots. Only the leader can measure their cost, so they are not listed either.
    lots: usize,
    payslips: usize,
    /// In microseconds of one core, as `tally` has them.
    proved_cost: BTreeMap<Credit, u64>,
    unproved_cost: BTreeMap<Credit, u64>,
    earned: u64,
    /// Runs with accepted work and no payslip.
    awaited: BTreeSet<Id>,
    /// Those of them that will get none: the service lost the run, or the worker missed the payslip.
    closed: BTreeSet<Id>,
    /// Runs with a payslip whose receipt a restore may have lost before the market read it.
    in_doubt: BTreeSet<Id>,
    underpaid: BTreeMap<Id, Shortfall>,
    /// By how much each run's notes state less than the cost of the steps that they accept.
    understated: BTreeMap<Id, u64>,
}

/// The worker's own cost of each answer of one run, by its chunk and request.
type OwnCosts = BTreeMap<(u32, u32), u64>;

pub fn run(Args { dir, signer, claim, all }: Args, output: Output) -> Result<Outcome> {
    let path = dir.join(RECORD_FILE);
    // A worker begins its record with its first answer.
    let is_new = !path.exists() && dir.join(IDENTITY_FILE).exists();
    let record = if is_new { Ok(Vec::new()) } else { read_record(&path, u64::MAX) };
    let record = record.with_context(|| format!("cannot read {}; check --dir", path.display()))?;
    let worker = Identity::load(dir.join(IDENTITY_FILE))?.address();
    let (mut earnings, mut notes) = (Earnings::default(), Vec::new());
    let mut own = BTreeMap::<Id, OwnCosts>::new();
    let is_trusted = |by| signer.is_empty() || signer.contains(&by);
    for entry in record {
        match entry {
            Entry::Note(signed) if signed.note.worker != worker => earnings.worthless_notes += 1,
            Entry::Note(note) if is_trusted(note.signer) && note.is_by(note.signer) => {
                notes.push(note)
            }
            Entry::Note(_) => earnings.worthless_notes += 1,
            Entry::Answered(run, answers) => {
                earnings.computed += answers.len() as u64;
                let costs = answers
                    .into_iter()
                    .map(|Answered(chunk, request, cost)| ((chunk, request), cost));
                own.entry(run).or_default().extend(costs);
            }
            Entry::InDoubt(runs) => earnings.in_doubt.extend(runs),
            Entry::Computed(answers) => earnings.computed += answers,
            Entry::Calculated(..) | Entry::NextReceipt(_) => {}
        }
    }
    earnings.signers.extend(notes.iter().map(|note| note.signer));
    earnings.computed_cost = own.values().flat_map(OwnCosts::values).sum();
    for ((_, run), promised) in Promised::gather(notes.iter().map(|it| &it.note)) {
        earnings.compare(&promised, &own.remove(&run).unwrap_or_default());
        earnings.add(&promised);
    }
    if let Some(path) = claim {
        let is_open = |run| {
            earnings.awaited.contains(&run)
                || earnings.in_doubt.contains(&run)
                || earnings.underpaid.contains_key(&run)
        };
        notes.retain(|signed| all || is_open(signed.note.job.run));
        files::write(&path, &serde_json::to_vec(&notes)?)?;
    }
    match earnings.underpaid.is_empty() && earnings.understated.is_empty() {
        true => output.yes(&earnings, earnings.text()),
        false => output.no(&earnings, earnings.text()),
    }
}

impl Earnings {
    /// Holds the steps that the notes name against those that the worker computed.
    fn compare(&mut self, promised: &Promised, own: &OwnCosts) {
        let costs = promised.costs().or(promised.payslips.first().map(|it| &it.costs[..]));
        for answer @ &Accepted(chunk, barrier, request) in &promised.accepted {
            let Some(&cost) = own.get(&(chunk, request)) else {
                *(if answer.is_lot() { &mut self.lots } else { &mut self.unlisted }) += 1;
                continue;
            };
            let stated = costs.map_or(cost, |it| it.get(barrier as usize).copied().unwrap_or(0));
            self.accepted_cost += cost.min(stated);
            if stated < cost {
                *self.understated.entry(promised.job.run).or_default() += cost - stated;
            }
        }
    }

    /// A run is paid once, by its first receipt.
    fn add(&mut self, promised: &Promised) {
        self.accepted += promised.accepted.len();
        let Some(payslip) = promised.payslips.first() else {
            self.awaited.insert(promised.job.run);
            self.closed.extend(promised.closed.first().map(|_| promised.job.run));
            return;
        };
        (self.payslips, self.earned) =
            (self.payslips + 1, self.earned.saturating_add(payslip.earned()));
        let costs = if payslip.proved { &mut self.proved_cost } else { &mut self.unproved_cost };
        for &(_, barrier, credit) in &payslip.lines {
            let sum = costs.entry(credit).or_default();
            *sum = sum.saturating_add(payslip.cost([barrier]));
        }
        self.underpaid.extend(promised.shortfall(payslip).map(|it| (promised.job.run, it)));
    }

    fn text(&self) -> String {
        let seconds = |micros: u64| format!("{:.3} core-seconds", micros as f64 / 1e6);
        let mut lines =
            vec![format!("earned {} on {} payslips", seconds(self.earned), self.payslips)];
        for (runs, costs) in [("proved", &self.proved_cost), ("unproved", &self.unproved_cost)] {
            let line = |(credit, &cost)| {
                format!("  {} in {runs} runs: {}", serde_json::json!(credit), seconds(cost))
            };
            lines.extend(costs.iter().map(line));
        }
        lines.push(format!(
            "{} answers were computed, worth {}, and {} accepted, worth {}",
            self.computed,
            seconds(self.computed_cost),
            self.accepted,
            seconds(self.accepted_cost)
        ));
        if self.lots > 0 {
            lines.push(format!(
                "{} of those accepted are lots, which only payslips value",
                self.lots
            ));
        }
        if self.unlisted > 0 {
            lines.push(format!(
                "{} accepted answers are not on the worker's own list, and count as worth nothing there",
                self.unlisted
            ));
        }
        lines.extend(self.signers.iter().map(|signer| format!("notes are signed by {signer}")));
        if self.worthless_notes > 0 {
            lines.push(format!(
                "{} notes have a wrong signature or are another worker's, and are left out",
                self.worthless_notes
            ));
        }
        lines.extend(self.awaited.iter().map(|run| match self.closed.contains(run) {
            true => {
                format!("run {run} was lost, or its payslip was missed; --claim writes a claim")
            }
            false => format!("run {run} has no payslip yet"),
        }));
        if !self.in_doubt.is_empty() {
            lines.push(format!(
                "a restore may have lost the receipts of {} payslips; --claim writes a claim",
                self.in_doubt.len()
            ));
        }
        for (run, &cost) in &self.understated {
            let cost = seconds(cost);
            lines.push(format!(
                "the notes of run {run} understate this worker's steps by {cost}; tell the market, and leave"
            ));
        }
        for (run, Shortfall { receipt, cost, .. }) in &self.underpaid {
            let cost = seconds(*cost);
            lines.push(format!(
                "run {run} is short of {cost} in receipt {receipt}; --claim writes a claim"
            ));
        }
        lines.join("\n")
    }
}
