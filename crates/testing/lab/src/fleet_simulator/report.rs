//! What a simulated run measured.

use std::{fmt, time::Duration};

use rayon::prelude::*;
use serde::Serialize;
use shardproof_coordinator::time::Time;

use super::{Scenario, Settings, proving::Ended, seconds, simulate};
use crate::bench::{arrivals::ideal_latencies, report::Sample};

#[derive(Default)]
pub struct Phase {
    pub jobs: Vec<Job>,
    pub elapsed: Time,
    pub worked: Time,
    pub requests: u64,
    pub hedges: u64,
    pub marks: Marks,
    pub scheduling: Duration,
}

#[derive(Default)]
pub struct Job {
    pub due: Time,
    latency: Time,
    /// Zero if it was given up.
    attempts: u32,
    most_spoiled: usize,
}

/// How many identities the scheduler marked, at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Marks {
    pub attackers: usize,
    /// Of the attackers.
    pub unresponsive: usize,
    pub faulty: usize,
    pub others_unresponsive: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub clean_latency_s: f64,
    pub median_s: f64,
    pub p99_s: f64,
    pub slowest_s: f64,
    pub ideal_p99_s: Option<f64>,
    /// The median of the last third of the jobs, over that of the first third.
    pub growth: f64,
    pub given_up: usize,
    pub attempts_max: u32,
    /// The most chunks in which one attempt used a lie.
    pub spoiled_chunks_max: usize,
    pub repeated_work_share: f64,
    pub hedged_share: f64,
    pub marks: Marks,
    /// Real time in plans, ticks and reports: the one figure that the seed does not fix.
    pub scheduler_ms_per_job: f64,
    pub each_job_s: Vec<f64>,
}

impl Job {
    pub fn due_at(due: Time) -> Self {
        Self { due, ..Self::default() }
    }

    pub fn end(&mut self, now: Time, ended: &Ended) {
        (self.latency, self.attempts, self.most_spoiled) =
            (now - self.due, ended.attempts, ended.most_spoiled);
    }

    pub fn give_up(&mut self, now: Time) {
        self.latency = now - self.due;
    }
}

fn latencies(jobs: &[Job]) -> Sample {
    Sample::new(jobs.iter().map(|job| seconds(job.latency)).collect()).expect("a phase has jobs")
}

impl Phase {
    pub fn median_s(&self) -> f64 {
        latencies(&self.jobs).median()
    }
}

impl Figures {
    pub(super) fn new(clean: &Phase, timed: &Phase, capacity: Option<f64>) -> Self {
        let (jobs, all, clean_latency_s) = (&timed.jobs, latencies(&timed.jobs), clean.median_s());
        let third = jobs.len().div_ceil(3);
        let work = |phase: &Phase| phase.worked as f64 / phase.jobs.len() as f64;
        let due = jobs.iter().map(|job| seconds(job.due));
        let ideal = capacity.map(|capacity| ideal_latencies(due, capacity, clean_latency_s));
        Self {
            clean_latency_s,
            median_s: all.median(),
            p99_s: all.p99(),
            slowest_s: all.max(),
            ideal_p99_s: ideal.and_then(Sample::new).map(|ideal| ideal.p99()),
            growth: latencies(&jobs[jobs.len() - third..]).median()
                / latencies(&jobs[..third]).median(),
            given_up: jobs.iter().filter(|job| job.attempts == 0).count(),
            attempts_max: jobs.iter().map(|job| job.attempts).max().unwrap_or(0),
            spoiled_chunks_max: jobs.iter().map(|job| job.most_spoiled).max().unwrap_or(0),
            repeated_work_share: work(timed) / work(clean) - 1.0,
            hedged_share: timed.hedges as f64 / timed.requests.max(1) as f64,
            marks: timed.marks,
            scheduler_ms_per_job: timed.scheduling.as_secs_f64() * 1e3 / jobs.len() as f64,
            each_job_s: jobs.iter().map(|job| seconds(job.latency)).collect(),
        }
    }
}

#[derive(Serialize)]
pub struct Row {
    pub scenario: String,
    pub meets_target: bool,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Serialize)]
pub struct Table(pub Vec<Row>);

impl Table {
    pub fn of(scenarios: &[Scenario], settings: &Settings) -> Self {
        let row = |scenario: &Scenario| {
            let figures = simulate(scenario.cast(settings), settings);
            let name = format!("{scenario:?}").to_lowercase();
            Row { scenario: name, meets_target: scenario.meets_target(&figures), figures }
        };
        Self(scenarios.par_iter().with_max_len(1).map(row).collect())
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "scenario        T  median slowest   in T growth target tries spoiled repeated hedged  attackers/late/faulty others late  scheduler"
        )?;
        for Row { scenario, meets_target, figures: x } in &self.0 {
            let Marks { attackers, unresponsive, faulty, others_unresponsive } = x.marks;
            write!(
                f,
                "\n{scenario:<12}{:>5.2}{:>8.2}{:>8.2}{:>7.2}{:>7.2}{:>7}{:>6}{:>8}{:>8.1}%{:>6.1}%{:>23}{others_unresponsive:>12}{:>8.0} ms",
                x.clean_latency_s,
                x.median_s,
                x.slowest_s,
                x.slowest_s / x.clean_latency_s,
                x.growth,
                if x.given_up > 0 {
                    "STUCK"
                } else if *meets_target {
                    "met"
                } else {
                    "MISSED"
                },
                x.attempts_max,
                x.spoiled_chunks_max,
                100.0 * x.repeated_work_share,
                100.0 * x.hedged_share,
                format!("{attackers}/{unresponsive}/{faulty}"),
                x.scheduler_ms_per_job,
            )?;
            if let Some(ideal) = x.ideal_p99_s {
                write!(
                    f,
                    "; p99 {:.2} s, {:.2} times the ideal queue's",
                    x.p99_s,
                    x.p99_s / ideal
                )?;
            }
        }
        Ok(())
    }
}
