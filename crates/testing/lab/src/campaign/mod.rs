//! The fault campaign: load, faults, a record of what clients saw, and a checker of that record.
//!
//! It was written from the documents alone, and knows the service only through its public API.
//! `docs/fault-campaign.md` lists the promises, and how each is checked.

mod blows;
pub mod check;
pub mod history;
pub mod local;
pub mod record;
mod vandal;
