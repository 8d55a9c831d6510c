//! Where the benchmark's circuit and witnesses come from: a generator, circom, or a user's files.

mod circom;
mod folder;
mod inputs;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use shardproof_circuit::generate::{self, Generator};
use shardproof_circuit::{Witness, size};

/// Several circuits have so many sizes, at equal ratios.
const SIZES: usize = 5;

/// Which circuit is proved.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "workload")]
#[command(next_help_heading = "The circuit")]
pub struct Options {
    /// Written in circom: payments, sha256, curve, bigint or poseidon. Generated: rollup, random or bits.
    #[arg(long, default_value = "random")]
    kind: Kind,
    /// Those of a whole batch. A circom circuit is copied as often as fits, and at least once.
    #[arg(long, default_value = "2^20", value_parser = size::parse::<u64>)]
    gates: u64,
    /// How many circuits, dealt to the tenants in turn. They have up to five sizes, from --gates down.
    #[arg(long, default_value = "1", conflicts_with_all = ["circuit", "check_local"], value_parser = size::parse::<usize>)]
    pub circuits: usize,
    /// The largest of several circuits is so many times the smallest.
    #[arg(long, default_value = "256", value_parser = size::parse::<u32>)]
    size_ratio: u32,
    /// How many witnesses a batch has. The circuit has that share of the gates. With --scheme powers they are stacked.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub witnesses: u16,
    // It shows what the service gains apart from fewer rows. Off, since a job then takes about four
    // times the CPU. Turn it on to compare with runs from before that layout: journal/the-target.md.
    /// Do not use the quintic layout for a circom kind.
    #[arg(long, conflicts_with_all = ["circuit", "binaries"])]
    row_by_row: bool,
    // It plays a rollup that has only JSON. Off, since the circuit is then compiled at its full
    // size, and tenants need a core-second for each batch. Turn it on to time a batch from its
    // inputs: journal/interleaved-witnesses.md.
    /// Tenants start from a circom kind's JSON inputs, and calculating is part of each job's time.
    #[arg(long, conflicts_with_all = ["circuit", "check_local", "row_by_row"])]
    from_inputs: bool,
    /// Where compiled circom circuits are kept [default: circuits/compiled in the source tree].
    #[arg(long, env = "SHARDPROOF_COMPILED")]
    compiled: Option<PathBuf>,
    /// Keep the joined circom circuit and the tenants' shards in this folder, for later runs.
    #[arg(long, requires = "binaries")]
    pub keep: Option<PathBuf>,
    /// Any file that `register` takes, in place of a kind.
    #[arg(long, requires = "witness_dir", conflicts_with_all = ["kind", "gates"])]
    pub circuit: Option<PathBuf>,
    /// Its .wtns files: one with a statement of its own for each witness of each job, the untimed ones included.
    #[arg(long, requires = "circuit")]
    witness_dir: Option<PathBuf>,
}

impl Options {
    fn circuit_gates(&self) -> u64 {
        self.gates / u64::from(self.witnesses)
    }
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Generated(generate::Kind),
    Circom(&'static str),
}

impl FromStr for Kind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match circom::NAMES.into_iter().find(|&name| name == text) {
            Some(name) => Ok(Self::Circom(name)),
            None => text
                .parse()
                .map(Self::Generated)
                .map_err(|generated| format!("{generated}, and {}", circom::NAMES.join(", "))),
        }
    }
}

/// Witnesses of one circuit. Each number has a statement of its own, and always the same one.
pub trait Witnesses: Send + Sync + 'static {
    /// Writes this number's witness to a .wtns file, and returns at least its public inputs.
    fn write(&self, number: u64, path: &Path) -> Result<Witness>;

    /// If there is one, the files are its JSON inputs instead.
    fn calculator(&self) -> Option<&Path> {
        None
    }
}

impl Witnesses for Generator {
    fn write(&self, number: u64, path: &Path) -> Result<Witness> {
        Ok(self.write_witness(number, path)?)
    }
}

impl Witnesses for Arc<dyn Witnesses> {
    fn write(&self, number: u64, path: &Path) -> Result<Witness> {
        (**self).write(number, path)
    }

    fn calculator(&self) -> Option<&Path> {
        (**self).calculator()
    }
}

/// In what form a circuit that was not generated is registered.
#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    /// Converted into gates by this build.
    Converted,
    /// As it was written, so that each commit converts it in its own way. Its gates are estimated.
    Source,
}

/// A circuit, and a way to make its witnesses.
pub struct Workload {
    /// Its name in a report.
    pub kind: String,
    /// It may be deleted if it is in the run's folder.
    pub circuit: PathBuf,
    /// Before padding.
    pub gates: u64,
    /// Of its R1CS, if it has one.
    pub constraints: Option<u64>,
    /// The length of each witness's file.
    pub witness_bytes: u64,
    /// As many as are wanted.
    pub witnesses: Arc<dyn Witnesses>,
}

impl Workload {
    /// Writes each circuit into `dir`. The first is of the largest size. It blocks.
    pub fn prepare(options: &Options, format: Format, seed: u64, dir: &Path) -> Result<Vec<Self>> {
        let steps = (options.circuits.min(SIZES) - 1).max(1) as f64;
        let each = |number: usize| {
            let ratio = f64::from(options.size_ratio).powf((number % SIZES) as f64 / steps);
            let gates = (options.gates as f64 / ratio).round() as u64;
            let (seed, file) =
                (seed ^ (number as u64) << 32, dir.join(format!("circuit-{number}")));
            Self::prepare_one(&Options { gates, ..options.clone() }, format, seed, file)
        };
        (0..options.circuits).map(each).collect()
    }

    fn prepare_one(options: &Options, format: Format, seed: u64, circuit: PathBuf) -> Result<Self> {
        match (options.circuit.as_ref().zip(options.witness_dir.as_ref()), options.kind) {
            (Some((file, witness_dir)), _) => folder::prepare(file, witness_dir, format, circuit),
            (None, Kind::Circom(name)) => circom::prepare(name, options, format, seed, circuit),
            (None, Kind::Generated(kind)) => {
                ensure!(
                    !options.from_inputs,
                    "--from-inputs needs a --kind that is written in circom"
                );
                Self::generate(kind, options.circuit_gates(), seed, circuit)
            }
        }
    }

    /// Writes a generated circuit to the file `circuit`. It blocks.
    pub fn generate(kind: generate::Kind, gates: u64, seed: u64, circuit: PathBuf) -> Result<Self> {
        let generator = Generator::new(kind, gates, seed)?;
        let written = generator.write_circuit(&circuit)?;
        let (gates, witness_bytes) = (written.gates(), Witness::file_bytes(written.witness_len()));
        let witnesses = Arc::new(generator);
        Ok(Self {
            kind: kind.to_string(),
            circuit,
            gates,
            constraints: None,
            witness_bytes,
            witnesses,
        })
    }
}
