//! The autoscaler on real processes. Its provider only keeps a file for each machine, and the test
//! runs a worker for each file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::{Arc, Mutex};

use shardproof_client::Client;
use shardproof_lab::cluster::{Role, Worker};
use shardproof_lab::operator::await_workers;
use shardproof_lab::process::{Launch, Process};
use shardproof_lab::scratch::Scratch;
use shardproof_local::stores::Stores;
use shardproof_protocol::api::{Drain, ErrorCode, JobState};
use shardproof_protocol::{Address, Identity};
use shardproof_system::KeyFile;

use crate::cells::Service;
use crate::metrics::sample;
use crate::rig::until;

const START: &str = r#"cd "$HERE"; echo "$SHARDPROOF_TOKEN" >> tried
    while [ -e no-answers ]; do sleep 0.1; done
    [ -e no-starts ] && { echo "no machines today"; exit 1; }
    touch rented/$WORKER_ADDRESS"#;
const STOP: &str = r#"cd "$HERE"; [ -e no-stops ] && exit 1; rm -f rented/$WORKER_ADDRESS"#;

struct Provider<'a> {
    service: &'a Service,
    workers: Mutex<BTreeMap<String, Arc<Worker>>>,
}

impl Provider<'_> {
    fn autoscaler(&self, flags: &str) -> Process {
        let (service, folder) = (self.service, &self.service.folder);
        Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("autoscale.log"))
            .args(["autoscale", "--cores", "1", "--start", START, "--stop", STOP])
            .args(flags.split(' '))
            .flag("--dir", folder.path("autoscale"))
            .flag("--url", &service.cluster.urls()[0])
            .env("SHARDPROOF_TOKEN", service.token())
            .env("HERE", folder.path("").display().to_string())
            .start()
            .unwrap()
    }

    fn listed(&self, folder: &str) -> BTreeSet<String> {
        let entries = fs::read_dir(self.service.folder.path(folder)).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    /// Starts and kills workers to match the files, and returns how many there are.
    fn tend(&self) -> usize {
        let (rented, mut workers) = (self.listed("rented"), self.workers.lock().unwrap());
        workers.retain(|name, _| rented.contains(name));
        for name in rented {
            let home = self.service.folder.path(&format!("autoscale/running/{name}"));
            workers.entry(name).or_insert_with(|| self.service.cluster.fleet.guest(&home).unwrap());
        }
        workers.len()
    }

    async fn has_said(&self, words: &str) {
        let log = || fs::read_to_string(self.service.folder.path("autoscale.log")).unwrap();
        until(words, async || log().contains(words)).await;
    }

    fn fails(&self, what: &str, does: bool) {
        let file = self.service.folder.path(&format!("no-{what}"));
        if does { fs::write(file, "") } else { fs::remove_file(file) }.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_follows_two_cells_through_a_failing_provider_and_a_restart() {
    let flags = ["--worker-start", "2"].map(String::from);
    let service = Service::start_with(2, 0, |plan| plan.coordinator_command.extend(flags)).await;
    let provider = Provider { service: &service, workers: Mutex::default() };
    fs::create_dir(service.folder.path("rented")).unwrap();
    assert_eq!(service.call(0, "capacity")["wanted_cores"], 0);
    for cell in 0..2 {
        service.submit(cell, 0).await;
    }
    until("demand", async || service.operator.capacity().await.unwrap().wanted_cores == 2).await;
    assert_eq!(sample(&service.get("/metrics").await.1, r#"wanted_cores{cell="1"}"#), 1.0);

    provider.fails("starts", true);
    let autoscaler = provider.autoscaler("--max-machines 1");
    provider.has_said("no machines today").await;
    let second = "autoscale --dir autoscale --start : --stop : --cores 1 --max-machines 1";
    service.call(2, second);
    provider.fails("starts", false);
    until("a machine", async || provider.listed("rented").len() == 1).await;
    let rented = provider.listed("rented");
    autoscaler.restart().unwrap();

    for tenant in &service.tenants {
        let is_proved =
            async || tenant.client.status(0).await.unwrap().state == JobState::Published;
        until("a proof", async || {
            assert!(provider.tend() <= 1, "the ceiling is broken");
            is_proved().await
        })
        .await;
    }
    until("the fleet to go", async || provider.tend() == 0).await;
    until("the record to be empty", async || provider.listed("autoscale/running").is_empty()).await;
    for name in rented {
        let key = service.folder.path(&format!("autoscale/stopped/{name}/identity"));
        assert_eq!(Identity::load(key).unwrap().address().to_string(), name);
    }

    autoscaler.kill();
    let autoscaler = provider.autoscaler("--min-machines 2 --max-machines 2");
    until("the least fleet", async || provider.tend() == 2).await;
    autoscaler.kill();
    provider.fails("stops", true);
    let _autoscaler = provider.autoscaler("--max-machines 0");
    provider.has_said("cannot stop").await;
    provider.fails("stops", false);
    until("the fleet to be wound up", async || provider.tend() == 0).await;
    assert!(fs::read_to_string(service.folder.path("tried")).unwrap().trim().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_start_of_an_earlier_autoscaler_outlives_its_machines_stop() {
    let service = Service::start_with(1, 0, |_| {}).await;
    let provider = Provider { service: &service, workers: Mutex::default() };
    fs::create_dir(service.folder.path("rented")).unwrap();
    provider.fails("answers", true);
    let earlier = provider.autoscaler("--min-machines 1 --max-machines 1");
    until("a start", async || service.folder.path("tried").exists()).await;
    earlier.kill();
    let _later = provider.autoscaler("--max-machines 0 --timeout 3");
    until("the record to be empty", async || provider.listed("autoscale/running").is_empty()).await;
    provider.fails("answers", false);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(provider.listed("rented"), BTreeSet::new());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_is_started_beside_a_draining_one_while_a_cell_is_away() {
    let mut apart = Scratch::new();
    apart.await_room_for_stores().await;
    let own = Stores::start(&apart.path().join("stores")).await.unwrap();
    let file = apart.path().join("cells.toml");
    fs::write(&file, format!("[1]\netcd = {:?}", own.config().etcd)).unwrap();
    let service = Service::start_with(2, 0, |plan| {
        plan.coordinators = 2;
        plan.coordinator_command.push(format!("--cell-stores={}", file.display()));
    })
    .await;
    drop(own);
    let provider = Provider { service: &service, workers: Mutex::default() };
    fs::create_dir(service.folder.path("rented")).unwrap();
    provider.fails("starts", true);
    let _autoscaler = provider.autoscaler("--min-machines 1 --max-machines 8");
    provider.has_said("no machines today").await;
    provider.fails("starts", false);
    until("a machine", async || provider.listed("rented").len() == 1).await;
}

async fn idle(operator: &Client, workers: [Address; 2], seconds: u32) -> BTreeSet<Address> {
    operator.drain(&Drain { workers: workers.into(), seconds }).await.unwrap().idle
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_worker_gets_no_work_and_is_not_idle_while_it_owes_some() {
    let flags = ["--no-hedging".to_owned()];
    let service = Service::start_with(1, 0, |plan| plan.coordinator_command.extend(flags)).await;
    let (operator, fleet) = (&service.operator, &service.cluster.fleet);
    fleet.add(vec![Role::Rogue(["--behaviour", "wait:600000"].map(String::from).into())]).unwrap();
    await_workers(operator, 1).await.unwrap();
    let (worker, nobody) = (fleet.workers().remove(0), Address::default());
    let owed = async || operator.workers().await.unwrap()[0].outstanding;

    // It stays drained in its next session.
    let both = [worker.address, nobody];
    until("the leader to settle", async || idle(operator, both, 3600).await.len() == 2).await;
    worker.process.kill();
    let is_connected = async || operator.workers().await.unwrap()[0].connected;
    until("the worker to be missed", async || !is_connected().await).await;
    service.submit(0, 0).await;
    worker.process.restart().unwrap();
    until("the worker to return", is_connected).await;
    until("demand", async || operator.capacity().await.unwrap().wanted_cores > 0).await;
    assert_eq!((owed().await, operator.capacity().await.unwrap().present_cores), (0, 0));

    idle(operator, both, 1).await;
    until("the drain to run out", async || owed().await > 0).await;
    assert_eq!(idle(operator, both, 3600).await, [nobody].into());
    service.tenants[0].client.cancel(0).await.unwrap();
    until("its work to be unwanted", async || idle(operator, both, 3600).await.len() == 2).await;
    idle(operator, both, 0).await;
    assert_ne!(service.call(0, "workers")[0]["state"], "draining");

    let too_long = Drain { workers: both.into(), seconds: 3601 };
    assert_eq!(operator.drain(&too_long).await.unwrap_err().code(), Some(ErrorCode::BadRequest));
    let tenant = &service.tenants[0].client;
    assert_eq!(tenant.drain(&too_long).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
    assert_eq!(tenant.capacity().await.unwrap_err().code(), Some(ErrorCode::Forbidden));
}
