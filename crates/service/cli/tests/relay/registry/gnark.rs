//! The files of `tests/gnark/`, from `register` to a chain.

#[path = "../../common/gnark.rs"]
mod stored;

use alloy_primitives::keccak256;
use shardproof_lab::cluster::Role;
use shardproof_lab::operator::check_evidence;
use shardproof_protocol::api::JobState;

use crate::noir::run;
use crate::rig::{Rig, eventually};

#[tokio::test]
async fn a_span_of_signatures_reaches_the_registry_past_a_liar() {
    let mut rig = Rig::start_without_workers(1 << 19).await;
    stored::unpack("ecdsa", &rig.path(""));
    let id = run(&rig, 0, "register --circuit ecdsa.ccs --witnesses 3 --chunk-size 2^15").await;
    rig.circuit = id.parse().unwrap();
    let registry = rig.use_registry().await;
    let submit = format!("submit --circuit {id} --program ecdsa.ccs --batch");

    stored::falsify(&rig.path("ecdsa.solved"), 1, &rig.path("false.solved"));
    run(&rig, 1, &format!("{submit} 0 --witness false.solved")).await;
    assert!(rig.client.status(0).await.is_err());

    // There is one signature, and a span has no statement twice. So the second batch has it twice.
    run(&rig, 0, "span --only --until 0").await;
    run(&rig, 0, &format!("{submit} 0 --witness ecdsa.solved")).await;
    run(&rig, 0, &format!("{submit} 1 --witness ecdsa.solved ecdsa.solved")).await;
    let operator = rig.cluster.operator().unwrap();
    let fleet = async {
        // The liar is the only worker until it is named.
        rig.cluster.fleet.add(vec![Role::Rogue(vec!["--behaviour=garbage".into()])]).unwrap();
        let is_named = async || operator.verdicts(0).await.is_ok_and(|all| !all.is_empty());
        eventually("the liar is named", is_named).await;
        rig.cluster.fleet.add(vec![Role::Worker; 3]).unwrap();
    };
    tokio::join!(run(&rig, 0, "span --only --size 2 --until 2"), fleet);
    rig.run(0, "--spans --until 1").await;

    let message = &std::fs::read(rig.path("ecdsa.solved")).unwrap()[36..36 + 4 * 32];
    let statement = keccak256(message.repeat(3)).to_string();
    assert_eq!(rig.recorded(&registry).await, [statement]);
    for batch in [0, 1] {
        let job = rig.client.status(batch).await.unwrap();
        assert_eq!((job.state, job.span), (JobState::Spanned, Some(0)));
    }
    for verdict in operator.verdicts(0).await.unwrap() {
        assert_eq!(verdict.worker, rig.cluster.fleet.workers()[0].address);
        check_evidence(&operator, &verdict).await.unwrap();
    }
}

#[tokio::test]
async fn a_system_with_no_challenge_is_submitted_as_its_witness_alone() {
    let rig = Rig::start_without_workers(1 << 14).await;
    rig.cluster.fleet.add(vec![Role::Worker]).unwrap();
    stored::unpack("chain", &rig.path(""));
    let id = run(&rig, 0, "register --circuit chain.ccs").await;
    assert_eq!(run(&rig, 0, "register --circuit chain.ccs").await, id);
    run(&rig, 0, &format!("submit --circuit {id} --batch 0 --witness chain.solved --wait")).await;
}
