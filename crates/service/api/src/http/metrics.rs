//! The leader's counts in Prometheus's text format. `deploy/alerts.yml` has the rules on them.
//!
//! No label names a worker, and only so many name tenants, so the number of series has a bound. With
//! several cells, each series has the label `cell`.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use axum::{Router, extract::State, routing::get};
use futures::future::join_all;
use prometheus::proto::{self, MetricFamily};
use prometheus::{
    Counter, CounterVec, Gauge, GaugeVec, Histogram, IntCounterVec, Opts, Result, TextEncoder,
    core::Collector,
};
use shardproof_coordinator::{CoreTime, Node, ledger::Backlog};
use shardproof_protocol::api::{Capacity, Latency, Overview, WorkerState, WorkerStatus};
use shardproof_store::Blobs;
use tokio::time::timeout;

use super::{Api, auth::Operator};

/// A cell whose stores hang must not hide the others. Prometheus gives a scrape ten seconds.
const PATIENCE: Duration = Duration::from_secs(8);

/// So many tenants of a cell have series of their own, the first by name. The others share one.
const NAMED_TENANTS: usize = 256;
/// No tenant has this name.
const OTHERS: &str = "(others)";
const JOB_STATES: [&str; 4] = ["queued", "proving", "held", "failed"];

type Families = Result<Vec<MetricFamily>>;

pub fn routes() -> Router<Api> {
    Router::new().route("/metrics", get(scrape))
}

/// A standby counts only its own use of the bucket, so a sum over all of them is the service's.
async fn scrape(State(api): State<Api>, _: Operator) -> String {
    let cells = join_all(api.cells.nodes().iter().map(cell)).await;
    let now = api.node.resources.host.wall_clock().as_secs() as i64;
    let remaining = api.certificate.as_ref().map(|certificate| certificate.expiry() - now);
    page(cells, remaining).expect("every name is valid")
}

fn page(cells: Vec<Families>, certificate: Option<i64>) -> Result<String> {
    let (mut families, has_several) = (BTreeMap::<String, MetricFamily>::new(), cells.len() > 1);
    for (cell, own) in cells.into_iter().enumerate() {
        for mut family in own? {
            let mut series = family.take_metric();
            series.iter_mut().filter(|_| has_several).for_each(|it| label(it, cell));
            families.entry(family.name().into()).or_insert(family).mut_metric().extend(series);
        }
    }
    let mut page = Vec::new();
    if let Some(left) = certificate {
        let help = "Until this coordinator's certificate expires.";
        page.extend(single("certificate_remaining_seconds", help, left as f64)?);
    }
    page.extend(families.into_values());
    TextEncoder.encode_to_string(&page)
}

fn label(series: &mut proto::Metric, cell: usize) {
    let (mut pair, mut labels) = (proto::LabelPair::default(), series.take_label());
    pair.set_name("cell".into());
    pair.set_value(cell.to_string());
    labels.insert(0, pair);
    series.set_label(labels);
}

async fn cell(node: &Node) -> Families {
    let seen = async {
        let leader = node.leader()?;
        futures::try_join!(
            leader.overview(),
            leader.known_workers(),
            leader.capacity(),
            leader.core_time(),
            leader.peek(|driver| driver.core.ledger(|ledger| ledger.backlogs()))
        )
    };
    let seen = timeout(PATIENCE, seen).await.ok().and_then(|seen| seen.ok());
    let mut page = bucket(node.blobs())?;
    page.extend(served(node)?);
    page.extend(single("leader", "Whether this coordinator leads.", seen.is_some().into())?);
    if let Some((all, workers, capacity, time, backlogs)) = seen {
        page.extend(tenants(backlogs)?);
        for (name, help, value) in singles(&all, &workers, &capacity) {
            page.extend(single(name, help, value)?);
        }
        page.extend([jobs(&all)?, fleet(&workers)?, latency(&all.latency)?, core(&time)?].concat());
    }
    Ok(page)
}

fn singles(
    all: &Overview,
    workers: &[WorkerStatus],
    capacity: &Capacity,
) -> Vec<(&'static str, &'static str, f64)> {
    let outstanding = workers.iter().map(|worker| u64::from(worker.outstanding)).sum();
    let counts = [
        ("epoch", "Grows with each term of leadership.", all.epoch),
        ("unreadable_records", "Records that the leader had to set aside.", all.unreadable_records),
        ("outstanding_requests", "Requests sent and not answered.", outstanding),
        ("wanted_cores", "Cores that the tenants' load calls for.", capacity.wanted_cores),
        ("present_cores", "Cores of the workers that are ready.", capacity.present_cores),
        ("proofs_total", "Runs that ended in a verified proof.", all.proofs),
        ("job_failures_total", "Runs that failed or were cancelled.", all.failures),
        ("failed_attempts_total", "Proofs that did not verify.", all.failed_attempts),
        ("requests_total", "Requests sent to workers.", all.requests),
        ("hedges_total", "Requests that another worker had been sent too.", all.hedges),
        ("cold_requests_total", "Requests whose workers lacked keys for them.", all.cold_requests),
        (
            "backstop_copies_total",
            "Overdue requests that the backstop sent to another worker.",
            all.backstop_copies,
        ),
        (
            "awaited_key_bytes_total",
            "Bytes of keys that workers lacked for their requests.",
            all.awaited_key_bytes,
        ),
        (
            "prefetched_key_bytes_total",
            "Bytes of keys that workers were told to fetch ahead.",
            all.prefetched_key_bytes,
        ),
        (
            "fetched_key_bytes_total",
            "Bytes of keys that workers say have arrived.",
            all.fetched_key_bytes,
        ),
        ("slice_bytes_total", "Bytes of slices that workers were given.", all.slice_bytes),
        ("mended_records_total", "Damaged records that were mended.", all.mended_records),
        ("verdicts_total", "Workers ever convicted, in any term.", all.verdicts),
    ];
    let (age, busy) = (all.oldest_job_ms as f64 / 1e3, all.core_busy_us as f64 / 1e6);
    let left = all.next_deadline.map(|deadline| deadline.saturating_sub(all.now) as f64 / 1e3);
    let times = [
        Some(("oldest_job_age_seconds", "Since the oldest live job was acknowledged.", age)),
        Some(("core_busy_seconds_total", "Time spent by the one thread that decides.", busy)),
        left.map(|left| ("next_deadline_seconds", "Until the first deadline of a live job.", left)),
    ];
    let counts = counts.into_iter().map(|(name, help, count)| (name, help, count as f64));
    counts.chain(times.into_iter().flatten()).collect()
}

fn bucket(blobs: &Blobs) -> Families {
    let help = "Requests that this coordinator has made of the blob store.";
    let requests = IntCounterVec::new(named("bucket_requests_total", help), &["verb", "folder"])?;
    let help = "Bytes that this coordinator has sent to the blob store.";
    let bytes = IntCounterVec::new(named("bucket_written_bytes_total", help), &["folder"])?;
    for ((verb, folder), usage) in blobs.usage() {
        requests.with_label_values(&[verb, &folder]).inc_by(usage.requests);
        bytes.with_label_values(&[&folder]).inc_by(usage.bytes);
    }
    Ok(with_series(&[&requests, &bytes]))
}

fn served(node: &Node) -> Families {
    let help = "Keys and slices that workers have fetched from this coordinator.";
    let bytes = IntCounterVec::new(named("served_bytes_total", help), &["as"])?;
    for (role, count) in ["standby", "leader"].into_iter().zip(&node.vitals.served_bytes) {
        bytes.with_label_values(&[role]).inc_by(count.load(Relaxed));
    }
    Ok(bytes.collect())
}

/// The encoder refuses a family that has none.
fn with_series(all: &[&dyn Collector]) -> Vec<MetricFamily> {
    all.iter().flat_map(|it| it.collect()).filter(|it| !it.get_metric().is_empty()).collect()
}

fn tenants(mut all: Vec<(String, Backlog)>) -> Families {
    let gauge = |name, help| GaugeVec::new(named(name, help), &["tenant"]);
    let next =
        gauge("tenant_next_batch", "Its first batch that is neither published nor skipped.")?;
    let age =
        gauge("tenant_oldest_job_age_seconds", "Since its oldest live job was acknowledged.")?;
    let help = "Since the oldest batch that waits for a span was acknowledged.";
    let span_wait = gauge("span_wait_seconds", help)?;
    let help = "Its batches and spans that are neither published nor skipped.";
    let jobs = GaugeVec::new(named("tenant_jobs", help), &["tenant", "state"])?;
    let others = all.split_off(all.len().min(NAMED_TENANTS)).into_iter().map(|(_, it)| it);
    all.iter().for_each(|(name, it)| next.with_label_values(&[name]).set(it.next_batch as f64));
    all.extend(others.reduce(Backlog::and).map(|sum| (OTHERS.into(), sum)));
    for (name, backlog) in &all {
        age.with_label_values(&[name]).set(backlog.oldest_job as f64 / 1e6);
        span_wait.with_label_values(&[name]).set(backlog.span_wait as f64 / 1e6);
        for (state, count) in JOB_STATES.into_iter().zip(backlog.jobs) {
            jobs.with_label_values(&[name, state]).set(count as f64);
        }
    }
    Ok(with_series(&[&next, &age, &span_wait, &jobs]))
}

fn core(time: &CoreTime) -> Families {
    let help = "The core's busy time, by what it was doing.";
    let parts = CounterVec::new(named("core_part_seconds_total", help), &["part"])?;
    time.parts().for_each(|(part, it)| parts.with_label_values(&[part]).inc_by(it.as_secs_f64()));
    let steps = single("core_steps_total", "Times that the core was woken.", time.steps as f64)?;
    let long = single("core_long_steps_total", "Steps of over 50 ms.", time.long_steps as f64)?;
    Ok([parts.collect(), steps, long].concat())
}

fn jobs(all: &Overview) -> Families {
    let counts = [all.jobs_queued, all.jobs_proving, all.jobs_held, all.jobs_blocking];
    let states = JOB_STATES.into_iter().zip(counts);
    by_state("jobs", "Jobs that are neither published nor skipped.", &Vec::from_iter(states))
}

/// The core has filled the buckets already, and the library's own histogram takes only samples.
fn latency(latency: &Latency) -> Families {
    let mut buckets = vec![proto::Bucket::default(); latency.within.len()];
    for ((bucket, bound), count) in buckets.iter_mut().zip(Latency::BOUNDS_S).zip(latency.within) {
        bucket.set_upper_bound(bound);
        bucket.set_cumulative_count(count);
    }
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(buckets);
    histogram.set_sample_count(latency.count);
    histogram.set_sample_sum(latency.total_ms as f64 / 1e3);
    let name = named("job_duration_seconds", "From acknowledgement to verified proof.");
    let mut page = Histogram::with_opts(name.into())?.collect();
    page[0].mut_metric()[0].set_histogram(histogram);
    Ok(page)
}

fn fleet(workers: &[WorkerStatus]) -> Families {
    let state = |worker: &WorkerStatus| match worker.state {
        WorkerState::Ready => "ready",
        WorkerState::Draining => "draining",
        WorkerState::Unresponsive if worker.connected => "unresponsive",
        WorkerState::Unresponsive => "gone",
        WorkerState::Faulty => "faulty",
    };
    let states = ["ready", "draining", "unresponsive", "gone", "faulty"]
        .map(|name| (name, workers.iter().filter(|&w| state(w) == name).count() as u64));
    by_state("workers", "Workers. One that has gone is counted for ten minutes.", &states)
}

fn named(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("shardproof")
}

/// By Prometheus's convention, counters are those whose names end in `_total`.
fn single(name: &str, help: &str, value: f64) -> Families {
    Ok(match name.ends_with("_total") {
        true => Counter::with_opts(named(name, help)).inspect(|it| it.inc_by(value))?.collect(),
        false => Gauge::with_opts(named(name, help)).inspect(|it| it.set(value))?.collect(),
    })
}

fn by_state(name: &str, help: &str, counts: &[(&str, u64)]) -> Families {
    let gauges = GaugeVec::new(named(name, help), &["state"])?;
    counts.iter().for_each(|&(state, count)| gauges.with_label_values(&[state]).set(count as f64));
    Ok(gauges.collect())
}

#[cfg(test)]
#[test]
fn tenants_beyond_the_bound_share_their_series() {
    let backlog =
        |at: u64| Backlog { jobs: [1, 0, 0, 0], span_wait: at * 1_000_000, ..<_>::default() };
    let all = Vec::from_iter((0..1000).map(|at| (format!("t{at:03}"), backlog(at))));
    let page = page(vec![tenants(all)], None).unwrap();
    assert_eq!(page.lines().filter(|it| !it.starts_with('#')).count(), 7 * NAMED_TENANTS + 6);
    assert!(page.contains(r#"span_wait_seconds{tenant="(others)"} 999"#));
    assert!(page.contains(r#"tenant_jobs{state="queued",tenant="(others)"} 744"#));
}
