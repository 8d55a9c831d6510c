//! Batches whose witnesses workers calculate.

mod leaders_part;

use std::collections::BTreeSet;

use serde_json::{Value, json};
use shardproof_client::{Input, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_lab::cluster::Role;
use shardproof_lab::operator::await_workers;
use shardproof_protocol::api::{Credit, FailureCode, JobState, JobStatus, Receipt};
use shardproof_protocol::{Address, Lot};
use shardproof_verifier::{Fr, Proof, parse_public, verify};
use shardproof_worker::{Entry, RECORD_FILE, read_record};

use crate::inputs::input;
use crate::mending::rogue;
use crate::service::{SMALL, Service, Shape, eventually};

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

    /// Has the next batch proved at the first attempt. Returns the workers who are paid for lots of it.
    async fn prove(&mut self) -> BTreeSet<Address> {
        paid_for_lots(&self.receipt_of(self.batch()).await)
    }

    async fn receipt_of(&mut self, batch: (Vec<Value>, Vec<Fr>)) -> Receipt {
        let Self { service, circuit, next } = &*self;
        self.send(&batch).await;
        let job = service.settled(*next).await;
        assert_eq!((job.state, job.attempts), (JobState::Published, 1), "{job:?}");
        let published = service.alice.proof(*next).await.unwrap();
        assert_eq!(parse_public(&published.public).unwrap(), batch.1);
        let key = service.alice.verifying_key(*circuit).await.unwrap();
        verify(&key, &batch.1, &Proof::from_bytes(&key, &published.proof).unwrap()).unwrap();
        assert_eq!(self.send(&batch).await, job);

        let receipt = self.await_receipt(|it| it.batch == *next && it.proved).await;
        self.next += 1;
        receipt
    }

    async fn await_receipt(&self, is_it: impl Fn(&Receipt) -> bool) -> Receipt {
        let (operator, mut found) = (self.service.cluster.operator().unwrap(), None);
        eventually("the receipt", async || {
            let feed = operator.receipts(self.next).await.unwrap();
            found = feed.into_iter().map(|it| it.receipt.receipt).find(&is_it);
            found.is_some()
        })
        .await;
        found.unwrap()
    }

    async fn convicts(&self) -> BTreeSet<Address> {
        let verdicts = self.service.cluster.operator().unwrap().verdicts(0).await.unwrap();
        verdicts.iter().map(|verdict| verdict.worker).collect()
    }

    fn worker(&self, number: usize) -> Address {
        self.service.cluster.fleet.workers()[number].address
    }
}

fn paid_for_lots(receipt: &Receipt) -> BTreeSet<Address> {
    let Some(step) = receipt.steps.iter().position(|it| it == Lot::STEP) else { return [].into() };
    assert!(receipt.proved && receipt.costs[step] > 0);
    let lines = receipt.workers.iter().flat_map(|it| it.lines.iter().map(|line| (it.worker, line)));
    let paid = lines.filter(|(_, it)| it.barrier == step as u32 && it.credit == Credit::Used);
    paid.map(|(worker, _)| worker).collect()
}

#[tokio::test]
async fn workers_are_paid_for_true_lots_and_convicted_for_false_ones() {
    let refuser =
        Role::Rogue(["--behaviour=false-lot", "--no-calculators"].map(String::from).into());
    let fleet =
        [vec![Role::Worker], rogue("false-lot"), rogue("stale-lot"), vec![refuser]].concat();
    let mut stream = Stream::start(fleet).await;
    let (liars, mut paid) = ([stream.worker(1), stream.worker(2)], BTreeSet::new());
    eventually("two verdicts and a paid lot", async || {
        paid.extend(stream.prove().await);
        paid.contains(&stream.worker(0)) && stream.convicts().await.len() >= 2
    })
    .await;
    assert_eq!(stream.convicts().await, liars.into());
    assert!(!paid.contains(&liars[0]));

    let Stream { service, .. } = &stream;
    let operator = service.cluster.operator().unwrap();
    for verdict in operator.verdicts(0).await.unwrap() {
        let mut bundle = operator.evidence(verdict.evidence).await.unwrap().to_vec();
        service.file("bundle", &bundle);
        let judged = service.folder.run(0, "evidence verify bundle");
        assert_eq!(judged["worker"], json!(verdict.worker));
        assert_eq!([&judged["step"], &json!(verdict.step)], [Lot::STEP; 2]);
        *bundle.last_mut().unwrap() ^= 1;
        service.file("bundle", &bundle);
        assert_eq!(service.folder.run(1, "evidence verify bundle")["valid"], false);
    }
}

#[tokio::test]
async fn a_worker_that_sits_on_lots_costs_only_time_and_a_new_leader_uses_the_fleet_again() {
    let mut stream = Stream::start([vec![Role::Worker], rogue("sit-on-lots")].concat()).await;
    let honest = [stream.worker(0)].into();
    for _ in 0..2 {
        eventually("a paid lot", async || stream.prove().await == honest).await;
        stream.service.cluster.coordinators[0].process.restart().unwrap();
    }
    assert_eq!(stream.convicts().await, [].into());
}

#[tokio::test]
async fn wrong_inputs_fail_the_job_in_the_leaders_words_and_convict_nobody() {
    let mut stream = Stream::start(vec![Role::Worker; 4]).await;
    eventually("a paid lot", async || !stream.prove().await.is_empty()).await;
    let (mut inputs, mut public) = stream.batch();
    // The imitation adds only 64 bits, so this witness breaks a gate.
    let unsatisfied =
        (input(1u64 << 63).to_string().replacen(",[1,", &format!(",[{},", 1u64 << 63), 1), 98);
    inputs[7] = serde_json::from_str(&unsatisfied.0).unwrap();
    public[7] = unsatisfied.1.into();
    let (failed, mut wrong) = (FailureCode::CalculatorFailed, (inputs, public));
    // The first batch has all of these, and goes to workers. Each later one has one mended.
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
async fn lots_are_paid_by_the_time_of_their_own_batch_and_not_of_a_quick_one_before_it() {
    let mut stream = Stream::start(vec![Role::Worker]).await;
    eventually("a paid lot of a slow batch", async || {
        if stream.prove().await.is_empty() {
            return false;
        }
        let (mut slow, second) = (input(16_000_000), stream.next);
        slow["in"][1][0] = second.into();
        let batch = (0..INPUTS).map(|_| (slow.clone(), Fr::from(16_000_098 + second))).unzip();
        let receipt = stream.receipt_of(batch).await;
        let step = receipt.steps.iter().position(|it| it == Lot::STEP);
        step.inspect(|&it| assert!(receipt.costs[it] > 2000, "{} µs", receipt.costs[it])).is_some()
    })
    .await;
}

/// Only the first input is true, so it is a lot unless it is the one that is drawn.
#[tokio::test]
async fn so_they_are_if_the_input_that_is_drawn_has_a_wrong_statement() {
    let mut stream = Stream::start(vec![Role::Worker]).await;
    let operator = stream.service.cluster.operator().unwrap();
    eventually("a paid lot of a failed batch", async || {
        // A new leader forgets that the tenant's lots have been in vain.
        stream.service.cluster.coordinators[0].process.restart().unwrap();
        eventually("a paid lot", async || !stream.prove().await.is_empty()).await;
        let slow =
            |at| (input(16_000_000), Fr::from(if at == 0 { 16_000_099 } else { stream.next }));
        let failure = stream.send(&(0..INPUTS).map(slow).unzip()).await.failure.unwrap();
        assert!(failure.reason.starts_with("input 1: its public value"), "{failure:?}");
        stream.prove().await;
        let mut feed = operator.receipts(0).await.unwrap().into_iter().map(|it| it.receipt.receipt);
        let cost = feed.find(|it| !it.proved).and_then(|it| it.costs.last().copied());
        cost.inspect(|&it| assert!(it > 2000, "{it} µs")).is_some()
    })
    .await;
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
async fn a_workers_record_lists_each_lot_that_it_is_paid_for() {
    let mut stream = Stream::start(vec![Role::Worker]).await;
    eventually("a paid lot", async || !stream.prove().await.is_empty()).await;
    stream.next -= 1;
    let receipt = stream.await_receipt(|it| it.batch == stream.next && it.proved).await;
    let step = receipt.steps.len() as u32 - 1;
    let paid = receipt.workers[0].lines.iter().filter(|it| it.barrier == step);
    let paid = BTreeSet::from_iter(paid.map(|it| it.chunk as u16));
    eventually("its own list", async || {
        let record = read_record(
            &stream.service.folder.path("cluster/workers/0").join(RECORD_FILE),
            u64::MAX,
        );
        let listed = record.unwrap_or_default().into_iter().flat_map(|entry| match entry {
            Entry::Calculated(run, lots) if run == receipt.run => lots,
            _ => Vec::new(),
        });
        paid.is_subset(&listed.collect())
    })
    .await;
}
