//! A bundle of evidence as bytes, with its keys apart. An archive stores each key once.

use alloc::vec::Vec;
use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

use super::evidence::{BRIEF_TAG, TAG};
use crate::messages::fields::{read_field, write_field};
use crate::{Acquittal, Evidence, FalseLot, Lot, Request, Verdict};

/// Encoded [`Evidence`] or [`FalseLot`], whose keys can be taken out and put back.
pub struct Bundle {
    /// All that comes before the inputs.
    head: Vec<u8>,
    /// Each input, and its digest if it is a key.
    inputs: Vec<(Option<Digest>, Bytes)>,
}

impl Bundle {
    /// Reads the layout, and judges nothing.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let from = &mut Reader::new(bytes);
        let keys = keys(read_request(from)?, bytes.starts_with(&BRIEF_TAG))?;
        let _answer = read_field(from)?;
        let mut rest = from.rest();
        let (head, mut inputs) = (bytes[..bytes.len() - rest.len()].to_vec(), Vec::new());
        while !rest.is_empty() {
            let key = keys.get(inputs.len()).ok_or(DecodeError::Header("number of inputs"))?;
            let from = &mut Reader::new(rest);
            inputs.push((*key, Bytes::copy_from_slice(read_field(from)?)));
            rest = from.rest();
        }
        Ok(Self { head, inputs })
    }

    /// The place of each key in the bundle, with the digest that the request names.
    pub fn keys(&mut self) -> Vec<(Digest, &mut Bytes)> {
        self.inputs.iter_mut().filter_map(|(key, bytes)| Some(((*key)?, bytes))).collect()
    }

    /// With the keys as they are now.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = self.head.clone();
        self.inputs.iter().for_each(|(_, bytes)| write_field(&mut out, bytes));
        out
    }
}

/// Reads a bundle of either kind, and judges it.
pub fn try_bundle(bytes: &[u8]) -> Result<Result<Verdict, Acquittal>, DecodeError> {
    Ok(match Lot::is_tag_of(read_request(&mut Reader::new(bytes))?) {
        true => FalseLot::from_bytes(bytes)?.verify(),
        false => Evidence::from_bytes(bytes)?.verify(),
    })
}

fn read_request<'a>(from: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    if ![TAG, BRIEF_TAG].contains(&from.bytes()?) {
        return Err(DecodeError::Header("format or version"));
    }
    let _worker_and_signature = from.bytes::<{ 20 + 65 }>()?;
    read_field(from)
}

fn keys(request: &[u8], is_brief: bool) -> Result<Vec<Option<Digest>>, DecodeError> {
    if Lot::is_tag_of(request) {
        // After a vote come the slices that it is about.
        let shards = Lot::from_bytes(request)?.shards.into_iter().map(Some);
        return Ok(is_brief.then_some(None).into_iter().chain(shards).collect());
    }
    let request = Request::from_bytes(request)?;
    Ok(request.reads().map(|input| input.kind.is_key().then_some(input.digest)).collect())
}
