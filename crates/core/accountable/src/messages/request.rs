//! A request holds everything that its answer depends on, so its digest stands for the question.

use alloc::{borrow::ToOwned, string::String, vec::Vec};
use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use shardproof_prover::{Input, Inputs, Place, Query, Scheme, Stack};
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

use crate::Id;
use crate::messages::fields::{read_field, write_field};

/// Names the version of the chunk function too. A judge of another version must not replay it.
const TAG: [u8; 21] = *b"shardproof/4/request\0";
/// Of a request whose key has several slots. For the others, the chunk function is that of version 4.
const STACKED_TAG: [u8; 21] = *b"shardproof/5/request\0";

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
}

impl Request {
    /// The request's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { job, scheme, place, inputs, query } = self;
        let mut out = if place.stack.is_some() { STACKED_TAG } else { TAG }.to_vec();
        job.write(&mut out);
        out.extend([*scheme as u8, place.log_rows, place.log_chunk]);
        out.extend(place.chunk.to_be_bytes());
        place.stack.iter().for_each(|stack| stack.write(&mut out));
        inputs.write(&mut out);
        out.extend(query.to_bytes());
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let from = &mut Reader::new(bytes);
        let is_stacked = match from.bytes()? {
            TAG => false,
            STACKED_TAG => true,
            _ => return Err(DecodeError::Header("version")),
        };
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
