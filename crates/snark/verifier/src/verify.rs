//! The verifier, step for step as in `docs/protocol.md`.

use crate::opening::{mix_commitments, mix_values};
use crate::{Argument, Fr, Proof, Transcript, VerifyingKey, eq, interpolate, public_reads};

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

/// Checks that `proof` shows the circuit of `key` to be satisfiable with these public inputs:
/// those of each of the proof's witnesses, one after another.
pub fn verify(
    key: &VerifyingKey,
    public: &[Fr],
    proof: &Proof,
) -> Result<VerifiedProof, Rejection> {
    let layout = proof.layout(key).ok_or(Rejection::Shape { log_rows: key.log_rows })?;
    let expected = key.public_inputs.saturating_mul(layout.witnesses());
    if public.len() != expected {
        return Err(Rejection::PublicCount { expected, found: public.len() });
    }

    let mut transcript = Transcript::new(key, layout.witnesses(), public);
    let wiring = transcript.wires(&proof.wires);
    let (alpha, z) = transcript.helpers(&proof.helpers);
    let argument = Argument { relation: &key.relation, layout, wiring, alpha };

    // The verifier computes the sum itself: the prover is never asked what it should be.
    let reads =
        public_reads(&wiring, public, key.public_inputs).ok_or(Rejection::ZeroDenominator)?;
    let mut claim = -(argument.balance_weight() * reads);
    let mut point = Vec::new();
    for (round, values) in proof.rounds.iter().enumerate() {
        if values.iter().take(2).sum::<Fr>() != claim {
            return Err(Rejection::Round(round));
        }
        let r = transcript.round(values);
        claim = interpolate(values, r);
        point.push(r);
    }
    if argument.summand(&proof.evals, eq(&z, &point)) != claim {
        return Err(Rejection::Relation);
    }

    let lambda = transcript.evals(&proof.evals);
    let commitments = [key.fixed.as_slice(), &proof.wires, &proof.helpers].concat();
    let commitment = mix_commitments(&commitments, lambda);
    let value = mix_values(&proof.evals, lambda);
    if !key.opening.opens(transcript, commitment, value, &point, &proof.opening) {
        return Err(Rejection::Opening);
    }
    Ok(VerifiedProof(proof.clone()))
}
