//! Bans, revocations and homes last, though another cell is away or the stores go back.

use std::fs;
use std::time::Duration;

use serde_json::json;
use shardproof_client::{Client, ClientConfig};
use shardproof_lab::cluster::{Cut, Role, credentials::CA};
use shardproof_lab::process::{Launch, Process};
use shardproof_lab::scratch::Scratch;
use shardproof_local::stores::Stores;
use shardproof_protocol::api::{Revocation, WorkerState};
use shardproof_protocol::{Identity, Ticket};
use shardproof_system::KeyFile;

use super::{Service, TENANTS};
use crate::rig::{PATIENCE, until};

const EXPIRES: u64 = 1 << 40;

fn market() -> Identity {
    Identity::from_seed([7; 32])
}

/// Two cells on two coordinators. Cell 1 has an etcd of its own, and the links to the other can be cut.
async fn apart(flags: &[String]) -> (Service, Stores, Scratch) {
    let mut scratch = Scratch::new();
    scratch.await_room_for_stores().await;
    let own = Stores::start(&scratch.path().join("stores")).await.unwrap();
    let file = scratch.path().join("cells.toml");
    fs::write(&file, format!("[1]\netcd = {:?}", own.config().etcd)).unwrap();
    let service = Service::start_with(2, 0, |plan| {
        (plan.coordinators, plan.cuttable) = (2, true);
        plan.coordinator_command.push(format!("--cell-stores={}", file.display()));
        plan.coordinator_command.extend_from_slice(flags);
    });
    (service.await, own, scratch)
}

fn by_ticket() -> [String; 2] {
    ["--market".into(), market().address().to_string()]
}

impl Service {
    fn cut_off_cell_0(&self) {
        let links = self.cluster.coordinators.iter().flat_map(|it| &it.to_etcd);
        links.for_each(|link| link.cut(Cut::Both));
    }

    fn worker_with_a_ticket(&self) -> (Process, Revocation) {
        let Self { cluster, folder, .. } = self;
        let worker = Identity::load_or_create(folder.path("identity")).unwrap().address();
        self.save("ticket", &json!(Ticket::issue(&market(), worker, EXPIRES)));
        let launch = Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("worker.log"))
            .args(["worker", "--threads", "1", "--coordinators", &cluster.gateways().join(",")])
            .flag("--ca", cluster.credentials.file(CA))
            .flag("--dir", folder.path(""))
            .flag("--ticket", folder.path("ticket"));
        (launch.start().unwrap(), Revocation { worker, expires: EXPIRES })
    }

    async fn has_a_worker_in(&self, cell: u32) -> bool {
        self.operator.in_cell(cell).workers().await.unwrap().iter().any(|it| it.connected)
    }

    async fn has_a_ban_in(&self, cell: u32) -> bool {
        let workers = self.operator.in_cell(cell).workers().await.unwrap();
        workers.iter().any(|it| it.state == WorkerState::Faulty)
    }

    pub(super) async fn convict_in(&self, cell: u32) {
        self.submit(cell, 0).await;
        let liar = Role::Rogue(["--behaviour", "garbage"].map(String::from).into());
        self.cluster.fleet.add(vec![liar]).unwrap();
        until("the verdict", async || self.has_a_ban_in(cell).await).await;
    }
}

fn refusals(worker: &Process) -> usize {
    fs::read_to_string(worker.log()).unwrap().matches("revoked").count()
}

async fn with_a_convict_of_a_lost_cell() -> Service {
    let service = Service::start(2, 0).await;
    service.convict_in(1).await;
    until("the ban in cell 0", async || service.has_a_ban_in(0).await).await;

    let coordinator = &service.cluster.coordinators[0];
    coordinator.process.kill();
    fs::remove_dir_all(coordinator.disk.join("cells/1")).unwrap();
    coordinator.process.restart().unwrap();
    service
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_keeps_the_bans_of_another_whose_notices_are_gone() {
    assert!(with_a_convict_of_a_lost_cell().await.has_a_ban_in(0).await);
}

/// Until then, the two cells' etcds are never within reach together.
#[tokio::test(flavor = "multi_thread")]
async fn a_cell_learns_a_ban_from_its_own_outage_once_the_other_is_back() {
    let (service, stores, _scratch) = &apart(&[]).await;
    let coordinators = &service.cluster.coordinators;
    let leader = async |cell| &service.cluster.leader_of(cell).await.unwrap().api;
    until("leadership to spread", async || leader(0).await != leader(1).await).await;
    service.submit(1, 0).await;
    service.cut_off_cell_0();
    service.convict_in(1).await;
    coordinators.iter().for_each(|it| it.process.kill());
    stores.etcd.iter().for_each(|member| member.kill());
    coordinators.iter().flat_map(|it| &it.to_etcd).for_each(|link| link.cut(Cut::Nothing));
    coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    until("cell 0 to admit workers", async || service.has_a_worker_in(0).await).await;
    assert!(!service.has_a_ban_in(0).await);
    stores.etcd.iter().for_each(|member| member.restart().unwrap());
    until("the ban in cell 0", async || service.has_a_ban_in(0).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_new_tenant_is_served_while_cell_0_is_away() {
    let (service, _stores, _scratch) = &apart(&[]).await;
    service.cut_off_cell_0();
    service.operator.in_cell(1).workers().await.unwrap();
    let config = service.cluster.tenant(TENANTS[2]).unwrap();
    let newcomer =
        Client::new(ClientConfig { patience: Duration::from_secs(5), ..config }).unwrap();
    assert!(newcomer.cells().await.is_ok(), "known issue: only cell 0 gives a tenant its home");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_revokes_a_ticket_and_counts_its_cores_while_cell_0_is_away() {
    let (service, _stores, _scratch) = &apart(&by_ticket()).await;
    let (worker, revocation) = service.worker_with_a_ticket();
    let leader = async |cell| &service.cluster.leader_of(cell).await.unwrap().api;
    until("leadership to spread", async || leader(0).await != leader(1).await).await;
    service.cut_off_cell_0();
    until("the worker to serve cell 1", async || service.has_a_worker_in(1).await).await;

    let config = ClientConfig::new(service.cluster.urls(), service.token());
    let impatient = Client::new(ClientConfig { patience: Duration::ZERO, ..config }).unwrap();
    until("cell 0 to have no leader", async || impatient.cells().await.is_err()).await;
    assert_eq!(service.operator.capacity().await.unwrap().present_cores, 1);
    assert!(impatient.revoke(revocation).await.is_err(), "cell 0 has not recorded it");
    until("it is out", async || refusals(&worker) > 0 && !service.has_a_worker_in(1).await).await;
}

/// The coordinator's own copy is lost, in a term of its own or with the stores.
async fn is_let_in_after_a_restore(loses_copy_earlier: bool, loses_disk: bool) -> bool {
    let service = Service::start_with(1, 0, |plan| plan.coordinator_command.extend(by_ticket()));
    let service = service.await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let (worker, revocation) = service.worker_with_a_ticket();
    until("the worker to join", async || service.has_a_worker_in(0).await).await;
    folder.run(0, "backup --dir coordinator-0 --out backup");
    worker.kill();
    service.operator.revoke(revocation).await.unwrap();

    coordinator.process.kill();
    if loses_copy_earlier {
        fs::remove_file(coordinator.disk.join("seen-marks.revoked")).unwrap();
        coordinator.process.restart().unwrap();
        worker.restart().unwrap();
        until("a refusal", async || refusals(&worker) > 0).await;
        worker.kill();
        coordinator.process.kill();
    }
    let before = refusals(&worker);
    for entry in fs::read_dir(&coordinator.disk).unwrap().map(Result::unwrap) {
        if loses_disk || !entry.file_name().to_string_lossy().starts_with("seen-marks") {
            fs::remove_dir_all(entry.path()).or_else(|_| fs::remove_file(entry.path())).unwrap();
        }
    }
    folder.run(0, "restore --dir coordinator-0 --from backup --replace --accept-loss");
    coordinator.process.restart().unwrap();
    worker.restart().unwrap();
    until("an answer", async || refusals(&worker) > before || service.has_a_worker_in(0).await)
        .await;
    let is_let_in = service.has_a_worker_in(0).await;
    service.operator.revoke(revocation).await.unwrap();
    until("it is out", async || refusals(&worker) > before && !service.has_a_worker_in(0).await)
        .await;
    is_let_in
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ticket_stays_revoked_after_a_restore_from_an_earlier_backup() {
    for loses_copy_earlier in [false, true] {
        assert!(!is_let_in_after_a_restore(loses_copy_earlier, false).await);
    }
}

/// The standby's file stands for a revocation that the restore has lost.
#[tokio::test(flavor = "multi_thread")]
async fn a_standby_hands_its_copy_of_a_revocation_to_a_restored_leader() {
    let service = Service::start_with(1, 0, |plan| {
        plan.coordinators = 2;
        plan.coordinator_command.extend(by_ticket());
    });
    let service = service.await;
    let [leader, standby] = &service.cluster.coordinators[..] else { unreachable!() };
    [leader, standby].iter().for_each(|it| it.process.kill());
    let mut restore = tokio::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
    restore.args(["restore", "--dir"]).arg(&leader.disk).kill_on_drop(true);
    restore.envs(service.cluster.stores.as_ref().unwrap().environment());
    assert!(tokio::time::timeout(PATIENCE, restore.status()).await.unwrap().unwrap().success());
    leader.process.restart().unwrap();
    let (worker, Revocation { worker: address, expires }) = service.worker_with_a_ticket();
    until("the worker to join", async || service.has_a_worker_in(0).await).await;
    let kept = json!({ address.to_string(): expires }).to_string();
    fs::write(standby.disk.join("seen-marks.revoked"), kept).unwrap();
    standby.process.restart().unwrap();
    until("it is out", async || refusals(&worker) > 0 && !service.has_a_worker_in(0).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_leaders_disk_lost_too_a_ticket_can_be_revoked_again() {
    assert!(is_let_in_after_a_restore(false, true).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_passes_on_the_bans_of_one_that_is_away() {
    let service = with_a_convict_of_a_lost_cell().await;
    service.operator.add_cells(3).await.unwrap();
    until("the ban in cell 2", async || service.has_a_ban_in(2).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_has_only_read_stays_in_cell_0_when_another_is_added() {
    let service = Service::start(1, 0).await;
    let reader = Client::new(service.cluster.tenant(TENANTS[1]).unwrap()).unwrap();
    assert_eq!(reader.cells().await.unwrap()[0].cell, 0);
    service.cluster.coordinators[0].process.restart().unwrap();
    service.operator.add_cells(2).await.unwrap();
    assert_eq!(reader.cells().await.unwrap()[0].cell, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_tenant_is_not_given_to_a_cell_that_is_away() {
    let service = Service::start(1, 1).await;
    service.operator.add_cells(2).await.unwrap();
    let coordinator = &service.cluster.coordinators[0];
    coordinator.process.kill();
    fs::remove_dir_all(coordinator.disk.join("cells/1")).unwrap();
    coordinator.process.restart().unwrap();
    // Workers are let in once cell 0 has stopped waiting for the other.
    until("the worker to join", async || service.has_a_worker_in(0).await).await;
    let newcomer = Client::new(service.cluster.tenant(TENANTS[1]).unwrap()).unwrap();
    assert_eq!(newcomer.cells().await.unwrap()[0].cell, 0);
}
