//! The leader's counts in Prometheus's text format. `deploy/alerts.yml` has the rules on them.
//!
//! No label names a tenant or a worker, so the number of series is the same for any fleet.

use axum::{Router, extract::State, routing::get};
use shardproof_protocol::api::{Latency, Overview, WorkerState, WorkerStatus};

use super::{Api, auth::Operator};

pub fn routes() -> Router<Api> {
    Router::new().route("/metrics", get(scrape))
}

/// A coordinator that does not lead says only that, so a sum over all of them is the service's.
async fn scrape(State(api): State<Api>, _: Operator) -> String {
    let seen = async {
        let leader = api.node.leader()?;
        futures::try_join!(leader.overview(), leader.workers())
    };
    let (seen, mut page) = (seen.await, Page::default());
    page.gauge("leader", "Whether this coordinator leads.", u8::from(seen.is_ok()).into());
    if let Ok((overview, workers)) = seen {
        page.jobs(&overview);
        page.totals(&overview);
        page.latency(&overview.latency);
        page.fleet(&workers);
    }
    page.0
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn jobs(&mut self, overview: &Overview) {
        let states = [
            ("queued", overview.jobs_queued),
            ("proving", overview.jobs_proving),
            ("held", overview.jobs_held),
            ("failed", overview.jobs_blocking),
        ];
        self.by_state("jobs", "Jobs that are neither published nor skipped.", states);
        let age = seconds(overview.oldest_job_ms);
        self.gauge("oldest_job_age_seconds", "Since the oldest live job was acknowledged.", age);
        if let Some(deadline) = overview.next_deadline {
            let left = seconds(deadline.saturating_sub(overview.now));
            self.gauge("next_deadline_seconds", "Until the first deadline of a live job.", left);
        }
    }

    fn totals(&mut self, overview: &Overview) {
        self.gauge("epoch", "Grows with each term of leadership.", overview.epoch as f64);
        let unreadable = overview.unreadable_records as f64;
        self.gauge("unreadable_records", "Records that the leader had to set aside.", unreadable);
        for (name, help, count) in [
            ("proofs", "Tries that ended in a verified proof.", overview.proofs),
            ("job_failures", "Tries that failed or were cancelled.", overview.failures),
            ("failed_attempts", "Proofs that did not verify.", overview.failed_attempts),
            ("requests", "Requests sent to workers.", overview.requests),
            ("hedges", "Requests that another worker had been sent too.", overview.hedges),
            ("verdicts", "Workers ever convicted, in any term.", overview.verdicts),
        ] {
            self.counter(name, help, count as f64);
        }
        let busy = overview.core_busy_us as f64 / 1e6;
        self.counter("core_busy_seconds", "Time spent by the one thread that decides.", busy);
    }

    fn latency(&mut self, latency: &Latency) {
        let bounds = Latency::BOUNDS_S.map(|bound| bound.to_string());
        let buckets =
            bounds.into_iter().zip(latency.within).chain([("+Inf".into(), latency.count)]);
        let buckets = buckets.map(|(le, count)| (format!("_bucket{{le=\"{le}\"}}"), count as f64));
        let totals =
            [("_sum".into(), seconds(latency.total_ms)), ("_count".into(), latency.count as f64)];
        let help = "From acknowledgement to verified proof.";
        self.family("job_duration_seconds", "histogram", help, buckets.chain(totals));
    }

    fn fleet(&mut self, workers: &[WorkerStatus]) {
        let state = |worker: &WorkerStatus| match worker.state {
            WorkerState::Ready => "ready",
            WorkerState::Draining => "draining",
            WorkerState::Unresponsive if worker.connected => "unresponsive",
            WorkerState::Unresponsive => "gone",
            WorkerState::Faulty => "faulty",
        };
        let states = ["ready", "draining", "unresponsive", "gone", "faulty"]
            .map(|name| (name, workers.iter().filter(|&w| state(w) == name).count() as u64));
        self.by_state("workers", "Workers. One that has gone is counted for ten minutes.", states);
        let outstanding = workers.iter().map(|worker| f64::from(worker.outstanding)).sum();
        self.gauge("outstanding_requests", "Requests sent and not answered.", outstanding);
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.family(name, "gauge", help, [(String::new(), value)]);
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.family(&format!("{name}_total"), "counter", help, [(String::new(), value)]);
    }

    fn by_state<const N: usize>(&mut self, name: &str, help: &str, counts: [(&str, u64); N]) {
        let samples = counts.map(|(state, count)| (format!("{{state=\"{state}\"}}"), count as f64));
        self.family(name, "gauge", help, samples);
    }

    /// Each sample is what follows the family's name, and its value.
    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, f64)>,
    ) {
        self.0 += &format!("# HELP shardproof_{name} {help}\n# TYPE shardproof_{name} {kind}\n");
        for (suffix, value) in samples {
            self.0 += &format!("shardproof_{name}{suffix} {value}\n");
        }
    }
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}
