//! Stakes, slashing and pay on `contracts/Market.sol`. `docs/staking.md` is the user's guide.
//!
//! ```text
//! service ──verdicts, bundles──▶ judges ──votes──▶ market ──tickets, paths──▶ workers' owners
//!                                  │ object          │ accuse, slash, post       │ stake, collect
//!                                  └─────────────────┴──────▶ contract ◀─────────┘
//! ```
//!
//! A judge gets a bundle that the service has lost from another judge, sealed, through the market.
//!
//! Nothing here remembers what it has sent. Each duty reads the contract at one block, and sends what
//! that block lacks. So a restart, a dropped transaction and a reorganization are one case.

mod client;
mod contract;
mod duty;
pub mod judge;
pub mod market;
pub mod owner;
mod plea;
mod renewal;
mod sheet;
mod vote;
mod wallet;

pub use alloy_primitives::U256;
use async_recursion::async_recursion as boxed;
pub use client::{MarketClient, Pay};
pub use contract::{Contract, Standing, Terms, Worker, calls};
pub use renewal::keep_ticket;
pub use vote::{Charge, Vote};
pub use wallet::Wallet;

/// An amount in wei, for people.
pub fn ether(wei: U256) -> String {
    let digits = alloy_primitives::utils::format_ether(wei);
    format!("{} ether", digits.trim_end_matches('0').trim_end_matches('.'))
}

/// A decimal number above zero, times ten to the `decimals`. Nothing is rounded.
pub fn parse_units(text: &str, decimals: usize) -> Option<U256> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = format!("{whole}{fraction:0<decimals$}");
    let is_exact = fraction.len() <= decimals && digits.bytes().all(|it| it.is_ascii_digit());
    U256::from_str_radix(&digits, 10).ok().filter(|units| is_exact && !units.is_zero())
}

fn unix_seconds() -> u64 {
    unix_millis() / 1000
}

fn unix_millis() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
