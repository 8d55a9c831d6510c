//! What a verifier knows of a circuit.

use sha3::{Digest, Keccak256};

use crate::encoding::{Reader, Word, integer_word, write_g1};
use crate::opening::OpeningKey;
use crate::{DecodeError, G1Affine, Layout, Relation};

/// A circuit has at most 2^32 rows.
pub const MAX_LOG_ROWS: u8 = 32;

const MAGIC: Word = *b"shardproof verifying key v2\0\0\0\0\0";

/// A circuit's shape and relation, the commitments to its fixed columns, and the setup's points in G2.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    /// The circuit is padded to `2^log_rows` rows.
    pub log_rows: u8,
    /// How many public inputs each witness has.
    pub public_inputs: usize,
    /// The setup came from a seed, so whoever knows the seed can forge proofs.
    pub insecure: bool,
    /// What each row must satisfy.
    pub relation: Relation,
    /// Commitments to the [key's columns](Layout::key).
    pub fixed: Vec<G1Affine>,
    /// The commitment scheme, and its points.
    pub opening: OpeningKey,
}

impl VerifyingKey {
    /// The key's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let public_inputs = self.public_inputs.try_into().unwrap_or(u64::MAX);
        let header = [self.log_rows.into(), public_inputs, self.insecure.into()];
        let mut out = MAGIC.to_vec();
        out.extend(header.into_iter().flat_map(integer_word));
        out.extend(self.relation.to_bytes());
        self.fixed.iter().for_each(|point| write_g1(&mut out, point));
        self.opening.write(&mut out);
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        if reader.bytes() != Ok(MAGIC) {
            return Err(DecodeError::NotAKey);
        }
        let log_rows = reader.integer("number of rows", MAX_LOG_ROWS)?;
        let public_inputs = reader.integer("number of public inputs", 0xffff_ffff)?;
        let insecure = reader.integer("insecure flag", 1u8)? == 1;
        let (relation, rest) = Relation::from_prefix(reader.rest())?;
        let mut reader = Reader::new(rest);
        let fixed = reader.list(relation.alone().key().len(), Reader::g1)?;
        let opening = OpeningKey::read(&mut reader, log_rows)?;
        reader.finish()?;
        Ok(Self { log_rows, public_inputs, insecure, relation, fixed, opening })
    }

    /// The columns of a proof about so many witnesses, if there can be one.
    pub fn layout(&self, witnesses: usize) -> Option<Layout> {
        self.relation.layout(witnesses)
    }

    /// The most witnesses that one proof can have: 64, unless the relation is very large.
    pub fn max_witnesses(&self) -> usize {
        self.relation.layouts().count()
    }

    /// Keccak-256 of the encoding: the key as the transcript absorbs it.
    pub fn digest(&self) -> Word {
        Keccak256::digest(self.to_bytes()).into()
    }
}
