//! Restores after which cell 0 does not know which cells there are, or lists one that is lost.

use std::fs;

use serde_json::json;
use shardproof_lab::cluster::Role;
use shardproof_protocol::Says;
use shardproof_worker::{Entry, RECORD_FILE, read_record};

use super::Service;
use crate::rig::until;

const STORES: &str = "--dir coordinator-0";

/// Three cells, with a backup from when there was one.
async fn grown_since_its_backup() -> Service {
    let mut service = Service::start(1, 3).await;
    service.folder.run(0, &format!("backup {STORES} --out backup"));
    service.operator.add_cells(3).await.unwrap();
    service.add_tenant().await;
    service.add_tenant().await;
    service
}

/// As when cell 1 shares cell 0's stores, and cell 2 has its own.
#[tokio::test(flavor = "multi_thread")]
async fn an_intact_cell_outlasts_the_loss_of_all_before_it() {
    let service = grown_since_its_backup().await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let proof = service.prove(2).await;

    coordinator.process.kill();
    let intact = coordinator.disk.join("cells/2");
    fs::rename(&intact, folder.path("aside")).unwrap();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    fs::create_dir_all(coordinator.disk.join("cells")).unwrap();
    fs::rename(folder.path("aside"), &intact).unwrap();
    folder.run(0, &format!("restore {STORES} --from backup --replace --accept-loss"));

    coordinator.process.restart().unwrap();
    assert_eq!(service.operator.cells().await.unwrap().len(), 3);
    assert_eq!(service.tenants[2].client.proof(0).await.unwrap().proof, proof);
    service.prove(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_no_backup_has_can_be_given_up_and_used_again() {
    let mut service = grown_since_its_backup().await;
    service.prove(2).await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);

    coordinator.process.kill();
    fs::remove_dir_all(coordinator.disk.join("cells/2")).unwrap();
    let restored = folder.run(0, &format!("restore {STORES} --from backup --accept-loss"));
    assert!(restored["given_up"][0].as_str().unwrap().ends_with("in cell 2"), "{restored}");

    coordinator.process.restart().unwrap();
    service.tenants.pop();
    service.add_tenant().await;
    service.prove(2).await;
    assert_eq!(service.folder.run(0, &format!("backup {STORES} --out later"))["cells"], 3);
}

/// The only worker holds each reply back, so the run is live when its cell is lost.
#[tokio::test(flavor = "multi_thread")]
async fn accepted_work_in_a_cell_that_was_given_up_is_owed() {
    let service = Service::start(2, 0).await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let slow = Role::Rogue(vec!["--behaviour".into(), "wait:5000".into()]);
    service.cluster.fleet.add(vec![slow]).unwrap();
    service.submit(1, 0).await;
    let dir = fs::read_dir(folder.path("workers")).unwrap().next().unwrap().unwrap().path();
    let notes = || {
        let entries = read_record(&dir.join(RECORD_FILE), u64::MAX).unwrap_or_default();
        let note = |entry| if let Entry::Note(it) = entry { Some(it) } else { None };
        Vec::from_iter(entries.into_iter().filter_map(note))
    };
    let told = |kind: fn(&Says) -> bool| notes().iter().any(|it| kind(&it.note.says));
    until("an accepted answer", async || told(|it| matches!(it, Says::Accepted(_)))).await;

    coordinator.process.kill();
    fs::remove_dir_all(coordinator.disk.join("cells/1")).unwrap();
    folder.run(0, &format!("restore {STORES} --accept-loss --replace"));
    coordinator.process.restart().unwrap();
    until("the run to be closed", async || told(|it| matches!(it, Says::Closed(_)))).await;
    service.save("claim.json", &json!(notes()));
    service.save("feed.json", &service.call(0, "receipts"));
    assert_eq!(service.check(0, "claim claim.json --receipts feed.json")["owed"][0]["lost"], true);
}

/// The only worker has its payslip, so cell 0 owes it nothing when it moves to cell 1.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_hears_that_a_cell_which_it_has_left_has_lost_its_receipt() {
    let service = Service::start(2, 1).await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let worker = &service.cluster.fleet.workers()[0].process;
    folder.run(0, &format!("backup {STORES} --out backup"));
    let dir = fs::read_dir(folder.path("workers")).unwrap().next().unwrap().unwrap().path();
    let record = || fs::read_to_string(dir.join(RECORD_FILE)).unwrap_or_default();
    for cell in 0..2 {
        service.prove(cell).await;
        until("its payslip", async || record().matches("payslip").count() > cell as usize).await;
    }

    coordinator.process.kill();
    worker.kill();
    fs::write(dir.join("cell"), "1").unwrap();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    folder.run(0, &format!("restore {STORES} --from backup --replace"));
    coordinator.process.restart().unwrap();
    worker.restart().unwrap();
    until("both runs to be closed", async || record().matches("\"closed\"").count() >= 2).await;
    service.save("feed.json", &service.call(0, "receipts"));
    service.check(0, &format!("earnings --dir {} --claim claim.json", dir.display()));
    let claim = service.check(0, "claim claim.json --receipts feed.json");
    assert_eq!(claim["owed"].as_array().unwrap().len(), 2, "{claim}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_service_looks_for_other_cells_before_it_serves_a_feed_and_only_once() {
    let service = Service::start_with(1, 1, |plan| {
        let file = plan.dir.join("cells.toml");
        fs::write(&file, "").unwrap();
        plan.coordinator_command.push(format!("--cell-stores={}", file.display()));
    })
    .await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    // This store takes connections, and never answers.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("['http://{}']", silent.local_addr().unwrap());
    let table = format!("[1]\netcd = {url}\ns3 = {url}\ns3-access-key = 'a'\ns3-secret-key = 'b'");
    let restart_with = |tables: &str| {
        coordinator.process.kill();
        fs::write(folder.path("cells.toml"), tables).unwrap();
        coordinator.process.restart().unwrap();
    };
    coordinator.process.kill();
    folder.run(0, &format!("restore {STORES}"));

    restart_with(&table);
    until("the leader's refusal", async || {
        let call = reqwest::Client::new().get(format!("{}/v1/receipts", coordinator.api));
        let Ok(answer) = call.bearer_auth(service.token()).send().await else { return false };
        assert_ne!(answer.status(), 200, "one cell's feed has passed for the whole");
        answer.text().await.is_ok_and(|it| it.contains("has yet to find the other cells"))
    })
    .await;

    restart_with("");
    service.prove(0).await;
    restart_with(&table);
    assert_eq!(service.operator.cells().await.unwrap().len(), 1);
    service.prove(0).await;
}
