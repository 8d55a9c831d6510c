//! One suite that every verifier must pass: proofs to accept, and tampered, malformed and forged
//! ones to reject. This crate's tests put the Rust, Solidity and Python verifiers through it.

pub mod circuits;
pub mod forged;
pub mod opening;
pub mod reference;
pub mod simulated;
pub mod tampered;
pub mod vectors;

use shardproof_verifier::encoding::{Reader, Word, scalar_word};
use shardproof_verifier::{DecodeError, Fr, Layout, Proof, Stacking, VerifyingKey};

/// What a verifier is given. The proof and the inputs are bytes, so that they can be malformed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Case {
    /// For messages, and for the folder of a vector.
    pub name: String,
    /// Of the circuit.
    pub key: VerifyingKey,
    /// The witnesses' inputs, one after another.
    pub public: Vec<Word>,
    /// Encoded.
    pub proof: Vec<u8>,
}

impl Case {
    /// Encodes the inputs and the proof.
    pub fn new(name: &str, key: &VerifyingKey, public: &[Fr], proof: &Proof) -> Self {
        let public = public.iter().map(scalar_word).collect();
        Self { name: name.to_owned(), key: key.clone(), public, proof: proof.to_bytes() }
    }

    /// The one that the proof's header or its length gives, if the key allows it.
    pub fn stacking(&self) -> Option<Stacking> {
        let mut blank = self.proof.clone();
        blank.get_mut(self.header_bytes()..)?.fill(0);
        Some(Proof::from_bytes(&self.key, &blank).ok()?.shape(&self.key)?.0)
    }

    /// The columns that go with that stacking.
    pub fn layout(&self) -> Option<Layout> {
        self.key.layout(self.stacking()?.width.into())
    }

    /// The length of the header of a proof for its key.
    pub fn header_bytes(&self) -> usize {
        if self.key.log_slots == 0 { 0 } else { 96 }
    }

    /// The inputs as a file has them: with several witnesses, an array for each.
    pub fn public_json(&self, decimal: impl Fn(&Word) -> String) -> serde_json::Value {
        let inputs: Vec<_> = self.public.iter().map(decimal).collect();
        match self.stacking().map_or(1, |stacking| stacking.witnesses) {
            1 => inputs.into(),
            _ => inputs.chunks(self.key.public_inputs).collect(),
        }
    }

    /// As the Rust verifier reads them.
    pub fn decode(&self) -> Result<(Vec<Fr>, Proof), DecodeError> {
        let public =
            Reader::new(self.public.as_flattened()).list(self.public.len(), Reader::scalar);
        Ok((public?, Proof::from_bytes(&self.key, &self.proof)?))
    }
}
