//! Evidence: one encoding, and the worker of the seeds is convicted only for the lie it signed.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::LIE;
use shardproof_protocol::{Evidence, Said};

fuzz_target!(|bytes: &[u8]| {
    let Ok(evidence) = Evidence::from_bytes(bytes) else { return };
    assert_eq!(evidence.to_bytes(), bytes);
    assert!(evidence.verify().is_err() || evidence.answer.digest() == Said::from(LIE).digest());
});
