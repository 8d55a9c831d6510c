//! Coordinators that are cut off from each other, or from one cell's stores.

use shardproof_lab::cluster::{Cut, Role};
use shardproof_lab::scratch::Scratch;
use shardproof_local::stores::Stores;
use shardproof_protocol::api::WorkerState;
use shardproof_store::StoreConfig;

use super::{Service, TENANTS};
use crate::rig::{get, until};

async fn with_cuttable_coordinators(workers: usize) -> Service {
    Service::start_with(2, workers, |plan| (plan.coordinators, plan.cuttable_api) = (2, true)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_market_reads_every_cell_while_coordinators_cannot_reach_each_other() {
    let service = with_cuttable_coordinators(2).await;
    tokio::join!(service.prove(0), service.prove(1));
    assert_eq!(in_a_partition(&service, service.operator.receipts(0)).await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn and_fetches_evidence_without_knowing_its_cell() {
    let service = with_cuttable_coordinators(0).await;
    service.convict_in(1).await;
    let evidence = service.operator.verdicts(0).await.unwrap()[0].evidence;
    in_a_partition(&service, service.operator.evidence(evidence)).await.unwrap();
}

/// Makes the call once each cell has its own leader, and those cannot reach each other.
async fn in_a_partition<T>(service: &Service, call: impl Future<Output = T>) -> T {
    let Service { cluster, tenants, .. } = service;
    let leader = async |cell| &cluster.leader_of(cell).await.unwrap().api;
    until("leadership to spread", async || leader(0).await != leader(1).await).await;
    cluster.coordinators.iter().for_each(|it| it.from_standbys.as_ref().unwrap().cut(Cut::Both));

    // A leader that its tenants still reach does not make way.
    let keep_calling = async {
        loop {
            for tenant in tenants {
                tenant.client.jobs(None, 1).await.unwrap();
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        answer = call => answer,
        never = keep_calling => never,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leaders_convict_is_banned_elsewhere_while_cell_0_is_out_of_reach() {
    let mut apart = Scratch::new();
    apart.await_room_for_stores().await;
    let own = Stores::start(&apart.path().join("stores")).await.unwrap();
    let (StoreConfig { etcd, .. }, file) = (own.config(), apart.path().join("cells.toml"));
    std::fs::write(&file, format!("[1]\netcd = {etcd:?}\n[2]\netcd = {etcd:?}")).unwrap();
    let service = Service::start_with(3, 0, |plan| {
        (plan.coordinators, plan.cuttable) = (2, true);
        plan.coordinator_command.push(format!("--cell-stores={}", file.display()));
    })
    .await;
    let Service { cluster, operator, .. } = &service;
    // A coordinator learns of cells and tenants from cell 0's etcd. It never forwards this call.
    let last = cluster.tenant(TENANTS[2]).unwrap().token;
    for coordinator in &cluster.coordinators {
        let knows = async || get(coordinator, "/readyz?cell=0", &last).await.0 == 404;
        until("every coordinator to know the last tenant's cell", knows).await;
    }
    cluster.coordinators.iter().flat_map(|it| &it.to_etcd).for_each(|link| link.cut(Cut::Both));
    cluster.leader_of(1).await.unwrap().process.kill();

    service.submit(1, 0).await;
    cluster
        .fleet
        .add(vec![Role::Rogue(["--behaviour", "garbage"].map(String::from).into())])
        .unwrap();
    until("the ban in cell 2", async || {
        operator
            .in_cell(2)
            .workers()
            .await
            .unwrap()
            .iter()
            .any(|it| it.state == WorkerState::Faulty)
    })
    .await;
}
