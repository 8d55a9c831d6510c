//! Where a test's processes keep their data and their logs.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;

/// Six servers each, which sync all that they write. With thirty such clusters on one disk, a sync
/// can take longer than Garage waits for its peers.
const CLUSTERS: usize = 8;

/// A temporary folder, which is kept if its test fails.
pub struct Scratch {
    dir: TempDir,
    _turn: Option<File>,
}

impl Scratch {
    /// Among the system's temporary files.
    #[expect(clippy::new_without_default, reason = "it makes a folder")]
    pub fn new() -> Self {
        Self::under(std::env::temp_dir())
    }

    /// In this folder.
    pub fn under(parent: impl AsRef<Path>) -> Self {
        Self { dir: TempDir::new_in(parent).expect("there is room for a folder"), _turn: None }
    }

    /// Waits until this build's tests have few enough replicated stores on the disk to found more.
    /// Each test may be a process of its own, so a turn is a locked file beside their programs.
    pub async fn await_room_for_stores(&mut self) {
        let program = std::env::current_exe().expect("a test has a program");
        let take = |turn| {
            let file = File::create(program.with_file_name(format!("stores-{turn}.lock")));
            Some(file.expect("the build's folder is writable")).filter(|it| it.try_lock().is_ok())
        };
        loop {
            self._turn = (0..CLUSTERS).find_map(take);
            if self._turn.is_some() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

impl AsRef<Path> for Scratch {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the test's files and logs are kept in {}", self.path().display());
        }
    }
}
