//! Everything that puts the service under strain: rogue workers, local clusters and the benchmark.

pub mod bench;
pub mod campaign;
pub mod cluster;
pub mod demo;
pub mod faults;
pub mod fuse;
pub mod one_machine;
pub mod operator;
pub mod process;
pub mod rogue;
pub mod simulator;
pub mod stores;
pub mod tenant;
