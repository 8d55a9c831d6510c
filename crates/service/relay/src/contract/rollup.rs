//! A contract like `contracts/Rollup.sol`, which counts its batches and keeps their last root.

use alloy_primitives::{B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolEvent, sol};
use anyhow::{Result, bail, ensure};

use super::{Contract, State, reverts_with};
use crate::chain::{Block, Chain, Post};
use crate::queue::{Batch, Queue};

sol! {
    function nextBatch() view returns (uint64);
    function firstBatch() view returns (uint64);
    function stateRoot() view returns (uint256);
    function statementOf(uint256 batch) view returns (bytes32);
    function post(uint256 first, bytes[] proofs, uint256[][] publicInputs);
    function nextVerifier() view returns (address);
    event BatchAccepted(uint256 indexed batch, uint256 stateRoot);
    error WrongRoot(uint256 stateRoot);
    error InvalidProof();
    error NotAllowed();
}

pub(crate) struct Rollup<'a>(pub(crate) &'a Chain<'a>);

impl Rollup<'_> {
    /// Whether it can be given another verifier.
    async fn can_change(&self, state: State) -> Result<bool> {
        match self.0.read(state.block, nextVerifierCall {}).await {
            Err(error) if Chain::is_unknown_call(&error) => Ok(false),
            next => Ok(next?.is_some()),
        }
    }
}

impl Contract for Rollup<'_> {
    const OPTION: &'static str = "--rollup";
    const COUNTS_BATCHES: bool = true;

    fn queue(start: u64) -> Queue {
        Queue::new(start)
    }

    async fn check(&self, State { block, next_batch, .. }: State) -> Result<()> {
        let at = self.0.config.at;
        ensure!(
            at <= next_batch || !block.is_recent(),
            "the contract has {next_batch} batches, and --at is {at}"
        );
        let first = self.0.read(block, statementOfCall { batch: U256::ZERO }).await;
        ensure!(
            first.map_or_else(|error| !Chain::is_unknown_call(&error), |hash| hash.is_some()),
            "the contract has no statementOf, so nothing would show which batches it has: deploy \
             one like contracts/Rollup.sol, or keep an earlier relay for it"
        );
        Ok(())
    }

    async fn state(&self, block: Block, _: &Queue) -> Result<State> {
        let (next, root) = futures::try_join!(
            self.0.read(block, nextBatchCall {}),
            self.0.read(block, stateRootCall {})
        )?;
        ensure!(next.is_some() == root.is_some(), "the node has only a part of the contract");
        Ok(State { block, is_deployed: next.is_some(), next_batch: next.unwrap_or(0), root })
    }

    /// One that has a batch 0 need not have `firstBatch`.
    async fn first(&self, State { block, next_batch, .. }: State) -> Result<u64> {
        let lacks_zero = async || {
            let hash = self.0.read(block, statementOfCall { batch: U256::ZERO }).await;
            hash.map(|hash| hash.is_some_and(|it| it.is_zero()))
        };
        if next_batch == 0 || !lacks_zero().await? {
            return Ok(0);
        }
        match self.0.read(block, firstBatchCall {}).await {
            Err(error) if Chain::is_unknown_call(&error) => Ok(0),
            first => first.map(Option::unwrap_or_default),
        }
    }

    async fn statement(&self, state: State, position: u64, _: B256) -> Result<B256> {
        let call = statementOfCall { batch: U256::from(position) };
        let hash = self.0.read(state.block, call).await?.unwrap_or_default();
        ensure!(!hash.is_zero(), "the node counts batch {position}, and does not have it yet");
        Ok(hash)
    }

    fn announces(topics: &[B256], position: u64, _: B256) -> bool {
        topics == [BatchAccepted::SIGNATURE_HASH, U256::from(position).into()]
    }

    /// The post has the inputs of the batch `before` too, so the contract takes it only behind that one.
    async fn rehearse(
        &self,
        state: State,
        before: Option<&Batch>,
        batches: &[&Batch],
    ) -> Result<Result<Post, String>> {
        let proofs = batches.iter().map(|batch| batch.proof.clone());
        let call = postCall {
            first: U256::from(state.next_batch - u64::from(before.is_some())),
            publicInputs: before.iter().chain(batches).map(|batch| batch.inputs.clone()).collect(),
            proofs: before.map(|_| Bytes::new()).into_iter().chain(proofs).collect(),
        };
        let post = self.0.estimate(state.block, call.abi_encode()).await;
        ensure!(
            !reverts_with::<NotAllowed>(&post),
            "{} may not post: the rollup's deployer must `allow` it",
            self.0.config.signer.address()
        );
        // The roots are known to chain, unless the contract's circuit has another number of inputs.
        if reverts_with::<InvalidProof>(&post) || reverts_with::<WrongRoot>(&post) {
            let why = "is for another circuit or key than the contract's verifier";
            if state.next_batch > self.first(state).await? && self.can_change(state).await? {
                let (Batch { circuit, .. }, at) = (batches[0], state.next_batch);
                bail!(
                    "the next proof {why}. It is posted once the rollup's deployer has called \
                     `changeCircuit` with a verifier of circuit {circuit}, for the contract's \
                     {at}. If that circuit is a mistake, rewind"
                );
            }
            return Ok(Err(format!("it {why}")));
        }
        post.map(Ok)
    }
}
