//! The coordinator: it takes batches from tenants, drives workers through the barriers, and blames.
//!
//! [`core`] makes every decision, and has no sockets, disk or clock. [`tasks`] do its heavy work.
//! A [`Node`] runs both for as long as it leads, and its [`Leader`] is what the servers call.

mod assignment;
mod collector;
pub mod core;
mod door;
mod driver;
mod entry;
pub mod evidence;
mod fitness;
pub mod gateway;
pub mod host;
pub mod http;
pub mod intake;
pub mod keys;
mod leader;
mod node;
mod opening;
mod panics;
pub mod proofs;
pub mod records;
mod restore;
mod setback;
mod sockets;
mod stocking;
pub mod tasks;

pub use self::{
    core::{Opened, Policy, Rounds, UploadInfo},
    driver::recover,
    leader::{Leader, Session, Witness},
    node::Node,
    records::SliceRef,
    restore::{Restored, restore},
    tasks::Workshop,
};
