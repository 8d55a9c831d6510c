//! What a worker is owed. It has no I/O, and the market, the worker and the commands all ask it.
//!
//! | who asks | what | where |
//! |---|---|---|
//! | a market | What does a receipt pay, after the claims that were settled? | [`RunAccount`] |
//! | a market | Do these receipts form a chain, and what do they add up to? | [`Tally`] |
//! | a market | Does this claim stand? | [`Reconciliation`] |
//! | a worker | Does my payslip have all that I was promised? | [`Promised`] |
//! | a worker | Which payslips are still to come? | [`Awaited`] |

mod account;
mod awaited;
mod chain;
mod claim;
mod reconciliation;
mod tally;

pub use account::RunAccount;
pub use awaited::{AcceptedAt, Awaited};
pub use claim::{Measure, Promised, Settled, Shortfall};
pub use reconciliation::{Owed, Reconciliation};
pub use tally::{BadReceipt, Followed, Tally};
