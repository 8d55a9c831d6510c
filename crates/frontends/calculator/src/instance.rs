//! One run of a calculator, and circom's interface to it.
//!
//! Numbers pass through 32 shared bytes. Setting the last input signal runs the whole circuit.

use std::io::Write;

use ark_ff::{BigInteger, PrimeField};
use shardproof_circuit::Witness;
use wasmtime::{
    Caller, Extern, Linker, Memory, Result, Store, StoreLimits, StoreLimitsBuilder, Trap,
    TypedFunc, UpdateDeadline, WasmResults, bail, ensure, format_err,
};

use crate::log::{self, Log};
use crate::signals::{self, Signal};
use crate::{Calculator, Input, Wanted, module::ENGINE};

/// Of all the messages of one failure, which name each template on the way up to `main`.
const MAX_MESSAGE_BYTES: usize = 600;
/// A call out of the sandbox takes as long as so many instructions.
pub(crate) const FUEL_A_CALL: u64 = 100;
/// circom's one table has an entry for each template.
const MAX_TABLE_ELEMENTS: usize = 1 << 20;

pub(crate) struct Host {
    limits: StoreLimits,
    memory_bytes: u64,
    message: Vec<u8>,
    pub memory: Option<Memory>,
    /// Without one, what the circuit logs is dropped.
    pub log: Option<Log>,
}

pub(crate) struct Instance {
    store: Store<Host>,
    exports: wasmtime::Instance,
    memory: Memory,
    init: TypedFunc<u32, ()>,
    signal_size: TypedFunc<(u32, u32), i32>,
    set_signal: TypedFunc<(u32, u32, u32), ()>,
    input_size: TypedFunc<(), u32>,
    get_witness: TypedFunc<u32, ()>,
}

/// circom's imports, and our arithmetic.
pub(crate) fn linker() -> Linker<Host> {
    let mut linker = Linker::new(&ENGINE);
    (linker.func_wrap("runtime", "exceptionHandler", exception))
        .and_then(|it| it.func_wrap("runtime", "printErrorMessage", keep_message))
        .and_then(|it| it.func_wrap("runtime", "writeBufferMessage", log::text))
        .and_then(|it| it.func_wrap("runtime", "showSharedRWMemory", log::number))
        .and_then(crate::field::link)
        .expect("their names differ");
    linker
}

pub(crate) fn charge(caller: &mut Caller<Host>, fuel: u64) -> Result<()> {
    caller.set_fuel(caller.get_fuel()?.saturating_sub(fuel))
}

fn exception(caller: Caller<Host>, code: u32) -> Result<()> {
    let Host { message, memory_bytes, .. } = caller.data();
    let kind = match code {
        1 => "Signal not found.",
        2 => "Too many signals set.",
        3 => "Signal already set.",
        4 => "Assert Failed.",
        5 => &format!("Not enough memory. This calculator may have {} MiB.", memory_bytes >> 20),
        6 => "Input signal array access exceeds the size.",
        _ => "Unknown error.",
    };
    bail!("{kind}{}", String::from_utf8_lossy(message))
}

fn keep_message(mut caller: Caller<Host>) -> Result<()> {
    charge(&mut caller, FUEL_A_CALL)?;
    let (mut byte, mut next) = (b' ', None);
    while byte != 0 && caller.data().message.len() < MAX_MESSAGE_BYTES {
        caller.data_mut().message.push(byte);
        next = next.or_else(|| caller.get_export("getMessageChar").and_then(Extern::into_func));
        let Some(next) = next else { break };
        byte = next.typed::<(), u32>(&caller)?.call(&mut caller, ())? as u8;
    }
    Ok(())
}

impl Instance {
    pub fn new(calculator: &Calculator, fuel: u64, wanted: Wanted) -> Result<Self> {
        let memory_bytes = calculator.memory_bytes();
        let limits = StoreLimitsBuilder::new().memory_size(memory_bytes as usize);
        let limits = limits.tables(1).table_elements(MAX_TABLE_ELEMENTS).build();
        let mut store = Store::new(
            &ENGINE,
            Host { limits, memory_bytes, message: Vec::new(), memory: None, log: None },
        );
        store.limiter(|host| &mut host.limits);
        // It has no start function, so this only copies its data.
        store.set_fuel(u64::MAX)?;
        store.epoch_deadline_callback(move |_| match wanted.is_still() {
            true => Ok(UpdateDeadline::Continue(1)),
            false => Ok(UpdateDeadline::Interrupt),
        });
        let exports = calculator.module.instantiate(&mut store)?;
        store.set_fuel(fuel)?;
        let memory = exports.get_memory(&mut store, "memory");
        store.data_mut().memory = memory;
        Ok(Self {
            memory: memory.ok_or_else(|| format_err!("it exports no memory"))?,
            init: exports.get_typed_func(&mut store, "init")?,
            signal_size: exports.get_typed_func(&mut store, "getInputSignalSize")?,
            set_signal: exports.get_typed_func(&mut store, "setInputSignal")?,
            input_size: exports.get_typed_func(&mut store, "getInputSize")?,
            get_witness: exports.get_typed_func(&mut store, "getWitness")?,
            exports,
            store,
        })
    }

    pub fn host(&mut self) -> &mut Host {
        self.store.data_mut()
    }

    /// Its prime, little-endian, and the number of values in a witness.
    pub fn describe(mut self) -> Result<(Vec<u8>, u32)> {
        let mut prime = vec![0; 4 * self.ask::<u32>("getFieldNumLen32")?.min(16) as usize];
        self.ask::<()>("getRawPrime")?;
        let shared = self.shared()?;
        self.memory.read(&self.store, shared, &mut prime)?;
        Ok((prime, self.ask("getWitnessSize")?))
    }

    /// Runs the circuit. With the witness comes the fuel that it took.
    pub fn calculate(mut self, input: &Input, witness_len: u32) -> Result<(Witness, u64)> {
        let mut file = Vec::with_capacity(Witness::file_bytes(witness_len) as usize);
        let fuel = self.write_witness(input, witness_len, &mut file)?;
        let witness = Witness::from_bytes(file)?;
        witness.check_values()?;
        Ok((witness, fuel))
    }

    /// The same, as the content of a .wtns file, and unchecked.
    pub fn write_witness(
        &mut self,
        input: &Input,
        witness_len: u32,
        file: &mut impl Write,
    ) -> Result<u64> {
        let fuel = self.store.get_fuel()?;
        self.init.call(&mut self.store, 0)?;
        let (shared, mut names, mut given) = (self.shared()?, String::new(), 0);
        signals::visit(input.json(), &mut |signal| {
            given += signal.len();
            if names.len() < MAX_MESSAGE_BYTES {
                names.extend([
                    if names.is_empty() { "; those given are " } else { ", " },
                    signal.name,
                ]);
            }
            self.set(shared, signal)
        })?;
        let all = self.input_size.call(&mut self.store, ())? as usize;
        ensure!(given >= all, "Not all inputs have been set. Only {given} out of {all}{names}");

        file.write_all(&Witness::header(witness_len))?;
        for address in 0..witness_len {
            self.get_witness.call(&mut self.store, address)?;
            let value = self.memory.data(&self.store).get(shared..shared + 32);
            file.write_all(value.ok_or(Trap::MemoryOutOfBounds)?)?;
        }
        Ok(fuel - self.store.get_fuel()?)
    }

    fn set(&mut self, shared: usize, signal: Signal) -> Result<()> {
        let (name, (high, low)) = (signal.name, signal.hash());
        let size = self.signal_size.call(&mut self.store, (high, low))?.max(0) as usize;
        match signal.len() {
            given if given == size => {}
            _ if size == 0 => bail!("Signal {name} not found"),
            given => {
                let how = if given < size { "Not enough" } else { "Too many" };
                bail!("{how} values for input signal {name}: it takes {size}, not {given}")
            }
        }
        for (at, value) in (0..).zip(signal.values()) {
            self.memory.write(&mut self.store, shared, &value?.into_bigint().to_bytes_le())?;
            self.set_signal.call(&mut self.store, (high, low, at))?;
        }
        Ok(())
    }

    fn shared(&mut self) -> Result<usize> {
        Ok(self.ask::<u32>("getSharedRWMemoryStart")? as usize)
    }

    fn ask<T: WasmResults>(&mut self, name: &str) -> Result<T> {
        self.exports.get_typed_func(&mut self.store, name)?.call(&mut self.store, ())
    }
}
