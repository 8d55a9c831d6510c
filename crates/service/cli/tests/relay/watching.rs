//! What a relay tells Prometheus, a health check and a script.

use std::fs;

use serde_json::{Value, json};
use shardproof_lab::process::free_port;
use shardproof_protocol::api::{SpanMode, SpanRange, SpanSettings};

use crate::by_hand;
use crate::rig::{Rig, eventually, in_repository, number};

async fn get(address: &str, path: &str) -> Option<(u16, String)> {
    let answer = reqwest::get(format!("http://{address}{path}")).await.ok()?;
    Some((answer.status().as_u16(), answer.text().await.ok()?))
}

async fn sample(address: &str, name: &str) -> Option<f64> {
    let (page, start) = (get(address, "/metrics").await?.1, format!("shardproof_relay_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok())
}

async fn await_health(address: &str, status: u16, text: &str) {
    let says = |(code, body): (u16, String)| code == status && body.contains(text);
    eventually(text, async || get(address, "/healthz").await.is_some_and(says)).await;
}

#[tokio::test]
async fn metrics_and_health_follow_its_lag_its_balance_and_its_troubles() {
    let rig = by_hand().await;
    rig.submit(1, &[1]).await;
    rig.client.wait(1).await.unwrap();
    let at = &format!("127.0.0.1:{}", free_port().unwrap());
    let _relay = rig.relay("relay", 1, &format!("--metrics {at} --confirmations 1"));
    let reads = async |name, value| {
        eventually(name, async || sample(at, name).await == Some(value)).await;
    };
    reads("posts_total", 1.0).await;
    await_health(at, 200, r#""unposted":2,"balance_ether":10000.0"#).await;
    let lag = sample(at, "lag_seconds").await.unwrap();
    assert!(0.0 < lag && lag < sample(at, "lag_seconds").await.unwrap());
    assert!(rig.run(2, &format!("--metrics {at}")).await.contains("cannot listen"));

    let rules = fs::read_to_string(in_repository("deploy/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let page = get(at, "/metrics").await.unwrap().1;
    for metric in words.filter(|word| word.starts_with("shardproof_relay_")) {
        assert!(page.contains(&format!("# TYPE {metric} ")), "a rule needs {metric}");
    }

    rig.anvil.mine(1).await;
    for (name, value) in [("next_number", 2.0), ("unposted", 0.0), ("lag_seconds", 0.0)] {
        reads(name, value).await;
    }
    assert!(sample(at, "balance_ether").await.unwrap() < 10_000.0);

    let account = rig.anvil.call("eth_accounts", json!([])).await[1].take();
    rig.anvil.call("anvil_setBalance", json!([account, "0x0"])).await;
    rig.submit(2, &[2]).await;
    await_health(at, 503, "cannot go on").await;
    reads("healthy", 0.0).await;
    rig.anvil.call("anvil_setBalance", json!([account, "0xde0b6b3a7640000"])).await;
    await_health(at, 200, r#""unposted":1"#).await;
    rig.cluster.coordinators[0].process.kill();
    await_health(at, 503, "the service does not answer").await;
}

#[tokio::test]
async fn its_json_names_a_spans_batches_and_the_transaction_that_brought_it() {
    let mut rig = Rig::start().await;
    rig.client.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    for batch in 0..2 {
        rig.submit(batch, &[batch]).await;
        rig.client.wait(batch).await.unwrap();
    }
    rig.client.submit_span(0, SpanRange { first: 0, last: 1 }).await.unwrap();
    for has_registry in [false, true] {
        if has_registry {
            rig.use_registry().await;
        }
        let said = rig.run(0, "--spans --json --until 1").await;
        let line: Value = serde_json::from_str(said.lines().next().unwrap()).unwrap();
        let block = rig.anvil.call("eth_getBlockByNumber", json!(["latest", false])).await;
        assert_eq!(line["batches"], json!({ "first": 0, "last": 1 }));
        assert_eq!(line["transaction"], block["transactions"][0]);
        assert_eq!(line["block"], number(&block["number"]));
    }
}
