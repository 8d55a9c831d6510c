//! What a circuit's `log` prints. It may hold secrets, so it is kept only on its owner's machine, and
//! only by a second run of an input that has failed.

use ark_ff::BigInt;
use wasmtime::{Caller, Extern, Result, Trap, WasmResults, format_err};

use crate::instance::{FUEL_A_CALL, Host, charge};
use crate::{Calculator, Input, Wanted};

/// A circuit may log much before it fails, so the end is kept.
const MAX_BYTES: usize = 4096;
/// circom's buffer has so many.
const MAX_TEXT_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct Log(Vec<u8>);

impl Log {
    /// A space parts the arguments of one `log`, and a text of only a newline ends it.
    fn push(&mut self, part: &[u8]) {
        if part != b"\n" && self.0.last().is_some_and(|&last| last != b'\n') {
            self.0.push(b' ');
        }
        self.0.extend(part);
        if self.0.len() > 2 * MAX_BYTES {
            self.0.drain(..self.0.len() - MAX_BYTES);
        }
    }
}

fn ask<T: WasmResults>(caller: &mut Caller<Host>, export: &str) -> Result<T> {
    let function = caller.get_export(export).and_then(Extern::into_func);
    let function = function.ok_or_else(|| format_err!("it has no {export}"))?;
    function.typed(&caller)?.call(caller, ())
}

/// The import that logs the message in circom's buffer.
pub(crate) fn text(mut caller: Caller<Host>) -> Result<()> {
    charge(&mut caller, FUEL_A_CALL)?;
    // While it is taken, a call from within `getMessageChar` logs nothing.
    let Some(mut log) = caller.data_mut().log.take() else { return Ok(()) };
    let bytes = (0..MAX_TEXT_BYTES).map_while(|_| ask::<u32>(&mut caller, "getMessageChar").ok());
    log.push(&Vec::from_iter(bytes.map(|it| it as u8).take_while(|&it| it != 0)));
    caller.data_mut().log = Some(log);
    Ok(())
}

/// The import that logs the number in the shared bytes.
pub(crate) fn number(mut caller: Caller<Host>) -> Result<()> {
    charge(&mut caller, FUEL_A_CALL)?;
    let Some(mut log) = caller.data_mut().log.take() else { return Ok(()) };
    let (shared, mut limbs) = (ask::<u32>(&mut caller, "getSharedRWMemoryStart")?, [[0; 8]; 4]);
    let memory = caller.data().memory.ok_or(Trap::MemoryOutOfBounds)?;
    memory.read(&caller, shared as usize, limbs.as_flattened_mut())?;
    log.push(BigInt(limbs.map(u64::from_le_bytes)).to_string().as_bytes());
    caller.data_mut().log = Some(log);
    Ok(())
}

impl Calculator {
    /// The end of what the circuit logs for this input.
    pub(crate) fn log(&self, input: &Input, wanted: &Wanted) -> String {
        let log = self.run(0, wanted, |mut instance, len| {
            instance.host().log = Some(Log::default());
            let _ = instance.write_witness(input, len, &mut std::io::sink());
            Ok(instance.host().log.take())
        });
        let Log(all) = log.ok().flatten().unwrap_or_default();
        String::from_utf8_lossy(&all[all.len().saturating_sub(MAX_BYTES)..]).trim_end().into()
    }
}
