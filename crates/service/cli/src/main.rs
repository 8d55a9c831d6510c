//! The binary that people deploy.

use std::process::ExitCode;

use shardproof::commands::Command;

fn main() -> ExitCode {
    let about =
        "One SNARK proof across many untrusted machines, with evidence against any that cheats";
    shardproof::main("shardproof", about, Command::run)
}
