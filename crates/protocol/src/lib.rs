//! What travels between tenants, coordinators and workers: messages, signatures and evidence.

pub mod api;
mod names;

pub use names::{Address, Id};
