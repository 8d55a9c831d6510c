//! The market and the judges through restarts, lost disks, reorganizations and a restored service.

use std::fs;

use serde_json::json;
use shardproof_digest::Digest;
use shardproof_lab::process::Process;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Member, Stage, WINDOW_SECONDS, until, wallet, within};
use shardproof_market::{Charge, MarketClient, Standing, U256, Vote, calls};
use shardproof_protocol::{Identity, Reply};
use shardproof_system::KeyFile;

use crate::{assert_refused, stage};

async fn await_log(process: &Process, words: &str) {
    until(words, async || Ok(fs::read_to_string(process.log())?.contains(words))).await.unwrap();
}

async fn await_objections(stage: &Stage, member: &Member, bits: u8) {
    let has = async || Ok(stage.contract.worker(member.address).await?.objections == bits);
    until(&format!("the objections are {bits:05b}"), has).await.unwrap();
}

/// Runs `backup` or `restore` on the coordinator, which has been killed, and starts it again.
pub async fn maintain(stage: &Stage, words: &str) {
    let coordinator = &stage.cluster.coordinators[0];
    let words = format!("{words} backup --dir {}", coordinator.disk.display());
    stage.run(&words, &stage.payer).await.unwrap();
    coordinator.process.restart().unwrap();
}

/// Starts it as a liar, and gives it a job.
pub async fn let_lie(stage: &Stage, dir: &Scratch, liar: &Member) -> Process {
    let process = stage.start(liar, Some("lie:wires,insist")).unwrap();
    let tenant = &stage.tenants[0];
    let batch = tenant.batches.next(1, dir.path()).unwrap();
    let job = tenant.client.submit(tenant.circuit.id, 0, &batch.witnesses[0], Default::default());
    job.await.unwrap();
    process
}

/// Collects until `tally` is met. The contract must then have paid just that, and hold only the stake.
async fn settle(stage: &Stage, member: &Member, earned: U256) {
    stage.collect(member, earned).await.unwrap();
    assert_eq!(stage.contract.paid(member.address).await.unwrap(), earned);
    let stake = stage.contract.terms().await.unwrap().stake;
    assert_eq!(stage.chain.balance(stage.address).await.unwrap(), stake);
}

#[tokio::test]
async fn pay_is_exact_through_a_reorganization_lost_books_and_a_restore() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    let member = stage.enrol("worker").await.unwrap();
    let worker = stage.start(&member, None).unwrap();
    let tally = async || stage.tally().await.unwrap()[&member.address];

    let unpaid = stage.chain.call("evm_snapshot", json!([])).await.unwrap();
    stage.prove(0).await.unwrap();
    let first = tally().await;
    settle(&stage, &member, first).await;
    stage.chain.call("evm_revert", json!([unpaid])).await.unwrap();
    assert_eq!(stage.contract.paid(member.address).await.unwrap(), U256::ZERO);
    settle(&stage, &member, first).await;

    stage.market.kill();
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    stage.prove(1).await.unwrap();
    stage.market.restart_once_with(|launch| launch.flag("--price-gwei", "6")).unwrap();
    crate::prices::await_price(&stage, 6).await;
    stage.market.restart().unwrap();
    crate::prices::await_price(&stage, 5).await;
    let second = tally().await;
    assert!(second > first);
    settle(&stage, &member, second).await;

    // The restore loses a receipt that was paid, and gives its number to another run.
    let coordinator = &stage.cluster.coordinators[0];
    coordinator.process.kill();
    maintain(&stage, "backup --out").await;
    stage.prove(0).await.unwrap();
    let third = tally().await;
    settle(&stage, &member, third).await;
    coordinator.process.kill();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    maintain(&stage, "restore --replace --accept-loss --from").await;
    assert_eq!(tally().await, second);
    let tenant = &stage.tenants[0];
    let batch = tenant.batches.numbered(1, 1, dir.path()).unwrap();
    tenant.prove(&batch, Default::default(), std::time::Instant::now()).await.unwrap();
    until("it has a receipt", async || Ok(stage.operator.receipts(0).await?.len() == 3))
        .await
        .unwrap();
    settle(&stage, &member, third + tally().await - second).await;

    // Books that are rebuilt now give that worker less than it has had. Another is still paid in full.
    worker.kill();
    stage.market.kill();
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    stage.market.restart().unwrap();
    let newcomer = stage.enrol("newcomer").await.unwrap();
    let _newcomer = stage.start(&newcomer, None).unwrap();
    stage.prove(1).await.unwrap();
    let earned = stage.tally().await.unwrap()[&newcomer.address];
    assert_eq!(stage.collect(&newcomer, earned).await.unwrap(), earned);
}

#[tokio::test]
async fn a_judge_that_cannot_pay_for_its_objection_says_what_it_needs() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    let victim = stage.enrol("victim").await.unwrap();
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    let (market, charge) = (await_admission(&stage, &victim).await, false_charge(&victim));
    let terms = stage.contract.terms().await.unwrap();
    for (_, colluder) in &stage.judges[..4] {
        market.vote(&Vote::cast(colluder, charge, &terms)).await.unwrap();
    }
    let is_accused = async || Ok(stage.standing(&victim).await? == Standing::Accused);
    until("it is accused", is_accused).await.unwrap();

    let (judge, key) = &stage.judges[4];
    let fund = async |wei| stage.chain.call("anvil_setBalance", json!([key.address(), wei])).await;
    fund("0x0").await.unwrap();
    judge.restart().unwrap();
    await_log(judge, "to be sure of objecting").await;
    fund("0x10000000000000000").await.unwrap();
    await_objections(&stage, &victim, 0b10000).await;
}

fn false_charge(victim: &Member) -> Charge {
    let (key, request) = (Identity::load(victim.dir.join("identity")).unwrap(), Digest([1; 32]));
    let signature = Reply::sign(&key, request, "true".into()).signature();
    let (lie, truth) = (Digest::of(b"true"), Digest::of(b"false"));
    Charge { worker: victim.address, request, lie, signature, truth }
}

async fn await_admission(stage: &Stage, member: &Member) -> MarketClient {
    let market = MarketClient::new(&stage.market_url.parse().unwrap()).unwrap();
    let has_ticket = async || market.ticket(member.address).await.and(Ok(true));
    until("it is admitted", has_ticket).await.unwrap();
    market
}

#[tokio::test]
async fn a_judge_objects_without_a_bundle_whatever_is_down_or_undone() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    let victim = stage.enrol("victim").await.unwrap();
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    stage.cluster.coordinators[0].process.kill();
    let (market, charge) = (await_admission(&stage, &victim).await, false_charge(&victim));
    assert_refused(market.vote(&Vote::sign(&stage.payer, charge)).await, "no judge's vote");
    let unsigned = Charge { lie: charge.request, ..charge };
    assert_refused(market.vote(&Vote::sign(&stage.judges[0].1, unsigned)).await, "no judge's vote");
    assert_refused(market.vote(&Vote::sign(&stage.judges[0].1, charge)).await, "not for this");
    let terms = stage.contract.terms().await.unwrap();
    for (_, colluder) in &stage.judges[..4] {
        market.vote(&Vote::cast(colluder, charge, &terms)).await.unwrap();
    }
    let is_refused = async || {
        Ok(market.ticket(victim.address).await.is_err_and(|it| it.to_string().contains("accused")))
    };
    until("it gets no ticket", is_refused).await.unwrap();
    assert_eq!(stage.standing(&victim).await.unwrap(), Standing::Accused);
    stage.market.kill();

    let (decoy, worker) = (wallet(&stage.judges[0].1), victim.address.0.into());
    let object = async |objects| {
        within(decoy.send(&stage.contract, calls::objectCall { worker, objects }, U256::ZERO))
            .await
            .unwrap()
    };
    object(true).await;
    let before = stage.chain.call("evm_snapshot", json!([])).await.unwrap();
    stage.judges[4].0.restart().unwrap();
    await_objections(&stage, &victim, 0b10001).await;
    stage.chain.call("evm_revert", json!([before])).await.unwrap();
    await_objections(&stage, &victim, 0b10001).await;
    object(false).await;
    stage.chain.pass(2 * WINDOW_SECONDS).await.unwrap();
    assert_eq!(stage.standing(&victim).await.unwrap(), Standing::Admitted);
    stage.market.restart().unwrap();
    until("it gets a ticket", async || market.ticket(victim.address).await.and(Ok(true)))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_liar_is_slashed_though_votes_bundles_and_blocks_are_lost() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    let liar = stage.enrol("liar").await.unwrap();
    stage.judges[2..].iter().for_each(|(judge, _)| judge.kill());
    let _liar = let_lie(&stage, &dir, &liar).await;
    for (judge, _) in &stage.judges[..2] {
        await_log(judge, "voted").await;
    }

    // The market forgets any votes that it has had, and the judges have only their folders.
    stage.market.kill();
    assert_eq!(stage.standing(&liar).await.unwrap(), Standing::Admitted);
    let unaccused = stage.chain.call("evm_snapshot", json!([])).await.unwrap();
    stage.judges[2].0.restart().unwrap();
    await_log(&stage.judges[2].0, "voted").await;
    let coordinator = &stage.cluster.coordinators[0].process;
    coordinator.kill();
    stage.judges[..3].iter().for_each(|(judge, _)| judge.restart().unwrap());
    stage.market.restart().unwrap();
    let is_accused = async || Ok(stage.standing(&liar).await? == Standing::Accused);
    until("it is accused", is_accused).await.unwrap();
    stage.chain.call("evm_revert", json!([unaccused])).await.unwrap();
    until("it is accused again", is_accused).await.unwrap();

    // A judge that has not seen the bundle objects, and takes that back once it has.
    // Without the market, only the service can give it one.
    stage.market.kill();
    stage.judges[3].0.restart().unwrap();
    await_objections(&stage, &liar, 0b01000).await;
    coordinator.restart().unwrap();
    await_objections(&stage, &liar, 0).await;
    stage.market.restart().unwrap();
    stage.await_slashing(&liar).await.unwrap();

    let mut files = fs::read_dir(dir.path().join("judge-3")).unwrap().map(|it| it.unwrap().path());
    let kept = files.find(|path| path.extension().is_some_and(|it| it == "bundle")).unwrap();
    let verdict = stage.run(&format!("evidence verify {}", kept.display()), &stage.payer).await;
    assert_eq!(verdict.unwrap()["worker"], json!(liar.address));
}

#[tokio::test]
async fn a_liar_is_slashed_though_a_restore_loses_a_verdict_that_one_judge_saw() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    let (liar, coordinator) = (stage.enrol("liar").await.unwrap(), &stage.cluster.coordinators[0]);
    stage.judges[1..].iter().for_each(|(judge, _)| judge.kill());
    coordinator.process.kill();
    maintain(&stage, "backup --out").await;
    let lying = let_lie(&stage, &dir, &liar).await;
    await_log(&stage.judges[0].0, "voted").await;
    lying.kill();
    coordinator.process.kill();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    maintain(&stage, "restore --replace --accept-loss --from").await;
    assert!(stage.operator.verdicts(0).await.unwrap().is_empty());

    // Two more make a quorum with the first one's bundle.
    stage.judges[1..3].iter().for_each(|(judge, _)| judge.restart().unwrap());
    let is_accused = async || Ok(stage.standing(&liar).await? == Standing::Accused);
    until("it is accused", is_accused).await.unwrap();

    // A fourth objects. It learns better from those two, though the market has forgotten all votes.
    stage.judges[0].0.kill();
    stage.market.kill();
    stage.judges[3].0.restart().unwrap();
    await_objections(&stage, &liar, 0b01000).await;
    stage.market.restart().unwrap();
    stage.await_slashing(&liar).await.unwrap();
}

#[tokio::test]
async fn judges_vote_on_the_verdict_of_one_cell_while_another_is_away() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    let liar = stage.enrol("liar").await.unwrap();
    let _liar = let_lie(&stage, &dir, &liar).await;
    let feed = stage.operator.in_cell(0);
    until("a verdict", async || Ok(!feed.verdicts(0).await?.is_empty())).await.unwrap();

    let coordinator = &stage.cluster.coordinators[0];
    coordinator.process.kill();
    fs::remove_dir_all(coordinator.disk.join("cells/1")).unwrap();
    coordinator.process.restart().unwrap();
    let (judge, _) = &stage.judges[0];
    judge.restart().unwrap();
    await_log(judge, "voted").await;
}
