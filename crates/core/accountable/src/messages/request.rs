//! A request holds everything that its answer depends on, so its digest stands for the question.

use alloc::{borrow::ToOwned, string::String, vec::Vec};
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_prover::{Input, Inputs, Place, Query, Scheme, Stack};
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

use crate::Id;
use crate::messages::fields::{read_field, write_field};

/// Each tag, with whether its request is stacked and whether it is extended. A tag names one chunk
/// function for good: any other answer to any input, even to one that was refused, takes a new tag.
const TAGS: [([u8; 21], (bool, bool)); 4] = [
    (*b"shardproof/4/request\0", (false, false)),
    (*b"shardproof/5/request\0", (true, false)),
    (*b"shardproof/6/request\0", (false, true)),
    (*b"shardproof/7/request\0", (true, true)),
];

/// One run of one of a tenant's batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobName {
    /// Whose batch it is.
    pub tenant: String,
    /// Its number among the tenant's batches.
    pub batch: u64,
    /// A batch that is retried gets a new one.
    pub run: Id,
}

impl JobName {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        write_field(out, self.tenant.as_bytes());
        out.extend(self.batch.to_be_bytes());
        out.extend(self.run.0);
    }

    pub(crate) fn read(from: &mut Reader) -> Result<Self, DecodeError> {
        let tenant = str::from_utf8(read_field(from)?).or(Err(DecodeError::Header("tenant")))?;
        let (batch, run) = (u64::from_be_bytes(from.bytes()?), Id(from.bytes()?));
        Ok(Self { tenant: tenant.to_owned(), batch, run })
    }
}

/// One step for one chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The run that asks.
    pub job: JobName,
    /// The commitment scheme.
    pub scheme: Scheme,
    /// The chunk, and the size of the circuit.
    pub place: Place,
    /// All of the chunk's inputs, whichever this step reads.
    pub inputs: Inputs,
    /// The step, with every challenge that it depends on.
    pub query: Query,
    /// Without this, an [extended](shardproof_prover::Shard::is_extended) shard is malformed.
    pub is_extended: bool,
}

impl Request {
    /// The request's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_bytes_with(&self.query.to_bytes())
    }

    /// The same, given the query's encoding, which all requests of a barrier share.
    pub(crate) fn to_bytes_with(&self, query: &[u8]) -> Vec<u8> {
        let Self { job, scheme, place, inputs, query: _, is_extended } = self;
        let tag = TAGS.iter().find(|(_, kind)| *kind == (place.stack.is_some(), *is_extended));
        let mut out = Vec::with_capacity(80 + job.tenant.len() + 33 * inputs.len() + query.len());
        out.extend(tag.expect("each kind has a tag").0);
        job.write(&mut out);
        out.extend([*scheme as u8, place.log_rows, place.log_chunk]);
        out.extend(place.chunk.to_be_bytes());
        place.stack.iter().for_each(|stack| stack.write(&mut out));
        inputs.write(&mut out);
        out.extend(query);
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let from = &mut Reader::new(bytes);
        let tag: [u8; 21] = from.bytes()?;
        let known = TAGS.into_iter().find(|(known, _)| *known == tag);
        let (_, (is_stacked, is_extended)) = known.ok_or(DecodeError::Header("version"))?;
        let job = JobName::read(from)?;
        let [scheme, log_rows, log_chunk] = from.bytes()?;
        let chunk = u32::from_be_bytes(from.bytes()?);
        let stack = is_stacked.then(|| Stack::read(from)).transpose()?;
        Ok(Self {
            job,
            scheme: Scheme::from_byte(scheme)?,
            place: Place { log_rows, log_chunk, chunk, stack },
            inputs: Inputs::read(from)?,
            query: Query::from_bytes(from.rest()).or(Err(DecodeError::Header("query")))?,
            is_extended,
        })
    }

    /// The inputs that its step reads, in order. Orders and evidence carry these and no others.
    pub fn reads(&self) -> impl Iterator<Item = Input> {
        self.inputs.among(self.query.reads())
    }

    /// What a reply signs in place of the request.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_bytes())
    }
}
