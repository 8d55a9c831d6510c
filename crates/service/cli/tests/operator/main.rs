//! What operators and markets see of a cluster of real processes.

mod autoscale;
mod cells;
#[path = "../common/mod.rs"]
mod common;
mod compiler;
mod credentials;
mod dashboard;
mod draining;
mod earnings;
mod files;
mod metrics;
mod receipts;
mod restore;
mod rig;
mod stored;
