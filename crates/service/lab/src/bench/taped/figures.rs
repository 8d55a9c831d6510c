//! What a taped run measured. docs/benchmark.md says how.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;

use super::phases::{Phases, Traced, typical};
use super::{Costs, Reel};
use crate::bench::report::Job;
use crate::bench::{Options, Report, Sample, network};
use crate::tape::{Note, Times, read_traces};

/// The rig was short of CPU if over 1% of its timers ran later than this many seconds.
const LATE_S: f64 = 0.025;
/// Or if the machine's host withheld this share.
const STOLEN: f64 = 0.02;
/// Or if less than this share was idle.
const IDLE: f64 = 0.05;

/// What a taped run measured, beside the figures of any benchmark.
#[derive(Serialize)]
pub struct Figures {
    /// Of those that came after the fleet had settled, and while batches were still due.
    proofs_per_s: f64,
    /// From due to fetched, for the batches that were due once the fleet had settled: the median,
    /// 99% and the slowest.
    latency_s: [f64; 3],
    /// Likewise, until the acknowledgement.
    upload_s: [f64; 3],
    /// Likewise, for those with a failed attempt.
    spoiled_s: [f64; 3],
    /// In the whole run.
    spoiled: usize,
    /// Of the batches before.
    slowest_cold_s: f64,
    /// Batches a second, if every worker always computed.
    limit_per_s: f64,
    costs: Costs,
    phases: Phases,
    /// Honest answers that were not on the tape, and were computed.
    missing_answers: usize,
    /// How late the workers' timers ran: the median and 99%.
    worker_lag_s: [f64; 2],
    /// The same for the tenants.
    tenant_lag_s: [f64; 2],
    rig_was_short: bool,
}

impl Figures {
    /// The timed jobs began at `start`.
    pub(in crate::bench) fn new(
        reel: &Reel,
        options: &Options,
        report: &Report,
        (start, costs): (SystemTime, Costs),
        dir: &Path,
    ) -> Result<Self> {
        let (jobs, start) = (&report.each_job, start.duration_since(UNIX_EPOCH)?.as_secs_f64());
        let last_due = jobs.iter().map(|job| job.due_s).fold(0.0, f64::max);
        // A backlog is all due at once, so it counts whole.
        let (from, to) = match f64::from(reel.asked.settle_s) {
            settled if settled < last_due => (settled, last_due),
            _ => (0.0, report.elapsed_s),
        };
        let proofs =
            jobs.iter().filter_map(Job::end_s).filter(|at| (from..=to).contains(at)).count();
        let (settled, cold): (Vec<&Job>, Vec<_>) = jobs.iter().partition(|job| job.due_s >= from);
        let (spoiled, clean): (Vec<&Job>, Vec<_>) =
            settled.iter().partition(|job| job.had_failed_attempt());
        let spread =
            |it: Option<Sample>| it.map_or([0.0; 3], |it| [it.median(), it.p99(), it.max()]);
        let latency = |jobs: &[&Job]| spread(Sample::of(jobs.iter().copied(), |it| it.latency_s));

        let mut notes = read_traces(&Reel::traces(dir))?;
        let missing_answers = notes.iter().filter(|note| note.was_missing).count();
        notes.retain(|note| note.asked >= start);
        let worker_lag_s = typical(notes.iter().map(|note| note.lag.into()).collect());
        let tenant_lag_s = typical(jobs.iter().map(|job| job.sent_late_s).collect());
        let mut by_job = BTreeMap::<_, Vec<Note>>::new();
        for note in notes {
            by_job.entry((note.tenant.clone(), note.batch)).or_default().push(note);
        }
        let traced = clean.iter().filter_map(|job| {
            let notes = by_job.get(&(job.tenant.clone(), job.batch))?;
            Some(Traced { due: start + job.due_s, fetched: start + job.end_s()?, notes })
        });

        let mut limits = Times::read(&reel.tape, reel.asked.batch_core_s)?.longest();
        for (stage, limit) in &mut limits {
            *limit += network::NEAREST.as_secs_f64();
            *limit += if stage.is_first() { reel.asked.slicing_ms as f64 / 1e3 } else { 0.0 };
        }
        let cores: f64 =
            (0..options.seats()).map(|it| options.hive_size(it) as f64 * options.speed(it)).sum();
        Ok(Self {
            proofs_per_s: proofs as f64 / (to - from),
            latency_s: latency(&settled),
            upload_s: spread(Sample::of(settled.iter().copied(), |it| it.upload_s)),
            spoiled_s: latency(&spoiled),
            spoiled: jobs.iter().filter(|job| job.had_failed_attempt()).count(),
            slowest_cold_s: latency(&cold)[2],
            limit_per_s: cores / reel.asked.batch_core_s,
            phases: Phases::of(traced.collect(), &limits),
            missing_answers,
            rig_was_short: worker_lag_s[1].max(tenant_lag_s[1]) > LATE_S
                || costs.stolen_share > STOLEN
                || costs.idle_share < IDLE,
            worker_lag_s,
            tenant_lag_s,
            costs,
        })
    }

    pub(in crate::bench) fn write(
        &self,
        report: &Report,
        f: &mut fmt::Formatter<'_>,
    ) -> fmt::Result {
        let Report { kind, witnesses, chunks, workers, verified, jobs, clean_latency_s, .. } =
            report;
        let Self { costs, phases, proofs_per_s, limit_per_s, spoiled, missing_answers, .. } = self;
        writeln!(f, "{phases}")?;
        writeln!(
            f,
            "{kind}, {witnesses} witnesses, {chunks} chunks, {workers} taped workers: {verified} of {jobs} proofs verified"
        )?;
        let mut row = |name: &str, text: String| writeln!(f, "{name:10}{text}");
        let seconds = |[median, rare, most]: [f64; 3]| {
            format!("median {median:.2} s, 99% {rare:.2} s, slowest {most:.2} s")
        };
        let ms = |[median, rare]: [f64; 2]| {
            format!("median {:.1} ms, 99% {:.0} ms", median * 1e3, rare * 1e3)
        };

        let offered =
            report.offered_jobs_per_s.map(|it| format!(" of {it} offered")).unwrap_or_default();
        row(
            "rate",
            format!(
                "{proofs_per_s:.2} proofs a second{offered}; the workers' limit is {limit_per_s:.0}"
            ),
        )?;
        let cold = self.slowest_cold_s;
        row(
            "latency",
            format!("{}; cold {cold:.1} s; alone {clean_latency_s:.2} s", seconds(self.latency_s)),
        )?;
        report.target_rows().into_iter().try_for_each(|(name, text)| row(name, text))?;
        row("upload", seconds(self.upload_s))?;
        row("between", ms(phases.between_barriers))?;
        costs.rows().into_iter().try_for_each(|(name, text)| row(name, text))?;
        let count = |list: &Option<Vec<_>>| list.as_ref().map_or(0, Vec::len);
        let (liars, spoilers, convicts) =
            (count(&report.liars), count(&report.spoilers), report.convicted.len());
        let exact = if report.blame_exact == Some(true) { "exact" } else { "NOT EXACT" };
        row("blame", format!("{exact}: {liars} liars, {spoilers} spoilers, {convicts} convicted"))?;
        row(
            "faults",
            format!(
                "{:?}; {spoiled} jobs spoiled, slowest {:.1} s",
                report.faults, self.spoiled_s[2]
            ),
        )?;
        let (idle, stolen) = (costs.idle_share * 100.0, costs.stolen_share * 100.0);
        let verdict = if self.rig_was_short { "SHORT OF CPU" } else { "had CPU to spare" };
        let (late, tenants) = (ms(self.worker_lag_s), self.tenant_lag_s[1] * 1e3);
        write!(
            f,
            "the rig   {verdict}: workers late by {late}, tenants {tenants:.0} ms; \
             {idle:.0}% idle, {stolen:.1}% stolen; {missing_answers} answers not taped"
        )
    }
}
