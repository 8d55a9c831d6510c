//! Processor time and memory of the service's processes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use shardproof_protocol::Address;
use tokio::task::{JoinSet, spawn_blocking};

use super::observer::Observer;
use crate::cluster::Cluster;
use crate::process::Usage;

/// Totals since the processes began, those that have died included.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub workers: Usage,
    /// Unknown on separate machines.
    pub coordinators: Option<Usage>,
}

pub enum Readings {
    /// The operating system's accounts.
    Processes(Arc<Cluster>),
    /// What workers say of themselves. A worker that dies takes its last half second with it.
    Reports { operator: Observer, latest: Mutex<HashMap<Address, Usage>> },
    /// Another part of the run reads them.
    Elsewhere,
}

/// Reads its source all the time, to catch peaks of memory and workers that are about to die.
pub struct Meter {
    source: Arc<Readings>,
    _sampler: JoinSet<()>,
}

impl Meter {
    pub fn start(source: Readings) -> Self {
        let source = Arc::new(source);
        let (sampled, mut sampler) = (source.clone(), JoinSet::new());
        let least_gap = match *source {
            Readings::Processes(_) => Duration::from_millis(20),
            Readings::Reports { .. } => Duration::from_millis(500),
            Readings::Elsewhere => return Self { source, _sampler: sampler },
        };
        sampler.spawn(async move {
            loop {
                let start = Instant::now();
                // A coordinator that is down now is asked again.
                let _ = sampled.read().await;
                // However large the fleet, sampling takes at most a tenth of a core.
                tokio::time::sleep((start.elapsed() * 9).clamp(least_gap, Duration::from_secs(2)))
                    .await;
            }
        });
        Self { source, _sampler: sampler }
    }

    pub async fn read(&self) -> Result<Reading> {
        self.source.read().await
    }
}

impl Readings {
    async fn read(&self) -> Result<Reading> {
        match self {
            Self::Elsewhere => Ok(Reading::default()),
            Self::Processes(cluster) => {
                let cluster = cluster.clone();
                let read = move || Reading {
                    workers: cluster.fleet.usage(),
                    coordinators: Some(cluster.coordinator_usage()),
                };
                Ok(spawn_blocking(read).await?)
            }
            Self::Reports { operator, latest } => {
                let reports = operator.workers().await?;
                let mut latest = latest.lock().expect("adding up cannot panic");
                for report in reports {
                    // A new leader shows zero until the worker's first heartbeat.
                    let usage = latest.entry(report.address).or_default();
                    usage.cpu_us = usage.cpu_us.max(report.cpu_us);
                    usage.peak_bytes = usage.peak_bytes.max(report.peak_memory_bytes);
                    usage.peak_mapped_bytes = usage.peak_bytes;
                }
                let workers = latest.values().copied().fold(Usage::default(), Usage::merge);
                Ok(Reading { workers, coordinators: None })
            }
        }
    }
}
