//! Circuit files, through key generation: every shard that it makes can be read.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_circuit::Circuit;
use shardproof_fuzz::{honest, resealed};
use shardproof_prover::{InputKind, Shard, cut_keys};

fuzz_target!(|bytes: &[u8]| {
    let Ok(circuit) = Circuit::open(resealed(bytes)) else { return };
    let _ = circuit.source_constraint(circuit.gates() - 1, 0);
    let _ = cut_keys(&honest().setup, &circuit, 3, |_, kind, bytes| {
        assert!(kind != InputKind::Shard || Shard::from_bytes(bytes).is_ok());
        Ok(())
    });
});
