//! .r1cs files: whatever converts can be read back.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_circuit::Circuit;

fuzz_target!(|bytes: &[u8]| {
    if let Ok(circuit) = Circuit::from_r1cs(bytes) {
        assert_eq!(circuit.read(0..circuit.gates()).unwrap().len() as u64, circuit.gates());
    }
});
