use std::fmt::{self, Display};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout, Witness};
use shardproof_prover::{Scheme, log_rows};
use shardproof_verifier::opening::{OpeningKey, powers};
use shardproof_verifier::{
    ContractForm, G1Affine, G2Affine, MAX_TRANSACTION_GAS, Proof, VerifyingKey,
};

use super::contract::{deployment, parts_first};
use crate::output::{Outcome, Output};

/// Say what a circuit will cost, before any setup or key exists.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file from circom, or one of our circuit files.
    #[arg(long)]
    circuit: PathBuf,
    /// How many witnesses a proof will have.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    witnesses: u8,
    /// The setup's commitment scheme: powers, as from a .ptau file, or pst.
    #[arg(long, default_value_t = Scheme::Powers)]
    scheme: Scheme,
}

#[derive(Serialize)]
struct Report {
    scheme: Scheme,
    witnesses: u8,
    public_inputs: u32,
    /// Of each witness's file.
    witness_bytes: u64,
    #[serde(flatten)]
    chosen: Costs,
    /// Empty unless the file is a .r1cs.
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
    proof_bytes: usize,
    gas: usize,
    contract_bytes: usize,
    parts_to_deploy_first: usize,
    #[serde(skip)]
    form: ContractForm,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let unreadable = || format!("cannot read {}", args.circuit.display());
    let choice = R1csChoice::Cheapest { witnesses: args.witnesses };
    let circuit = Circuit::open_with(&args.circuit, choice).with_context(unreadable)?;
    let chosen = Costs::of(&circuit, &args)?;
    let mut other_layouts = Vec::new();
    for layout in R1csLayout::ALL.into_iter().filter(|&it| name(Some(it)) != chosen.layout) {
        let choice = R1csChoice::Given(layout);
        let other = Circuit::open_with(&args.circuit, choice).with_context(unreadable)?;
        // One of our own files has only the layout that it was written in.
        if other.relation() != circuit.relation() {
            other_layouts.push(Costs::of(&other, &args)?);
        }
    }
    let report = Report {
        scheme: args.scheme,
        witnesses: args.witnesses,
        public_inputs: circuit.public_inputs(),
        witness_bytes: Witness::file_bytes(circuit.witness_len()),
        chosen,
        other_layouts,
    };
    output.yes(&report, &report)
}

fn name(layout: Option<R1csLayout>) -> &'static str {
    match layout {
        Some(R1csLayout::Plain) => "plain",
        Some(R1csLayout::Six) => "six",
        Some(R1csLayout::Bits) => "bits",
        None => "custom",
    }
}

impl Costs {
    fn of(circuit: &Circuit, args: &Args) -> Result<Self> {
        let key = key_without_points(circuit, args.scheme);
        let columns = key.layout(args.witnesses.into()).with_context(|| {
            format!("a proof of this circuit can have at most {} witnesses", key.max_witnesses())
        })?;
        let form = ContractForm::of(&key);
        Ok(Self {
            layout: name(R1csLayout::ALL.into_iter().find(|it| it.relation() == key.relation)),
            gates: circuit.gates(),
            rows: 1 << key.log_rows,
            width: columns.width(),
            ptau_power: key.log_rows.max(1),
            proof_bytes: Proof::encoded_len(&key, columns),
            gas: form.gas(&key, columns),
            contract_bytes: form.bytes(&key),
            parts_to_deploy_first: parts_first(form),
            form,
        })
    }
}

/// Sizes and gas follow from a key's shape, so every point may be the identity.
fn key_without_points(circuit: &Circuit, scheme: Scheme) -> VerifyingKey {
    let (log_rows, relation, tau) = (log_rows(circuit), circuit.relation(), G2Affine::identity());
    VerifyingKey {
        log_rows,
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

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        type Figure = fn(&Costs) -> String;
        let lines: [(&str, Figure); 8] = [
            ("layout", |it| it.layout.into()),
            ("rows", |it| it.gates.to_string()),
            ("rows with padding", |it| it.rows.to_string()),
            ("columns", |it| it.width.to_string()),
            ("least .ptau power", |it| it.ptau_power.to_string()),
            ("proof, bytes", |it| it.proof_bytes.to_string()),
            ("gas, about", |it| it.gas.to_string()),
            ("contract, bytes, about", |it| it.contract_bytes.to_string()),
        ];
        for (label, figure) in lines {
            write!(f, "{label:24}")?;
            for costs in [&self.chosen].into_iter().chain(&self.other_layouts) {
                write!(f, "{:>12}", figure(costs))?;
            }
            writeln!(f)?;
        }
        let Self { scheme, witnesses, public_inputs, witness_bytes, .. } = self;
        writeln!(f, "\nThese are for --scheme {scheme} and --witnesses {witnesses}.")?;
        writeln!(
            f,
            "A witness has {public_inputs} public inputs, and its file {witness_bytes} bytes."
        )?;
        if !self.other_layouts.is_empty() {
            writeln!(
                f,
                "The first layout is the one that is chosen. `shardproof convert --layout` takes another."
            )?;
        }
        if self.chosen.gas > MAX_TRANSACTION_GAS {
            write!(
                f,
                "No transaction could verify this proof: one may use {MAX_TRANSACTION_GAS} gas."
            )
        } else {
            write!(f, "`shardproof contract` writes the verifier. {}", deployment(self.chosen.form))
        }
    }
}
