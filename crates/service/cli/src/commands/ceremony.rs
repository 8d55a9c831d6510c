use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use shardproof_ceremony::{Ceremony, Error, Rejection};
use shardproof_digest::Digest;
use shardproof_prover::PstSetup;
use shardproof_verifier::opening::OpeningKey;

use crate::output::{Outcome, Output};
use crate::{progress, size};

/// Make a setup whose secrets nobody knows, so long as one participant is honest.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a ceremony's first file, which holds no secret.
    New {
        /// The largest circuit that the setup will serve. Each file takes 64 bytes a gate.
        #[arg(long, value_parser = size::parse::<u32>)]
        gates: u32,
        /// The file to write.
        #[arg(long)]
        out: PathBuf,
    },
    /// Verify the latest file, mix in secrets of your own, and write the next file.
    Contribute {
        /// The latest file.
        file: PathBuf,
        /// What the chain will call you.
        #[arg(long)]
        name: String,
        /// Any text, mixed into the operating system's randomness.
        #[arg(long, env = "SHARDPROOF_ENTROPY", hide_env_values = true)]
        entropy: Option<String>,
        /// The file to write.
        #[arg(long)]
        out: PathBuf,
    },
    /// Check every contribution and every point, and list the contributions.
    Verify {
        /// The latest file, which has the whole chain. Earlier files, in order, may come before it.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Also check that this setup is the one that the chain leads to.
        #[arg(long)]
        srs: Option<PathBuf>,
        /// Also check that the chain has the contribution with this hash. May be repeated.
        #[arg(long)]
        includes: Vec<Digest>,
    },
    /// Verify the last file, and turn it into the setup that keygen reads.
    Finish {
        /// The last file.
        file: PathBuf,
        /// The setup to write. Its folder needs 192 bytes a gate, a third of it for scratch.
        #[arg(long)]
        out: PathBuf,
    },
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    args.action.run(output).or_else(|error| {
        let Some(Error::Rejected(rejection)) = error.downcast_ref() else { return Err(error) };
        let named = match rejection {
            Rejection::Contribution { number, name, hash, .. } => {
                Some(json!({ "number": number, "name": name, "hash": hash }))
            }
            _ => None,
        };
        let reason = format!("{error:#}");
        output.no(json!({ "valid": false, "reason": reason, "contribution": named }), &reason)
    })
}

impl Action {
    fn run(self, output: Output) -> Result<Outcome> {
        match self {
            Self::New { gates, out } => {
                let log_rows = u64::from(gates).next_power_of_two().ilog2() as u8;
                let ceremony =
                    Ceremony::start(unused(&out)?, log_rows, &phase).with_context(named(&out))?;
                report(output, &ceremony, None, &format!("wrote {}", out.display()))
            }
            Self::Contribute { file, name, entropy, out } => {
                Ceremony::check_name(&name)?;
                let (out, entropy) = (unused(&out)?, entropy.unwrap_or_default());
                let next = verify(&file)?.contribute(out, &name, entropy.as_bytes(), &phase);
                let advice =
                    format!("wrote {}: pass it on, and publish the last hash", out.display());
                report(output, &next.with_context(named(out))?, None, &advice)
            }
            Self::Verify { files, srs, includes } => verify_all(output, &files, srs, &includes),
            Self::Finish { file, out } => {
                let (out, ceremony) = (unused(&out)?, verify(&file)?);
                let setup = ceremony.finish(out, &phase).with_context(named(out))?;
                report(output, &ceremony, Some(setup), &format!("wrote {}", out.display()))
            }
        }
    }
}

fn verify_all(
    output: Output,
    files: &[PathBuf],
    srs: Option<PathBuf>,
    includes: &[Digest],
) -> Result<Outcome> {
    let open = |path: &PathBuf| PstSetup::open(path).with_context(named(path));
    let setup = srs.as_ref().map(open).transpose()?;
    let mut ceremony = verify(&files[0])?;
    for file in &files[1..] {
        let earlier = std::mem::replace(&mut ceremony, verify(file)?);
        ceremony.verify_continues(&earlier).with_context(named(file))?;
    }
    includes.iter().try_for_each(|hash| ceremony.verify_includes(*hash))?;
    if let Some(setup) = &setup {
        ceremony.verify_setup(setup, &phase)?;
    }
    let verdict = if setup.is_some() { "the chain and the setup are" } else { "the chain is" };
    report(output, &ceremony, setup, &format!("{verdict} valid"))
}

fn verify(file: &Path) -> Result<Ceremony> {
    Ceremony::verify(file, &phase).with_context(named(file))
}

fn report(
    output: Output,
    ceremony: &Ceremony,
    setup: Option<PstSetup>,
    last: &str,
) -> Result<Outcome> {
    let (log_rows, chain) = (ceremony.log_rows(), ceremony.contributions());
    let id = |setup: &PstSetup, level| OpeningKey::Pst(setup.tau(level).into()).fingerprint();
    let ids = Vec::from_iter(setup.iter().flat_map(|it| (0..=log_rows).map(move |n| id(it, n))));
    let setup = setup.map(|setup| setup.digest());
    let mut lines = vec![format!("a ceremony for up to 2^{log_rows} gates")];
    lines.extend(
        (1..).zip(chain).map(|(number, by)| format!("{number:>5} {} {:?}", by.hash, by.name)),
    );
    lines.extend(setup.map(|digest| format!("setup {digest}")));
    lines.extend((0..).zip(&ids).map(|(n, id)| format!("keys of 2^{n} rows name it {id}")));
    output.yes(
        json!({ "valid": true, "key_setups": ids, "gates": 1u64 << log_rows, "contributions": chain, "setup": setup }),
        format_args!("{}\n{last}", lines.join("\n")),
    )
}

/// A contribution can never be made again, so no file is overwritten.
fn unused(path: &Path) -> Result<&Path> {
    ensure!(!path.exists(), "{} exists: remove it or choose another name", path.display());
    Ok(path)
}

fn named(path: &Path) -> impl FnOnce() -> String {
    || path.display().to_string()
}

fn phase(what: &str, length: u64) -> Box<dyn Fn(u64) + Sync> {
    let bar = progress::bar(what, length);
    Box::new(move |steps| bar.inc(steps))
}
