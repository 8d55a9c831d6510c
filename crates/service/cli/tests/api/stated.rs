//! Batches that come as inputs and a statement.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use shardproof_circuit::generate::Kind;
use shardproof_client::{Input, Slicing, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_lab::cluster::Role;
use shardproof_lab::operator::await_workers;
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState, JobStatus};
use shardproof_protocol::{Address, FalseLot, Id, Identity, JobName, Lot, Reply};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::{Fr, Proof, parse_public, verify};

use crate::bad_input::r1cs;
use crate::imitation::summing;
use crate::inputs::input;
use crate::service::{SMALL, Service, Shape, by, code, eventually};

const INPUTS: u64 = 8;

/// Alice's batches of sums, each with a statement of its own.
struct Stream {
    service: Service,
    circuit: Digest,
    next: u64,
}

impl Stream {
    async fn start(workers: Vec<Role>) -> Self {
        let (service, count) = (Service::start(Shape { workers: 0, ..SMALL }).await, workers.len());
        service.cluster.fleet.add(workers).unwrap();
        await_workers(&service.cluster.operator().unwrap(), count).await.unwrap();
        Self { circuit: service.register_sum("alice").await, service, next: 0 }
    }

    /// The next batch's inputs, and the sums that they give.
    fn batch(&self) -> (Vec<Value>, Vec<Fr>) {
        let firsts = (0..INPUTS).map(|at| 100 + INPUTS * self.next + at);
        firsts.map(|first| (input(first), Fr::from(first + 99))).unzip()
    }

    async fn send(&self, (inputs, public): &(Vec<Value>, Vec<Fr>)) -> JobStatus {
        let inputs = Input::parse(json!(inputs).to_string().as_bytes()).unwrap();
        let (alice, options) = (&self.service.alice, SubmitOptions::default());
        let sent = alice.submit_stated_inputs(self.circuit, self.next, &inputs, public, options);
        sent.await.unwrap().job
    }

    /// Has the next batch proved at the first attempt.
    async fn prove(&mut self) {
        let (Self { service, circuit, next }, batch) = (&*self, self.batch());
        self.send(&batch).await;
        let job = service.settled(*next).await;
        assert_eq!((job.state, job.attempts), (JobState::Published, 1), "{job:?}");
        let published = service.alice.proof(*next).await.unwrap();
        assert_eq!(parse_public(&published.public).unwrap(), batch.1);
        let key = service.alice.verifying_key(*circuit).await.unwrap();
        verify(&key, &batch.1, &Proof::from_bytes(&key, &published.proof).unwrap()).unwrap();
        assert_eq!(self.send(&batch).await, job);
        self.next += 1;
    }

    async fn convicts(&self) -> BTreeSet<Address> {
        let verdicts = self.service.cluster.operator().unwrap().verdicts(0).await.unwrap();
        verdicts.iter().map(|verdict| verdict.worker).collect()
    }
}

#[tokio::test]
async fn wrong_inputs_fail_the_job_and_convict_nobody() {
    let mut stream = Stream::start(vec![Role::Worker]).await;
    stream.prove().await;
    let (mut inputs, mut public) = stream.batch();
    // The imitation adds only 64 bits, so this witness breaks a gate.
    let unsatisfied =
        (input(1u64 << 63).to_string().replacen(",[1,", &format!(",[{},", 1u64 << 63), 1), 98);
    inputs[7] = serde_json::from_str(&unsatisfied.0).unwrap();
    public[7] = unsatisfied.1.into();
    let (failed, mut wrong) = (FailureCode::CalculatorFailed, (inputs, public));
    // The first batch has all of these. Each later one has one mended.
    let cases = [
        (1, input(13), failed, "input 1: Assert Failed. Error in template Sum_0 line: 7"),
        (2, input(15), failed, "input 2: Not enough memory"),
        (3, input(14), failed, "input 3: the calculator did not end"),
        (4, input(7), failed, "input 4: its public value 0 is 106, not the stated"),
    ];
    cases.iter().for_each(|(at, input, ..)| wrong.0[*at] = input.clone());
    let last = (7, Value::Null, FailureCode::UnsatisfiedWitness, "witness 7 does not satisfy");
    for (at, _, code, reason) in cases.into_iter().chain([last]) {
        let failure = stream.send(&wrong).await.failure.unwrap();
        assert!(failure.code == code && failure.reason.starts_with(reason), "{failure:?}");
        wrong.0[at] = stream.batch().0.remove(at);
    }
    stream.prove().await;
    assert_eq!(stream.convicts().await, [].into());
    assert_eq!(stream.service.alice.open_uploads().await.unwrap(), []);
}

#[tokio::test]
async fn a_failed_job_names_its_first_bad_input_whichever_check_that_fails() {
    let stream = Stream::start(Vec::new()).await;
    let mut batch = stream.batch();
    (batch.0[1], batch.0[3]) = (input(7), input(13));
    let failure = stream.send(&batch).await.failure.unwrap();
    assert!(failure.reason.starts_with("input 1: its public value"), "{failure:?}");
}

#[tokio::test]
async fn the_command_states_its_inputs_and_a_bad_statement_makes_no_job() {
    let Stream { service, circuit, .. } = Stream::start(vec![Role::Worker]).await;
    let send = format!("PUT /v1/batches/0/stated-inputs?circuit={circuit}");
    for (body, why) in [
        (json!([input(1)]), "expected"),
        (json!({ "inputs": [input(1)] }), "public"),
        (json!({ "public": [], "inputs": [input(1)] }), "1 public inputs, not 0"),
        (json!({ "public": ["x"], "inputs": [input(1)] }), "public input"),
        (json!({ "public": ["100"], "inputs": [7] }), "JSON object of signals"),
    ] {
        let reply = service.call("alice", &send, body.to_string()).await;
        assert!(reply.status == 400 && reply.text().contains(why), "{}", reply.text());
    }
    assert_eq!(service.get("alice", "/v1/batches/0").await.status, 404);

    service.file("inputs.json", json!([input(1), input(2)]).to_string().as_bytes());
    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    let submit = |status, public: Value| {
        service.file("public.json", public.to_string().as_bytes());
        let files = "--input inputs.json --public public.json";
        service
            .folder
            .run(status, &format!("submit --circuit {circuit} --batch 0 {files} --wait {at}"))
    };
    let reason = submit(1, json!(["100", "102"]))["failure"]["reason"].take();
    assert!(reason.as_str().unwrap().starts_with("input 1 (inputs.json): its public"), "{reason}");
    submit(0, json!([["100"], ["101"]]));
    assert_eq!(service.alice.proof(0).await.unwrap().public, ["100", "101"]);
}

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

#[tokio::test]
async fn what_was_used_with_lots_still_works() {
    let refuser = Role::Rogue(vec!["--behaviour=honest".into(), "--no-calculators".into()]);
    let mut stream = Stream::start(vec![refuser]).await;
    stream.prove().await;

    let (cut, liar) = (Fixture::generated(Kind::Random, 64, 0, 6), Identity::from_seed([1; 32]));
    let lot = Lot {
        job: JobName { tenant: "alice".into(), batch: 0, run: Id::default() },
        first: 0,
        witnesses: 1,
        calculator: Digest::default(),
        inputs: Digest::default(),
        shards: cut.shards.iter().map(|it| Digest::of(it)).collect(),
        public: cut.public.iter().map(|it| *it + Fr::from(1)).collect(),
    };
    let answer = Lot::answer(&cut.slices);
    let reply = Reply::sign(&liar, Lot::claim(lot.digest(), Digest::of(&answer)), answer);
    let shards = cut.shards.iter().cloned().map(Into::into).collect();
    let (mut bundle, service) = (FalseLot::new(lot, &reply, shards).to_bytes(), stream.service);
    service.file("bundle", &bundle);
    let judged = service.folder.run(0, "evidence verify bundle");
    assert_eq!([&judged["worker"], &judged["step"]], [&json!(liar.address()), &json!(Lot::STEP)]);
    *bundle.last_mut().unwrap() ^= 1;
    service.file("bundle", &bundle);
    assert_eq!(service.folder.run(1, "evidence verify bundle")["valid"], false);
}
