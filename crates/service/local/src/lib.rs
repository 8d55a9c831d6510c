//! A service of real processes on this machine, for `shardproof up` and for the lab.

pub mod binaries;
pub mod cluster;
pub mod one_machine;
pub mod process;
pub mod ready;
pub mod stores;
pub mod tenants;
