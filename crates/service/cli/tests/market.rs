//! The commands that a market runs.

mod common;

use common::Folder;
use shardproof_circuit::generate::Kind;
use shardproof_protocol::{Admission, Binding, Identity, Login, Reply};
use shardproof_prover::Query;
use shardproof_prover::fixture::Fixture;
use shardproof_system::KeyFile;
use shardproof_worker::fixture::{Store, request};

#[test]
fn a_ticket_from_the_command_line_admits_its_worker() {
    let folder = Folder::new();
    let address = |key| folder.run(0, &format!("identity --create {key}"))["address"].take();
    let [market, worker] = ["market.key", "worker/identity"].map(address);
    let issue = |key| format!("ticket --key {key} --worker {}", worker.as_str().unwrap());
    folder.run(2, &issue("mistyped.key"));
    let ticket = serde_json::from_value(folder.run(0, &issue("market.key"))).unwrap();

    let (identity, binding) = (Identity::load(folder.path("worker/identity")), Binding([1; 32]));
    let login = Login::sign(&identity.unwrap(), binding, Some(ticket));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let rule = Admission::Market(serde_json::from_value(market).unwrap());
    assert!(rule.admit(&login, binding, now).is_ok());
    assert!(rule.admit(&login, binding, now + 25 * 3600).is_err());
}

#[test]
fn evidence_verify_tells_a_lie_from_a_false_accusation_and_from_a_broken_file() {
    let (cut, liar) = (Fixture::generated(Kind::Random, 32, 0, 3), Identity::generate());
    let asked = request(&cut, 2, Query::Wires);
    let lie = Reply::sign(&liar, asked.digest(), "nonsense".into());
    let (_, mut evidence) = Store::of(&cut).judge(&asked).convict(&asked, &lie).unwrap().unwrap();
    let folder = Folder::new();
    let verify = |status, bytes: &[u8]| {
        std::fs::write(folder.path("bundle"), bytes).unwrap();
        folder.run(status, "evidence verify bundle")
    };
    let said = verify(0, &evidence.to_bytes());
    assert_eq!(said["worker"], liar.address().to_string());
    assert!(said["tenant"] == "tollgate" && said["batch"] == 7, "{said}");
    assert!(said["chunk"] == 2 && said["step"] == "wires", "{said}");
    verify(2, &evidence.to_bytes()[..200]);
    evidence.worker = Identity::generate().address();
    verify(1, &evidence.to_bytes());
}
