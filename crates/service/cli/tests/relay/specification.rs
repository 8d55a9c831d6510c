//! The relay must work on any node that follows Ethereum's execution API.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, in_repository, said};
use crate::signers::remote_signer;

/// For each method that the relay calls, a schema of what the specification allows as its
/// parameters. `eth_estimateGas` is as in its earlier versions, which allow no block's hash.
fn methods() -> Value {
    let hex = |digits: &str| json!({ "type": "string", "pattern": format!("^0x{digits}$") });
    let (uint, bytes) = (hex("(0|[1-9a-f][0-9a-f]*)"), hex("([0-9a-f]{2})*"));
    let (address, hash) = (hex("[0-9a-fA-F]{40}"), hex("[0-9a-f]{64}"));
    let object = |it| json!({ "type": "object", "properties": it, "additionalProperties": false });
    let tags = ["earliest", "finalized", "safe", "latest", "pending"];
    let height = json!({ "anyOf": [uint, { "enum": tags }] });
    let by_hash = object(json!({ "blockHash": hash, "requireCanonical": { "type": "boolean" } }));
    let block = json!({ "anyOf": [height, by_hash] });
    let transaction = object(json!({
        "type": hex("[0-9a-f]{1,2}"), "chainId": uint, "nonce": uint, "from": address, "to": address,
        "gas": uint, "value": uint, "input": bytes, "accessList": { "const": [] },
        "maxFeePerGas": uint, "maxPriorityFeePerGas": uint,
    }));
    // A signer also gets the call under its older name.
    let mut unsigned = transaction.clone();
    unsigned["properties"]["data"] = bytes.clone();
    json!({
        "eth_call": [transaction, block],
        "eth_chainId": [],
        "eth_estimateGas": [transaction, height],
        "eth_feeHistory": [uint, height, { "type": "array", "items": { "type": "number" } }],
        "eth_getBalance": [address, block],
        "eth_getBlockByNumber": [height, { "type": "boolean" }],
        "eth_getLogs": [object(json!({
            "fromBlock": uint, "toBlock": uint, "address": address, "topics": { "const": [] },
        }))],
        "eth_getTransactionCount": [address, block],
        "eth_getTransactionReceipt": [hash],
        "eth_maxPriorityFeePerGas": [],
        "eth_sendRawTransaction": [bytes],
        "eth_signTransaction": [unsigned],
    })
}

fn validate(schema: &Value, value: &Value) -> Result<(), String> {
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:parameter", schema.clone()).unwrap();
    let index = compiler.compile("urn:parameter", &mut schemas).unwrap();
    schemas.validate(value, index).map_err(|error| error.to_string())
}

/// The first post fails, which brings out the calls for receipts.
#[tokio::test]
async fn every_call_has_the_specified_form() {
    let mut rig = Rig::start().await;
    let calls = Arc::new(Mutex::new(Vec::new()));
    let (noted, seen) = (calls.clone(), calls.clone());
    let note = move |request: &mut Value| noted.lock().unwrap().push(request.clone());
    let underestimate = move |request: &Value, result: &mut Value| {
        let is_receipt = |it: &Value| it["method"] == "eth_getTransactionReceipt";
        if request["method"] == "eth_estimateGas" && !seen.lock().unwrap().iter().any(is_receipt) {
            *result = "0x30000".into();
        }
    };
    let node = rig.anvil.meddled(note, underestimate).await;
    let flags = format!("--rpc-url {node} --resend-after 5 {}", remote_signer(&rig, &node).await);
    rig.submit(0, &[0]).await;
    rig.run(0, &format!("{flags} --until 1")).await;
    let registry = rig.use_registry().await;
    let _relay = rig.relay("relay", 2, &format!("{flags} --confirmations finalized"));
    eventually("it is recorded", async || rig.recorded(&registry).await.len() == 1).await;

    let (methods, calls) = (methods(), calls.lock().unwrap());
    let used = BTreeSet::from_iter(calls.iter().map(|call| call["method"].as_str().unwrap()));
    assert_eq!(used, methods.as_object().unwrap().keys().map(String::as_str).collect());
    for call in calls.iter() {
        let schemas = methods[call["method"].as_str().unwrap()].as_array().unwrap();
        let parameters = call.get("params").map_or(&[][..], |it| it.as_array().unwrap());
        assert_eq!(parameters.len(), schemas.len(), "{call}");
        for (schema, parameter) in schemas.iter().zip(parameters) {
            assert_eq!(validate(schema, parameter), Ok(()), "{call}");
        }
    }
}

/// Each kind of node has its own words and forms for errors.
#[tokio::test]
async fn on_hardhat_it_posts_to_both_contracts_and_understands_their_refusals() {
    let mut rig = Rig::start_on_hardhat().await;
    rig.submit(0, &[0, 1]).await;
    let stranger = rig.relay("stranger", 4, "");
    eventually("it says why", async || said(&stranger).contains("may not post")).await;
    stranger.kill();

    // A restarted relay finds its own transaction waiting, and outbids it.
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    for (name, flags) in [("first", ""), ("second", "--resend-after 0 --confirmations finalized")] {
        let relay = rig.relay(name, 1, flags);
        eventually("it has sent its post", async || said(&relay).contains("sent 0x")).await;
    }
    rig.anvil.call("evm_mine", json!([])).await;
    rig.anvil.call("evm_setAutomine", json!([true])).await;
    rig.submit(1, &[2]).await;
    rig.run(0, "--until 2").await;
    rig.expect(&[1, 2]).await;
    assert_eq!(rig.anvil.sent(1).await, 2);

    let registry = rig.use_registry().await;
    rig.run(0, "--until 2 --max-batches 1").await;
    assert_eq!(rig.recorded(&registry).await.len(), 2);
    assert!(rig.run(2, &format!("--verifier {registry}")).await.contains("no verifier is at"));
    rig.deploy(rig.register_another_circuit().await).await;
    assert!(rig.run(1, "").await.contains("batch 0: it is for another circuit or key"));
}

/// Hardhat closes a connection after five idle seconds, and a compilation can block for longer.
const STANDS_STILL: &str = r#"
const deployer = await (await import(process.argv[2])).account();
Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 7000);
await deployer.getNonce();
"#;

#[tokio::test]
async fn the_examples_still_reach_hardhat_after_a_long_compilation() {
    let rig = Rig::start_on_hardhat().await;
    let (script, module) = (rig.path("script.mjs"), in_repository("examples/verifier.mjs"));
    std::fs::write(&script, STANDS_STILL).unwrap();
    rig.example(script.to_str().unwrap(), &[module.to_str().unwrap()]);
}
