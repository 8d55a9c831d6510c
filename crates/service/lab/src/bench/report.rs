//! What a run measured. docs/benchmark.md says how.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::Address;

use super::barriers::Barrier;
use super::blame::{Culprits, Turn};
use super::network::Network;
use super::options::Scenario;
use super::outages::{self, Cost, Pause};
use super::summary::TARGET_S;
use super::taped::{Costs, Figures};
use crate::rogue::Record;
use crate::tenant::Proved;

/// With fewer, the 99th percentile would rest on one or two jobs.
pub(super) const JOBS_FOR_P99: usize = 300;
/// The text names so many tenants, the slowest first.
const TENANTS_SHOWN: usize = 8;

/// What one run measured.
#[derive(Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/benchmark.md defines each figure")]
pub struct Report {
    pub scenario: Scenario,
    pub network: Network,
    pub kind: String,
    /// Of the R1CS, for the kinds that are written in circom.
    pub constraints: Option<u64>,
    /// Like every other figure, of all a batch's witnesses together.
    pub gates: u64,
    pub witnesses: u16,
    /// What the tenant sends for one batch. It is unknown, and zero, with `--binaries`.
    pub slice_bytes: u64,
    pub chunks: u32,
    pub workers: usize,
    pub jobs: usize,
    pub verified: usize,
    pub latency_s: Option<Spread>,
    #[serde(default)]
    pub over_10_s: usize,
    #[serde(default)]
    pub longest_pause: Pause,
    #[serde(default)]
    pub outages: Vec<Cost>,
    pub upload_s: Option<Spread>,
    pub ack_to_proof_s: Option<Spread>,
    pub clean_latency_s: f64,
    /// From the start of the timed jobs until the first proof was fetched.
    pub first_proof_s: Option<f64>,
    pub tenants: BTreeMap<String, Quantiles>,
    pub ideal_latency_s: Option<Quantiles>,
    pub capacity_jobs_per_s: Option<f64>,
    pub offered_jobs_per_s: Option<f64>,
    pub elapsed_s: f64,
    /// Verified proofs over `elapsed_s`.
    #[serde(default)]
    pub jobs_per_s: f64,
    /// From the start of the workers' processes until all were ready.
    #[serde(default)]
    pub joined_s: f64,
    pub witnesses_made_late: usize,
    /// The longest that the benchmark itself kept a job waiting. It is part of the latency.
    #[serde(default)]
    pub sent_late_s_max: f64,
    /// The time of the last leader's core thread, for each proof that it made.
    #[serde(default)]
    pub leader_core_ms_per_job: f64,
    pub worker_cpu_us_per_gate: f64,
    pub coordinator_cpu_us_per_gate: Option<f64>,
    #[serde(default)]
    pub fleet_use: f64,
    pub yardstick_us: Option<f64>,
    pub worker_peak_mib: f64,
    pub coordinator_peak_mib: Option<f64>,
    pub worker_peak_mapped_mib: f64,
    pub coordinator_peak_mapped_mib: Option<f64>,
    pub barriers: u32,
    pub reply_bytes_per_chunk: u64,
    pub proof_bytes: usize,
    pub attempts_max: u32,
    pub blame_s_max: f64,
    /// What a job with a failed attempt cost the coordinators beyond a clean one, as a share of a
    /// clean job's worker CPU.
    pub blame_cpu_share: Option<f64>,
    pub repeated_work_share: f64,
    #[serde(default)]
    pub hedged_share: f64,
    #[serde(default)]
    pub attackers: Vec<Address>,
    /// Their share of the answers that were used, which is what a market pays for.
    pub attackers_share: Option<f64>,
    /// Those whom the last leader has marked unresponsive for being late.
    #[serde(default)]
    pub found_late: Vec<Address>,
    pub faults: BTreeMap<String, u64>,
    /// Unknown on separate machines until their logs are compared, like the next two.
    pub liars: Option<Vec<Address>>,
    pub spoilers: Option<Vec<Address>>,
    pub blame_exact: Option<bool>,
    pub convicted: Vec<Address>,
    pub equal_to_local: Option<usize>,
    /// Every promise that was seen to be broken.
    pub errors: Vec<String>,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub taped: Option<Figures>,
    /// With real workers. A tape's are among its figures.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub costs: Option<Costs>,
    pub each_job: Vec<Job>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Job {
    pub tenant: String,
    pub batch: u64,
    pub due_s: f64,
    #[serde(default)]
    pub sent_late_s: f64,
    #[serde(default)]
    pub gates: u64,
    #[serde(flatten)]
    pub outcome: Option<Outcome>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unused: Vec<Turn>,
    /// Where its time went, as far as the last leader saw.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub time: Vec<Barrier>,
    /// How many of each worker's answers were used.
    #[serde(skip)]
    pub answers: BTreeMap<Address, usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Outcome {
    pub latency_s: f64,
    pub upload_s: f64,
    #[serde(default)]
    pub slice_bytes: u64,
    pub attempts: u32,
    pub blame_s: f64,
    pub barriers: u32,
    pub reply_bytes_per_chunk: u64,
    /// By the leader's clock, in milliseconds.
    #[serde(default)]
    pub acknowledged_at: u64,
    pub proof_bytes: usize,
    pub proof: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub p50: f64,
    pub max: f64,
    pub p99: Option<f64>,
}

/// Its p99 is by nearest rank however few the jobs, so under 100 it is the slowest.
#[derive(Serialize, Deserialize)]
pub struct Quantiles {
    pub jobs: usize,
    pub p50: f64,
    pub p99: f64,
}

impl From<Proved> for Outcome {
    fn from(proved: Proved) -> Self {
        Self {
            latency_s: proved.fetched_after.as_secs_f64(),
            upload_s: proved.acknowledged_after.as_secs_f64(),
            slice_bytes: proved.witness_bytes,
            attempts: proved.status.attempts,
            blame_s: proved.status.blame_ms as f64 / 1e3,
            barriers: proved.status.barriers,
            reply_bytes_per_chunk: proved.status.reply_bytes_per_chunk,
            acknowledged_at: proved.status.acknowledged_at,
            proof_bytes: proved.proof.len(),
            proof: Digest::of(&proved.proof),
        }
    }
}

impl Job {
    /// Whether a record has its timeline, however it went.
    pub fn is_sampled(&self) -> bool {
        self.batch.is_multiple_of(8)
    }

    /// When its proof was fetched.
    pub fn end_s(&self) -> Option<f64> {
        Some(self.due_s + self.outcome.as_ref()?.latency_s)
    }

    pub fn had_failed_attempt(&self) -> bool {
        self.outcome.as_ref().is_none_or(|outcome| outcome.attempts > 1)
    }
}

/// One figure of each job that gave a proof, in rising order.
pub(crate) struct Sample(Vec<f64>);

impl Sample {
    pub fn of<'a>(
        jobs: impl IntoIterator<Item = &'a Job>,
        figure: impl Fn(&Outcome) -> f64,
    ) -> Option<Self> {
        Self::new(jobs.into_iter().flat_map(|job| &job.outcome).map(figure).collect())
    }

    pub fn new(mut values: Vec<f64>) -> Option<Self> {
        values.sort_by(f64::total_cmp);
        (!values.is_empty()).then_some(Self(values))
    }

    pub fn median(&self) -> f64 {
        (self.0[(self.0.len() - 1) / 2] + self.0[self.0.len() / 2]) / 2.0
    }

    pub fn max(&self) -> f64 {
        self.0[self.0.len() - 1]
    }

    pub fn p99(&self) -> f64 {
        self.percentile(99)
    }

    /// By nearest rank.
    pub fn percentile(&self, percent: usize) -> f64 {
        self.0[(self.0.len() * percent).div_ceil(100) - 1]
    }

    pub fn spread(self) -> Spread {
        Spread {
            p50: self.median(),
            max: self.max(),
            p99: (self.0.len() >= JOBS_FOR_P99).then(|| self.p99()),
        }
    }

    pub fn quantiles(self) -> Quantiles {
        Quantiles { jobs: self.0.len(), p50: self.median(), p99: self.p99() }
    }
}

impl Report {
    fn median_job(&self) -> Option<&Job> {
        let timed =
            self.each_job.iter().filter_map(|job| Some((job.outcome.as_ref()?.latency_s, job)));
        let mut timed: Vec<_> = timed.collect();
        timed.sort_by(|a, b| a.0.total_cmp(&b.0));
        timed.get(timed.len() / 2).map(|&(_, job)| job)
    }

    /// Fills in the figures that follow from the jobs alone.
    pub(super) fn sum_up_jobs(&mut self) {
        let jobs = &self.each_job;
        let outcomes = || jobs.iter().flat_map(|job| &job.outcome);
        let latency_of = |name: &String| {
            let own = jobs.iter().filter(|job| job.tenant == *name);
            Some((name.clone(), Sample::of(own, |job| job.latency_s)?.quantiles()))
        };
        let names: BTreeSet<_> = jobs.iter().map(|job| &job.tenant).collect();
        self.tenants = names.into_iter().filter_map(latency_of).collect();
        (self.jobs, self.verified) = (jobs.len(), outcomes().count());
        self.jobs_per_s = self.verified as f64 / self.elapsed_s;
        self.latency_s = Sample::of(jobs, |job| job.latency_s).map(Sample::spread);
        self.upload_s = Sample::of(jobs, |job| job.upload_s).map(Sample::spread);
        self.ack_to_proof_s =
            Sample::of(jobs, |job| job.latency_s - job.upload_s).map(Sample::spread);
        self.first_proof_s = jobs.iter().filter_map(Job::end_s).min_by(f64::total_cmp);
        self.over_10_s = outages::late(jobs);
        self.longest_pause = Pause::longest(jobs, 0.0..f64::MAX);
        self.sent_late_s_max = jobs.iter().map(|job| job.sent_late_s).fold(0.0, f64::max);
        self.attempts_max = outcomes().map(|job| job.attempts).max().unwrap_or(0);
        self.blame_s_max = outcomes().map(|job| job.blame_s).fold(0.0, f64::max);
    }

    /// The rows that say whether the target's times were kept. They leave out no job.
    pub(super) fn target_rows(&self) -> Vec<(&'static str, String)> {
        let Self { over_10_s, jobs, longest_pause, .. } = self;
        let all = Sample::of(&self.each_job, |job| job.latency_s).map(|it| {
            let (rare, most) = (it.p99(), it.max());
            format!("p99 {rare:.2} s, max {most:.2} s; {over_10_s} of {jobs} late, over {TARGET_S} s; {longest_pause}")
        });
        let outages = self.outages.iter().map(|it| ("outage", it.to_string()));
        all.map(|it| ("all jobs", it)).into_iter().chain(outages).collect()
    }

    /// Names those who hold the attackers' seats.
    pub(super) fn set_attackers(&mut self, attackers: Vec<Address>) {
        let answers = || self.each_job.iter().flat_map(|job| &job.answers);
        let theirs = answers().filter(|(worker, _)| attackers.contains(worker));
        let theirs: usize = theirs.map(|(_, count)| count).sum();
        let all: usize = answers().map(|(_, count)| count).sum();
        self.attackers_share =
            (all > 0 && !attackers.is_empty()).then(|| theirs as f64 / all as f64);
        self.attackers = attackers;
    }

    /// Compares the verdicts with the rogues' own records.
    pub fn settle_blame(&mut self, records: &[Record]) {
        let blame = Culprits::new(records, &self.each_job);
        let errors = blame.errors(&self.convicted);
        self.blame_exact = Some(errors.is_empty());
        self.errors.extend(errors);
        self.liars = Some(blame.liars.into_iter().collect());
        self.spoilers = Some(blame.spoilers.into_iter().collect());
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} of {} ", self.batch, self.tenant)?;
        match &self.outcome {
            Some(Outcome { latency_s, upload_s, attempts, .. }) => {
                write!(f, "took {latency_s:.3} s (upload {upload_s:.3} s, attempts {attempts})")
            }
            None => write!(f, "has no valid proof: {}", self.error.as_deref().unwrap_or_default()),
        }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.3} s, max {:.3} s", self.p50, self.max)?;
        self.p99.map_or(Ok(()), |p99| write!(f, ", p99 {p99:.3} s"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(taped) = &self.taped {
            return taped.write(self, f);
        }
        let Self { kind, gates, chunks, workers, verified, jobs, .. } = self;
        write!(
            f,
            "{kind}, {gates} gates in {chunks} chunks, {workers} workers: {verified} of {jobs} proofs verified"
        )?;
        let mut row = |name: &str, text: String| write!(f, "\n  {name:<14}{text}");
        for (name, spread) in [
            ("latency", self.latency_s),
            ("upload", self.upload_s),
            ("ack to proof", self.ack_to_proof_s),
        ] {
            spread.map_or(Ok(()), |spread| row(name, spread.to_string()))?;
        }
        if self.offered_jobs_per_s.is_some() || !self.outages.is_empty() {
            self.target_rows().into_iter().try_for_each(|(name, text)| row(name, text))?;
        }
        row("a batch", format!("{} bytes sent; witnesses: {}", self.slice_bytes, self.witnesses))?;
        row("T", format!("{:.3} s", self.clean_latency_s))?;
        if let (Some(first), Scenario::Burst) = (self.first_proof_s, self.scenario) {
            row("first proof", format!("{first:.3} s"))?;
        }
        if let Some(job) = self.median_job() {
            row("a median job", job.to_string())?;
            job.time.iter().try_for_each(|barrier| row("", barrier.to_string()))?;
        }
        let mut tenants = Vec::from_iter(self.tenants.iter().filter(|_| self.tenants.len() > 1));
        tenants.sort_by(|a, b| b.1.p99.total_cmp(&a.1.p99));
        for (name, Quantiles { jobs, p50, p99 }) in tenants.into_iter().take(TENANTS_SHOWN) {
            row(name, format!("p50 {p50:.3} s, p99 {p99:.3} s of {jobs} jobs"))?;
        }
        if let Some(capacity) = self.capacity_jobs_per_s {
            row("capacity", format!("{capacity:.3} jobs a second"))?;
        }
        if let Some(Quantiles { p50, p99, .. }) = self.ideal_latency_s {
            row("ideal queue", format!("p50 {p50:.3} s, p99 {p99:.3} s"))?;
        }
        let (used, hedged) = (100.0 * self.fleet_use, 100.0 * self.hedged_share);
        row(
            "elapsed",
            format!(
                "{:.1} s, fleet use {used:.0}%, {hedged:.1}% of requests were hedges",
                self.elapsed_s
            ),
        )?;
        let (rate, late) = (self.jobs_per_s, self.sent_late_s_max);
        row("rate", format!("{rate:.3} jobs a second, each sent within {late:.3} s of its time"))?;
        row("leader", format!("{:.1} ms of its core thread a job", self.leader_core_ms_per_job))?;
        row("joining", format!("{:.1} s for all workers", self.joined_s))?;
        let (cpu, peak) = (self.worker_cpu_us_per_gate, self.worker_peak_mib);
        row("workers", format!("{cpu:.2} µs a gate, peak {peak:.0} MiB"))?;
        if let Some(unit) = self.yardstick_us {
            row("yardstick", format!("{unit:.2} µs, so a gate costs {:.2}", cpu / unit))?;
        }
        if let (Some(cpu), Some(peak)) =
            (self.coordinator_cpu_us_per_gate, self.coordinator_peak_mib)
        {
            row("coordinator", format!("{cpu:.2} µs a gate, peak {peak:.0} MiB"))?;
        }
        self.costs.iter().flat_map(Costs::rows).try_for_each(|(name, text)| row(name, text))?;
        row(
            "a clean job",
            format!(
                "{} barriers, {} bytes a chunk, proof of {} bytes",
                self.barriers, self.reply_bytes_per_chunk, self.proof_bytes
            ),
        )?;
        row(
            "faults",
            format!("{:?}, repeated work {:.1}%", self.faults, 100.0 * self.repeated_work_share),
        )?;
        row(
            "verdicts",
            format!(
                "{} convicted, at most {} attempts and {:.3} s to blame",
                self.convicted.len(),
                self.attempts_max,
                self.blame_s_max
            ),
        )?;
        if let Some(share) = self.blame_cpu_share {
            row("cost of blame", format!("{:.1}% of a clean job's worker CPU", 100.0 * share))?;
        }
        if let Some(share) = self.attackers_share {
            row("attackers", format!("gave {:.0}% of the answers that were used", 100.0 * share))?;
        }
        if !self.attackers.is_empty() {
            let late = self.attackers.iter().filter(|attacker| self.found_late.contains(attacker));
            let (late, attackers) = (late.count(), self.attackers.len());
            row(
                "found late",
                format!("{late} of {attackers} attackers, {} others", self.found_late.len() - late),
            )?;
        }
        if let (Some(exact), Some(liars), Some(spoilers)) =
            (self.blame_exact, &self.liars, &self.spoilers)
        {
            let exact = if exact { "exact" } else { "NOT EXACT" };
            row("blame", format!("{exact}: {} liars, {} spoilers", liars.len(), spoilers.len()))?;
        }
        self.equal_to_local.map_or(Ok(()), |equal| {
            row("one machine", format!("{equal} proofs are the same bytes"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_needs_300_jobs() {
        let spread =
            |jobs: u32| Sample::new((1..=jobs).rev().map(f64::from).collect()).unwrap().spread();
        assert_eq!(spread(299), Spread { p50: 150.0, max: 299.0, p99: None });
        assert_eq!(spread(300), Spread { p50: 150.5, max: 300.0, p99: Some(297.0) });
    }
}
