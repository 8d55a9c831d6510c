//! Logs go to standard error, so that standard output holds only a command's result.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::Arc;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::secrets::Secrets;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// For people.
    Text,
    /// One object a line, for collectors.
    Json,
}

/// Standard error. Each event comes in one write, so no secret is split between two.
struct Log(Secrets);

impl Write for &Log {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        stderr().write_all(self.0.hide(&String::from_utf8_lossy(event)).as_bytes())?;
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        stderr().flush()
    }
}

pub fn start(format: LogFormat, secrets: Secrets) {
    let filter = EnvFilter::builder()
        .with_env_var("SHARDPROOF_LOG")
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy();
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(Arc::new(Log(secrets)));
    // A log on a full disk would be reported to that same log, by a macro that panics if it fails.
    let logs = logs.log_internal_errors(false);
    let has_colour =
        stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none_or(|it| it.is_empty());
    match format {
        LogFormat::Text => logs.with_ansi(has_colour).with_target(false).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}
