//! The chain of contributions, each with a proof that its author knew their factors.
//!
//! A record takes each `T_j = τ_j·H` in G2 to `T'_j = s_j·T_j`, and proves knowledge of every `s_j`
//! as Schnorr does: `R_j = k_j·T_j`, one challenge `c`, and `z_j = k_j + c·s_j`. Without that
//! proof, the last participant could ignore the others and publish secrets of their own choosing.
//! The challenge covers the whole chain so far, the name and the new table.

use ark_bn254::G2Projective;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::PrimeField;
use rand::Rng;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_verifier::encoding::{DecodeError, Reader, write_g2, write_scalar};
use shardproof_verifier::{Fr, G2Affine};

use crate::Flaw;

pub const NAME_RULE: &str = "a name has 1 to 64 bytes, and no control characters";

pub fn is_name(name: &str) -> bool {
    (1..=64).contains(&name.len()) && !name.contains(char::is_control)
}

/// A contribution as it is stored. Points stay bytes, so that a bad one has an author.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub name: String,
    /// The digest of the table that this contribution made.
    pub table: Digest,
    /// Each `T'_j`.
    pub tau: Vec<u8>,
    /// `c`, then each `z_j`.
    pub proof: Vec<u8>,
}

/// The state after some checked records.
#[derive(Clone, Debug)]
pub struct Head {
    /// Stands for the ceremony's size and every record so far.
    pub hash: Digest,
    pub tau: Vec<G2Affine>,
}

impl Head {
    /// Every secret starts as 1.
    pub fn start(log_rows: u8) -> Self {
        let hash = Digest(blake3::derive_key("shardproof ceremony start v1", &[log_rows]));
        Self { hash, tau: vec![G2Affine::generator(); log_rows.into()] }
    }

    /// The record of multiplying the secrets by `factors`, which made `table`.
    pub fn record(&self, name: &str, table: Digest, factors: &[Fr], nonces: &[Fr]) -> Record {
        let times = |scalars: &[Fr]| encode(self.tau.iter().zip(scalars).map(|(t, s)| *t * s));
        let mut record =
            Record { name: name.into(), table, tau: times(factors), proof: Vec::new() };
        let challenge = self.challenge(&record, &times(nonces));
        write_scalar(&mut record.proof, &challenge);
        for (factor, nonce) in factors.iter().zip(nonces) {
            write_scalar(&mut record.proof, &(challenge * factor + nonce));
        }
        record
    }

    /// The state after `record`, if it is a true contribution to this very chain.
    pub fn follow(&self, record: &Record) -> Result<Self, Flaw> {
        let tau = decode(&record.tau, self.tau.len(), Reader::g2)?;
        let proof = decode(&record.proof, 1 + self.tau.len(), Reader::scalar)?;
        if !is_name(&record.name) {
            return Err(Flaw::Record);
        }
        // Zero is the one factor that erases the others' work, and it has a valid proof.
        if tau.iter().any(AffineRepr::is_zero) {
            return Err(Flaw::ZeroSecret);
        }
        let (challenge, responses) = (proof[0], &proof[1..]);
        let steps = self.tau.iter().zip(&tau).zip(responses);
        let commitments = encode(steps.map(|((old, new), z)| *old * z - *new * challenge));
        if self.challenge(record, &commitments) != challenge {
            return Err(Flaw::Knowledge);
        }
        Ok(Self { hash: self.hash_with(record), tau })
    }

    /// The name of the chain that ends with `record`, be it valid or not.
    pub fn hash_with(&self, record: &Record) -> Digest {
        self.absorb("shardproof ceremony record v1", record, &record.proof).finalize().into()
    }

    fn challenge(&self, record: &Record, commitments: &[u8]) -> Fr {
        squeeze(
            &mut self.absorb("shardproof ceremony proof v1", record, commitments).finalize_xof(),
        )
    }

    fn absorb(&self, context: &str, record: &Record, last: &[u8]) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        for part in [&self.hash.0[..], record.name.as_bytes(), &record.table.0, &record.tau, last] {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher
    }
}

/// Uniform scalars from the operating system's randomness, mixed with the participant's own.
pub fn draw_secrets(count: usize, entropy: &[u8]) -> Vec<Fr> {
    let mut seed = [0; 32];
    rand::rng().fill_bytes(&mut seed);
    let mut stream = blake3::Hasher::new_keyed(&seed).update(entropy).finalize_xof();
    (0..count).map(|_| squeeze(&mut stream)).collect()
}

fn squeeze(stream: &mut blake3::OutputReader) -> Fr {
    let mut wide = [0; 64];
    stream.fill(&mut wide);
    Fr::from_le_bytes_mod_order(&wide)
}

fn encode(points: impl Iterator<Item = G2Projective>) -> Vec<u8> {
    let mut bytes = Vec::new();
    points.for_each(|point| write_g2(&mut bytes, &point.into_affine()));
    bytes
}

fn decode<'a, T>(
    bytes: &'a [u8],
    count: usize,
    read: impl Fn(&mut Reader<'a>) -> Result<T, DecodeError>,
) -> Result<Vec<T>, Flaw> {
    let mut reader = Reader::new(bytes);
    let values = reader.list(count, read).map_err(|_| Flaw::Record)?;
    reader.finish().map(|()| values).map_err(|_| Flaw::Record)
}
