//! The rollup of `circuits/payments.circom`, from its JSON inputs to spans on a chain.

use std::fs;

use shardproof_circuit::Witness;
use shardproof_lab::cluster::Role;
use shardproof_lab::operator::check_evidence;
use shardproof_protocol::api::JobState;
use shardproof_verifier::{encoding::scalar_word, format_public};

use crate::noir::run;
use crate::rig::{Rig, eventually};

#[tokio::test]
async fn its_spans_reach_the_contract_past_a_liar_two_cancels_and_a_killed_leader() {
    let mut rig = Rig::start_replicated(1 << 17).await;
    rig.example("../circuits/make.mjs", &["payments", "made", "--size=1", "--witnesses=4"]);
    let files = "--circuit made/circuit.r1cs --calculator made/circuit_js/circuit.wasm";
    let id = run(&rig, 0, &format!("register {files} --witnesses 2 --contract Verifier.sol")).await;
    let witness =
        |step| Witness::open(rig.path(&format!("made/witnesses/000{step}.wtns"))).unwrap();
    let public = [0, 1, 2, 3].map(|step| witness(step).public(3).unwrap());
    let first = serde_json::to_vec(&format_public(&public[0])).unwrap();
    fs::write(rig.path("public.json"), first).unwrap();
    rig.deploy_files().await;

    let (rig, operator) = (&rig, rig.cluster.operator().unwrap());
    let _relay = rig.relay("relay", 1, "--spans --confirmations 1");
    run(rig, 0, "span --only --until 0").await;
    let submit = async |batch: u64, step: u64| {
        let input = format!("--input made/inputs/000{step}.json");
        run(rig, 0, &format!("submit --circuit {id} --batch {batch} {input}")).await
    };
    let await_live = async |span| {
        let is_live =
            async || rig.client.spans().status(span).await.is_ok_and(|it| !it.state.is_settled());
        eventually("a span is under way", is_live).await;
    };
    let tenant = async {
        // Its first span has the wrong payment, and is halved when that is cancelled.
        tokio::join!(submit(0, 0), submit(1, 1), submit(2, 3), submit(3, 2));
        await_live(0).await;
        run(rig, 0, "cancel --batch 2").await;
        // The liar is the only worker until it is named.
        rig.cluster.fleet.add(vec![Role::Rogue(vec!["--behaviour=garbage".into()])]).unwrap();
        let is_named = async || operator.verdicts(0).await.is_ok_and(|all| !all.is_empty());
        eventually("the liar is named", is_named).await;
        submit(4, 2).await;
        run(rig, 0, "cancel --batch 4").await;
        submit(4, 3).await;
        await_live(0).await;
        rig.cluster.leader().await.unwrap().process.kill();
        run(rig, 0, "skip --batch 2").await;
        rig.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
        rig.anvil.await_batches(2).await;
    };
    let both = async { tokio::join!(run(rig, 0, "span --only --size 4 --until 5"), tenant) };
    tokio::time::timeout(std::time::Duration::from_secs(600), both).await.unwrap();

    let roots = [(0, 1), (1, 3)].map(|(at, step)| (at, hex::encode(scalar_word(&public[step][1]))));
    assert_eq!(rig.anvil.accepted().await, roots);
    for (batch, span) in [(0, 0), (1, 0), (3, 1), (4, 1)] {
        let job = rig.client.status(batch).await.unwrap();
        assert_eq!((job.state, job.span), (JobState::Spanned, Some(span)));
    }
    for verdict in operator.verdicts(0).await.unwrap() {
        assert_eq!(verdict.worker, rig.cluster.fleet.workers()[0].address);
        check_evidence(&operator, &verdict).await.unwrap();
    }
}
