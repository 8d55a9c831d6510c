use std::fmt::{self, Display};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout, Witness, tables};
use shardproof_noir::Form;
use shardproof_prover::{
    Forecast, Scheme, Slotting, choose_stacking, log_rows, log_slots, narrowed,
};
use shardproof_verifier::opening::{OpeningKey, powers};
use shardproof_verifier::{
    ContractForm, G1Affine, G2Affine, MAX_LOG_ENTRIES, MAX_TRANSACTION_GAS, Proof, VerifyingKey,
};

use crate::costs::{deployment, layout_name};
use crate::foreign::{self, Rejected};
use crate::layout::{self, LayoutOptions};
use crate::noir;
use crate::output::{Outcome, Output};
use crate::size;

/// Those that are compared.
const WIDTHS: [usize; 4] = [1, 2, 4, 8];

/// Say what a circuit will cost, before any setup or key exists.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file from circom, a compiled Noir program, a constraint system of gnark, or one of our circuit files.
    #[arg(long)]
    circuit: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
    /// A witness like those that will be proved. Without one, every value is taken to be of full
    /// size, which overstates the CPU and the upload of a circuit that has bits.
    #[arg(long, alias = "input")]
    witness: Option<PathBuf>,
    /// Rows a chunk, a power of two. Smaller chunks take somewhat more CPU and upload.
    #[arg(long, default_value = "2^16", value_parser = size::parse::<u64>)]
    chunk_size: u64,
    /// The setup's commitment scheme: powers, as from a .ptau file, or pst.
    #[arg(long, default_value_t = Scheme::Powers)]
    scheme: Scheme,
}

#[derive(Serialize)]
struct Report {
    scheme: Scheme,
    witnesses: u16,
    /// Whether CPU and upload are for the values of a real witness.
    sampled: bool,
    public_inputs: u32,
    /// Of each witness's file.
    witness_bytes: u64,
    #[serde(flatten)]
    chosen: Costs,
    /// Empty if the file has only one layout.
    other_layouts: Vec<Costs>,
}

/// Of one layout. `gates` and `rows` are as `keygen` has them: before and after padding.
#[derive(Serialize)]
struct Costs {
    layout: &'static str,
    gates: u64,
    rows: u64,
    /// The columns of a proof.
    width: usize,
    ptau_power: u8,
    /// Of all the workers together, with AVX-512 IFMA.
    cpu_s: f64,
    /// The slices of all the witnesses.
    upload_bytes: u64,
    proof_bytes: usize,
    gas: usize,
    contract_bytes: usize,
    parts_to_deploy_first: usize,
    /// The same proof under keys of several widths. Empty if it can have only one.
    widths: Vec<AtWidth>,
}

#[derive(Clone, Copy, Serialize)]
struct AtWidth {
    /// As `--width` takes it.
    side_by_side: u8,
    ptau_power: u8,
    cpu_s: f64,
    proof_bytes: usize,
    gas: usize,
}

pub fn run(mut args: Args, output: Output) -> Result<Outcome> {
    let _copy = crate::files::unpipe(&mut args.circuit)?;
    ensure!(args.chunk_size.is_power_of_two(), "--chunk-size must be a power of two");
    let (circuit, mut other_layouts) = match survey(&args, args.layout.form())? {
        Ok(found) => found,
        Err(rejected) => return rejected.report(output),
    };
    let chosen = other_layouts.remove(0);
    if noir::is_program(&args.circuit) {
        let other =
            [Form::R1cs, Form::Lookups].into_iter().find(|&it| it != Form::of(circuit.relation()));
        other_layouts.extend(survey(&args, other)?.into_iter().flat_map(|found| found.1));
    }
    let report = Report {
        scheme: args.scheme,
        witnesses: args.layout.witnesses,
        sampled: args.witness.is_some(),
        public_inputs: circuit.public_inputs(),
        witness_bytes: Witness::file_bytes(circuit.witness_len()),
        chosen,
        other_layouts,
    };
    output.yes(&report, &report)
}

/// The chosen circuit, and its costs before those of the other layouts. `form` is for a Noir program.
fn survey(args: &Args, form: Option<Form>) -> Result<Result<(Circuit, Vec<Costs>), Rejected>> {
    let open = |path: &PathBuf| {
        Witness::open(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let mut file = args.circuit.clone();
    let lowered = noir::lower(&mut file, form)?;
    let is_foreign = lowered.is_some() || layout::is_gnarks(&file);
    let mut sample = args.witness.as_ref().filter(|_| !is_foreign).map(open).transpose()?;
    let circuit = layout::open(&file, args.layout.conversion_under(args.scheme))?;
    if is_foreign && args.witness.is_some() {
        let takes = (circuit.relation(), circuit.witness_len());
        match foreign::witnesses(Some(&args.circuit), takes, args.witness.as_slice(), Ok)? {
            Ok(mut only) => sample = only.pop(),
            Err(rejected) => return Ok(Err(rejected)),
        }
    }
    let mut all = vec![Costs::of(&circuit, sample.as_ref(), args)?];
    if *circuit.relation() == *tables::RELATION {
        return Ok(Ok((circuit, all)));
    }
    for layout in R1csLayout::ALL.into_iter().filter(|it| it.relation() != *circuit.relation()) {
        let choice = R1csChoice::Given(layout);
        let other = match layout::open(&file, choice) {
            Ok(other) => other,
            Err(error) => {
                tracing::warn!("the layout `{}` is left out: {error:#}", layout.name());
                continue;
            }
        };
        // One of our own files has only the layout that it was written in.
        if other.relation() != circuit.relation() {
            all.push(Costs::of(&other, sample.as_ref(), args)?);
        }
    }
    Ok(Ok((circuit, all)))
}

impl Costs {
    fn of(circuit: &Circuit, sample: Option<&Witness>, args: &Args) -> Result<Self> {
        let (relation, asked) = (circuit.relation(), args.layout.slotting());
        let proof = |width| {
            let (setup, asked) = ((args.scheme, MAX_LOG_ENTRIES), Slotting { width, ..asked });
            let log_slots = log_slots(setup, relation, log_rows(circuit), asked)?;
            let key = VerifyingKey { log_slots, ..key_without_points(circuit, args.scheme) };
            let stacking = choose_stacking(relation, log_slots, asked.witnesses);
            anyhow::Ok((key, stacking.context("too many witnesses")?))
        };
        let mut others = Vec::from_iter(WIDTHS.into_iter().filter_map(|width| proof(width).ok()));
        others.dedup_by_key(|it| it.1.width);
        let (keys, stackings): (Vec<_>, Vec<_>) =
            [proof(asked.width)?].into_iter().chain(others).unzip();
        let (key, log_chunk) =
            (&keys[0], narrowed(args.chunk_size.ilog2() as u8, relation.alone()));
        let forecasts = Forecast::of(circuit, &stackings, log_chunk.min(key.log_rows), sample)?;
        let at_width = |at: usize| AtWidth {
            side_by_side: stackings[at].width,
            ptau_power: keys[at].log_entries().max(1),
            cpu_s: forecasts[at].cpu.as_secs_f64(),
            proof_bytes: Proof::encoded_len(&keys[at], stackings[at]).unwrap_or(0),
            gas: ContractForm::of(&keys[at]).gas(&keys[at], stackings[at]),
        };
        let AtWidth { side_by_side, ptau_power, cpu_s, proof_bytes, gas } = at_width(0);
        let form = ContractForm::of(key);
        Ok(Self {
            layout: layout_name(&key.relation),
            gates: circuit.gates(),
            rows: 1 << key.log_rows,
            width: key.layout(side_by_side.into()).map_or(0, |columns| columns.width()),
            ptau_power,
            cpu_s,
            upload_bytes: forecasts[0].slice_bytes,
            proof_bytes,
            gas,
            contract_bytes: form.bytes(key),
            parts_to_deploy_first: form.parts(key),
            widths: (1..keys.len()).filter(|_| keys.len() > 2).map(at_width).collect(),
        })
    }
}

/// Sizes and gas follow from a key's shape, so every point may be the identity.
fn key_without_points(circuit: &Circuit, scheme: Scheme) -> VerifyingKey {
    let (log_rows, relation, tau) = (log_rows(circuit), circuit.relation(), G2Affine::identity());
    VerifyingKey {
        log_rows,
        log_slots: 0,
        public_inputs: circuit.public_inputs() as usize,
        insecure: true,
        relation: relation.clone(),
        fixed: vec![G1Affine::identity(); relation.alone().key().len()],
        opening: match scheme {
            Scheme::Pst => OpeningKey::Pst(vec![tau; log_rows.into()]),
            Scheme::Powers => OpeningKey::Powers(powers::Key { stride: 0, tau, tau_b: tau }.into()),
        },
    }
}

/// Its label, and its figure in a column.
type Line<T> = (&'static str, fn(&T) -> String);

fn table<'a, T: 'a>(
    f: &mut fmt::Formatter,
    lines: &[Line<T>],
    columns: impl Iterator<Item = &'a T> + Clone,
) -> fmt::Result {
    for (label, figure) in lines {
        write!(f, "{label:24}")?;
        columns.clone().try_for_each(|column| write!(f, "{:>12}", figure(column)))?;
        writeln!(f)?;
    }
    writeln!(f)
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let lines: [Line<Costs>; 10] = [
            ("layout", |it| it.layout.into()),
            ("rows", |it| it.gates.to_string()),
            ("rows with padding", |it| it.rows.to_string()),
            ("columns", |it| it.width.to_string()),
            ("least .ptau power", |it| it.ptau_power.to_string()),
            ("CPU seconds, about", |it| format!("{:.2}", it.cpu_s)),
            ("upload, bytes", |it| it.upload_bytes.to_string()),
            ("proof, bytes", |it| it.proof_bytes.to_string()),
            ("gas, about", |it| it.gas.to_string()),
            ("contract, bytes, about", |it| it.contract_bytes.to_string()),
        ];
        table(f, &lines, [&self.chosen].into_iter().chain(&self.other_layouts))?;
        let Self { scheme, witnesses, public_inputs, witness_bytes, .. } = self;
        if !self.chosen.widths.is_empty() {
            let lines: [Line<AtWidth>; 5] = [
                ("--width", |it| it.side_by_side.to_string()),
                ("least .ptau power", |it| it.ptau_power.to_string()),
                ("CPU seconds, about", |it| format!("{:.2}", it.cpu_s)),
                ("proof, bytes", |it| it.proof_bytes.to_string()),
                ("gas, about", |it| it.gas.to_string()),
            ];
            table(f, &lines, self.chosen.widths.iter())?;
            writeln!(f, "The widths are for the first layout. A span's batches share its gas.")?;
        }
        writeln!(f, "These are for --scheme {scheme} and --witnesses {witnesses}.")?;
        writeln!(
            f,
            "A witness has {public_inputs} public inputs, and its file {witness_bytes} bytes."
        )?;
        writeln!(
            f,
            "CPU is that of all the workers, with AVX-512 IFMA. With AVX2 it is 2 to 3.5 times that."
        )?;
        if !self.sampled {
            writeln!(
                f,
                "CPU and upload take every value to be of full size. For less, give a --witness."
            )?;
        }
        if !self.other_layouts.is_empty() {
            writeln!(
                f,
                "The first layout is the one that is chosen. `--layout` takes another, in `keygen` and `register` too."
            )?;
        }
        let least_gas = self.other_layouts.iter().min_by_key(|it| it.gas);
        if let Some(other) = least_gas.filter(|it| it.gas < self.chosen.gas) {
            let (more, name) = (self.chosen.gas - other.gas, other.layout);
            writeln!(f, "A proof in it takes {more} more gas than with `--layout {name}`.")?;
        }
        if self.chosen.gas > MAX_TRANSACTION_GAS {
            write!(
                f,
                "No transaction could verify this proof: one may use {MAX_TRANSACTION_GAS} gas."
            )
        } else {
            write!(
                f,
                "`shardproof contract` writes the verifier. {}",
                deployment(self.chosen.parts_to_deploy_first)
            )
        }
    }
}
