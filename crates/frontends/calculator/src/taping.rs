//! Getting a calculator its tape, which nobody waits for. The first witness that the WebAssembly gives
//! starts a trace, and the WebAssembly serves until that has ended. A service traces at the lowest
//! priority. A user's machine does not, since without a tape its batches may never leave it an idle core.

mod credit;
mod kept;

use std::io::{self, Read, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::process::{ExitCode, Output};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use serde::{Deserialize, Serialize};
use shardproof_circuit::Witness;
use shardproof_digest::Digest;
use shardproof_kernels::{Kernel, MAX_LANES};

pub(crate) use self::credit::Costs;
use self::credit::Used;
use crate::{Bounds, Input, Interest, Sample, Tape, Wanted, cache, cage, compiler};

pub(crate) const ARGUMENT: &str = "trace-calculator";
/// The tracer's own counts end it sooner. This is for a fault in those.
const TRACING_SECONDS: u64 = 1200;
/// For a child's code and stacks.
const CHILD_BYTES: u64 = 128 << 20;

/// A service has one trace at a time.
static IS_TRACING: AtomicBool = AtomicBool::new(false);
/// Of all of a service's tapes.
static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

pub(crate) struct Taping {
    /// Of the module.
    source: Digest,
    home: Home,
    /// The module, until its trace begins.
    wasm: Mutex<Option<Vec<u8>>>,
    /// `None` once it is known that there will be none.
    tape: OnceLock<Option<Tape>>,
    has_erred: AtomicBool,
    used: Mutex<Used>,
}

enum Home {
    /// In a service's memory. Its tapes may take so many bytes together, and so may a trace.
    Service(u64),
    /// In a file, for later commands too.
    Cache(kept::Kept),
}

/// What a tracer is asked.
#[derive(Serialize, Deserialize)]
struct Request {
    sample: Sample,
    bytes: u64,
    /// Whether the tracer goes on when its parent has ended.
    outlives: bool,
}

impl Taping {
    /// For a coordinator. `None` if the module cannot have a tape.
    pub fn in_service(wasm: &[u8], bytes: u64) -> Option<Arc<Self>> {
        Self::new(wasm, Digest::of(wasm), Home::Service(bytes))
    }

    /// For a user's own machine.
    pub fn in_folder(wasm: &[u8], source: Digest, folder: &Path) -> Option<Arc<Self>> {
        Self::new(wasm, source, Home::Cache(kept::Kept::new(folder, source)))
    }

    fn new(wasm: &[u8], source: Digest, home: Home) -> Option<Arc<Self>> {
        let (tape, has_erred, used) = Default::default();
        let new = || Self { source, home, wasm: Some(wasm.to_vec()).into(), tape, has_erred, used };
        Tape::may_have(wasm).then(new).map(Arc::new)
    }

    fn wasm(&self) -> MutexGuard<'_, Option<Vec<u8>>> {
        self.wasm.lock().expect("no holder panics")
    }

    /// Of the module that it holds for a trace.
    pub fn waiting_bytes(&self) -> u64 {
        self.wasm.try_lock().map_or(0, |it| it.as_ref().map_or(0, Vec::len)) as u64
    }

    pub fn tape(&self) -> Option<&Tape> {
        self.tape.get()?.as_ref()
    }

    /// For a tape that has given a wrong witness.
    pub fn drop_for_good(&self) {
        tracing::error!(calculator = %self.source, "a tape gave a wrong witness, and is dropped: please report this");
        self.has_erred.store(true, SeqCst);
    }

    fn used(&self) -> MutexGuard<'_, Used> {
        self.used.lock().expect("no holder panics")
    }

    /// Takes note of what [`Self::run`] gave for a batch of so many witnesses.
    pub fn account(&self, taped: &[Option<Witness>], all: usize) {
        let (Some(tape), mut used) = (self.tape(), self.used()) else { return };
        let now = used.after(tape.costs(), [all, taped.len(), taped.iter().flatten().count()]);
        if let (true, Home::Cache(kept)) = (std::mem::replace(&mut *used, now) != now, &self.home) {
            kept.write_used(now);
        }
    }

    /// Returns once a trace that has begun for a user's cache has ended.
    pub fn await_trace(&self) {
        if let Home::Cache(kept) = &self.home {
            kept.await_trace();
        }
    }

    fn settle(&self, tape: Result<Tape, String>) {
        self.tape.get_or_init(|| tape.ok());
        self.wasm().take();
    }

    /// Takes what a service's tracer has given, if there is room for it.
    fn receive(&self, tape: Result<Tape, String>, most: u64) {
        let tape = tape.and_then(|tape| {
            let add = |held| Some(held + tape.held_bytes()).filter(|&all| all <= most);
            let added = HELD_BYTES.try_update(SeqCst, SeqCst, add);
            added.and(Ok(tape)).map_err(|_| "other tapes fill the memory".into())
        });
        let (calculator, why) = (self.source, tape.as_ref().err().cloned());
        self.settle(tape);
        match why {
            None => tracing::info!(%calculator, "a calculator has its tape"),
            Some(why) => tracing::info!(%calculator, why, "a calculator gets no tape"),
        }
    }

    /// Whether the trace has ended. It looks in a user's cache.
    pub fn is_settled(&self) -> bool {
        if let (None, Home::Cache(kept)) = (self.tape.get(), &self.home)
            && let Some(answer) = kept.read()
        {
            let tape = Tape::from_answer(answer);
            tracing::debug!(why_not = tape.as_ref().err(), "a calculator has been traced");
            *self.used() = kept.read_used();
            self.settle(tape);
        }
        self.tape.get().is_some()
    }

    /// The witnesses that the tape gives, on at most so many threads.
    pub fn run(&self, inputs: &[Input], threads: usize, wanted: &Wanted) -> Vec<Option<Witness>> {
        let rests =
            |tape: &Tape| self.has_erred.load(SeqCst) || self.used().is_in_debt(tape.costs());
        let Some(tape) = self.tape().filter(|it| !rests(it)) else {
            return Default::default();
        };
        let share = |inputs: &[Input]| {
            let mut all = Vec::new();
            for lanes in inputs.chunks(MAX_LANES) {
                let made =
                    catch_unwind(AssertUnwindSafe(|| tape.run(Kernel::current(), lanes, wanted)));
                all.extend(made.unwrap_or_else(|_| vec![None; lanes.len()]));
            }
            all
        };
        let mut shares = inputs.chunks(tape.share(Kernel::current(), inputs.len(), threads));
        let first = shares.next().unwrap_or_default();
        std::thread::scope(|scope| {
            let others = Vec::from_iter(shares.map(|inputs| scope.spawn(move || share(inputs))));
            let mut all = share(first);
            all.extend(others.into_iter().flat_map(|it| it.join().expect("panics are caught")));
            all
        })
    }

    /// Takes note of a witness that the WebAssembly has given with so much fuel.
    pub fn learn(self: &Arc<Self>, input: &Input, witness: &Witness, fuel: u64) {
        let Ok(mut waiting) = self.wasm.try_lock() else { return };
        let request = |bytes, outlives| Request {
            sample: Sample::new(input, witness, fuel),
            bytes,
            outlives,
        };
        let begun = match &self.home {
            _ if waiting.is_none() => Ok(()),
            Home::Cache(kept) => kept.begin(&mut waiting, |bytes| request(bytes, true)),
            Home::Service(_) if IS_TRACING.swap(true, SeqCst) => Ok(()),
            &Home::Service(bytes) => {
                let (this, request) = (Arc::downgrade(self), request(bytes, false));
                let wasm = waiting.take().expect("it waits");
                let trace = move || {
                    // Elsewhere it would apply to the whole process. The child inherits it.
                    #[cfg(target_os = "linux")]
                    let _ = rustix::process::nice(19);
                    let tape = request.in_child(&wasm);
                    this.upgrade().inspect(|this| this.receive(tape, bytes));
                    IS_TRACING.store(false, SeqCst);
                };
                in_background(trace).inspect_err(|_| IS_TRACING.store(false, SeqCst))
            }
        };
        if let Err(error) = begun {
            tracing::debug!(calculator = %self.source, %error, "a calculator is not traced");
        }
    }
}

impl Drop for Taping {
    fn drop(&mut self) {
        if let (Home::Service(_), Some(tape)) = (&self.home, self.tape()) {
            HELD_BYTES.fetch_sub(tape.held_bytes(), SeqCst);
        }
    }
}

fn in_background(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name("tracer".into()).spawn(work).map(drop)
}

impl Tape {
    /// An answer is a tape and a 1, or the reason against it and a 0.
    fn from_answer(mut answer: Vec<u8>) -> Result<Self, String> {
        match answer.pop() {
            Some(1) => Self::from_bytes(answer).ok_or_else(|| "it is malformed".into()),
            _ => Err(String::from_utf8_lossy(&answer).into()),
        }
    }
}

fn seal(source: Digest) -> Digest {
    Digest::of(&[source.0, Tape::version().0].concat())
}

impl Request {
    fn bounds(&self) -> Bounds {
        Bounds { bytes: self.bytes + CHILD_BYTES, cpu_seconds: TRACING_SECONDS }
    }

    fn with(&self, wasm: &[u8]) -> Vec<u8> {
        [&postcard::to_stdvec(self).expect("it is plain data"), wasm].concat()
    }

    fn in_child(&self, wasm: &[u8]) -> Result<Tape, String> {
        let (question, interest) = (self.with(wasm), Interest::default());
        let run =
            |command| compiler::run_child(command, &question, &interest.wanted(), self.bounds());
        let Output { status, stdout, .. } =
            compiler::copy_of_this_program(ARGUMENT).and_then(run).map_err(|it| it.to_string())?;
        let answer = cache::unsealed(seal(Digest::of(wasm)), stdout);
        let answer = answer.ok_or_else(|| format!("its tracer ended with {status}"))?;
        catch_unwind(|| Tape::from_answer(answer)).unwrap_or_else(|_| Err("it is malformed".into()))
    }

    /// Writes the sealed answer.
    fn answer(&self, wasm: &[u8], out: &mut impl Write) -> io::Result<()> {
        let traced = catch_unwind(|| Tape::trace(wasm, &self.sample, self.bytes));
        let mut answer = match traced.unwrap_or_else(|_| Err("the tracer panicked".into())) {
            Ok(tape) => tape.into_bytes(),
            Err(why) => {
                return cache::write_sealed(seal(Digest::of(wasm)), (why + "\0").as_bytes(), out);
            }
        };
        answer.reserve_exact(1);
        answer.push(1);
        cache::write_sealed(seal(Digest::of(wasm)), &answer, out)
    }
}

/// The child's side.
pub(crate) fn serve() -> wasmtime::Result<ExitCode> {
    let mut all = Vec::new();
    io::stdin().read_to_end(&mut all)?;
    let (request, wasm) = postcard::take_from_bytes::<Request>(&all)?;
    if request.outlives {
        cage::offer_to_die_first();
    } else {
        let _ = rustix::process::nice(19);
        cage::die_first()?;
    }
    // Behind the lock it could not look at the processor.
    std::sync::LazyLock::force(&crate::module::ENGINE);
    cage::lock()?;
    request.answer(wasm, &mut io::stdout())?;
    Ok(ExitCode::SUCCESS)
}
