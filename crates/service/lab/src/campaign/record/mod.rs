//! The load, and the recording of it. It needs only a cluster's addresses and tokens.

mod caller;
mod story;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{ready, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::ClientConfig;
use tokio::time::sleep;

use crate::checker::history::{Answer, Ask, Enrolment, Entry, History, evidence_file};
use crate::cluster::credentials::Credentials;
use crate::tenant::Tenant;
use caller::{Caller, Route};
use story::Story;

const GATES_SEED: u64 = 1;
/// Between two reads of the watcher, which waits for no answer before the next.
const GLANCE: Duration = Duration::from_millis(10);
/// A receipt is written after its job has ended.
const RECEIPTS_DUE: Duration = Duration::from_secs(3);

/// What the tenants send.
#[derive(Clone, clap::Args)]
pub struct Load {
    /// Decides what tenants do and, in a local run, the faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The circuit has 2^N gates, in eight chunks.
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u8).range(6..=27))]
    pub log_gates: u8,
    /// How many batches each tenant has under way.
    #[arg(long, default_value_t = 5)]
    pub window: usize,
    /// Once the faults are over, every batch must end within this many seconds.
    #[arg(long, default_value_t = 180)]
    pub settle_s: u64,
}

struct Seat<'a> {
    tenant: Arc<Tenant>,
    caller: Caller<'a>,
    seed: u64,
    first: u64,
    /// One more than the last batch whose story has begun, and than the last that has settled.
    begun: AtomicU64,
    front: AtomicU64,
}

impl Seat<'_> {
    fn settled(&self, batch: u64) {
        self.front.fetch_max(batch + 1, Relaxed);
    }
}

/// Acts as the tenants and the operator, and writes each call down.
pub struct Recorder<'a> {
    load: Load,
    seats: Vec<Seat<'a>>,
    /// One for each cell.
    operators: Vec<Caller<'a>>,
}

impl<'a> Recorder<'a> {
    /// Registers the circuit for each tenant. Nobody else may act as these tenants meanwhile.
    pub async fn enrol(
        history: &'a History,
        load: &Load,
        urls: &[String],
        credentials: &Credentials,
        tenants: &[String],
    ) -> Result<Self> {
        let generator = Generator::new(Kind::Random, 1 << load.log_gates, GATES_SEED)?;
        let file = history.dir().join("circuit");
        generator.write_circuit(&file)?;
        let mut seats = Vec::new();
        for (index, name) in tenants.iter().enumerate() {
            let config: ClientConfig = credentials.tenant(urls, name)?;
            let cut = Some(1 << (load.log_gates - 3));
            let tenant =
                Tenant::register(name, config.clone(), generator.clone(), &file, cut).await?;
            let (first, circuit) =
                (tenant.client.jobs(None, 1).await?.next_batch, tenant.circuit.id);
            let verifying_key = tenant.client.verifying_key(circuit).await?.to_bytes();
            let enrolment =
                Enrolment { name: name.clone(), first_batch: first, circuit, verifying_key };
            let cell = tenant.client.cells().await?.first().context("a tenant has no cell")?.cell;
            history.write(&Entry::Tenant(enrolment).in_cell(cell));
            seats.push(Seat {
                tenant: Arc::new(tenant),
                caller: Caller::new(history, name, config)?.in_cell(cell),
                seed: load.seed << 8 | index as u64,
                first,
                begun: first.into(),
                front: first.into(),
            });
        }
        fs::remove_file(file)?;
        let operator = || Caller::new(history, "", credentials.operator(urls)?);
        let cells = operator()?.patient.cells().await?.into_iter();
        let operators = cells.map(|it| Ok(operator()?.in_cell(it.cell))).collect::<Result<_>>()?;
        Ok(Self { load: load.clone(), seats, operators })
    }

    /// Keeps up the load until `faults` ends, lets the service finish, and reads all once more.
    pub async fn record(&self, faults: impl Future<Output = Result<()>>) -> Result<()> {
        let (end_load, load_ended) = futures::channel::oneshot::channel();
        let load_ended = load_ended.shared();
        let stories = self.seats.iter().map(|seat| {
            let batches = stream::repeat(())
                .take_while(|_| ready(load_ended.clone().now_or_never().is_none()));
            // The number is drawn once there is room for its story, so that none is left out.
            let story = |()| Story::new(seat, seat.begun.fetch_add(1, Relaxed)).tell();
            batches.map(story).buffer_unordered(self.load.window).try_collect::<()>()
        });
        let out_of_time = async {
            faults.await?;
            let _ = end_load.send(());
            sleep(Duration::from_secs(self.load.settle_s)).await;
            anyhow::Ok(())
        };
        tokio::select! {
            told = try_join_all(stories) => drop(told?),
            struck = out_of_time => struck?,
            () = self.watch() => {}
        }
        sleep(RECEIPTS_DUE).await;
        self.close().await
    }

    /// Reads from every coordinator in turn, for ever, around where batches are being published.
    async fn watch(&self) {
        let mut rng = ChaCha8Rng::seed_from_u64(self.load.seed);
        let feeds = Vec::from_iter(
            self.operators.iter().map(|it| (it, AtomicU64::new(0), AtomicU64::new(0))),
        );
        let mut feeds = feeds.iter().cycle();
        let glance = |()| {
            let (operator, verdicts, receipts) = feeds.next().expect("there is a cell");
            let seat = &self.seats[rng.random_range(0..self.seats.len())];
            let route = Route::At(rng.random_range(0..seat.caller.aims()));
            let (front, begun) = (seat.front.load(Relaxed), seat.begun.load(Relaxed));
            let from = front.saturating_sub(2).max(seat.first);
            let batch = rng.random_range(from..=begun.max(from));
            let old = rng.random_range(seat.first..=from);
            let (caller, ask) = match rng.random_range(0..20) {
                0 => (*operator, Ask::Workers),
                1 => (*operator, Ask::Verdicts { from: verdicts.load(Relaxed) }),
                2 => (*operator, Ask::Receipts { from: receipts.load(Relaxed) }),
                3 => (&seat.caller, Ask::Proofs { from }),
                4 => (&seat.caller, Ask::Status { batch: old }),
                5..=7 => (&seat.caller, Ask::Jobs { from }),
                8..=11 => (&seat.caller, Ask::Proof { batch }),
                _ => (&seat.caller, Ask::Status { batch }),
            };
            async move {
                // A feed is read from its last known entry, so that a shorter one shows.
                let (known, last) = match caller.ask(route, ask).await {
                    Answer::Verdicts(feed) => (verdicts, feed.last().map(|each| each.number)),
                    Answer::Receipts(feed) => (receipts, feed.last().map(|each| each.number)),
                    _ => return,
                };
                known.fetch_max(last.unwrap_or(0), Relaxed);
            }
        };
        stream::repeat(()).then(|()| sleep(GLANCE)).for_each_concurrent(None, glance).await;
    }

    /// A read that fails here is left for the checker to miss.
    async fn close(&self) -> Result<()> {
        let history = self.operators[0].history;
        history.write(&Entry::Closing { at: history.now() });
        for operator in &self.operators {
            if operator.ask(Route::Patient, Ask::Workers).await.is_unknown() {
                return Ok(());
            }
        }
        for seat in &self.seats {
            let reread = |batch| async move {
                seat.caller.ask(Route::Patient, Ask::Status { batch }).await;
                seat.caller.ask(Route::Patient, Ask::Proof { batch }).await;
            };
            stream::iter(seat.first..seat.begun.load(Relaxed)).for_each_concurrent(8, reread).await;
        }
        for operator in &self.operators {
            operator.ask(Route::Patient, Ask::Receipts { from: 0 }).await;
            if let Answer::Verdicts(all) =
                operator.ask(Route::Patient, Ask::Verdicts { from: 0 }).await
            {
                for verdict in all {
                    if let Ok(bundle) = operator.patient.evidence(verdict.evidence).await {
                        fs::write(evidence_file(history.dir(), verdict.evidence), bundle)?;
                    }
                }
            }
        }
        Ok(())
    }
}
