//! Evidence that a worker signed slices which are no witness of a lot's statement. Judging it runs
//! no calculator.

use alloc::vec::Vec;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_prover::Examiner;
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

use super::evidence::TAG;
use crate::messages::fields::{read_field, write_field};
use crate::{Acquittal, Address, Lot, Mistrial, Reply, Signature, Verdict, WrongInput};

/// An accusation, laid out like [`Evidence`](crate::Evidence).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FalseLot {
    /// What was asked.
    pub lot: Lot,
    /// Who is accused.
    pub worker: Address,
    /// All that it answered.
    pub answer: Bytes,
    /// The worker's, over the [claim](Lot::claim) and the answer.
    pub signature: Signature,
    /// The bytes of each shard that the lot names.
    pub shards: Vec<Bytes>,
}

impl FalseLot {
    /// Accuses whoever signed this reply.
    pub fn new(lot: Lot, reply: &Reply, shards: Vec<Bytes>) -> Self {
        let (worker, answer, signature) =
            (reply.worker(), reply.answer().clone(), reply.signature());
        Self { lot, worker, answer, signature, shards }
    }

    /// The bundle's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = [&TAG[..], &self.worker.0, &self.signature.0].concat();
        write_field(&mut out, &self.lot.to_bytes());
        [&self.answer].into_iter().chain(&self.shards).for_each(|it| write_field(&mut out, it));
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let rest = bytes.strip_prefix(&TAG).ok_or(DecodeError::Header("format or version"))?;
        let mut from = Reader::new(rest);
        let (worker, signature) = (Address(from.bytes()?), Signature(from.bytes()?));
        let lot = Lot::from_bytes(read_field(&mut from)?)?;
        let mut field = || read_field(&mut from).map(Bytes::copy_from_slice);
        let answer = field()?;
        let shards = lot.shards.iter().map(|_| field()).collect::<Result<_, _>>()?;
        from.finish()?;
        Ok(Self { lot, worker, answer, signature, shards })
    }

    /// Checks the signature and the shards, and examines the answer.
    pub fn verify(&self) -> Result<Verdict, Acquittal> {
        let Self { lot, worker, answer, signature, shards } = self;
        let claim = Lot::claim(lot.digest(), Digest::of(answer));
        Reply::check(*worker, claim, answer.clone(), *signature).ok_or(Mistrial::Unsigned)?;
        for (number, &named) in lot.shards.iter().enumerate() {
            let is_held = shards.get(number).is_some_and(|bytes| Digest::of(bytes) == named);
            is_held.then_some(()).ok_or(Mistrial::WrongInput(WrongInput(named)))?;
        }
        let examiner = Examiner::new(&shards[..lot.shards.len()]).ok_or(Mistrial::NoCircuit)?;
        match lot.examine(&examiner, answer) {
            Some(_) => Err(Acquittal::Truthful),
            None => Ok(Verdict::of_lot(self)),
        }
    }
}
