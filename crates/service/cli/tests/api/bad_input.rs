//! Bad witnesses, circuits and requests end in a reason that points at them, and nobody is blamed.

use ark_ff::{BigInteger, PrimeField};
use serde_json::json;
use shardproof_circuit::Witness;
use shardproof_client::{Error, Slicing};
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState, SliceName, WorkerState};
use shardproof_verifier::Fr;

use crate::service::{SMALL, Service, Shape, by, code};

fn value_at(address: usize) -> usize {
    Witness::HEADER_BYTES as usize + 32 * address
}

async fn nobody_is_blamed(service: &Service) {
    let operator = service.impatient("operator");
    assert_eq!(operator.verdicts(0).await.unwrap(), []);
    assert!(
        operator.workers().await.unwrap().iter().all(|worker| worker.state != WorkerState::Faulty)
    );
}

#[tokio::test]
async fn a_wrong_witness_fails_alike_every_way_until_it_is_replaced() {
    let service = Service::start(SMALL).await;
    let (mut broken, mut unreduced) = (service.witness_bytes(0), service.witness_bytes(0));
    broken[value_at(303)] ^= 1;
    unreduced[value_at(303)..value_at(304)].fill(0xff);
    // Reduced, it would be the true statement.
    let (mut public, first) = (service.witness_bytes(0), value_at(1)..value_at(2));
    let mut beyond = Fr::from_le_bytes_mod_order(&public[first.clone()]).into_bigint();
    beyond.add_with_carry(&Fr::MODULUS);
    public[first].copy_from_slice(&beyond.to_bytes_le());
    let cases = [
        (broken, FailureCode::UnsatisfiedWitness, "gate 300"),
        (unreduced, FailureCode::MalformedWitness, "value 303"),
        (public.clone(), FailureCode::MalformedWitness, "value 1 "),
    ];
    for (tries, (bytes, expected, reason)) in (1..).zip(cases) {
        let file = service.file("bad.wtns", &bytes);
        let whole = format!("PUT /v1/batches/0/witness?circuit={}", service.circuit);
        let first = service.call("alice", &whole, bytes).await.ok();
        for slicing in Slicing::ALL {
            let job = service.alice.submit(service.circuit, 0, &file, by(slicing)).await.unwrap();
            assert_eq!(json!(job), first);
            let failure = job.failure.unwrap();
            assert_eq!((failure.code, job.tries), (expected, tries));
            assert!(failure.reason.contains(reason), "{}", failure.reason);
        }
        assert_eq!(code(service.alice.retry(0).await), ErrorCode::Conflict);
    }
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    let file = service.file("bad.wtns", &public);
    let submit = |batch| service.alice.submit(service.circuit, batch, &file, Default::default());
    assert_eq!(code(submit(0).await), ErrorCode::Conflict);
    assert_eq!(submit(1).await.unwrap().state, JobState::Failed);
    nobody_is_blamed(&service).await;
}

#[tokio::test]
async fn a_tenant_that_slices_dishonestly_fails_its_own_job() {
    let service = Service::start(SMALL).await;
    let (own, other) =
        (service.slices(&service.witness(0)).await, service.slices(&service.witness(1)).await);
    let with = |slice| [&own[..5], &[slice], &own[6..]].concat();
    let garbage = (SliceName::of(5, 0, b"garbage"), b"garbage".to_vec());
    for (slices, expected) in [
        (with(other[5].clone()), FailureCode::InconsistentWitness),
        (other.clone(), FailureCode::InconsistentWitness),
        (with(garbage), FailureCode::MalformedWitness),
    ] {
        let upload = service.open(0, 0).await;
        service.put_slices(&upload, &slices).await.ok();
        service.submit_slices(&upload, 0, &slices).await.ok();
        assert_eq!(service.settled(0).await.failure.unwrap().code, expected);
    }
    nobody_is_blamed(&service).await;
}

#[tokio::test]
async fn a_public_value_that_is_not_below_the_modulus_gives_a_failed_job() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let mut bytes = service.witness_bytes(0);
    bytes[value_at(1)..value_at(2)].fill(0xff);
    let whole = format!("PUT /v1/batches/0/witness?circuit={}", service.circuit);
    let job = service.call("alice", &whole, bytes).await.ok();
    assert_eq!(job["failure"]["code"], "malformed_witness");
}

#[tokio::test]
async fn so_does_one_that_no_gate_reads_and_the_first_wrong_witness_is_named() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    // Its header is given one more wire, which is in no constraint.
    let mut sum = r1cs(40, 0);
    sum[60] += 1;
    let file = service.file("sum.r1cs", &sum);
    let circuit = service.alice.register(&file, Some(16), |_| {}).await.unwrap().id;
    let witness = |total: u64, unread: u8| {
        let values = [vec![Fr::from(total)], vec![Fr::from(1); 41]].concat();
        let mut bytes = Witness::from_values(&values).to_bytes();
        bytes[value_at(42)..].fill(unread);
        service.file(&format!("{total}-{unread}.wtns"), &bytes)
    };
    let (good, broken, unreduced) = (witness(40, 0), witness(41, 0), witness(40, 0xff));
    let mut batches = 0..;
    for (files, expected) in [
        (vec![&unreduced], "value 42 of the witness is not below"),
        (vec![&good, &unreduced, &broken], "witness 1: value 42 "),
        (vec![&good, &broken, &unreduced], "witness 1 does not satisfy"),
    ] {
        for (slicing, batch) in Slicing::ALL.into_iter().zip(&mut batches) {
            let sent = service.alice.submit_all(circuit, batch, &files, by(slicing)).await;
            let reason = sent.unwrap().job.failure.expect("it has failed").reason;
            assert!(reason.starts_with(expected), "{reason}");
        }
    }
}

#[tokio::test]
async fn what_is_not_a_witness_for_the_circuit_makes_no_job() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let good = service.witness_bytes(0);
    let whole = format!("PUT /v1/batches/0/witness?circuit={}", service.circuit);
    for (bytes, refusal) in [
        (Vec::new(), "400 bad_request"),
        (vec![7; 1 << 20], "400 bad_request"),
        (good[..good.len() - 1].to_vec(), "400 bad_request"),
        (Witness::from_values(&[Fr::from(1); 3]).to_bytes(), "400 bad_request"),
        ([&good[..], &[0]].concat(), "400 bad_request"),
    ] {
        let file = service.file("bad.wtns", &bytes);
        let submitted = service.alice.submit(service.circuit, 0, &file, Default::default()).await;
        assert!(matches!(submitted, Err(Error::Input(_))));
        assert_eq!(service.call("alice", &whole, bytes).await.refusal(), refusal);
    }
    let append = format!("PUT {}/witness?offset=0", service.open(0, 1).await);
    assert_eq!(service.call("alice", &append, good).await.refusal(), "400 bad_request");

    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let huge = vec![0; 1 << 16];
    for (slice, refusal) in [
        ((SliceName::of(8, 0, b""), Vec::new()), "400 bad_request"),
        ((SliceName::of(0, 0, &huge), huge.clone()), "413 too_large"),
        ((slices[0].0, Vec::new()), "400 bad_request"),
    ] {
        assert_eq!(service.put_slices(&upload, &[slice]).await.refusal(), refusal);
    }
    service.put_slices(&upload, &slices[1..]).await.ok();
    let replacement = (SliceName::of(1, 0, b"other"), b"other".to_vec());
    assert_eq!(service.put_slices(&upload, &[replacement]).await.refusal(), "409 conflict");
    for (claimed, refusal) in [(&slices[..], "404 not_found"), (&slices[1..], "400 bad_request")] {
        assert_eq!(service.submit_slices(&upload, 0, claimed).await.refusal(), refusal);
    }
    assert_eq!(code(service.alice.status(0).await), ErrorCode::NotFound);
}

#[tokio::test]
async fn malformed_requests_and_circuits_get_a_code() {
    let service = Service::start(Shape { workers: 0, flags: "--max-circuit-mib 1", ..SMALL }).await;
    let no_value =
        json!({ "batch": 0, "circuit": service.circuit, "public": ["9".repeat(78), "1"] });
    for (request, body, refusal) in [
        ("GET /v1/nothing", String::new(), "404 not_found"),
        ("DELETE /v1/batches", String::new(), "405 bad_request"),
        ("GET /v1/batches/-1", String::new(), "400 bad_request"),
        ("GET /v1/batches/0?wait_ms=soon", String::new(), "400 bad_request"),
        ("POST /v1/batches/18446744073709551615/skip", String::new(), "429 queue_full"),
        ("POST /v1/uploads", "{".into(), "400 bad_request"),
        ("POST /v1/uploads", no_value.to_string(), "400 bad_request"),
        ("POST /v1/uploads", " ".repeat(17 << 20), "413 too_large"),
        ("POST /v1/circuits", " ".repeat(2 << 20), "413 too_large"),
        ("POST /v1/circuits?chunk_size=3", String::new(), "400 bad_request"),
    ] {
        assert_eq!(service.call("alice", request, body).await.refusal(), refusal, "{request}");
    }
    let circuit = std::fs::read(service.folder.path("circuit")).unwrap();
    for (bytes, reason) in [
        (&circuit[..circuit.len() - 9], "cut off"),
        (b"text", "neither"),
        (&r1cs(2400, 1), "setup"),
    ] {
        let refused =
            service.alice.register(&service.file("bad", bytes), None, |_| {}).await.unwrap_err();
        assert_eq!(refused.code(), Some(ErrorCode::BadRequest));
        assert!(refused.to_string().contains(reason), "{refused}");
    }
    assert_eq!(service.alice.circuits().await.unwrap().len(), 1);
}

/// The public wire 1 is the sum of `terms` others. A constraint before that for each of the first
/// `bits` of them says that it is its own square.
pub fn r1cs(terms: u32, bits: u32) -> Vec<u8> {
    r1cs_with_squares(terms, (2..bits + 2).collect())
}

fn r1cs_with_squares(terms: u32, wires: Vec<u32>) -> Vec<u8> {
    let bits = wires.len() as u32;
    let words =
        |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>();
    let sum = |wires: std::ops::Range<u32>| {
        let terms = wires.clone().flat_map(|wire| words(&[wire, 1, 0, 0, 0, 0, 0, 0, 0]));
        [words(&[wires.len() as u32]), terms.collect()].concat()
    };
    let header =
        [words(&[32]), Fr::MODULUS.to_bytes_le(), words(&[terms + 2, 1, 0, terms, 0, 0, bits + 1])];
    let squares = wires.into_iter().flat_map(|wire| vec![wire..wire + 1; 3]);
    let constraints = Vec::from_iter(squares.chain([2..terms + 2, 0..1, 1..2]).map(sum));
    let section = |kind, body: Vec<u8>| [words(&[kind, body.len() as u32, 0]), body].concat();
    [
        b"r1cs".to_vec(),
        words(&[1, 2]),
        section(1, header.concat()),
        section(2, constraints.concat()),
    ]
    .concat()
}

#[tokio::test]
async fn an_r1cs_is_proved_across_chunks_and_its_constraint_is_named() {
    let service = Service::start(SMALL).await;
    let file = service.file("sum.r1cs", &r1cs(200, 1));
    let circuit = service.alice.register(&file, Some(16), |_| {}).await.unwrap();
    assert!(circuit.chunks > 10);
    let witness = |total: u64, last: u64| {
        let values = [&[total][..], &[1; 199], &[last]].concat();
        let bytes =
            Witness::from_values(&values.into_iter().map(Fr::from).collect::<Vec<_>>()).to_bytes();
        service.file(&format!("{total}-{last}.wtns"), &bytes)
    };
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        let submit = async |last| {
            service
                .alice
                .submit(circuit.id, batch, &witness(199 + batch, last), by(slicing))
                .await
                .unwrap()
        };
        let reason = submit(batch + 1).await.failure.unwrap().reason;
        assert!(reason.contains("constraint 1 "), "{reason}");
        submit(batch).await;
        assert_eq!(service.settled(batch).await.state, JobState::Published);
    }
}

#[tokio::test]
async fn a_bit_that_the_row_of_a_sum_checks_is_named_by_its_own_constraint() {
    let service = Service::start(SMALL).await;
    service.file("bits.r1cs", &r1cs(200, 200));
    let made = service.folder.run(0, "convert --circuit bits.r1cs --layout bits --out bits");
    assert_eq!(made["gates"], 50);
    let circuit = service.alice.register(&service.folder.path("bits"), Some(16), |_| {}).await;
    let circuit = circuit.unwrap().id;
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        // The sum holds either way. Each batch has another, or the first one's proof would serve.
        let submit = async |pair: [u64; 2]| {
            let mut values = [vec![200 - batch], vec![1; 200]].concat();
            values[1..][..batch as usize].fill(0);
            values[100 + batch as usize..][..2].copy_from_slice(&pair);
            let witness = Witness::from_values(&Vec::from_iter(values.into_iter().map(Fr::from)));
            let file = service.file(&format!("{batch}-{}.wtns", pair[0]), &witness.to_bytes());
            service.alice.submit(circuit, batch, &file, by(slicing)).await.unwrap()
        };
        let reason = submit([2, 0]).await.failure.unwrap().reason;
        assert!(reason.contains(&format!("constraint {} ", 99 + batch)), "{reason}");
        submit([1, 1]).await;
        assert_eq!(service.settled(batch).await.state, JobState::Published);
    }
}

#[tokio::test]
async fn the_first_broken_constraint_is_named_though_its_row_is_later_and_so_are_its_signals() {
    let service = Service::start(Shape { log_gates: 14, workers: 0, ..SMALL }).await;
    // Rows are in the order of the wires, and these constraints in the opposite one.
    service.file("sum.r1cs", &r1cs_with_squares(5000, (2..5002).rev().collect()));
    let lines =
        (1..5002).map(|wire| format!("{wire},-1,0,gone\n{wire},{wire},0,main.in[{}]\n", wire + 7));
    service.file("sum.sym", String::from_iter(lines).as_bytes());
    let mut values = vec![Fr::from(0); 5001];
    [10, 2000, 2001, 4000].into_iter().for_each(|wire| values[wire - 1] = Fr::from(3));
    service.file("bad.wtns", &Witness::from_values(&values).to_bytes());

    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    let run = |status, command: &str| {
        service.folder.run(status, &format!("{command} --cache cache {at}"))
    };
    let mut batches = 0..;
    for layout in ["", "--layout six", "--layout bits", "--layout quintic"] {
        let info = run(0, &format!("register --circuit sum.r1cs --chunk-size 256 {layout}"));
        let submit =
            format!("submit --circuit {} --witness bad.wtns", info["id"].as_str().unwrap());
        let batch = batches.next().unwrap();
        let reasons =
            ["client --sym sum.sym", "coordinator --sym sum.sym", "client"].map(|slicing| {
                let job = run(1, &format!("{submit} --batch {batch} --slicing {slicing}"));
                job["failure"]["reason"].as_str().unwrap().to_owned()
            });
        assert!(reasons.iter().all(|reason| reason.contains("constraint 1001 ")), "{reasons:?}");
        assert!(
            reasons[0].contains("main.in[4007] = 3") && !reasons[0].contains("wire"),
            "{reasons:?}"
        );
        assert!(reasons[2].contains("wire 4000 = 3"), "{reasons:?}");
        // The same witness again gives the same job, so each way needs a batch of its own.
        let plain =
            run(1, &format!("{submit} --batch {} --slicing coordinator", batches.next().unwrap()));
        assert_eq!(plain["failure"]["reason"], reasons[2]);
        let status = run(1, &format!("status --batch {batch} --sym sum.sym"));
        assert_eq!(status["failure"]["reason"], reasons[0]);
    }
}

#[tokio::test]
async fn register_says_what_its_layout_costs_and_takes_a_hint() {
    let service = Service::start(Shape { log_gates: 16, log_chunk: 13, workers: 0, ..SMALL }).await;
    // A sum gains from a wide row. Squares lose, and more so with many witnesses.
    service.file("mixed.r1cs", &r1cs_with_squares(38_000, vec![2; 16_000]));
    let said = |flags: &str| {
        let output = std::process::Command::new(env!("CARGO_BIN_EXE_shardproof"))
            .args(format!("register --no-shards --circuit {flags}").split(' '))
            .args(["--url", &service.cluster.urls()[0], "--token", &service.token("alice")])
            .current_dir(service.folder.path(""))
            .output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    let chosen = said("mixed.r1cs");
    assert!(
        chosen.contains("the layout is `six`") && chosen.contains("`--layout plain` would save"),
        "{chosen}"
    );
    for flags in ["mixed.r1cs --layout plain", "mixed.r1cs --witnesses 64"] {
        let said = said(flags);
        assert!(said.contains("the layout is `plain`, and a proof takes about"), "{said}");
    }
}
