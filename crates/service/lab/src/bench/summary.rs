//! The figures of a run whose tenants were on many machines, from the record of each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use super::blame::Culprits;
use super::outages::{self, Pause};
use super::record::{Line, Record};
use super::report::{JOBS_FOR_P99, Job, Outcome, Sample};
use crate::rogue;

/// The wait that 99% of the batches should keep within. See journal/the-target.md.
pub(super) const TARGET_S: f64 = 10.0;
const WINDOW_S: u64 = 10;

/// What all the parts of a run measured together.
#[derive(Default, Serialize)]
pub struct Summary {
    parts: usize,
    /// Until the last proof.
    elapsed_s: f64,
    jobs_per_s: f64,
    gates_per_s: f64,
    all: Waits,
    /// Unfinished batches too.
    over_10_s: usize,
    longest_pause: Pause,
    /// The batches with a failed attempt.
    spoiled: Waits,
    by_kind: BTreeMap<String, Waits>,
    /// By the first second of each window: the batches that were due in it.
    over_time: BTreeMap<u64, Waits>,
    /// Likewise, the proofs that came in it.
    proofs_over_time: BTreeMap<u64, usize>,
    /// Each step's time in a median job without a failed attempt, of those whose timelines were read.
    step_s: BTreeMap<String, f64>,
    /// It errs high, by the jobs that were under way at the last reading.
    worker_cpu_us_per_gate: Option<f64>,
    verdicts: usize,
    replayed: usize,
    convicted: usize,
    liars: Option<usize>,
    spoilers: Option<usize>,
    blame_exact: Option<bool>,
    /// Every promise that was seen to be broken.
    pub errors: Vec<String>,
}

/// Times are those of the batches with a proof. The others count against `within_10_s`.
#[derive(Default, Serialize)]
struct Waits {
    batches: usize,
    verified: usize,
    within_10_s: f64,
    p50: Option<f64>,
    p90: Option<f64>,
    p99: Option<f64>,
    max: Option<f64>,
    upload_p50: Option<f64>,
    sent_late_max: f64,
}

/// One that was due.
struct Batch {
    kind: String,
    due_s: f64,
    /// Unless it is unfinished.
    job: Option<Job>,
}

impl Summary {
    /// Sums up the parts' records. Blame is checked if the rogues' `lies` are given.
    pub fn read(records: &[PathBuf], lies: Option<&[rogue::Record]>) -> Result<Self> {
        Ok(Self::new(records.iter().map(|it| Record::read(it)).collect::<Result<_>>()?, lies))
    }

    fn new(parts: Vec<Vec<Line>>, lies: Option<&[rogue::Record]>) -> Self {
        let batches: Vec<_> = parts.iter().flat_map(|lines| batches_due(lines)).collect();
        let jobs: Vec<_> = batches.iter().flat_map(|batch| batch.job.clone()).collect();
        let mut summary = Self { parts: parts.len(), ..Self::of_batches(&batches, &jobs) };
        let (mut verdicts, mut replayed) = (BTreeMap::new(), BTreeSet::new());
        for line in parts.into_iter().flatten() {
            match line {
                Line::Workers { at_s, cpu_s } => {
                    let gates = gates_proved_by(at_s, &jobs);
                    summary.worker_cpu_us_per_gate = (gates > 0.0).then(|| 1e6 * cpu_s / gates);
                }
                Line::Convicted(verdict) => drop(verdicts.insert(verdict.evidence, verdict.worker)),
                Line::Replayed { evidence, error: None } => drop(replayed.insert(evidence)),
                Line::Replayed { error: Some(error), .. } => summary.errors.push(error),
                Line::Planned { .. } | Line::Ended { .. } | Line::Clock { .. } => {}
            }
        }
        let convicted = Vec::from_iter(BTreeSet::from_iter(verdicts.values().copied()));
        (summary.verdicts, summary.replayed) = (verdicts.len(), replayed.len());
        summary.convicted = convicted.len();
        if let Some(lies) = lies {
            let blame = Culprits::new(lies, &jobs);
            let errors = blame.errors(&convicted);
            (summary.liars, summary.spoilers) =
                (Some(blame.liars.len()), Some(blame.spoilers.len()));
            summary.blame_exact = Some(errors.is_empty());
            summary.errors.extend(errors);
        }
        summary
    }

    fn of_batches(batches: &[Batch], jobs: &[Job]) -> Self {
        let window = |seconds: f64| seconds as u64 / WINDOW_S * WINDOW_S;
        let mut proofs_over_time = BTreeMap::new();
        for end_s in jobs.iter().filter_map(Job::end_s) {
            *proofs_over_time.entry(window(end_s)).or_default() += 1;
        }
        let elapsed_s = jobs.iter().filter_map(Job::end_s).fold(f64::MIN_POSITIVE, f64::max);
        let failed = jobs.iter().filter(|job| job.outcome.is_none());
        let mut errors: Vec<_> = failed.map(ToString::to_string).collect();
        let unfinished = batches.len() - jobs.len();
        errors.extend((unfinished > 0).then(|| format!("{unfinished} batches had not ended")));
        let all = Waits::of(batches);
        Self {
            elapsed_s,
            jobs_per_s: all.verified as f64 / elapsed_s,
            gates_per_s: gates_proved_by(elapsed_s, jobs) / elapsed_s,
            all,
            over_10_s: unfinished + outages::late(jobs),
            longest_pause: Pause::longest(jobs, 0.0..f64::MAX),
            spoiled: Waits::of(batches.iter().filter(|it| it.job.as_ref().is_some_and(is_spoiled))),
            by_kind: Waits::by(batches, |batch| batch.kind.clone()),
            over_time: Waits::by(batches, |batch| window(batch.due_s)),
            proofs_over_time,
            step_s: median_steps(jobs),
            errors,
            ..Self::default()
        }
    }
}

fn batches_due(lines: &[Line]) -> Vec<Batch> {
    let (mut batches, mut now_s) = (Vec::new(), 0.0);
    for line in lines {
        match line {
            Line::Planned { kind, due_s } => {
                let due_s = due_s.unwrap_or(f64::INFINITY);
                batches.push(Batch { kind: kind.clone(), due_s, job: None });
            }
            Line::Ended { number, job } if *number < batches.len() => {
                (batches[*number].due_s, batches[*number].job) = (job.due_s, Some(*job.clone()));
                now_s = job.end_s().unwrap_or(job.due_s).max(now_s);
            }
            Line::Clock { at_s } => now_s = at_s.max(now_s),
            _ => {}
        }
    }
    batches.retain(|batch| batch.due_s <= now_s);
    batches
}

fn is_spoiled(job: &Job) -> bool {
    job.outcome.as_ref().is_some_and(|it| it.attempts > 1)
}

fn gates_proved_by(at_s: f64, jobs: &[Job]) -> f64 {
    let proved = jobs.iter().filter(|job| job.end_s().is_some_and(|end_s| end_s <= at_s));
    proved.map(|job| job.gates).sum::<u64>() as f64
}

fn median_steps(jobs: &[Job]) -> BTreeMap<String, f64> {
    let mut times = BTreeMap::<_, Vec<_>>::new();
    // The slow jobs' timelines are read too, and would tilt the sample.
    for job in jobs.iter().filter(|job| job.is_sampled() && !job.had_failed_attempt()) {
        let mut own = BTreeMap::<_, f64>::new();
        for barrier in &job.time {
            *own.entry(barrier.step.as_str()).or_default() += barrier.end_s - barrier.start_s;
        }
        for pair in job.time.windows(2) {
            *own.entry("between").or_default() += pair[1].start_s - pair[0].end_s;
        }
        own.into_iter().for_each(|(step, took)| times.entry(step).or_default().push(took));
    }
    let median = |(step, times): (&str, _)| Some((step.into(), Sample::new(times)?.median()));
    times.into_iter().filter_map(median).collect()
}

impl Waits {
    fn of<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Self {
        let batches = Vec::from_iter(batches);
        let jobs = || batches.iter().flat_map(|batch| &batch.job);
        let proved: Vec<&Outcome> = jobs().flat_map(|job| &job.outcome).collect();
        let in_time = proved.iter().filter(|it| it.latency_s <= TARGET_S).count();
        let waits = Sample::of(jobs(), |it| it.latency_s);
        let waits = waits.as_ref();
        Self {
            batches: batches.len(),
            verified: proved.len(),
            within_10_s: in_time as f64 / batches.len().max(1) as f64,
            p50: waits.map(Sample::median),
            p90: waits.map(|it| it.percentile(90)),
            p99: waits.filter(|_| proved.len() >= JOBS_FOR_P99).map(Sample::p99),
            max: waits.map(Sample::max),
            upload_p50: Sample::of(jobs(), |it| it.upload_s).map(|it| it.median()),
            sent_late_max: jobs().map(|job| job.sent_late_s).fold(0.0, f64::max),
        }
    }

    fn by<K: Ord>(batches: &[Batch], key: impl Fn(&Batch) -> K) -> BTreeMap<K, Self> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        batches.iter().for_each(|batch| groups.entry(key(batch)).or_default().push(batch));
        groups.into_iter().map(|(key, group)| (key, Self::of(group))).collect()
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:9}{:9}{:8.1}%", self.batches, self.verified, 100.0 * self.within_10_s)?;
        let late = Some(self.sent_late_max);
        for seconds in [self.p50, self.p90, self.p99, self.max, self.upload_p50, late] {
            write!(f, "{:>9}", seconds.map(|it| format!("{it:.2}")).unwrap_or_default())?;
        }
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { parts, elapsed_s, jobs_per_s, verdicts, replayed, convicted, .. } = self;
        let millions = self.gates_per_s / 1e6;
        write!(f, "{parts} parts, {elapsed_s:.1} s: ")?;
        writeln!(f, "{jobs_per_s:.2} proofs and {millions:.1} million gates a second")?;
        write!(f, "{:14}", "seconds")?;
        let heads = "batches,verified,in 10 s,median,90%,99%,slowest,upload,held,proofs/s";
        heads.split(',').try_for_each(|head| write!(f, "{head:>9}"))?;
        let kinds = self.by_kind.iter().map(|(kind, waits)| (kind.as_str(), waits));
        for (name, waits) in
            [("all", &self.all), ("spoiled", &self.spoiled)].into_iter().chain(kinds)
        {
            write!(f, "\n{name:14}{waits}")?;
        }
        for (from_s, waits) in &self.over_time {
            let proofs = self.proofs_over_time.get(from_s).copied().unwrap_or(0);
            write!(f, "\ndue from {from_s:<5}{waits}{:9.1}", proofs as f64 / WINDOW_S as f64)?;
        }
        write!(f, "\n{} over {TARGET_S} s; {}", self.over_10_s, self.longest_pause)?;
        let steps = Vec::from_iter(self.step_s.iter().map(|(step, s)| format!("{step} {s:.2} s")));
        write!(f, "\nmedian steps: {}", steps.join(", "))?;
        if let Some(cpu) = self.worker_cpu_us_per_gate {
            write!(f, "\nworkers: {cpu:.3} µs a gate")?;
        }
        write!(f, "\n{verdicts} verdicts against {convicted} workers, {replayed} replayed")?;
        if let (Some(exact), Some(liars), Some(spoilers)) =
            (self.blame_exact, self.liars, self.spoilers)
        {
            let exact = if exact { "exact" } else { "NOT EXACT" };
            write!(f, "\nblame is {exact}: {liars} liars, {spoilers} spoilers")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn planned(kind: &str, due_s: f64) -> Value {
        json!({ "planned": { "kind": kind, "due_s": due_s } })
    }

    fn ended(number: usize, due_s: f64, latency_s: f64, attempts: u32) -> Value {
        json!({ "ended": { "number": number, "job": { "tenant": "t", "batch": number, "gates": 1000,
            "due_s": due_s, "latency_s": latency_s, "upload_s": 1, "attempts": attempts, "blame_s": 0,
            "barriers": 8, "reply_bytes_per_chunk": 1, "proof_bytes": 1, "proof": "00".repeat(32) } } })
    }

    #[test]
    fn parts_add_up_and_a_stopped_part_is_charged_for_what_was_due() {
        let whole = json!([planned("a", 0.0), planned("a", 8.0), ended(0, 0.0, 4.0, 1),
            { "workers": { "at_s": 19.0, "cpu_s": 0.001 } }, ended(1, 8.0, 12.0, 2)]);
        let stopped = json!([planned("b", 1.0), planned("b", 11.0), planned("b", 40.0),
            ended(0, 1.0, 6.0, 1), { "clock": { "at_s": 30.0 } }]);
        let parts = [whole, stopped].map(|lines| serde_json::from_value(lines).unwrap());
        let summary = Summary::new(parts.into(), None);
        let Waits { batches, verified, within_10_s, p50, max, .. } = summary.all;
        assert_eq!((batches, verified, within_10_s, p50, max), (4, 3, 0.5, Some(6.0), Some(12.0)));
        assert_eq!((summary.jobs_per_s, summary.worker_cpu_us_per_gate), (0.15, Some(0.5)));
        assert_eq!((summary.spoiled.max, summary.by_kind["b"].max), (Some(12.0), Some(6.0)));
        assert_eq!((summary.over_time[&0].verified, summary.over_time[&10].verified), (3, 0));
        assert_eq!(summary.errors, ["1 batches had not ended"]);
    }
}
