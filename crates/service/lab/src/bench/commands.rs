//! A tenant and an auditor who have only the `shardproof` command of some commit. Slices, keys,
//! proofs and evidence change their formats from commit to commit, and the commands do not.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use shardproof_client::{CircuitInfo, ClientConfig, RegisterOptions, Slicing, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_protocol::Address;
use shardproof_protocol::api::VerdictSummary;
use shardproof_prover::Slotting;
use shardproof_verifier::Fr;
use tempfile::TempDir;
use tokio::process::Command;

use super::observer::Observer;
use super::report::Outcome;
use super::sender::{Registered, Stocked, Submitter};
use crate::tenant::Batches;
use crate::workload::Workload;

/// A `shardproof` binary, and where and as whom it calls.
pub struct Commands {
    pub binary: PathBuf,
    pub config: ClientConfig,
}

impl Commands {
    /// Runs one command, and reads its JSON. `files` are flags that take a path.
    async fn run<T: DeserializeOwned>(&self, words: &str, files: &[(&str, &Path)]) -> Result<T> {
        let ClientConfig { urls, token, ca, cache, .. } = &self.config;
        let mut command = Command::new(&self.binary);
        command.args(words.split_whitespace()).arg("--json").kill_on_drop(true);
        command.args(files.iter().flat_map(|(flag, path)| [OsStr::new(flag), path.as_os_str()]));
        command.env("SHARDPROOF_URL", urls.join(",")).env("SHARDPROOF_TOKEN", token);
        command.envs(ca.iter().map(|ca| ("SHARDPROOF_CA", ca)));
        command.envs(cache.iter().map(|cache| ("SHARDPROOF_CACHE", cache)));
        let output = command.output().await?;
        let said =
            String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`shardproof {words}` failed: {}", said.trim());
        serde_json::from_slice(&output.stdout).with_context(|| format!("`{words}` said {said}"))
    }

    /// Fetches the verdict's evidence, and has it replayed offline.
    pub async fn check_evidence(&self, verdict: &VerdictSummary) -> Result<()> {
        #[derive(Deserialize)]
        struct Replayed {
            worker: Address,
            batch: u64,
            chunk: u32,
        }
        let folder = TempDir::new()?;
        let bundle = folder.path().join("bundle");
        let fetch = format!("evidence fetch {}", verdict.evidence);
        self.run::<IgnoredAny>(&fetch, &[("--out", &bundle)]).await?;
        let Replayed { worker, batch, chunk } =
            self.run("evidence verify", &[("--", &bundle)]).await?;
        ensure!(
            (worker, batch, chunk) == (verdict.worker, verdict.batch, verdict.chunk),
            "the evidence against {} shows another lie than its verdict names",
            verdict.worker
        );
        Ok(())
    }
}

pub struct CommandLineTenant {
    commands: Commands,
    circuit: Registered,
    batches: Batches,
    /// Holds the verifying key.
    folder: TempDir,
}

impl CommandLineTenant {
    pub async fn register(
        name: &str,
        commands: Commands,
        workload: &Workload,
        RegisterOptions { chunk_size, witnesses, width, .. }: RegisterOptions,
    ) -> Result<Self> {
        #[derive(Deserialize)]
        struct Jobs {
            next_batch: u64,
        }
        let (folder, observer) = (TempDir::new()?, Observer::new(commands.config.clone())?);
        let file = Digest::of_files([workload.circuit.clone()])?;
        let path =
            format!("/v1/circuits/{}", CircuitInfo::first_id(file, Slotting::of(witnesses, width)));
        let calculator = workload.witnesses.calculator().map(|file| ("--calculator", file));
        // Registering again would have the service check every key, for a minute at full size.
        let circuit: Registered = match observer.get(&path).await {
            Ok(known) if chunk_size.is_none() && calculator.is_none() => known,
            _ => {
                let cut = chunk_size.map(|size| format!("--chunk-size {size}"));
                let stack = witnesses.map(|most| format!(" --witnesses {most}"));
                let wide = width.map(|most| format!(" --width {most}"));
                let register = String::from_iter(
                    [Some("register ".into()), cut, stack, wide].into_iter().flatten(),
                );
                let files = [("--circuit", &*workload.circuit)].into_iter().chain(calculator);
                commands.run(&register, &Vec::from_iter(files)).await?
            }
        };
        let key = observer.bytes(&format!("/v1/circuits/{}/verifying-key", circuit.id)).await?;
        fs::write(folder.path().join("key"), key)?;
        let Jobs { next_batch } = observer.get("/v1/batches").await?;
        let witnesses = workload.witnesses.clone();
        let batches = Batches::new(name, witnesses, circuit.public_inputs, next_batch);
        Ok(Self { commands, circuit, batches, folder })
    }

    async fn verify(&self, public: &[Fr], witnesses: usize, folder: &Path) -> Result<()> {
        let each = self.circuit.public_inputs as usize;
        let public: Vec<_> = public.iter().map(ToString::to_string).collect();
        let lists: Vec<_> = (0..witnesses).map(|at| &public[at * each..][..each]).collect();
        let json = match lists[..] {
            [only] => serde_json::to_vec(only),
            _ => serde_json::to_vec(&lists),
        };
        let (key, proof, public) =
            (self.folder.path().join("key"), folder.join("proof"), folder.join("public"));
        fs::write(&public, json?)?;
        let files = [("--key", &*key), ("--proof", &proof), ("--public", &public)];
        self.commands.run::<IgnoredAny>("verify", &files).await.map(drop)
    }
}

#[async_trait]
impl Submitter for CommandLineTenant {
    fn circuit(&self) -> Registered {
        self.circuit
    }

    fn batches(&self) -> &Batches {
        &self.batches
    }

    async fn prove(
        &self,
        stocked: Stocked,
        options: SubmitOptions,
        due: Instant,
    ) -> Result<Outcome> {
        #[derive(Deserialize)]
        struct Status {
            attempts: u32,
            blame_ms: u64,
            barriers: u32,
            reply_bytes_per_chunk: u64,
            acknowledged_at: u64,
        }
        let batch = &stocked.batch;
        let (public, count) = (batch.public.clone(), batch.witnesses.len());
        let (number, folder) = (batch.number, TempDir::new()?);
        let mut submit = format!("submit --batch {number} --circuit {}", self.circuit.id);
        submit.extend(options.deadline.map(|limit| format!(" --deadline {}", limit.as_secs())));
        if options.slicing != Slicing::Auto {
            submit += &format!(" --slicing {}", options.slicing);
        }
        let flag = if self.batches.calculator().is_some() { "--input" } else { "--witness" };
        let witnesses: Vec<_> = batch.witnesses.iter().map(|file| (flag, &**file)).collect();
        self.commands.run::<IgnoredAny>(&submit, &witnesses).await?;
        let upload_s = due.elapsed().as_secs_f64();
        stocked.discard();

        let (fetch, proof) =
            (format!("proof --wait --batch {number}"), folder.path().join("proof"));
        self.commands.run::<IgnoredAny>(&fetch, &[("--proof", &proof)]).await?;
        let latency_s = due.elapsed().as_secs_f64();

        self.verify(&public, count, folder.path()).await?;
        let status: Status = self.commands.run(&format!("status --batch {number}"), &[]).await?;
        let proof = fs::read(proof)?;
        Ok(Outcome {
            latency_s,
            upload_s,
            slice_bytes: 0,
            attempts: status.attempts,
            blame_s: status.blame_ms as f64 / 1e3,
            barriers: status.barriers,
            reply_bytes_per_chunk: status.reply_bytes_per_chunk,
            acknowledged_at: status.acknowledged_at,
            proof_bytes: proof.len(),
            proof: Digest::of(&proof),
        })
    }

    async fn abandon(&self, batch: u64) {
        for verb in ["cancel", "skip"] {
            let _ = self.commands.run::<IgnoredAny>(&format!("{verb} --batch {batch}"), &[]).await;
        }
    }
}
