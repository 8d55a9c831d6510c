//! Each script `tests/known_issues/bug_*.py` is expected to fail: see `CONTRIBUTING.md`.

use std::path::Path;
use std::process::Command;

/// A bug that needs a race may miss it on a busy machine.
const TRIES: usize = 3;

/// What the script printed, unless it showed its bug. Python exits with 1 after any exception too.
fn unless_shown(script: &Path) -> Option<String> {
    let bin = Path::new(env!("CARGO_BIN_EXE_shardproof")).parent().unwrap();
    let mut python = Command::new("python3");
    let output = python.arg("-B").arg(script).env("SHARDPROOF_BIN", bin).output().unwrap();
    let [said, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    let is_shown = output.status.code() == Some(1) && said.lines().any(|it| it.starts_with("BUG:"));
    (!is_shown).then(|| format!("{}: {}\n{said}{errors}", script.display(), output.status))
}

#[test]
fn each_script_of_an_open_bug_still_shows_it() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/known_issues");
    let mut misses = Vec::new();
    for file in folder.read_dir().unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("bug_") {
            let tries: Option<Vec<_>> = (0..TRIES).map(|_| unless_shown(&file.path())).collect();
            misses.extend(tries.into_iter().flatten());
        }
    }
    assert!(misses.is_empty(), "the bug is gone, or the set-up failed:\n{}", misses.join("\n"));
}
