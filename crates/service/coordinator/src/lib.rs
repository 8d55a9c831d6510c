//! The coordinator: it takes batches from tenants, drives workers through the barriers, and blames.
//!
//! The state machines of `shardproof-state` make every decision. A [`Node`] runs them for as long as
//! it leads, and its [`Leader`] is what the servers call.

pub mod backup;
pub mod cells;
pub mod certificate;
mod collector;
pub mod connection_limits;
mod core_time;
mod cut_keys;
mod driver;
pub mod evidence;
mod fresh_proofs;
pub mod gateway;
mod history;
pub mod host;
mod key_hold;
mod leader;
mod losses;
pub mod making_way;
mod node;
pub mod opening;
pub mod payroll;
mod poison_jobs;
pub mod registrations;
pub mod reloading;
mod resources;
mod restore;
mod shard_prefetch;
pub mod sockets;
pub mod sources;
pub mod storing;
mod tasks;
mod verdict_pages;

pub use shardproof_state::{
    core, fleet, keys, ledger, memory, needs, panics, proofs, proving, records, spec, task_error,
    time,
};

pub use self::{
    cells::Cells,
    core::Policy,
    core_time::CoreTime,
    driver::recover,
    leader::{Committed, Leader, Marked, Opened, Session, Witness},
    node::Node,
    opening::worth,
    resources::Resources,
    restore::{Prepared, Restore, Restored},
};
