//! A cell whose table in `--cell-stores` changes while the coordinator runs.

use std::fs;

use shardproof_coordinator::opening;
use shardproof_coordinator::records::{key, put};
use shardproof_lab::damage::Lone;
use shardproof_lab::scratch::Scratch;
use shardproof_store::{StoreConfig, Term};

use crate::lone::{OnS3, run_on};
use crate::service::{SMALL, Shape, eventually};

struct Site {
    first: OnS3,
    /// With the table.
    config: StoreConfig,
    flag: &'static str,
    dir: Scratch,
}

impl Site {
    async fn start() -> Self {
        let dir = Scratch::new();
        let file = dir.path().join("cells.toml");
        fs::write(&file, "").unwrap();
        let flag = format!("--cell-stores={}", file.display()).leak();
        let first = OnS3::start(Shape { workers: 0, flags: flag, ..SMALL }).await;
        let config = StoreConfig { cell_stores: Some(file), ..first.config.clone() };
        Self { first, config, flag, dir }
    }

    fn write_table(&self, table: &str) {
        fs::write(self.dir.path().join("draft"), table).unwrap();
        fs::rename(self.dir.path().join("draft"), self.dir.path().join("cells.toml")).unwrap();
    }

    /// Gives cell 1 two empty stores.
    async fn new_stores(&self, name: &str) -> (Lone, Lone) {
        let dir = self.dir.path().join(name);
        fs::create_dir(&dir).unwrap();
        let (etcd, s3) = tokio::try_join!(Lone::etcd(&dir), Lone::garage(&dir)).unwrap();
        let [first, second] = [&etcd, &s3].map(|store| format!("['http://{}']", store.address));
        self.write_table(&format!("[1]\netcd = {first}\ns3 = {second}"));
        (etcd, s3)
    }

    async fn run(&self, command: &str) {
        let command = format!("{command} {}/backup {}", self.dir.path().display(), self.flag);
        let output = run_on(&self.first.config, &Vec::from_iter(command.split(' '))).await;
        assert!(output.status.success(), "{output:?}");
    }

    async fn await_cell_1(&self) {
        let is_led =
            async || self.first.service.get("operator", "/readyz?cell=1").await.status == 200;
        eventually("a leader of cell 1", is_led).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cell_that_is_restored_at_new_addresses_serves_with_no_restart() {
    let site = Site::start().await;
    let former = site.new_stores("former").await;
    site.first.service.cluster.operator().unwrap().add_cells(2).await.unwrap();
    site.await_cell_1().await;
    let bob = site.first.service.impatient("bob");
    eventually("a batch", async || bob.skip(0).await.is_ok()).await;
    assert_eq!(bob.cells().await.unwrap()[0].cell, 1);
    site.run("backup --out").await;

    drop(former);
    let _stores = site.new_stores("new").await;
    site.run("restore --cell 1 --replace --accept-loss --from").await;
    eventually("the next batch", async || bob.skip(1).await.is_ok()).await;
    bob.status(0).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_cell_is_added_on_a_bucket_that_holds_another_services() {
    let site = Site::start().await;
    let (_etcd, s3) = site.new_stores("another").await;
    let (metadata, blobs) = site.config.of_cell(1).unwrap().open().await.unwrap();
    let host = &shardproof_coordinator::host::OperatingSystem;
    opening::found(&*metadata, &blobs, host, <_>::default()).await.unwrap();
    let table = fs::read_to_string(site.dir.path().join("cells.toml")).unwrap();
    let bucket_alone = format!("[1]\ns3 = ['http://{}']", s3.address);
    site.write_table(&bucket_alone);
    site.first.service.impatient("operator").add_cells(2).await.unwrap_err();

    let term = metadata.lead("another").await.unwrap();
    let (sealed, _) = opening::open(term.clone(), blobs, 1, <_>::default()).await.unwrap();
    sealed.commit(vec![put(key::floor("carol"), &0u64)]).await.unwrap();
    term.resign().await;
    // Even a service that was once restored takes none, when it has looked for its own cells.
    site.write_table("");
    site.first.coordinator().process.kill();
    assert!(run_on(&site.first.config, &["restore"]).await.status.success());
    site.first.coordinator().process.restart().unwrap();
    site.first.service.cluster.operator().unwrap().cells().await.unwrap();
    site.write_table(&table);
    site.first.service.impatient("operator").add_cells(2).await.unwrap_err();

    site.write_table(&bucket_alone);
    site.first.service.impatient("operator").add_cells(2).await.unwrap_err();

    site.write_table("");
    site.first.service.cluster.operator().unwrap().add_cells(2).await.unwrap();
    site.await_cell_1().await;
}
