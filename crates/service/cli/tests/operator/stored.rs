//! All that earlier versions stored, as `tests/stored/record` packed it.

mod manual;
mod registered;

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use shardproof_lab::cluster::credentials::{Credentials, RECEIPT_KEY};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};

use crate::common::Folder;
use crate::rig::{in_repository, until};

/// One module of these tests for each commit.
macro_rules! of_commits {
    ($tests:tt for $($name:ident: $commit:literal),+) => {
        $(of_commits!(@one $name $commit $tests);)+
    };
    (@one $name:ident $commit:literal [$($test:ident),+]) => {
        mod $name {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                super::$test(super::unpacked($commit)).await;
            })+
        }
    };
}
use of_commits;

of_commits!([
    its_stores_answer_as_they_did_and_their_jobs_go_on,
    so_does_a_restore_of_its_backup,
    so_does_our_backup_of_its_stores,
    what_it_stored_outlasts_the_metadata_store,
    its_keys_proof_evidence_and_notes_of_pay_are_still_good
] for format_6: "5b42e6e", format_7: "80150ee", early_format_8: "format-8", format_8: "dd873cc",
    early_format_9: "format-9", format_9: "507f417b");

fn unpacked(commit: &str) -> Folder {
    let archive = in_repository(&format!("tests/stored/{commit}.tar.gz"));
    let folder = Folder::new();
    let tar = Command::new("tar").arg("xzof").arg(archive).current_dir(&folder.0).status();
    assert!(tar.unwrap().success());
    fs::write(folder.path(commit), "").unwrap();
    folder
}

fn read_json(folder: &Folder, name: &str) -> Value {
    serde_json::from_slice(&fs::read(folder.path(name)).unwrap()).unwrap()
}

fn signer(folder: &Folder) -> String {
    let name = if has_cells(folder) { "backup/receipts.signer" } else { "signer" };
    fs::read_to_string(folder.path(name)).unwrap()
}

/// Formats 6 and 7 had one cell, and no spans or JSON inputs.
fn has_cells(folder: &Folder) -> bool {
    folder.path("0.json").exists()
}

fn is_format_6(folder: &Folder) -> bool {
    folder.path("5b42e6e").exists()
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
    let cluster = launch(folder, &["powers", "pst"]).await;
    await_cells(&cluster, folder).await;
    cluster
}

async fn await_cells(cluster: &Cluster, folder: &Folder) {
    cluster.leader().await.unwrap();
    if has_cells(folder) {
        cluster.leader_of(1).await.unwrap();
    }
}

async fn launch(folder: &Folder, setups: &[&str]) -> Cluster {
    let tenants = ["alice", "bob", "carol"].map(String::from);
    let hosts = ["127.0.0.1".into()];
    let credentials = Credentials::create(&folder.path("config"), &hosts, &tenants).unwrap();
    let key = folder.path("coordinator-0").join(RECEIPT_KEY);
    fs::copy(key, credentials.file(RECEIPT_KEY)).unwrap();
    fs::create_dir(folder.path("workers")).unwrap();
    fs::rename(folder.path("worker"), folder.path("workers/0")).unwrap();
    fs::rename(folder.path("liar"), folder.path("workers/1")).unwrap();

    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let mut plan = ClusterConfig::new(binary, &folder.path(""), folder.path(setups[0]), vec![]);
    let others = setups[1..].iter().map(|it| format!("--srs={}", folder.path(it).display()));
    plan.coordinator_command.extend(others);
    Cluster::launch(plan).await.unwrap()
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
        assert!(answers.as_array().unwrap().len() > if has_cells(self.folder) { 30 } else { 15 });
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
                // Format 6 worked out a setup's name in another way, and stored it nowhere.
                (_, Value::Array(then)) if path == "/v1/circuits" && is_format_6(self.folder) => {
                    then.iter_mut()
                        .for_each(|it| drop(it.as_object_mut().unwrap().remove("setup")));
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
        let mut last = json!({ "tenant": "alice", "batch": 6, "proved": true });
        if has_cells(self.folder) {
            self.goes_on_with_spans().await;
            last = json!({ "tenant": "carol.spans", "batch": 1 });
        }

        let feed = || self.run("operator", 0, "receipts");
        let is_last = |it: &Value| includes(&it["receipt"]["receipt"], &last);
        until("its receipt", async || feed().as_array().unwrap().iter().any(is_last)).await;
        fs::write(self.folder.path("feed"), feed().to_string()).unwrap();
        self.folder.run(0, &format!("tally --from 0 --signer {} feed", signer(self.folder)));
        assert_eq!(self.run("operator", 0, "verdicts").as_array().unwrap().len(), 1);
    }

    async fn goes_on_with_spans(&self) {
        // Each has a witness that was kept for span 1. The stored calculator makes the other.
        fs::write(self.folder.path("new.json"), r#"{"x": 99}"#).unwrap();
        for (who, next, mode) in [("bob", 4, ""), ("carol", 3, "--only")] {
            let circuit = self.run(who, 0, "status --batch 0")["circuit"].take();
            let input = format!("--circuit {} --input new.json", circuit.as_str().unwrap());
            self.run(who, 0, &format!("submit --batch {next} {input} --slicing coordinator"));
            self.run(who, 0, &format!("span --size 2 --until {} {mode} {NEVER}", next + 1));
            assert_eq!(self.proves(who, "--spans --batch 1").await["witnesses"], 2);
        }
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

async fn its_stores_answer_as_they_did_and_their_jobs_go_on(folder: Folder) {
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    let service = Reopened { cluster: &reopen(&folder).await, folder: &folder };
    service.answers_as_it_did(false).await;
    assert_eq!(service.run("alice", 0, "uploads")[0]["batch"], 8);
    service.carries_on().await;
}

async fn so_does_a_restore_of_its_backup(folder: Folder) {
    goes_on_from(&folder, "backup").await;
}

async fn so_does_our_backup_of_its_stores(folder: Folder) {
    folder.run(0, "backup --dir stores --out ours");
    goes_on_from(&folder, "ours").await;
}

async fn goes_on_from(folder: &Folder, backup: &str) {
    folder.run(0, &format!("restore --replace --from {backup} --dir coordinator-0"));
    if !has_cells(folder) && backup == "backup" {
        // Those backups left the key to the operator.
        let [from, to] = ["stores", "coordinator-0"].map(|it| folder.path(it).join(RECEIPT_KEY));
        fs::copy(from, to).unwrap();
    }
    let service = Reopened { cluster: &reopen(folder).await, folder };
    service.answers_as_it_did(true).await;
    service.carries_on().await;
}

/// The first term of ours must leave marks that hold all of it.
async fn what_it_stored_outlasts_the_metadata_store(folder: Folder) {
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    let service = Reopened { cluster: &reopen(&folder).await, folder: &folder };
    manual::lose_and_restore(&service.cluster.coordinators[0], "the metadata store").await;
    service.answers_as_it_did(false).await;
    service.carries_on().await;
}

/// Only format 6 had those.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_provisional_restore_keeps_us_out_until_it_is_confirmed() {
    let folder = unpacked("5b42e6e");
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    fs::create_dir(folder.path("coordinator-0/blobs/provisional")).unwrap();
    fs::write(folder.path("coordinator-0/blobs/provisional/1"), "").unwrap();
    let cluster = launch(&folder, &["powers", "pst"]).await;
    until("a refusal", async || {
        let Ok(reply) = reqwest::get(format!("{}/readyz", cluster.urls()[0])).await else {
            return false;
        };
        assert!(!reply.status().is_success());
        reply.text().await.unwrap().contains("is provisional")
    })
    .await;
    cluster.coordinators[0].process.kill();
    folder.run(0, "restore --confirm --dir coordinator-0");
    cluster.coordinators[0].process.restart().unwrap();
    cluster.leader().await.unwrap();
    Reopened { cluster: &cluster, folder: &folder }.answers_as_it_did(false).await;
}

async fn its_keys_proof_evidence_and_notes_of_pay_are_still_good(folder: Folder) {
    folder.run(0, "verify --key keys/verifying.key --proof proof --public public");
    let input = match has_cells(&folder) {
        true => "--calculator hash_js/hash.wasm --input 0.json --cache cache",
        false => "--witness 0.wtns",
    };
    folder.run(0, &format!("prove --keys keys {input} --proof again --public public"));
    assert!(fs::read(folder.path("again")).unwrap() == fs::read(folder.path("proof")).unwrap());

    let liar = folder.run(0, "identity liar/identity");
    assert_eq!(folder.run(0, "evidence verify evidence")["worker"], liar["address"]);
    let earnings = folder.run(0, &format!("earnings --dir worker --signer {}", signer(&folder)));
    assert!(includes(&earnings, &read_json(&folder, "earnings.json")), "{earnings}");
}
