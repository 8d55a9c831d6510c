//! Calculating in a child process, for a worker, whose own process has its signing key.
//!
//! Wasmtime is the first wall, and this is the second. The child has no environment, and on Linux it
//! can open no file or socket, and reach no other process. `journal/caged-calculators.md` has its cost.

use std::io::{self, Read, Write};
use std::process::{ChildStdout, ExitCode};
use std::sync::Arc;

use shardproof_circuit::Witness;

use crate::compiler::{self, MachineCode};
use crate::{Bounds, Error, Input, Interest, Wanted, instance::Instance};

pub(crate) const ARGUMENT: &str = "run-calculator";

/// A compiled calculator of which this process runs nothing. Clones share it.
#[derive(Clone)]
pub struct Caged {
    code: Arc<MachineCode>,
    witness_len: u32,
    calculating_bytes: u64,
}

impl Caged {
    /// Like [`Calculator::compile_in_child`](crate::Calculator::compile_in_child), on one thread.
    pub fn compile(wasm: &[u8], wanted: &Wanted, bounds: Bounds) -> Result<Option<Self>, Error> {
        let Some(code) = MachineCode::compile(wasm, 1, wanted, bounds)? else { return Ok(None) };
        let sizes = converse(&code, &[], wanted, read_sizes).flatten().map_err(failed);
        let (witness_len, calculating_bytes) = sizes?;
        Ok(Some(Self { code: code.into(), witness_len, calculating_bytes }))
    }

    /// Passes on the witness of each input in turn. Nothing about them is checked but their length.
    pub fn calculate<E: From<Error>>(
        &self,
        inputs: &[Input],
        wanted: &Wanted,
        mut take: impl FnMut(Witness) -> Result<(), E>,
    ) -> Result<(), E> {
        let read = |pipe: &mut ChildStdout| {
            read_sizes(pipe).map_err(failed)?;
            inputs.iter().try_for_each(|_| {
                let mut file = vec![0; Witness::file_bytes(self.witness_len) as usize];
                pipe.read_exact(&mut file).map_err(failed)?;
                take(Witness::from_bytes(file).map_err(failed)?)
            })
        };
        match inputs {
            [] => Ok(()),
            _ => converse(&self.code, inputs, wanted, read).map_err(failed)?,
        }
    }

    /// The most memory that both processes take for that.
    pub fn calculating_bytes(&self) -> u64 {
        let copies = Witness::file_bytes(self.witness_len) + 2 * self.compiled_bytes();
        self.calculating_bytes.saturating_add(copies)
    }

    /// The memory that its machine code and its data take.
    pub fn compiled_bytes(&self) -> u64 {
        self.code.0.len() as u64
    }
}

fn failed(why: impl std::fmt::Display) -> Error {
    Error::Interrupted(format!("its process gave no result: {why}"))
}

fn read_array<const N: usize>(from: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).and(Ok(bytes))
}

fn read_sizes(pipe: &mut ChildStdout) -> io::Result<(u32, u64)> {
    Ok((u32::from_le_bytes(read_array(pipe)?), u64::from_le_bytes(read_array(pipe)?)))
}

/// The child is killed once `read` has returned, or it is no longer wanted.
fn converse<T>(
    MachineCode(code): &MachineCode,
    inputs: &[Input],
    wanted: &Wanted,
    read: impl FnOnce(&mut ChildStdout) -> T,
) -> io::Result<T> {
    let (length, json) = ((code.len() as u64).to_le_bytes(), serde_json::to_vec(inputs)?);
    let mut child = compiler::copy_of_this_program(ARGUMENT)?.env_clear().spawn()?;
    let (mut to, mut from) = child.stdin.take().zip(child.stdout.take()).expect("they are piped");
    let result = wanted.unless_given_up(&mut child, move || {
        [&length[..], code, &json].into_iter().try_for_each(|part| to.write_all(part))?;
        drop(to);
        Ok(read(&mut from))
    });
    child.kill().and_then(|()| child.wait()).and(result)
}

/// The child's side.
pub(crate) fn serve() -> wasmtime::Result<ExitCode> {
    lock()?;
    let (mut from, mut out, mut json) = (io::stdin(), io::stdout(), Vec::new());
    let mut code = vec![0; u64::from_le_bytes(read_array(&mut from)?) as usize];
    from.read_exact(&mut code).and_then(|()| from.read_to_end(&mut json))?;
    let (calculator, interest) = (MachineCode(code).load()?, Interest::default());
    out.write_all(&calculator.witness_len.to_le_bytes())?;
    out.write_all(&calculator.calculating_bytes(1, 1).to_le_bytes())?;
    for input in Input::parse(&json)? {
        let instance = Instance::new(&calculator, calculator.fuel(), interest.wanted())?;
        out.write_all(&instance.witness_file(&input, calculator.witness_len)?)?;
        out.flush()?;
    }
    Ok(out.flush().and(Ok(ExitCode::SUCCESS))?)
}

/// Leaves this thread its open pipes, its own memory and the handling of traps.
#[cfg(target_os = "linux")]
fn lock() -> wasmtime::Result<()> {
    use libc::*;
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, SeccompRule, apply_filter};
    use seccompiler::{SeccompCmpArgLen::Dword, SeccompCmpOp, SeccompCondition};
    let allowed = [
        &[SYS_read, SYS_write, SYS_close, SYS_exit, SYS_exit_group][..],
        &[SYS_brk, SYS_mmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_munmap],
        // For the image of a calculator's memory.
        &[SYS_memfd_create, SYS_ftruncate, SYS_lseek],
        &[SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack],
        &[SYS_futex, SYS_membarrier, SYS_getrandom, SYS_clock_gettime],
    ];
    // That image is sealed. Other commands of `fcntl` could send a signal to another process.
    let sealing = SeccompCondition::new(1, Dword, SeccompCmpOp::Eq, F_ADD_SEALS as u64)?;
    let sealing = (SYS_fcntl, vec![SeccompRule::new(vec![sealing])?]);
    let rules = allowed.concat().into_iter().map(|call| (call, Vec::new()));
    let rules = rules.chain([sealing]).collect();
    let (refuse, processor) =
        (SeccompAction::Errno(EPERM as u32), std::env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules, refuse, SeccompAction::Allow, processor)?;
    Ok(apply_filter(&BpfProgram::try_from(filter)?)?)
}

/// Only Linux has seccomp.
#[cfg(not(target_os = "linux"))]
fn lock() -> wasmtime::Result<()> {
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{fs, io::ErrorKind::PermissionDenied, os::unix::net::UnixDatagram};

    #[test]
    fn behind_the_lock_no_key_can_be_read_or_destroyed_and_no_socket_made() {
        let key = tempfile::NamedTempFile::new().unwrap();
        let (path, open) = (key.path().to_owned(), tempfile::tempfile().unwrap());
        let caged = std::thread::spawn(move || {
            super::lock().unwrap();
            let (socket, by_fcntl) =
                (UnixDatagram::unbound().map(drop), open.try_clone().map(drop));
            [fs::read(&path).map(drop), fs::remove_file(&path), socket, by_fcntl]
        });
        let refusals = caged.join().unwrap().map(|it| it.map_err(|error| error.kind()));
        assert_eq!(refusals, [Err(PermissionDenied); 4]);
        fs::read(key.path()).unwrap();
    }
}
