//! What a machine's owner can see and show, by the commands of docs/workers.md and docs/market.md.

mod restores;

use std::fs;

use serde_json::{Value, json};
use shardproof_client::NumberedReceipt;
use shardproof_lab::cluster::Role;
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_lab::operator::await_workers;
use shardproof_pay::Promised;
use shardproof_protocol::api::{Credit, Receipt, VerdictSummary};
use shardproof_protocol::{
    Accepted, Address, Id, Identity, JobName, Note, Payslip, Says, SignedNote, SignedReceipt,
};
use shardproof_system::KeyFile;
use shardproof_worker::{Entry, RECORD_FILE, read_record};

use crate::restore::copy;
use crate::rig::{Rig, TENANT, WORKERS, in_repository, until};

impl Rig {
    fn receipt_key(&self) -> Identity {
        Identity::load(self.cluster.credentials.file(RECEIPT_KEY)).unwrap()
    }

    fn save(&self, name: &str, value: impl serde::Serialize) {
        fs::write(self.folder.path(name), json!(value).to_string()).unwrap();
    }

    fn notes(&self, seat: usize) -> Vec<Note> {
        let path = self.folder.path(&format!("workers/{seat}/{RECORD_FILE}"));
        let note = |entry| if let Entry::Note(signed) = entry { Some(signed.note) } else { None };
        read_record(&path, u64::MAX).unwrap_or_default().into_iter().filter_map(note).collect()
    }

    /// Once each worker has all its payslips: the seats and addresses of those that have any.
    async fn paid(&self, feed: &[NumberedReceipt]) -> Vec<(usize, Address)> {
        self.save("feed.json", feed);
        let mut paid = Vec::new();
        for (seat, worker) in self.cluster.fleet.workers().iter().enumerate() {
            let receipts = feed.iter().map(|entry| &entry.receipt.receipt);
            let own = receipts.filter(|it| it.workers.iter().any(|w| w.worker == worker.address));
            let due: Vec<_> =
                own.map(|it| Says::Payslip(Payslip::of(it, worker.address))).collect();
            let path = self.folder.path(&format!("workers/{seat}/{RECORD_FILE}"));
            until("every payslip", async || {
                let record = read_record(&path, u64::MAX).unwrap_or_default();
                let says =
                    |due: &Says, entry: &_| matches!(entry, Entry::Note(it) if it.note.says == *due);
                due.iter().all(|due: &Says| record.iter().any(|entry| says(due, entry)))
            })
            .await;
            paid.extend((!due.is_empty()).then_some((seat, worker.address)));
        }
        assert!(!paid.is_empty());
        paid
    }

    /// One of them whose answer to the first step is in the first proof. Another may only have been late.
    async fn earner(&self, feed: &[NumberedReceipt]) -> (usize, Address) {
        let is_used = |(_, worker): &(usize, Address)| {
            let lines = Payslip::of(&feed[0].receipt.receipt, *worker).lines;
            lines.iter().any(|line| matches!(line, (_, 0, Credit::Used | Credit::UsedHedge)))
        };
        self.paid(feed).await.into_iter().find(is_used).unwrap()
    }

    #[track_caller]
    fn earnings(&self, status: i32, seat: usize, flags: &str) -> Value {
        let signer = self.receipt_key().address();
        let flags = format!("--dir workers/{seat} --signer {signer} --claim claim.json {flags}");
        self.folder.run(status, &format!("earnings {flags}"))
    }

    #[track_caller]
    fn claim(&self, status: i32, receipts: &str) -> Value {
        let signer = self.receipt_key().address();
        self.folder
            .run(status, &format!("claim claim.json --signer {signer} --receipts {receipts}"))
    }

    fn tally(&self) -> Value {
        let signer = self.receipt_key().address();
        self.folder.run(0, &format!("tally --signer {signer} feed.json --from 0"))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_has_had_no_work_has_earned_nothing() {
    let rig = Rig::start(1, "", None).await;
    assert!(!rig.folder.path(&format!("workers/0/{RECORD_FILE}")).exists());
    assert_eq!(rig.earnings(0, 0, "")["earned"], 0);
    rig.earnings(2, WORKERS, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn through_crashes_each_worker_sees_what_the_market_pays_and_has_no_claim() {
    const JOBS: u64 = 24;
    let rig = Rig::start(3, "--recent-batches 2", None).await;
    let workers = rig.cluster.fleet.workers();
    let mut accepted = 0;
    for batch in 0..JOBS {
        rig.submit(batch).await;
        match batch % 6 {
            1 => workers[batch as usize / 6].process.kill(),
            2 | 5 => {
                // Rounds of notes come every second, so some of these fall within a job.
                tokio::time::sleep(std::time::Duration::from_millis(7 * batch)).await;
                rig.cluster.leader().await.unwrap().process.restart().unwrap();
            }
            3 => {
                rig.receipts(batch as usize + 1).await;
                workers[batch as usize / 6].process.restart().unwrap();
                await_workers(&rig.operator, WORKERS).await.unwrap();
            }
            _ => {}
        }
    }
    let paid = rig.paid(&rig.receipts(JOBS as usize).await).await;
    let tally = rig.tally();
    for (seat, worker) in paid {
        let earnings = rig.earnings(0, seat, "--all");
        assert_eq!(earnings["proved_cost"], tally["proved_cost"][worker.to_string()]);
        assert_eq!((&earnings["awaited"], &earnings["worthless_notes"]), (&json!([]), &json!(0)));
        assert_eq!(
            rig.claim(1, "feed.json"),
            json!({"stands": false, "owed": [], "without_receipt": []})
        );
        accepted += earnings["accepted"].as_u64().unwrap();
    }
    assert!(accepted > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_credits_accepted_work_to_another_is_shown_up() {
    let accomplice = Address([9; 20]);
    let rig =
        Rig::of("underpayer", 1, &format!("--accomplice {accomplice} --no-hedging"), None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let (paid, mut owed) = (rig.paid(&feed).await, 0);
    for (seat, worker) in paid {
        let earnings = rig.earnings(1, seat, "");
        let claim = &rig.claim(0, "feed.json")["owed"][0];
        let own = &earnings["underpaid"][feed[0].receipt.receipt.run.to_string()];
        assert_eq!((&claim["worker"], &claim["missing"]), (&json!(worker), &own["missing"]));
        owed += claim["cost"].as_u64().unwrap();
    }
    assert_eq!(rig.tally()["proved_cost"][accomplice.to_string()]["used"], owed);

    // One that never issues the receipt can only be asked for it.
    rig.save("none.json", json!([]));
    assert_eq!(rig.claim(1, "none.json")["without_receipt"][0]["batch"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_cannot_add_to_its_notes_nor_a_coordinator_tell_the_market_less() {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let (seat, worker) = rig.earner(&feed).await;
    rig.earnings(0, seat, "--all");

    let mut cheaper = feed[0].receipt.receipt.clone();
    cheaper.costs[0] -= 1;
    rig.save(
        "cheaper.json",
        [NumberedReceipt::from(SignedReceipt::sign(&rig.receipt_key(), cheaper))],
    );
    assert_eq!(rig.claim(0, "cheaper.json")["owed"][0]["worker"], json!(worker));

    let honest = fs::read_to_string(rig.folder.path("claim.json")).unwrap();
    let notes: Vec<Value> = serde_json::from_str(&honest).unwrap();
    rig.save("claim.json", [notes.clone(), notes].concat());
    assert_eq!(rig.claim(1, "feed.json")["owed"], json!([]));
    let stranger = Address([9; 20]).to_string();
    for (from, to) in
        [("\"accepted\":[", "\"accepted\":[[0,0,1],"), (&worker.to_string(), &stranger)]
    {
        fs::write(rig.folder.path("claim.json"), honest.replace(from, to)).unwrap();
        assert!(rig.claim(1, "feed.json")["reason"].as_str().unwrap().contains("not signed"));
    }
}

/// The coordinator credits a worker's answers to an address of its own, and sends the worker the
/// notes of that address. They add up, and no claim could be made of them.
#[tokio::test(flavor = "multi_thread")]
async fn notes_about_another_worker_are_no_earnings() {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    let (seat, _) = rig.paid(&rig.receipts(1).await).await[0];
    let path = rig.folder.path(&format!("workers/{seat}/{RECORD_FILE}"));
    let readdress = |entry| {
        let Entry::Note(signed) = entry else { return None };
        let note = Note { worker: Address([9; 20]), ..signed.note };
        let entry = Entry::Note(SignedNote::sign(&rig.receipt_key(), note).into());
        Some(format!("{}\n", json!(entry)))
    };
    rig.cluster.fleet.workers()[seat].process.kill();
    let notes = read_record(&path, u64::MAX).unwrap().into_iter().filter_map(readdress);
    let notes = Vec::from_iter(notes);
    fs::write(&path, notes.concat()).unwrap();

    let earnings = rig.earnings(0, seat, "");
    assert_eq!((&earnings["earned"], &earnings["accepted"]), (&json!(0), &json!(0)), "{earnings}");
    assert_eq!(earnings["worthless_notes"], notes.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_stands_against_a_receipt_that_is_worth_less_than_its_payslip() {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let (seat, _) = rig.earner(&feed).await;
    rig.earnings(0, seat, "--all");
    let changes: [fn(&mut Receipt); 4] = [
        // Pay is by cost, and so this alone takes nothing.
        |receipt| receipt.chunk_rows = 0,
        |receipt| receipt.proved = false,
        |receipt| receipt.run = Id::default(),
        |receipt| {
            let lines = receipt.workers.iter_mut().flat_map(|account| &mut account.lines);
            lines.filter(|it| it.credit.is_earned()).for_each(|it| it.credit = Credit::Redone);
        },
    ];
    for (at, change) in changes.into_iter().enumerate() {
        let mut receipt = feed[0].receipt.receipt.clone();
        change(&mut receipt);
        let signed = SignedReceipt::sign(&rig.receipt_key(), receipt);
        rig.save("feed.json", [NumberedReceipt::from(signed)]);
        rig.tally();
        let pays = ["earned", "proved", "earned", "used"][at];
        // Such a change takes nothing from a worker whose market pays for every earned credit.
        rig.claim(i32::from(at != 2), "feed.json");
        let owed =
            rig.claim(i32::from(at == 0), &format!("feed.json --pays {pays}"))["owed"].take();
        assert_eq!(owed.as_array().unwrap().len(), usize::from(at > 0));
    }
}

/// Its folder is put back to before the restore, as if it had left just before the receipt.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_was_away_across_a_restore_gets_the_payslip_of_a_number_that_it_is_past() {
    let rig = Rig::start(1, "", None).await;
    copy(&rig, "coordinator-0", "backup").await;
    rig.submit(0).await;
    rig.paid(&rig.receipts(1).await).await;
    let file = |seat, name| rig.folder.path(&format!("workers/{seat}/{name}"));
    let places = Vec::from_iter((0..WORKERS).map(|seat| fs::read(file(seat, "earnings-place"))));

    copy(&rig, "backup", "coordinator-0").await;
    rig.submit(0).await;
    let (feed, workers) = (rig.receipts(1).await, rig.cluster.fleet.workers());
    rig.paid(&feed).await;
    for (seat, place) in places.into_iter().enumerate() {
        let Ok(place) = place else { continue };
        workers[seat].process.kill();
        fs::write(file(seat, "earnings-place"), place).unwrap();
        fs::write(file(seat, RECORD_FILE), "").unwrap();
        workers[seat].process.restart().unwrap();
    }
    rig.paid(&feed).await;
}

/// A claim on a run that has no payslip, and the receipt of another run of its batch.
async fn with_a_lost_run(change: fn(&mut Receipt)) -> (Rig, u64) {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let worker = Address([9; 20]);
    let mut other = Receipt { run: Id::default(), ..feed[0].receipt.receipt.clone() };
    let job = JobName { tenant: other.tenant.clone(), batch: 0, run: Id([1; 16]) };
    let says = Says::Accepted(vec![Accepted(0, 1, 0)]);
    rig.save(
        "claim.json",
        [SignedNote::sign(&rig.receipt_key(), Note { worker, job, says, terms: None })],
    );
    change(&mut other);
    let cost = other.cost(1);
    rig.save("feed.json", [NumberedReceipt::from(SignedReceipt::sign(&rig.receipt_key(), other))]);
    (rig, cost)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verdict_voids_a_claim_for_accepted_answers() {
    let (rig, cost) = with_a_lost_run(|receipt| receipt.run = Id([1; 16])).await;
    assert_eq!(rig.claim(0, "feed.json")["owed"][0]["cost"], cost);
    let verdict = VerdictSummary {
        cell: 0,
        number: 0,
        worker: Address([9; 20]),
        tenant: TENANT.into(),
        batch: 0,
        chunk: 0,
        step: "wires".into(),
        evidence: Default::default(),
        at: 0,
    };
    rig.save("verdicts.json", [verdict]);
    rig.claim(1, "feed.json verdicts.json");
}

/// The run may be live, with lies in it that nobody has checked yet.
#[tokio::test(flavor = "multi_thread")]
async fn the_receipt_of_another_run_of_its_batch_does_not_show_that_a_run_is_lost() {
    let (rig, _) = with_a_lost_run(|_| ()).await;
    assert_eq!(rig.claim(1, "feed.json")["without_receipt"][0]["run"], json!(Id([1; 16])));
}

/// The only worker holds each reply back, so the run is live at both restores.
#[tokio::test(flavor = "multi_thread")]
async fn accepted_work_of_a_lost_run_is_owed() {
    // Only then does a restore keep a live run.
    let rig = Rig::start(1, "--mark-lag 0", None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    rig.save("feed.json", &feed);
    copy(&rig, "coordinator-0", "before").await;
    rig.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    let slow = Role::Rogue(vec!["--behaviour".into(), "wait:2000".into()]);
    rig.cluster.fleet.add(vec![slow]).unwrap();
    rig.submit(1).await;
    let told = |kind: fn(&Says) -> bool| rig.notes(WORKERS).iter().any(|it| kind(&it.says));
    until("an accepted answer", async || told(|it| matches!(it, Says::Accepted(_)))).await;

    // A restore that keeps the run gives no claim.
    copy(&rig, "coordinator-0", "backup").await;
    copy(&rig, "backup", "coordinator-0").await;
    let notes = rig.notes(WORKERS).len();
    until("the run to go on", async || rig.notes(WORKERS).len() > notes).await;
    assert_eq!(rig.earnings(0, WORKERS, "")["closed"], json!([]));
    assert_eq!(rig.claim(1, "feed.json")["without_receipt"][0]["batch"], 1);

    // The worker is away during the one that loses it.
    let worker = &rig.cluster.fleet.workers()[WORKERS];
    worker.process.kill();
    fs::remove_dir_all(rig.folder.path("backup")).unwrap();
    fs::rename(rig.folder.path("before"), rig.folder.path("backup")).unwrap();
    copy(&rig, "backup", "coordinator-0").await;
    worker.process.restart().unwrap();
    until("the run to be closed", async || told(|it| matches!(it, Says::Closed(_)))).await;

    let (_, promised) = Promised::gather(&rig.notes(WORKERS)).pop_first().unwrap();
    let cost: u64 = promised.accepted.iter().map(|it| feed[0].receipt.receipt.cost(it.1)).sum();
    assert_eq!(rig.earnings(0, WORKERS, "")["closed"], json!([promised.job.run]));
    let claim = rig.claim(0, "feed.json");
    let owed = ["worker", "tenant", "batch", "cost", "lost"].map(|it| &claim["owed"][0][it]);
    assert_eq!(json!(owed), json!([worker.address, TENANT, 1, cost, true]));
    assert_eq!(claim["without_receipt"], json!([]));
    rig.save("settled.json", claim);
    rig.claim(1, "feed.json settled.json");
}

/// A rehearsal has production's key and deployment, and knows nothing of its later runs.
#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsal_gives_no_claim_for_its_own_runs_or_for_one_that_is_live_in_production() {
    let mut rig = Rig::start(1, "", None).await;
    rig.save("feed.json", json!([]));
    rig.folder.run(0, "backup --dir coordinator-0 --out backup");
    rig.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    let slow = Role::Rogue(vec!["--behaviour".into(), "wait:2000".into()]);
    rig.cluster.fleet.add(vec![slow]).unwrap();
    let runs = |rig: &Rig| Promised::gather(&rig.notes(WORKERS)).len();
    rig.submit(0).await;
    until("an accepted answer", async || runs(&rig) == 1).await;

    // The rehearsal takes production's ports, so that the worker dials it.
    let process = &rig.cluster.coordinators[0].process;
    process.kill();
    fs::rename(rig.folder.path("coordinator-0"), rig.folder.path("production")).unwrap();
    rig.folder.run(0, "restore --rehearsal --dir coordinator-0 --from backup");
    process.restart().unwrap();
    // Production's client would refuse it.
    rig.tenant.client =
        shardproof_client::Client::new(rig.cluster.tenant(TENANT).unwrap()).unwrap();
    rig.submit(1).await;
    // That takes six seconds, and notes go out every second.
    let passed = async || rig.tenant.client.status(1).await.unwrap().barriers_passed;
    until("answers in the rehearsal", async || passed().await >= 3).await;
    assert_eq!((runs(&rig), rig.earnings(0, WORKERS, "--all")["closed"].take()), (1, json!([])));
    rig.claim(1, "feed.json");
}

/// The coordinator's notes agree with each other, and call each `wires` the cheapest step.
#[tokio::test(flavor = "multi_thread")]
async fn notes_that_name_cheaper_steps_than_were_answered_are_shown_up() {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let receipt = &feed[0].receipt.receipt;
    let cheapest = (0..receipt.steps.len() as u32).min_by_key(|&it| receipt.cost(it)).unwrap();
    let cheapen = |barrier: &mut u32| *barrier = if *barrier == 0 { cheapest } else { *barrier };
    let mut understated = 0;
    for (seat, worker) in rig.paid(&feed).await {
        let lines = Payslip::of(receipt, worker).lines;
        let answers = Vec::from_iter(lines.iter().filter(|it| it.2.is_earned()));
        until("every note", async || rig.earnings(0, seat, "")["accepted"] == answers.len()).await;
        let honest = rig.earnings(0, seat, "");
        assert_eq!((&honest["accepted_cost"], &honest["unlisted"]), (&honest["earned"], &json!(0)));
        if answers.iter().all(|it| it.1 != 0) {
            continue;
        }

        rig.cluster.fleet.workers()[seat].process.kill();
        let path = rig.folder.path(&format!("workers/{seat}/{RECORD_FILE}"));
        let mut record = read_record(&path, u64::MAX).unwrap();
        for entry in &mut record {
            let Entry::Note(signed) = entry else { continue };
            match &mut signed.note.says {
                Says::Accepted(answers) => answers.iter_mut().for_each(|it| cheapen(&mut it.1)),
                Says::Payslip(slip) => slip.lines.iter_mut().for_each(|it| cheapen(&mut it.1)),
                Says::Closed(_) => {}
            }
            **signed = SignedNote::sign(&rig.receipt_key(), signed.note.clone());
        }
        fs::write(&path, String::from_iter(record.iter().map(|it| format!("{}\n", json!(it)))))
            .unwrap();
        let earnings = rig.earnings(1, seat, "");
        assert_eq!(earnings["underpaid"], json!({}));
        understated += earnings["understated"][receipt.run.to_string()].as_u64().unwrap();
    }
    let wires = receipt.workers.iter().flat_map(|it| &it.lines);
    let wires = wires.filter(|it| it.barrier == 0 && it.credit.is_earned()).count() as u64;
    assert!(wires > 0);
    assert_eq!(understated, wires * (receipt.cost(0) - receipt.cost(cheapest)));
}

/// After a restore another run takes the number of the payslip's receipt, and its own run ends again.
#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_was_paid_is_not_paid_again_by_a_later_receipt_or_claim() {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    let feed = rig.receipts(1).await;
    let (seat, worker) = rig.earner(&feed).await;
    rig.earnings(0, seat, "--all");
    let due = rig.tally()["proved_cost"].take();

    let (own, key) = (&feed[0].receipt.receipt, rig.receipt_key());
    let other = SignedReceipt::sign(&key, Receipt { run: Id::default(), ..own.clone() });
    let again = Receipt { number: 1, previous: Some(other.digest), ..own.clone() };
    rig.save("paid.json", [NumberedReceipt::from(other)]);
    rig.save("new.json", [NumberedReceipt::from(SignedReceipt::sign(&key, again))]);
    let mut settled = rig.claim(0, "paid.json");
    rig.save("settled.json", &settled);

    let words = format!("tally new.json --signer {} --paid paid.json settled.json", key.address());
    let (tally, cost) = (rig.folder.run(0, &words), settled["owed"][0]["cost"].as_u64().unwrap());
    let earned = |costs: &Value| {
        let own = &costs[worker.to_string()];
        ["used", "used_hedge", "redone"].iter().filter_map(|it| own[it].as_u64()).sum::<u64>()
    };
    assert_eq!((earned(&due), earned(&tally["proved_cost"])), (cost, 0));
    assert_eq!(tally["settled"], json!({ own.run.to_string(): { worker.to_string(): cost } }));
    rig.claim(1, "paid.json settled.json");
    rig.claim(1, "paid.json settled.json new.json");

    // What the worker did beyond the claim is still paid.
    settled["owed"][0]["cost"] = (cost - 7).into();
    rig.save("settled.json", settled);
    assert_eq!(earned(&rig.folder.run(0, &words)["proved_cost"]), 7);
    assert_eq!(rig.claim(0, "paid.json settled.json")["owed"][0]["cost"], 7);

    // A file that is given twice counts once, and a second claim that is paid counts too.
    assert_eq!(earned(&rig.folder.run(0, &format!("{words} settled.json"))["proved_cost"]), 7);
    let rest = rig.claim(0, "paid.json settled.json settled.json");
    assert_eq!([&rest["owed"][0]["cost"], &rest["owed"][0]["paid_before"]], [7, cost - 7]);
    rig.save("rest.json", rest);
    assert_eq!(earned(&rig.folder.run(0, &format!("{words} rest.json"))["proved_cost"]), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tally_goes_on_across_a_change_of_key_and_empty_files_hide_no_gap() {
    let rig = Rig::start(1, "", None).await;
    rig.prove().await;
    rig.prove().await;
    let (feed, new_key) = (rig.receipts(2).await, Identity::generate());
    let second = SignedReceipt::sign(&new_key, feed[1].receipt.receipt.clone());
    rig.save("none.json", [0; 0]);
    rig.save("paid.json", &feed[..1]);
    rig.save("new.json", [NumberedReceipt::from(second)]);
    let [old, new] = [feed[0].receipt.signer, new_key.address()].map(|it| format!("--signer {it}"));
    rig.folder.run(1, &format!("tally new.json {old} --paid paid.json"));
    rig.folder.run(0, &format!("tally new.json {old} {new} --paid paid.json"));
    rig.folder.run(1, &format!("tally new.json {new} --paid none.json"));
    rig.folder.run(0, &format!("tally paid.json {old} --paid none.json"));
}

#[test]
fn the_notes_that_a_worker_of_80150ee_stored_are_still_well_signed() {
    let path = in_repository("crates/service/cli/tests/operator/earnings-80150ee.jsonl");
    let record = read_record(&path, u64::MAX).unwrap();
    let [Entry::Note(accepted), Entry::Computed(14), Entry::Note(payslip)] = &record[..] else {
        panic!("a line was left out");
    };
    assert!(accepted.is_by(accepted.signer) && payslip.is_by(accepted.signer));
    let (_, promised) = Promised::gather([&accepted.note, &payslip.note]).pop_first().unwrap();
    let mut paid = promised.payslips[0].clone();
    assert_eq!(promised.shortfall(&paid), None);
    paid.lines.remove(0);
    assert_eq!(promised.shortfall(&paid).unwrap().cost, paid.costs[0]);
}
