//! Which id a circuit's file has.
//!
//! An id stands for one cut key for good, so nothing that refers to a circuit need change when its
//! file gets other keys: those get another id. The first id of a file is its hash. It has a
//! *successor* once its setup is [replaced](super::setups), and a *recut* for each other chunk size.
//! A recut has the same verifying key, and gives the same proofs.

use shardproof_circuit::Digest;
use shardproof_protocol::api::ApiError;
use shardproof_prover::Scheme;

use super::setups::Setups;
use crate::Leader;

/// What a tenant asks of a circuit's keys.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wishes {
    /// The commitment scheme, if the tenant chose one.
    pub scheme: Option<Scheme>,
    /// In rows.
    pub chunk_size: Option<u64>,
}

/// The id that a file with this hash has now, and what its keys are to be like.
pub async fn current(
    leader: &Leader,
    setups: &Setups,
    file: Digest,
    wishes: Wishes,
) -> Result<(Digest, Wishes), ApiError> {
    let (id, wishes) = under_present_setup(leader, setups, file, wishes).await?;
    let ((Some(cut), key), Some(size)) = (leader.known_circuit(id).await?, wishes.chunk_size)
    else {
        return Ok((id, wishes));
    };
    let size = key.as_ref().map_or(size, |key| size.min(1 << key.verifying.log_rows));
    if size == 1 << cut.log_chunk || wishes.scheme.is_some_and(|scheme| scheme != cut.scheme) {
        return Ok((id, wishes));
    }
    let recut = Digest::of(format!("{id} in chunks of {size}").as_bytes());
    // Only the lost key could say whether this size is more than the whole circuit.
    if key.is_none() && leader.known_circuit(recut).await?.0.is_none() {
        return Ok((id, Wishes { chunk_size: None, ..wishes }));
    }
    under_present_setup(leader, setups, recut, Wishes { scheme: Some(cut.scheme), ..wishes }).await
}

async fn under_present_setup(
    leader: &Leader,
    setups: &Setups,
    id: Digest,
    wishes: Wishes,
) -> Result<(Digest, Wishes), ApiError> {
    let (Some(cut), key) = leader.known_circuit(id).await? else { return Ok((id, wishes)) };
    let (successor, scheme) = setups.successor(id, cut.scheme);
    let is_retired = match key {
        Some(key) => setups.vouch_for(&key).is_err(),
        // Making a lost key again shows whether it was of this setup, and leaves a successor if not.
        None => leader.known_circuit(successor).await?.0.is_some(),
    };
    Ok(if is_retired {
        (successor, Wishes { scheme: Some(scheme), ..wishes })
    } else {
        (id, wishes)
    })
}
