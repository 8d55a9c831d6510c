//! One suite that every verifier must pass: proofs to accept, and tampered, malformed and forged
//! ones to reject. This crate's tests put the Rust, Solidity and Python verifiers through it.

pub mod circuits;
pub mod forged;
pub mod opening;
pub mod reference;
pub mod tampered;
pub mod vectors;

use shardproof_verifier::encoding::{Reader, Word, scalar_word};
use shardproof_verifier::{DecodeError, Fr, Proof, VerifyingKey};

/// What a verifier is given. The proof and the inputs are bytes, so that they can be malformed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Case {
    pub name: String,
    pub key: VerifyingKey,
    pub public: Vec<Word>,
    pub proof: Vec<u8>,
}

impl Case {
    pub fn new(name: &str, key: &VerifyingKey, public: &[Fr], proof: &Proof) -> Self {
        let public = public.iter().map(scalar_word).collect();
        Self { name: name.to_owned(), key: key.clone(), public, proof: proof.to_bytes() }
    }

    pub fn decode(&self) -> Result<(Vec<Fr>, Proof), DecodeError> {
        let public =
            Reader::new(self.public.as_flattened()).list(self.public.len(), Reader::scalar);
        Ok((public?, Proof::from_bytes(&self.key, &self.proof)?))
    }
}
