//! The verifier, step for step as in `docs/protocol.md`.

use ark_ff::AdditiveGroup;

use crate::opening::{mix_commitments, mix_values};
use crate::{
    Argument, Fr, GateChallenges, Proof, Transcript, VerifyingKey, address_shift, column_weights,
    dot, eq, interpolate, origin, public_reads,
};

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
    let misshapen = Rejection::Shape { log_rows: key.log_rows };
    let (stacking, layout) = proof.shape(key).ok_or(misshapen)?;
    let expected = key.public_inputs.saturating_mul(stacking.witnesses.into());
    if public.len() != expected {
        return Err(Rejection::PublicCount { expected, found: public.len() });
    }

    let mut transcript = Transcript::new(key, stacking, public);
    let (wiring, gates) = transcript.wires(&proof.wires);
    let mut sum = SumCheck { claim: Fr::ZERO, rounds: proof.rounds.iter().enumerate() };
    let rho = sum.bind(stacking.log_lanes, &mut transcript)?;
    let (alpha, z) = transcript.helpers(&proof.helpers);
    let argument = Argument { relation: &key.relation, layout, wiring, alpha };

    // The verifier computes the sum itself: the prover is never asked what it should be.
    let reads = public_reads(&wiring, stacking, &rho, public, key.public_inputs);
    sum.claim -= argument.balance_weight() * reads.ok_or(Rejection::ZeroDenominator)?;
    let r = sum.bind(key.log_rows, &mut transcript)?;
    let u = sum.bind(stacking.log_groups(), &mut transcript)?;

    // The key's values are those of one slot. Every live group has them, with addresses of its own.
    let (live, shift) = (stacking.live(&u), address_shift(mix_values(&u, Fr::from(2))));
    let in_array = |(column, &value): (usize, &Fr)| match column {
        _ if layout.addresses().contains(&column) => live * value + shift,
        _ if layout.key().contains(&column) => live * value,
        _ => value,
    };
    let row: Vec<_> = proof.evals.iter().enumerate().map(in_array).collect();
    let (rho, r, u) = (rho.as_slice(), r.as_slice(), u.as_slice());
    let GateChallenges { theta, y } =
        gates.unwrap_or(GateChallenges { theta: alpha, y: z.clone() });
    let [gates, helpers, balance] = argument.parts(&row, theta);
    if eq(&y, &[rho, r, u].concat()) * gates + eq(&z, &[r, u].concat()) * helpers + balance
        != sum.claim
    {
        return Err(Rejection::Relation);
    }

    // The key is committed in slot 0 alone, and each group's helpers in its lane 0.
    let lambda = transcript.evals(&proof.evals);
    let commitments = [key.fixed.as_slice(), &proof.wires, &proof.helpers].concat();
    let commitment = mix_commitments(&commitments, lambda);
    let weights = column_weights(layout, lambda, origin(rho) * origin(u), origin(rho));
    let (value, point) = (dot(&proof.evals, &weights), [r, rho, u].concat());
    if !key.opening.opens(transcript, commitment, value, &point, &proof.opening) {
        return Err(Rejection::Opening);
    }
    Ok(VerifiedProof(proof.clone()))
}

/// The claim so far, and the rounds that are left, each with its number.
struct SumCheck<'a> {
    claim: Fr,
    rounds: std::iter::Enumerate<std::slice::Iter<'a, Vec<Fr>>>,
}

impl SumCheck<'_> {
    /// Checks the next `count` rounds, and gives their challenges.
    fn bind(&mut self, count: u8, transcript: &mut Transcript) -> Result<Vec<Fr>, Rejection> {
        let mut point = Vec::new();
        for (round, values) in self.rounds.by_ref().take(count.into()) {
            if values.iter().take(2).sum::<Fr>() != self.claim {
                return Err(Rejection::Round(round));
            }
            let r = transcript.round(values);
            self.claim = interpolate(values, r);
            point.push(r);
        }
        Ok(point)
    }
}
