//! What a witness's values say without its circuit's gates.

use shardproof_circuit::{Error, Witness};
use shardproof_digest::Digest;
use shardproof_protocol::api::Flaw;
use shardproof_prover::{CutKey, SliceError};
use shardproof_verifier::Fr;

use crate::{blocking, flaw};

/// The statement in a witness, of which only the start is needed, as an upload is opened with it.
pub fn public_inputs(key: &CutKey, witness: &Witness) -> Result<Vec<String>, Error> {
    witness.check_len(key.witness_len)?;
    witness.public_as_written(key.verifying.public_inputs as u32)
}

/// Every job has a statement, even one that failed before its public inputs were known. These take
/// their place. They follow from the `digest` of what was sent, so no true batch has them.
pub fn stand_in_statement(digest: Digest, inputs: usize) -> Vec<Fr> {
    vec![u128::from_le_bytes(digest.0.as_chunks().0[0]).into(); inputs]
}

/// The first of these witnesses with a value that is not below the modulus. Slicing finds only
/// those that a gate reads.
pub async fn first_unreduced(witnesses: Vec<Witness>) -> Option<(u16, Flaw)> {
    let check = |(number, witness): (u16, Witness)| {
        witness.check_values().err().map(|error| (number, flaw(SliceError::Input(error))))
    };
    blocking(move || (0..).zip(witnesses).find_map(check)).await
}
