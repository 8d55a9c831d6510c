//! A circuit that an earlier version registered keeps its id and its verifying key.

use std::fs;

use shardproof_circuit::R1csLayout;
use shardproof_client::Client;
use shardproof_coordinator::keys;
use shardproof_digest::Digest;

use super::{Reopened, launch, of_commits, read_json, reopen, unpacked};
use crate::common::Folder;
use crate::rig::until;

of_commits!([
    a_tenant_that_came_second_to_a_file_keeps_its_ids,
    damage_to_its_keys_costs_no_proof_and_no_verifying_key,
    a_file_keeps_its_layout_and_its_verifying_key
] for format_6: "5b42e6e", format_7: "80150ee", format_8: "dd873cc", format_9: "507f417b");

async fn a_tenant_that_came_second_to_a_file_keeps_its_ids(folder: Folder) {
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    let service = Reopened { cluster: &reopen(&folder).await, folder: &folder };
    let cuts = read_json(&folder, "cuts.json");
    assert_eq!(cuts.as_object().unwrap().len(), 2);
    for (size, id) in cuts.as_object().unwrap() {
        let url = format!("{}/v1/circuits?scheme=pst&chunk_size={size}", service.cluster.urls()[0]);
        let call = reqwest::Client::new().post(url).bearer_auth(service.token("bob"));
        let reply = call.body(fs::read(folder.path("circuit")).unwrap()).send().await.unwrap();
        assert_eq!(reply.json::<serde_json::Value>().await.unwrap()["id"], *id);
    }
}

/// The earlier version may have cut the circuit otherwise, so that nothing can make its keys again.
async fn damage_to_its_keys_costs_no_proof_and_no_verifying_key(folder: Folder) {
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    let service = Reopened { cluster: &reopen(&folder).await, folder: &folder };
    let alice = Client::new(service.cluster.tenant("alice").unwrap()).unwrap();
    let proof = alice.proof(0).await.unwrap();
    let key = alice.verifying_key(proof.circuit).await.unwrap();
    let (coordinator, blobs) =
        (&service.cluster.coordinators[0], folder.path("coordinator-0/blobs"));
    let cut = service.run("alice", 0, "circuits")[0]["cut_key"].take();
    let cut: Digest = cut.as_str().unwrap().parse().unwrap();
    let copy = blobs.join(keys::cut_key_copy(cut));
    until("the cut key's copy", async || copy.exists()).await;

    coordinator.process.kill();
    let all = fs::read_dir(copy.parent().unwrap()).unwrap().map(|it| it.unwrap().path());
    let is_copy = |path: &std::path::PathBuf| path.extension().is_some();
    all.filter(|it| !is_copy(it)).for_each(|blob| fs::write(blob, "damaged").unwrap());
    coordinator.process.restart().unwrap();
    assert!(alice.proof(0).await.unwrap().proof == proof.proof);

    let flags = "register --circuit circuit --scheme pst --key again --chunk-size";
    let file = folder.path("circuit");
    let size = match alice.register(&file, Some(64), |_| {}).await {
        Err(refusal) if refusal.to_string().contains("another chunk size") => 128,
        _ => 64,
    };
    service.run("alice", 0, &format!("{flags} {size}"));
    assert!(fs::read(folder.path("again")).unwrap() == key.to_bytes());
}

async fn a_file_keeps_its_layout_and_its_verifying_key(folder: Folder) {
    fs::rename(folder.path("registered"), folder.path("coordinator-0")).unwrap();
    folder.run(0, "setup --gates 2^16 --scheme pst --insecure-seed 1 --out large");
    let cluster = launch(&folder, &["large"]).await;
    let [alice, bob] = ["alice", "bob"].map(|it| Client::new(cluster.tenant(it).unwrap()).unwrap());
    let (then, file) = (read_json(&folder, "registered.json"), folder.path("powers.r1cs"));
    let key = async |client: &Client, size| {
        let id = client.register(&file, size, |_| {}).await.unwrap().id;
        (id, client.verifying_key(id).await.unwrap())
    };
    let (id, first) = key(&alice, None).await;
    assert!(id.to_string() == then["id"] && hex::encode(first.to_bytes()) == then["key"]);
    let (recut, same) = key(&alice, Some(1 << 11)).await;
    assert!(recut != id && same == first);

    // Another tenant gets the cheaper layout for the same id.
    let (bobs, cheaper) = key(&bob, None).await;
    assert_eq!((bobs, R1csLayout::of(&cheaper.relation).unwrap()), (id, R1csLayout::Quintic));
}
