//! A setup from a public ceremony of powers of tau.
//!
//! The checks here show that the points are powers of one secret. They cannot show that nobody
//! knows it: only recognising the secret as that of a public ceremony says that.

mod file;

use std::io::Read;
use std::path::Path;

use ark_ec::AffineRepr;
use rayon::prelude::*;
use shardproof_circuit::{Error, Result};
use shardproof_kernels::Bases;
use shardproof_prover::commitment::{Forgery, PowersSetup, PowersWriter};
use shardproof_verifier::encoding::{G1_BYTES, G2_BYTES};
use shardproof_verifier::{G2Affine, SetupId};

use crate::ProgressBars;
use file::{CONTRIBUTIONS, HEADER, Stream, TAU_G1, TAU_G2, malformed, wrong_length};

/// How many points a thread decodes at once.
const RUN: usize = 4096;

/// What a `.ptau` file says of itself.
#[derive(Clone, Debug)]
pub struct Ptau {
    /// BLAKE2b-512, in hexadecimal.
    pub hash: String,
    /// It serves up to `2^power` rows.
    pub power: u8,
    /// As the file lists them. `snarkjs powersoftau verify` checks them.
    pub contributions: u32,
}

/// Whose secrets an import accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// Only those of the ceremonies that [`SetupId::ceremony`] names.
    KnownCeremonies,
    /// Any: the caller has made sure by other means that nobody knows the secret.
    AnyCeremony,
}

/// Writes to `out` the setup for up to `2^log_rows` rows, unless the file fails a check.
/// `source_bytes` is for `progress` alone.
pub fn import_ptau(
    source: impl Read,
    source_bytes: u64,
    log_rows: u8,
    trust: Trust,
    out: &Path,
    progress: ProgressBars,
) -> Result<Ptau> {
    let folder = std::path::absolute(out)?.with_file_name("");
    let draft = tempfile::tempdir_in(folder)?;
    let path = draft.path().join("setup");
    // With two rows or more, the file's `τ` in G2 is checked against its `τ` in G1.
    let (ptau, setup) = copy(source, log_rows.max(1), &path, &progress("reading", source_bytes))?;
    check(&setup, ptau.contributions, &progress("checking the powers", 1 << log_rows))?;
    let id = SetupId::Powers(setup.squares()[0]);
    if trust == Trust::KnownCeremonies && id.ceremony().is_none() {
        return Err(malformed(format_args!(
            "its secret is that of no known public ceremony, and whoever knows it can forge \
             proofs: pass --unknown-ceremony if a ceremony that you trust published the BLAKE2b \
             hash {}",
            ptau.hash
        )));
    }
    std::fs::rename(path, out)?;
    Ok(ptau)
}

fn copy(
    source: impl Read,
    log_rows: u8,
    out: &Path,
    read: &dyn Fn(u64),
) -> Result<(Ptau, PowersSetup)> {
    let (mut stream, sections) = Stream::open(source, read)?;
    let (mut power, mut writer, mut squares, mut contributions) = (None, None, None, None);
    for _ in 0..sections {
        let (kind, length) = stream.section()?;
        let end = stream.position().checked_add(length).ok_or_else(wrong_length)?;
        let holds = |count: u64, size: usize| {
            (length == count * size as u64).then_some(()).ok_or_else(wrong_length)
        };
        match (kind, power) {
            (HEADER, None) => power = Some(large_enough(stream.power()?, log_rows)?),
            (TAU_G1, Some(power)) if writer.is_none() => {
                holds((2 << power) - 1, G1_BYTES)?;
                writer = Some(copy_g1(&mut stream, PowersWriter::create(out, log_rows)?)?);
            }
            (TAU_G2, Some(power)) if squares.is_none() => {
                holds(1 << power, G2_BYTES)?;
                squares = Some(read_g2(&mut stream, PowersSetup::squares_for(log_rows))?);
            }
            (CONTRIBUTIONS, _) if contributions.is_none() => contributions = Some(stream.u32()?),
            (HEADER | TAU_G1 | TAU_G2 | CONTRIBUTIONS, _) => {
                return Err(malformed(format_args!("section {kind} is repeated, or out of place")));
            }
            _ => {}
        }
        stream.skip_to(end)?;
    }
    let (Some(power), Some(writer), Some(squares), Some(contributions)) =
        (power, writer, squares, contributions)
    else {
        return Err(malformed("the file lacks its header, its powers or its contributions"));
    };
    Ok((Ptau { hash: stream.finish()?, power, contributions }, writer.finish(&squares, false)?))
}

fn large_enough(power: u8, log_rows: u8) -> Result<u8> {
    (power >= log_rows).then_some(power).ok_or_else(|| {
        malformed(format_args!(
            "the file is too small: it serves 2^{power} gates, so use one of power {log_rows} or more"
        ))
    })
}

fn copy_g1(stream: &mut Stream<impl Read>, mut writer: PowersWriter) -> Result<PowersWriter> {
    for wave in writer.waves() {
        let bytes = stream.bytes((wave.end - wave.start) * G1_BYTES as u64)?;
        let runs = bytes.par_chunks(RUN * G1_BYTES).map(|run| {
            let points: Option<Vec<_>> = run.chunks(G1_BYTES).map(file::g1).collect();
            Ok(Bases::new(&points.ok_or_else(|| damaged("a power in G1 is not on the curve"))?)
                .to_bytes())
        });
        writer.push(&runs.collect::<Result<Vec<_>>>()?.concat())?;
    }
    Ok(writer)
}

/// The powers `1, 2, 4, …`, after a look at power 0.
fn read_g2(stream: &mut Stream<impl Read>, count: usize) -> Result<Vec<G2Affine>> {
    let start = stream.position();
    let mut power = |exponent: u64| {
        stream.skip_to(start + exponent * G2_BYTES as u64)?;
        file::g2(&stream.bytes(G2_BYTES as u64)?)
            .ok_or_else(|| damaged("a power in G2 is not in the group"))
    };
    if power(0)? != G2Affine::generator() {
        return Err(damaged("the powers in G2 do not start at the generator"));
    }
    (0..count).map(|k| power(1 << k)).collect()
}

/// It reads the setup that was written, so what is checked is what will be used.
fn check(setup: &PowersSetup, contributions: u32, done: &(dyn Fn(u64) + Sync)) -> Result<()> {
    let tau = setup.squares()[0];
    if contributions == 0 || [tau, -tau].contains(&G2Affine::generator()) {
        return Err(malformed("nobody has contributed to this file, so anyone could forge proofs"));
    }
    setup.check(setup.log_rows(), done).map_err(|forgery| match forgery {
        Forgery::Unreadable(error) => error,
        flaw => damaged(&flaw.to_string()),
    })
}

fn damaged(what: &str) -> Error {
    malformed(format_args!("the file is damaged or forged: {what}"))
}
