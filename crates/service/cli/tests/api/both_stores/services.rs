//! One service is never taken for another: by a client, by its own coordinators, or by a restore.

use std::fs;

use shardproof_client::{Client, ClientConfig, Error};
use shardproof_lab::cluster::credentials::Credentials;
use shardproof_local::process::{Launch, Process, free_port};
use shardproof_protocol::api::ErrorCode;
use shardproof_system::{MARK_HEADER, SERVICE_HEADER};

use super::{FOUNDED_AGAIN, WRONG_BACKUP};
use crate::common::Folder;
use crate::service::{OURS, eventually};

/// With the files of `configure`, and a setup.
fn configured() -> Folder {
    let folder = Folder::new();
    folder.run(0, "setup --gates 2^6 --insecure-seed 1 --out srs");
    folder.run(0, "configure --hosts localhost --tenants alice,bob --out config");
    folder
}

fn tenant(folder: &Folder, name: &str, at: &[&Single]) -> ClientConfig {
    let urls = Vec::from_iter(at.iter().map(|it| it.url.clone()));
    Credentials::open(&folder.path("config")).unwrap().tenant(&urls, name).unwrap()
}

fn client(folder: &Folder, name: &str, at: &[&Single]) -> Client {
    Client::new(tenant(folder, name, at)).unwrap()
}

/// A single coordinator, at addresses of its own. Unless a flag names one, it makes its receipt key.
struct Single {
    process: Process,
    url: String,
    gateway: String,
}

impl Single {
    /// `@` stands for the folder.
    fn start(folder: &Folder, flags: &str) -> Self {
        let [api, gateway] = [(); 2].map(|()| free_port().unwrap());
        let url = format!("http://127.0.0.1:{api}");
        let command = format!(
            "coordinator --srs @srs --allow-insecure-setup --open-admission --advertise {url} \
             --api 127.0.0.1:{api} --gateway 127.0.0.1:{gateway} --tenants @config/tenants.toml \
             --tls-cert @config/coordinator.pem --tls-key @config/coordinator.key {flags}"
        );
        let command = command.replace('@', &folder.path("").display().to_string());
        let launch = Launch::new(OURS, folder.path(&format!("{api}.log")));
        let process = launch.args(command.split_whitespace()).start().unwrap();
        Self { process, url, gateway: format!("https://localhost:{gateway}") }
    }

    async fn leading(folder: &Folder, flags: &str) -> Self {
        let single = Self::start(folder, flags);
        single.says("leading epoch").await;
        single
    }

    async fn says(&self, words: &str) {
        let log = || fs::read_to_string(self.process.log()).unwrap();
        eventually(words, async || log().contains(words)).await;
    }

    async fn get(&self, token: &str, header: &str, value: &str) -> reqwest::Response {
        let call = reqwest::Client::new().get(format!("{}/v1/batches", self.url));
        call.bearer_auth(token).header(header, value).send().await.unwrap()
    }
}

fn is_wrong_service<T>(outcome: Result<T, Error>) -> bool {
    outcome.is_err_and(|error| error.code() == Some(ErrorCode::WrongService))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_stays_with_its_service_though_another_in_its_list_has_the_same_tokens() {
    for cells in [1, 2] {
        let folder = configured();
        let [first, second] = ["a", "b"].map(|dir| {
            folder.run(0, &format!("identity --create {dir}.key"));
            format!("--found --cells {cells} --dir @{dir} --receipt-key @{dir}.key")
        });
        let (ours, other) =
            (Single::leading(&folder, &first).await, Single::start(&folder, &second));
        other.process.freeze();
        let mut clients = Vec::new();
        for (name, cell) in [("alice", 0), ("bob", cells - 1)] {
            let config = tenant(&folder, name, &[&other, &ours]);
            let (urls, token) = (config.urls.join(","), config.token.clone());
            let skip = format!("skip --url {urls} --token {token} --cache cache --batch");
            folder.run(0, &format!("{skip} 0"));
            let client = Client::new(config).unwrap();
            assert_eq!(client.cells().await.unwrap()[0].cell, cell);
            clients.push((name, client, skip));
        }
        other.process.thaw();
        other.says("leading epoch").await;
        for (_, client, skip) in &clients {
            client.skip(1).await.unwrap();
            folder.run(0, &format!("{skip} 2"));
        }

        ours.process.kill();
        for (name, known, skip) in &clients {
            assert!(is_wrong_service(known.skip(3).await));
            folder.run(2, &format!("{skip} 3"));
            assert!(client(&folder, name, &[&other]).jobs(None, 9).await.unwrap().jobs.is_empty());
        }
        ours.process.restart().unwrap();
        ours.says("leading epoch").await;
        for (_, client, _) in &clients {
            eventually("its own service", async || client.skip(3).await.is_ok()).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rehearsal_is_another_service_and_stores_that_replace_the_former_are_not() {
    let folder = configured();
    let former = Single::leading(&folder, "--found --dir @former").await;
    let token = tenant(&folder, "alice", &[]).token;
    let answer = former.get(&token, SERVICE_HEADER, "").await;
    let id = answer.headers()[SERVICE_HEADER].to_str().unwrap();
    let stranger = former.get("no token of this service", SERVICE_HEADER, "").await;
    assert!(!stranger.headers().contains_key(SERVICE_HEADER));
    folder.run(0, "backup --dir former --out backup");
    for (purpose, status) in [("rehearsal", 409), ("replace", 200)] {
        folder.run(0, &format!("restore --dir {purpose} --from backup --{purpose}"));
        let restored = Single::leading(&folder, &format!("--dir @{purpose}")).await;
        assert_eq!(restored.get(&token, SERVICE_HEADER, id).await.status(), status, "{purpose}");
    }
}

/// The commands have the URLs of two regions, and a drill is held in the second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rehearsal_at_one_of_its_urls_does_not_take_a_list_from_production() {
    let folder = configured();
    let production = Single::leading(&folder, "--found --dir @production").await;
    folder.run(0, "backup --dir production --out backup");
    folder.run(0, "restore --dir spare --from backup --rehearsal");
    let spare = Single::leading(&folder, "--dir @spare").await;
    let token = tenant(&folder, "alice", &[]).token;
    let skip = |status, urls: &str, batch: u32| {
        folder.run(
            status,
            &format!("skip --url {urls} --token {token} --cache cache --batch {batch}"),
        );
    };
    let both = format!("{},{}", production.url, spare.url);
    skip(0, &production.url, 0);
    skip(0, &both, 1);
    skip(0, &spare.url, 0);
    skip(0, &both, 2);
    production.process.kill();
    skip(2, &both, 3);

    spare.process.kill();
    fs::remove_dir_all(folder.path("spare")).unwrap();
    folder.run(0, "restore --dir spare --from backup --replace");
    spare.process.restart().unwrap();
    skip(0, &both, 0);
}

/// The second has a new folder and new addresses, and is in use. Bob is in cell 1 of each.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_client_of_any_cell_stops_a_service_that_was_founded_again() {
    for key in ["--receipt-key @config/receipts.key", ""] {
        let (folder, mut marks) = (configured(), Vec::new());
        let token = tenant(&folder, "bob", &[]).token;
        let mut use_anew = async |dir: &str| {
            let flags = format!("--found --cells 2 --dir @{dir} {key}");
            let single = Single::leading(&folder, &flags).await;
            for name in ["alice", "bob"] {
                client(&folder, name, &[&single]).skip(0).await.unwrap();
            }
            let answer = single.get(&token, MARK_HEADER, "").await;
            marks.push(answer.headers()[MARK_HEADER].to_str().unwrap().to_owned());
            single
        };
        let (first, second) = (use_anew("first").await, use_anew("second").await);
        assert_eq!(first.get(&token, MARK_HEADER, &marks[1]).await.status(), 200);
        assert_eq!(second.get(&token, MARK_HEADER, &marks[0]).await.status(), 503);
        second.says(FOUNDED_AGAIN).await;
        second.says("older than the bucket").await;

        second.process.kill();
        folder.run(0, "restore --dir second --accept-loss");
        second.process.restart().unwrap();
        client(&folder, "bob", &[&second]).skip(1).await.unwrap();
        assert_eq!(second.get(&token, MARK_HEADER, &marks[0]).await.status(), 200);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_worker_stops_all_of_its_cells() {
    let folder = configured();
    let work_for = |single: &Single| {
        let launch =
            Launch::new(OURS, folder.path("worker.log")).args(["worker", "--threads", "1"]);
        let launch = launch.flag("--dir", folder.path("worker"));
        let launch = launch.flag("--ca", folder.path("config/ca.pem"));
        launch.flag("--coordinators", &single.gateway).start().unwrap()
    };
    let first = Single::leading(&folder, "--found --dir @first").await;
    let worker = work_for(&first);
    eventually("the worker's mark", async || folder.path("worker/latest-mark").exists()).await;
    worker.kill();
    first.process.kill();

    let second = Single::leading(&folder, "--found --cells 2 --dir @second").await;
    for name in ["alice", "bob"] {
        client(&folder, name, &[&second]).skip(0).await.unwrap();
    }
    let _worker = work_for(&second);
    let log = || fs::read_to_string(second.process.log()).unwrap();
    let has_stopped = |log: String, is_first| {
        let mut refusals = log.lines().filter(|line| line.contains("older than the bucket"));
        refusals.any(|line| line.contains("cell=1") != is_first)
    };
    eventually("both alarms", async || has_stopped(log(), true) && has_stopped(log(), false)).await;
}

/// Each backup brings the receipt key that its coordinator made.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_coordinator_serves_another_services_backup_though_nobody_remembers_its_own() {
    let (folder, others) = (configured(), configured());
    for folder in [&folder, &others] {
        let single = Single::leading(folder, "--found --dir @lost").await;
        client(folder, "alice", &[&single]).skip(0).await.unwrap();
        folder.run(0, "backup --dir lost --out backup");
    }
    let wrong = format!("--from {}", others.path("backup").display());
    folder.run(2, &format!("restore --dir a --replace {wrong} --tls-key config/coordinator.key"));
    assert!(!folder.path("a/receipts.key").exists());

    // Without that option only the coordinator can tell, however often the restore is repeated.
    let restore = format!("restore --dir a --replace --accept-loss {wrong}");
    for _ in 0..2 {
        folder.run(0, &restore);
        let single = Single::start(&folder, "--dir @a");
        single.says(WRONG_BACKUP).await;
        single.process.terminate();
        eventually("its exit", async || !single.process.is_running()).await;
    }
    assert!(!folder.path("a/seen-marks").exists(), "it takes the other service for its own");

    let ours = folder.run(0, "restore --dir b --replace --from backup")["deployment"].take();
    Single::leading(&folder, "--dir @b").await;

    // The keys have changed since the backup.
    fs::rename(folder.path("config"), folder.path("former")).unwrap();
    folder.run(0, "configure --hosts localhost --tenants alice --out config");
    let named = format!("--deployment {}", ours.as_str().unwrap());
    folder.run(2, &format!("restore --dir c --replace {wrong} {named}"));
    folder.run(0, "restore --dir c --replace --from backup");
    Single::start(&folder, "--dir @c").says(WRONG_BACKUP).await;
    folder.run(0, &format!("restore --dir c {named}"));
    let single = Single::leading(&folder, "--dir @c").await;
    assert_eq!(client(&folder, "alice", &[&single]).jobs(None, 1).await.unwrap().next_batch, 1);
}
