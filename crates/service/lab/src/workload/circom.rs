//! The circuits of `circuits/`. Compiling one and making its witnesses is slow, so both are done
//! once, at a small size. A large circuit is linked copies of that, each with a witness from the pool.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, Copies, R1csChoice, Witness};
use shardproof_digest::Digest;

use super::folder::witness_files;
use super::inputs::{self, POOL};
use super::{Format, Options, Witnesses, Workload};

pub(super) const NAMES: [&str; 5] = ["payments", "sha256", "curve", "bigint", "poseidon"];
const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../circuits");

struct Pool {
    copies: Copies,
    witnesses: Vec<Witness>,
    seed: u64,
}

pub(super) fn prepare(
    name: &str,
    options: &Options,
    format: Format,
    seed: u64,
    circuit: PathBuf,
) -> Result<Workload> {
    let kept = options.compiled.clone().unwrap_or_else(|| Path::new(SOURCES).join("compiled"));
    let folder = compile(name, kept.join(format!("{name}-O1")), &[])?;
    let r1cs = fs::read(folder.join("circuit.r1cs"))?;
    // With its links.
    Copies::new(&r1cs, 1)?.write_r1cs(&circuit)?;
    // A better layout must not make the job larger.
    let counted = R1csChoice::CheapestRowByRow { witnesses: 1 };
    let gates_each = Circuit::from_r1cs_file(&circuit, counted)?.gates();
    fs::remove_file(&circuit)?;
    let count = (options.circuit_gates() / gates_each).max(1);
    if options.from_inputs {
        let flags = [format!("--times={count}"), "--serial".into(), format!("--witnesses={POOL}")];
        let folder = compile(name, kept.join(format!("{name}-O1-x{count}")), &flags)?;
        let workload = inputs::prepare(name, &folder, count * gates_each, seed)?;
        if format == Format::Source {
            return Ok(workload);
        }
        // Or else the leader would convert the same file for each tenant in turn.
        Circuit::open(&workload.circuit)?.write_to(&circuit)?;
        return Ok(Workload { circuit, ..workload });
    }
    let copies = Copies::new(&r1cs, count.try_into()?)?;
    let witnesses = witness_files(&folder.join("witnesses"))?.into_iter().map(Witness::open);
    let witnesses = witnesses.collect::<Result<_, _>>()?;

    let whole = match &options.keep {
        Some(keep) => keep.join(format!("{name}-linked-x{count}.r1cs")),
        None => circuit.with_extension("r1cs"),
    };
    if !whole.exists() {
        let partial = whole.with_extension(std::process::id().to_string());
        fs::create_dir_all(whole.with_file_name(""))?;
        copies.write_r1cs(&partial)?;
        fs::rename(partial, &whole)?;
    }
    let (circuit, gates) = match format {
        Format::Source => (whole, count * gates_each),
        Format::Converted => {
            let converted = Circuit::open_with(
                &whole,
                if options.row_by_row { counted } else { <_>::default() },
            )?;
            fs::remove_file(whole)?;
            converted.write_to(&circuit)?;
            (circuit, converted.gates().max(count * gates_each))
        }
    };
    Ok(Workload {
        kind: name.into(),
        circuit,
        gates,
        constraints: Some(copies.constraints().into()),
        witness_bytes: Witness::file_bytes(copies.witness_len()),
        witnesses: Arc::new(Pool { copies, witnesses, seed }),
    })
}

/// Makes the circuit's folder, unless it is there.
fn compile(name: &str, folder: PathBuf, flags: &[String]) -> Result<PathBuf> {
    if !folder.exists() {
        tracing::info!("compiling {name} into {}", folder.display());
        let mut make = Command::new("node");
        make.arg(Path::new(SOURCES).join("make.mjs")).arg(name).arg(&folder);
        let made = make.args(flags).output();
        let advice = "run scripts/install/npm, or bring compiled circuits and give --compiled";
        let made = made.with_context(|| format!("cannot run node: {advice}"))?;
        let complaint = String::from_utf8_lossy(&made.stderr);
        // If another run made it meanwhile, that will do.
        ensure!(folder.exists(), "cannot compile {name}: {advice}\n{}", complaint.trim());
    }
    Ok(folder)
}

impl Witnesses for Pool {
    fn write(&self, number: u64, path: &Path) -> Result<Witness> {
        let key = Digest::of([self.seed, number].map(u64::to_le_bytes).as_flattened());
        let mut rng = ChaCha8Rng::from_seed(key.0);
        let draw = || self.witnesses.choose(&mut rng).expect("a pool is not empty");
        Ok(self.copies.write_witness(number, draw, path)?)
    }
}
