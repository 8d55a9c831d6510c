//! Which R1CS constraint each gate came from, kept so that a failure can name it.

use shardproof_circuit::{Circuit, Digest, Error};
use shardproof_protocol::api::ApiError;
use shardproof_store::Blobs;

use super::store_error;

/// A blob has a little-endian 32-bit number for each of this many gates.
const GATES_A_BLOB: u64 = 1 << 18;

fn blob(circuit: Digest, gate: u64) -> String {
    format!("sources/{circuit}/{}", gate / GATES_A_BLOB)
}

/// Hands `put` each blob. A circuit that did not come from an R1CS has none.
pub fn store(
    id: Digest,
    circuit: &Circuit,
    put: impl Fn(&str, &[u8]) -> std::io::Result<()>,
) -> Result<(), Error> {
    for first in (0..circuit.gates()).step_by(GATES_A_BLOB as usize) {
        let sources = circuit.source_constraints(first..first + GATES_A_BLOB)?;
        if sources.is_empty() {
            break;
        }
        put(&blob(id, first), &sources.into_iter().flat_map(u32::to_le_bytes).collect::<Vec<_>>())?;
    }
    Ok(())
}

pub async fn constraint(
    blobs: &Blobs,
    circuit: Digest,
    gate: u64,
) -> Result<Option<u32>, ApiError> {
    match blobs.get(&blob(circuit, gate)).await {
        Ok(bytes) => {
            let number = bytes.as_chunks().0.get((gate % GATES_A_BLOB) as usize);
            Ok(number.copied().map(u32::from_le_bytes))
        }
        Err(shardproof_store::Error::NotFound(_)) => Ok(None),
        Err(error) => Err(store_error(error)),
    }
}
