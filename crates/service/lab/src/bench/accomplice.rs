//! The tenant of the `anchor` scenario, who keeps tiny jobs in flight to supply light requests.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;
use shardproof_circuit::generate::Kind;
use shardproof_client::RegisterOptions;
use shardproof_client::{ClientConfig, SubmitOptions};

use super::sender::{Sender, Stocked, Way};
use crate::rogue::ACCOMPLICE;
use crate::workload::Workload;

const GATES: u64 = 1 << 10;
const CHUNK_SIZE: u64 = 1 << 6;
const JOBS_IN_FLIGHT: usize = 8;

pub struct Accomplice {
    sender: Sender,
    dir: PathBuf,
}

impl Accomplice {
    pub async fn register(config: ClientConfig, way: Way<'_>, dir: &Path) -> Result<Self> {
        let workload = Workload::generate(Kind::Random, GATES, 1, dir.join("tiny-circuit"))?;
        let options =
            RegisterOptions { chunk_size: Some(CHUNK_SIZE), ..RegisterOptions::default() };
        let sender = Sender::register(ACCOMPLICE, config, way, &workload, options).await?;
        Ok(Self { sender, dir: dir.to_owned() })
    }

    /// Sends jobs for as long as `others` takes, and then waits for its last.
    pub async fn beside<T>(&self, others: impl Future<Output = T>) -> Result<T> {
        let (submitter, is_over) = (&self.sender.submitter, AtomicBool::new(false));
        let stream = |_| async {
            while !is_over.load(Relaxed) {
                let batch = submitter.batches().next(1, &self.dir)?;
                submitter
                    .prove(Stocked { batch, room: None }, SubmitOptions::default(), Instant::now())
                    .await?;
            }
            anyhow::Ok(())
        };
        let others = async { (others.await, is_over.store(true, Relaxed)).0 };
        let (result, streams) = tokio::join!(others, try_join_all((0..JOBS_IN_FLIGHT).map(stream)));
        streams.map(|_| result)
    }
}
