//! Calculating in a child process, for a coordinator, whose own process has its keys.
//!
//! Wasmtime is the first wall, and this is the second. The child has no environment, and on Linux it
//! can open no file or socket, and reach no other process. `journal/caged-calculators.md` has its cost.

mod frames;

use std::io::{self, BufWriter, Write};
use std::process::{Child, ChildStdin, ChildStdout, ExitCode};
use std::sync::Arc;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardproof_circuit::Witness;

use self::frames::Frames;
use crate::compiler::{self, MachineCode};
use crate::taped::{Taped, Untaped};
use crate::taping::Taping;
use crate::{Bounds, Error, Input, Interest, Wanted, module::check_len};

pub(crate) const ARGUMENT: &str = "run-calculator";
/// Of what the child says beside a witness.
const MAX_REPORT_BYTES: usize = 1 << 20;
/// What a pipe holds.
const PIECE_BYTES: usize = 64 << 10;

/// A compiled calculator of which this process runs no machine code. Clones share it.
#[derive(Clone)]
pub struct Caged(Taped<InChildren>);

#[derive(Clone)]
struct InChildren {
    code: Arc<MachineCode>,
    sizes: Sizes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sizes {
    witness_len: u32,
    memory_bytes: u64,
}

/// A child that has loaded a calculator. It is killed when this is dropped, or its thread ends.
struct Cage {
    child: Child,
    pipes: (ChildStdin, ChildStdout),
}

impl Caged {
    /// Compiles in a copy of this program, whose `main` must begin with
    /// [`serve_as_child`](crate::serve_as_child). `None` if that did not finish within its `bounds`.
    pub fn compile(
        wasm: &[u8],
        threads: usize,
        wanted: &Wanted,
        bounds: Bounds,
    ) -> Result<Option<Self>, Error> {
        let Some(code) = MachineCode::compile(wasm, threads, wanted, bounds)? else {
            return Ok(None);
        };
        let untaped = InChildren { sizes: Cage::start(&code, wanted)?.1, code: code.into() };
        Ok(Some(Self(Taped { untaped, taping: None })))
    }

    /// Has its module traced in a child, once it has given a witness. That may take so many `bytes`,
    /// and so may all the tapes of this process together.
    pub fn with_tape(self, wasm: &[u8], bytes: u64) -> Self {
        Self(Taped { taping: Taping::in_service(wasm, bytes), ..self.0 })
    }

    /// Whether it runs a tape by now.
    pub fn has_tape(&self) -> bool {
        self.0.taping.as_ref().is_some_and(|it| it.tape().is_some())
    }

    /// See [`OwnCalculator::confirms`](crate::OwnCalculator::confirms).
    pub fn confirms(
        &self,
        input: &Input,
        witness: &Witness,
        wanted: &Wanted,
    ) -> Result<bool, Error> {
        self.0.confirms(input, witness, wanted)
    }

    /// Whether its witnesses have as many values as a circuit takes.
    pub fn check_len(&self, needs: u32) -> Result<(), Error> {
        check_len(self.0.untaped.sizes.witness_len, needs)
    }

    /// Like [`Calculator::calculate`](crate::Calculator::calculate), with a child for each thread.
    pub fn calculate(
        &self,
        inputs: &[Input],
        threads: usize,
        wanted: &Wanted,
    ) -> Result<Vec<Witness>, Error> {
        self.0.calculate(inputs, threads, wanted, || ())
    }

    /// The most memory that all the processes take, for so many witnesses on so many threads.
    pub fn calculating_bytes(&self, witnesses: usize, threads: usize) -> u64 {
        let InChildren { code, sizes } = &self.0.untaped;
        let child = sizes.memory_bytes.min(1 << 32) + 2 * code.0.len() as u64;
        witnesses as u64 * Witness::file_bytes(sizes.witness_len) + threads as u64 * child
    }

    /// The memory that its machine code and its data take, and its module until that is traced.
    pub fn compiled_bytes(&self) -> u64 {
        let Taped { untaped, taping } = &self.0;
        untaped.code.0.len() as u64 + taping.as_ref().map_or(0, |it| it.waiting_bytes())
    }
}

impl Untaped for InChildren {
    /// It starts at most one child.
    fn hand(&self, wanted: &Wanted) -> impl FnMut(usize, &Input) -> Result<(Witness, u64), Error> {
        let (mut cage, bytes) = (None, Witness::file_bytes(self.sizes.witness_len) as usize);
        move |number, input| {
            let cage = match &mut cage {
                Some(cage) => cage,
                None => cage.insert(Cage::start(&self.code, wanted)?.0),
            };
            let failed = |reason| Error::Failed { input: number, reason };
            let (file, fuel) = match cage.ask(input.json().as_bytes(), bytes, wanted) {
                Err(Error::Failed { reason, .. }) => return Err(failed(reason)),
                answer => answer?,
            };
            let witness = Witness::from_bytes(file).and_then(|it| it.check_values().and(Ok(it)));
            Ok((witness.map_err(|error| failed(error.to_string()))?, fuel))
        }
    }
}

impl Cage {
    fn start(MachineCode(code): &MachineCode, wanted: &Wanted) -> Result<(Self, Sizes), Error> {
        let child = compiler::copy_of_this_program(ARGUMENT);
        let mut child = child.and_then(|mut it| it.spawn()).map_err(failed)?;
        let pipes = child.stdin.take().zip(child.stdout.take()).expect("they are piped");
        let mut cage = Self { child, pipes };
        cage.ask(code, 0, wanted).map(|(_, sizes)| (cage, sizes))
    }

    /// Each answer is at most so many `bytes`, and then a report in JSON.
    fn ask<T: DeserializeOwned>(
        &mut self,
        question: &[u8],
        bytes: usize,
        wanted: &Wanted,
    ) -> Result<(Vec<u8>, T), Error> {
        let Self { child, pipes: (to, from) } = self;
        let answer = wanted.unless_given_up(child, || {
            frames::send(to, question)?;
            let bulk = frames::receive(from, Vec::with_capacity(bytes), bytes)?;
            let report = frames::receive(from, Vec::new(), MAX_REPORT_BYTES)?;
            Ok(serde_json::from_slice::<Result<T, Error>>(&report)?.map(|it| (bulk, it)))
        });
        answer.map_err(failed)?
    }
}

impl Drop for Cage {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn failed(why: io::Error) -> Error {
    Error::Interrupted(format!("its process gave no result: {why}"))
}

/// The child's side. It goes on until it is killed.
pub(crate) fn serve() -> wasmtime::Result<ExitCode> {
    die_first()?;
    lock()?;
    let (from, out, interest) = (&mut io::stdin(), &mut io::stdout(), Interest::default());
    let mut next = || frames::receive(from, Vec::new(), usize::MAX);
    let calculator = MachineCode(next()?).load();
    let sizes = |it: crate::Calculator| Sizes {
        witness_len: it.witness_len,
        memory_bytes: it.memory_bytes(),
    };
    report(out, calculator.clone().map(sizes))?;
    let calculator = calculator?;
    loop {
        let input = Input::parse(&next()?)?.remove(0);
        let mut file = BufWriter::with_capacity(PIECE_BYTES, Frames(&mut *out));
        let made = calculator
            .run(0, &interest.wanted(), |mut it, len| it.write_witness(&input, len, &mut file));
        file.flush()?;
        drop(file);
        report(out, made)?;
    }
}

/// Ends an answer's bytes, and adds its report.
fn report(out: &mut impl Write, outcome: Result<impl Serialize, Error>) -> io::Result<()> {
    frames::send(out, &[])?;
    frames::send(out, &serde_json::to_vec(&outcome)?)
}

/// The child ends with its parent, and before it if the machine runs out of memory.
pub(crate) fn die_first() -> io::Result<()> {
    offer_to_die_first();
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    Ok(())
}

/// The child is the first to end if the machine runs out of memory.
pub(crate) fn offer_to_die_first() {
    // Some containers forbid this. The kernel then chooses by size.
    #[cfg(target_os = "linux")]
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

/// Leaves this thread its open pipes, its own memory and the handling of traps.
#[cfg(target_os = "linux")]
pub(crate) fn lock() -> wasmtime::Result<()> {
    use libc::*;
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, SeccompRule, apply_filter};
    use seccompiler::{SeccompCmpArgLen::Dword, SeccompCmpOp, SeccompCondition};
    let allowed = [
        &[SYS_read, SYS_write, SYS_close, SYS_exit, SYS_exit_group][..],
        &[SYS_brk, SYS_mmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_munmap],
        // For the image of a calculator's memory.
        &[SYS_memfd_create, SYS_ftruncate, SYS_lseek],
        &[SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack],
        &[SYS_futex, SYS_sched_yield, SYS_membarrier, SYS_getrandom, SYS_clock_gettime],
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
pub(crate) fn lock() -> wasmtime::Result<()> {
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
