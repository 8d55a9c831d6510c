//! Work whose payslip had come is paid once, whatever a restore does to its receipt.

use std::fs;

use serde_json::json;
use shardproof_client::NumberedReceipt;
use shardproof_protocol::{Payslip, Says};
use shardproof_worker::RECORD_FILE;

use crate::restore::copy;
use crate::rig::{Rig, WORKERS, until};

impl Rig {
    /// Each worker's plain claim must be for just its part of `lost`, and only once.
    async fn expect_claims(&self, lost: &NumberedReceipt, files: &str) {
        let receipt = &lost.receipt.receipt;
        for (seat, worker) in self.cluster.fleet.workers().iter().enumerate() {
            let due = Payslip::of(receipt, worker.address).earned();
            if due == 0 {
                continue;
            }
            until("the run to be closed", async || {
                let mut notes = self.notes(seat).into_iter();
                notes.any(|it| it.job.run == receipt.run && matches!(it.says, Says::Closed(_)))
            })
            .await;
            self.earnings(0, seat, "");
            let claim = self.claim(0, files);
            let owed = claim["owed"].as_array().unwrap().iter().map(|it| [&it["run"], &it["cost"]]);
            assert_eq!(json!(Vec::from_iter(owed)), json!([[receipt.run, due]]));
            self.save("settled.json", claim);
            self.claim(1, &format!("{files} settled.json"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_unread_receipt_a_restore_has_lost_is_owed() {
    let rig = Rig::start(1, "", None).await;
    copy(&rig, "coordinator-0", "backup").await;
    rig.prove().await;
    rig.save("paid.json", rig.receipts(1).await);
    rig.prove().await;
    let feed = rig.receipts(2).await;
    rig.paid(&feed).await;
    copy(&rig, "backup", "coordinator-0").await;
    rig.expect_claims(&feed[1], "paid.json").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_market_reads_on_past_receipts_that_were_given_up_and_their_workers_have_claims() {
    let rig = Rig::start(1, "--recent-batches 1", None).await;
    rig.prove().await;
    rig.receipts(1).await;
    rig.folder.run(0, "backup --dir coordinator-0 --out backup");
    let archived = |number: u64| {
        let folders =
            ["receipt", "copy/receipt"].map(|it| format!("coordinator-0/blobs/archive/{it}"));
        let files = folders
            .into_iter()
            .flat_map(|it| fs::read_dir(rig.folder.path(&it)))
            .flatten()
            .flatten();
        let own = files.filter(|it| it.file_name().to_string_lossy().parse() == Ok(number));
        Vec::from_iter(own.map(|it| it.path()))
    };
    until("the archive", async || {
        rig.prove().await;
        archived(3).len() == 2
    })
    .await;
    let count = rig.prove().await.status.batch as usize + 1;
    let feed = rig.receipts(count).await;
    rig.paid(&feed).await;
    rig.save("paid.json", &feed[..2]);

    let process = &rig.cluster.coordinators[0].process;
    process.kill();
    [1, 2].into_iter().flat_map(archived).for_each(|file| fs::remove_file(file).unwrap());
    rig.folder.run(0, "restore --accept-loss --replace --dir coordinator-0 --from backup");
    process.restart().unwrap();
    rig.cluster.leader().await.unwrap();

    let service = format!("--url {} --token {}", rig.cluster.urls()[0], rig.operator_token());
    let receipts =
        |status, flags: &str| rig.folder.run(status, &format!("receipts {service} {flags}"));
    let fork = receipts(1, "--resume paid.json")["forked_at"].take();
    rig.save("new.json", receipts(0, &format!("--from {fork}")));
    let signer = rig.receipt_key().address();
    let tally = rig.folder.run(0, &format!("tally --signer {signer} new.json --paid paid.json"));
    assert_eq!(
        (&tally["lost"], tally["runs"].as_array().unwrap().len()),
        (&json!([1, 2]), count - 3)
    );
    assert_eq!(receipts(0, "--resume paid.json new.json"), json!([]));
    rig.expect_claims(&feed[2], "paid.json new.json").await;
}

/// A folder in the record's place takes no line, as a full disk does.
#[tokio::test(flavor = "multi_thread")]
async fn payslips_that_could_not_be_written_at_first_are_not_lost() {
    let rig = Rig::start(1, "", None).await;
    let records =
        (0..WORKERS).map(|seat| rig.folder.path(&format!("workers/{seat}/{RECORD_FILE}")));
    records.clone().for_each(|path| fs::create_dir(path).unwrap());
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let workers = rig.cluster.fleet.workers();
    let said = || {
        String::from_iter(workers.iter().map(|it| fs::read_to_string(it.process.log()).unwrap()))
    };
    until("a write to fail", async || said().contains(RECORD_FILE)).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    records.for_each(|path| fs::remove_dir(path).unwrap());
    rig.paid(&feed).await;
}

/// Its receipt had a lower number than any that the later backup has lost.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_owed_that_a_second_restore_from_a_later_backup_has_lost() {
    let rig = Rig::start(1, "", None).await;
    copy(&rig, "coordinator-0", "early").await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    rig.paid(&feed).await;
    rig.save("paid.json", feed);
    copy(&rig, "coordinator-0", "late").await;
    let restore = async |name| {
        fs::rename(rig.folder.path(name), rig.folder.path("backup")).unwrap();
        copy(&rig, "backup", "coordinator-0").await;
        fs::remove_dir_all(rig.folder.path("backup")).unwrap();
    };
    restore("early").await;
    rig.submit(0).await;
    let feed = rig.receipts(1).await;
    rig.paid(&feed).await;
    restore("late").await;
    rig.expect_claims(&feed[0], "paid.json").await;
}
