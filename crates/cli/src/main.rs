//! The `shardproof` binary.

mod commands;
mod config;
mod files;
mod lab;
mod logging;
mod output;
mod progress;
mod service;

use std::process::ExitCode;

use clap::Parser;
use shardproof_circuit::size;

use crate::commands::Command;
use crate::logging::LogFormat;
use crate::output::{Outcome, Output};

/// One SNARK proof across many untrusted machines, with evidence against any that cheats.
#[derive(Parser)]
#[command(
    version,
    args_override_self = true,
    after_help = "Exit status: 0 for success, 1 for a \"no\" (an invalid proof, an unsatisfied \
                  witness, a failed job), 2 for bad usage or unreadable input."
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print one JSON value on standard output.
    #[arg(long, global = true)]
    json: bool,
    /// A TOML file of options, each as `name = value`. The command line overrides it.
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<std::path::PathBuf>,
    /// How logs are written to standard error. SHARDPROOF_LOG sets their level.
    #[arg(long, global = true, env = "SHARDPROOF_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

fn main() -> ExitCode {
    let outcome = config::expand(std::env::args_os().collect()).and_then(|args| {
        let cli = Cli::parse_from(args);
        logging::start(cli.log_format);
        cli.command.run(Output::new(cli.json))
    });
    match outcome {
        Ok(Outcome::Yes) => ExitCode::SUCCESS,
        Ok(Outcome::No) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
