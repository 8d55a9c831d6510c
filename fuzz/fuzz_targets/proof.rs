//! Proofs: one encoding, and none verifies but the true one.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::honest;
use shardproof_verifier::{Proof, verify};

fuzz_target!(|bytes: &[u8]| {
    let honest = honest();
    let Ok(proof) = Proof::from_bytes(&honest.cut.key.verifying, bytes) else { return };
    assert_eq!(proof.to_bytes(), bytes);
    let verified = verify(&honest.cut.key.verifying, &honest.cut.public, &proof);
    assert_eq!(verified.is_ok(), proof == honest.proof);
});
