//! A small cluster whose workers misbehave on cue.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, NumberedReceipt, SubmitOptions};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Coordinator, Role};
use shardproof_lab::faults::Faults;
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::operator::await_workers;
use shardproof_lab::tenant::{Proved, Tenant};

use crate::common::Folder;

pub const TENANT: &str = "tollgate";
pub const WORKERS: usize = 4;
pub const CHUNKS: u32 = 8;
pub const CHUNK_ROWS: u64 = 1 << 12;
pub const PATIENCE: Duration = Duration::from_secs(120);
const GATES: u64 = CHUNKS as u64 * CHUNK_ROWS;

pub struct Rig {
    pub cluster: Cluster,
    pub operator: Client,
    pub tenant: Tenant,
    pub folder: Folder,
}

impl Rig {
    /// `cues` are as for `rogue --faults`. A cheater lies at the helper step.
    pub async fn start(coordinators: usize, flags: &str, cues: Option<&str>) -> Self {
        Self::of("coordinator", coordinators, flags, cues).await
    }

    /// With another command in place of `coordinator`.
    pub async fn of(command: &str, coordinators: usize, flags: &str, cues: Option<&str>) -> Self {
        let (binary, folder) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), Folder::new());
        let dir = folder.path("");
        let setup = OneMachine::new(binary, &dir).setup(GATES).unwrap();
        let mut plan = ClusterConfig::new(binary, &dir, setup, vec![TENANT.into()]);
        (plan.coordinators, plan.coordinator_command) = (coordinators, vec![command.into()]);
        let flags = flags.split_whitespace().chain(["--log-format", "json"]);
        plan.coordinator_command.extend(flags.map(String::from));
        plan.worker_flags = ["--threads", "1"].map(String::from).into();
        let cluster = Cluster::start(plan).await.unwrap();
        let role = cues.map_or(Role::Worker, |cues| {
            let lies = ["--lies", "lie:helper"].map(String::from).into();
            Role::Rogue([Faults::flags(cues, 1, &dir.join("parts")), lies].concat())
        });
        cluster.fleet.add(vec![role; WORKERS]).unwrap();
        let operator = cluster.operator().unwrap();
        await_workers(&operator, WORKERS).await.unwrap();

        let (generator, circuit) =
            (Generator::new(Kind::Random, GATES, 1).unwrap(), dir.join("circuit"));
        generator.write_circuit(&circuit).unwrap();
        let config = cluster.tenant(TENANT).unwrap();
        let tenant = Tenant::register(TENANT, config, generator, &circuit, Some(CHUNK_ROWS));
        Self { tenant: tenant.await.unwrap(), cluster, operator, folder }
    }

    pub async fn prove(&self) -> Proved {
        let batch = self.tenant.batches.next(1, &self.folder.path("")).unwrap();
        self.tenant.prove(&batch, SubmitOptions::default(), Instant::now()).await.unwrap()
    }

    /// Returns at the acknowledgement.
    pub async fn submit(&self, number: u64) {
        let batch = self.tenant.batches.numbered(number, 1, &self.folder.path("")).unwrap();
        let (client, circuit) = (&self.tenant.client, self.tenant.circuit.id);
        client
            .submit(circuit, number, &batch.witnesses[0], SubmitOptions::default())
            .await
            .unwrap();
    }

    /// A receipt comes a little after its proof.
    pub async fn receipts(&self, wanted: usize) -> Vec<NumberedReceipt> {
        let all = async || self.operator.receipts(0).await.unwrap();
        until("the receipts", async || all().await.len() >= wanted).await;
        all().await
    }

    pub fn operator_token(&self) -> String {
        self.cluster.credentials.operator(&[]).unwrap().token
    }
}

/// The status and the body, from this very coordinator. The status is 0 if it does not answer.
pub async fn get(coordinator: &Coordinator, path: &str, token: &str) -> (u16, String) {
    let request = reqwest::Client::new().get(format!("{}{path}", coordinator.api));
    match request.bearer_auth(token).send().await {
        Ok(response) => (response.status().as_u16(), response.text().await.unwrap()),
        Err(error) => (0, error.to_string()),
    }
}

pub async fn until(what: &str, has_happened: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !has_happened().await {
        assert!(start.elapsed() < PATIENCE, "waited in vain for {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}
