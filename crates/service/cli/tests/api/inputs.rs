//! Batches that are sent as JSON inputs, and the calculators that make their witnesses.

mod tapes;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use serde_json::{Value, json};
use shardproof_circuit::Witness;
use shardproof_client::{Input, Slicing};
use shardproof_digest::Digest;
use shardproof_protocol::api::{FailureCode, JobState, JobStatus};
use shardproof_verifier::{Fr, Proof, parse_public, verify};

use crate::bad_input::r1cs;
use crate::imitation::{summing, summing_with};
use crate::lone::log;
use crate::service::{OURS, SMALL, Service, Shape, by, eventually};

const TERMS: u32 = 100;

/// The sum is `first + 99`.
pub fn input(first: impl Into<Value>) -> Value {
    json!({ "in": [first.into(), vec![1; TERMS as usize - 1]] })
}

/// The same calculator in other bytes: it ends with a custom section.
fn another_calculator() -> Vec<u8> {
    [summing(TERMS), vec![0, 2, 1, b'x']].concat()
}

impl Service {
    /// Registers a sum, with its calculator.
    pub async fn register_sum(&self, who: &str) -> Digest {
        let file = self.file("sum.r1cs", &r1cs(TERMS, 0));
        let id = self.impatient(who).register(&file, Some(16), |_| {}).await.unwrap().id;
        self.call(who, &format!("PUT /v1/circuits/{id}/calculator"), summing(TERMS)).await.ok();
        id
    }

    async fn send(&self, circuit: Digest, batch: u64, inputs: &Value, way: Slicing) -> JobStatus {
        let inputs = Input::parse(inputs.to_string().as_bytes()).unwrap();
        self.alice.submit_inputs(circuit, batch, inputs, by(way), || ()).await.unwrap().job
    }
}

/// Every copy of a calculator under `folder`.
fn calculators(folder: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&folder) {
        Ok(entries) => entries.flatten().flat_map(|entry| calculators(entry.path())).collect(),
        Err(_) => Vec::from_iter((folder.file_stem().unwrap() == "calculator").then_some(folder)),
    }
}

#[tokio::test]
async fn inputs_are_proved_every_way_and_a_repeat_is_the_same_job() {
    let service = Service::start(SMALL).await;
    let circuit = service.register_sum("alice").await;
    let key = service.alice.verifying_key(circuit).await.unwrap();
    for (batch, way) in (0..).zip(Slicing::ALL) {
        let inputs = json!([input(batch), input("0x65"), input(201)]);
        service.send(circuit, batch, &inputs, way).await;
        let job = service.settled(batch).await;
        let published = service.alice.proof(batch).await.unwrap();
        assert_eq!(published.public, [99 + batch, 200, 300].map(|sum| sum.to_string()));
        let proof = Proof::from_bytes(&key, &published.proof).unwrap();
        verify(&key, &parse_public(&published.public).unwrap(), &proof).unwrap();
        for way in Slicing::ALL {
            assert_eq!(service.send(circuit, batch, &inputs, way).await, job);
        }
    }
}

#[tokio::test]
async fn wrong_inputs_and_greedy_calculators_fail_only_their_own_job_and_alike_every_way() {
    let service = Service::start(SMALL).await;
    let circuit = service.register_sum("alice").await;
    let failed = FailureCode::CalculatorFailed;
    let cases = [
        (json!({ "in": 1 }), failed, "input 1: Not enough values for input signal in"),
        (input(13), failed, "input 1: Assert Failed. Error in template Sum_0 line: 7"),
        (input(14), failed, "input 1: the calculator did not end"),
        (input(15), failed, "input 1: Not enough memory"),
        // The imitation adds only 64 bits, so its witness is wrong.
        (input(-1), FailureCode::UnsatisfiedWitness, "witness 1 does not satisfy"),
    ];
    for (tries, (wrong, code, reason)) in (1..).zip(cases) {
        let inputs = json!([input(0), wrong, input(-2)]);
        for batch in 0..3 {
            let job = service.send(circuit, batch, &inputs, Slicing::ALL[batch as usize]).await;
            let failure = job.failure.clone().unwrap();
            assert_eq!((failure.code, job.tries), (code, tries));
            assert!(failure.reason.starts_with(reason), "{}", failure.reason);
            assert_eq!(service.send(circuit, batch, &inputs, Slicing::Coordinator).await, job);
        }
    }
    service.send(circuit, 0, &input(0), Slicing::Coordinator).await;
    assert_eq!(service.settled(0).await.state, JobState::Published);
    assert_eq!(service.impatient("operator").verdicts(0).await.unwrap(), []);
    assert_eq!(service.alice.open_uploads().await.unwrap(), []);
}

#[tokio::test]
async fn what_is_no_calculator_or_no_batch_of_inputs_changes_nothing() {
    let flags = "--calculator-memory-mib 200";
    let service = Service::start(Shape { workers: 0, flags, ..SMALL }).await;
    let circuit = service.register_sum("alice").await;
    let calculator = format!("/v1/circuits/{circuit}/calculator");
    let send = |circuit| format!("PUT /v1/batches/0/inputs?circuit={circuit}");
    let text = |json: Value| json.to_string().into_bytes();
    for (who, request, body, refusal, why) in [
        ("alice", format!("PUT {calculator}"), r1cs(1, 0), 400, "not WebAssembly"),
        ("alice", format!("PUT {calculator}"), summing(7), 400, "one run of circom"),
        ("bob", format!("PUT {calculator}"), summing(TERMS), 404, "not registered"),
        ("bob", format!("GET {calculator}/wasm"), Vec::new(), 404, "not registered"),
        ("alice", send(service.circuit), text(input(0)), 404, "no calculator"),
        ("alice", send(circuit), b"{\"in\": [1,]}".into(), 400, "not JSON"),
        ("alice", send(circuit), b"[]".into(), 400, "not 0"),
        ("alice", send(circuit), text(json!(vec![json!({}); 5000])), 400, "not 5000"),
        ("alice", send(circuit).replace("/0/", "/5000/"), text(input(0)), 429, "too far ahead"),
        ("alice", send(circuit), text(input(0)), 413, "--calculator-memory-mib"),
    ] {
        let reply = service.call(who, &request, body).await;
        assert!(reply.status == refusal && reply.text().contains(why), "{}", reply.text());
    }
    assert_eq!(service.get("alice", "/v1/batches/0").await.status, 404);
    assert!(service.get("alice", &format!("{calculator}/wasm")).await.body == summing(TERMS));
}

/// A byte of a table's content takes the compiler over two kilobytes, which no estimate foresees.
#[tokio::test]
async fn a_calculator_is_compiled_within_its_tenants_memory_or_refused() {
    let dear = summing_with(TERMS, &format!("(elem func {})", "0 ".repeat(250_000)));
    for (flags, status) in [("--calculator-memory-mib 300", 413), ("", 200)] {
        let service = Service::start(Shape { flags, ..SMALL }).await;
        let circuit = service.register_sum("alice").await;
        let request = format!("PUT /v1/circuits/{circuit}/calculator");
        let reply = service.call("alice", &request, dear.clone()).await;
        assert_eq!(reply.status, status, "{}", reply.text());
        service.send(circuit, 0, &input(0), Slicing::Coordinator).await;
        assert_eq!(service.settled(0).await.state, JobState::Published);
    }
}

#[tokio::test]
async fn a_calculator_outlives_its_leader_and_damage_and_is_backed_up_until_it_is_replaced() {
    let service = Service::start(SMALL).await;
    let circuit = service.register_sum("alice").await;
    let (path, stored) =
        (format!("/v1/circuits/{circuit}/calculator"), || calculators(service.disk("")));
    service.call("alice", &format!("PUT {path}"), another_calculator()).await.ok();
    let leader = &service.cluster.leader().await.unwrap().process;
    leader.kill();
    leader.restart().unwrap();
    eventually("the first is collected", async || stored().len() == 2).await;
    fs::write(stored().iter().min().unwrap(), "damaged").unwrap();
    service.send(circuit, 0, &input(0), Slicing::Coordinator).await;
    assert_eq!(service.settled(0).await.state, JobState::Published);

    stored().iter().for_each(|copy| fs::write(copy, "damaged").unwrap());
    let lost = service.get("alice", &format!("{path}/wasm")).await;
    assert!(lost.status == 503 && lost.text().contains("register the calculator again"));
    service.call("alice", &format!("PUT {path}"), another_calculator()).await.ok();

    leader.kill();
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    service.folder.run(0, "restore --dir restored --from backup --rehearsal");
    let restored = calculators(service.folder.path("restored"));
    assert!(restored.iter().map(|it| fs::read(it).unwrap()).eq(vec![another_calculator(); 2]));
}

#[tokio::test]
async fn a_standby_has_compiled_each_tenants_calculator_before_it_leads() {
    let service = Service::start(Shape { coordinators: 2, ..SMALL }).await;
    let (leader, all) = (service.cluster.leader().await.unwrap(), &service.cluster.coordinators);
    let standby = all.iter().find(|it| it.api != leader.api).unwrap();
    let mut circuits = Vec::new();
    for who in ["bob", "alice"] {
        circuits.push(service.register_sum(who).await);
        let rounds = || log(standby).matches("has compiled the calculators").count();
        eventually("it compiles", async || rounds() == circuits.len()).await;
    }

    // With no file, the new leader could compile nothing.
    let blobs = service.stores().open().await.unwrap().1;
    blobs.delete_prefix(shardproof_coordinator::keys::UPLOADS).await.unwrap();
    leader.process.kill();
    service.send(circuits[1], 0, &json!([input(1)]), Slicing::Coordinator).await;
    assert_eq!(service.settled(0).await.state, JobState::Published);
}

#[tokio::test]
async fn the_commands_take_a_calculator_and_a_folder_of_inputs() {
    let service = Service::start(SMALL).await;
    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    let run =
        |status, line: &str| service.folder.run(status, &format!("{line} --cache cache {at}"));
    fs::create_dir(service.folder.path("batch")).unwrap();
    for (name, first) in [("batch/10.json", 10), ("batch/9.json", 9), ("wrong.json", 13)] {
        service.file(name, input(first).to_string().as_bytes());
    }
    service.file("sum.r1cs", &r1cs(TERMS, 0));
    service.file("sum.wasm", &summing(TERMS));
    let circuit = run(0, "register --circuit sum.r1cs --calculator sum.wasm")["id"].take();
    let submit = format!("submit --circuit {} --batch 0 --input batch", circuit.as_str().unwrap());
    let reason = run(1, &format!("{submit} --input wrong.json"))["failure"]["reason"].take();
    assert!(reason.as_str().unwrap().starts_with("input 2 (wrong.json): Assert"), "{reason}");
    run(0, &format!("{submit} --wait"));
    assert_eq!(service.alice.proof(0).await.unwrap().public, ["108", "109"]);
}

/// Stands for circom's C++ program, and for `calc-witness`: its last arguments are the two files.
const NATIVE: &str = r#"#!/bin/sh
shift $(($# - 2))
case $(cat "$1") in
  '{"in":["13",'*) echo "Failed assert in template/function Sum line 7"; exit 1 ;;
  '{"in":["16",["1",'*) cp "$(dirname "$0")/16.wtns" "$2" ;;
esac
"#;

#[tokio::test]
async fn the_command_runs_a_native_calculator_for_a_circuit_that_has_none() {
    let service = Service::start(SMALL).await;
    let file = service.file("sum.r1cs", &r1cs(TERMS, 0));
    let circuit = service.alice.register(&file, None, |_| {}).await.unwrap().id;
    let values = [115, 16].into_iter().chain([1; TERMS as usize - 1]).map(Fr::from);
    service.file("16.wtns", &Witness::from_values(&Vec::from_iter(values)).to_bytes());
    service.file("script", NATIVE.as_bytes());
    service.file("graph.bin", b"wtns.graph.002");
    fs::set_permissions(service.file("lone", b"Circom_CalcWit"), PermissionsExt::from_mode(0o700))
        .unwrap();
    let submit = |calculator: &str, first: Value| {
        service.file("input.json", input(first).to_string().as_bytes());
        let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
        // No thread of this process may hold the program open for writing when it is run.
        let line = format!(
            "install script calc-witness && PATH=$PWD:$PATH {OURS} submit --circuit {circuit} \
             --batch 0 --input input.json --calculator {calculator} --wait --cache cache {at} 2>&1"
        );
        let mut shell = std::process::Command::new("sh");
        let ended =
            shell.args(["-c", &line]).current_dir(service.folder.path("")).output().unwrap();
        (ended.status.code().unwrap(), String::from_utf8(ended.stdout).unwrap())
    };
    for (calculator, first, status, text) in [
        ("sum.r1cs", json!(16), 2, "is not WebAssembly, a program"),
        ("lone", json!(16), 2, "needs lone.dat"),
        ("calc-witness", json!(1), 2, "wrote no witness"),
        ("calc-witness", json!(1.5), 1, "is not an exact integer"),
        ("calc-witness", json!(13), 1, "Failed assert in template/function Sum"),
        ("calc-witness", json!("0x10"), 0, "published"),
        ("graph.bin", json!(16), 0, "published"),
    ] {
        let (ended, said) = submit(calculator, first);
        assert!(ended == status && said.contains(text), "{ended}: {said}");
    }
    assert_eq!(service.alice.proof(0).await.unwrap().public, ["115"]);
}

/// As when it crashes Wasmtime, or the machine runs out of memory.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_calculator_whose_process_dies_costs_the_leader_only_that_call() {
    use rustix::process::{Pid, Signal, kill_process};
    let service = Service::start(SMALL).await;
    let circuit = service.register_sum("alice").await;
    let threads = format!("/proc/{}/task", service.cluster.coordinators[0].process.id().unwrap());
    let kill = eventually("the leader's child", async || {
        let lists = fs::read_dir(&threads).unwrap().flatten().map(|it| it.path().join("children"));
        let mut children = lists.filter_map(|it| fs::read_to_string(it).ok()?.trim().parse().ok());
        children.any(|child| kill_process(Pid::from_raw(child).unwrap(), Signal::KILL).is_ok())
    });
    let send = format!("PUT /v1/batches/0/inputs?circuit={circuit}");
    let (reply, ()) =
        tokio::join!(service.call("alice", &send, input(17_000_000).to_string()), kill);
    assert!(reply.status == 503 && reply.text().contains("gave no result"), "{}", reply.text());
    service.call("alice", &send, input(1).to_string()).await.ok();
    assert_eq!(service.settled(0).await.state, JobState::Published);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_compiler_gets_nothing_of_the_leaders_environment() {
    let service = Service::start(SMALL).await;
    let put = format!("PUT /v1/circuits/{}/calculator", service.register_sum("alice").await);
    let threads = format!("/proc/{}/task", service.cluster.coordinators[0].process.id().unwrap());
    let look = eventually("the compiler", async || {
        let lists = fs::read_dir(&threads).unwrap().flatten().map(|it| it.path().join("children"));
        let read = |child: &str, file| fs::read_to_string(format!("/proc/{}/{file}", child.trim()));
        let compilers = (lists.flat_map(fs::read_to_string))
            .filter(|it| read(it, "cmdline").is_ok_and(|it| it.contains("compile-calculator")));
        let environment = String::from_iter(compilers.flat_map(|it| read(&it, "environ")));
        assert!(!environment.contains("PATH="));
        !environment.is_empty()
    });
    let compile = async {
        for functions in 2000.. {
            service
                .call("alice", &put, summing_with(TERMS, &"(func)".repeat(functions)))
                .await
                .ok();
        }
    };
    tokio::select! { () = look => {}, () = compile => unreachable!() }
}
