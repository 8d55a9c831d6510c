//! A bundle with all that it takes to convict a worker, offline. `docs/evidence.md` has the format.

use alloc::vec::Vec;
use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::Answer;
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

use crate::messages::fields::{read_field, write_field};
use crate::{Address, Judge, ReplayError, Request, Said, Signature, Testimony, Verdict};

pub(crate) const TAG: [u8; 22] = *b"shardproof/2/evidence\0";
/// Of a bundle that has the answer's digest in place of the answer.
pub(crate) const BRIEF_TAG: [u8; 22] = *b"shardproof/3/evidence\0";

/// An accusation. Anybody can write one, and it means nothing until [`Evidence::verify`] says so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// What was asked.
    pub request: Request,
    /// Who is accused.
    pub worker: Address,
    /// What it answered.
    pub answer: Said,
    /// The worker's, over the request and the answer.
    pub signature: Signature,
    /// The bytes of each input that the request [reads](Request::reads).
    pub inputs: Vec<Bytes>,
}

/// Why an accusation fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Acquittal {
    /// The bundle does not show what the worker signed.
    #[error(transparent)]
    ReplayError(#[from] ReplayError),
    /// The replay agrees with the worker.
    #[error("the worker signed the true answer")]
    Truthful,
}

impl Evidence {
    /// The bundle's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (tag, answer) = match &self.answer {
            Said::Whole(answer) => (TAG, &answer[..]),
            Said::Digest(digest) => (BRIEF_TAG, &digest.0[..]),
        };
        let mut out = [&tag[..], &self.worker.0, &self.signature.0].concat();
        write_field(&mut out, &self.request.to_bytes());
        write_field(&mut out, answer);
        self.inputs.iter().for_each(|input| write_field(&mut out, input));
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut from = Reader::new(bytes);
        let tag = from.bytes()?;
        if tag != TAG && tag != BRIEF_TAG {
            return Err(DecodeError::Header("format or version"));
        }
        let (worker, signature) = (Address(from.bytes()?), Signature(from.bytes()?));
        let request = Request::from_bytes(read_field(&mut from)?)?;
        let mut field = || read_field(&mut from).map(Bytes::copy_from_slice);
        let answer = match field()? {
            whole if tag == TAG => Said::Whole(whole),
            digest => {
                let digest = digest[..].try_into().or(Err(DecodeError::Header("digest")))?;
                Said::Digest(Digest(digest))
            }
        };
        let inputs = request.reads().map(|_| field()).collect::<Result<_, _>>()?;
        from.finish()?;
        Ok(Self { request, worker, answer, signature, inputs })
    }

    /// Checks the signature and the inputs, replays the request and compares.
    pub fn verify(&self) -> Result<Verdict, Acquittal> {
        let Self { request, worker, answer, signature, inputs } = self.clone();
        let reply = Testimony { worker, request: request.digest(), answer, signature };
        if !reply.is_signed() {
            return Err(ReplayError::Unsigned.into());
        }
        let held = request.reads().map(|input| input.digest).zip(inputs);
        let mut judge = Judge::new(&request, held).map_err(ReplayError::from)?;
        let (verdict, _) = judge.convict(&request, reply)?.ok_or(Acquittal::Truthful)?;
        // Builds from before tags 6 and 7 gave the answers of those under tags 4 and 5.
        if !request.is_extended && matches!(judge.truth(&request)?, Answer::Refusal(_)) {
            let theirs = judge.truth(&Request { is_extended: true, ..request })?;
            if Digest::of(&theirs.to_bytes()) == verdict.lie() {
                return Err(Acquittal::Truthful);
            }
        }
        Ok(verdict)
    }
}
