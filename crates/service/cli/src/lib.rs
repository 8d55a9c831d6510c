//! The commands of `shardproof`, and what `shardproof-lab` shares with them.

mod account;
mod allocator;
mod autoscaler;
mod cell_stores;
pub mod commands;
mod config;
mod costs;
mod feed;
mod files;
mod foreign;
mod layout;
mod logging;
mod noir;
mod options;
pub mod output;
mod precedence;
pub mod progress;
mod provenance;
mod secrets;
mod service;
pub mod signals;
mod spans;
mod staking;
mod symbols;
mod trimming;

use std::io::{Write, stderr, stdout};
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use shardproof_circuit::size;
use shardproof_local::binaries::{LAB, LAB_COMMANDS};

use crate::logging::LogFormat;
use crate::output::{Outcome, Output, Unread};
use crate::secrets::Secrets;

/// The release, and a digest of the sources.
pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), "+", env!("SHARDPROOF_SOURCES"));

#[derive(Parser)]
#[command(
    version = VERSION,
    propagate_version = true,
    args_override_self = true,
    after_help = "Exit status: 0 for success, 1 for a \"no\" (an invalid proof, an unsatisfied \
                  witness, a failed job), 2 for bad usage or unreadable input."
)]
struct Cli<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    // It gives output that a program can parse; there is no gain to measure. Off, since people read
    // the default. Turn it on in scripts. No journal entry covers it: see docs/market.md.
    /// Print one JSON value on standard output. A command that goes on, such as span, prints one a line.
    #[arg(long, global = true)]
    json: bool,
    /// A TOML file of options, each as `name = value`. The command line overrides it.
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<std::path::PathBuf>,
    /// How logs are written to standard error. SHARDPROOF_LOG sets their level.
    #[arg(long, global = true, env = "SHARDPROOF_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

/// Reads the command line, starts the log, runs the command and reports how it ended.
pub fn main<C: Subcommand>(
    name: &'static str,
    about: &'static str,
    run: impl FnOnce(C, Output) -> Result<Outcome>,
) -> ExitCode {
    if let Some(status) = shardproof_calculator::serve_as_child() {
        return status;
    }
    let command = Cli::<C>::command().name(name).about(about);
    let mut secrets = Secrets::default();
    let outcome = config::expand(&command, std::env::args_os().collect()).and_then(|args| {
        secrets = Secrets::of(&command, &args);
        let command = precedence::without_overruled_variables(command, &args);
        let matches = command.try_get_matches_from(&args);
        let cli = matches
            .inspect(files::destinations::spare_named_files)
            .and_then(|matches| Cli::from_arg_matches(&matches));
        let cli = cli.or_else(|error| bad_usage(error, &secrets.clone().with_stray(&args)))?;
        logging::start(cli.log_format, secrets.clone());
        run(cli.command, Output::new(cli.json))
    });
    match outcome {
        Ok(Outcome::Yes) => ExitCode::SUCCESS,
        Ok(Outcome::No) => ExitCode::from(1),
        // As a shell reports a program that SIGPIPE has ended.
        Err(error) if error.is::<Unread>() => ExitCode::from(141),
        Err(error) => {
            let _ = writeln!(stderr(), "error: {}", secrets.hide(&format!("{error:#}")));
            ExitCode::from(2)
        }
    }
}

/// Also for `--help`, which shows the values of variables.
fn bad_usage<T>(error: clap::Error, secrets: &Secrets) -> Result<T> {
    let text = error.render().to_string();
    let hidden = secrets.hide(&text);
    match error.get(ContextKind::InvalidSubcommand) {
        Some(ContextValue::String(command))
            if LAB_COMMANDS.contains(&command.as_str())
                && error.kind() == clap::error::ErrorKind::InvalidSubcommand =>
        {
            bail!("`{command}` is a command of the lab: run `{LAB} {command}`")
        }
        _ if hidden == text => error.exit(),
        _ => {
            let mut to: Box<dyn Write> =
                if error.use_stderr() { Box::new(stderr()) } else { Box::new(stdout()) };
            let _ = to.write_all(hidden.as_bytes());
            std::process::exit(error.exit_code())
        }
    }
}
