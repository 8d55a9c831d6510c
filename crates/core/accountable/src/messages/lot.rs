//! A lot asked a worker for the slices of a few of a batch's witnesses. None is given out any more,
//! but stored evidence and receipts name them.
//!
//! Unlike a [`Request`](crate::Request), it may have several true answers and need have none. Any
//! witness of the statement is true, so no verdict depends on what a tenant's calculator does.

use alloc::vec::Vec;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::Examiner;
use shardproof_verifier::encoding::{Reader, write_scalar};
use shardproof_verifier::{DecodeError, Fr};

use crate::JobName;
use crate::messages::fields::{read_field, write_field};

/// Names the version of [`Examiner`] too.
const TAG: [u8; 17] = *b"shardproof/1/lot\0";
const CLAIM_TAG: &[u8] = b"shardproof/1/slices\0";

/// Consecutive witnesses of one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lot {
    /// Its run is the upload that the slices are for.
    pub job: JobName,
    /// The number of its first witness in the batch.
    pub first: u16,
    /// With none, it only has a worker compile the calculator.
    pub witnesses: u8,
    /// Of the .wasm file.
    pub calculator: Digest,
    /// Of the JSON array of inputs. A judge reads neither this nor the calculator.
    pub inputs: Digest,
    /// All of the circuit's, in order.
    pub shards: Vec<Digest>,
    /// The public inputs of each witness, one after another.
    pub public: Vec<Fr>,
}

impl Lot {
    /// What verdicts and receipts call this work.
    pub const STEP: &str = "calculate";

    /// Whether an encoded request is of this kind.
    pub fn is_tag_of(bytes: &[u8]) -> bool {
        bytes.starts_with(&TAG)
    }

    /// The lot's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = TAG.to_vec();
        self.job.write(&mut out);
        out.extend(self.first.to_be_bytes());
        out.push(self.witnesses);
        out.extend([self.calculator.0, self.inputs.0].as_flattened());
        write_field(&mut out, &Vec::from_iter(self.shards.iter().flat_map(|shard| shard.0)));
        self.public.iter().for_each(|value| write_scalar(&mut out, value));
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let from =
            &mut Reader::new(bytes.strip_prefix(&TAG).ok_or(DecodeError::Header("version"))?);
        let (job, first, [witnesses]) =
            (JobName::read(from)?, u16::from_be_bytes(from.bytes()?), from.bytes()?);
        let (calculator, inputs) = (Digest(from.bytes()?), Digest(from.bytes()?));
        let (shards, []) = read_field(from)?.as_chunks() else {
            return Err(DecodeError::Header("list of shards"));
        };
        let shards = shards.iter().copied().map(Digest).collect();
        let public = from.list(from.rest().len().div_ceil(32), Reader::scalar)?;
        match public.len().is_multiple_of(witnesses.into()) {
            true => Ok(Self { job, first, witnesses, calculator, inputs, shards, public }),
            false => Err(DecodeError::Header("number of public inputs")),
        }
    }

    /// Its name.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_bytes())
    }

    /// What a reply signs in place of a request's digest: that this answer is true of this lot. So two
    /// true answers never look like two answers to one request, of which a market would slash one.
    pub fn claim(lot: Digest, answer: Digest) -> Digest {
        Digest::of(&[CLAIM_TAG, &lot.0, &answer.0].concat())
    }

    /// The answer that has these slices, by witness and then by chunk.
    pub fn answer(slices: &[Vec<u8>]) -> Bytes {
        let mut out = Vec::new();
        slices.iter().for_each(|slice| write_field(&mut out, slice));
        out.into()
    }

    /// Whether the answer has the slices of witnesses of its statement.
    pub fn is_true(&self, examiner: &Examiner, answer: &[u8]) -> bool {
        let (mut from, chunks) = (Reader::new(answer), examiner.chunks());
        let count = usize::from(self.witnesses);
        let Ok(slices) = from.list(count * chunks, read_field) else { return false };
        let each = self.public.len().checked_div(count).unwrap_or(0);
        let witness = |at| (&self.public[at * each..][..each], &slices[at * chunks..][..chunks]);
        from.finish().is_ok() && examiner.accepts(&Vec::from_iter((0..count).map(witness)))
    }
}
