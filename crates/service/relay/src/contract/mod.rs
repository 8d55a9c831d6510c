//! What the relay needs of the contract that it posts to.

mod registry;
mod rollup;

use alloy_primitives::{B256, U256};
use alloy_sol_types::SolError;
use anyhow::Result;

pub(crate) use self::{registry::Registry, rollup::Rollup};
use crate::chain::{Block, Post, Reverted};
use crate::queue::{Batch, Queue};

/// The contract, as of one block.
#[derive(Clone, Copy)]
pub(crate) struct State {
    pub(crate) block: Block,
    pub(crate) is_deployed: bool,
    /// The position of the first batch that it lacks.
    pub(crate) next_batch: u64,
    /// Where that batch must start, if the contract has a root.
    pub(crate) root: Option<U256>,
}

pub(crate) trait Contract {
    /// The option that gives its address.
    const OPTION: &str;
    /// Whether it knows its `next_batch` without a queue.
    const COUNTS_BATCHES: bool;

    /// An empty queue that admits only what this contract could take.
    fn queue(start: u64) -> Queue;

    /// Finds what would make the relay wait for ever. An outage is no error.
    async fn check(&self, state: State) -> Result<()>;

    async fn state(&self, block: Block, queue: &Queue) -> Result<State>;

    /// The position of its first batch.
    async fn first(&self, state: State) -> Result<u64>;

    /// The statement that `state` counts at `position`, where the queue has `queued`.
    async fn statement(&self, state: State, position: u64, queued: B256) -> Result<B256>;

    /// Whether these are the topics of the event with which it took that batch.
    fn announces(topics: &[B256], position: u64, statement: B256) -> bool;

    /// Tries these batches as the next after `state`, whose last is `before` if that is not
    /// confirmed. The inner error says why no verifier of the contract will take them.
    async fn rehearse(
        &self,
        state: State,
        before: Option<&Batch>,
        batches: &[&Batch],
    ) -> Result<Result<Post, String>>;
}

fn reverts_with<E: SolError>(estimate: &Result<Post>) -> bool {
    let reverted = estimate.as_ref().err().and_then(|error| error.downcast_ref());
    reverted.is_some_and(|Reverted(data)| data.starts_with(&E::SELECTOR))
}
