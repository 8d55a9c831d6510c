//! A file that changes on the leader's disk between its arrival and its use.

#[path = "../common/preload.rs"]
mod preload;

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::json;
use shardproof_circuit::Witness;
use shardproof_client::Slicing;
use shardproof_coordinator::keys;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ErrorCode, JobState};
use shardproof_verifier::Fr;

use crate::bad_input::r1cs;
use crate::resuming::start_sending;
use crate::service::{MIXED, SMALL, Service, by, code, eventually};

/// Writes one byte of each spool that has this length.
fn overwrite(service: &Service, length: usize, at: usize, byte: u8) {
    for entry in fs::read_dir(service.disk("spool")).unwrap() {
        let Ok(file) = fs::File::options().write(true).open(entry.unwrap().path()) else {
            continue;
        };
        if file.metadata().unwrap().len() == length as u64 {
            file.write_all_at(&[byte], at as u64).unwrap();
        }
    }
}

#[tokio::test]
async fn a_circuit_that_is_damaged_while_it_waits_for_its_turn_gets_no_keys() {
    let service = Service::start(SMALL).await;
    let folder = &service.folder;
    // The last coefficient is that of the public sum. With 3 for 1 the file is still a circuit,
    // and with another first byte it is none.
    for (batch, terms, is_circuit) in [(0, 3, true), (1, 6, false)] {
        let bytes = r1cs(terms, 0);
        let slow = format!("POST /v1/circuits?chunk_size={}", 1 + batch);
        service.call("alice", &slow, fs::read(folder.path("circuit")).unwrap()).await.ok();
        let id = Digest::of(&bytes);
        let queued = service.call("alice", "POST /v1/circuits", bytes.clone()).await.ok();
        assert_eq!(queued["id"], id.to_string());
        overwrite(&service, bytes.len(), if is_circuit { bytes.len() - 32 } else { 0 }, 3);

        let path = format!("/v1/circuits/{id}?wait_ms=60000");
        let ended = service.get("alice", &path).await;
        assert!(ended.status == 200 || ended.refusal() == "404 not_found", "{}", ended.text());
        assert_only_the_true_sum_is_proved(&service, batch, terms).await;
    }
}

async fn assert_only_the_true_sum_is_proved(service: &Service, batch: u64, terms: u32) {
    let (alice, bytes) = (&service.alice, r1cs(terms, 0));
    let id = Digest::of(&bytes);
    let file = service.file("sum.r1cs", &bytes);
    assert_eq!(alice.register(&file, None, |_| {}).await.unwrap().id, id);
    for (sum, state) in [(terms / 3, JobState::Failed), (terms, JobState::Published)] {
        let values: Vec<_> =
            [sum].into_iter().chain(vec![1; terms as usize]).map(Fr::from).collect();
        let witness = service.file("sum.wtns", &Witness::from_values(&values).to_bytes());
        alice.submit(id, batch, &witness, by(Slicing::Client)).await.unwrap();
        assert_eq!(service.settled(batch).await.state, state, "{terms} ones make {sum}");
    }
}

/// While `$FAULT` exists, each mapping of a .r1cs file has 3 for its last coefficient. Reads are true.
const BAD_MAPPINGS: &str = r#"
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
void *mmap64(void *at, size_t bytes, int rights, int flags, int file, off_t offset) {
    char magic[4];
    if (file < 0 || access(getenv("FAULT"), F_OK) || pread(file, magic, 4, 0) != 4 || memcmp(magic, "r1cs", 4))
        return (void *)syscall(SYS_mmap, at, bytes, rights, flags, file, offset);
    char *copy = (char *)syscall(SYS_mmap, at, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, offset);
    copy[bytes - 32] = 3;
    return copy;
}
"#;

#[tokio::test]
async fn nor_does_one_that_the_disk_gives_wrongly_to_the_conversion_alone() {
    let service = Service::start(SMALL).await;
    let (library, fault) =
        (preload::library(&service.folder, BAD_MAPPINGS), service.file("fault", b""));
    let coordinator = &service.cluster.coordinators[0].process;
    coordinator.kill();
    coordinator
        .restart_once_with(|it| {
            it.env("LD_PRELOAD", &library).env("FAULT", fault.to_string_lossy())
        })
        .unwrap();
    let queued = service.call("alice", "POST /v1/circuits", r1cs(3, 0)).await.ok();
    let path = format!("/v1/circuits/{}?wait_ms=60000", queued["id"].as_str().unwrap());
    let ended = service.get("alice", &path).await;
    fs::remove_file(fault).unwrap();
    assert_only_the_true_sum_is_proved(&service, 0, 3).await;
    assert_eq!(ended.refusal(), "404 not_found", "the fault was not met");
}

#[tokio::test]
async fn a_witness_that_is_wrong_only_while_it_is_sliced_is_asked_for_again() {
    let service = Service::start(MIXED).await;
    let public = [service.public(0), service.public(1)].concat();
    let new = json!({ "batch": 0, "circuit": service.circuit, "witnesses": 2, "public": public });
    let opened = service.call("alice", "POST /v1/uploads", new.to_string()).await.ok();
    let upload = format!("/v1/uploads/{}", opened["upload"]["id"].as_str().unwrap());
    let both = [service.witness_bytes(0), service.witness_bytes(1)].concat();
    let part = async |from: usize, to: usize| {
        service.call("alice", &format!("PUT {upload}/witness?offset={from}"), &both[from..to]).await
    };
    let (first, second) = (both.len() / 4 + 1000, 3 * both.len() / 4);
    let at = first - 20;
    part(0, first).await.ok();
    overwrite(&service, both.len(), at, both[at] ^ 1);
    part(first, second).await.ok();
    overwrite(&service, both.len(), at, both[at]);
    let reply = part(second, both.len()).await;
    assert_eq!(reply.status, 503, "{}", reply.text());

    let files = [service.witness(0), service.witness(1)];
    service.alice.submit_all(service.circuit, 0, &files, by(Slicing::Coordinator)).await.unwrap();
    assert_eq!(service.settled(0).await.state, JobState::Published);
}

#[tokio::test]
async fn a_witness_that_is_damaged_before_it_is_sliced_is_asked_for_again() {
    let service = Service::start(MIXED).await;
    // In the header, in a public input, and in the last value that has arrived.
    for batch in 0..3 {
        let (upload, witness) = (service.open(batch, batch).await, service.witness_bytes(batch));
        let sent = witness.len() / 2;
        let at = [0, Witness::file_bytes(1) as usize, sent - 20][batch as usize];
        let _hanging = start_sending(&service, &upload, &witness, sent).await;
        overwrite(&service, witness.len(), at, witness[at] ^ 1);

        let rest = format!("PUT {upload}/witness?offset={sent}");
        let reply = service.call("alice", &rest, &witness[sent..]).await;
        assert_eq!(reply.status, 503, "{}", reply.text());
        // Its slices may be wrong, so nothing can go on with it.
        assert_eq!(service.get("alice", &upload).await.refusal(), "404 not_found");
        assert_eq!(code(service.alice.status(batch).await), ErrorCode::NotFound);
        let file = service.witness(batch);
        service
            .alice
            .submit(service.circuit, batch, &file, by(Slicing::Coordinator))
            .await
            .unwrap();
        service.proved(batch, batch).await;
    }
}

#[tokio::test]
async fn a_witness_whose_spool_is_cut_short_is_asked_for_again() {
    let service = Service::start(SMALL).await;
    let (upload, witness) = (service.open(0, 0).await, service.witness_bytes(0));
    let part = async |from: usize, to: usize| {
        service
            .call("alice", &format!("PUT {upload}/witness?offset={from}"), &witness[from..to])
            .await
    };
    // Without its first shard the file is taken in and mapped, but not sliced.
    let shard = service.blob(&keys::key(service.cut_key().await.chunks[0].shard));
    let sound = fs::read(&shard).unwrap();
    fs::write(&shard, "damaged").unwrap();
    eventually("all of it has arrived", async || {
        assert_eq!(part(0, witness.len()).await.refusal(), "503 unavailable");
        service.get("alice", &upload).await.ok()["offset"] == witness.len()
    })
    .await;
    fs::write(&shard, sound).unwrap();
    for entry in fs::read_dir(service.disk("spool")).unwrap() {
        fs::File::create(entry.unwrap().path()).unwrap();
    }
    assert_eq!(part(witness.len(), witness.len()).await.refusal(), "503 unavailable");
    assert_eq!(service.get("alice", &upload).await.refusal(), "404 not_found");
    assert_eq!(code(service.alice.status(0).await), ErrorCode::NotFound);
    service
        .alice
        .submit(service.circuit, 0, &service.witness(0), by(Slicing::Coordinator))
        .await
        .unwrap();
    service.proved(0, 0).await;
}
