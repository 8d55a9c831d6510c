//! Which of the two binaries has which command.

use std::path::{Path, PathBuf};

/// The name of the lab's binary.
pub const LAB: &str = "shardproof-lab";
/// The subcommands that are run with it, and not with `shardproof`.
pub const LAB_COMMANDS: [&str; 16] = [
    "demo",
    "demo-market",
    "bench",
    "bench-blame",
    "bench-sum",
    "taped",
    "rogue",
    "hive",
    "pact",
    "simulate",
    "simulate-fleet",
    "simulate-autoscale",
    "simulate-lending",
    "campaign",
    "fused-coordinator",
    "underpayer",
];

/// `shardproof` itself, or the lab's binary beside it. Early commits had only the first.
pub(crate) fn with_command(shardproof: &Path, command: &str) -> PathBuf {
    let lab = shardproof.with_file_name(LAB);
    match LAB_COMMANDS.contains(&command) && lab.exists() {
        true => lab,
        false => shardproof.to_owned(),
    }
}
