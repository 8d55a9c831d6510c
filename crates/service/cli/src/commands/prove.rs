use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use shardproof_calculator::{Error, Input, Interest, OwnCalculator};
use shardproof_circuit::{Constraint, Witness};
use shardproof_prover::{Keys, ProveError, Proved, Schedule, Scheme, SliceError, narrowed};
use shardproof_verifier::format_public;

use crate::output::{Outcome, Output};
use crate::service::default_cache;
use crate::symbols::SymbolsOption;
use crate::{files, foreign, progress, size};

/// Small enough for every thread to hold a chunk, and large enough for an MSM to be efficient.
const DEFAULT_LOG_CHUNK: u8 = 16;

/// Prove one witness, or several in one proof, on this machine.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that keygen wrote.
    #[arg(long)]
    keys: PathBuf,
    /// A .wtns file, or a solved witness of gnark. Give as many as the key takes, in the order of their statements.
    #[arg(long, required_unless_present = "input", num_args = 1..)]
    witness: Vec<PathBuf>,
    /// In place of --witness: circom's input.json, or a folder of such files.
    #[arg(long, conflicts_with = "witness", requires = "maker", num_args = 1..)]
    input: Vec<PathBuf>,
    /// Makes a witness of each --input: the .wasm file of `circom --wasm`, the program of
    /// `circom --c`, or a graph for circom-witnesscalc.
    #[arg(long, requires = "input", group = "maker")]
    calculator: Option<PathBuf>,
    /// The .json file of `nargo compile`. Each --witness is then a .gz file of `nargo execute`, and
    /// each --input a Prover.toml. Or gnark's constraint system, which is needed if it has a challenge.
    #[arg(long, group = "maker")]
    program: Option<PathBuf>,
    /// Where compiled calculators are kept [default: ~/.cache/shardproof].
    #[arg(long, env = "SHARDPROOF_CACHE")]
    cache: Option<PathBuf>,
    /// A power of two. More chunks take less memory, and give the same proof.
    /// [default: chunks of 2^16 rows, and fewer if they are wide]
    #[arg(long, value_parser = size::parse::<u64>)]
    chunks: Option<u64>,
    /// Bytes of memory for keeping chunks between steps. The others wait in TMPDIR, and take twice the
    /// CPU or more. Each thread also holds the chunk that it works on [default: a quarter of the machine's].
    #[arg(long, value_parser = size::parse::<u64>)]
    memory_size: Option<u64>,
    /// Where to write the proof.
    #[arg(long)]
    proof: PathBuf,
    /// Where to write the public inputs: with several witnesses, an array for each.
    #[arg(long)]
    public: PathBuf,
    #[command(flatten)]
    symbols: SymbolsOption,
}

pub fn run(mut args: Args, output: Output) -> Result<Outcome> {
    ensure!(args.chunks.is_none_or(u64::is_power_of_two), "--chunks must be a power of two");
    shardproof_kernels::keep_heaps(std::thread::available_parallelism()?.get() as u32);
    let mut keys = Keys::open(&args.keys)
        .with_context(|| format!("cannot read the keys in {}", args.keys.display()))?;
    let memory = args.memory_size.or_else(|| super::worker::machine_memory().map(|all| all / 4));
    keys.kept_bytes = memory.unwrap_or(keys.kept_bytes);
    let open = |path: &PathBuf| {
        let checked = Witness::open(path).and_then(|it| it.check_values().and(Ok(it)));
        checked.with_context(|| format!("cannot read {}", path.display()))
    };
    let mut own = None;
    let mut witnesses = if foreign::are_given(args.program.as_deref(), &args.witness)? {
        args.witness.append(&mut args.input);
        keys.layout(args.witness.len())?;
        let takes = (&keys.verifying.relation, keys.circuit.witness_len());
        match foreign::witnesses(args.program.as_deref(), takes, &args.witness, Ok)? {
            Ok(witnesses) => witnesses,
            Err(rejected) => return rejected.report(output),
        }
    } else if let Some(calculator) = &args.calculator {
        let inputs: Vec<_>;
        (args.witness, inputs) = Input::read(&args.input)?.into_iter().unzip();
        keys.layout(inputs.len())?;
        let cache = args.cache.or_else(default_cache);
        let calculator =
            OwnCalculator::open(calculator, keys.circuit.witness_len(), cache.as_deref())?;
        match calculate(own.insert((calculator, inputs))) {
            Ok(witnesses) => witnesses,
            Err(error) => return uncalculated(error, &args.witness, output),
        }
    } else {
        args.witness.iter().map(open).collect::<Result<_>>()?
    };
    let (layout, largest) = keys.layout(witnesses.len())?;
    let stacking = keys.stacking(witnesses.len())?;
    let log_chunk = largest.min(match args.chunks {
        Some(chunks) => keys.verifying.log_rows.saturating_sub(chunks.ilog2() as u8),
        None => narrowed(DEFAULT_LOG_CHUNK - stacking.log_lanes.saturating_sub(1), layout),
    });
    let schedule = Schedule::few_barriers(log_chunk, layout);
    let ranges = keys.circuit.gates().div_ceil(1 << log_chunk);
    let chunks = ranges * stacking.groups() as u64;
    let barriers = schedule.barriers(Scheme::of(&keys.verifying.opening), stacking.log_lanes);
    let bar = progress::bar("proving", ranges + chunks * barriers as u64);
    let prove =
        |all: &[Witness]| keys.prove(all, log_chunk, schedule.clone(), |steps| bar.inc(steps));
    let mut proved = prove(&witnesses);
    if let (&Err(ProveError::Witness { number, .. }), Some(own @ (calculator, inputs))) =
        (&proved, &own)
        && !calculator.confirms(
            &inputs[number],
            &witnesses[number],
            &Interest::default().wanted(),
        )?
    {
        match calculate(own) {
            Ok(again) => witnesses = again,
            Err(error) => return uncalculated(error, &args.witness, output),
        }
        proved = prove(&witnesses);
    }
    drop(bar);

    let Proved { verified, public, slice_bytes } = match proved {
        Ok(proved) => proved,
        Err(ProveError::Witness { number, error }) => {
            let path = args.witness[number].display();
            let SliceError::Unsatisfied(failure) = &error else {
                return Err(error).context(format!("cannot prove {path}"));
            };
            // A malformed value further on does not make this failure less worth telling.
            let first = keys.first_broken_constraint(&witnesses[number]).unwrap_or_default();
            let failure = first.as_ref().unwrap_or(failure);
            let gate = failure.row;
            let (constraint, source) = match failure.constraint {
                Constraint::Kept { number } => (Some(number), None),
                _ => {
                    let number = keys.circuit.source_constraint(gate, failure.gate_index())?;
                    (number, number.map(|it| format!(", which comes from constraint {it}")))
                }
            };
            let which = if witnesses.len() > 1 {
                format!("witness {number} ({path})")
            } else {
                "the witness".into()
            };
            let reason = args.symbols.named(failure.to_string());
            return output.no(
                json!({ "satisfied": false, "witness": number, "gate": gate, "constraint": constraint, "reason": reason }),
                format_args!("{which} does not satisfy gate {gate}{}: {reason}", source.unwrap_or_default()),
            );
        }
        Err(ProveError::Other(error)) => return Err(error).context("cannot prove"),
    };
    let proof = verified.proof().to_bytes();
    let public = match &public.iter().map(|own| format_public(own)).collect::<Vec<_>>()[..] {
        [only] => json!(only),
        several => json!(several),
    };
    for (path, bytes) in [(&args.public, &serde_json::to_vec(&public)?), (&args.proof, &proof)] {
        files::write(path, bytes)?;
    }
    output.yes(
        json!({ "satisfied": true, "chunks": chunks, "proof_bytes": proof.len(), "slice_bytes": slice_bytes }),
        format_args!("wrote a proof of {} bytes to {}", proof.len(), args.proof.display()),
    )
}

fn calculate((calculator, inputs): &(OwnCalculator, Vec<Input>)) -> Result<Vec<Witness>, Error> {
    let (bar, interest) = (progress::bar("calculating", inputs.len() as u64), Interest::default());
    let threads = std::thread::available_parallelism().map_or(1, Into::into);
    calculator.calculate(inputs, threads, &interest.wanted(), || bar.inc(1))
}

fn uncalculated(error: Error, files: &[PathBuf], output: Output) -> Result<Outcome> {
    let Error::Failed { input, reason } = error else { return Err(error.into()) };
    // One file can hold several inputs.
    let file = files[input].display();
    let which = if files.len() > 1 { format!("input {input} ({file})") } else { file.to_string() };
    output.no(
        json!({ "satisfied": false, "witness": input, "reason": reason }),
        format_args!("{which} gives no witness: {reason}"),
    )
}
