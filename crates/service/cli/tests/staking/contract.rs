//! Each guard of the contract, with no service.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use alloy_primitives::{B256, Bytes};
use alloy_sol_types::{SolCall, SolValue};
use anyhow::Result;
use serde_json::json;
use shardproof_accountable::Domain;
use shardproof_digest::Digest;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Chain, STAKE, WINDOW_SECONDS, until, wallet, within};
use shardproof_market::calls::*;
use shardproof_market::{
    Charge, Contract, Standing, Terms, U256, Vote, Wallet, owner, parse_units,
};
use shardproof_protocol::{Address, Identity, Reply};
use shardproof_relay::Signer;
use shardproof_system::KeyFile;

use crate::node::hosted;
use crate::{assert_refused, repository};

const DAY: u64 = 24 * 3600;
const REQUEST: Digest = Digest([1; 32]);

struct Court {
    chain: Chain,
    contract: Contract,
    terms: Terms,
    address: Address,
    judges: Vec<Identity>,
    payer: Identity,
    owner: Identity,
    stranger: Identity,
    _dir: Scratch,
}

fn stake() -> U256 {
    parse_units(STAKE, 18).unwrap()
}

fn post(sums: &[(Address, U256)]) -> postCall {
    let (keys, sums) =
        sums.iter().map(|it| (alloy_primitives::Address::from(it.0.0), it.1)).unzip();
    postCall { root: B256::ZERO, price: 1, keys, sums }
}

impl Court {
    async fn open() -> Self {
        let dir = Scratch::new();
        let (chain, mut judges) = (Chain::start(&repository(), dir.path()).await.unwrap(), vec![]);
        for _ in 0..8 {
            judges.push(chain.account().await.unwrap());
        }
        let [payer, owner, stranger] = [(); 3].map(|()| judges.pop().unwrap());
        let (address, contract) = chain.deploy(&payer, &judges, &[]).await.unwrap();
        let terms = contract.terms().await.unwrap();
        Self { chain, contract, terms, address, judges, payer, owner, stranger, _dir: dir }
    }

    /// The worker has signed "lie", and each of `judges` has signed `truth`.
    fn accusation<'a>(
        &self,
        worker: &Identity,
        judges: impl IntoIterator<Item = &'a Identity>,
        truth: &'static str,
    ) -> accuseCall {
        let signature = Reply::sign(worker, REQUEST, "lie".into()).signature();
        let [lie, truth] = ["lie", truth].map(|it| Digest::of(it.as_bytes()));
        let charge = Charge { worker: worker.address(), request: REQUEST, lie, signature, truth };
        let vote = |judge| Vote::cast(judge, charge, &self.terms).to_bytes();
        accuseCall {
            worker: charge.worker.0.into(),
            request: REQUEST.0.into(),
            lie: lie.0.into(),
            signature: signature.0.into(),
            truth: truth.0.into(),
            votes: judges.into_iter().flat_map(vote).collect(),
        }
    }

    async fn staked(&self) -> Identity {
        let worker = Identity::generate();
        within(owner::deposit(&self.contract, &wallet(&self.owner), &worker, stake()))
            .await
            .unwrap();
        worker
    }

    async fn pay<C: SolCall>(&self, by: &Identity, call: C, wei: U256) -> Result<()> {
        let hash = within(wallet(by).send(&self.contract, call, wei)).await?;
        let receipt = self.chain.call("eth_getTransactionReceipt", json!([hash])).await?;
        let gas: U256 = serde_json::from_value(receipt["gasUsed"].clone())?;
        println!("{gas} gas for {}", C::SIGNATURE);
        Ok(())
    }

    async fn send(&self, by: &Identity, call: impl SolCall) -> Result<()> {
        self.pay(by, call, U256::ZERO).await
    }

    async fn anybody(&self, call: impl SolCall) -> Result<()> {
        self.send(&self.stranger, call).await
    }

    async fn object(&self, seat: usize, worker: &Identity, objects: bool) -> Result<()> {
        self.send(&self.judges[seat], objectCall { worker: worker.address().0.into(), objects })
            .await
    }

    async fn pass(&self, seconds: u64) {
        self.chain.pass(seconds).await.unwrap();
    }

    /// The contract's own `admitted` must agree.
    async fn standing(&self, worker: &Identity) -> Standing {
        let standing = self.contract.worker(worker.address()).await.unwrap().standing();
        let data = Bytes::from(admittedCall { worker: worker.address().0.into() }.abi_encode());
        let call = json!([{ "to": self.address, "data": data }, "latest"]);
        let admitted = self.chain.call("eth_call", call).await.unwrap();
        assert_eq!(admitted.as_str().unwrap().ends_with('1'), standing == Standing::Admitted);
        standing
    }

    async fn holds(&self) -> U256 {
        self.chain.balance(self.address).await.unwrap()
    }
}

#[tokio::test]
async fn a_stake_needs_the_keys_consent_to_this_owner_contract_and_chain() {
    let (court, key) = (Court::open().await, Identity::generate());
    let consent = |chain: u64, contract: Address, owner: &Identity| {
        let words = [contract, owner.address()].map(|it| alloy_primitives::Address::from(it.0));
        let body = (U256::from(chain), words[0], words[1]).abi_encode();
        stakeCall {
            worker: key.address().0.into(),
            consent: key.sign(Domain::Stake, &body).0.into(),
        }
    };
    let (owner, good) = (&court.owner, consent(31337, court.address, &court.owner));
    let junk = stakeCall { worker: [0; 20].into(), consent: [0; 65].into() };
    for bad in [consent(1, court.address, owner), consent(31337, key.address(), owner), junk] {
        assert_refused(court.pay(owner, bad, stake()).await, "a signature is false");
    }
    assert_refused(court.pay(&court.stranger, good.clone(), stake()).await, "a signature is false");
    assert_refused(court.pay(owner, good.clone(), U256::ONE).await, "not the size of a stake");
    court.pay(owner, good.clone(), stake()).await.unwrap();
    assert_refused(court.pay(owner, good, stake()).await, "staked before");

    let (payer, judges) = (&court.payer, &court.judges[..]);
    let twice = [judges, &judges[..1]].concat();
    let deploy = async |judges, flags| court.chain.deploy(payer, judges, flags).await.map(drop);
    assert_refused(deploy(judges, &["--quorum", "2"]).await, "must be a majority");
    assert_refused(deploy(judges, &["--window", "0"]).await, "from a second to a year");
    assert_refused(deploy(&twice, &[]).await, "listed twice");
}

#[tokio::test]
async fn a_liar_is_slashed_by_a_true_quorum_alone_and_cannot_outrun_it() {
    let court = Court::open().await;
    let (liar, judges) = (court.staked().await, &court.judges);
    let (worker, guilty) =
        (liar.address().0.into(), court.accusation(&liar, &judges[..3], "truth"));
    let silent: alloy_primitives::Address = court.staked().await.address().0.into();
    let with_votes = |votes: [&Identity; 3]| court.accusation(&liar, votes, "truth");
    for (bad, reason) in [
        (court.accusation(&liar, judges, "lie"), "agree with the worker"),
        (court.accusation(&liar, &judges[..2], "truth"), "too few votes"),
        (with_votes([&judges[0], &judges[1], &judges[0]]), "repeated, or is no judge's"),
        (with_votes([&judges[0], &judges[1], &court.payer]), "repeated, or is no judge's"),
        (court.accusation(&court.stranger, judges, "truth"), "nothing is at stake"),
        (accuseCall { worker: silent, ..guilty.clone() }, "a signature is false"),
        (accuseCall { request: B256::ZERO, ..guilty.clone() }, "a signature is false"),
        (accuseCall { truth: B256::ZERO, ..guilty.clone() }, "a signature is false"),
    ] {
        assert_refused(court.anybody(bad).await, reason);
    }
    assert_refused(court.anybody(slashCall { worker }).await, "no accusation stands");
    assert_refused(court.object(0, &liar, true).await, "no accusation is open");
    assert_refused(court.anybody(unbondCall { worker }).await, "only the owner");
    assert_refused(court.anybody(withdrawCall { worker }).await, "not free yet");
    court.send(&court.owner, unbondCall { worker }).await.unwrap();
    assert_eq!(court.standing(&liar).await, Standing::Leaving);
    assert_refused(court.send(&court.owner, unbondCall { worker }).await, "left already");

    court.pass(6 * DAY).await;
    assert_refused(court.anybody(withdrawCall { worker }).await, "not free yet");
    court.anybody(guilty.clone()).await.unwrap();
    court.pass(DAY + DAY / 2).await;
    assert_refused(court.anybody(withdrawCall { worker }).await, "an accusation holds");
    assert_refused(court.anybody(slashCall { worker }).await, "may still object");
    assert_refused(court.anybody(objectCall { worker, objects: true }).await, "only a judge");
    court.pass(DAY / 2).await;
    court.anybody(slashCall { worker }).await.unwrap();
    assert_eq!(court.standing(&liar).await, Standing::Slashed);
    assert_refused(court.anybody(slashCall { worker }).await, "no accusation stands");
    assert_refused(court.object(4, &liar, true).await, "no accusation is open");
    assert_refused(court.anybody(withdrawCall { worker }).await, "no stake is held");

    // Half of the stake is there for pay, and no more.
    let post = |sum| post(&[(Address(silent.into()), sum)]);
    let half = stake() / U256::from(2);
    assert_refused(court.send(&court.payer, post(half + U256::ONE)).await, "not funded");
    court.send(&court.payer, post(half)).await.unwrap();
}

#[tokio::test]
async fn one_objection_outlasts_all_that_four_judges_can_do() {
    let court = Court::open().await;
    let honest = court.staked().await;
    let (worker, framing) =
        (honest.address().0.into(), court.accusation(&honest, &court.judges[..4], "x"));
    court.anybody(framing.clone()).await.unwrap();
    assert_eq!(court.standing(&honest).await, Standing::Accused);

    // A decoy that is taken back leaves the others a whole window.
    court.object(0, &honest, true).await.unwrap();
    court.pass(2 * WINDOW_SECONDS).await;
    court.object(0, &honest, false).await.unwrap();
    court.pass(WINDOW_SECONDS - 3600).await;
    assert_refused(court.anybody(slashCall { worker }).await, "may still object");

    // Keys that are not accused spoil no call, and get no objection.
    let bystander = court.staked().await.address();
    let all = objectToAllCall { keys: vec![[9; 20].into(), bystander.0.into(), worker, worker] };
    assert_refused(court.anybody(all.clone()).await, "only a judge");
    court.send(&court.judges[4], all).await.unwrap();
    assert_eq!(court.contract.worker(bystander).await.unwrap().objections, 0);
    assert_refused(court.object(4, &honest, true).await, "changes nothing");
    assert_refused(court.anybody(framing).await, "accused already");
    assert_refused(court.object(0, &honest, false).await, "changes nothing");
    court.pass(2 * WINDOW_SECONDS).await;
    assert_refused(court.anybody(slashCall { worker }).await, "no accusation stands");
    assert_eq!(court.standing(&honest).await, Standing::Admitted);

    let late = court.staked().await;
    for key in [&honest, &late] {
        court.send(&court.owner, unbondCall { worker: key.address().0.into() }).await.unwrap();
    }
    court.pass(7 * DAY).await;
    assert_refused(
        court.anybody(court.accusation(&late, &court.judges, "x")).await,
        "nothing is at stake",
    );
    court.anybody(withdrawCall { worker }).await.unwrap();
    assert_refused(court.anybody(withdrawCall { worker }).await, "no stake is held");
    assert_eq!(court.holds().await, stake() * U256::from(2));
}

#[tokio::test]
async fn a_judge_that_needs_a_day_for_the_bundle_does_not_free_a_liar_who_is_leaving() {
    let court = Court::open().await;
    let liar = court.staked().await;
    let worker = liar.address().0.into();
    court.send(&court.owner, unbondCall { worker }).await.unwrap();
    court.pass(7 * DAY - 3600).await;
    court.anybody(court.accusation(&liar, &court.judges[..3], "truth")).await.unwrap();
    court.object(4, &liar, true).await.unwrap();
    court.pass(DAY).await;
    assert_refused(court.anybody(withdrawCall { worker }).await, "not free yet");
    court.object(4, &liar, false).await.unwrap();
    court.pass(WINDOW_SECONDS).await;
    court.anybody(slashCall { worker }).await.unwrap();
}

#[tokio::test]
async fn a_vote_counts_only_against_its_worker_in_its_contract_on_its_chain() {
    let mut court = Court::open().await;
    let (liar, other) = (court.staked().await, court.staked().await);
    let guilty = court.accusation(&liar, &court.judges[..3], "truth");
    let (_, second) = court.chain.deploy(&court.payer, &court.judges, &[]).await.unwrap();
    let owner = wallet(&court.owner);
    within(owner::deposit(&second, &owner, &liar, stake())).await.unwrap();
    let replayed = within(owner.send(&second, guilty.clone(), U256::ZERO)).await;
    assert_refused(replayed, "a signature is false");
    let turned =
        accuseCall { votes: guilty.votes.clone(), ..court.accusation(&other, [], "truth") };
    court.terms.chain += 1;
    for bad in [turned, court.accusation(&liar, &court.judges, "truth")] {
        assert_refused(court.anybody(bad).await, "a signature is false");
    }
    court.anybody(guilty).await.unwrap();
}

#[tokio::test]
async fn the_payer_cannot_take_back_pay_that_it_has_posted() {
    let court = Court::open().await;
    let (honest, own) = (court.staked().await.address(), court.staked().await.address());
    let (payer, earned) = (&court.payer, U256::from(100));
    court.pay(payer, post(&[(honest, earned)]), earned).await.unwrap();
    court.send(payer, post(&[(honest, U256::ZERO)])).await.unwrap();
    let moved = post(&[(honest, U256::ZERO), (own, U256::ONE)]);
    assert_refused(court.send(payer, moved).await, "not funded");
    court.anybody(collectCall { worker: honest.0.into() }).await.unwrap();
    assert_eq!(court.contract.paid(honest).await.unwrap(), earned);
}

#[tokio::test]
async fn collecting_reports_what_was_sent_though_a_post_came_after_its_reads() {
    let court = Court::open().await;
    let (worker, hundred) = (court.staked().await.address(), U256::from(100));
    court.pay(&court.payer, post(&[(worker, hundred)]), hundred).await.unwrap();
    let earlier = court.chain.call("eth_blockNumber", json!([])).await.unwrap();
    court.pay(&court.payer, post(&[(worker, hundred + hundred)]), hundred).await.unwrap();
    let node = hosted(&court.chain.url, move |request: &mut serde_json::Value| {
        if request["method"] == "eth_call" {
            request["params"][1] = earlier.clone();
        }
        true
    });
    let contract = Contract::new(node.await.parse().unwrap(), court.address.0.into()).unwrap();
    let said = within(owner::collect(&contract, &wallet(&court.stranger), None, worker)).await;
    assert_eq!(said.unwrap().wei, hundred + hundred);
}

#[tokio::test]
async fn collecting_reports_nothing_if_another_call_was_first() {
    let court = Court::open().await;
    let (worker, hundred) = (court.staked().await.address(), U256::from(100));
    court.pay(&court.payer, post(&[(worker, hundred)]), hundred).await.unwrap();
    let earlier = court.chain.call("eth_blockNumber", json!([])).await.unwrap();
    court.anybody(collectCall { worker: worker.0.into() }).await.unwrap();
    let has_tried = std::sync::atomic::AtomicBool::new(false);
    let node = hosted(&court.chain.url, move |request: &mut serde_json::Value| {
        let is_try = request["method"] == "eth_estimateGas";
        let has_tried = has_tried.fetch_or(is_try, std::sync::atomic::Ordering::Relaxed);
        if request["method"] == "eth_call" && !has_tried {
            request["params"][1] = earlier.clone();
        }
        true
    });
    let contract = Contract::new(node.await.parse().unwrap(), court.address.0.into()).unwrap();
    let said = within(owner::collect(&contract, &wallet(&court.stranger), None, worker)).await;
    assert_eq!(said.unwrap().wei, U256::ZERO, "it reports what the other call sent");
}

/// Both have read the same nonce, and no block comes until both have signed.
#[tokio::test]
async fn two_commands_that_collect_at_once_report_the_pay_once() {
    let (court, notes) = (Court::open().await, Scratch::new());
    let worker = court.staked().await.address();
    for (sum, folders) in [(100, ["same", "same"]), (200, ["one", "other"])] {
        let (hundred, chain) = (U256::from(100), &court.chain);
        chain.call("evm_setAutomine", json!([true])).await.unwrap();
        court.pay(&court.payer, post(&[(worker, U256::from(sum))]), hundred).await.unwrap();
        chain.call("evm_setIntervalMining", json!([0])).await.unwrap();
        chain.call("evm_setAutomine", json!([false])).await.unwrap();
        let sends = Arc::new(AtomicU32::new(0));
        let counted = sends.clone();
        let node = hosted(&chain.url, move |request: &mut serde_json::Value| {
            counted.fetch_add((request["method"] == "eth_sendRawTransaction").into(), SeqCst);
            true
        });
        let contract = Contract::new(node.await.parse().unwrap(), court.address.0.into()).unwrap();
        let collect = async |folder| {
            let signer = Signer::from_key(&hex::encode(court.stranger.secret())).unwrap();
            let wallet = Wallet::shared(signer, 200 * 10u128.pow(9), notes.path().join(folder));
            within(owner::collect(&contract, &wallet, None, worker)).await
        };
        let mine = async {
            until("both have sent", async || Ok(sends.load(SeqCst) > 1)).await?;
            chain.call("evm_setIntervalMining", json!([1])).await
        };
        let (one, other, _) =
            tokio::try_join!(collect(folders[0]), collect(folders[1]), mine).unwrap();
        assert_eq!(one.wei + other.wei, hundred, "{one:?} {other:?}");
        assert!(one.transaction.is_some() != other.transaction.is_some());
    }
}

#[tokio::test]
async fn no_post_pays_twice_or_reaches_a_stake() {
    let court = Court::open().await;
    let (worker, payer) = (court.staked().await.address(), &court.payer);
    let post = async |by, worker, earned: u64, funds: u64| {
        court.pay(by, post(&[(worker, U256::from(earned)); 2]), U256::from(funds)).await
    };
    let collect = async || court.anybody(collectCall { worker: worker.0.into() }).await;
    assert_refused(post(&court.stranger, worker, 1, 1).await, "only the payer");
    let before = court.chain.balance(court.owner.address()).await.unwrap();
    for earned in [100, 250] {
        post(payer, worker, earned, 150).await.unwrap();
        collect().await.unwrap();
    }
    for earned in [100, 250] {
        post(payer, worker, earned, 0).await.unwrap();
        assert_refused(collect().await, "has been collected");
    }
    assert_eq!(court.chain.balance(court.owner.address()).await.unwrap() - before, U256::from(250));
    assert_refused(post(payer, court.stranger.address(), 1, 0).await, "has no owner");
    assert_refused(post(payer, worker, 301, 0).await, "not funded");
    assert_eq!(court.holds().await, stake() + U256::from(50));
}
