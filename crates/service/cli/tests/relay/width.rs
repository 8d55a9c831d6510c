//! Spans under a key that was registered with a width.

use shardproof_lab::cluster::Role;
use shardproof_verifier::Proof;

use crate::noir::run;
use crate::rig::Rig;

async fn widened(rig: &mut Rig) {
    let id = run(rig, 0, "register --circuit circuit --witnesses 4 --width 2").await;
    rig.circuit = id.parse().unwrap();
    rig.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    run(rig, 0, "span --only --until 0").await;
}

async fn span(rig: &Rig, number: u64) {
    let first = 4 * number;
    for batch in first..first + 4 {
        rig.submit(batch, &[batch]).await;
    }
    run(rig, 0, &format!("span --only --size 4 --until {}", first + 4)).await;
    let key = rig.client.verifying_key(rig.circuit).await.unwrap();
    let proof = rig.client.spans().proof(number).await.unwrap().proof;
    assert_eq!(Proof::from_bytes(&key, &proof).unwrap().header.map(|it| it.width), Some(2));
    rig.run(0, &format!("--spans --until {}", number + 1)).await;
}

#[tokio::test]
async fn wide_spans_reach_a_rollup_before_and_after_a_restore() {
    let mut rig = Rig::start_with_slots(1).await;
    widened(&mut rig).await;
    rig.deploy(rig.circuit).await;
    span(&rig, 0).await;
    rig.maintain("backup --out").await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(&coordinator.disk).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
    let again = run(&rig, 0, "register --circuit circuit --witnesses 4 --width 2").await;
    assert_eq!(again, rig.circuit.to_string());
    span(&rig, 1).await;
    rig.expect(&[3, 7]).await;
}

#[tokio::test]
async fn a_wide_span_of_the_second_cell_reaches_the_registry() {
    let mut rig = Rig::start_with_slots(2).await;
    widened(&mut rig).await;
    let registry = rig.use_registry().await;
    span(&rig, 0).await;
    assert_eq!(rig.recorded(&registry).await.len(), 1);
}
