//! What is said of an upload stays true, and nothing keeps its tenant's next call out.

mod leftovers;
mod packs;
mod searches;

use serde_json::json;
use shardproof_client::Slicing;
use shardproof_lab::cluster::Cut;
use shardproof_protocol::api::{ErrorCode, JobState};
use tokio::io::AsyncWriteExt;

use crate::exhaustion::{send, status};
use crate::service::{SMALL, Service, Shape, by, code, eventually, names, pack};

#[tokio::test]
async fn no_number_of_rivals_pushes_out_a_slice_that_was_answered_for() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (slices, mut uploads) = (service.slices(&service.witness(0)).await, Vec::new());
    for _ in 0..20 {
        uploads.push(service.open(0, 0).await);
        service.put_slices(uploads.last().unwrap(), &slices[..1]).await.ok();
        for _ in 0..4 {
            service.open(0, 0).await;
        }
    }
    for upload in &uploads {
        assert_eq!(service.get("alice", upload).await.ok()["slices"], names(&slices[..1]));
    }
    let witness = service.witness(0);
    service.alice.submit(service.circuit, 0, &witness, by(Slicing::Client)).await.unwrap();
}

#[tokio::test]
async fn an_upload_owes_nothing_to_those_that_broke_off_before_it() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (own, other) = (service.witness(0), service.slices(&service.witness(1)).await);
    // Of another statement, and then of this one with other slices and a short deadline.
    for (batch, statement) in [(0, 1), (1, 0)] {
        let public = service.public(statement);
        let new = json!({ "batch": batch, "circuit": service.circuit, "public": public, "deadline_s": 1 });
        for _ in 0..12 {
            let opened = service.call("alice", "POST /v1/uploads", new.to_string()).await.ok();
            let upload = format!("/v1/uploads/{}", opened["upload"]["id"].as_str().unwrap());
            service.put_slices(&upload, &other[..1]).await.ok();
        }
    }
    for batch in 0..2 {
        let job = service.alice.submit(service.circuit, batch, &own, by(Slicing::Client)).await;
        assert!(job.as_ref().is_ok_and(|job| job.deadline > job.acknowledged_at + 1000), "{job:?}");
    }
}

#[tokio::test]
async fn a_refused_submission_stores_nothing() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    service.put_slices(&upload, &slices).await.ok();
    let folder = service.disk("blobs/_uploads").join(upload.rsplit('/').next().unwrap());
    let before = folder.read_dir().unwrap().count();
    let body = json!({ "public": vec!["1"; 10_000], "witness": { "slices": names(&slices) } });
    let refused = service.call("alice", &format!("POST {upload}/submit"), body.to_string()).await;
    assert_eq!(refused.refusal(), "400 bad_request");
    assert_eq!(folder.read_dir().unwrap().count(), before);
}

#[tokio::test]
async fn a_new_leader_prefers_what_was_answered_for_to_whatever_a_url_has_stored() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    service.put_slices(&upload, &slices).await.ok();
    let folder = service.disk("blobs/_uploads").join(upload.rsplit('/').next().unwrap());
    for other in service.slices(&service.witness(1)).await {
        let (blob, inbox) = (pack(&[other]).1, folder.join("inbox-0"));
        std::fs::create_dir_all(&inbox).unwrap();
        let name = format!("pack-{}", shardproof_digest::Digest::of(&blob));
        std::fs::write(inbox.join(name), blob).unwrap();
    }
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.leader().await.unwrap();
    assert_eq!(service.get("alice", &upload).await.ok()["slices"], names(&slices));
}

/// The file stands for what the URL of another token has stored, which may have been revoked since.
#[tokio::test]
async fn what_another_tokens_url_has_stored_takes_no_empty_slot() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let mut others = service.slices(&service.witness(1)).await;
    others.retain(|other| !slices.contains(other));
    let folder = service.disk("blobs/_uploads").join(upload.rsplit('/').next().unwrap());
    let (blob, inbox) = (pack(&others[..1]).1, folder.join("inbox-0"));
    std::fs::create_dir_all(&inbox).unwrap();
    let name = format!("pack-{}", shardproof_digest::Digest::of(&blob));
    std::fs::write(inbox.join(name), blob).unwrap();
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.leader().await.unwrap();

    service.get("alice", &upload).await.ok();
    let answer = service.put_slices(&upload, &slices).await;
    answer.ok();
    service.submit_slices(&upload, 0, &slices).await.ok();
}

#[tokio::test]
async fn a_submission_takes_the_packs_that_it_names_from_granted_urls_and_no_others() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let folder = service.disk("blobs/_uploads").join(upload.rsplit('/').next().unwrap());
    for (inbox, statement) in [("inbox-0", 1), ("inbox-1", 0)] {
        let blob = pack(&service.slices(&service.witness(statement)).await).1;
        std::fs::create_dir_all(folder.join(inbox)).unwrap();
        let name = format!("pack-{}", shardproof_digest::Digest::of(&blob));
        std::fs::write(folder.join(inbox).join(name), blob).unwrap();
    }
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.leader().await.unwrap();
    service.submit_slices(&upload, 0, &slices).await.ok();
    service.cluster.fleet.add(vec![shardproof_lab::cluster::Role::Worker]).unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn files_that_are_part_way_in_do_not_keep_the_first_batch_out() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for batch in 1..=16 {
        let (upload, witness) = (service.open(batch, batch).await, service.witness_bytes(batch));
        service
            .call("alice", &format!("PUT {upload}/witness?offset=0"), &witness[..200])
            .await
            .ok();
    }
    let whole = |batch| format!("PUT /v1/batches/{batch}/witness?circuit={}", service.circuit);
    let later = service.call("alice", &whole(17), service.witness_bytes(17)).await;
    assert_eq!(later.refusal(), "429 queue_full");
    service.call("alice", &whole(0), service.witness_bytes(0)).await.ok();
}

#[tokio::test]
async fn a_body_of_unknown_length_is_answered_by_a_new_leader() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    service.put_slices(&upload, &slices).await.ok();
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.leader().await.unwrap();

    // It takes the tenant's whole allowance, and the leader must then read the packs back.
    let body = json!({ "public": service.public(0), "witness": { "slices": names(&slices) } });
    let (body, token) = (body.to_string(), service.token("alice"));
    let head = format!("authorization: Bearer {token}\r\ntransfer-encoding: chunked");
    let mut call =
        send(&service, format!("POST {upload}/submit HTTP/1.1\r\n{head}\r\n\r\n").as_bytes()).await;
    call.write_all(format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).as_bytes()).await.unwrap();
    let answer = tokio::time::timeout(std::time::Duration::from_secs(120), status(&mut call));
    assert_eq!(answer.await.unwrap(), "200");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_leader_tells_of_an_upload_and_it_knows_what_others_stored() {
    let service =
        Service::start(Shape { coordinators: 2, cuttable: true, workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let put = async |chunk: usize| {
        let stored =
            async || service.put_slices(&upload, &slices[chunk..=chunk]).await.status == 200;
        eventually("it is stored", stored).await
    };
    for chunk in 0..2 {
        put(chunk).await;
        let leader = service.cluster.leader().await.unwrap();
        leader.to_etcd.iter().for_each(|link| link.cut(Cut::Both));
        let asked = reqwest::Client::new().get(format!("{}{upload}", leader.api));
        let answer = asked.bearer_auth(service.token("alice")).send().await.unwrap();
        assert_eq!(answer.status(), 503, "it cannot know that it still leads");
        let is_over = async || service.cluster.leader().await.unwrap().api != leader.api;
        eventually("the other leads", is_over).await;
        leader.to_etcd.iter().for_each(|link| link.cut(Cut::Nothing));
    }
    let mut listed = None;
    eventually("it is listed", async || {
        let answer = service.get("alice", &upload).await;
        listed = (answer.status == 200).then(|| answer.ok());
        listed.is_some()
    })
    .await;
    assert_eq!(listed.unwrap()["slices"], names(&slices[..2]));
}

#[tokio::test]
async fn a_skip_or_a_retry_can_be_repeated_once_its_batch_is_archived() {
    let service = Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    service.alice.skip(0).await.unwrap();
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
    service.alice.skip(2).await.unwrap();
    let is_archived = async || {
        service.call("alice", "POST /v1/batches/1/skip", "").await.text().contains("archived")
    };
    eventually("the first two are archived", is_archived).await;
    assert_eq!(service.alice.skip(0).await.unwrap().state, JobState::Skipped);
    assert_eq!(code(service.alice.skip(1).await), ErrorCode::Conflict);
    assert_eq!(service.alice.retry(1).await.unwrap().state, JobState::Published);
    assert_eq!(code(service.alice.retry(0).await), ErrorCode::Conflict);
}

const HELD: u64 = 1 + 1024 + 64;

/// The first [`HELD`] batches are skipped, and a file keeps them out of the archive.
async fn at_the_archives_limit() -> (Service, std::path::PathBuf) {
    let service = Service::start(Shape { workers: 0, flags: "--recent-batches 1", ..SMALL }).await;
    let in_the_way = service.blob("archive/job");
    std::fs::create_dir_all(service.blob("archive"))
        .and_then(|()| std::fs::write(&in_the_way, ""))
        .unwrap();
    for batches in Vec::from_iter(0..HELD).chunks(64) {
        futures::future::try_join_all(batches.iter().map(|&it| service.alice.skip(it)))
            .await
            .unwrap();
    }
    (service, in_the_way)
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn the_first_unpublished_batch_can_be_skipped_though_the_archive_takes_nothing() {
    let (service, _) = at_the_archives_limit().await;
    let skip = service.call("alice", &format!("POST /v1/batches/{HELD}/skip"), "").await;
    assert_ne!(skip.status, 503, "known issue: the skip is refused");
    skip.ok();
}

#[tokio::test]
async fn a_skip_of_the_first_unpublished_batch_waits_for_an_archive_that_lags() {
    let (service, in_the_way) = at_the_archives_limit().await;
    let skip =
        async |batch| service.call("alice", &format!("POST /v1/batches/{batch}/skip"), "").await;
    assert_eq!(skip(HELD + 1).await.refusal(), "429 queue_full");
    assert_eq!(skip(HELD).await.refusal(), "503 unavailable");
    assert_eq!(code(service.alice.status(HELD).await), ErrorCode::NotFound);
    std::fs::remove_file(in_the_way).unwrap();
    eventually("it is skipped", async || {
        let status = skip(HELD).await.status;
        assert_ne!(status, 429);
        status == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_granted_url_takes_only_its_pack() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let grant = async |named: String| {
        service.call("alice", &format!("POST {upload}/grants"), named).await.ok()["url"].take()
    };
    let (named, blob) = pack(&slices[..1]);
    let url = grant(named.clone()).await;
    let put = async |body: Vec<u8>| {
        reqwest::Client::new().put(url.as_str().unwrap()).body(body).send().await.unwrap().status()
    };
    assert!(put(blob.repeat(2)).await.is_client_error());
    let mut flipped = blob.clone();
    *flipped.last_mut().unwrap() ^= 1;
    assert!(put(flipped).await.is_success());
    let stored = service.call("alice", &format!("POST {upload}/stored"), named.clone()).await;
    assert_ne!(stored.status, 200, "a damaged pack is answered for");
    assert!(put(blob).await.is_success());
    assert!(grant(named).await.is_string());
    for others in [slices[..2].to_vec(), vec![slices[1].clone(); 2]] {
        assert!(grant(pack(&others).0).await.is_null());
    }
}

#[tokio::test]
async fn a_tenant_lists_and_deletes_its_own_open_uploads() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (first, second) = (service.open(0, 0).await, service.open(1, 1).await);
    service.put_slices(&first, &service.slices(&service.witness(0)).await).await.ok();
    assert_eq!(service.call("bob", &format!("DELETE {first}"), "").await.text(), "[]");
    let open = service.alice.open_uploads().await.unwrap();
    assert_eq!(Vec::from_iter(open.iter().map(|upload| upload.batch)), [1, 0]);

    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    for _repeat in 0..2 {
        let left = service.folder.run(0, &format!("uploads --delete {} {at}", open[1].id));
        assert_eq!(left.as_array().unwrap().len(), 1);
    }
    assert_eq!(service.get("alice", &first).await.status, 404);
    service.get("alice", &second).await.ok();
}

#[tokio::test]
async fn a_witness_whose_values_come_before_its_header_is_told_so() {
    let service = Service::start(SMALL).await;
    let file = service.witness_bytes(0);
    let call = format!("PUT /v1/batches/0/witness?circuit={}", service.circuit);
    let reply =
        service.call("alice", &call, [&file[..12], &file[64..], &file[12..64]].concat()).await;
    assert!(reply.text().contains("must be its header"), "{}", reply.text());
}
