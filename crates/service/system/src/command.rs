//! Starting a child without handing it our settings.

use std::ffi::OsStr;
use std::process::Command;

/// A command without the settings that this process was started with. An operator's shell may name
/// production's stores, and a toy cluster must never lead on those.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    const SETTINGS: [&str; 5] = ["SHARDPROOF_", "ETCD_", "ETCDCTL_", "GARAGE_", "AWS_"];
    const HARMLESS: [&str; 3] = ["SHARDPROOF_KERNEL", "SHARDPROOF_LOG_FORMAT", "GARAGE_LOG"];
    let mut command = Command::new(program);
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if SETTINGS.iter().any(|it| name.starts_with(it)) && !HARMLESS.contains(&&*name) {
            command.env_remove(name);
        }
    }
    command
}
