//! The files that a command writes its data to. Each holds that data and nothing else.

use std::fs::{File, Metadata};
use std::io::{Error, Result, stdout};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

/// A device and an inode.
type Identity = (u64, u64);

static WRITTEN: Mutex<Vec<Identity>> = Mutex::new(Vec::new());

fn written() -> MutexGuard<'static, Vec<Identity>> {
    WRITTEN.lock().expect("no holder panics")
}

/// A terminal or /dev/null keeps nothing, and so has none.
fn identity(file: Result<Metadata>) -> Option<Identity> {
    file.ok().filter(|it| !it.file_type().is_char_device()).map(|it| (it.dev(), it.ino()))
}

fn standard_output() -> Result<File> {
    stdout().as_fd().try_clone_to_owned().map(File::from)
}

fn of_standard_output() -> Option<Identity> {
    identity(standard_output().and_then(|it| it.metadata()))
}

/// Whether data has gone to standard output, so that no message may.
pub fn has_standard_output() -> bool {
    of_standard_output().is_some_and(|it| written().contains(&it))
}

/// Has `write` fill a file that this command has not written yet. If that file is standard output,
/// `write` is given it, since opening it again would write over what it has.
pub fn fill(path: &Path, write: impl FnOnce(Option<File>) -> Result<()>) -> Result<()> {
    let before = identity(path.metadata());
    if before.is_some_and(|it| written().contains(&it)) {
        return Err(Error::other("another option names the same file; give each its own"));
    }
    let is_standard = before.is_some() && before == of_standard_output();
    write(is_standard.then(standard_output).transpose()?)?;
    written().extend(identity(path.metadata()));
    Ok(())
}
