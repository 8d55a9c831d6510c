//! A batch's slices share a pack, which workers need not wait for.

use std::fs;
use std::path::PathBuf;

use shardproof_client::Slicing;
use shardproof_digest::Digest;
use shardproof_lab::cluster::Role;
use tokio::io::AsyncWriteExt;

use crate::exhaustion::{send, status};
use crate::service::{SMALL, Service, Shape, by, eventually, names, pack};

fn folder(service: &Service, upload: &str) -> PathBuf {
    service.disk("blobs/_uploads").join(upload.rsplit('/').next().unwrap())
}

/// The first copy of each.
fn packs(folder: PathBuf) -> Vec<PathBuf> {
    let files = folder.read_dir().into_iter().flatten().map(|file| file.unwrap().path());
    let is_pack = |file: &PathBuf| {
        let name = file.file_name().unwrap().to_str().unwrap();
        name.strip_prefix("pack-").is_some_and(|it| it.parse::<Digest>().is_ok())
    };
    files.filter(is_pack).collect()
}

#[tokio::test]
async fn a_batch_has_one_pack_from_which_the_next_leader_proves_it() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for (batch, slicing) in [(0, Slicing::Client), (1, Slicing::Coordinator)] {
        let witness = service.witness(batch);
        service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
    }
    let uploads = service.disk("blobs/_uploads").read_dir().unwrap();
    assert_eq!(Vec::from_iter(uploads.map(|it| packs(it.unwrap().path()).len())), [1, 1]);
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    service.proved(1, 1).await;
}

/// A file keeps the upload's folder from being made, so no pack can be stored.
#[tokio::test]
async fn a_chunk_is_answered_while_its_call_goes_on_and_nothing_is_stored() {
    let service = Service::start(SMALL).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    fs::create_dir_all(service.disk("blobs/_uploads")).unwrap();
    fs::write(folder(&service, &upload), "").unwrap();
    let (first, all) = (pack(&slices[..1]).1, pack(&slices).1);
    let head = format!(
        "PUT {upload}/slices HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-length: {}\r\n\r\n",
        service.token("alice"),
        all.len()
    );
    let mut call = send(&service, &[head.as_bytes(), &first].concat()).await;
    let operator = service.impatient("operator");
    let has_answered = async || operator.workers().await.unwrap().iter().any(|it| it.answered > 0);
    eventually("a worker answers", has_answered).await;
    call.write_all(&all[first.len()..]).await.unwrap();
    assert_eq!(status(&mut call).await, "503");
    assert_eq!(service.get("alice", &upload).await.ok()["slices"], names(&[]));

    fs::remove_file(folder(&service, &upload)).unwrap();
    assert_eq!(service.put_slices(&upload, &slices).await.ok(), names(&slices));
    service.submit_slices(&upload, 0, &slices).await.ok();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn a_new_leader_takes_up_whole_packs_of_either_format_and_no_damaged_one() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let folder = folder(&service, &upload);
    service.put_slices(&upload, &slices[4..]).await.ok();
    for file in folder.read_dir().unwrap().map(|file| file.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    }
    service.put_slices(&upload, &slices[2..4]).await.ok();
    let of_format_9 = pack(&slices[..2]).1;
    fs::write(folder.join(format!("pack-{}", Digest::of(&of_format_9))), of_format_9).unwrap();
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.leader().await.unwrap();

    assert_eq!(service.get("alice", &upload).await.ok()["slices"], names(&slices[..4]));
    service.put_slices(&upload, &slices[4..]).await.ok();
    service.submit_slices(&upload, 0, &slices).await.ok();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
}
