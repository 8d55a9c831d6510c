//! Everything that puts the service under strain: rogue workers, the benchmark and fault tests.

pub mod bench;
pub mod campaign;
pub mod checker;
pub mod damage;
pub mod demo;
pub mod faults;
pub mod fuse;
pub mod hive;
pub mod operator;
pub mod rogue;
pub mod scratch;
pub mod simulator;
pub mod staking;
pub mod tape;
pub mod tenant;
pub mod underpayer;
pub mod workload;

pub use shardproof_local::{cluster, one_machine, process, stores};
