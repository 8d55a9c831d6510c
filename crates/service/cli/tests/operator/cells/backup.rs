//! `backup`, `restore` and `doctor`.

use std::fs;

use serde_json::Value;

use super::{Service, places};

const STORES: &str = "--dir coordinator-0";

/// The names of the checks that fail.
fn doctor(service: &Service, status: i32) -> Vec<String> {
    let setup = fs::read_dir(service.folder.path("")).unwrap().flatten();
    let setup = setup.map(|it| it.path()).find(|it| it.to_string_lossy().ends_with("srs")).unwrap();
    let options = format!(
        "{STORES} --advertise http://localhost --srs {} --allow-insecure-setup --open-admission \
         --tenants config/tenants.toml --tls-cert config/coordinator.pem --tls-key config/coordinator.key \
         --receipt-key config/receipts.key",
        setup.display()
    );
    let report = service.folder.run(status, &format!("doctor {options}"));
    let checks = report["checks"].as_array().unwrap();
    assert!(checks.iter().any(|it| it["name"] == "cell 2: records"), "{report}");
    checks
        .iter()
        .filter(|it| it["ok"] == false)
        .map(|it| it["name"].as_str().unwrap().into())
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_backup_brings_back_every_cell_or_else_none() {
    let service = Service::start(3, 3).await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let proofs = futures::future::join_all((0..3).map(|cell| service.prove(cell))).await;
    let workers = service.cluster.fleet.workers();
    workers.iter().for_each(|worker| worker.process.kill());
    service.submit(2, 1).await;
    assert_eq!(folder.run(0, &format!("backup {STORES} --out backup"))["cells"], 3);
    workers.iter().for_each(|worker| worker.process.restart().unwrap());
    service.await_receipts(2, 2).await;
    service.prove(1).await;
    service.save("paid.json", &service.call(0, "receipts"));

    coordinator.process.kill();
    workers.iter().for_each(|worker| worker.process.kill());
    fs::remove_dir_all(&coordinator.disk).unwrap();
    let restore = |status| folder.run(status, &format!("restore {STORES} --from backup --replace"));
    let restored =
        |report: &Value| ["0", "1", "2"].map(|cell| report["cells"][cell]["restored"] == true);
    fs::rename(folder.path("backup/cells/1"), folder.path("aside")).unwrap();
    let refused = restore(1);
    assert!(refused["given_up"][0].as_str().unwrap().ends_with("in cell 1"), "{refused}");
    assert_eq!(restored(&refused), [false; 3]);
    fs::rename(folder.path("aside"), folder.path("backup/cells/1")).unwrap();
    assert_eq!(restored(&restore(0)), [true; 3]);

    coordinator.process.restart().unwrap();
    for (tenant, proof) in service.tenants.iter().zip(proofs) {
        assert_eq!(tenant.client.proof(0).await.unwrap().proof, proof);
    }
    assert_eq!(service.call(1, "receipts --resume paid.json")["forked_at"], "1,1,1");
    workers.iter().for_each(|worker| worker.process.restart().unwrap());
    // The run that was live gets a second receipt, and its job a fresh run.
    service.await_receipts(2, 3).await;
    service.prove(0).await;
    // Cell 1 is still behind the market's files, and must not hold up the pay of the others.
    let from = service.call(1, "receipts --resume paid.json")["forked_at"].clone();
    let new = service.call(0, &format!("receipts --from {}", from.as_str().unwrap()));
    assert_eq!(places(&new), [(0, 1), (2, 1), (2, 2)].into());
    service.save("new.json", &new);
    let due = service.check(0, "tally new.json --paid paid.json");
    let mut unpaid = [0, 2].map(|at| new[at]["receipt"]["receipt"]["run"].as_str());
    unpaid.sort();
    let mut listed = Vec::from_iter(due["runs"].as_array().unwrap().iter().map(Value::as_str));
    listed.sort();
    assert_eq!(listed, unpaid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_cell_is_noticed_and_is_restored_while_the_others_serve() {
    let service = Service::start(3, 3).await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let proof = service.prove(2).await;
    assert_eq!(doctor(&service, 0), [""; 0]);
    coordinator.process.kill();
    folder.run(0, &format!("backup {STORES} --out backup"));
    fs::remove_dir_all(coordinator.disk.join("cells/2")).unwrap();
    assert_eq!(doctor(&service, 1), ["cell 2: records"]);
    folder.run(2, &format!("backup {STORES} --out later"));
    assert!(!folder.path("later/records").exists(), "a backup that lacks a cell is not finished");

    coordinator.process.restart().unwrap();
    service.prove(1).await;
    folder.run(0, &format!("restore {STORES} --from backup --cell 2 --replace"));
    assert_eq!(service.tenants[2].client.proof(0).await.unwrap().proof, proof);
    service.prove(2).await;
}

/// Cell 0's records are taken first, so these are what a backup holds if a cell and a tenant come during it.
#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_is_added_during_a_backup_keeps_its_tenant() {
    let mut service = Service::start(1, 2).await;
    service.folder.run(0, &format!("backup {STORES} --out backup"));
    service.operator.add_cells(3).await.unwrap();
    service.add_tenant().await;
    service.add_tenant().await;
    let proof = service.prove(2).await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    folder.run(0, &format!("backup {STORES} --out rest"));
    fs::rename(folder.path("rest/cells"), folder.path("backup/cells")).unwrap();

    coordinator.process.kill();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    folder.run(0, &format!("restore {STORES} --from backup --replace"));
    coordinator.process.restart().unwrap();
    let client = &service.tenants[2].client;
    assert_eq!(client.proof(0).await.unwrap().proof, proof);
    assert_eq!(client.cells().await.unwrap()[0].cell, 2);
    service.prove(2).await;
}
