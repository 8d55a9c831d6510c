//! Compiling in a child process, which the operating system can bound.
//!
//! A few kilobytes of WebAssembly can make the compiler take gigabytes, in more ways than screening
//! could refuse. `journal/reviews/rows-and-inputs.md` lists some.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, ExitCode, Output, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use wasmtime::Module;

use crate::module::{ENGINE, unusable};
use crate::{Calculator, Error, Wanted, cage, taping};

const ARGUMENT: &str = "compile-calculator";
/// The child's exit status if its output says why the file is invalid.
const INVALID: u8 = 65;
/// SIGHUP, SIGINT, SIGKILL and SIGTERM come from outside, and say nothing about the file.
pub(crate) const OUTSIDE_SIGNALS: [i32; 4] = [1, 2, 9, 15];

/// What a compiler may take. Only Linux enforces it.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Of memory.
    pub bytes: u64,
    /// Of all its threads.
    pub cpu_seconds: u64,
}

/// What this very program has made with `precompile_module`, and passed on only through pipes.
pub(crate) struct MachineCode(pub Vec<u8>);

static CAN_HAVE_CHILDREN: AtomicBool = AtomicBool::new(false);

/// Whether a copy of this program would do a child's work. That of a library's user would not.
pub(crate) fn can_have_children() -> bool {
    CAN_HAVE_CHILDREN.load(Relaxed)
}

/// Does the work of [`Caged`](crate::Caged) or of a tracer, if this process was started for that.
pub fn serve_as_child() -> Option<ExitCode> {
    CAN_HAVE_CHILDREN.store(true, Relaxed);
    let compile = || -> wasmtime::Result<_> {
        cage::die_first()?;
        // No thread can be started behind the lock.
        LazyLock::force(&ENGINE);
        rayon::broadcast(|_| cage::lock())
            .into_iter()
            .chain([cage::lock()])
            .try_for_each(|it| it)?;
        let (mut wasm, mut out) = (Vec::new(), io::stdout());
        io::stdin().read_to_end(&mut wasm)?;
        let wasm = crate::shortcuts::add(&wasm).unwrap_or(wasm);
        let (output, status) = match Module::validate(&ENGINE, &wasm) {
            Ok(()) => (ENGINE.precompile_module(&wasm)?, ExitCode::SUCCESS),
            Err(why) => (format!("{why:#}").into_bytes(), INVALID.into()),
        };
        Ok(out.write_all(&output).and_then(|()| out.flush()).and(Ok(status))?)
    };
    let status = match std::env::args_os().nth(1)?.to_str()? {
        ARGUMENT => compile(),
        cage::ARGUMENT => cage::serve(),
        taping::ARGUMENT => taping::serve(),
        _ => return None,
    };
    Some(status.unwrap_or(ExitCode::FAILURE))
}

impl MachineCode {
    /// This runs a little of it.
    #[expect(unsafe_code, reason = "wasmtime cannot check machine code")]
    pub fn load(self) -> Result<Calculator, Error> {
        // SAFETY: it is all of the output of `precompile_module`, as the type says.
        let module = unsafe { Module::deserialize(&ENGINE, self.0) };
        Calculator::of(&module.map_err(|error| interrupted(format!("{error:#}")))?)
    }

    pub fn compile(
        wasm: &[u8],
        threads: usize,
        wanted: &Wanted,
        bounds: Bounds,
    ) -> Result<Option<Self>, Error> {
        Calculator::compiling_bytes(wasm).map(drop)?;
        let output = copy_of_this_program(ARGUMENT).and_then(|mut command| {
            command.env("RAYON_NUM_THREADS", threads.to_string());
            run_child(command, wasm, wanted, bounds)
        });
        let Output { status, stdout, .. } = output.map_err(|it| interrupted(it.to_string()))?;
        if status.success() {
            Ok(Some(Self(stdout)))
        } else if status.code() == Some(INVALID.into()) {
            Err(unusable(String::from_utf8_lossy(&stdout)))
        } else if status.signal().is_some_and(|it| OUTSIDE_SIGNALS.contains(&it)) {
            Err(interrupted(status.to_string()))
        } else {
            Ok(None)
        }
    }
}

fn interrupted(why: String) -> Error {
    Error::Interrupted(format!("its compiler failed: {why}"))
}

pub(crate) fn copy_of_this_program(argument: &str) -> io::Result<Command> {
    // An upgrade may have replaced the program's file.
    let program =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    // The environment may hold the stores' secrets.
    command.arg(argument).env_clear();
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    Ok(command)
}

pub(crate) fn run_child(
    mut command: Command,
    question: &[u8],
    wanted: &Wanted,
    bounds: Bounds,
) -> io::Result<Output> {
    // A backtrace takes memory, just when there is none.
    let mut child = command.env("RUST_BACKTRACE", "0").spawn()?;
    let confined = confine(&child, bounds);
    if confined.is_ok() {
        // This fails only if the child has ended, and its status says why.
        let _ = child.stdin.take().expect("it is piped").write_all(question);
    }
    let (mut pipe, mut stdout) = (child.stdout.take().expect("it is piped"), Vec::new());
    drop(child.stdin.take());
    let read = wanted.unless_given_up(&mut child, || pipe.read_to_end(&mut stdout));
    let status = child.wait()?;
    confined.and(read).and(Ok(Output { status, stdout, stderr: Vec::new() }))
}

#[cfg(target_os = "linux")]
pub(crate) fn confine(child: &Child, Bounds { bytes, cpu_seconds }: Bounds) -> io::Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    for (resource, most) in
        [(Resource::Data, bytes), (Resource::Cpu, cpu_seconds), (Resource::Core, 0)]
    {
        let Rlimit { current, maximum } = getrlimit(resource);
        let current = Some(current.map_or(most, |it| it.min(most)));
        prlimit(Some(Pid::from_child(child)), resource, Rlimit { current, maximum })?;
    }
    Ok(())
}

/// Only Linux lets one process set another's limits.
#[cfg(not(target_os = "linux"))]
pub(crate) fn confine(_: &Child, _: Bounds) -> io::Result<()> {
    Ok(())
}
