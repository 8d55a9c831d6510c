//! Compiling a calculator, and checking that it is one of circom's.

use std::sync::LazyLock;

use shardproof_circuit::Witness;
use wasmtime::wasmparser::{Parser, Payload, WasmFeatures};
use wasmtime::{Config, Engine, InstancePre, Module, ensure};

use crate::instance::{Host, Instance, linker};
use crate::{Error, Interest, shortcuts};

/// The largest .wasm file. It has four bytes for each value of the witness, beside its code.
pub const MAX_BYTES: u64 = 256 << 20;
/// circom's functions have under forty. Compiling takes memory for each in each block of code.
const MAX_LOCALS: u64 = 128;
/// circom declares the memory for its signals at the start. Only its stack of variables grows.
pub(crate) const GROWTH_BYTES: u64 = 128 << 20;
/// A unit of fuel is about one instruction. journal/calculators.md says what real circuits use.
const BASE_FUEL: u64 = 1 << 35;
const FUEL_A_VALUE: u64 = 1 << 23;
/// Enough to say its prime and its size, and too little to touch much of its memory.
const FUEL_TO_DESCRIBE: u64 = 1000;
/// The compiler's memory for each byte of all the code, and of a function that it has in hand.
const COMPILED_GROWTH: u64 = 64;
const COMPILING_GROWTH: u64 = 512;

pub(crate) static ENGINE: LazyLock<Engine> = LazyLock::new(|| {
    let unused = WasmFeatures::FLOATS
        | WasmFeatures::SIMD
        | WasmFeatures::RELAXED_SIMD
        | WasmFeatures::MULTI_MEMORY
        | WasmFeatures::MEMORY64;
    let mut config = Config::new();
    config.wasm_features(unused, false).consume_fuel(true).epoch_interruption(true);
    config.wasm_backtrace_max_frames(None).generate_address_map(false);
    Engine::new(&config).expect("the configuration is constant")
});

/// A compiled calculator. Clones share it.
#[derive(Clone)]
pub struct Calculator {
    pub(crate) module: InstancePre<Host>,
    pub(crate) witness_len: u32,
}

impl Calculator {
    /// Compiles the content of a .wasm file, on rayon's threads. It takes seconds.
    pub fn compile(wasm: &[u8]) -> Result<Self, Error> {
        Self::compiling_bytes(wasm).map(drop)?;
        let quicker = shortcuts::add(wasm);
        Self::of(
            &Module::from_binary(&ENGINE, quicker.as_deref().unwrap_or(wasm)).map_err(unusable)?,
        )
    }

    /// About the most memory that compiling takes, by its number of threads, if circom wrote the file.
    /// It refuses some other files at once.
    pub fn compiling_bytes(wasm: &[u8]) -> Result<impl Fn(usize) -> u64 + use<>, Error> {
        if !Parser::is_core_wasm(wasm) {
            return Err(unusable(
                "it is not WebAssembly. Only your own machine runs a native one: `submit --calculator`",
            ));
        }
        let mut functions = functions(wasm).map_err(unusable)?;
        functions.sort_unstable();
        let code: u64 = functions.iter().sum();
        let compiled = 3 * wasm.len() as u64 + COMPILED_GROWTH * code;
        Ok(move |threads| {
            let longest = functions.iter().rev().take(threads);
            compiled + COMPILING_GROWTH * longest.sum::<u64>()
        })
    }

    pub(crate) fn of(module: &Module) -> Result<Self, Error> {
        let module = linker().instantiate_pre(module).map_err(unusable)?;
        let (calculator, interest) = (Self { module, witness_len: 0 }, Interest::default());
        let instance = Instance::new(&calculator, FUEL_TO_DESCRIBE, interest.wanted());
        let (prime, witness_len) = instance.and_then(Instance::describe).map_err(unusable)?;
        Witness::check_prime(&prime).map_err(|error| Error::Unusable(error.to_string()))?;
        Ok(Self { witness_len, ..calculator })
    }

    /// Whether its witnesses have as many values as a circuit takes.
    pub fn check_len(&self, needs: u32) -> Result<(), Error> {
        check_len(self.witness_len, needs)
    }

    /// The most memory that it may have while it runs.
    pub(crate) fn memory_bytes(&self) -> u64 {
        let pages = self.module.module().resources_required().max_initial_memory_size;
        ((pages.unwrap_or(0) << 16) + GROWTH_BYTES).min(1 << 32)
    }

    /// How many instructions it may run for one witness.
    pub fn fuel(&self) -> u64 {
        fuel(self.witness_len)
    }
}

pub(crate) fn fuel(witness_len: u32) -> u64 {
    BASE_FUEL + FUEL_A_VALUE * u64::from(witness_len)
}

pub(crate) fn check_len(gives: u32, needs: u32) -> Result<(), Error> {
    (gives == needs).then_some(()).ok_or_else(|| {
        Error::Unusable(format!(
            "the calculator gives {gives} values and the circuit takes {needs}: both must come \
             from one run of circom"
        ))
    })
}

/// The length of each.
fn functions(wasm: &[u8]) -> wasmtime::Result<Vec<u64>> {
    let mut all = Vec::new();
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        ensure!(!matches!(payload, Payload::StartSection { .. }), "it has a start function");
        if let Payload::CodeSectionEntry(body) = payload {
            let groups = body.get_locals_reader()?.into_iter();
            let locals = groups.map(|group| group.map(|(count, _)| u64::from(count)));
            let locals = locals.sum::<Result<u64, _>>()?;
            ensure!(locals <= MAX_LOCALS, "a function has over {MAX_LOCALS} variables");
            all.push(body.as_bytes().len() as u64);
        }
    }
    Ok(all)
}

pub(crate) fn unusable(why: impl std::fmt::Display) -> Error {
    Error::Unusable(format!("not a calculator as `circom --wasm` writes them since 2.0.5: {why:#}"))
}
