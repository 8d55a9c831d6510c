use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use shardproof_protocol::{Address, Id, Identity, KeyFile, Promised, Shortfall, api::Credit};
use shardproof_worker::{Entry, IDENTITY_FILE, RECORD_FILE, read_record};

use crate::files;
use crate::output::{Outcome, Output};

/// Show what a worker has earned, from the record in its folder. It works offline.
///
/// Exits with 1 if a payslip lacks work that the service had accepted.
#[derive(clap::Args)]
pub struct Args {
    /// The worker's folder.
    #[arg(long, env = "SHARDPROOF_WORKER_DIR", default_value = "shardproof-worker")]
    dir: PathBuf,
    /// The address that signs receipts, as the market gave it to you. Notes by any other are worthless.
    /// If the key has changed, give each.
    #[arg(long)]
    signer: Vec<Address>,
    /// Write a claim for the market: the notes of each run that is underpaid, or has no payslip.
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
    payslips: usize,
    /// In microseconds of one core, as `tally` has them.
    proved_cost: BTreeMap<Credit, u64>,
    unproved_cost: BTreeMap<Credit, u64>,
    earned: u64,
    /// Runs with accepted work and no payslip.
    awaited: BTreeSet<Id>,
    underpaid: BTreeMap<Id, Shortfall>,
}

pub fn run(Args { dir, signer, claim, all }: Args, output: Output) -> Result<Outcome> {
    let path = dir.join(RECORD_FILE);
    let record = read_record(&path, u64::MAX);
    let record = record.with_context(|| format!("cannot read {}; check --dir", path.display()))?;
    let worker = Identity::load(dir.join(IDENTITY_FILE))?.address();
    let (mut earnings, mut notes) = (Earnings::default(), Vec::new());
    let is_trusted = |by| signer.is_empty() || signer.contains(&by);
    for entry in record {
        match entry {
            Entry::Note(signed) if signed.note.worker != worker => earnings.worthless_notes += 1,
            Entry::Note(note) if is_trusted(note.signer) && note.is_by(note.signer) => {
                notes.push(note)
            }
            Entry::Note(_) => earnings.worthless_notes += 1,
            Entry::Computed(answers) => earnings.computed += answers,
            Entry::NextReceipt(_) => {}
        }
    }
    earnings.signers.extend(notes.iter().map(|note| note.signer));
    Promised::gather(notes.iter().map(|it| &it.note)).values().for_each(|run| earnings.add(run));
    if let Some(path) = claim {
        let is_open =
            |run| earnings.awaited.contains(&run) || earnings.underpaid.contains_key(&run);
        notes.retain(|signed| all || is_open(signed.note.job.run));
        files::write(&path, &serde_json::to_vec(&notes)?)?;
    }
    match earnings.underpaid.is_empty() {
        true => output.yes(&earnings, earnings.text()),
        false => output.no(&earnings, earnings.text()),
    }
}

impl Earnings {
    /// A run is paid once, by its first receipt.
    fn add(&mut self, promised: &Promised) {
        self.accepted += promised.accepted.len();
        let Some(payslip) = promised.payslips.first() else {
            self.awaited.insert(promised.job.run);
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
            "{} answers were computed, and {} accepted",
            self.computed, self.accepted
        ));
        lines.extend(self.signers.iter().map(|signer| format!("notes are signed by {signer}")));
        if self.worthless_notes > 0 {
            lines.push(format!(
                "{} notes have a wrong signature or are another worker's, and are left out",
                self.worthless_notes
            ));
        }
        lines.extend(self.awaited.iter().map(|run| format!("run {run} has no payslip yet")));
        for (run, Shortfall { receipt, cost, .. }) in &self.underpaid {
            let cost = seconds(*cost);
            lines.push(format!(
                "run {run} is short of {cost} in receipt {receipt}; --claim writes a claim"
            ));
        }
        lines.join("\n")
    }
}
