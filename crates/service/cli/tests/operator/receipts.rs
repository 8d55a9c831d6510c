//! Who is credited with what. `crash_points.rs` checks receipts across a crash at every write.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use futures::FutureExt;
use serde_json::{Value, json};
use shardproof_lab::cluster::Role;
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_protocol::api::{Credit, Receipt, ReceiptLine};
use shardproof_protocol::{Address, Identity};
use shardproof_system::KeyFile;

use crate::rig::{CHUNK_ROWS, CHUNKS, PATIENCE, Rig, TENANT, until};

fn lines(receipt: &Receipt) -> impl Iterator<Item = (Address, ReceiptLine)> {
    receipt
        .workers
        .iter()
        .flat_map(|account| account.lines.iter().map(|&line| (account.worker, line)))
}

fn credits(receipt: &Receipt, chunk: u32, barrier: u32) -> Vec<Credit> {
    let here = lines(receipt).filter(|(_, line)| (line.chunk, line.barrier) == (chunk, barrier));
    let mut credits: Vec<_> = here.map(|(_, line)| line.credit).collect();
    credits.sort();
    credits
}

fn places(receipt: &Receipt) -> impl Iterator<Item = (u32, u32)> {
    (0..receipt.steps.len() as u32)
        .flat_map(|barrier| (0..CHUNKS).map(move |chunk| (chunk, barrier)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_forfeits_all_and_the_work_that_it_spoiled_is_credited_as_redone() {
    use Credit::{Forfeited, Redone, Used};
    let rig = Rig::start(1, "--no-hedging --spread", Some("cheater@1")).await;
    rig.prove().await;
    assert_eq!(rig.prove().await.status.attempts, 2);
    let receipts = rig.receipts(2).await;
    let [clean, spoiled] = [0, 1].map(|n| &receipts[n].receipt.receipt);
    assert!(clean.proved && spoiled.proved && clean.chunk_rows == CHUNK_ROWS);
    assert!(places(clean).all(|(chunk, barrier)| credits(clean, chunk, barrier) == [Used]));

    let verdicts = rig.operator.verdicts(0).await.unwrap();
    let [verdict] = &verdicts[..] else { panic!("{verdicts:?}") };
    assert!(lines(spoiled).all(|(by, line)| (by == verdict.worker) == (line.credit == Forfeited)));
    assert_eq!(credits(spoiled, verdict.chunk, 1), [Forfeited]);
    assert!(lines(spoiled).any(|(_, line)| line.credit == Redone));
    let mut replayed = BTreeSet::new();
    for (chunk, barrier) in places(spoiled) {
        // The lie was at barrier 1, so all later ones were asked twice. So were the liar's other chunks.
        match (barrier, &credits(spoiled, chunk, barrier)[..]) {
            (..=1, [Forfeited]) => drop(replayed.insert(chunk)),
            (..=1, [Used]) | (2.., [Used, Redone | Forfeited]) => {}
            (..=1, [Used, Forfeited]) if chunk != verdict.chunk => {}
            other => panic!("chunk {chunk}: {other:?}"),
        }
    }
    // A second one is looked at only for the sake of another worker who had a hand in it.
    replayed.remove(&verdict.chunk);
    let is_shared = |chunk: &u32| {
        lines(spoiled).any(|(_, l)| {
            l.chunk == *chunk && (l.credit == Redone || l.barrier <= 1 && l.credit == Used)
        })
    };
    assert!(replayed.len() <= 1 && replayed.iter().all(is_shared), "{replayed:?}");

    // What docs/market.md tells a market to run.
    let service = format!("--url {} --token {}", rig.cluster.urls()[0], rig.operator_token());
    let mut feed = rig.folder.run(0, &format!("receipts {service}"));
    let save = |feed: &Value| fs::write(rig.folder.path("feed.json"), feed.to_string()).unwrap();
    let signer = Identity::load(rig.cluster.credentials.file(RECEIPT_KEY)).unwrap().address();
    let command = format!("tally --signer {signer} feed.json");
    save(&feed);
    let tally = rig.folder.run(0, &command);
    let rows = |receipt| {
        lines(receipt).filter(|(by, _)| *by == verdict.worker).count() as u64 * CHUNK_ROWS
    };
    let of_liar = &tally["proved"][verdict.worker.to_string()];
    assert_eq!(of_liar["used"].as_u64().unwrap_or(0), rows(clean));
    assert_eq!(of_liar["forfeited"], rows(spoiled));
    rig.folder.run(1, &format!("{command} feed.json"));
    rig.folder.run(1, &format!("tally --signer {} feed.json", verdict.worker));
    feed[0]["receipt"]["receipt"]["workers"][0]["worker"] = json!(signer);
    save(&feed);
    assert_eq!(rig.folder.run(1, &command)["receipt"], 0);

    let csv = rig.operator.verdicts_csv(0).await.unwrap();
    let row = format!(
        "0,{},{TENANT},1,{},helper,{},{}",
        verdict.worker, verdict.chunk, verdict.evidence, verdict.at
    );
    assert_eq!(str::from_utf8(&csv).unwrap().lines().skip(1).collect::<Vec<_>>(), [row]);
    assert!(rig.operator.verdicts(1).await.unwrap().is_empty());
}

/// The leader marks nobody whose request it moved while that was on time, who had to download, or
/// whose answer may have waited for the leader itself. The scene rules out the first two. It cannot
/// keep the leader from standing still, so it is played again if that, and only that, is seen.
#[tokio::test(flavor = "multi_thread")]
async fn a_straggler_is_marked_late_and_its_stand_in_is_credited() {
    /// As in the scheduler's `tuning.rs`.
    const STALL: Duration = Duration::from_millis(200);
    for _ in 0..10 {
        // Each worker then gets every key and a share of the chunks, and loses none unless it is late.
        let rig = Rig::start(1, "--key-copies 1000 --spread", None).await;
        let (fleet, control) = (&rig.cluster.fleet, rig.folder.path("control"));
        let role = Role::Rogue(vec![format!("--control={}", control.display())]);
        fleet.recast(fleet.workers()[0].address, Some(role)).unwrap();
        let straggler = fleet.workers()[0].address;
        rig.prove().await;
        until("the straggler to have each chunk's shard and basis", async || {
            let workers = rig.operator.workers().await.unwrap();
            workers.iter().any(|it| it.address == straggler && it.cached_keys == 2 * CHUNKS)
        })
        .await;

        fs::write(control, "wait:600000").unwrap();
        let longest_pause = longest_pause_of_the_leader(&rig, rig.prove()).await;
        let receipts = rig.receipts(2).await;
        let receipt = &receipts[1].receipt.receipt;
        for (chunk, barrier) in places(receipt) {
            match &credits(receipt, chunk, barrier)[..] {
                [Credit::Used] => {}
                [Credit::UsedHedge, late @ ..] if late.first() == Some(&Credit::Late) => {}
                other => panic!("chunk {chunk}, barrier {barrier}: {other:?}"),
            }
        }
        assert!(rig.operator.verdicts(0).await.unwrap().is_empty());
        if lines(receipt).any(|(by, line)| by == straggler && line.credit == Credit::Late) {
            return;
        }
        assert!(longest_pause > STALL, "{straggler} is not late in {receipt:?}");
    }
    panic!("the straggler was never marked");
}

/// An upper bound, from the start of one call to its core until the answer to the next.
async fn longest_pause_of_the_leader(rig: &Rig, during: impl Future) -> Duration {
    let is_over = Cell::new(false);
    let watch = async {
        let (mut longest, mut earlier) = (Duration::ZERO, Instant::now());
        loop {
            let (start, is_last) = (Instant::now(), is_over.get());
            rig.operator.workers().await.unwrap();
            (longest, earlier) = (longest.max(earlier.elapsed()), start);
            if is_last {
                return longest;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::join!(watch, during.map(|_| is_over.set(true))).0
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_and_its_export_resume_anywhere_through_the_archive_and_a_crash() {
    // More than a page, and mostly archived.
    const JOBS: u64 = 66;
    let rig = Rig::start(1, "--recent-batches 2", None).await;
    for batch in 0..JOBS {
        rig.submit(batch).await;
    }
    let before = rig.receipts(JOBS as usize / 2).await;
    rig.cluster.coordinators[0].process.restart().unwrap();
    let all = rig.receipts(JOBS as usize).await;
    assert!(all.starts_with(&before) && all.iter().map(|entry| entry.number).eq(0..JOBS));
    let batches: BTreeSet<_> = all.iter().map(|entry| entry.receipt.receipt.batch).collect();
    assert!(batches.into_iter().eq(0..JOBS));

    let page = rig.operator.receipt_page(all[0].cursor()).await.unwrap();
    assert_eq!(page, all[1..65]);
    for from in [0, 1, JOBS - 1, JOBS] {
        let rest = &all[from as usize..];
        assert_eq!(rig.operator.receipts(from).await.unwrap(), rest);
        let rows = rest.iter().flat_map(|entry| {
            let (number, receipt) = (entry.number, &entry.receipt.receipt);
            lines(receipt).map(move |(worker, ReceiptLine { chunk, barrier, credit })| {
                let (Receipt { batch, run, .. }, credit) = (receipt, json!(credit));
                let (step, credit) = (&receipt.steps[barrier as usize], credit.as_str().unwrap());
                format!("{number},{TENANT},{batch},{run},true,{worker},{chunk},{CHUNK_ROWS},{barrier},{step},{credit}")
            })
        });
        let csv = rig.operator.receipts_csv(from).await.unwrap();
        assert!(str::from_utf8(&csv).unwrap().lines().skip(1).eq(rows));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_try_has_a_receipt_of_its_own_that_says_whether_it_was_proved() {
    let rig = Rig::start(1, "", None).await;
    let workers = rig.cluster.fleet.workers();
    workers.iter().for_each(|worker| worker.process.freeze());
    rig.submit(0).await;
    rig.tenant.client.cancel(0).await.unwrap();
    rig.receipts(1).await;
    workers.iter().for_each(|worker| worker.process.thaw());
    rig.tenant.client.retry(0).await.unwrap();
    let receipts = rig.receipts(2).await;
    let [cancelled, retried] = [0, 1].map(|n| &receipts[n].receipt.receipt);
    assert!(!cancelled.proved && cancelled.workers.is_empty());
    assert!(retried.proved && retried.batch == 0 && retried.run != cancelled.run);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_earns_nothing_for_a_job_that_is_cancelled_while_it_is_being_found_out() {
    let rig = Rig::start(1, "--no-hedging", Some("cheater@0")).await;
    rig.submit(0).await;
    let blaming = async { while rig.operator.overview().await.unwrap().failed_attempts == 0 {} };
    tokio::time::timeout(PATIENCE, blaming).await.unwrap();
    // This may come too late, which must not matter either.
    drop(rig.tenant.client.cancel(0).await);
    let receipts = rig.receipts(1).await;
    until("the verdict", async || rig.operator.overview().await.unwrap().verdicts == 1).await;
    let liar = rig.operator.verdicts(0).await.unwrap()[0].worker;
    let of_liar = lines(&receipts[0].receipt.receipt).filter(|(by, _)| *by == liar);
    let credits: BTreeSet<_> = of_liar.map(|(_, line)| line.credit).collect();
    assert_eq!(credits, [Credit::Forfeited].into());
}

/// The cell makes three receipts during each call, so it never gives an empty page.
#[tokio::test]
async fn the_reading_of_a_busy_cell_ends_and_has_all_that_was_there_when_it_began() {
    use axum::{Json, extract::Query, http::StatusCode};
    use shardproof_protocol::api::{NumberedReceipt, ReceiptCursor};
    use shardproof_protocol::{API_PROTOCOL, Identity, SignedReceipt, VERSION_HEADER};
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    static COUNT: AtomicU64 = AtomicU64::new(1000);
    let receipt = SignedReceipt::sign(&Identity::from_seed([1; 32]), Receipt::default());
    let page = async move |Query(ReceiptCursor { from, .. })| {
        let count = COUNT.fetch_add(3, SeqCst);
        let entry = |number| NumberedReceipt { number, receipt: receipt.clone() };
        let (status, body) = match from > count || count > 3000 {
            true => (StatusCode::CONFLICT, json!({ "code": "forked", "message": "past the end" })),
            false => (StatusCode::OK, json!(Vec::from_iter((from..count).take(64).map(entry)))),
        };
        (status, [(VERSION_HEADER, API_PROTOCOL.version.to_string())], Json(body))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = axum::Router::new().route("/v1/receipts", axum::routing::get(page));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let client =
        shardproof_client::Client::new(shardproof_client::ClientConfig::new(vec![url], "t"));
    let all = client.unwrap().receipts(0).await.unwrap();
    assert!(all.len() >= 1000 && all.iter().map(|it| it.number).eq(0..all.len() as u64));
}
