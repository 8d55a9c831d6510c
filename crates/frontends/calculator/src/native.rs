//! Calculators that are programs of their own: circom's C++, and `calc-witness` with a graph.
//!
//! They run with no sandbox and no bounds, so only their owner's machine ever runs one.

use std::fs;
use std::io::{self, Read};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf, absolute};
use std::process::{Command, ExitStatus, Stdio};

use shardproof_circuit::Witness;

use crate::compiler::OUTSIDE_SIGNALS;
use crate::{Error, Input, Wanted, signals};

/// circom-witnesscalc's program, which is looked for in `PATH`.
const GRAPH_RUNNER: &str = "calc-witness";
/// A circuit may log much before it fails, so the end of the output is kept.
const MAX_MESSAGE_BYTES: usize = 600;
const INPUT: &str = "input.json";
const WITNESS: &str = "witness.wtns";

pub(crate) struct Native {
    file: PathBuf,
    is_graph: bool,
    witness_len: u32,
}

impl Native {
    pub fn new(file: &Path, is_graph: bool, witness_len: u32) -> io::Result<Self> {
        Ok(Self { file: absolute(file)?, is_graph, witness_len })
    }

    pub fn one(&self, number: usize, input: &Input, wanted: &Wanted) -> Result<Witness, Error> {
        let failed = |reason| Error::Failed { input: number, reason };
        let unusable = |why: &dyn std::fmt::Display| {
            Error::Unusable(format!("{}: {why}", self.file.display()))
        };
        // circom's C++ reads a number as a double, and would round a long one.
        let json = signals::in_decimal(input.json()).map_err(|it| failed(format!("{it:#}")))?;
        let folder = tempfile::tempdir().map_err(|error| unusable(&error))?;
        let (status, output) =
            self.run(folder.path(), &json, wanted).map_err(|it| unusable(&it))?;
        if status.signal().is_some_and(|signal| OUTSIDE_SIGNALS.contains(&signal)) {
            return Err(Error::Interrupted(format!("the calculator ended with {status}")));
        }
        if !status.success() {
            return Err(failed(format!("{output} ({status})").trim_start().into()));
        }
        if !folder.path().join(WITNESS).exists() {
            return Err(unusable(&format_args!("it wrote no witness. {output}")));
        }
        // The mapping outlives the file.
        let witness = Witness::open(folder.path().join(WITNESS));
        let checked = witness
            .and_then(|it| it.check_len(self.witness_len).and(it.check_values()).and(Ok(it)));
        checked.map_err(|error| unusable(&error))
    }

    /// Returns how it ended, and the end of what it printed, as one line.
    fn run(&self, folder: &Path, json: &str, wanted: &Wanted) -> io::Result<(ExitStatus, String)> {
        fs::write(folder.join(INPUT), json)?;
        let (mut output, writer) = io::pipe()?;
        let mut command =
            Command::new(if self.is_graph { Path::new(GRAPH_RUNNER) } else { &self.file });
        command
            .args(self.is_graph.then_some(&self.file))
            .args([INPUT, WITNESS].map(|it| folder.join(it)));
        command.env("RUST_BACKTRACE", "0").stdin(Stdio::null());
        let spawned = command.stdout(writer.try_clone()?).stderr(writer).spawn();
        // It holds the pipe open.
        drop(command);
        let mut child = spawned.map_err(|error| match self.is_graph {
            true => io::Error::other(format!(
                "a graph needs `{GRAPH_RUNNER}` in PATH (`cargo install circom-witnesscalc`): {error}"
            )),
            false => io::Error::other(format!("cannot run it: {error}")),
        })?;
        let read = wanted.unless_given_up(&mut child, || tail(&mut output));
        Ok((child.wait()?, read?))
    }
}

fn tail(output: &mut impl Read) -> io::Result<String> {
    let mut kept = Vec::new();
    while output.take(1 << 16).read_to_end(&mut kept)? > 0 {
        kept.drain(..kept.len().saturating_sub(MAX_MESSAGE_BYTES));
    }
    Ok(Vec::from_iter(String::from_utf8_lossy(&kept).split_whitespace()).join(" "))
}
