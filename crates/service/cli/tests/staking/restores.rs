//! Work that the contract has paid is paid just once, though a restore loses its receipt.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use axum::http::{StatusCode, Uri};
use serde_json::json;
use shardproof_lab::process::Process;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Member, Stage, until};
use shardproof_market::{MarketClient, U256, owner};
use shardproof_protocol::api::Credit;
use shardproof_protocol::{Identity, JobName, Note, Payslip, Says, SignedNote, Ticket};
use shardproof_system::KeyFile;
use shardproof_worker::RECORD_FILE;

use crate::faults::maintain;
use crate::pay::without_judges;

pub async fn await_notes(member: &Member, kind: &str, count: usize) {
    let record = || fs::read_to_string(member.dir.join(RECORD_FILE));
    until(kind, async || Ok(record()?.matches(kind).count() >= count)).await.unwrap();
}

async fn restore(stage: &Stage) {
    let coordinator = &stage.cluster.coordinators[0];
    coordinator.process.kill();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    maintain(stage, "restore --replace --accept-loss --from").await;
}

/// The worker has collected for two runs, of which the service has lost one. Returns the pay for each.
/// With a `whole_history`, that run came after an earlier restore of the same backup.
async fn lose_a_paid_receipt(stage: &Stage, whole_history: bool) -> (Member, Process, U256) {
    let member = stage.enrol("worker").await.unwrap();
    let (worker, coordinator) =
        (stage.start(&member, None).unwrap(), &stage.cluster.coordinators[0]);
    stage.prove(0).await.unwrap();
    let each = stage.tally().await.unwrap()[&member.address];
    coordinator.process.kill();
    maintain(stage, "backup --out").await;
    if whole_history {
        restore(stage).await;
    }
    stage.prove(0).await.unwrap();
    assert_eq!(stage.collect(&member, each + each).await.unwrap(), each + each);
    await_notes(&member, "\"receipt\":1", 1).await;
    stage.market.kill();
    restore(stage).await;
    await_notes(&member, "\"closed\"", 1).await;
    (member, worker, each)
}

#[tokio::test]
async fn no_claim_stands_against_the_restored_feed_for_what_the_contract_has_paid() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let (member, _worker, _) = lose_a_paid_receipt(&stage, false).await;
    stage.market.restart().unwrap();
    stage.collect(&member, U256::ZERO).await.unwrap();
    stage.tally().await.unwrap();
    let run = async |words: &str| stage.run(words, &member.owner).await;
    let signer = run("earnings --dir worker").await.unwrap()["signers"][0].take();
    let claim =
        format!("claim claim.json --receipts receipts.json --signer {}", signer.as_str().unwrap());
    let stands_offline = async || {
        run("earnings --dir worker --claim claim.json --all").await?;
        let mut offline = std::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
        Ok(offline.args(claim.split(' ')).current_dir(dir.path()).output()?.status.success())
    };
    until("the feed alone shows a lost run", stands_offline).await.unwrap();
    crate::assert_refused(run(&claim).await, "the claim does not stand");
}

#[tokio::test]
async fn pay_whose_receipt_the_books_have_lost_too_does_not_come_out_of_later_pay() {
    lose_the_books_too(false).await;
}

#[tokio::test]
async fn nor_does_that_of_a_history_of_which_no_receipt_is_left() {
    lose_the_books_too(true).await;
}

#[tokio::test]
async fn a_payslip_counts_though_no_receipt_of_the_first_history_is_left() {
    lose_every_receipt_and_the_books(0).await;
}

#[tokio::test]
async fn also_in_a_later_cell() {
    lose_every_receipt_and_the_books(1).await;
}

/// The later pay is for a run of the other cell.
async fn lose_every_receipt_and_the_books(cell: usize) {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.cluster.coordinators[0].process.kill();
    maintain(&stage, "backup --out").await;
    stage.prove(cell).await.unwrap();
    let each = stage.tally().await.unwrap()[&member.address];
    assert_eq!(stage.collect(&member, each).await.unwrap(), each);
    await_notes(&member, "\"receipt\":0", 1).await;
    stage.market.kill();
    restore(&stage).await;
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    stage.prove(1 - cell).await.unwrap();
    stage.market.restart().unwrap();
    assert_eq!(stage.collect(&member, U256::ZERO).await.unwrap(), U256::ZERO);
    let said = stage.run("stake collect --dir worker", &member.owner).await.unwrap();
    assert_eq!(said["collected"], json!(each.to_string()));
}

/// See journal/bugs/lost-history-is-another-services.md.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_payslip_counts_though_its_cell_was_added_after_the_backup() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.cluster.coordinators[0].process.kill();
    maintain(&stage, "backup --out").await;
    prove_in_a_new_cell(&stage).await;
    let lost = stage.tally().await.unwrap()[&member.address];
    assert_eq!(stage.collect(&member, lost).await.unwrap(), lost);
    await_notes(&member, "\"receipt\":0", 1).await;
    stage.market.kill();
    restore(&stage).await;
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    stage.prove(0).await.unwrap();
    let later = stage.tally().await.unwrap()[&member.address];
    stage.market.restart().unwrap();
    stage.collect(&member, later).await.unwrap();
    stage.run("stake collect --dir worker", &member.owner).await.unwrap();
    let paid = stage.contract.paid(member.address).await.unwrap();
    assert_eq!(paid, lost + later, "known issue: it comes out of later pay");
}

/// Adds cell 2, and returns once a new tenant's batch has a receipt there.
async fn prove_in_a_new_cell(stage: &Stage) {
    let run = async |words: &str| stage.run(words, &stage.payer).await;
    stage.operator.add_cells(3).await.unwrap();
    let (feed, mut tenant) = (stage.operator.in_cell(2), String::new());
    // A cell gets no tenant until cell 0 has heard of its load.
    for newcomer in 0.. {
        assert!(newcomer < 100, "the new cell gets no tenant");
        let added = run(&format!("token add --tenant new-{newcomer}")).await.unwrap();
        tenant = format!("--cache cache --token {}", added["token"].as_str().unwrap());
        let cells = format!("cells {tenant}");
        until("its token counts", async || run(&cells).await.and(Ok(true))).await.unwrap();
        if run(&cells).await.unwrap()[0]["cell"] == 2 {
            break;
        }
    }
    run("generate --kind random --gates 1024 --out new").await.unwrap();
    let circuit = run(&format!("register --circuit new/circuit {tenant}")).await.unwrap();
    let job = format!("--circuit {} --batch 0", circuit["id"].as_str().unwrap());
    run(&format!("submit {job} --witness new/0.wtns {tenant}")).await.unwrap();
    until("it has a receipt", async || Ok(!feed.receipts(0).await?.is_empty())).await.unwrap();
}

async fn lose_the_books_too(whole_history: bool) {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let (member, worker, each) = lose_a_paid_receipt(&stage, whole_history).await;
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    stage.prove(1).await.unwrap();
    stage.market.restart().unwrap();
    assert_eq!(stage.collect(&member, U256::ZERO).await.unwrap(), U256::ZERO);
    // A record that was moved away at the time of the restore lists no run as in doubt.
    worker.kill();
    let record = fs::read_to_string(member.dir.join(RECORD_FILE)).unwrap();
    let lines = record.split_inclusive('\n').filter(|line| !line.contains("in_doubt"));
    fs::write(member.dir.join(RECORD_FILE), String::from_iter(lines)).unwrap();
    for due in [each, U256::ZERO] {
        let said = stage.run("stake collect --dir worker", &member.owner).await.unwrap();
        assert_eq!(said["collected"], json!(due.to_string()));
        assert_eq!(said["transaction"].is_null(), due.is_zero());
    }
}

#[tokio::test]
async fn the_market_counts_nothing_against_the_claim_of_a_key_that_it_cannot_pay() {
    let dir = Scratch::new();
    let (stage, folder) = (without_judges(&dir).await, dir.path().join("guest"));
    fs::create_dir(&folder).unwrap();
    let address = Identity::load_or_create(folder.join("identity")).unwrap().address();
    let ticket =
        Ticket::issue(&Identity::load(dir.path().join("market.key")).unwrap(), address, 1 << 40);
    let file = dir.path().join("by-hand.json");
    fs::write(&file, json!(ticket).to_string()).unwrap();
    let worker =
        stage.start(&Member { address, dir: folder, owner: Identity::generate() }, None).unwrap();
    worker.restart_once_with(|launch| launch.flag("--ticket", &file)).unwrap();
    stage.prove(0).await.unwrap();
    let run = stage.operator.in_cell(0).receipts(0).await.unwrap()[0].receipt.receipt.run;
    let counter = MarketClient::new(&stage.market_url.parse().unwrap()).unwrap();
    until("it is read", async || Ok(!counter.pay(address).await?.earned.is_zero())).await.unwrap();
    assert!(counter.counted(address, &[run]).await.unwrap().is_empty());
}

#[tokio::test]
async fn payslips_are_shown_again_to_a_market_that_is_still_rebuilding_its_books() {
    let calls = Arc::new(AtomicU32::new(0));
    let count = calls.clone();
    let answer = async move |uri: Uri| match count.fetch_add(1, SeqCst) {
        0 => Err(StatusCode::SERVICE_UNAVAILABLE),
        _ => Ok(if uri.path() == "/v1/payslips" { "null" } else { "{}" }),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let lines = vec![(0, 0, Credit::Used)];
    let says = Says::Payslip(Payslip { costs: vec![1], lines, ..Payslip::default() });
    let job = JobName { tenant: "north".into(), batch: 0, run: Default::default() };
    let (key, market) = (Identity::generate(), MarketClient::new(&url.parse().unwrap()).unwrap());
    let note = SignedNote::sign(&key, Note { worker: key.address(), job, says, terms: None });
    owner::remind(&market, key.address(), &[note]).await.unwrap();
    assert_eq!(calls.load(SeqCst), 3);
}
