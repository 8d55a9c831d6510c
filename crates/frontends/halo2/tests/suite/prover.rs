//! Our prover, as `shardproof keygen` and `shardproof prove` call it.

use shardproof_circuit::{Circuit, Witness};
use shardproof_prover::{
    Cut, Keys, ProveError, Proved, Schedule, Scheme, Setup, log_rows, narrowed,
};

pub fn keys(circuit: &Circuit) -> Keys {
    // A service would take it too, and a hundred times as much of it.
    for gates in [circuit.gates(), 100 * circuit.gates()] {
        Cut::sizes(circuit.relation(), gates, 0).unwrap();
    }
    let folder = tempfile::tempdir().unwrap();
    let setup =
        Setup::insecure(Scheme::Powers, folder.path().join("srs"), log_rows(circuit), 1, drop);
    Keys::generate(&setup.unwrap(), circuit, 0, &folder, drop).unwrap()
}

/// A wide relation gets smaller chunks than `log_chunk` says. The proof has been verified.
pub fn prove(keys: &Keys, witnesses: &[Witness], log_chunk: u8) -> Result<Proved, ProveError> {
    let (layout, largest) = keys.layout(witnesses.len())?;
    let log_chunk = narrowed(log_chunk, layout).min(largest);
    keys.prove(witnesses, log_chunk, Schedule::few_barriers(log_chunk, layout), drop)
}
