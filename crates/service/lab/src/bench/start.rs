//! The moment at which all parts of a run start their timed jobs.

use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{convert::Infallible, fs, io, str::FromStr};

use anyhow::{Context, Result};
use shardproof_local::ready::POLL;
use tokio::time::sleep;

/// In seconds since 1970.
#[derive(Clone, Debug)]
pub enum StartAt {
    Time(u32),
    /// It may be written later, so that nobody need guess how long the set-up takes.
    InFile(PathBuf),
}

impl FromStr for StartAt {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.parse().map_or_else(|_| Self::InFile(text.into()), Self::Time))
    }
}

impl StartAt {
    /// Returns that moment once it has come. If it has passed, batches are charged for the delay.
    pub(super) async fn wait(&self) -> Result<Instant> {
        tracing::info!("ready to start");
        let at = UNIX_EPOCH + Duration::from_secs(self.seconds().await?.into());
        let now = Instant::now();
        match at.elapsed() {
            Ok(late) => {
                tracing::warn!("--start-at was {:.1} s ago", late.as_secs_f64());
                now.checked_sub(late).context("--start-at is too long ago")
            }
            Err(ahead) => {
                sleep(ahead.duration()).await;
                Ok(now + ahead.duration())
            }
        }
    }

    async fn seconds(&self) -> Result<u32> {
        let file = match self {
            Self::Time(seconds) => return Ok(*seconds),
            Self::InFile(file) => file,
        };
        let no_time = || format!("{} must hold the seconds since 1970", file.display());
        loop {
            match fs::read_to_string(file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Ok(text) if text.is_empty() => {}
                text => return text.with_context(no_time)?.trim().parse().with_context(no_time),
            }
            sleep(POLL).await;
        }
    }
}
