//! What the timed jobs cost each kind of process, and how the machine stood meanwhile. Linux only.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;

use crate::bench::observer::Observer;
use crate::cluster::Cluster;
use crate::process::{Process, Usage, own_cpu};
use crate::stores::{Member, Stores};

/// A coordinator that dies takes at most so long of its counts with it.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

type Sums = BTreeMap<String, f64>;

/// All but the peaks and the shares are for one job.
#[derive(Default, Serialize)]
pub struct Costs {
    /// By kind of process.
    pub cpu_ms: Sums,
    /// The leaders' core threads, by the wall clock and by what they did.
    pub core_ms: Sums,
    /// The coordinators' requests to the bucket, by verb.
    pub bucket_requests: Sums,
    pub bucket_written_mb: f64,
    /// To workers, hedges included.
    pub requests: f64,
    pub hedges: f64,
    /// By kind of process.
    pub disk_written_mb: Sums,
    /// The most anonymous memory of one process of each kind.
    pub peak_mib: Sums,
    /// Of the machine's CPU.
    pub idle_share: f64,
    pub stolen_share: f64,
    /// Of the time, in which some thread waited for the disk.
    pub disk_wait_share: f64,
}

impl Costs {
    /// For a report.
    pub fn rows(&self) -> [(&'static str, String); 6] {
        let list = |parts: &Sums, digits: usize| {
            Vec::from_iter(parts.iter().map(|(name, value)| format!("{name} {value:.digits$}")))
                .join(", ")
        };
        let all = |parts: &Sums| format!("{:.1}: {}", parts.values().sum::<f64>(), list(parts, 1));
        let (disk, waited) = (list(&self.disk_written_mb, 1), self.disk_wait_share * 100.0);
        [
            ("CPU ms", list(&self.cpu_ms, 0)),
            ("core ms", all(&self.core_ms)),
            ("bucket", format!("{}; {:.1} MB", all(&self.bucket_requests), self.bucket_written_mb)),
            ("requests", format!("{:.0}, with {:.1} hedges", self.requests, self.hedges)),
            ("disk MB", format!("{disk}; waited for {waited:.0}% of the time")),
            ("peak MiB", list(&self.peak_mib, 0)),
        ]
    }
}

/// Keeps the accounts from its opening on.
pub struct Ledger {
    cluster: Arc<Cluster>,
    operator: Observer,
    opened: Instant,
    /// The latest value of each series, by coordinator. The machine's own come last.
    latest: BTreeMap<(usize, String), f64>,
    sums: Sums,
}

impl Ledger {
    pub async fn open(cluster: Arc<Cluster>, operator: Observer) -> Self {
        // Making keys has a peak of its own.
        cluster.coordinators.iter().for_each(|each| each.process.forget_peak());
        let (latest, sums) = Default::default();
        let mut ledger = Self { cluster, operator, opened: Instant::now(), latest, sums };
        ledger.look().await;
        ledger.sums.clear();
        ledger
    }

    pub async fn follow(&mut self) -> Infallible {
        loop {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            self.look().await;
        }
    }

    pub async fn close(mut self, jobs: usize) -> Costs {
        self.look().await;
        let sum = |name: &str, part: &str| -> f64 {
            let own = self.sums.iter().filter(|(series, _)| series.starts_with(name));
            own.filter(|(series, _)| series.contains(part)).map(|(_, sum)| sum).sum()
        };
        let each = |name: &str, label: &str, unit: f64| {
            let mut parts = Sums::new();
            for (series, sum) in self.sums.iter().filter(|(series, _)| series.starts_with(name)) {
                let value =
                    series.split(&format!("{label}=\"")).nth(1).and_then(|it| it.split('"').next());
                *parts.entry(value.unwrap_or_default().into()).or_default() +=
                    sum * unit / jobs as f64;
            }
            parts
        };
        let peak =
            |(kind, usage, _): (&str, Usage, _)| (kind.into(), (usage.peak_bytes >> 20) as f64);
        Costs {
            cpu_ms: each("cpu_us", "of", 1e-3),
            core_ms: each("shardproof_core_part_seconds_total", "part", 1e3),
            bucket_requests: each("shardproof_bucket_requests_total", "verb", 1.0),
            bucket_written_mb: sum("shardproof_bucket_written_bytes_total", "") / 1e6 / jobs as f64,
            requests: sum("shardproof_requests_total", "") / jobs as f64,
            hedges: sum("shardproof_hedges_total", "") / jobs as f64,
            disk_written_mb: each("written_bytes", "of", 1e-6),
            peak_mib: self.processes().into_iter().map(peak).collect(),
            idle_share: (sum("ticks", "idle") + sum("ticks", "iowait")) / sum("ticks", "").max(1.0),
            stolen_share: sum("ticks", "steal") / sum("ticks", "").max(1.0),
            disk_wait_share: sum("disk_wait_us", "") / self.opened.elapsed().as_micros() as f64,
        }
    }

    async fn look(&mut self) {
        let mut pages = self.operator.metrics().await;
        pages.push(self.machine());
        for (source, page) in pages.iter().enumerate() {
            for (series, value) in page.lines().filter_map(|line| line.rsplit_once(' ')) {
                let Ok(value) = value.parse::<f64>() else { continue };
                let before = self.latest.insert((source, series.into()), value).unwrap_or(0.0);
                // A coordinator's counts start again with each process, and each term.
                let is_new = value < before && source + 1 < pages.len();
                *self.sums.entry(series.into()).or_default() +=
                    if is_new { value } else { (value - before).max(0.0) };
            }
        }
    }

    /// Each kind's usage, and for a store the bytes that it has written.
    fn processes(&self) -> Vec<(&'static str, Usage, Option<u64>)> {
        let Cluster { fleet, stores, .. } = &*self.cluster;
        let mut all = vec![
            ("coordinators", self.cluster.coordinator_usage(), None),
            ("hives", fleet.usage(), None),
        ];
        if let Some(Stores { etcd, garage, .. }) = stores {
            for (kind, members) in [("etcd", etcd), ("garage", garage)] {
                let processes = || members.iter().map(Member::process);
                let usage = processes().map(|it| it.usage()).fold(Usage::default(), Usage::merge);
                all.push((kind, usage, Some(processes().filter_map(|it| written(&it)).sum())));
            }
        }
        all
    }

    /// In the form of a page of metrics.
    fn machine(&self) -> String {
        let mut lines = vec![format!("cpu_us{{of=\"tenants\"}} {}", own_cpu().as_micros())];
        for (kind, usage, written) in self.processes() {
            lines.push(format!("cpu_us{{of=\"{kind}\"}} {}", usage.cpu_us));
            lines.extend(written.map(|bytes| format!("written_bytes{{of=\"{kind}\"}} {bytes}")));
        }
        let read = |file| fs::read_to_string(file).unwrap_or_default();
        let states = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
        let (stat, pressure) = (read("/proc/stat"), read("/proc/pressure/io"));
        let ticks = states.iter().zip(stat.split_whitespace().skip(1));
        lines.extend(ticks.map(|(state, ticks)| format!("ticks_{state} {ticks}")));
        let waited = pressure.split_whitespace().find_map(|word| word.strip_prefix("total="));
        lines.extend(waited.map(|us| format!("disk_wait_us {us}")));
        lines.join("\n")
    }
}

fn written(process: &Process) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/{}/io", process.id()?)).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}
