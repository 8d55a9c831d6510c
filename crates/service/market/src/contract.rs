//! Reading `contracts/Market.sol` through an Ethereum node.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use alloy_primitives::{B256, Bytes, U256};
use alloy_provider::{Provider, RootProvider};
use alloy_rpc_types_eth::BlockNumberOrTag::{self, Finalized, Latest};
use alloy_rpc_types_eth::{BlockId, TransactionRequest};
use alloy_sol_types::SolCall;
use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use shardproof_protocol::Address;
use shardproof_relay::{Address as Account, Confirmations, Url, connect};

pub use calls::Worker;

/// About 2.5 million gas, which any node allows a call.
const PAGE: usize = 400;
/// What `payroll` returns. In the first version it lacks the last word.
const PAYROLL_BYTES: usize = 5 * 32;
const LONGEST_TICKET: Duration = Duration::from_secs(24 * 3600);

/// The contract's interface.
#[allow(missing_docs, reason = "contracts/Market.sol describes each")]
pub mod calls {
    alloy_sol_types::sol! {
        #[derive(Copy, Debug, Default)]
        struct Worker { address owner; uint64 freeAt; uint64 slashAt; uint8 objections; uint8 stake; }

        function terms() view returns (
            address[] judges, uint256 quorum, uint256 stake, uint64 unbonding, uint64 window, address payer
        );
        function payroll() view returns (bytes32 root, uint64 postedAt, uint128 price, uint256 funded, uint256 allEarned);
        function list(bool onlyAccused, uint256 from, uint256 most) view returns (address[] keys, Worker[] states);
        function workers(address worker) view returns (Worker);
        function admitted(address worker) view returns (bool);
        function earned(address worker) view returns (uint256);
        function paid(address worker) view returns (uint256);
        function stake(address worker, bytes consent) payable;
        function unbond(address worker);
        function withdraw(address worker);
        function accuse(address worker, bytes32 request, bytes32 lie, bytes signature, bytes32 truth, bytes votes);
        function object(address worker, bool objects);
        function objectToAll(address[] keys);
        function slash(address worker);
        function post(bytes32 root, uint128 price, address[] keys, uint256[] sums) payable;
        function collect(address worker);
        event Collected(address indexed worker, uint256 amount);
    }
}

/// Where the contract's [first version](Terms::is_first_version) differs.
pub(crate) mod first_calls {
    alloy_sol_types::sol! {
        function isRoot(bytes32 root) view returns (bool);
        function post(bytes32 root, uint256 total, uint128 price) payable;
        function collect(address worker, uint256 earned, bytes32[] path);
    }
}

/// What the contract makes of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Its key was never staked.
    Unstaked,
    /// It may have a ticket.
    Admitted,
    /// An accusation stands, to which no judge objects.
    Accused,
    /// Its owner has asked for the stake back.
    Leaving,
    /// Its owner has had the stake back.
    Withdrawn,
    /// It has lost its stake.
    Slashed,
}

impl Worker {
    /// As the contract's `admitted` and `isCharged` have it.
    pub fn standing(&self) -> Standing {
        match self.stake {
            0 => Standing::Unstaked,
            1 if self.slashAt != 0 && self.objections == 0 => Standing::Accused,
            1 if self.freeAt != 0 => Standing::Leaving,
            1 => Standing::Admitted,
            2 => Standing::Withdrawn,
            _ => Standing::Slashed,
        }
    }

    /// Whether the contract holds its stake.
    pub(crate) fn is_held(&self) -> bool {
        self.stake == 1
    }

    /// Whether a first accusation would be taken at that time.
    pub(crate) fn may_be_accused(&self, time: u64) -> bool {
        self.is_held() && self.slashAt == 0 && (self.freeAt == 0 || time < self.freeAt)
    }

    /// Whether a vote can still bring an accusation, or show an objector who has the bundle.
    pub(crate) fn takes_votes(&self, time: u64) -> bool {
        self.may_be_accused(time) || (self.is_held() && self.objections != 0)
    }
}

/// What was fixed when the contract was deployed.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The id of its chain.
    pub chain: u64,
    /// Its own.
    pub address: Account,
    /// Such a contract keeps only Merkle roots of pay, and takes votes without warrants.
    pub is_first_version: bool,
    /// In the order of their bits.
    pub judges: Vec<Address>,
    /// How many votes an accusation needs.
    pub quorum: usize,
    /// In wei.
    pub stake: U256,
    /// From leaving until the stake is free.
    pub unbonding: Duration,
    /// From an accusation until the stake may be slashed.
    pub window: Duration,
    /// Who posts pay.
    pub payer: Account,
}

impl Terms {
    /// Most of the unbonding is left for a trial and its votes, after the worker's last ticket.
    pub(crate) fn ticket_life(&self) -> Duration {
        (self.unbonding / 7).min(LONGEST_TICKET)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Block {
    pub(crate) hash: B256,
    pub(crate) height: u64,
    pub(crate) time: u64,
}

impl Block {
    /// By its hash, so that all that is read of it fits together.
    pub(crate) fn id(self) -> BlockId {
        (self.hash, Some(false)).into()
    }
}

/// As much of a block's transactions as every chain has.
#[derive(Debug, Deserialize)]
struct Body {
    transactions: Vec<Sent>,
}

#[derive(Debug, Deserialize)]
struct Sent {
    from: Account,
    to: Option<Account>,
    input: Bytes,
}

pub(crate) type Roster = BTreeMap<Address, Worker>;

/// One deployment of the contract, and a node of its chain.
pub struct Contract {
    pub(crate) node: RootProvider,
    pub(crate) address: Account,
    url: Url,
}

impl Contract {
    /// It connects to nothing yet.
    pub fn new(url: Url, address: Account) -> Result<Self> {
        Ok(Self { node: connect(&url)?, address, url })
    }

    /// Tells it from every other deployment.
    pub fn name(&self, terms: &Terms) -> String {
        format!("{} on chain {}", self.address, terms.chain)
    }

    /// `None` if the node has no contract there.
    pub(crate) async fn terms_if_deployed(&self) -> Result<Option<Terms>> {
        let chain = self.node.get_chain_id().await.map_err(|error| self.describe(error))?;
        let block = self.latest().await?;
        let terms = self.read_if_deployed(block, calls::termsCall {}).await?;
        let payroll = self.answer(block, calls::payrollCall {}).await?;
        Ok(terms.filter(|_| !payroll.is_empty()).map(|terms| Terms {
            chain,
            address: self.address,
            is_first_version: payroll.len() < PAYROLL_BYTES,
            judges: terms.judges.iter().map(|judge| Address(judge.into_array())).collect(),
            quorum: terms.quorum.saturating_to(),
            stake: terms.stake,
            unbonding: Duration::from_secs(terms.unbonding),
            window: Duration::from_secs(terms.window),
            payer: terms.payer,
        }))
    }

    /// Fails if the node is away.
    pub async fn terms(&self) -> Result<Terms> {
        self.terms_if_deployed().await?.ok_or_else(|| self.missing())
    }

    /// Waits out an outage, and a node that has not come as far as the contract.
    pub(crate) async fn await_terms(&self) -> Terms {
        loop {
            match self.terms().await {
                Ok(terms) => return terms,
                Err(error) => tracing::warn!("trying again: {error:#}"),
            }
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
    }

    /// At the latest block.
    pub async fn worker(&self, worker: Address) -> Result<Worker> {
        self.read(self.latest().await?, calls::workersCall { worker: worker.0.into() }).await
    }

    /// All that has been collected for this worker, in wei.
    pub async fn paid(&self, worker: Address) -> Result<U256> {
        self.read(self.latest().await?, calls::paidCall { worker: worker.0.into() }).await
    }

    /// That of the last post, in wei for a microsecond of one core.
    pub async fn price(&self) -> Result<u128> {
        Ok(self.payroll(self.latest().await?).await?.price)
    }

    /// What this mined call of `collect` sent, if it ends with the `tag`. A node behind a balancer may
    /// lack it for a moment.
    pub(crate) async fn collected_in(&self, call: B256, tag: &[u8]) -> Result<Option<U256>> {
        let ask = async || {
            let sent: Option<Sent> =
                self.node.client().request("eth_getTransactionByHash", [call]).await?;
            let receipt = self.node.get_transaction_receipt(call).await?;
            let (sent, event) = sent
                .zip(receipt.and_then(|it| it.decoded_log::<calls::Collected>()))
                .context("it lacks the transaction")?;
            anyhow::Ok(sent.input.ends_with(tag).then_some(event.amount))
        };
        for _ in 0..20 {
            if let Ok(wei) = ask().await {
                return Ok(wei);
            }
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        ask().await.map_err(|error| self.describe(error))
    }

    pub(crate) async fn payroll(&self, at: Block) -> Result<calls::payrollReturn> {
        let mut answer = Vec::from(self.answer(at, calls::payrollCall {}).await?);
        ensure!(!answer.is_empty(), self.missing());
        answer.resize(PAYROLL_BYTES.min(answer.len() + 32), 0);
        calls::payrollCall::abi_decode_returns(&answer).context("cannot read the payroll")
    }

    pub(crate) async fn latest(&self) -> Result<Block> {
        self.block(Latest).await
    }

    /// The last block that has its confirmations.
    pub(crate) async fn confirmed(&self, latest: Block, rule: Confirmations) -> Result<Block> {
        self.block(match rule {
            Confirmations::Blocks(blocks) => latest.height.saturating_sub(blocks.get() - 1).into(),
            Confirmations::Finalized => Finalized,
        })
        .await
    }

    async fn block(&self, name: BlockNumberOrTag) -> Result<Block> {
        let block = self.node.get_block_by_number(name).await.map_err(|it| self.describe(it))?;
        let header = block.with_context(|| format!("the node lacks block {name}"))?.header;
        Ok(Block { hash: header.hash, height: header.number, time: header.timestamp })
    }

    /// The input of each call that `account` made to the contract in a block of this `time`.
    pub(crate) async fn calls_at(
        &self,
        time: u64,
        account: Account,
        latest: Block,
    ) -> Result<Vec<Bytes>> {
        let (mut first, mut end) = (0u64, latest.height);
        while first < end {
            let middle = first.midpoint(end);
            // A node may have dropped its old blocks.
            match self.block(middle.into()).await.is_ok_and(|it| it.time >= time) {
                true => end = middle,
                false => first = middle + 1,
            }
        }
        let mut calls = Vec::new();
        while first <= latest.height && self.block(first.into()).await?.time == time {
            let whole = (BlockNumberOrTag::from(first), true);
            let body = self.node.client().request("eth_getBlockByNumber", whole).await;
            let Body { mut transactions } = body.map_err(|error| self.describe(error))?;
            transactions.retain(|it| (it.from, it.to) == (account, Some(self.address)));
            calls.extend(transactions.into_iter().map(|it| it.input));
            first += 1;
        }
        Ok(calls)
    }

    /// Every worker that had staked by then. It is empty before the contract was deployed.
    pub(crate) async fn staked(&self, at: Block) -> Result<Roster> {
        Ok(self.list(at, false).await?.unwrap_or_default())
    }

    /// The same at a block that must have the contract.
    pub(crate) async fn roster(&self, at: Block) -> Result<Roster> {
        self.list(at, false).await?.ok_or_else(|| self.missing())
    }

    /// Every worker that had been accused by then.
    pub(crate) async fn accused(&self, at: Block) -> Result<Roster> {
        self.list(at, true).await?.ok_or_else(|| self.missing())
    }

    async fn list(&self, at: Block, only_accused: bool) -> Result<Option<Roster>> {
        let mut all = Roster::new();
        loop {
            let (from, most) = (U256::from(all.len()), U256::from(PAGE));
            let call = calls::listCall { onlyAccused: only_accused, from, most };
            let Some(page) = self.read_if_deployed(at, call).await? else { return Ok(None) };
            let (before, keys) = (all.len(), page.keys.iter().map(|key| Address(key.into_array())));
            all.extend(keys.zip(page.states));
            ensure!(all.len() == before + page.keys.len(), "the node lists a worker twice");
            if page.keys.len() < PAGE {
                return Ok(Some(all));
            }
        }
    }

    pub(crate) async fn read<C: SolCall>(&self, at: Block, call: C) -> Result<C::Return> {
        self.read_if_deployed(at, call).await?.ok_or_else(|| self.missing())
    }

    async fn read_if_deployed<C: SolCall>(&self, at: Block, call: C) -> Result<Option<C::Return>> {
        let answer = self.answer(at, call).await?;
        let decode = || C::abi_decode_returns(&answer).with_context(|| self.unread::<C>());
        (!answer.is_empty()).then(decode).transpose()
    }

    fn unread<C: SolCall>(&self) -> String {
        format!("cannot read {} of {}", C::SIGNATURE, self.address)
    }

    async fn answer<C: SolCall>(&self, at: Block, call: C) -> Result<Bytes> {
        let request =
            TransactionRequest::default().to(self.address).input(call.abi_encode().into());
        let answer = self.node.call(request).block(at.id()).await;
        answer.map_err(|error| self.describe(error)).with_context(|| self.unread::<C>())
    }

    fn missing(&self) -> anyhow::Error {
        anyhow!("no contract is at {}; check --contract and --rpc-url", self.address)
    }

    /// Without the node's URL, which for a hosted node is a credential.
    pub(crate) fn describe(&self, error: impl Display) -> anyhow::Error {
        let text = format!("{error:#}").replace(self.url.as_str(), "--rpc-url");
        anyhow!("{}", text.split(", data: ").next().unwrap_or_default())
    }
}
