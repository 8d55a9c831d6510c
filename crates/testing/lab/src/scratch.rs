//! Where a test's processes keep their data and their logs.

use std::path::Path;

use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Six servers each, which sync all that they write. With thirty such clusters on one disk, a sync
/// can take longer than Garage waits for its peers.
static CLUSTERS: Semaphore = Semaphore::const_new(8);

/// A temporary folder, which is kept if its test fails.
pub struct Scratch {
    dir: TempDir,
    _turn: Option<SemaphorePermit<'static>>,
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

    /// Waits until this process has few enough replicated stores on the disk to found more here.
    pub async fn await_room_for_stores(&mut self) {
        self._turn = CLUSTERS.acquire().await.ok();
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
