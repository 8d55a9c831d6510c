//! The files that a command writes its data to. Each holds that data and nothing else.

use std::fs::{File, Metadata};
use std::io::{Error, Result, stdout};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock};

use clap::ArgMatches;

/// A device and an inode.
type Identity = (u64, u64);

static WRITTEN: Mutex<Vec<Identity>> = Mutex::new(Vec::new());
/// The plain files that the options name, once for each time.
static NAMED: OnceLock<Vec<Identity>> = OnceLock::new();

/// From now on no file is written that another of these options names too, since that may be an input.
pub fn spare_named_files(mut options: &ArgMatches) {
    while let Some((_, inner)) = options.subcommand() {
        options = inner;
    }
    let paths = options.ids().filter_map(|id| options.try_get_many::<PathBuf>(id.as_str()).ok()?);
    let files = paths.flatten().filter(|path| path.is_file());
    NAMED.get_or_init(|| files.filter_map(|path| identity(path.metadata())).collect());
}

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
    let is_dash = path == super::STANDARD;
    let now = || if is_dash { of_standard_output() } else { identity(path.metadata()) };
    let before = now();
    let names = NAMED.get().into_iter().flatten().filter(|&&it| Some(it) == before);
    if names.count() > 1 || before.is_some_and(|it| written().contains(&it)) {
        return Err(Error::other("another option names the same file; give each its own"));
    }
    let is_standard = is_dash || before.is_some() && before == of_standard_output();
    write(is_standard.then(standard_output).transpose()?)?;
    written().extend(now());
    Ok(())
}
