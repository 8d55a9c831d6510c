//! The `shardproof` beside this binary, which the lab runs for every honest process.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use shardproof::VERSION;

/// Refuses one that was built from other sources: the lab would judge other code than it says.
pub fn shardproof() -> Result<PathBuf> {
    let binary = env::current_exe()?.with_file_name("shardproof");
    if check(&binary).is_err() {
        build_if_run_by_cargo(&binary)?;
    }
    check(&binary).context(
        "the lab needs the shardproof of its own build beside it: `cargo build --release` makes both",
    )?;
    Ok(binary)
}

fn check(binary: &Path) -> Result<()> {
    let path = binary.display();
    let output = Command::new(binary).arg("--version").output();
    let said = output.with_context(|| format!("cannot run {path}"))?.stdout;
    let said = String::from_utf8_lossy(&said);
    ensure!(said.trim().ends_with(VERSION), "{path} is {}, not {VERSION}", said.trim());
    Ok(())
}

/// `cargo run` builds only the binary that it runs.
fn build_if_run_by_cargo(binary: &Path) -> Result<()> {
    let ours =
        env::var_os("CARGO_MANIFEST_PATH").filter(|path| path == env!("CARGO_MANIFEST_PATH"));
    let (Some(cargo), Some(manifest)) = (env::var_os("CARGO"), ours) else { return Ok(()) };
    let folder = binary.parent().and_then(Path::file_name);
    let profile = folder.filter(|name| *name != "debug").unwrap_or(OsStr::new("dev"));
    let mut build = Command::new(cargo);
    build.args(["build", "--bin", "shardproof", "--profile"]).arg(profile);
    // Some build scripts watch these, and would build everything again.
    let describes_us =
        |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(describes_us)) {
        build.env_remove(name);
    }
    let built = build.arg("--manifest-path").arg(manifest).status().context("cannot run cargo")?;
    ensure!(built.success(), "cargo could not build shardproof");
    Ok(())
}
