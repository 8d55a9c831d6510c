//! `restore --from` something that is not the latest backup of this service.

use std::fs;

use super::Service;

const STORES: &str = "--dir coordinator-0";

/// It is stopped, and each cell has a proof.
async fn backed_up() -> (Service, [Vec<u8>; 2]) {
    let service = Service::start(2, 2).await;
    let proofs = [service.prove(0).await, service.prove(1).await];
    service.folder.run(0, &format!("backup {STORES} --out backup"));
    service.cluster.coordinators[0].process.kill();
    (service, proofs)
}

#[tokio::test(flavor = "multi_thread")]
async fn another_services_backup_is_refused_and_leaves_the_stores_fit_for_the_right_one() {
    let ((service, proofs), (other, _)) = tokio::join!(backed_up(), backed_up());
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    let restore = format!("restore {STORES} --replace --accept-loss --from");
    let wrong = format!("{restore} {}", other.folder.path("backup").display());
    fs::remove_dir_all(coordinator.disk.join("cells")).unwrap();
    folder.run(2, &format!("{wrong} --cell 1"));

    fs::remove_dir_all(coordinator.disk.join("blobs")).unwrap();
    for file in ["metadata.redb", "metadata.copy.redb"] {
        fs::remove_file(coordinator.disk.join(file)).unwrap();
    }
    folder.run(2, &wrong);

    folder.run(0, &format!("{restore} backup"));
    coordinator.process.restart().unwrap();
    for (tenant, proof) in service.tenants.iter().zip(proofs) {
        assert_eq!(tenant.client.proof(0).await.unwrap().proof, proof);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_without_the_cell_restores_none_of_its_lost_blobs_and_says_so() {
    let (service, proofs) = backed_up().await;
    let (coordinator, folder) = (&service.cluster.coordinators[0], &service.folder);
    fs::remove_dir_all(coordinator.disk.join("cells/1/blobs/keys")).unwrap();
    let restore = format!("restore {STORES} --cell 1 --from");
    folder.run(2, &format!("{restore} backup/cells/1"));
    folder.run(2, &format!("{restore} backup/cells"));

    fs::rename(folder.path("backup/cells/1"), folder.path("aside")).unwrap();
    let lacking = &folder.run(1, &format!("{restore} backup"))["lacking"];
    assert!(lacking[0].as_str().unwrap().starts_with("cells/1/keys/"), "{lacking}");

    fs::rename(folder.path("aside"), folder.path("backup/cells/1")).unwrap();
    folder.run(0, &format!("{restore} backup"));
    coordinator.process.restart().unwrap();
    assert_eq!(service.tenants[1].client.proof(0).await.unwrap().proof, proofs[1]);
}
