//! `register` and `keygen` make one key of the same file and options.

use std::fs;
use std::process::{Command, Output};

use super::powers;
use crate::bad_input::r1cs;
use crate::service::{SMALL, Service, Shape};
use shardproof_coordinator::records::{CircuitLife, encode};
use shardproof_prover::Scheme;

impl Service {
    /// Registers the file, and returns its id. The key must be `keygen`'s.
    fn register_as_keygen(&self, flags: &str) -> String {
        let (folder, options) = (&self.folder, format!("--circuit file.r1cs {flags}"));
        let service = format!("--url {} --token {}", self.cluster.urls()[0], self.token("alice"));
        let info = folder.run(0, &format!("register --no-shards --key key {options} {service}"));
        folder.run(0, &format!("keygen --srs srs --out keys {options}"));
        let [ours, theirs] =
            ["keys/verifying.key", "key"].map(|it| fs::read(folder.path(it)).unwrap());
        assert!(ours == theirs, "the keys differ with `{flags}`");
        fs::remove_dir_all(folder.path("keys")).unwrap();
        info["id"].as_str().unwrap().into()
    }
}

#[tokio::test]
async fn another_registration_of_the_file_changes_no_key() {
    let shape = Shape { log_gates: 12, scheme: Scheme::Powers, workers: 0, ..SMALL };
    let service = Service::start(shape).await;
    service.file("file.r1cs", &powers(20));
    let first = service.register_as_keygen("--witnesses 8");
    service.register_as_keygen("--layout least-gas");
    service.register_as_keygen("--witnesses 4");
    service.alice.retire(first.parse().unwrap()).await.unwrap();
    assert_eq!(service.register_as_keygen("--witnesses 8"), first);
}

/// Its records are those of a tenant who has deployed the key that this command gave before the upgrade.
#[tokio::test]
async fn after_one_from_before_format_9_it_refuses_and_names_the_options_for_each_key() {
    let shape = Shape { log_gates: 12, scheme: Scheme::Powers, workers: 0, ..SMALL };
    let service = Service::start(shape).await;
    service.file("file.r1cs", &powers(20));
    let earlier = service.register_as_keygen("--layout least-gas");
    let (stopped, life) =
        (service.stop().await, CircuitLife::key("alice", earlier.parse().unwrap()));
    stopped.forge(&life, encode(&CircuitLife::INHERITED)).await;
    stopped.start().await;
    service.register_as_keygen("--witnesses 4 --layout quintic");
    let to = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    let mut register = Command::new(env!("CARGO_BIN_EXE_shardproof"));
    register.args(format!("register --circuit file.r1cs --witnesses 8 {to}").split(' '));
    let before = service.alice.circuits().await.unwrap().len();
    let output = register.current_dir(service.folder.path("")).output().unwrap();
    let [kept, new] = offered_options(&output, &earlier);
    assert_eq!(service.alice.circuits().await.unwrap().len(), before);
    assert_eq!(service.register_as_keygen(&kept), earlier);
    assert_ne!(service.register_as_keygen(&new), earlier);
    service.folder.run(0, "keygen --srs srs --out keys --circuit file.r1cs --witnesses 8");
    let key = |name| fs::read(service.folder.path(name)).unwrap();
    assert!(key("key") == key("keys/verifying.key"), "`{new}` gives another key than `keygen`");
}

/// Of a `register` that has refused to guess: those that keep this `id`, and those for a new key.
pub fn offered_options(output: &Output, id: &str) -> [String; 2] {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && said.contains(id), "{output:?}");
    let quoted = said.split('`').filter(|it| it.starts_with("--layout ")).map(String::from);
    Vec::from_iter(quoted).try_into().unwrap()
}

#[tokio::test]
async fn the_layout_follows_the_scheme_and_size_of_the_services_setup() {
    let service = Service::start(Shape { log_gates: 16, log_chunk: 13, workers: 0, ..SMALL }).await;
    // Side by side, its best layout depends on the number of witnesses.
    service.file("file.r1cs", &r1cs(40_000, 2_000));
    service.register_as_keygen("--witnesses 32");
    // These are what a choice under powers of tau would give.
    for layout in ["six", "bits", "least-cpu"] {
        service.register_as_keygen(&format!("--witnesses 32 --layout {layout}"));
    }
    // Its plain rows are too many for the setup.
    service.file("file.r1cs", &powers(23_000));
    service.register_as_keygen("--layout least-gas");
}
