//! A chain of rollup batches on a real cluster, while one worker lies, one stalls and the
//! coordinator is killed.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, SubmitOptions};
use shardproof_protocol::Address;
use shardproof_protocol::api::{JobState, WorkerState};
use shardproof_prover::Scheme;
use shardproof_verifier::Fr;

use crate::cluster::{Cluster, ClusterConfig, Role};
use crate::faults::Faults;
use crate::one_machine::OneMachine;
use crate::operator::{await_workers, check_evidence};
use crate::rogue::read_logs;
use crate::tenant::{Batch, Proved, Tenant};

const TENANT: &str = "tollgate";
const GATES: u64 = 1 << 16;
const WORKERS: usize = 8;
const BATCHES: u64 = 6;
const WITH_LIAR: u64 = 2;
const WITH_STRAGGLER: u64 = 3;
const WITH_CRASH: u64 = 4;

/// A small service on this machine, with one liar.
pub struct Demo {
    cluster: Cluster,
    operator: Client,
    start: Instant,
}

/// What the demo showed.
#[derive(Serialize)]
pub struct Summary {
    /// How many proofs.
    pub verified: u64,
    /// The liars who were named.
    pub convicted: Vec<Address>,
    /// How long it took.
    pub seconds: f64,
}

impl Demo {
    /// `dir` is an empty folder with an absolute path. Without a `ptau` file, the powers of tau come from a seed.
    #[shardproof_store::boxed(?Send)]
    pub async fn start(binary: &Path, dir: &Path, ptau: Option<&Path>) -> Result<Self> {
        let start = Instant::now();
        let machine = OneMachine::new(binary, dir);
        let setup = match ptau {
            Some(ptau) => machine.setup_from_ptau(ptau, GATES)?,
            None => machine.setup_under(Scheme::Powers, GATES)?,
        };
        let mut plan = ClusterConfig::new(binary, dir, setup, vec![TENANT.into()]);
        plan.worker_flags = vec!["--threads".into(), "1".into()];
        let cluster = Cluster::start(plan).await?;
        let cues = format!("cheater@{WITH_LIAR},straggler@{WITH_STRAGGLER}");
        cluster
            .fleet
            .add(vec![Role::Rogue(Faults::flags(&cues, 0, &dir.join("parts"))); WORKERS])?;
        let demo = Self { operator: cluster.operator()?, cluster, start };
        await_workers(&demo.operator, WORKERS).await?;
        demo.say(format!(
            "A coordinator and {WORKERS} workers are running, each a process of its own."
        ));
        demo.say(format!("Dashboard: {}", demo.cluster.dashboard()?));
        Ok(demo)
    }

    /// Runs it in this folder.
    #[shardproof_store::boxed(?Send)]
    pub async fn play(&self, dir: &Path) -> Result<Summary> {
        let (generator, circuit) = (Generator::new(Kind::Rollup, GATES, 1)?, dir.join("circuit"));
        generator.write_circuit(&circuit)?;
        let (config, chunk_size) = (self.cluster.tenant(TENANT)?, GATES / WORKERS as u64);
        let tenant =
            Tenant::register(TENANT, config, generator, &circuit, Some(chunk_size)).await?;
        self.say(format!(
            "Registered a rollup circuit of {GATES} gates, cut into {} chunks.",
            tenant.circuit.chunks
        ));

        let (mut root, mut convicted) = (None, Vec::new());
        for _ in 0..BATCHES {
            let batch = tenant.batches.next(1, dir)?;
            let &[old, new] = &batch.public[..] else {
                unreachable!("a rollup batch has two roots")
            };
            ensure!(root.replace(new).is_none_or(|last| last == old), "the batches do not chain");
            eprintln!();
            self.say(format!(
                "Batch {} takes the state from {} to {}.",
                batch.number,
                short(old),
                short(new)
            ));
            let proved = self.prove(&tenant, &batch).await?;
            match batch.number {
                WITH_LIAR => convicted = self.show_verdicts().await?,
                WITH_STRAGGLER => self.show_hedges(&tenant).await?,
                _ => {}
            }
            let (bytes, seconds) = (proved.proof.len(), proved.fetched_after.as_secs_f64());
            self.say(format!(
                "  Published after {seconds:.2} s. Its proof of {bytes} bytes verifies."
            ));
        }

        let liars: BTreeSet<_> =
            read_logs(&self.cluster.logs())?.iter().map(|lie| lie.worker).collect();
        let workers = self.operator.workers().await?;
        let banned = workers.iter().filter(|worker| worker.state == WorkerState::Faulty);
        ensure!(
            banned.map(|worker| worker.address).collect::<BTreeSet<_>>() == liars,
            "the banned workers are not exactly the liars"
        );
        eprintln!();
        self.say("The liar is still banned after the restart, and nobody else is.");
        Ok(Summary { verified: BATCHES, convicted, seconds: self.start.elapsed().as_secs_f64() })
    }

    async fn prove(&self, tenant: &Tenant, batch: &Batch) -> Result<Proved> {
        match batch.number {
            WITH_LIAR => self
                .say("  One worker will sign a wrong answer. The coordinator is not told which."),
            WITH_STRAGGLER => self.say("  One worker will wait 2 s before every reply."),
            _ => {}
        }
        let crash =
            async { if batch.number == WITH_CRASH { self.crash(tenant).await } else { Ok(()) } };
        Ok(tokio::try_join!(tenant.prove(batch, SubmitOptions::default(), Instant::now()), crash)?
            .0)
    }

    async fn crash(&self, tenant: &Tenant) -> Result<()> {
        let status = loop {
            if let Ok(status) = tenant.client.status(WITH_CRASH).await
                && (status.barriers_passed > 0
                    || !matches!(status.state, JobState::Queued | JobState::Proving))
            {
                break status;
            }
        };
        self.cluster.coordinators[0].process.restart()?;
        let (passed, all) = (status.barriers_passed, status.barriers);
        self.say(format!("  Killed the coordinator after barrier {passed} of {all}. It restarts from its journal."));
        Ok(())
    }

    async fn show_verdicts(&self) -> Result<Vec<Address>> {
        let verdicts = self.operator.verdicts(0).await?;
        let verdict = verdicts.first().context("nobody was convicted")?;
        let (worker, chunk, step) = (verdict.worker, verdict.chunk, &verdict.step);
        self.say(format!(
            "  Convicted and banned: {worker} lied about chunk {chunk} at the {step} step."
        ));
        check_evidence(&self.operator, verdict).await?;
        self.say("  Replayed the evidence here, without trusting the coordinator: it holds.");
        Ok(verdicts.iter().map(|verdict| verdict.worker).collect())
    }

    async fn show_hedges(&self, tenant: &Tenant) -> Result<()> {
        let spans = tenant.client.timeline(WITH_STRAGGLER).await?.spans;
        let hedges = spans.iter().filter(|span| span.hedge).count();
        self.say(format!("  Late requests that went to another worker too: {hedges}. Slowness is never a verdict."));
        Ok(())
    }

    fn say(&self, line: impl AsRef<str>) {
        eprintln!("{:5.1} s  {}", self.start.elapsed().as_secs_f64(), line.as_ref());
    }
}

fn short(root: Fr) -> String {
    format!("root {:.8}…", root.to_string())
}
