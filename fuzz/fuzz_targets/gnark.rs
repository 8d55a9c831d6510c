//! gnark's files: whatever converts can be read back, and no witness makes the importer panic.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_circuit::{Constraints, R1csChoice};
use shardproof_gnark::System;

fuzz_target!(|bytes: &[u8]| {
    _ = shardproof_gnark::witness(bytes);
    let Ok(system) = System::from_bytes(bytes.to_vec()) else { return };
    let Ok(import) = system.import() else { return };
    if let Ok(circuit) = import.circuit(R1csChoice::default().into()) {
        assert_eq!(circuit.read(0..circuit.gates()).unwrap().len() as u64, circuit.gates());
        let one = std::array::from_fn::<u8, 32, _>(|at| (at == 31).into());
        let ones = [&system.wires().to_be_bytes()[..], &one.repeat(system.wires() as usize)].concat();
        if let Ok(witness) = import.witness(&ones).unwrap() {
            assert_eq!(witness.declared_len(), circuit.witness_len());
        }
    }
});
