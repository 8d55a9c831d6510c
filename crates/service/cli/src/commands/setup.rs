use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use shardproof_ceremony::{Ptau, Trust, import_ptau};
use shardproof_circuit::MAX_GATES;
use shardproof_digest::Digest;
use shardproof_prover::{Scheme, Setup};
use shardproof_system::files::{PUBLIC, PendingFile};

use crate::output::{Outcome, Output};
use crate::provenance::Provenance;
use crate::{progress, size};

/// Make a universal setup from public powers of tau, or from a seed for tests.
#[derive(clap::Args)]
pub struct Args {
    /// A .ptau file in snarkjs's format, such as those of Hermez or the Perpetual Powers of Tau.
    #[arg(long, required_unless_present = "insecure_seed", conflicts_with_all = ["insecure_seed", "scheme"])]
    ptau: Option<PathBuf>,
    // It admits ceremonies other than Hermez's, such as the Perpetual Powers of Tau; there is no
    // gain to measure. Off, since a flawless file can have a known secret, such as τ = 2. Turn it
    // on once you have compared the file's hash with the one that its ceremony published. See
    // journal/trusting-a-setup.md.
    /// Accept a .ptau file whose secret is that of no ceremony known here. Check its hash first.
    #[arg(long, conflicts_with = "insecure_seed")]
    unknown_ceremony: bool,
    // It makes a setup with no ceremony; the time saved was not measured. Off, since whoever knows
    // the seed can forge proofs. Use it only for tests and benchmarks. No journal entry covers it:
    // see docs/setup.md.
    /// Whoever knows this number can forge proofs.
    #[arg(long)]
    insecure_seed: Option<u64>,
    /// The commitment scheme of a setup from a seed: pst or powers.
    #[arg(long, default_value_t = Scheme::Pst)]
    scheme: Scheme,
    /// The largest circuit that it will serve. The file takes 64 bytes a gate, or 128 for pst.
    #[arg(long, value_parser = size::parse::<u64>)]
    gates: u64,
    /// The file to write. Another setup that is there is never replaced.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    ensure!(args.gates <= MAX_GATES, "a circuit has at most {MAX_GATES} gates");
    let (rows, out) = (args.gates.next_power_of_two(), args.out.display());
    let log_rows = rows.ilog2() as u8;
    let is_free =
        !args.out.exists() || Setup::open(&args.out).is_ok_and(|it| it.log_rows() == log_rows);
    ensure!(is_free, taken(&args.out));
    let draft =
        PendingFile::new(&args.out, PUBLIC).with_context(|| format!("cannot write {out}"))?;
    if let Some(path) = &args.ptau {
        let trust = if args.unknown_ceremony { Trust::AnyCeremony } else { Trust::KnownCeremonies };
        let Ptau { hash, power, contributions } = import(path, log_rows, trust, draft.file.path())
            .with_context(|| format!("cannot make {out} from {}", path.display()))?;
        finish(draft, &args.out)?;
        let ptau = json!({ "blake2b": hash, "power": power, "contributions": contributions });
        let source = Provenance::of_setup(&Setup::open(&args.out)?);
        source.warn();
        return output.yes(
            source.added_to(json!({ "gates": rows, "scheme": Scheme::Powers, "ptau": ptau })),
            format_args!(
                "wrote a setup for up to {rows} gates to {out}, from {source}\n\
                 The BLAKE2b hash of {} is\n{hash}",
                path.display()
            ),
        );
    }
    let seed = args.insecure_seed.expect("there is no --ptau");
    let bar = progress::bar("making the setup", rows);
    let setup =
        Setup::insecure(args.scheme, draft.file.path(), log_rows, seed, |points| bar.inc(points))
            .with_context(|| format!("cannot write {out}"))?;
    drop(bar);
    finish(draft, &args.out)?;
    output.yes(
        Provenance::of_setup(&setup).added_to(json!({ "gates": rows, "scheme": args.scheme })),
        format_args!("wrote an insecure setup for up to {rows} gates to {out}"),
    )
}

/// A repeated command finds its own result there.
fn finish(draft: PendingFile, out: &Path) -> Result<()> {
    if !out.exists() {
        return draft.create().with_context(|| format!("cannot write {}", out.display()));
    }
    ensure!(Digest::of_files([draft.file.path()])? == Digest::of_files([out])?, taken(out));
    Ok(())
}

fn taken(out: &Path) -> String {
    format!("{} exists, and may be in use: remove it or choose another name", out.display())
}

fn import(path: &Path, log_rows: u8, trust: Trust, out: &Path) -> Result<Ptau> {
    let file = File::open(path)?;
    let bytes = file.metadata()?.len();
    let phase = |what: &str, length| -> Box<dyn Fn(u64) + Sync> {
        let bar = progress::unlogged_bar(what, length);
        Box::new(move |steps| bar.inc(steps))
    };
    Ok(import_ptau(file, bytes, log_rows, trust, out, &phase)?)
}
