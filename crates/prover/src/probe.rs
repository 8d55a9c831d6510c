//! Checking a commitment before it enters the transcript, without redoing its MSM.
//!
//! The worker opens what it committed to at a point that it could not foresee, and the checker
//! computes the true value there by field work alone.

use ark_ff::PrimeField;
use shardproof_verifier::opening::mix_commitments;
use shardproof_verifier::{Fr, Wiring, opens};

use crate::multilinear::bind;
use crate::{Answer, Chunk, CutKey, Place, Query};

/// A probe of the wire commitments or, given `wiring`, of the helper's. Whoever committed must not
/// have known `seed` at the time.
pub fn probe_query(place: Place, wiring: Option<Wiring>, seed: [u8; 32]) -> Query {
    let mut stream =
        blake3::Hasher::new_derive_key("shardproof probe v1").update(&seed).finalize_xof();
    let mut draw = || {
        let mut bytes = [0; 64];
        stream.fill(&mut bytes);
        Fr::from_le_bytes_mod_order(&bytes)
    };
    Query::Probe { wiring, mix: draw(), point: (0..place.log_chunk).map(|_| draw()).collect() }
}

/// Whether `opening`, the answer to `probe`, shows that `committed` is the true answer to the wires
/// or helper step. `truth` is made from the chunk's true inputs.
pub fn check_probe(
    key: &CutKey,
    chunk: u32,
    committed: &Answer,
    probe: &Query,
    opening: &Answer,
    truth: &mut Chunk,
) -> bool {
    let (Query::Probe { wiring, point, mix }, Answer::Opening(quotients)) = (probe, opening) else {
        return false;
    };
    let Ok(column) = truth.probed(wiring.as_ref(), *mix) else { return false };
    let commitment = match (committed, wiring) {
        (Answer::Wires(wires), None) => mix_commitments(wires, *mix),
        (Answer::Helper { commitment, sum }, Some(_)) if *sum == column.iter().sum() => *commitment,
        _ => return false,
    };
    let value = bind(column, point).iter().sum();
    opens(&key.verifying.tau, commitment, value, key.units[chunk as usize], point, quotients)
}
