//! One relay goes on across a change of circuit.

use std::fs;

use shardproof_verifier::solidity_verifier;

use crate::rig::{Rig, eventually, said};

impl Rig {
    /// For the present circuit.
    pub async fn write_verifier(&self) {
        let key = self.client.verifying_key(self.circuit).await.unwrap();
        fs::write(self.path("Verifier.sol"), solidity_verifier(&key)).unwrap();
    }

    /// Gives the rollup the folder's Verifier.sol, from its number `first` on.
    pub fn change_circuit(&self, first: u64) {
        let rollup = self.target.strip_prefix("--rollup ").unwrap();
        self.example("rollup/change.mjs", &[rollup, "Verifier.sol", &first.to_string()]);
    }
}

/// Batches 0 and 1 are of the first circuit, and 2 and 3 of one with more public inputs.
async fn across_a_change(rig: &mut Rig) {
    for batch in 0..4 {
        if batch == 2 {
            rig.upgrade_circuit().await;
        }
        rig.submit(batch, &[batch]).await;
    }
    rig.client.wait(3).await.unwrap();
}

#[tokio::test]
async fn a_rollup_may_name_its_next_verifier_ahead() {
    let mut rig = Rig::start().await;
    across_a_change(&mut rig).await;
    rig.write_verifier().await;
    rig.change_circuit(2);
    rig.run(0, "--until 4").await;
    rig.expect(&[0, 1, 2, 3]).await;
    assert_eq!(rig.anvil.sent(1).await, 2);
}

#[tokio::test]
async fn or_the_relay_waits_until_it_has() {
    let mut rig = Rig::start().await;
    across_a_change(&mut rig).await;
    let relay = rig.relay("relay", 1, "--confirmations 1");
    let advice = format!("a verifier of circuit {}, for the contract's 2", rig.circuit);
    eventually("it says what it waits for", async || said(&relay).contains(&advice)).await;
    rig.write_verifier().await;
    rig.change_circuit(2);
    rig.expect(&[0, 1, 2, 3]).await;
    assert_eq!(rig.anvil.sent(1).await, 2);
}

#[tokio::test]
async fn for_a_registry_it_waits_until_the_verifier_is_in_its_file() {
    let mut rig = Rig::start().await;
    let (registry, file) = (rig.example("registry.mjs", &[]), rig.path("verifiers"));
    rig.target = format!("--registry {registry} --verifier-file {}", file.display());
    assert!(rig.run(2, "").await.contains("cannot read"));
    fs::write(&file, "# none yet\n\n0x12\n").unwrap();
    assert!(rig.run(2, "").await.contains("line 3 of"));

    let first = format!("\u{feff}{} # the first circuit\r\n", rig.verifier().await);
    fs::write(&file, &first).unwrap();
    across_a_change(&mut rig).await;
    let relay = rig.relay("relay", 1, "--confirmations 1");
    eventually("it waits", async || said(&relay).contains("waits for a change of")).await;
    assert_eq!(rig.recorded(&registry).await.len(), 2);
    fs::write(&file, first + &rig.verifier().await).unwrap();
    eventually("it goes on", async || said(&relay).contains("batch 3 recorded")).await;
    assert_eq!(rig.recorded(&registry).await.len(), 4);
}
