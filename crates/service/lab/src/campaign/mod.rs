//! The fault campaign: load and faults on real processes, and a record for the [checker](crate::checker).
//!
//! It was written from the documents alone, and knows the service only through its public API.
//! `docs/fault-campaign.md` lists the promises, and how each is checked.

mod blows;
pub mod local;
pub mod record;
mod vandal;
