//! The rollup of `circuits/noir/`, from its inputs to a contract.

use serde_json::Value;
use shardproof_lab::cluster::Role;
use shardproof_lab::operator::check_evidence;
use tokio::process::Command;

use crate::rig::{Rig, eventually};

/// Runs a tenant's command in the rig's folder, and returns its answer or its complaint.
pub async fn run(rig: &Rig, status: i32, args: &str) -> String {
    let service = rig.cluster.tenant("tollgate").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
    command.args(args.split(' ')).args(["--url", &service.urls.join(",")]);
    command.arg(format!("--token={}", service.token)).env("SHARDPROOF_CACHE", rig.path("cache"));
    let output = command.current_dir(rig.path("")).output().await.unwrap();
    assert_eq!(output.status.code(), Some(status), "{args}: {output:?}");
    String::from_utf8(if status == 0 { output.stdout } else { output.stderr })
        .unwrap()
        .trim()
        .into()
}

#[tokio::test]
async fn a_noir_rollup_reaches_its_contract_past_a_liar() {
    let mut rig = Rig::start_without_workers(1 << 14).await;
    rig.example("../circuits/noir/make.mjs", &["rollup", ".", "--size=1", "--batches=3"]);
    let id = run(&rig, 0, "register --circuit program.json --contract Verifier.sol").await;
    let submit = format!("submit --circuit {id} --program program.json --batch");

    let inputs = |batch: u64| -> Value {
        serde_json::from_slice(&std::fs::read(rig.path(&format!("{batch}.json"))).unwrap()).unwrap()
    };
    let roots = [0, 1].map(|batch| {
        (batch, format!("{:0>64}", &inputs(batch + 1)["old_root"].as_str().unwrap()[2..]))
    });
    let mut theft = inputs(0);
    theft["transfers"][0]["amount"] = (1 << 30).into();
    std::fs::write(rig.path("theft.json"), theft.to_string()).unwrap();
    let said = run(&rig, 1, &format!("{submit} 0 --input theft.json")).await;
    assert!(said.contains("the signature is wrong") && said.contains("ledger.nr:"), "{said}");

    rig.example("../circuits/noir/make.mjs", &["poseidon2", "other", "--size=1", "--batches=1"]);
    let other = "--program other/program.json --input other/0.json";
    let said = run(&rig, 2, &format!("submit --circuit {id} --batch 0 {other}")).await;
    assert!(said.contains("other/program.json is not the program"), "{said}");

    // The liar is the only worker until it is named.
    let operator = rig.cluster.operator().unwrap();
    rig.cluster.fleet.add(vec![Role::Rogue(vec!["--behaviour=garbage".into()])]).unwrap();
    run(&rig, 0, &format!("{submit} 0 --input 0.json")).await;
    let is_named = async || operator.verdicts(0).await.is_ok_and(|all| !all.is_empty());
    eventually("the liar is named", is_named).await;
    rig.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    run(&rig, 0, &format!("{submit} 1 --witness 1.gz --wait")).await;
    for verdict in operator.verdicts(0).await.unwrap() {
        assert_eq!(verdict.worker, rig.cluster.fleet.workers()[0].address);
        check_evidence(&operator, &verdict).await.unwrap();
    }

    run(&rig, 0, "proof --batch 0 --proof proof --public public.json").await;
    rig.deploy_files().await;
    rig.run(0, "--until 2").await;
    assert_eq!(rig.anvil.accepted().await, roots);
}

#[tokio::test]
async fn a_noir_program_with_lookups_reaches_its_contract() {
    let mut rig = Rig::start_without_workers(1 << 14).await;
    rig.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    let package = crate::rig::in_repository("tests/noir/counter");
    rig.example("../circuits/noir/compile.mjs", &[package.to_str().unwrap(), "program.json"]);
    let register = "register --circuit program.json --layout lookups --chunk-size 2^12";
    let id = run(&rig, 0, &format!("{register} --contract Verifier.sol")).await;
    // The block is "abc" with its padding.
    let block = format!("[0x61626380, {}24]", "0, ".repeat(14));
    std::fs::write(rig.path("Prover.toml"), format!("old = 1\nblock = {block}")).unwrap();
    let submit = format!("submit --circuit {id} --program program.json --input Prover.toml");
    run(&rig, 0, &format!("{submit} --batch 0 --wait")).await;
    run(&rig, 0, "proof --batch 0 --proof proof --public public.json").await;
    rig.deploy_files().await;
    rig.run(0, "--until 1").await;
    assert_eq!(rig.anvil.accepted().await, [(0, format!("{:064x}", 1 + 0xba78_16bf_u32))]);
}
