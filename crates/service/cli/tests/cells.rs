//! Several cells, on real processes.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde_json::json;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, SubmitOptions};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Cut, Role};
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::operator::await_workers;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::tenant::Tenant;
use shardproof_local::stores::Stores;
use shardproof_protocol::api::{CellStatus, ErrorCode, Revocation, WorkerState, WorkerStatus};
use shardproof_protocol::{Address, Says};
use shardproof_store::StoreConfig;
use shardproof_worker::{Entry, RECORD_FILE, read_record};

const TENANTS: [&str; 3] = ["north", "south", "east"];
const GATES: u64 = 1 << 9;

struct Service {
    cluster: Cluster,
    operator: Client,
    folder: Scratch,
}

impl Service {
    async fn start(workers: usize, adjust: impl FnOnce(&mut ClusterConfig)) -> Self {
        let (binary, mut folder) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), Scratch::new());
        let setup = OneMachine::new(binary, folder.path()).setup(GATES).unwrap();
        let mut plan =
            ClusterConfig::new(binary, folder.path(), setup, TENANTS.map(String::from).into());
        plan.worker_flags = ["--threads", "1"].map(String::from).into();
        adjust(&mut plan);
        if plan.coordinators > 1 {
            folder.await_room_for_stores().await;
        }
        let cluster = Cluster::start(plan).await.unwrap();
        cluster.fleet.add(vec![Role::Worker; workers]).unwrap();
        let operator = cluster.operator().unwrap();
        await_workers(&operator, workers).await.unwrap();
        Self { cluster, operator, folder }
    }

    async fn tenant(&self, name: &str) -> Tenant {
        let (generator, file) =
            (Generator::new(Kind::Random, GATES, 1).unwrap(), self.folder.path().join(name));
        generator.write_circuit(&file).unwrap();
        let config = self.cluster.tenant(name).unwrap();
        Tenant::register(name, config, generator, &file, Some(GATES / 4)).await.unwrap()
    }

    /// One after the other, so that each is in the cell of its own number.
    async fn tenants(&self, count: usize) -> Vec<Tenant> {
        let mut all = Vec::new();
        for (cell, name) in (0..).zip(&TENANTS[..count]) {
            all.push(self.tenant(name).await);
            assert_eq!(self.home(name).await, cell);
        }
        all
    }

    async fn prove(&self, tenant: &Tenant) {
        let batch = tenant.batches.next(1, self.folder.path()).unwrap();
        tenant.prove(&batch, SubmitOptions::default(), Instant::now()).await.unwrap();
    }

    /// As curl behind a load balancer would: at any coordinator, and with no header but the token.
    async fn get_at<T: DeserializeOwned>(&self, url: &str, token: &str, path: &str) -> T {
        until(path, async || {
            let call = reqwest::Client::new().get(format!("{url}{path}")).bearer_auth(token);
            call.send().await.ok()?.error_for_status().ok()?.json().await.ok()
        })
        .await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> T {
        let running = self.cluster.coordinators.iter().find(|it| it.process.is_running());
        let token = self.cluster.credentials.operator(&[]).unwrap().token;
        self.get_at(&running.unwrap().api, &token, path).await
    }

    /// Every coordinator must say the same.
    async fn home(&self, tenant: &str) -> u32 {
        let (token, mut homes) = (self.cluster.tenant(tenant).unwrap().token, BTreeSet::new());
        for url in self.cluster.urls() {
            let own: Vec<CellStatus> = self.get_at(&url, &token, "/v1/cells").await;
            homes.extend(own.iter().map(|it| it.cell));
        }
        assert_eq!(homes.len(), 1, "{homes:?}");
        homes.pop_first().unwrap()
    }

    async fn workers(&self, cell: u32) -> Vec<WorkerStatus> {
        self.get(&format!("/v1/workers?cell={cell}")).await
    }

    /// Returns once every cell has a leader, and so many coordinators lead.
    async fn spread_over(&self, coordinators: usize) {
        until("leadership to spread", async || {
            let cells: Vec<CellStatus> = self.get("/v1/cells").await;
            let leaders: BTreeSet<_> =
                cells.into_iter().map(|it| it.leader).collect::<Option<_>>()?;
            (leaders.len() == coordinators).then_some(())
        })
        .await
    }

    async fn await_log(&self, words: &str) {
        let logs =
            || self.cluster.coordinators.iter().map(|it| std::fs::read_to_string(it.process.log()));
        until(words, async || logs().flatten().find(|log| log.contains(words))).await;
    }
}

fn run(command: &str, dir: &Path) {
    let mut shardproof = std::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
    let output = shardproof.args(command.split(' ')).arg("--dir").arg(dir).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn until<T>(what: &str, look: impl AsyncFn() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(start.elapsed() < Duration::from_secs(300), "waited in vain for {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn cells_are_added_to_a_running_service_and_outlive_a_coordinator() {
    let service = Service::start(3, |plan| plan.coordinators = 3).await;
    let first = service.tenant(TENANTS[0]).await;
    let (_, cells) = tokio::join!(service.prove(&first), service.operator.add_cells(3));
    assert_eq!(cells.unwrap().len(), 3);
    let fewer = service.operator.add_cells(2).await.unwrap_err();
    assert_eq!(fewer.code(), Some(ErrorCode::BadRequest));

    let tenants = service.tenants(3).await;
    service.spread_over(3).await;
    join_all(tenants.iter().map(|it| service.prove(it))).await;
    service.cluster.coordinators[0].process.kill();
    join_all(tenants.iter().map(|it| service.prove(it))).await;
    service.cluster.coordinators[0].process.restart().unwrap();
    service.spread_over(3).await;
    assert_eq!(first.client.jobs(None, 1).await.unwrap().next_batch, 3);
    assert_eq!(service.home(TENANTS[2]).await, 2);
}

#[tokio::test]
async fn one_worker_serves_every_cell_and_gets_all_its_payslips() {
    let service = Service::start(1, |plan| plan.cells = 3).await;
    let tenants = service.tenants(3).await;
    join_all(tenants.iter().map(|it| service.prove(it))).await;
    let mut folders = std::fs::read_dir(service.folder.path().join("workers")).unwrap();
    let (dir, worker) =
        (folders.next().unwrap().unwrap().path(), &service.cluster.fleet.workers()[0]);
    let all_payslips = async || {
        let entries = read_record(&dir.join(RECORD_FILE), u64::MAX).ok()?.into_iter();
        let paid = BTreeSet::from_iter(entries.filter_map(|entry| match entry {
            Entry::Note(it) if matches!(it.note.says, Says::Payslip(_)) => Some(it.note.job.run),
            _ => None,
        }));
        (paid.len() == tenants.len()).then_some(paid)
    };
    let runs = until("the payslips", all_payslips).await;

    // As if it had left each cell before the receipt. It now serves only one, and must visit the others.
    worker.process.kill();
    std::fs::remove_file(dir.join(RECORD_FILE)).unwrap();
    let awaited = json!(Vec::from_iter(runs.iter().map(|run| (run, ())))).to_string();
    for cell in ["", "-1", "-2"] {
        std::fs::write(dir.join(format!("earnings-place{cell}")), "[0, []]").unwrap();
        std::fs::write(dir.join(format!("earnings-awaited{cell}")), &awaited).unwrap();
    }
    worker.process.restart().unwrap();
    assert_eq!(until("the payslips again", all_payslips).await, runs);
}

#[tokio::test]
async fn cell_0_restored_from_before_a_cell_was_added_finds_that_cell_and_its_tenants() {
    let service = Service::start(2, |_| ()).await;
    let (coordinator, backup) =
        (&service.cluster.coordinators[0], service.folder.path().join("backup"));
    service.tenant(TENANTS[0]).await;
    run(&format!("backup --out {}", backup.display()), &coordinator.disk);
    service.operator.add_cells(3).await.unwrap();
    let last = service.tenants(3).await.pop().unwrap();
    service.prove(&last).await;

    coordinator.process.kill();
    let (others, aside) = (coordinator.disk.join("cells"), service.folder.path().join("aside"));
    std::fs::rename(&others, &aside).unwrap();
    std::fs::remove_dir_all(&coordinator.disk).unwrap();
    run(&format!("restore --replace --accept-loss --from {}", backup.display()), &coordinator.disk);
    std::fs::rename(&aside, &others).unwrap();
    coordinator.process.restart().unwrap();
    // As a new tenant, it would be given cell 1.
    assert_eq!(service.home(TENANTS[2]).await, 2);
    assert_eq!(last.client.jobs(None, 1).await.unwrap().next_batch, 1);
}

#[tokio::test]
async fn bans_and_revocations_hold_in_every_cell_and_in_later_ones() {
    let service = Service::start(0, |plan| plan.cells = 2).await;
    let liar = Role::Rogue(["--behaviour", "garbage"].map(String::from).into());
    service.cluster.fleet.add(vec![liar]).unwrap();
    let (liar, tenant) =
        (service.cluster.fleet.workers()[0].address, service.tenant(TENANTS[0]).await);
    let banned_in = async |cell| {
        let is_banned = |it: &WorkerStatus| (it.address, it.state) == (liar, WorkerState::Faulty);
        until("the ban", async || service.workers(cell).await.into_iter().find(is_banned)).await
    };
    let convict = async {
        banned_in(1).await;
        service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    };
    tokio::join!(service.prove(&tenant), convict);

    let revocation = Revocation { worker: Address([7; 20]), expires: 9 };
    service.operator.revoke(revocation).await.unwrap();
    let coordinator = &service.cluster.coordinators[0];
    coordinator.process.kill();
    let (second, _) =
        StoreConfig::embedded(&coordinator.disk).of_cell(1).unwrap().open().await.unwrap();
    let records = second.lead("").await.unwrap().scan("revoked/").await.unwrap();
    assert_eq!(records.len(), 1, "it was acknowledged before cell 1 had it");

    coordinator.process.restart().unwrap();
    let token = service.cluster.credentials.operator(&[]).unwrap().token;
    let mut add = std::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
    let added = add.args(["cells", "--count", "3", "--url", &coordinator.api, "--token", &token]);
    assert!(String::from_utf8(added.output().unwrap().stdout).unwrap().contains("cell 2: "));
    banned_in(2).await;
}

#[tokio::test]
async fn workers_that_cannot_reach_a_coordinator_serve_its_cell_under_another() {
    let service =
        Service::start(2, |plan| (plan.coordinators, plan.cells, plan.cuttable) = (2, 2, true))
            .await;
    let tenants = service.tenants(2).await;
    service.spread_over(2).await;
    service.cluster.coordinators[0].from_workers.as_ref().unwrap().cut(Cut::Both);
    join_all(tenants.iter().map(|it| service.prove(it))).await;
    await_workers(&service.operator, 2).await.unwrap();
}

#[tokio::test]
async fn a_coordinator_that_no_worker_reaches_is_handed_no_cell() {
    let service =
        Service::start(2, |plan| (plan.coordinators, plan.cells, plan.cuttable) = (2, 2, true))
            .await;
    let [sound, deaf] = &service.cluster.coordinators[..] else { unreachable!() };
    service.spread_over(2).await;
    deaf.process.kill();
    let terms = async || {
        let cells: Vec<CellStatus> = service.get("/v1/cells").await;
        let is_alone = cells.iter().all(|it| it.leader.as_ref() == Some(&sound.api));
        is_alone.then_some(())
    };
    until("one leader of both", terms).await;
    await_workers(&service.operator, 2).await.unwrap();
    deaf.from_workers.as_ref().unwrap().cut(Cut::Both);
    let handovers =
        || std::fs::read_to_string(sound.process.log()).unwrap().matches("fewer cells").count();
    let before = handovers();
    deaf.process.restart().unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    assert_eq!(handovers(), before);
    deaf.from_workers.as_ref().unwrap().cut(Cut::Nothing);
    service.spread_over(2).await;
}

/// The first liar changes the challenges, so nothing that the second answers is asked again.
#[tokio::test]
async fn two_liars_of_one_attempt_are_convicted_and_unpaid_on_chunks_of_real_size() {
    const GATES: u64 = 1 << 16;
    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let folder = Scratch::new();
    let setup = OneMachine::new(binary, folder.path()).setup(GATES).unwrap();
    let mut plan = ClusterConfig::new(binary, folder.path(), setup, vec!["north".into()]);
    plan.coordinator_command.extend(["--spread", "--no-hedging"].map(String::from));
    let cluster = Cluster::start(plan).await.unwrap();
    let rogue = |lie| Role::Rogue(["--behaviour", lie].map(String::from).into());
    let roles = vec![rogue("lie:wires"), rogue("fitted-helper"), Role::Worker, Role::Worker];
    cluster.fleet.add(roles).unwrap();
    let operator = cluster.operator().unwrap();
    await_workers(&operator, 4).await.unwrap();
    let (generator, file) =
        (Generator::new(Kind::Random, GATES, 1).unwrap(), folder.path().join("circuit"));
    generator.write_circuit(&file).unwrap();
    let config = cluster.tenant("north").unwrap();
    let tenant = Tenant::register("north", config, generator, &file, Some(GATES / 4)).await;
    let liars = BTreeSet::from_iter(cluster.fleet.workers()[..2].iter().map(|it| it.address));
    let service = Service { cluster, operator, folder };
    service.prove(&tenant.unwrap()).await;

    let receipt = until("the receipt", async || service.operator.receipts(0).await.ok()?.pop());
    for account in receipt.await.receipt.receipt.workers {
        let is_paid = account.lines.iter().any(|line| line.credit.is_earned());
        assert_eq!(is_paid, !liars.contains(&account.worker), "{account:?}");
    }
    let verdicts = service.operator.verdicts(0).await.unwrap();
    assert_eq!(BTreeSet::from_iter(verdicts.iter().map(|it| it.worker)), liars);
}

#[tokio::test]
async fn a_lent_worker_keeps_its_standing() {
    let service = Service::start(4, |_| ()).await;
    let tenant = service.tenant(TENANTS[0]).await;
    let proven = async |cell| service.workers(cell).await.iter().filter(|it| it.proven).count();
    until("every worker to be proven", async || {
        service.prove(&tenant).await;
        (proven(0).await == 4).then_some(())
    })
    .await;
    // The new cell has no tenant, so none of its own proofs can vouch for anybody.
    service.operator.add_cells(2).await.unwrap();
    until("a proven worker in the new cell", async || (proven(1).await > 0).then_some(())).await;
    until("the old cell to forget it", async || (proven(0).await < 4).then_some(())).await;
}

#[tokio::test]
async fn a_listed_cell_that_has_lost_its_stores_is_not_founded_again_and_stops_no_other() {
    let service = Service::start(3, |plan| plan.cells = 3).await;
    let (tenants, coordinator) = (service.tenants(3).await, &service.cluster.coordinators[0]);
    coordinator.process.kill();
    let lost = coordinator.disk.join("cells/1");
    std::fs::remove_dir_all(&lost).unwrap();
    for file in std::fs::read_dir(&coordinator.disk).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("seen-marks") {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
    coordinator.process.restart().unwrap();
    service.await_log("both stores are empty").await;
    service.prove(&tenants[2]).await;

    // Nor does a deployment that somebody founds in its place pass for it.
    run("found", &lost);
    service.await_log("but cell 1 is deployment").await;
}

#[tokio::test]
async fn a_cell_that_is_away_hides_no_other_cells_workers_or_verdicts() {
    let service = Service::start(0, |plan| plan.cells = 2).await;
    let coordinator = &service.cluster.coordinators[0];
    service.workers(1).await;
    coordinator.process.kill();
    std::fs::remove_dir_all(coordinator.disk.join("cells/1")).unwrap();
    coordinator.process.restart().unwrap();
    service.workers(0).await;
    let token = service.cluster.credentials.operator(&[]).unwrap().token;
    for list in ["workers", "verdicts"] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
        command.args([list, "--patience", "5", "--url", &coordinator.api, "--token", &token]);
        let output = command.output().unwrap();
        assert_eq!(output.stdout, format!("no {list}\n").as_bytes(), "{output:?}");
        let is_named = String::from_utf8_lossy(&output.stderr).contains("lacks the cells [1]");
        assert!(is_named && !output.status.success(), "{output:?}");
        assert!(command.args(["--cell", "0"]).output().unwrap().status.success());
    }
}

#[tokio::test]
async fn a_cell_may_have_stores_of_its_own() {
    let mut folder = Scratch::new();
    folder.await_room_for_stores().await;
    let own = Stores::start(&folder.path().join("stores")).await.unwrap();
    let (config, file) = (own.config(), folder.path().join("cells.toml"));
    let (id, secret) =
        (config.s3_access_key.as_ref().unwrap(), &config.s3_secret_key.as_ref().unwrap().0);
    let StoreConfig { etcd, s3, .. } = &config;
    let table = format!(
        "[1]\netcd = {etcd:?}\ns3 = {s3:?}\ns3-access-key = {id:?}\ns3-secret-key = {secret:?}"
    );
    std::fs::write(&file, table).unwrap();
    let service = Service::start(2, |plan| {
        plan.cells = 2;
        plan.coordinator_command.push(format!("--cell-stores={}", file.display()));
    })
    .await;
    let tenants = service.tenants(2).await;
    join_all(tenants.iter().map(|it| service.prove(it))).await;
    let bucket = config.open().await.unwrap().1;
    assert_eq!(bucket.folders("").await.unwrap(), ["cells"]);
    assert!(!bucket.list("cells/1/keys").await.unwrap().is_empty());
}

#[tokio::test]
async fn a_worker_that_now_serves_another_cell_still_shows_that_one_was_put_back() {
    let service = Service::start(1, |plan| plan.cells = 2).await;
    let (tenants, coordinator) = (service.tenants(2).await, &service.cluster.coordinators[0]);
    let old = service.folder.path().join("old");
    coordinator.process.kill();
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args([&coordinator.disk, &old]).status().unwrap().success());
    coordinator.process.restart().unwrap();
    service.prove(&tenants[1]).await;
    service.prove(&tenants[0]).await;

    coordinator.process.kill();
    std::fs::remove_dir_all(coordinator.disk.join("cells")).unwrap();
    std::fs::rename(old.join("cells"), coordinator.disk.join("cells")).unwrap();
    let files = std::fs::read_dir(&coordinator.disk).unwrap().flatten();
    let seen = files.filter(|file| file.file_name().to_string_lossy().starts_with("seen-marks"));
    seen.for_each(|file| std::fs::remove_file(file.path()).unwrap());
    coordinator.process.restart().unwrap();
    service.await_log("a worker or a client has seen later marks").await;
}
