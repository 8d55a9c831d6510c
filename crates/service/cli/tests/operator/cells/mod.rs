//! The commands and clients of operators and markets cover every cell.

mod backup;
mod feeds;
mod losses;
mod moving;
mod outages;
mod partition;
mod spans;
mod wrong_backups;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Instant;

use serde_json::Value;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, SubmitOptions};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role, credentials::RECEIPT_KEY};
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::tenant::Tenant;
use shardproof_protocol::Identity;
use shardproof_system::KeyFile;

use crate::common::Folder;
use crate::rig::{get, until};

const GATES: u64 = 1 << 9;
const TENANTS: [&str; 4] = ["north", "south", "east", "west"];

/// A service with a tenant in each cell.
pub struct Service {
    pub cluster: Cluster,
    pub operator: Client,
    pub tenants: Vec<Tenant>,
    pub folder: Folder,
}

impl Service {
    async fn start(cells: u32, workers: usize) -> Self {
        Self::start_with(cells, workers, |_| ()).await
    }

    pub async fn start_with(
        cells: u32,
        workers: usize,
        adjust: impl FnOnce(&mut ClusterConfig),
    ) -> Self {
        let (binary, mut folder) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), Folder::new());
        let dir = folder.path("");
        let setup = OneMachine::new(binary, &dir).setup(GATES).unwrap();
        let mut plan = ClusterConfig::new(binary, &dir, setup, TENANTS.map(String::from).into());
        (plan.cells, plan.worker_flags) = (cells, ["--threads", "1"].map(String::from).into());
        adjust(&mut plan);
        if plan.coordinators > 1 {
            folder.0.await_room_for_stores().await;
        }
        let cluster = Cluster::start(plan).await.unwrap();
        cluster.fleet.add(vec![Role::Worker; workers]).unwrap();
        let mut service =
            Self { operator: cluster.operator().unwrap(), cluster, tenants: Vec::new(), folder };
        for _ in 0..cells {
            service.add_tenant().await;
        }
        service
    }

    async fn add_tenant(&mut self) {
        let (cell, file) = (self.tenants.len(), self.folder.path("circuit"));
        let generator = Generator::new(Kind::Random, GATES, 1).unwrap();
        generator.write_circuit(&file).unwrap();
        let config = self.cluster.tenant(TENANTS[cell]).unwrap();
        let tenant = Tenant::register(TENANTS[cell], config, generator, &file, Some(GATES / 4))
            .await
            .unwrap();
        assert_eq!(tenant.client.cells().await.unwrap()[0].cell as usize, cell);
        self.tenants.push(tenant);
    }

    /// Proves the next batch of this cell's tenant, and waits for its receipt.
    async fn prove(&self, cell: u32) -> Vec<u8> {
        let tenant = &self.tenants[cell as usize];
        let batch = tenant.batches.next(1, &self.folder.path("")).unwrap();
        let proved = tenant.prove(&batch, SubmitOptions::default(), Instant::now()).await.unwrap();
        self.await_receipts(cell, batch.number as usize + 1).await;
        proved.proof
    }

    /// Returns at the acknowledgement.
    pub async fn submit(&self, cell: u32, number: u64) {
        let Tenant { client, circuit, batches, .. } = &self.tenants[cell as usize];
        let batch = batches.numbered(number, 1, &self.folder.path("")).unwrap();
        client
            .submit(circuit.id, number, &batch.witnesses[0], SubmitOptions::default())
            .await
            .unwrap();
    }

    async fn await_receipts(&self, cell: u32, count: usize) {
        let feed = self.operator.in_cell(cell);
        until("a receipt", async || feed.receipts(0).await.unwrap().len() == count).await;
    }

    pub fn token(&self) -> String {
        self.cluster.credentials.operator(&[]).unwrap().token
    }

    pub async fn get(&self, path: &str) -> (u16, String) {
        get(&self.cluster.coordinators[0], path, &self.token()).await
    }

    /// Runs a command that calls the service, as the operator.
    #[track_caller]
    pub fn call(&self, status: i32, command: &str) -> Value {
        let (url, token) = (&self.cluster.urls()[0], self.token());
        self.folder.run(status, &format!("{command} --url {url} --token {token} --cache cache"))
    }

    /// Runs `tally` or `claim`.
    #[track_caller]
    fn check(&self, status: i32, command: &str) -> Value {
        let signer = Identity::load(self.cluster.credentials.file(RECEIPT_KEY)).unwrap().address();
        self.folder.run(status, &format!("{command} --signer {signer}"))
    }

    fn save(&self, name: &str, value: &Value) {
        std::fs::write(self.folder.path(name), value.to_string()).unwrap();
    }
}

/// The cell and the number of each receipt.
fn places(feed: &Value) -> BTreeSet<(u64, u64)> {
    let place = |it: &Value| {
        (it["receipt"]["receipt"]["cell"].as_u64().unwrap_or(0), it["number"].as_u64().unwrap())
    };
    feed.as_array().unwrap().iter().map(place).collect()
}
