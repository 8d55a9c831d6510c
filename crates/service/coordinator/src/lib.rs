//! The coordinator: it takes batches from tenants, drives workers through the barriers, and blames.
//!
//! [`ledger`], [`proving`] and [`fleet`] make every decision, with no sockets, disk or clock, and
//! [`core`] passes events among them. The last two drive the accountable core and the scheduler.
//! A [`Node`] runs the core for as long as it leads, and its
//! [`Leader`] is what the servers call.

mod archiving;
mod backup;
pub mod certificate;
mod collector;
mod connection_limits;
pub mod core;
mod cut_keys;
mod driver;
pub mod evidence;
pub mod fleet;
pub mod gateway;
pub mod host;
pub mod http;
pub mod intake;
pub mod keys;
mod leader;
pub mod ledger;
mod memory_budget;
mod node;
pub mod opening;
pub mod panics;
pub mod payroll;
pub mod proofs;
pub mod proving;
pub mod records;
mod registrations;
mod reloading;
mod restore;
pub mod setback;
mod shard_prefetch;
mod sockets;
pub mod spec;
mod step_down;
pub mod time;
mod verdict_pages;
mod workshop;

pub use self::{
    backup::{Copied, back_up},
    core::Policy,
    driver::recover,
    leader::{Leader, Opened, Session, Witness},
    node::Node,
    opening::worth,
    restore::{Restore, Restored},
    workshop::Workshop,
};
