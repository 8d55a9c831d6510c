//! A calculator that a user names on their own machine, of whichever kind.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use shardproof_circuit::Witness;
use shardproof_digest::Digest;

use crate::batch::ENDLESS;
use crate::native::Native;
use crate::taped::{Taped, Untaped};
use crate::taping::Taping;
use crate::{Calculator, Error, Input, Wanted};

/// Its C++ program has this name in its assertions.
const CIRCOMS_CLASS: &[u8] = b"Circom_CalcWit";

/// circom's WebAssembly or C++ program, or a graph for circom-witnesscalc. Only the first runs in a
/// sandbox. Clones share it.
#[derive(Clone)]
pub struct OwnCalculator {
    /// Of its file.
    pub digest: Digest,
    taped: Taped<Kind>,
}

#[derive(Clone)]
enum Kind {
    Wasm(Calculator),
    Native(Arc<Native>),
}

impl Untaped for Kind {
    fn hand(&self, wanted: &Wanted) -> impl FnMut(usize, &Input) -> Result<(Witness, u64), Error> {
        move |number, input| match self {
            Self::Wasm(calculator) => calculator.one(number, input, wanted),
            Self::Native(native) => Ok((native.one(number, input, wanted)?, 0)),
        }
    }
}

impl OwnCalculator {
    /// For a circuit whose witnesses have `witness_len` values. WebAssembly is compiled and traced only
    /// once for each `cache` folder.
    pub fn open(file: &Path, witness_len: u32, cache: Option<&Path>) -> Result<Self, Error> {
        let named =
            |why: &dyn std::fmt::Display| Error::Unusable(format!("{}: {why}", file.display()));
        let bytes = fs::read(file).map_err(|error| named(&error))?;
        if bytes.starts_with(b"\0asm") {
            return Self::compile(&bytes, witness_len, cache).map_err(|error| named(&error));
        }
        let is_graph = bytes.starts_with(b"wtns.");
        if !is_graph && !file.metadata().is_ok_and(|it| it.mode() & 0o111 != 0) {
            return Err(named(
                &"it is not WebAssembly, a program that may be run, or a graph for circom-witnesscalc",
            ));
        }
        let is_circoms =
            !is_graph && bytes.windows(CIRCOMS_CLASS.len()).any(|it| it == CIRCOMS_CLASS);
        let data = file.with_added_extension("dat");
        if is_circoms && !data.exists() {
            return Err(named(&format_args!("circom's program needs {}", data.display())));
        }
        let native = Native::new(file, is_graph, witness_len).map_err(|error| named(&error))?;
        let taped = Taped { untaped: Kind::Native(native.into()), taping: None };
        Ok(Self { digest: Digest::of(&bytes), taped })
    }

    /// The same for the content of a .wasm file. It never runs outside the sandbox.
    pub fn compile(wasm: &[u8], witness_len: u32, cache: Option<&Path>) -> Result<Self, Error> {
        // A folder of its own, which is made private whatever the umask.
        let (folder, digest) = (cache.map(|it| it.join("compiled")), Digest::of(wasm));
        let calculator = match &folder {
            Some(folder) => Calculator::compile_once(wasm, folder)?,
            None => Calculator::compile(wasm)?,
        };
        calculator.check_len(witness_len)?;
        let taping = folder.and_then(|folder| Taping::in_folder(wasm, digest, &folder));
        Ok(Self { digest, taped: Taped { untaped: Kind::Wasm(calculator), taping } })
    }

    /// Its first witness starts a trace. This waits for that, so that a benchmark times no warm-up.
    pub fn await_trace(&self) {
        self.taped.taping.iter().for_each(|it| it.await_trace());
    }

    /// For a witness of this `input` that has failed a check: whether the WebAssembly gives it too.
    /// If not, a tape was at fault, and calculating again does without that.
    pub fn confirms(
        &self,
        input: &Input,
        witness: &Witness,
        wanted: &Wanted,
    ) -> Result<bool, Error> {
        self.taped.confirms(input, witness, wanted)
    }

    /// See [`Calculator::calculate`]. What the circuit logs for an input that fails becomes a warning.
    pub fn calculate(
        &self,
        inputs: &[Input],
        threads: usize,
        wanted: &Wanted,
        progress: impl Fn() + Sync,
    ) -> Result<Vec<Witness>, Error> {
        let witnesses = self.taped.calculate(inputs, threads, wanted, progress);
        if let (Err(Error::Failed { input, reason }), Kind::Wasm(calculator)) =
            (&witnesses, &self.taped.untaped)
            && !reason.starts_with(ENDLESS)
        {
            for line in calculator.log(&inputs[*input], wanted).lines() {
                tracing::warn!("input {input} logs: {line}");
            }
        }
        witnesses
    }
}
