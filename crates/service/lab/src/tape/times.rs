//! How long each answer takes. The recording machine gives only the proportions, so that runs on
//! different machines have the same fleet.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardproof_protocol::Request;
use shardproof_prover::Step;

use super::Tape;
use crate::bench::Sample;

const FILE: &str = "times.jsonl";

/// A barrier's place in an attempt: its step, and the length of its query, which holds every
/// challenge so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stage(pub Step, pub usize);

impl Stage {
    pub fn of(request: &Request) -> Self {
        Self(request.query.step(), request.query.to_bytes().len())
    }

    /// Only the first query is too short to hold a challenge.
    pub fn is_first(self) -> bool {
        self.1 < size_of::<shardproof_verifier::Fr>()
    }
}

/// The work that a time is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Task {
    stage: Stage,
    chunk: u32,
    /// The worker must first rebuild what earlier steps would have left.
    is_cold: bool,
}

impl Task {
    pub fn of(request: &Request, has_chunk: bool) -> Self {
        let stage = Stage::of(request);
        Self { stage, chunk: request.place.chunk, is_cold: !has_chunk && !stage.is_first() }
    }

    pub fn record(self, tape: &Tape, took: Duration) -> Result<()> {
        let line = serde_json::to_string(&(self, took.as_secs_f64()))? + "\n";
        let mut file = File::options().create(true).append(true).open(tape.dir.join(FILE))?;
        Ok(file.write_all(line.as_bytes())?)
    }
}

/// In seconds, each the median of its recordings.
pub(crate) struct Times(BTreeMap<Task, f64>);

impl Times {
    /// Scaled so that a batch whose chunks never move takes `batch_core_s`.
    pub fn read(tape: &Tape, batch_core_s: f64) -> Result<Self> {
        let text = fs::read_to_string(tape.dir.join(FILE)).context("the tape has no times")?;
        let mut all = BTreeMap::<Task, Vec<f64>>::new();
        for line in text.lines() {
            let (task, took) = serde_json::from_str(line)?;
            all.entry(task).or_default().push(took);
        }
        let median = |(task, times)| Some((task, Sample::new(times)?.median()));
        let mut times: BTreeMap<Task, f64> = all.into_iter().filter_map(median).collect();
        let recorded: f64 = times.iter().filter(|(task, _)| !task.is_cold).map(|it| it.1).sum();
        times.values_mut().for_each(|took| *took *= batch_core_s / recorded);
        Ok(Self(times))
    }

    pub(super) fn of(&self, task: Task) -> Duration {
        let took = self.0.get(&task).or(self.0.get(&Task { is_cold: false, ..task }));
        Duration::from_secs_f64(took.copied().unwrap_or(0.0))
    }

    /// What each barrier's longest chunk takes.
    pub fn longest(&self) -> BTreeMap<Stage, f64> {
        let mut longest = BTreeMap::<Stage, f64>::new();
        for (task, &took) in self.0.iter().filter(|(task, _)| !task.is_cold) {
            let most = longest.entry(task.stage).or_default();
            *most = most.max(took);
        }
        longest
    }
}
