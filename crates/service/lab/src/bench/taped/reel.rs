//! A tape as one run of the benchmark uses it: its circuit, and the flags of the hives that play it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use shardproof_circuit::{Circuit, Witness};

use super::TapeOptions;
use crate::bench::{Options, Report, Scenario, network};
use crate::faults::Faults;
use crate::tape::{Tape, is_spoilable};
use crate::workload::{Format, Witnesses, Workload};

#[derive(Clone, Debug)]
pub struct Reel {
    pub(crate) tape: Arc<Tape>,
    pub asked: TapeOptions,
    pub is_recording: bool,
}

/// It is written when a recording has ended well.
#[derive(Serialize, Deserialize)]
struct Label {
    kind: String,
    statements: usize,
}

/// Only a recording makes witnesses.
struct NoWitnesses;

impl Witnesses for NoWitnesses {
    fn write(&self, _: u64, _: &Path) -> Result<Witness> {
        bail!("the tape has lost a statement; delete it")
    }
}

impl Reel {
    fn file(&self, name: &str) -> PathBuf {
        self.tape.dir.join(name)
    }

    fn label(&self) -> Result<Label> {
        Ok(serde_json::from_slice(&fs::read(self.file("label"))?)?)
    }

    /// How many statements have all their answers.
    pub fn recorded(&self) -> Result<usize> {
        Ok(if self.file("label").exists() { self.label()?.statements } else { 0 })
    }

    pub fn close(&self, recording: &Report) -> Result<()> {
        let label = Label { kind: recording.kind.clone(), statements: recording.verified };
        self.tape.write(&self.file("label"), &serde_json::to_vec(&label)?)
    }

    /// Making a full-size circuit takes a while, so the tape keeps it. It blocks.
    pub fn workload(&self, options: &Options, dir: &Path) -> Result<Workload> {
        let circuit = self.file("circuit");
        let (kind, witnesses): (_, Arc<dyn Witnesses>) = if self.is_recording {
            let made = Workload::prepare(&options.workload, Format::Converted, options.seed, dir)?
                .remove(0);
            self.tape.write(&circuit, &fs::read(&made.circuit)?)?;
            (made.kind, made.witnesses)
        } else {
            (self.label()?.kind, Arc::new(NoWitnesses))
        };
        let gates = Circuit::open(&circuit)?.gates();
        Ok(Workload { kind, circuit, gates, constraints: None, witness_bytes: 0, witnesses })
    }

    /// For the hive in this seat. Its faults follow the clock, as on separate machines.
    pub fn flags(&self, options: &Options, seat: usize, parts: &Path) -> Vec<String> {
        let mut flags = vec![format!("--tape={}", self.tape.dir.display())];
        let cues = if self.is_recording {
            flags.push("--lies=taped-lie".into());
            let spoiled = (0..options.jobs as u64).filter(|&batch| is_spoilable(batch));
            Vec::from_iter(spoiled.map(|batch| format!("sure-cheater@{batch}"))).join(",")
        } else {
            let link = network::topology(options.seats(), 1).workers[seat];
            flags.extend(self.asked.lies.iter().map(|lie| format!("--lies={lie}")));
            flags.extend([
                format!("--batch-core-s={}", self.asked.batch_core_s),
                format!("--behaviour=far:{}", link.round_trip.as_millis()),
                format!("--link-mbit-s={}", link.mbit_s),
                format!("--trace={}", Self::traces(&parts.with_file_name("")).display()),
            ]);
            match options.scenario {
                Scenario::Straggler => "straggler@clock",
                Scenario::Cheater => "cheater@clock",
                Scenario::Market => "straggler@clock,cheater@clock",
                _ => "",
            }
            .into()
        };
        if cues.contains("@clock") {
            let first: usize = (0..seat).map(|earlier| options.hive_size(earlier)).sum();
            flags.push(format!("--seat={first}/{}", options.workers));
        }
        if !cues.is_empty() {
            flags.extend(Faults::flags(&cues, options.seed, parts));
        }
        flags
    }

    /// Where the hives of the run in `dir` write their traces.
    pub fn traces(dir: &Path) -> PathBuf {
        dir.join("traces")
    }
}
