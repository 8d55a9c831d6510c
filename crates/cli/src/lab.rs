//! What the commands that start processes have in common.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

/// Runs `work` with this binary and an empty folder. A temporary folder is removed afterwards,
/// also after an interruption. Only its logs stay, if the work has gone wrong.
pub fn in_folder<T>(
    kept: Option<&Path>,
    work: impl AsyncFnOnce(&Path, &Path) -> Result<T>,
    went_wrong: impl FnOnce(&T) -> bool,
) -> Result<T> {
    let temporary = tempfile::Builder::new().prefix("shardproof-").tempdir()?;
    let dir = std::path::absolute(kept.unwrap_or(temporary.path()))?;
    fs::create_dir_all(&dir)?;
    ensure!(fs::read_dir(&dir)?.next().is_none(), "{} is not empty", dir.display());
    let binary = std::env::current_exe()?;
    let Some(result) = until_stopped(work(&binary, &dir))? else { bail!("interrupted") };
    let logs = temporary.path().with_extension("logs");
    if result.as_ref().map_or(true, went_wrong)
        && fs::rename(temporary.path().join("logs"), &logs).is_ok()
    {
        eprintln!("the logs are in {}", logs.display());
    }
    result
}

/// Runs `work` until it ends, or gives `None` on SIGINT or SIGTERM. Its processes die with it.
pub fn until_stopped<T>(work: impl Future<Output = T>) -> Result<Option<T>> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            result = work => Ok(Some(result)),
        }
    })
}
