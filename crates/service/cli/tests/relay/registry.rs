//! Posting to contracts/Registry.sol.

mod gnark;

use serde_json::{Value, json};
use shardproof_circuit::{Builder, Expr, Requirement, Width};
use shardproof_verifier::Fr;

use crate::let_relays_look;
use crate::rig::{Rig, eventually, said};

impl Rig {
    /// Deploys one for the present circuit, and returns its address.
    pub async fn verifier(&self) -> String {
        self.write_verifier().await;
        self.example("verifier.mjs", &["Verifier.sol"])
    }

    /// From now on relays post to a new registry, whose address this returns.
    pub async fn use_registry(&mut self) -> String {
        let registry = self.example("registry.mjs", &[]);
        self.target = format!("--registry {registry} --verifier {}", self.verifier().await);
        registry
    }

    /// The statement of each `Proved`.
    pub async fn recorded(&self, registry: &str) -> Vec<String> {
        let filter = json!([{ "fromBlock": "0x0", "address": registry }]);
        let logs = self.anvil.call("eth_getLogs", filter).await;
        let statement = |log: &Value| log["topics"][2].as_str().unwrap().into();
        logs.as_array().unwrap().iter().map(statement).collect()
    }
}

/// The batches and the statements that a relay has reported.
fn reported(said: &str) -> (Vec<u64>, Vec<String>) {
    let report = |line: &str| {
        let (batch, statement) =
            line.strip_prefix("batch ")?.split_once(" recorded as statement ")?;
        Some((batch.parse::<u64>().unwrap(), statement.to_owned()))
    };
    said.lines().filter_map(report).unzip()
}

#[tokio::test]
async fn any_statement_is_recorded_once_and_a_backlog_shares_its_calls() {
    let mut rig = Rig::start().await;
    let registry = rig.use_registry().await;
    rig.client.skip(2).await.unwrap();
    // Only the last has witnesses that follow each other, and it is alone in its call.
    for (batch, steps) in [(0, &[3][..]), (1, &[0, 2]), (3, &[1]), (4, &[4, 5, 6])] {
        rig.submit(batch, steps).await;
    }
    rig.client.wait(4).await.unwrap();
    let said = rig.run(0, "--until 4 --max-batches 3").await;
    assert_eq!(reported(&said), (vec![0, 1, 3, 4], rig.recorded(&registry).await));
    assert_eq!(rig.anvil.sent(1).await, 2);
    let block = rig.anvil.call("eth_getBlockByNumber", json!(["latest", true])).await;
    let input = hex::decode(&block["transactions"][0]["input"].as_str().unwrap()[2..]).unwrap();
    assert_eq!(input[input.len() - 4 * 32 - 1], 4, "three steps have four roots");

    // A statement that is there already costs nothing.
    rig.submit(5, &[3]).await;
    let said = rig.run(0, "--from 4 --until 6").await;
    assert_eq!((reported(&said).0, rig.anvil.sent(1).await), (vec![4, 5], 2));
}

#[tokio::test]
async fn each_circuit_goes_to_its_own_verifier_and_one_without_is_explained() {
    let mut rig = Rig::start().await;
    let registry = rig.use_registry().await;
    let (target, twin) = (rig.target.clone(), rig.verifier().await);
    rig.submit(0, &[0]).await;
    rig.allow_idle_steps().await;
    rig.target = target;
    rig.submit(1, &[0]).await;
    rig.submit(2, &[2]).await;
    rig.client.wait(2).await.unwrap();
    assert!(rig.run(1, &format!("--verifier {twin}")).await.contains("name only one"));
    assert!(rig.run(2, &format!("--verifier {registry}")).await.contains("no verifier is at"));
    let said = rig.run(1, "").await;
    assert!(said.contains("batch 1: no --verifier has the key"));
    assert!(said.contains("The proof is good") && !said.contains("--from"), "{said}");
    assert_eq!(reported(&said).0, [0]);

    let said = rig.run(0, &format!("--verifier {} --until 3", rig.verifier().await)).await;
    assert_eq!(reported(&said), (vec![0, 1, 2], rig.recorded(&registry).await));
    assert_eq!(rig.anvil.sent(1).await, 2);
}

#[tokio::test]
async fn a_statement_survives_a_crash_a_race_and_reorganizations() {
    let mut rig = Rig::start().await;
    let (registry, anvil) = (rig.use_registry().await, &rig.anvil);
    anvil.call("evm_setAutomine", json!([false])).await;
    rig.submit(0, &[0]).await;
    let relay = rig.relay("relay", 1, "--confirmations 3");
    anvil.await_waiting(1).await;
    relay.restart().unwrap();
    // First a reorganization within the confirmations, and then one that is deeper.
    for (blocks, reports) in [(2, 0), (3, 1)] {
        anvil.await_waiting(1).await;
        anvil.mine(blocks).await;
        eventually("it reports", async || reported(&said(&relay)).0.len() >= reports).await;
        let_relays_look(&rig).await;
        assert_eq!((reported(&said(&relay)).0.len(), anvil.sent(1).await), (reports, 1));
        anvil.call("anvil_reorg", json!([blocks, []])).await;
        assert!(rig.recorded(&registry).await.is_empty());
    }
    let _rival = rig.relay("rival", 2, "");
    anvil.await_waiting(2).await;
    anvil.mine(1).await;
    let block = anvil.call("eth_getBlockReceipts", json!(["latest"])).await;
    assert_eq!([&block[0]["status"], &block[1]["status"]], ["0x1"; 2]);
    anvil.mine(2).await;
    eventually("it is reported again", async || reported(&said(&relay)).0 == [0, 0]).await;
    assert_eq!(rig.recorded(&registry).await.len(), 1);
}

#[tokio::test]
async fn a_short_batch_of_too_much_gas_is_explained_though_the_node_gives_no_estimate() {
    let (mut rig, mut builder) = (Rig::start().await, Builder::new());
    let gate = builder.custom_gate(Width { fixed: 0, cells: 24 }, |_, cells| {
        let multiple = |n: u64| (cells[0].clone() - cells[1].clone()) * Expr::constant(Fr::from(n));
        (1..=1000).map(|n| Requirement::zero("equal", multiple(n))).collect()
    });
    let cells = [builder.public_input(1.into()); 24];
    builder.enable(gate, &[], &cells);
    let (circuit, witness) = builder.finish().unwrap();
    circuit.write_to(rig.path("dear")).unwrap();
    witness.write_to(rig.path("0.wtns")).unwrap();
    rig.circuit = rig.client.register(&rig.path("dear"), None, |_| ()).await.unwrap().id;
    rig.use_registry().await;
    rig.submit(0, &[0; 43]).await;
    rig.anvil.call("evm_setBlockGasLimit", json!([1 << 24])).await;
    rig.anvil.mine(1).await;
    let said = rig.run(1, "--until 1").await;
    assert!(said.contains("never take batch 0: it takes about"), "{said}");
}
