//! Evidence of a false reply to a lot's [claim](Lot::claim). Judging it runs no calculator.
//!
//! A claim has one true reply: the digest of its answer if that is a witness of the lot's statement,
//! and zero otherwise. So this convicts a worker who signed false slices, and a judge who voted
//! against true ones.

use alloc::vec::Vec;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::Examiner;
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

use super::evidence::{BRIEF_TAG, TAG};
use crate::messages::fields::{read_field, write_field};
use crate::{
    Acquittal, Address, Lot, ReplayError, Reply, Said, Signature, Testimony, Verdict, WrongInput,
};

/// An accusation, laid out like [`Evidence`](crate::Evidence).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FalseLot {
    /// What was asked.
    pub lot: Lot,
    /// Who is accused.
    pub worker: Address,
    /// The slices that the claim names.
    pub answer: Bytes,
    /// What a market's judge signed in place of their digest.
    pub vote: Option<Digest>,
    /// That of the accused, over the claim and its reply.
    pub signature: Signature,
    /// The bytes of each shard that the lot names.
    pub shards: Vec<Bytes>,
}

impl FalseLot {
    /// Accuses whoever signed this reply.
    pub fn new(lot: Lot, reply: &Reply, shards: Vec<Bytes>) -> Self {
        let (worker, answer, signature) =
            (reply.worker(), reply.answer().clone(), reply.signature());
        Self { lot, worker, answer, vote: None, signature, shards }
    }

    /// The bundle's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let tag = if self.vote.is_some() { BRIEF_TAG } else { TAG };
        let mut out = [&tag[..], &self.worker.0, &self.signature.0].concat();
        write_field(&mut out, &self.lot.to_bytes());
        self.vote.iter().for_each(|vote| write_field(&mut out, &vote.0));
        [&self.answer].into_iter().chain(&self.shards).for_each(|it| write_field(&mut out, it));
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
        let lot = Lot::from_bytes(read_field(&mut from)?)?;
        let mut field = || read_field(&mut from).map(Bytes::copy_from_slice);
        let digest = |it: Bytes| it[..].try_into().or(Err(DecodeError::Header("digest")));
        let vote = (tag == BRIEF_TAG).then(|| digest(field()?)).transpose()?.map(Digest);
        let answer = field()?;
        let shards = lot.shards.iter().map(|_| field()).collect::<Result<_, _>>()?;
        from.finish()?;
        Ok(Self { lot, worker, answer, vote, signature, shards })
    }

    /// Checks the signature and the shards, and examines the answer.
    pub fn verify(&self) -> Result<Verdict, Acquittal> {
        let &Self { ref lot, worker, ref answer, vote, signature, ref shards } = self;
        let claimed = Digest::of(answer);
        let (request, said) = (Lot::claim(lot.digest(), claimed), vote.unwrap_or(claimed));
        let reply = Testimony { worker, request, answer: Said::Digest(said), signature };
        reply.is_signed().then_some(()).ok_or(ReplayError::Unsigned)?;
        for (number, &named) in lot.shards.iter().enumerate() {
            let is_held = shards.get(number).is_some_and(|bytes| Digest::of(bytes) == named);
            is_held.then_some(()).ok_or(ReplayError::WrongInput(WrongInput(named)))?;
        }
        let examiner = Examiner::new(&shards[..lot.shards.len()]).ok_or(ReplayError::NoCircuit)?;
        let truth = if lot.is_true(&examiner, answer) { claimed } else { Digest([0; 32]) };
        match said == truth {
            true => Err(Acquittal::Truthful),
            false => Ok(Verdict::of_lot(lot, reply, truth)),
        }
    }
}
