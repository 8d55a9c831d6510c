//! Posts a tenant's published proofs to a registry or a rollup contract, in order.
//!
//! The relay keeps nothing on disk. Again and again it reads the contract and its account's nonce at
//! one block, and sends what that block lacks, under that nonce. So a dropped transaction, a
//! reorganization, its own death and a second relay are one case: the chain is not yet where the
//! service is. `docs/relay.md` is the user's guide.

mod anchor;
mod chain;
mod contract;
mod feed;
mod fees;
mod metrics;
mod nodes;
mod pace;
mod queue;
mod recut;
mod relay;
mod rewinds;
mod signer;
mod thrift;
mod voiding;

use async_recursion::async_recursion as boxed;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

pub use alloy_primitives::Address;
pub use fees::Fees;
pub use nodes::connect;
pub use queue::{Cause, Refusal};
pub use relay::{Accepted, relay};
pub use reqwest::Url;
pub use signer::Signer;
pub use thrift::CheapGas;

/// The contract that a relay posts to.
pub enum Target {
    /// One with the interface of `contracts/Rollup.sol`.
    Rollup(Address),
    /// `contracts/Registry.sol`, and a verifier for each of the tenant's circuits.
    Registry(Address, Verifiers),
}

/// Where the verifiers of a tenant's circuits are.
pub struct Verifiers {
    /// These stay the same.
    pub addresses: Vec<Address>,
    /// It has more, one a line. It is read again while a circuit has no verifier.
    pub file: Option<PathBuf>,
}

impl Target {
    fn address(&self) -> Address {
        let (Self::Rollup(address) | Self::Registry(address, _)) = self;
        *address
    }
}

/// When a batch that is in a block counts as accepted.
#[derive(Clone, Copy)]
pub enum Confirmations {
    /// Once it is in so many blocks, its own included.
    Blocks(NonZero<u64>),
    /// Once the node calls its block `finalized`.
    Finalized,
}

impl FromStr for Confirmations {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "finalized" => Ok(Self::Finalized),
            _ => text.parse().map(Self::Blocks).or(Err("give a number above 0, or `finalized`")),
        }
    }
}

/// Where a relay posts, and how.
pub struct Config {
    /// The JSON-RPC endpoints of one or more Ethereum nodes.
    pub rpc_urls: Vec<Url>,
    /// No node of another chain is used. Without it, the first node that answers names the chain.
    pub chain_id: Option<u64>,
    /// Where `/metrics` and `/healthz` are served.
    pub metrics: Option<SocketAddr>,
    /// Where proofs go.
    pub target: Target,
    /// Whether those are the tenant's spans, in place of its batches.
    pub spans: bool,
    /// The account that pays. Nothing but relays may use it.
    pub signer: Signer,
    /// When a batch is accepted.
    pub confirmations: Confirmations,
    /// Without it, each proof is posted at once.
    pub cheap_gas: Option<CheapGas>,
    /// The most batches in one transaction.
    pub max_batches: NonZero<u16>,
    /// The most that is offered for a unit of gas, in wei.
    pub max_fee: u128,
    /// The least tip that is offered for one, in wei.
    pub min_tip: u128,
    /// A transaction that is not mined for so long is sent again, with higher fees.
    pub resend_after: Duration,
    /// The first of the service's batches to read. Earlier ones are never posted.
    pub from: u64,
    /// The contract's number for the first proof that is read. If both are 0, it is the contract's first.
    pub at: u64,
    /// Stop once the contract has accepted so many batches.
    pub until: Option<u64>,
}
