//! Tokens and certificates change under a coordinator that keeps its term.

use std::fs;
use std::process::Command;

use shardproof_lab::cluster::credentials::{CA, CERTIFICATE, TOKENS};
use shardproof_protocol::api::{Capacity, Tokens};

use crate::rig::{Rig, TENANT, get, until};

fn log(rig: &Rig) -> String {
    fs::read_to_string(rig.cluster.coordinators[0].process.log()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_is_added_and_revoked_and_only_hashes_are_stored() {
    let rig = Rig::start(1, "", None).await;
    let (coordinator, file) = (&rig.cluster.coordinators[0], rig.cluster.credentials.file(TOKENS));
    let token = |status, words: &str| {
        rig.folder.run(status, &format!("token {words} --tenants {}", file.display()))
    };
    let status = async |token: &str| get(coordinator, "/v1/circuits", token).await.0;
    let added = token(0, "add --tenant newcomer");
    let [new, hash] = ["token", "hash"].map(|field| added[field].as_str().unwrap());
    until("the new tenant", async || status(new).await == 200).await;
    let (stored, old) = (fs::read_to_string(&file).unwrap(), rig.cluster.tenant(TENANT).unwrap());
    assert!(stored.contains(hash) && !stored.contains(new) && !stored.contains(&old.token));
    assert_eq!((status(hash).await, status(&old.token).await), (401, 200));

    token(2, "add --tenant No/Name");
    fs::write(&file, "[tenants").unwrap();
    until("a complaint", async || log(&rig).contains("cannot reload")).await;
    assert_eq!(status(new).await, 200);
    fs::write(&file, stored).unwrap();

    let pid = coordinator.process.id().unwrap().to_string();
    assert!(Command::new("bash").args(["-c", "kill -HUP $0", &pid]).status().unwrap().success());
    token(0, &format!("revoke {hash}"));
    token(2, &format!("revoke {hash}"));
    until("the revocation", async || status(new).await == 401).await;
    rig.prove().await;
    assert!(coordinator.process.is_running() && !log(&rig).contains("not leading"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reservation_follows_the_file_and_outlasts_a_restart_and_a_new_token() {
    let rig = Rig::start(1, "", None).await;
    let (coordinator, file) = (&rig.cluster.coordinators[0], rig.cluster.credentials.file(TOKENS));
    let (patient, token) = (fs::read_to_string(&file).unwrap(), rig.operator_token());
    let target_becomes = async |target: Option<u64>| {
        until("the target", async || {
            let (_, body) = get(coordinator, "/v1/capacity", &token).await;
            let tenants = serde_json::from_str(&body).map(|it: Capacity| it.tenants);
            let mut tenants = tenants.into_iter().flatten();
            tenants.any(|it| it.tenant == TENANT && it.target_ms == target)
        })
        .await
    };
    let reserve = |words| fs::write(&file, format!("{patient}\n[reservations.{TENANT}]\n{words}"));
    reserve("share = 0.25\ntarget_s = 10").unwrap();
    rig.prove().await;
    target_becomes(Some(10_000)).await;

    reserve("share = 25").unwrap();
    until("a complaint", async || log(&rig).contains("must be from")).await;
    target_becomes(Some(10_000)).await;
    reserve("target_s = 2.5").unwrap();
    target_becomes(Some(2500)).await;
    rig.folder.run(0, &format!("token add --market --tenants {}", file.display()));
    coordinator.process.restart().unwrap();
    rig.prove().await;
    target_becomes(Some(2500)).await;
    fs::write(&file, &patient).unwrap();
    target_becomes(None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_is_added_under_the_same_authority() {
    let rig = Rig::start(1, "", None).await;
    let (coordinator, file) = (&rig.cluster.coordinators[0], |it| rig.cluster.credentials.file(it));
    let is_trusted_as = |host: &str| {
        let mut openssl = Command::new("openssl");
        openssl.args([
            "s_client",
            "-x509_strict",
            "-verify_return_error",
            "-verify_hostname",
            host,
        ]);
        openssl.args(["-connect", coordinator.gateway.trim_start_matches("https://"), "-CAfile"]);
        openssl.arg(file(CA)).output().unwrap().status.success()
    };
    let days_left = async || {
        let page = get(coordinator, "/metrics", &rig.operator_token()).await.1;
        let series = "shardproof_certificate_remaining_seconds ";
        let left = page.lines().find_map(|line| line.strip_prefix(series)).unwrap();
        (left.parse::<f64>().unwrap() / 86_400.0).round()
    };
    assert!(is_trusted_as("localhost") && !is_trusted_as("new.example"));
    assert_eq!(days_left().await, 397.0);

    fs::write(file(CERTIFICATE), "rubbish").unwrap();
    until("a complaint", async || log(&rig).contains("cannot reload")).await;
    assert!(is_trusted_as("localhost"));
    rig.folder.run(0, "certify --dir config --hosts 127.0.0.1,new.example --days 90");
    until("the new host", async || is_trusted_as("new.example")).await;
    until("the new expiry", async || days_left().await == 90.0).await;
    rig.cluster.fleet.workers().iter().for_each(|worker| worker.process.restart().unwrap());
    rig.prove().await;
    assert!(!log(&rig).contains("not leading"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_called_revoked_only_once_the_coordinators_refuse_it() {
    let rig = Rig::start(1, "", None).await;
    let (coordinator, file) = (&rig.cluster.coordinators[0], rig.cluster.credentials.file(TOKENS));
    let (token, copy) = (rig.cluster.tenant(TENANT).unwrap().token, rig.folder.path("copy.toml"));
    fs::copy(&file, &copy).unwrap();
    for (file, exit, status) in [(copy, 2, 200), (file, 0, 401)] {
        let mut revoke = Command::new(env!("CARGO_BIN_EXE_shardproof"));
        revoke.args(["token", "revoke", &Tokens::hash(&token), "--tenants"]).arg(file);
        let said = revoke.env("SHARDPROOF_URL", &coordinator.api).output().unwrap();
        assert_eq!(said.status.code(), Some(exit), "{said:?}");
        assert_eq!(get(coordinator, "/v1/circuits", &token).await.0, status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistake_elsewhere_in_the_file_keeps_no_token_alive() {
    let rig = Rig::start(1, "", None).await;
    let (coordinator, file) = (&rig.cluster.coordinators[0], rig.cluster.credentials.file(TOKENS));
    let (token, operator) = (rig.cluster.tenant(TENANT).unwrap().token, rig.operator_token());
    let edited = fs::read_to_string(&file).unwrap().replace(TENANT, &format!("oops\n# {TENANT}"));
    fs::write(&file, edited).unwrap();
    until("a complaint", async || log(&rig).contains("cannot reload")).await;
    until("the revocation", async || get(coordinator, "/v1/circuits", &token).await.0 == 401).await;
    assert_eq!(get(coordinator, "/v1/workers", &operator).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_certificate_that_nobody_can_accept_replaces_a_valid_one() {
    let rig = Rig::start(1, "", None).await;
    for hosts in ["127.0.0.1:7401", "https://localhost", "localhost,"] {
        rig.folder.run(2, &format!("certify --dir config --hosts {hosts}"));
    }
    let shell = |words: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", words, env!("CARGO_BIN_EXE_shardproof")]);
        assert!(shell.current_dir(rig.folder.path("config")).status().unwrap().success());
    };
    shell(r#""$0" certify --dir . --hosts "localhost, 127.0.0.1""#);
    until("a reload", async || log(&rig).matches("reloaded").count() >= 2).await;
    shell("openssl x509 -in coordinator.pem -signkey coordinator.key -days 0 -out old && sleep 2");
    shell("mv old coordinator.pem");
    until("a complaint", async || log(&rig).contains("is valid only")).await;
    rig.cluster.fleet.workers().iter().for_each(|worker| worker.process.restart().unwrap());
    rig.prove().await;
}

#[test]
fn plain_http_beyond_loopback_must_be_asked_for() {
    let folder = crate::common::Folder::new();
    for (flags, is_refused) in [
        ("--api 0.0.0.0:0", true),
        ("--api [::]:0", true),
        ("--api 0.0.0.0:0 --allow-plain-http", false),
        ("--api 0.0.0.0:0 --api-tls", false),
        ("--api 127.0.0.2:0", false),
    ] {
        // The files are absent, so it never listens.
        let words = format!("coordinator --dir data --advertise x --srs no --tenants no {flags}");
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
        let said = command.args(words.split(' ')).current_dir(folder.path("")).output().unwrap();
        let said = String::from_utf8_lossy(&said.stderr);
        assert_eq!(said.contains("in the clear"), is_refused, "{flags}: {said}");
    }
}
