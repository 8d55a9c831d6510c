//! Uploads that break, and leaders that change under them.

use serde_json::json;
use shardproof_client::Slicing;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::service::{MIXED, Service, Shape, by, eventually, names, pack};

/// Announces the whole witness, sends `sent` bytes of it, and leaves the connection hanging.
pub async fn start_sending(
    service: &Service,
    upload: &str,
    witness: &[u8],
    sent: usize,
) -> TcpStream {
    let leader = service.alice.leader().await.unwrap();
    let mut socket = TcpStream::connect(leader.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "PUT {upload}/witness?offset=0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n",
        service.token("alice"),
        witness.len()
    );
    socket.write_all(&[head.as_bytes(), &witness[..sent]].concat()).await.unwrap();
    eventually("the bytes arrive", async || {
        service.get("alice", upload).await.ok()["offset"] == sent
    })
    .await;
    socket
}

#[tokio::test]
async fn a_plain_upload_is_proved_as_it_arrives_and_resumes_by_offset() {
    let service = Service::start(MIXED).await;
    let (upload, witness) = (service.open(0, 0).await, service.witness_bytes(0));
    let half = witness.len() / 2 + 1001;
    let _hanging = start_sending(&service, &upload, &witness, half).await;
    let slices = service.slices(&service.witness(0)).await;
    let stored = async || service.get("alice", &upload).await.ok()["slices"] == names(&slices[..2]);
    eventually("the first half is sliced", stored).await;
    let operator = service.impatient("operator");
    eventually("a chunk is started", async || operator.overview().await.unwrap().requests > 0)
        .await;

    let append = async |from: usize, to: usize| {
        service
            .call("alice", &format!("PUT {upload}/witness?offset={from}"), &witness[from..to])
            .await
            .ok()
    };
    assert_eq!(append(half + 1, half + 9).await["upload"]["offset"], half, "a gap");
    assert_eq!(append(half - 7, half + 9).await["upload"]["offset"], half + 9, "an overlap");
    assert_eq!(append(half + 9, witness.len()).await["job"]["batch"], 0);
    service.proved(0, 0).await;
}

#[tokio::test]
async fn a_call_that_a_stale_one_overtakes_may_be_repeated() {
    let service = Service::start(Shape { workers: 0, ..MIXED }).await;
    let (upload, witness) = (service.open(0, 0).await, service.witness_bytes(0));
    let mut sound = start_sending(&service, &upload, &witness, 1000).await;
    let _stale = start_sending(&service, &upload, &witness, 2000).await;
    assert_eq!(crate::exhaustion::status(&mut sound).await, "503");
}

#[tokio::test]
async fn a_plain_upload_may_come_in_crumbs() {
    let service = Service::start(MIXED).await;
    let (upload, witness) = (service.open(0, 0).await, service.witness_bytes(0));
    let ends = [0, 0, 1, 75, 76, 171, 172, 70_001, witness.len() - 1, witness.len()];
    for part in ends.windows(2) {
        let request = format!("PUT {upload}/witness?offset={}", part[0]);
        let answer = service.call("alice", &request, &witness[part[0]..part[1]]).await.ok();
        assert_eq!(answer.get("job").is_some(), part[1] == witness.len());
    }
    service.proved(0, 0).await;
}

#[tokio::test]
async fn uploads_outlive_their_leader() {
    let service = Service::start(Shape { coordinators: 3, ..MIXED }).await;
    let (sliced, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    // Before any write, since no URL is granted after a slow one.
    let (named, blob) = pack(&slices[2..3]);
    let grant = service.call("alice", &format!("POST {sliced}/grants"), named).await.ok();
    service.put_slices(&sliced, &slices[..2]).await.ok();
    let direct = reqwest::Client::new().put(grant["url"].as_str().unwrap()).body(blob);
    direct.send().await.unwrap().error_for_status().unwrap();
    let (plain, witness) = (service.open(1, 1).await, service.witness_bytes(1));
    let _hanging = start_sending(&service, &plain, &witness, witness.len() / 2 + 1001).await;
    let stored = async |upload| service.get("alice", upload).await.ok()["slices"].clone();
    eventually("two slices", async || stored(&plain).await.as_array().unwrap().len() == 2).await;
    let before = stored(&plain).await;

    let fallen = service.cluster.leader().await.unwrap();
    fallen.process.kill();
    assert_eq!(stored(&sliced).await, names(&slices[..3]));
    service.put_slices(&sliced, &slices[3..]).await.ok();
    service.submit_slices(&sliced, 0, &slices).await.ok();
    let status = service.get("alice", &plain).await.ok();
    assert_eq!((&status["offset"], &status["slices"]), (&json!(0), &before));
    service.call("alice", &format!("PUT {plain}/witness?offset=0"), witness).await.ok();
    for batch in 0..2 {
        service.proved(batch, batch).await;
    }

    // The client presumes that the frozen one still leads, and has to notice by itself.
    fallen.process.restart().unwrap();
    for (batch, slicing) in (2..).zip(Slicing::ALL) {
        let frozen = service.cluster.leader().await.unwrap();
        service.alice.status(0).await.unwrap();
        frozen.process.freeze();
        service
            .alice
            .submit(service.circuit, batch, &service.witness(batch), by(slicing))
            .await
            .unwrap();
        frozen.process.thaw();
        service.proved(batch, batch).await;
    }
}
