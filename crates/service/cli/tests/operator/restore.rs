//! A market that pays by the feed while the service is restored from a copy of both stores.

use std::{collections::BTreeSet, fs, process::Command};

use serde_json::{Value, json};
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_protocol::Identity;
use shardproof_system::KeyFile;

use crate::rig::{Rig, get};

/// Stops the coordinator, and puts a copy of one folder in the place of another.
pub async fn copy(rig: &Rig, from: &str, to: &str) {
    let (process, to) = (&rig.cluster.coordinators[0].process, rig.folder.path(to));
    process.kill();
    drop(fs::remove_dir_all(&to));
    let copied = Command::new("cp").arg("-a").arg(rig.folder.path(from)).arg(to).status();
    assert!(copied.unwrap().success());
    // Without this, the workers would stop a coordinator whose stores have gone back.
    if from == "backup" {
        rig.folder.run(0, "restore --dir coordinator-0");
    }
    process.restart().unwrap();
    rig.cluster.leader().await.unwrap();
}

/// Submits a batch to an idle service, and waits for its receipt.
async fn add(rig: &Rig, batch: u64) {
    let before = rig.receipts(0).await.len();
    rig.submit(batch).await;
    rig.receipts(before + 1).await;
}

fn runs(feed: &Value) -> BTreeSet<String> {
    let run = |entry: &Value| entry["receipt"]["receipt"]["run"].as_str().unwrap().to_owned();
    feed.as_array().unwrap().iter().map(run).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_market_is_told_of_a_fork_and_pays_every_run_once() {
    let rig = Rig::start(1, "--recent-batches 1", None).await;
    let (token, workers) = (rig.operator_token(), rig.cluster.fleet.workers());
    let service = format!("--url {} --token {token}", rig.cluster.urls()[0]);
    let signer = Identity::load(rig.cluster.credentials.file(RECEIPT_KEY)).unwrap().address();
    let receipts =
        |status, flags: &str| rig.folder.run(status, &format!("receipts {service} {flags}"));
    let tally =
        |status, args: &str| rig.folder.run(status, &format!("tally --signer {signer} {args}"));
    let save = |name, feed: &Value| fs::write(rig.folder.path(name), feed.to_string()).unwrap();

    // Batch 2 is live in the backup, so its run ends in both histories.
    add(&rig, 0).await;
    add(&rig, 1).await;
    workers.iter().for_each(|worker| worker.process.freeze());
    rig.submit(2).await;
    copy(&rig, "coordinator-0", "backup").await;
    workers.iter().for_each(|worker| worker.process.thaw());
    rig.receipts(3).await;
    add(&rig, 3).await;
    add(&rig, 4).await;
    let old = receipts(0, "");
    save("old.json", &old);

    // Before the feed is as long as it was, a number is enough to show the fork.
    // Batch 2 gets a fresh run, and so a second receipt.
    copy(&rig, "backup", "coordinator-0").await;
    rig.receipts(4).await;
    let ask = async |path: &str| get(&rig.cluster.coordinators[0], path, &token).await;
    for path in ["/v1/receipts?from=5", "/v1/receipts.csv?from=5"] {
        let (status, refusal) = ask(path).await;
        assert!(status == 409 && refusal.contains("\"forked\""), "{status} {refusal}");
    }

    // Afterwards it takes the digest, which the next receipt contradicts as well.
    add(&rig, 3).await;
    add(&rig, 4).await;
    let last = old[4]["receipt"]["digest"].as_str().unwrap();
    assert_eq!(ask(&format!("/v1/receipts?from=5&after={last}")).await.0, 409);
    receipts(1, &format!("--from 5 --after {last}"));
    save("read-on.json", &receipts(0, "--from 5"));
    assert_eq!(tally(1, "old.json read-on.json")["receipt"], 5);
    assert_eq!(tally(1, &format!("read-on.json --after {last}"))["receipt"], 5);
    assert_eq!(tally(1, "read-on.json --paid old.json")["receipt"], 5);

    // Receipt 2 is the same in both histories if the same workers happened to do the same work.
    let all = receipts(0, "");
    let fork = (0..4).find(|&n| old[n] != all[n]).unwrap();
    assert!(fork >= 2);
    assert_eq!(receipts(1, "--resume old.json")["forked_at"], fork);
    save("new.json", &receipts(0, &format!("--from {fork}")));
    let due = tally(0, "new.json --paid old.json");
    assert_eq!(due["runs"], json!(&runs(&all) - &runs(&old)));
    assert_eq!(due["runs"].as_array().unwrap().len(), 3);
    assert_eq!(due["forked_at"], fork);

    add(&rig, 5).await;
    let next = receipts(0, "--resume old.json new.json");
    save("next.json", &next);
    let due = tally(0, "next.json --paid old.json new.json");
    assert_eq!((&due["runs"], &due["from"]), (&json!(runs(&next)), &json!(6)));
    assert_eq!(due["forked_at"], Value::Null);

    // A gap, another order, a splice, and a gap that is hidden by the unsigned numbers.
    let mut renumbered = all[2].clone();
    renumbered["number"] = json!(1);
    for feed in [
        json!([all[0], all[2]]),
        json!([all[1], all[0]]),
        json!([old[3], all[4]]),
        json!([all[0], renumbered]),
    ] {
        save("bad.json", &feed);
        tally(1, "bad.json");
    }
    tally(1, "next.json --from 0");
}

#[test]
fn a_backup_of_the_wrong_folder_names_it_and_creates_nothing() {
    let folder = crate::common::Folder::new();
    std::fs::create_dir(folder.path("empty")).unwrap();
    for dir in ["empty", "absent"] {
        let mut backup = std::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
        backup.args(["backup", "--out", "out", "--dir", dir]).current_dir(&folder.0);
        let output = backup.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && said.contains(&format!("{dir} holds no stores")),
            "{said}"
        );
    }
    let count = |name| std::fs::read_dir(folder.path(name)).unwrap().count();
    assert!(count("empty") == 0 && !folder.path("absent").exists() && !folder.path("out").exists());
}
