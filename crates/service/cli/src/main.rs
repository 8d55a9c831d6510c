//! The binary that people deploy.

use std::process::ExitCode;

use shardproof::commands::Command;
use shardproof_heaps::TwoHeaps;

#[global_allocator]
static HEAPS: TwoHeaps = TwoHeaps;

fn main() -> ExitCode {
    let about =
        "One SNARK proof across many untrusted machines, with evidence against any that cheats";
    shardproof::main("shardproof", about, Command::run)
}
