//! `shardproof doctor`, on sound deployments and on ones with something wrong.

use serde_json::Value;
use shardproof_lab::damage::{Lone, Meddler, Meddling};
use shardproof_store::{FORMAT, StoreConfig};

use crate::lone::{OnS3, log, run_on};
use crate::metadata_files::files;
use crate::service::skipped;
use crate::service::{SMALL, Service, Shape, eventually};

/// Its exit status, and its report.
async fn doctor(service: &Service, stores: &StoreConfig, more: &str) -> (Option<i32>, Value) {
    let flags = format!(
        "doctor --json --advertise http://here --open-admission --srs @srs --tls-cert \
         @cluster/config/coordinator.pem --tls-key @cluster/config/coordinator.key --tenants \
         @cluster/config/tenants.hashed.toml --receipt-key @cluster/config/receipts.key {more}"
    );
    let flags = flags.replace('@', service.folder.path("").to_str().unwrap());
    let output = run_on(stores, &flags.split_whitespace().collect::<Vec<_>>()).await;
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap())
}

/// The names of the checks that fail.
async fn failures(service: &Service, stores: &StoreConfig, more: &str) -> Vec<String> {
    let (status, report) = doctor(service, stores, more).await;
    println!("{report:#}");
    let failed = report["checks"].as_array().unwrap().iter().filter(|check| check["ok"] == false);
    let name = |check: &Value| check["name"].as_str().unwrap().split(' ').next().unwrap().into();
    let failed: Vec<_> = failed.map(name).collect();
    assert_eq!(status, Some(i32::from(!failed.is_empty())));
    failed
}

const TEST_SETUP: &str = "--allow-insecure-setup";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_passes_beside_a_running_service_and_leaves_nothing() {
    let site = OnS3::start(SMALL).await;
    assert_eq!(failures(&site.service, &site.config, TEST_SETUP).await, [""; 0]);
    let blobs = site.config.open().await.unwrap().1;
    assert_eq!(blobs.list("_doctor").await, Ok(Vec::new()));
    assert!(!log(site.coordinator()).contains("not leading"));

    let unwritable = StoreConfig { dir: "/proc/absent".into(), ..site.config.clone() };
    let flags = format!("{TEST_SETUP} --api-ca @absent");
    assert_eq!(failures(&site.service, &unwritable, &flags).await, ["folder", "api-ca"]);

    let seaweedfs = Lone::seaweedfs(&site.service.folder.path("")).await.unwrap();
    let other = Lone::config(&site.config.dir, &site.etcd.address, &seaweedfs.address);
    let failed = failures(&site.service, &other, TEST_SETUP).await;
    assert_eq!(failed, ["records"], "it is a sound S3, but not this etcd's bucket");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_names_the_format_of_the_stores() {
    let service = Service::start(SMALL).await;
    let (_, report) = doctor(&service, &service.stores(), TEST_SETUP).await;
    assert!(report.to_string().contains(&format!("in format {FORMAT}\"")), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_into_a_used_folder_names_that_folder() {
    let service = Service::start(SMALL).await;
    let out = service.folder.path("monday");
    let backup = ["backup", "--out", out.to_str().unwrap()];
    assert!(run_on(&service.stores(), &backup).await.status.success());
    let said = String::from_utf8(run_on(&service.stores(), &backup).await.stderr).unwrap();
    assert!(said.contains("monday: a backup needs a new folder"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_names_each_file_that_is_wrong() {
    let service = Service::start(SMALL).await;
    assert_eq!(failures(&service, &service.stores(), TEST_SETUP).await, [""; 0]);
    service.folder.run(0, "certify --dir cluster/config --hosts localhost --days 3");
    service.file("cluster/config/tenants.hashed.toml", b"operators = ['short']");
    let failed = failures(&service, &service.stores(), "--receipt-key @absent").await;
    assert_eq!(failed, ["setup", "tenants", "certificate", "receipt"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_names_an_authority_with_no_certificate_and_addresses_that_cannot_be_used() {
    let service = Service::start(SMALL).await;
    for (flags, name) in [
        ("--api-ca @cluster/config/coordinator.key", "api-ca"),
        ("--api 192.0.2.77:7400", "addresses"),
        ("--api 127.0.0.1:7400 --gateway 127.0.0.1:7400", "addresses"),
    ] {
        let flags = format!("{TEST_SETUP} {flags}");
        assert_eq!(failures(&service, &service.stores(), &flags).await, [name]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_in_the_setup_is_found() {
    let service = Service::start(SMALL).await;
    let mut setup = std::fs::read(service.folder.path("srs")).unwrap();
    setup[1000] ^= 1;
    service.file("srs", &setup);
    assert_eq!(failures(&service, &service.stores(), TEST_SETUP).await, ["setup"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_names_what_a_store_lacks() {
    let site = OnS3::start(SMALL).await;
    let bucket = Meddler::before(&site.garage.address).await.unwrap();
    let stores = Lone::config(&site.config.dir, &site.etcd.address, &bucket.address);
    type Rule = fn(&str) -> bool;
    let cases: [(Rule, u16, &[&str]); 5] = [
        (|_| true, 403, &["s3", "writes"]),
        (
            |it| it.starts_with("GET /shardproof/_doctor") && it.contains("/b1 "),
            404,
            &["consistency"],
        ),
        (|it| it.starts_with("PUT") && it.contains("X-Amz-Signature"), 403, &["signed"]),
        (|it| it.starts_with("GET") && it.contains("/cut/"), 404, &["interrupted"]),
        (|it| it.starts_with("POST"), 403, &["deletes"]),
    ];
    for (rule, status, expected) in cases {
        bucket.meddle(move |request| rule(request).then_some(Meddling::Answer(status)));
        assert_eq!(failures(&site.service, &stores, TEST_SETUP).await, expected);
    }
    bucket.meddle(|it| {
        let is_read = it.starts_with("GET /shardproof/_doctor") && it.contains("/a?");
        is_read.then_some(Meddling::Answer(200))
    });
    assert_eq!(failures(&site.service, &stores, TEST_SETUP).await, ["clock"]);
    bucket.meddle(|it| {
        (it.starts_with("GET") && it.contains("/a HTTP")).then_some(Meddling::Answer(200))
    });
    assert!(failures(&site.service, &stores, TEST_SETUP).await.contains(&"privacy".into()));

    let no_etcd = Lone::config(&site.config.dir, &site.garage.address, &site.garage.address);
    assert_eq!(failures(&site.service, &no_etcd, TEST_SETUP).await, ["etcd"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_fails_an_etcd_that_is_not_the_buckets() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let empty = Lone::etcd(&site.service.folder.path("")).await.unwrap();
    let stores = Lone::config(&site.config.dir, &empty.address, &site.garage.address);
    let metadata = stores.open().await.unwrap().0;
    eventually("it serves", async || metadata.leader().await.is_ok()).await;
    let failed = failures(&site.service, &stores, TEST_SETUP).await;
    assert_eq!(failed, ["records"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_fails_embedded_metadata_that_is_destroyed() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.cluster.coordinators[0].process.kill();
    assert_eq!(files(&service).len(), 2);
    files(&service).iter().for_each(|file| std::fs::write(file, "rubbish").unwrap());
    let failed = failures(&service, &service.stores(), TEST_SETUP).await;
    assert_eq!(failed, ["records"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_passes_stores_that_a_coordinator_would_mend_or_found_and_fails_old_ones() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (process, stores) = (&service.cluster.coordinators[0].process, service.stores());
    process.kill();
    let old = Vec::from_iter(files(&service).iter().map(|it| std::fs::read(it).unwrap()));
    std::fs::write(&files(&service)[0], "rubbish").unwrap();
    assert_eq!(failures(&service, &stores, TEST_SETUP).await, [""; 0]);
    assert_eq!(std::fs::read(&files(&service)[0]).unwrap(), b"rubbish");
    let empty = StoreConfig::embedded(service.folder.path("empty"));
    assert_eq!(failures(&service, &empty, &format!("{TEST_SETUP} --found")).await, [""; 0]);
    assert_eq!(failures(&service, &empty, TEST_SETUP).await, ["records"]);

    process.restart().unwrap();
    service.alice.skip(0).await.unwrap();
    process.kill();
    files(&service).iter().zip(old).for_each(|(file, old)| std::fs::write(file, old).unwrap());
    assert_eq!(failures(&service, &stores, TEST_SETUP).await, ["records"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_passes_while_the_leader_marks_as_fast_as_it_can() {
    let shape = || Shape { workers: 0, ..SMALL };
    let (site, embedded) = tokio::join!(OnS3::start(shape()), Service::start(shape()));
    for (service, stores) in [(&site.service, site.config.clone()), (&embedded, embedded.stores())]
    {
        let skipping = async {
            for batch in 0.. {
                service.alice.skip(batch).await.unwrap();
            }
        };
        tokio::select! {
            () = skipping => unreachable!(),
            failed = failures(service, &stores, TEST_SETUP) => assert_eq!(failed, [""; 0]),
        }
    }
}

#[test]
fn root_leaves_nothing_in_the_folder_of_a_coordinator_that_runs_as_another_user() {
    let folder = crate::common::Folder::new();
    std::fs::create_dir(folder.path("data")).unwrap();
    if std::os::unix::fs::chown(folder.path("data"), Some(65534), None).is_err() {
        return skipped("running as root in another user's folder, as this is not root");
    }
    let doctor = "doctor --advertise http://here --tenants absent --srs absent";
    for command in [doctor, "backup --out backup", "restore"] {
        folder.run(2, &format!("{command} --dir data"));
        assert_eq!(folder.path("data").read_dir().unwrap().count(), 0, "{command}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_names_settings_with_which_no_call_is_forwarded_or_no_cell_founded() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    site.service.folder.run(0, "configure --hosts localhost --out other");
    let silent = Meddler::before(&site.etcd.address).await.unwrap();
    silent.meddle(|_| Some(Meddling::Answer(503)));
    site.service
        .file("cells.toml", format!("[1]\netcd = ['http://{}']", silent.address).as_bytes());
    let tls = |scheme_and_host: &str, authority: &str| {
        format!("--api 127.0.0.1:7400 --api-tls --advertise {scheme_and_host}:7400 {authority}")
    };
    let ours = "--api-ca @cluster/config/ca.pem";
    for (flags, failed) in [
        (tls("https://127.0.0.1", ours), None),
        (tls("https://127.0.0.1", ""), Some("forwarding")),
        (tls("https://127.0.0.1", "--api-ca @other/ca.pem"), Some("forwarding")),
        (tls("https://elsewhere", ours), Some("forwarding")),
        (tls("http://127.0.0.1", ours), Some("forwarding")),
        (tls("127.0.0.1", ours), Some("forwarding")),
        ("--cells 2".into(), None),
        ("--cells 2 --cell-stores @cells.toml".into(), Some("cell")),
    ] {
        let found = failures(&site.service, &site.config, &format!("{TEST_SETUP} {flags}")).await;
        assert_eq!(found, failed.as_slice(), "{flags}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_leaves_the_reserve_of_a_full_bucket_to_the_leader() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let blobs = site.config.open().await.unwrap().1;
    eventually("the reserve", async || blobs.size("_reserve/room").await.is_ok()).await;
    site.coordinator().process.kill();
    let full = "HTTP/1.1 403 No\r\nContent-Length: 16\r\nConnection: close\r\n\r\nquota is reached";
    site.bucket.meddle(move |it| it.starts_with("PUT").then(|| Meddling::Say(full.into())));
    assert_eq!(failures(&site.service, &site.config, TEST_SETUP).await, ["writes"]);
    blobs.size("_reserve/room").await.unwrap();
}
