//! Runs the binary in a folder of its own.

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use shardproof_lab::scratch::Scratch;

pub struct Folder(pub Scratch);

impl Folder {
    pub fn new() -> Self {
        Self(Scratch::under(env!("CARGO_TARGET_TMPDIR")))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Runs `shardproof ARGS --json`, which must exit with `status`. Returns what it printed.
    #[track_caller]
    pub fn run(&self, status: i32, args: &str) -> Value {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
        command.args(args.split_whitespace()).arg("--json").current_dir(&self.0);
        let output = command.output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(status), "shardproof {args}: {errors}");
        serde_json::from_slice(&output.stdout).unwrap_or(Value::Null)
    }
}
