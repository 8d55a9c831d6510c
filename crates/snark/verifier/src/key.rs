//! What a verifier knows of a circuit.

use sha3::{Digest, Keccak256};

use crate::encoding::{Reader, Word, integer_word, write_g1};
use crate::opening::OpeningKey;
use crate::{DecodeError, G1Affine, Layout, MAX_LOG_ENTRIES, MAX_STACKED_WITNESSES, Relation};

/// A circuit has at most 2^32 rows.
pub const MAX_LOG_ROWS: u8 = 32;

const MAGIC: Word = *b"shardproof verifying key v2\0\0\0\0\0";
/// Of a key with several slots, whose header has two more words.
const STACKED_MAGIC: Word = *b"shardproof verifying key v3\0\0\0\0\0";

/// A circuit's shape and relation, the commitments to its fixed columns, and the setup's points in G2.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    /// The circuit is padded to `2^log_rows` rows.
    pub log_rows: u8,
    /// A proof may have up to `2^log_slots` copies of those rows. Under PST there is one.
    pub log_slots: u8,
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
    /// The bytes before its relation.
    pub(crate) fn header(&self) -> Vec<u8> {
        let public_inputs = self.public_inputs.try_into().unwrap_or(u64::MAX);
        let header = [self.log_rows.into(), public_inputs, self.insecure.into()];
        let mut out = if self.log_slots == 0 { MAGIC } else { STACKED_MAGIC }.to_vec();
        out.extend(header.into_iter().flat_map(integer_word));
        if self.log_slots > 0 {
            // The second word is kept for inputs that one witness passes to the next within a proof.
            out.extend([self.log_slots.into(), 0].into_iter().flat_map(integer_word));
        }
        out
    }

    /// The key's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = self.header();
        out.extend(self.relation.to_bytes());
        self.fixed.iter().for_each(|point| write_g1(&mut out, point));
        self.opening.write(&mut out);
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let is_stacked = match reader.bytes() {
            Ok(MAGIC) => false,
            Ok(STACKED_MAGIC) => true,
            _ => return Err(DecodeError::NotAKey),
        };
        let log_rows = reader.integer("number of rows", MAX_LOG_ROWS)?;
        let public_inputs = reader.integer("number of public inputs", 0xffff_ffff)?;
        let insecure = reader.integer("insecure flag", 1u8)? == 1;
        let mut log_slots = 0;
        if is_stacked {
            log_slots =
                reader.integer("number of slots", MAX_LOG_ENTRIES.saturating_sub(log_rows))?;
            reader.integer("number of linked inputs", 0u8)?;
        }
        let (relation, rest) = Relation::from_prefix(reader.rest())?;
        let mut reader = Reader::new(rest);
        let fixed = reader.list(relation.alone().key().len(), Reader::g1)?;
        let opening = OpeningKey::read(&mut reader, log_rows)?;
        reader.finish()?;
        if is_stacked && (log_slots == 0 || matches!(opening, OpeningKey::Pst(_))) {
            return Err(DecodeError::Header("number of slots"));
        }
        Ok(Self { log_rows, log_slots, public_inputs, insecure, relation, fixed, opening })
    }

    /// `n + c`: its commitments are to columns of so many variables, and take a setup of that size.
    pub fn log_entries(&self) -> u8 {
        self.log_rows.saturating_add(self.log_slots)
    }

    /// The columns of a proof with so many witnesses side by side, if there can be one.
    pub fn layout(&self, width: usize) -> Option<Layout> {
        self.relation.layout(width)
    }

    /// The most witnesses that one proof can have: 64 a slot unless the relation is very large, and
    /// 4,096 in all.
    pub fn max_witnesses(&self) -> usize {
        let places = self.relation.layouts().count().unbounded_shl(self.log_slots.into());
        places.min(MAX_STACKED_WITNESSES.into())
    }

    /// Keccak-256 of the encoding: the key as the transcript absorbs it.
    pub fn digest(&self) -> Word {
        Keccak256::digest(self.to_bytes()).into()
    }
}
