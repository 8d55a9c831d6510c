//! A solved witness: a vector with a value for each wire, as a count and 32 bytes a value, all big-endian.
//! A whole solution has three more vectors after that one.

use std::{fs::File, path::Path};

use ark_bn254::Fr;
use ark_ff::{BigInt, Field, PrimeField};
use shardproof_circuit::{Error, Result, Witness, ensure};

enum Kind<'a> {
    Solved(&'a [[u8; 32]]),
    /// What `frontend.NewWitness` gives: two counts, and a vector of the inputs alone.
    Unsolved,
    /// It starts as a solved one does, with the constant.
    CutOff,
}

fn vector<'a>(unread: &mut &'a [u8]) -> Option<&'a [[u8; 32]]> {
    let count = u32::from_be_bytes(*unread.split_off(..4)?.first_chunk()?);
    Some(unread.split_off(..32 * count as usize)?.as_chunks().0)
}

fn value(word: &[u8; 32]) -> Option<Fr> {
    let limbs = word.as_chunks().0;
    Fr::from_bigint(BigInt(std::array::from_fn(|at| u64::from_be_bytes(limbs[3 - at]))))
}

fn kind(file: &[u8]) -> Option<Kind<'_>> {
    let is_vectors =
        |mut rest, count| (0..count).all(|_| vector(&mut rest).is_some()) && rest.is_empty();
    if value(file.get(4..)?.first_chunk()?) == Some(Fr::ONE) {
        let is_whole = is_vectors(file, 1) || is_vectors(file, 4);
        return Some(
            vector(&mut &file[..]).filter(|_| is_whole).map_or(Kind::CutOff, Kind::Solved),
        );
    }
    let count = |at: usize| u64::from(u32::from_be_bytes(file.as_chunks().0[at]));
    (is_vectors(&file[8..], 1) && count(0) + count(1) == count(2)).then_some(Kind::Unsolved)
}

/// Whether this is a witness of gnark's, solved or not.
pub fn is_witness(path: &Path) -> bool {
    let file = File::open(path).and_then(|file| shardproof_kernels::map_file(&file));
    file.is_ok_and(|file| kind(file.as_ref()).is_some())
}

/// The constant included.
pub fn values(file: &[u8]) -> Result<Vec<Fr>> {
    let kind =
        kind(file).ok_or_else(|| Error::wrong_kind("not a solved witness of gnark", file))?;
    ensure!(
        !matches!(kind, Kind::Unsolved),
        "it has only a circuit's inputs: call gnark's `Solve`, and write the solution's `W`"
    );
    let Kind::Solved(words) = kind else {
        return Err(Error::Malformed(
            "the witness is cut off, or has bytes after its values".into(),
        ));
    };
    let value = |(word, wire)| value(word).ok_or_else(|| Witness::unreduced(wire));
    words.iter().zip(0..).map(value).collect()
}

/// From the content of a solved witness's file, for a system that has no challenge.
pub fn witness(file: &[u8]) -> Result<Witness> {
    values(file).map(|values| Witness::from_values(&values[1..]))
}
