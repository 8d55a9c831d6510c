//! Where the commands that start a cluster keep it.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use shardproof::signals::until_stopped;

use crate::sibling;

/// Runs `work` with the `shardproof` binary and an empty folder. A temporary folder is removed afterwards,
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
    let binary = sibling::shardproof()?;
    let Some(result) = until_stopped(work(&binary, &dir))? else { bail!("interrupted") };
    let logs = temporary.path().with_extension("logs");
    if result.as_ref().map_or(true, went_wrong)
        && fs::rename(temporary.path().join("logs"), &logs).is_ok()
    {
        eprintln!("the logs are in {}", logs.display());
    }
    result
}
