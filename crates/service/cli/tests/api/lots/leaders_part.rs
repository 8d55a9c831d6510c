//! What the leader must calculate itself, however large or slow that is.

use std::time::Duration;

use serde_json::json;
use shardproof_client::{Input, Slicing};
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState};
use shardproof_verifier::Fr;

use super::Stream;
use crate::bad_input::r1cs;
use crate::imitation::summing;
use crate::inputs::input;
use crate::service::{SMALL, Service, Shape, by, code, eventually};

#[tokio::test]
async fn stated_inputs_take_an_earlier_proof_only_if_they_give_its_statement() {
    let mut stream = Stream::start(vec![Role::Worker]).await;
    let proved = stream.batch();
    stream.prove().await;
    let wrong = (stream.batch().0, proved.1.clone());
    let job = stream.send(&wrong).await;
    assert_eq!(job.failure.as_ref().map(|it| it.code), Some(FailureCode::CalculatorFailed));
    assert_eq!(stream.send(&wrong).await, job);
    assert_eq!(code(stream.service.alice.retry(1).await), ErrorCode::Conflict);
    let job = stream.send(&proved).await;
    assert_eq!((job.state, job.attempts), (JobState::Published, 0));
}

#[tokio::test]
async fn nor_do_wrong_inputs_of_a_circuit_with_no_public_value() {
    let (service, mut file) = (Service::start(SMALL).await, r1cs(100, 0));
    // Its header's count of public outputs.
    file[64] = 0;
    let (alice, file) = (&service.alice, service.file("private.r1cs", &file));
    let id = alice.register(&file, None, |_| {}).await.unwrap().id;
    service.call("alice", &format!("PUT /v1/circuits/{id}/calculator"), summing(100)).await.ok();
    let send = async |batch, first: u64, way| {
        let inputs = Input::parse(input(first).to_string().as_bytes()).unwrap();
        alice.submit_inputs(id, batch, inputs, by(way), || ()).await.unwrap().job
    };
    send(0, 1, Slicing::Coordinator).await;
    assert_eq!(service.settled(0).await.state, JobState::Published);
    for (batch, way) in (1..).zip(Slicing::ALL) {
        let failure = send(batch, 13, way).await.failure;
        assert_eq!(failure.map(|it| it.code), Some(FailureCode::CalculatorFailed));
        assert_eq!(send(batch, 2, way).await.state, JobState::Published);
    }
}

#[tokio::test]
async fn a_long_calculation_keeps_its_upload_holds_up_no_call_and_leaves_nothing_behind() {
    let service = Service::start(Shape { workers: 0, flags: "--upload-expiry 3", ..SMALL }).await;
    let path =
        format!("PUT /v1/batches/0/stated-inputs?circuit={}", service.register_sum("alice").await);
    // Its body takes all the memory that the tenant has for bodies.
    let endless = json!({ "public": ["0"], "inputs": [input(17_000_000)] }).to_string()
        + &" ".repeat(16_000_000);
    let uploads = async || service.alice.open_uploads().await.unwrap().len();
    let meanwhile = async {
        eventually("it has begun", async || uploads().await == 1).await;
        let padded = r#"{"mode": "off"}"#.to_owned() + &" ".repeat(1 << 20);
        service.call("alice", "PUT /v1/spans", padded).await.ok();
        tokio::time::sleep(Duration::from_millis(3500)).await;
        assert_eq!(uploads().await, 1);
    };
    tokio::select! {
        reply = service.call("alice", &path, endless) => panic!("it ended first: {}", reply.text()),
        () = meanwhile => {}
    }
    eventually("its upload is gone", async || uploads().await == 0).await;
}

#[tokio::test]
async fn stated_inputs_need_not_fit_the_leaders_memory_all_at_once() {
    // Half of it holds one calculator, and under 1 MiB of witnesses.
    let flags = "--calculator-memory-mib 258 --slicing-threads 1";
    let service = Service::start(Shape { log_gates: 11, workers: 0, flags, ..SMALL }).await;
    let (alice, file) = (&service.alice, service.file("long.r1cs", &r1cs(1000, 0)));
    let id = alice.register(&file, None, |_| {}).await.unwrap().id;
    service.call("alice", &format!("PUT /v1/circuits/{id}/calculator"), summing(1000)).await.ok();
    let all = json!(vec![json!({ "in": vec![1; 1000] }); 64]).to_string();
    let (inputs, public) = (Input::parse(all.as_bytes()).unwrap(), [Fr::from(1000); 64]);
    let at_once = alice.submit_inputs(id, 0, inputs.clone(), by(Slicing::Coordinator), || ());
    assert_eq!(code(at_once.await), ErrorCode::TooLarge);
    let sent = alice.submit_stated_inputs(id, 0, &inputs, &public, <_>::default()).await;
    assert_eq!(sent.unwrap().job.failure, None);
}
