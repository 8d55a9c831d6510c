//! The verifier, step for step as in `docs/protocol.md`.

use ark_ff::Field;

use crate::opening::{mix_commitments, mix_values};
use crate::relation::{eq, interpolate, public_reads, summand};
use crate::{Fr, Proof, Transcript, VerifyingKey};

/// A proof that [`verify`] has accepted. Nothing else makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedProof(Proof);

impl VerifiedProof {
    /// The proof itself.
    pub fn proof(&self) -> &Proof {
        &self.0
    }
}

/// The first check that a proof failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Rejection {
    #[error("the key expects {expected} public inputs, but there are {found}")]
    PublicCount { expected: usize, found: usize },
    #[error("the proof is not the size of one for this key's 2^{log_rows} rows")]
    Shape { log_rows: u8 },
    #[error("the challenges put a zero under a public input's fraction")]
    ZeroDenominator,
    #[error("round {0} of the sum-check does not add up to the claim before it")]
    Round(usize),
    #[error("the columns' values do not give the sum-check's last claim")]
    Relation,
    #[error("the opening does not tie the columns' values to their commitments")]
    Opening,
}

/// Checks that `proof` shows the circuit of `key` to be satisfiable with these public inputs.
pub fn verify(
    key: &VerifyingKey,
    public: &[Fr],
    proof: &Proof,
) -> Result<VerifiedProof, Rejection> {
    if public.len() != key.public_inputs {
        return Err(Rejection::PublicCount { expected: key.public_inputs, found: public.len() });
    }
    if proof.rounds.len() != usize::from(key.log_rows)
        || !key.opening.fits(key.log_rows, &proof.opening)
    {
        return Err(Rejection::Shape { log_rows: key.log_rows });
    }

    let mut transcript = Transcript::new(key, public);
    let wiring = transcript.wires(&proof.wires);
    let (alpha, z) = transcript.helper(&proof.helper);

    // The verifier computes the sum itself: the prover is never asked what it should be.
    let reads = public_reads(&wiring, public).ok_or(Rejection::ZeroDenominator)?;
    let mut claim = -(alpha.square() * reads);
    let mut point = Vec::new();
    for (round, values) in proof.rounds.iter().enumerate() {
        let [at_zero, at_one, ..] = *values;
        if at_zero + at_one != claim {
            return Err(Rejection::Round(round));
        }
        let r = transcript.round(values);
        claim = interpolate(values, r);
        point.push(r);
    }
    if summand(&proof.evals, eq(&z, &point), &wiring, alpha) != claim {
        return Err(Rejection::Relation);
    }

    let lambda = transcript.evals(&proof.evals);
    let commitments = [key.fixed.as_slice(), &proof.wires, &[proof.helper]].concat();
    let commitment = mix_commitments(&commitments, lambda);
    let value = mix_values(&proof.evals, lambda);
    if !key.opening.opens(transcript, commitment, value, &point, &proof.opening) {
        return Err(Rejection::Opening);
    }
    Ok(VerifiedProof(proof.clone()))
}
