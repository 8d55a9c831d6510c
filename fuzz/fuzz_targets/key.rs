//! Verifying keys and cut keys: one encoding, and the true proof verifies under no other key.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::honest;
use shardproof_prover::CutKey;
use shardproof_verifier::{VerifyingKey, verify};

fuzz_target!(|bytes: &[u8]| {
    if let Ok(key) = CutKey::from_bytes(bytes) {
        assert_eq!(key.to_bytes(), bytes);
    }
    let Ok(key) = VerifyingKey::from_bytes(bytes) else { return };
    assert_eq!(key.to_bytes(), bytes);
    let honest = honest();
    let verified = verify(&key, &honest.cut.public, &honest.proof);
    assert_eq!(verified.is_ok(), key == honest.cut.key.verifying);
});
