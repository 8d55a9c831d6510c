//! Everything that puts the service under strain: rogue workers, local clusters and the benchmark.

pub mod process;
pub mod rogue;
pub mod simulator;
pub mod stores;
