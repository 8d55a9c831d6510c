//! Posts a tenant's published proofs to a rollup contract, in order.
//!
//! The relay keeps nothing on disk. Again and again it reads the contract and its account's nonce at
//! one block, and sends what that block lacks, under that nonce. So a dropped transaction, a
//! reorganization, its own death and a second relay are one case: the chain is not yet where the
//! service is. `docs/relay.md` is the user's guide.

mod chain;
mod fees;
mod queue;
mod relay;

use std::num::NonZero;
use std::time::Duration;

pub use alloy_primitives::Address;
pub use alloy_signer_local::PrivateKeySigner;
pub use queue::Refusal;
pub use relay::{Accepted, relay};
pub use reqwest::Url;

/// Where a relay posts, and how.
pub struct Config {
    /// An Ethereum node's JSON-RPC endpoint.
    pub rpc_url: Url,
    /// A contract with the interface of `contracts/Rollup.sol`.
    pub rollup: Address,
    /// The account that pays. Nothing but relays may use it.
    pub signer: PrivateKeySigner,
    /// A batch is accepted once it is in so many blocks, its own included.
    pub confirmations: NonZero<u64>,
    /// The most batches in one transaction.
    pub max_batches: NonZero<u16>,
    /// The most that is offered for a unit of gas, in wei.
    pub max_fee: u128,
    /// A transaction that is not mined for so long is sent again, with higher fees.
    pub resend_after: Duration,
    /// The first of the service's batches to read. Earlier ones are never posted.
    pub from: u64,
    /// The contract's number for the first proof that is read.
    pub at: u64,
    /// Stop once the contract has accepted so many batches.
    pub until: Option<u64>,
}
