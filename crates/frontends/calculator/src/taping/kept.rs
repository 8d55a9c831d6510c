//! A tape in the user's cache, beside the calculator's machine code and trusted as that is: only this
//! user can have written the file, and its seal names the module and the tracer's version.
//!
//! A command ends sooner than a trace. So it leaves a child, which has the file as its output and
//! holds the file's lock. A file that has neither its seal nor a holder is traced again.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use shardproof_digest::Digest;

use super::{ARGUMENT, Request, Used, in_background, seal};
use crate::{cache, compiler};

/// What a trace may take of the user's memory.
const TRACING_BYTES: u64 = 4 << 30;

pub struct Kept {
    folder: PathBuf,
    name: String,
    seal: Digest,
}

impl Kept {
    pub fn new(folder: &Path, source: Digest) -> Self {
        Self { folder: folder.into(), name: format!("{source}.tape"), seal: seal(source) }
    }

    /// The tracer's answer, if it is all there.
    pub fn read(&self) -> Option<Vec<u8>> {
        cache::read_sealed(self.seal, self.open(OFlags::RDONLY).ok()?)
    }

    pub fn await_trace(&self) {
        let _ = self.open(OFlags::RDONLY).and_then(|file| file.lock_shared());
    }

    /// What earlier commands have noted. Only time depends on it, so it needs no seal.
    pub fn read_used(&self) -> Used {
        let mut bytes = [0; 8];
        let _ = self.open_used(OFlags::RDONLY).and_then(|mut file| file.read_exact(&mut bytes));
        Used(i64::from_le_bytes(bytes))
    }

    pub fn write_used(&self, Used(used): Used) {
        let file = self.open_used(OFlags::WRONLY | OFlags::CREATE);
        let _ = file.and_then(|mut file| file.write_all(&used.to_le_bytes()));
    }

    fn open_used(&self, flags: OFlags) -> io::Result<File> {
        cache::open_private(&self.folder, &format!("{}-used", self.name), flags)
    }

    fn open(&self, flags: OFlags) -> io::Result<File> {
        cache::open_private(&self.folder, &self.name, flags)
    }

    /// Starts a trace and takes the module, unless another process is at it.
    pub fn begin(
        &self,
        waiting: &mut Option<Vec<u8>>,
        request: impl FnOnce(u64) -> Request,
    ) -> io::Result<()> {
        let mut file = self.open(OFlags::RDWR | OFlags::CREATE)?;
        file.try_lock()?;
        let Some(wasm) = waiting.take().filter(|_| self.read().is_none()) else { return Ok(()) };
        file.set_len(0)?;
        let request = request(TRACING_BYTES);
        if !compiler::can_have_children() {
            return in_background(move || drop(request.answer(&wasm, &mut file)));
        }
        // A pipe would keep this command until the child had read it.
        let mut question = tempfile::tempfile_in(&self.folder)?;
        question.write_all(&request.with(&wasm))?;
        question.rewind()?;
        withhold_descriptors();
        let mut command = compiler::copy_of_this_program(ARGUMENT)?;
        let mut child =
            command.stdin(question).stdout(file).process_group(0).current_dir("/").spawn()?;
        let confined = compiler::confine(&child, request.bounds()).or_else(|_| child.kill());
        in_background(move || drop(child.wait())).and(confined)
    }
}

/// No child then inherits what this program has inherited, beyond the standard streams. The tracer
/// would hold a caller's lock or pipe after the command has ended.
#[expect(unsafe_code, reason = "no Rust value owns an inherited descriptor")]
fn withhold_descriptors() {
    let listed = std::fs::read_dir("/dev/fd").into_iter().flatten().flatten();
    let all = listed.filter_map(|it| it.file_name().to_str()?.parse().ok());
    for descriptor in all.filter(|&it| it > libc::STDERR_FILENO) {
        // SAFETY: it only sets a flag, which every descriptor that this program opens has already.
        unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
    }
}
