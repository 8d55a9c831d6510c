//! A calculator as a *tape*: straight-line code, traced once from its WebAssembly, that runs one
//! witness in each lane of a vector.
//!
//! A lane that passes all guards has the bytes that the WebAssembly gives, whoever wrote the module.
//! Any other lane is left to the WebAssembly, which also says what is wrong. So it never matters
//! whether a tape was there in time. `journal/the-tape.md` has the argument.

mod builtins;
mod calls;
mod code;
mod forks;
mod graph;
mod hints;
mod machine;
mod memory;
mod module;
mod operators;
mod program;
mod run;
mod runtime;
mod trace;

use ark_bn254::Fr;
use serde::{Deserialize, Serialize};
use shardproof_circuit::Witness;
use shardproof_digest::Digest;
use shardproof_kernels::Kernel;

use self::graph::{Graph, Signs};
use self::hints::{Hint, Library};
use self::machine::{Effort, Machine};
use self::module::{Module, Sections};
use self::program::{Encoded, Program, Registers};
use crate::module::{GROWTH_BYTES, fuel};
use crate::taping::Costs;
use crate::{Input, Interest, Wanted, signals};

/// Beside what the sample took: enough for a small circuit whose sample takes its shortest way.
const BASE_WORK: u64 = 1 << 26;
/// So many times the sample's fuel may a trace take, its routines beside that, and the hints of one lane.
const TRACING_WORK: u64 = 8;
const ROUTINES_WORK: u64 = 2;
const HINTS_WORK: u64 = 2;
/// A node's share of the memory, in the graph and in the program, with what growing leaves unused.
const BYTES_A_NODE: u64 = 128;
/// Each of a module's bytes, once it is translated.
const BYTES_A_WASM_BYTE: u64 = 16;
/// A vector costs as much as so many witnesses one by one.
const LEAST_IN_A_VECTOR: usize = 4;

/// Routines run both arms of each branch. If a tape gains less than this, interpreting them may be quicker.
const GOOD_GAIN: u64 = 8;

const LOST_BET: &str = "the sample reads the bits of a negative integer";
const LEFT: &str = "it leaves the sample to the WebAssembly";

/// Why there is no tape.
type Traced<T> = Result<T, &'static str>;

#[inline(always)]
fn ensure(holds: bool, why_not: &'static str) -> Traced<()> {
    holds.then_some(()).ok_or(why_not)
}

/// An input's signals in their order, each as the hash of its name and its length.
type Shape = Vec<((u32, u32), u32)>;

/// An input for which the WebAssembly has given a witness.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    json: String,
    /// Of the witness's values.
    digest: Digest,
    witness_len: u32,
    fuel: u64,
}

/// A traced calculator.
pub struct Tape {
    head: Head,
    /// The instructions, the module if a hint is interpreted, the head, and the head's length.
    bytes: Vec<u8>,
    module: Option<Module>,
}

#[derive(Serialize, Deserialize)]
struct Head {
    /// Only inputs of the sample's shape are run.
    shape: Shape,
    witness_len: u32,
    registers: Registers,
    hints: Vec<Hint>,
    /// For the hints of one lane.
    allowed: Effort,
    instruction_bytes: usize,
    /// The number of the first instruction that is no routine's.
    start: usize,
    /// What the sample takes by itself, in Wasmtime's instructions: here, and in the WebAssembly.
    work: u64,
    fuel: u64,
    /// Whether its time goes to hints that take one lane after another.
    is_mostly_interpreted: bool,
}

impl Head {
    fn interprets(&self) -> bool {
        self.hints.iter().any(|it| matches!(it, Hint::Interpreted(_)))
    }
}

impl Sample {
    pub(crate) fn new(input: &Input, witness: &Witness, fuel: u64) -> Self {
        let (digest, witness_len) = (digest(witness), witness.declared_len());
        Self { json: input.json().into(), digest, witness_len, fuel }
    }
}

fn digest(witness: &Witness) -> Digest {
    Digest::of(witness.words().as_flattened())
}

fn read(json: &str) -> Option<(Shape, Vec<Fr>)> {
    let (mut shape, mut values) = (Shape::new(), Vec::new());
    let read = signals::visit(json, &mut |signal| {
        shape.push((signal.hash(), signal.len() as u32));
        signal.values().try_for_each(|value| value.map(|it| values.push(it)))
    });
    read.ok().and(Some((shape, values)))
}

impl Tape {
    /// Whether the module has circom's own field. It takes a moment.
    pub(crate) fn may_have(wasm: &[u8]) -> bool {
        Sections::read(wasm).is_ok()
    }

    /// Of the tracer's source, so that no other version's tape is run.
    pub fn version() -> Digest {
        macro_rules! sources {
            ($($file:literal)*) => { concat!($(include_str!(concat!($file, ".rs"))),*) };
        }
        let all = sources!("builtins" "calls" "code" "forks" "graph" "hints" "machine" "memory" "mod" "module"
            "operators" "program" "run" "runtime" "trace");
        Digest::of(all.as_bytes())
    }

    /// Traces a calculator, or says why it gets no tape. That takes at most about so many `bytes`, and
    /// some ten times as long as the sample did.
    pub fn trace(wasm: &[u8], sample: &Sample, bytes: u64) -> Result<Self, String> {
        let trace = |bytes, routines: &mut bool| match Self::trace_once(
            wasm,
            sample,
            bytes,
            Signs::Bet,
            routines,
        ) {
            Err(why) if why == LOST_BET => {
                Self::trace_once(wasm, sample, bytes, Signs::Any, routines)
            }
            traced => traced,
        };
        let mut routines = true;
        let first = trace(bytes, &mut routines);
        let (work, held) =
            first.as_ref().map_or((u64::MAX, 0), |it| (it.head.work, it.held_bytes()));
        if !routines || work < sample.fuel / GOOD_GAIN {
            return first;
        }
        trace(bytes.saturating_sub(held), &mut false)
            .ok()
            .filter(|it| it.head.work < work)
            .map_or(first, Ok)
    }

    /// `routines` says whether it may have any, and then whether it has.
    fn trace_once(
        wasm: &[u8],
        sample: &Sample,
        bytes: u64,
        signs: Signs,
        routines: &mut bool,
    ) -> Result<Self, String> {
        let left =
            bytes.checked_sub(BYTES_A_WASM_BYTE * wasm.len() as u64).ok_or("it is too large")?;
        let module = Module::parse(wasm).map_err(|error| format!("{error:#}"))?;
        let left =
            left.checked_sub(memory::Memory::most_bytes(&module)).ok_or("it is too large")?;
        let (shape, values) = read(&sample.json).ok_or("the sample is no input")?;
        let (work, fuel) = (|times| BASE_WORK + times * sample.fuel, fuel(sample.witness_len));
        let graph = Graph::new((left / BYTES_A_NODE).min(1 << 30) as usize, signs);
        let allowed = Effort { work: work(TRACING_WORK), fuel };
        let mut machine = Machine::new(&module, memory::Memory::whole(&module)?, graph, allowed);
        machine.library = Library::new(if *routines { work(ROUTINES_WORK) } else { 0 });
        let wires = machine.trace(&shape, sample.witness_len);
        let Machine { graph, library: Library { hints, mut program, .. }, memory, spent, .. } =
            machine;
        drop(memory);
        *routines = hints.iter().any(|it| matches!(it, Hint::Routine { .. }));
        let (start, own_work) = program.add(&graph, &wires?);
        let why_left = if graph.has_bets() { LOST_BET } else { LEFT };
        drop(graph);
        let Program { registers, instructions: mut bytes } = program;
        ensure(registers.bytes() <= GROWTH_BYTES, "it needs too many registers")?;

        let head = Head {
            shape,
            witness_len: sample.witness_len,
            registers,
            hints,
            allowed: Effort { work: work(HINTS_WORK), fuel: fuel - spent.all_fuel() },
            instruction_bytes: bytes.len(),
            start,
            work: own_work,
            fuel: sample.fuel,
            is_mostly_interpreted: false,
        };
        bytes.extend(if head.interprets() { wasm } else { &[] });
        let mut tape = Self { module: head.interprets().then_some(module), head, bytes };
        let made =
            tape.lanes(Kernel::PORTABLE, &[&values], &Interest::default().wanted()).remove(0);
        let (witness, hints_work) = made.ok_or(why_left)?;
        ensure(digest(&witness) == sample.digest, "it gives another witness of the sample")?;
        tape.head.work += hints_work;
        ensure(tape.head.work < sample.fuel, "it is slower than the WebAssembly")?;
        tape.head.is_mostly_interpreted = tape.module.is_some() && hints_work > own_work;
        let head = postcard::to_stdvec(&tape.head).expect("it is plain data");
        tape.bytes.extend(head.iter().chain(&(head.len() as u64).to_le_bytes()));
        Ok(tape)
    }

    /// What [`Self::into_bytes`] gave. Other bytes may make it give a wrong witness, or panic.
    pub(crate) fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        let (rest, len) = bytes.split_last_chunk()?;
        let (code, head) =
            rest.split_at(rest.len().checked_sub(u64::from_le_bytes(*len) as usize)?);
        let head: Head = postcard::from_bytes(head).ok()?;
        let wasm = code.get(head.instruction_bytes..)?;
        let module = if head.interprets() { Some(Module::parse(wasm).ok()?) } else { None };
        Some(Self { head, bytes, module })
    }

    /// As it is stored.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    pub(crate) fn costs(&self) -> Costs {
        Costs { tape: self.head.work, untaped: self.head.fuel }
    }

    /// About the memory that it holds.
    pub(crate) fn held_bytes(&self) -> u64 {
        let rest = self.bytes.len() - self.head.instruction_bytes;
        self.head.instruction_bytes as u64 + BYTES_A_WASM_BYTE * rest as u64
    }

    fn instructions(&self) -> &[Encoded] {
        self.bytes[..self.head.instruction_bytes].as_chunks().0
    }

    /// How many of so many inputs each thread should take. A vector takes the same time however few
    /// of its lanes are used.
    pub(crate) fn share(&self, kernel: Kernel, inputs: usize, threads: usize) -> usize {
        let even = inputs.div_ceil(threads.max(1)).max(1);
        let is_by_lanes = inputs < LEAST_IN_A_VECTOR || self.head.is_mostly_interpreted;
        if is_by_lanes { even } else { even.next_multiple_of(kernel.lanes()) }
    }

    /// The witness of each input that is not left to the WebAssembly, on this thread. A few take the
    /// portable kernel, and more the given one.
    pub fn run(&self, kernel: Kernel, inputs: &[Input], wanted: &Wanted) -> Vec<Option<Witness>> {
        let read = |input: &Input| read(input.json()).filter(|it| it.0 == self.head.shape);
        let read = Vec::from_iter(inputs.iter().map(read));
        let values = Vec::from_iter(read.iter().flatten().map(|it| &it.1[..]));
        let kernel = if values.len() < LEAST_IN_A_VECTOR { Kernel::PORTABLE } else { kernel };
        let mut made = self.lanes(kernel, &values, wanted).into_iter();
        read.iter().map(|it| Some(it.as_ref().and_then(|_| made.next()?)?.0)).collect()
    }

    /// With the work of each one's hints.
    fn lanes(
        &self,
        kernel: Kernel,
        inputs: &[&[Fr]],
        wanted: &Wanted,
    ) -> Vec<Option<(Witness, u64)>> {
        let mut made = kernel.run(run::Run { tape: self, inputs, wanted });
        made.resize(inputs.len(), None);
        made
    }
}
