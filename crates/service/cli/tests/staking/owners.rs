//! Tickets, the owner's commands, and what they refuse.

use std::fs;

use serde_json::json;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{STAKE, until};
use shardproof_protocol::Ticket;

use crate::{assert_refused, stage};

#[tokio::test]
async fn a_key_is_not_staked_in_a_second_contract_where_the_same_votes_would_count() {
    let dir = Scratch::new();
    let stage = crate::pay::without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let judges = Vec::from_iter(stage.judges.iter().map(|it| it.1.clone()));
    let (second, _) = stage.chain.deploy(&member.owner, &judges, &[]).await.unwrap();
    let deposit = format!("stake deposit --ether {STAKE} --contract {second} --dir");
    assert_refused(stage.run(&format!("{deposit} worker"), &member.owner).await, "both stakes");
    stage.run(&format!("{deposit} other"), &member.owner).await.unwrap();
}

#[tokio::test]
async fn a_worker_outlives_its_tickets() {
    let dir = Scratch::new();
    let stage = stage(&dir, &["--unbonding", "105"]).await;
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.prove(0).await.unwrap();
    let held: Ticket =
        serde_json::from_slice(&fs::read(member.dir.join("ticket.json")).unwrap()).unwrap();
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(held.expires <= now() + 15);
    until("that ticket has expired", async || Ok(now() > held.expires)).await.unwrap();
    // No session of before is left.
    stage.cluster.coordinators[0].process.restart().unwrap();
    stage.prove(0).await.unwrap();
}

#[tokio::test]
async fn a_worker_that_left_while_the_market_was_down_is_sent_away_and_mistakes_are_refused() {
    let dir = Scratch::new();
    let stage = stage(&dir, &[]).await;
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    let member = stage.enrol("worker").await.unwrap();
    let worker = stage.start(&member, None).unwrap();
    until("it joins", async || Ok(stage.session(&member).await?.is_some())).await.unwrap();

    let (owner, stranger) = (&member.owner, &stage.chain.account().await.unwrap());
    let deposit = format!("stake deposit --dir worker --ether {STAKE}");
    stage.run(&deposit, owner).await.unwrap();
    let token = stage.run("token add --judge", owner).await.unwrap()["token"].take();
    let as_judge = |words: &str| format!("{words} --token {}", token.as_str().unwrap());
    let reads = async || stage.run(&as_judge("verdicts"), owner).await.and(Ok(true));
    until("a judge's token reads verdicts", reads).await.unwrap();
    let (nobody, signer) = (stranger.address(), member.address);
    let market =
        format!("market --key market.key --signer {signer} --listen 127.0.0.1:0 --price-gwei");
    for (words, account, reason) in [
        (&deposit[..], stranger, "was staked before"),
        ("stake deposit --dir other --ether 5", owner, "stake is 0.1 ether"),
        ("stake deposit --dir other --ether 0.1.1", owner, "give an amount"),
        ("stake collect --dir other", owner, "has no stake"),
        ("stake leave --dir mistyped", owner, "there is no key"),
        ("stake leave --dir worker", stranger, "only the owner"),
        ("stake withdraw --dir worker", owner, "has not left"),
        (&format!("stake status --dir worker --contract {nobody}"), owner, "no contract is at"),
        (&format!("{market} 5"), stranger, "this contract's payer is"),
        (&format!("{market} 0.0001"), &stage.payer, "at most three decimals"),
        ("judge --key market.key", owner, "not one of this contract's judges"),
        (
            &as_judge("revoke --ticket worker/ticket.json"),
            owner,
            "needs an operator's or a market's",
        ),
        (&as_judge("receipts"), owner, "needs an operator's or a market's"),
    ] {
        assert_refused(stage.run(words, account).await, reason);
    }

    stage.market.kill();
    worker.restart().unwrap();
    stage.prove(0).await.unwrap();
    stage.run("stake leave --dir worker", owner).await.unwrap();
    assert_refused(stage.run("stake withdraw --dir worker", owner).await, "not free yet");
    stage.market.restart().unwrap();
    let says = async |words| Ok(fs::read_to_string(worker.log())?.contains(words));
    until("its ticket is revoked", async || says("was revoked").await).await.unwrap();
    until("it gets no other", async || says("has left").await).await.unwrap();

    // Its pay is still its own.
    let earned = stage.tally().await.unwrap()[&member.address];
    assert_eq!(stage.collect(&member, earned).await.unwrap(), earned);
    let status = stage.run("stake status --dir worker", owner).await.unwrap();
    assert_eq!([&status["standing"], &status["due"]], [&json!("leaving"), &json!("0")]);
}
