//! The rollup contract and the relay's account, through an Ethereum node.

use std::time::Duration;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_network::{TxSignerSync, eip2718::Encodable2718};
use alloy_primitives::{Bytes, TxHash, U256};
use alloy_provider::{Provider, ProviderBuilder, RootProvider};
use alloy_rpc_types_eth::{BlockId, TransactionRequest};
use alloy_sol_types::{SolCall, SolError, sol};
use anyhow::{Context, Result};

use crate::{Config, fees::Fees, queue::Batch};

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

sol! {
    function nextBatch() view returns (uint64);
    function stateRoot() view returns (uint256);
    function post(uint256 first, bytes[] proofs, uint256[][] publicInputs);
    error WrongRoot(uint256 stateRoot);
    error InvalidProof();
}

/// The contract, as of one block.
#[derive(Clone, Copy)]
pub(crate) struct State {
    /// By its hash, so that all that is read of it fits together.
    pub(crate) block: BlockId,
    pub(crate) height: u64,
    pub(crate) next_batch: u64,
    /// `None` if no contract is there.
    pub(crate) root: Option<U256>,
}

/// A call that is known to succeed.
pub(crate) struct Post {
    input: Bytes,
    pub(crate) gas: u64,
}

pub(crate) struct Chain<'a> {
    node: RootProvider,
    config: &'a Config,
}

impl<'a> Chain<'a> {
    pub(crate) fn new(config: &'a Config) -> Result<Self> {
        let http = reqwest::Client::builder().timeout(CALL_TIMEOUT).build()?;
        let node = ProviderBuilder::default().connect_reqwest(http, config.rpc_url.clone());
        Ok(Self { node, config })
    }

    pub(crate) async fn state(&self, block: BlockId) -> Result<State> {
        let header = self.node.get_block(block).await?.context("the node lacks a block")?.header;
        let (block, height) = (header.hash.into(), header.number);
        let read = |input: Vec<u8>| self.node.call(self.request(input.into())).block(block);
        let (next, root) =
            (read(nextBatchCall {}.abi_encode()), read(stateRootCall {}.abi_encode()));
        let (next, root) = futures::try_join!(next.into_future(), root.into_future())
            .context("cannot read the rollup's nextBatch and stateRoot")?;
        if next.is_empty() {
            return Ok(State { block, height, next_batch: 0, root: None });
        }
        let root = Some(stateRootCall::abi_decode_returns(&root)?);
        Ok(State { block, height, next_batch: nextBatchCall::abi_decode_returns(&next)?, root })
    }

    /// How many of the account's transactions are in `block` or before it.
    pub(crate) async fn nonce(&self, block: BlockId) -> Result<u64> {
        Ok(self.node.get_transaction_count(self.config.signer.address()).block_id(block).await?)
    }

    pub(crate) async fn market_fees(&self) -> Result<Fees> {
        let fees = self.node.estimate_eip1559_fees().await?;
        Ok(Fees { max: fees.max_fee_per_gas, tip: fees.max_priority_fee_per_gas })
    }

    /// Tries these batches as the next after `state`. `None` means that a proof is invalid.
    pub(crate) async fn rehearse(&self, state: State, batches: &[&Batch]) -> Result<Option<Post>> {
        let call = postCall {
            first: U256::from(state.next_batch),
            publicInputs: batches.iter().map(|batch| batch.inputs.clone()).collect(),
            proofs: batches.iter().map(|batch| batch.proof.clone()).collect(),
        };
        let input = Bytes::from(call.abi_encode());
        // Not on the pending block: after the post that this one replaces, it would cost nothing.
        let estimate = self.node.estimate_gas(self.request(input.clone())).block(state.block).await;
        let reverted = estimate.as_ref().err().and_then(|it| it.as_error_resp()?.as_revert_data());
        // The roots are known to chain, unless the contract's circuit has another number of inputs.
        let refusals = [InvalidProof::SELECTOR, WrongRoot::SELECTOR];
        if reverted.is_some_and(|data| refusals.iter().any(|it| data.starts_with(it))) {
            return Ok(None);
        }
        let gas = estimate.context("the post would fail")?;
        Ok(Some(Post { input, gas: gas + gas / 10 }))
    }

    /// The error's text without the node's URL, which for a hosted node is a credential.
    pub(crate) fn describe(&self, error: &anyhow::Error) -> String {
        format!("{error:#}").replace(self.config.rpc_url.as_str(), "the node")
    }

    pub(crate) async fn send(&self, post: Post, nonce: u64, fees: Fees) -> Result<TxHash> {
        let mut transaction = TxEip1559 {
            chain_id: self.node.get_chain_id().await?,
            nonce,
            gas_limit: post.gas,
            max_fee_per_gas: fees.max,
            max_priority_fee_per_gas: fees.tip,
            to: self.config.rollup.into(),
            input: post.input,
            ..TxEip1559::default()
        };
        let signature = self.config.signer.sign_transaction_sync(&mut transaction)?;
        let signed = TxEnvelope::from(transaction.into_signed(signature)).encoded_2718();
        Ok(*self.node.send_raw_transaction(&signed).await?.tx_hash())
    }

    fn request(&self, input: Bytes) -> TransactionRequest {
        let request = TransactionRequest::default().from(self.config.signer.address());
        request.to(self.config.rollup).input(input.into())
    }
}
