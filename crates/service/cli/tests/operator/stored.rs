//! All that earlier versions stored, as `tests/stored/record` packed it.

mod manual;

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use shardproof_lab::cluster::credentials::{Credentials, RECEIPT_KEY};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};

use crate::common::Folder;
use crate::rig::{in_repository, until};

fn unpacked(format: u8) -> Folder {
    let archive = in_repository(&format!("tests/stored/format-{format}.tar.gz"));
    let folder = Folder::new();
    let tar = Command::new("tar").arg("xzof").arg(archive).current_dir(&folder.0).status();
    assert!(tar.unwrap().success());
    folder
}

fn read_json(folder: &Folder, name: &str) -> Value {
    serde_json::from_slice(&fs::read(folder.path(name)).unwrap()).unwrap()
}

fn signer(folder: &Folder) -> String {
    fs::read_to_string(folder.path("backup/receipts.signer")).unwrap()
}

/// A later version may add fields.
fn includes(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (_, Value::Object(then)) => then.iter().all(|(name, it)| includes(&now[name], it)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| includes(now, then))
        }
        _ => now == then,
    }
}

/// Our coordinator on those stores, at first with no worker.
async fn reopen(folder: &Folder) -> Cluster {
    let tenants = ["alice", "bob", "carol"].map(String::from);
    let hosts = ["127.0.0.1".into()];
    let credentials = Credentials::create(&folder.path("config"), &hosts, &tenants).unwrap();
    let key = folder.path("coordinator-0").join(RECEIPT_KEY);
    fs::copy(key, credentials.file(RECEIPT_KEY)).unwrap();
    fs::create_dir(folder.path("workers")).unwrap();
    fs::rename(folder.path("worker"), folder.path("workers/0")).unwrap();
    fs::rename(folder.path("liar"), folder.path("workers/1")).unwrap();

    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let mut plan = ClusterConfig::new(binary, &folder.path(""), folder.path("powers"), vec![]);
    plan.coordinator_command.push(format!("--srs={}", folder.path("pst").display()));
    let cluster = Cluster::start(plan).await.unwrap();
    cluster.leader_of(1).await.unwrap();
    cluster
}

struct Reopened<'a> {
    cluster: &'a Cluster,
    folder: &'a Folder,
}

impl Reopened<'_> {
    fn token(&self, who: &str) -> String {
        match who {
            "operator" => self.cluster.credentials.operator(&[]).unwrap().token,
            _ => self.cluster.tenant(who).unwrap().token,
        }
    }

    fn run(&self, who: &str, status: i32, command: &str) -> Value {
        let (url, token) = (&self.cluster.urls()[0], self.token(who));
        self.folder.run(status, &format!("{command} --url {url} --token {token} --cache cache"))
    }

    async fn get(&self, who: &str, path: &str) -> Vec<u8> {
        let (url, body) = (format!("{}{path}", self.cluster.urls()[0]), std::cell::OnceCell::new());
        until(path, async || {
            let call = reqwest::Client::new().get(&url).bearer_auth(self.token(who));
            let reply = call.send().await.unwrap();
            reply.status().is_success() && body.set(reply.bytes().await.unwrap()).is_ok()
        })
        .await;
        body.into_inner().unwrap().into()
    }

    async fn answers_as_it_did(&self, is_restored: bool) {
        let answers = read_json(self.folder, "answers.json");
        assert!(answers.as_array().unwrap().len() > 30);
        for answer in answers.as_array().unwrap() {
            let [who, path, body] = ["who", "path", "body"].map(|it| answer[it].as_str().unwrap());
            let (now, then) = (self.get(who, path).await, hex::decode(body).unwrap());
            let Ok(mut then) = serde_json::from_slice::<Value>(&then) else {
                assert!(now == then, "{path} has changed");
                continue;
            };
            let mut now: Value = serde_json::from_slice(&now).unwrap();
            match (&mut now, &mut then) {
                (Value::Array(now), Value::Array(then)) if path.contains("receipts") => {
                    now.truncate(then.len());
                }
                (_, Value::Object(then)) if is_restored => drop(then.remove("history")),
                _ => {}
            }
            assert!(includes(&now, &then), "{who}'s {path} was {then}, and is {now}");
        }
    }

    async fn carries_on(&self) {
        let live = self.run("alice", 0, "status --batch 4");
        assert_eq!(live["tries"], 1, "{live}");
        self.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
        let log = self.cluster.fleet.workers()[1].process.log().to_owned();
        until("the ban", async || fs::read_to_string(&log).unwrap().contains("banned")).await;

        // Batch 4 was being proved, 5 is wrong, 6 was cancelled, and 7 was held.
        self.proves("alice", "--batch 4").await;
        self.run("alice", 0, "skip --batch 5");
        self.run("alice", 0, "retry --batch 6");
        for batch in ["--batch 6", "--batch 7"] {
            self.proves("alice", batch).await;
        }
        // Each has a witness that was kept for span 1. The stored calculator makes the other.
        fs::write(self.folder.path("new.json"), r#"{"x": 99}"#).unwrap();
        for (who, next, mode) in [("bob", 4, ""), ("carol", 3, "--only")] {
            let circuit = self.run(who, 0, "circuits")[0]["id"].take();
            let input = format!("--circuit {} --input new.json", circuit.as_str().unwrap());
            self.run(who, 0, &format!("submit --batch {next} {input} --slicing coordinator"));
            self.run(who, 0, &format!("span --size 2 --until {} {mode} {NEVER}", next + 1));
            assert_eq!(self.proves(who, "--spans --batch 1").await["witnesses"], 2);
        }

        let feed = || self.run("operator", 0, "receipts");
        let is_last = |it: &Value| {
            includes(&it["receipt"]["receipt"], &json!({ "tenant": "carol.spans", "batch": 1 }))
        };
        until("its receipt", async || feed().as_array().unwrap().iter().any(is_last)).await;
        fs::write(self.folder.path("feed"), feed().to_string()).unwrap();
        self.folder.run(0, &format!("tally --from 0 --signer {} feed", signer(self.folder)));
        assert_eq!(self.run("operator", 0, "verdicts").as_array().unwrap().len(), 1);
    }

    /// Returns the job, once its proof has been verified.
    async fn proves(&self, who: &str, job: &str) -> Value {
        let status = || self.run(who, 0, &format!("status {job}"));
        until(job, async || status()["state"] == "published").await;
        self.run(who, 0, &format!("proof {job} --proof proof --public public"));
        let key = format!("/v1/circuits/{}/verifying-key", status()["circuit"].as_str().unwrap());
        fs::write(self.folder.path("key"), self.get(who, &key).await).unwrap();
        self.folder.run(0, "verify --key key --proof proof --public public");
        status()
    }
}

/// The kept batches have waited since the archive was made.
const NEVER: &str = "--max-wait 3000000000";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stores_of_format_8_answer_as_they_did_and_their_jobs_go_on() {
    stores_go_on(8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_those_of_format_9() {
    stores_go_on(9).await;
}

async fn stores_go_on(format: u8) {
    let folder = unpacked(format);
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    let service = Reopened { cluster: &reopen(&folder).await, folder: &folder };
    service.answers_as_it_did(false).await;
    assert_eq!(service.run("alice", 0, "uploads")[0]["batch"], 8);
    service.carries_on().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_a_restore_of_their_backup() {
    backup_goes_on(8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn and_of_one_in_format_9() {
    backup_goes_on(9).await;
}

async fn backup_goes_on(format: u8) {
    let folder = unpacked(format);
    folder.run(0, "restore --replace --from backup --dir coordinator-0");
    let service = Reopened { cluster: &reopen(&folder).await, folder: &folder };
    service.answers_as_it_did(true).await;
    service.carries_on().await;
}

#[test]
fn its_keys_proof_evidence_and_notes_of_pay_are_still_good() {
    [8, 9].map(unpacked).into_iter().for_each(files_are_good);
}

fn files_are_good(folder: Folder) {
    folder.run(0, "verify --key keys/verifying.key --proof proof --public public");
    let input = "--calculator hash_js/hash.wasm --input 0.json --cache cache";
    folder.run(0, &format!("prove --keys keys {input} --proof again --public public"));
    assert!(fs::read(folder.path("again")).unwrap() == fs::read(folder.path("proof")).unwrap());

    let liar = folder.run(0, "identity liar/identity");
    assert_eq!(folder.run(0, "evidence verify evidence")["worker"], liar["address"]);
    let earnings = folder.run(0, &format!("earnings --dir worker --signer {}", signer(&folder)));
    assert!(includes(&earnings, &read_json(&folder, "earnings.json")), "{earnings}");
}
