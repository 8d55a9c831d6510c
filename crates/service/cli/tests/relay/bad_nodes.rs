//! A node that is taking in a block may answer partly for that block, and partly for the one before.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::rig::{Rig, eventually, said};
use crate::{by_hand, let_relays_look};

const NONCE: &str = "eth_getTransactionCount";

/// Of the relay's reads, only `statementOf` has an argument.
fn asks_for_a_statement(request: &Value) -> bool {
    request["method"] == "eth_call" && request["params"][0]["input"].as_str().unwrap().len() > 10
}

#[tokio::test]
async fn a_used_nonce_beside_the_block_before_gives_no_second_post() {
    let rig = by_hand().await;
    let anvil = &rig.anvil;
    let before = anvil.call("eth_blockNumber", json!([])).await;
    let lagging = async |catches_up: bool| {
        let (before, is_behind) = (before.clone(), Arc::new(AtomicBool::new(true)));
        let mix = move |request: &mut Value| {
            if request["method"] == "eth_getBlockByNumber" && is_behind.load(SeqCst) {
                request["params"][0] = before.clone();
            } else if request["method"] == NONCE {
                request["params"][1] = "latest".into();
                is_behind.store(!catches_up, SeqCst);
            }
        };
        anvil.meddled(mix, |_, _| ()).await
    };

    // The relay that made the post pauses, for however long the node lags.
    let flags = format!("--rpc-url {} --confirmations 1 --resend-after 600", lagging(false).await);
    let relay = rig.relay("relay", 1, &flags);
    anvil.await_waiting(1).await;
    anvil.mine(1).await;
    let_relays_look(&rig).await;
    relay.kill();
    assert_eq!(anvil.waiting().await, [0; 0]);

    // One that knows of no post reads the contract once more.
    rig.run(0, &format!("--rpc-url {} --until 1", lagging(true).await)).await;
    assert_eq!((anvil.sent(1).await, anvil.waiting().await), (1, vec![]));
}

#[tokio::test]
async fn a_root_or_a_statement_that_is_not_there_yet_does_not_stop_the_relay() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let (has_asked_nonce, statements) = <(Arc<AtomicBool>, Arc<AtomicUsize>)>::default();
    let blank = move |request: &Value, result: &mut Value| {
        let has_asked_nonce = has_asked_nonce.fetch_or(request["method"] == NONCE, SeqCst);
        let is_blank = match asks_for_a_statement(request) {
            true => statements.fetch_add(1, SeqCst) < 3,
            false => request["method"] == "eth_call" && !has_asked_nonce,
        };
        if is_blank {
            *result = format!("0x{:064}", 0).into();
        }
    };
    let node = rig.anvil.meddled(|_| (), blank).await;
    let said = rig.run(0, &format!("--rpc-url {node} --until 1")).await;
    assert!(said.contains("does not have it yet"), "{said}");
    rig.expect(&[0]).await;
}

#[tokio::test]
async fn a_contract_that_keeps_no_statements_is_refused_before_any_post() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let misname = |request: &mut Value| {
        if asks_for_a_statement(request) {
            request["params"][0]["input"] = "0x00000000".into();
        }
    };
    let node = rig.anvil.meddled(misname, |_, _| ()).await;
    assert!(rig.run(2, &format!("--rpc-url {node}")).await.contains("has no statementOf"));
    assert_eq!(rig.anvil.sent(1).await, 0);
}

#[tokio::test]
async fn a_relay_whose_contract_is_of_another_kind_names_the_option() {
    let mut rig = Rig::start().await;
    let registry = rig.use_registry().await;
    rig.target = format!("--rollup {registry}");
    let relay = rig.relay("relay", 1, "");
    eventually("it says so", async || said(&relay).contains("a read; check --rollup")).await;
}

/// A proxy that has lost its coordinator answers by itself, with any status.
#[tokio::test]
async fn a_proxys_own_pages_do_not_stop_the_relay() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    let listener = TcpListener::bind(coordinator.api.replace("http://", "")).await.unwrap();
    let relay = rig.relay("relay", 1, "--confirmations 1 --patience 0");
    for status in [404, 200, 403, 404] {
        let mut socket = tokio::select! {
            accepted = listener.accept() => accepted.unwrap().0,
            () = eventually("it dials", async || !relay.is_running()) => panic!("{}", said(&relay)),
        };
        let page =
            format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{{}}");
        drop(socket.read_u8().await.and(socket.write_all(page.as_bytes()).await));
        drop(socket.read_to_end(&mut Vec::new()).await);
    }
    drop(listener);
    coordinator.process.restart().unwrap();
    rig.expect(&[0]).await;
}

/// HTTP/2 would send every try over one connection, even one that has gone silent.
#[tokio::test]
async fn neither_the_node_nor_the_service_is_offered_http_2() {
    let rig = Rig::start().await;
    for flag in ["--rpc-url", "--url"] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let flags = format!("{flag} https://{}", listener.local_addr().unwrap());
        if flag == "--url" {
            rig.cluster.coordinators[0].process.kill();
        }
        let relay = rig.relay("relay", 1, &flags);
        let mut socket = tokio::select! {
            accepted = listener.accept() => accepted.unwrap().0,
            () = eventually("it dials", async || !relay.is_running()) => panic!("{}", said(&relay)),
        };
        socket.read_exact(&mut [0; 3]).await.unwrap();
        let mut hello = vec![0; socket.read_u16().await.unwrap().into()];
        socket.read_exact(&mut hello).await.unwrap();
        let has = |text: &[u8]| hello.windows(text.len()).any(|it| it == text);
        assert!(has(b"\x08http/1.1") && !has(b"\x02h2\x08http/1.1"), "{flag}");
    }
}
