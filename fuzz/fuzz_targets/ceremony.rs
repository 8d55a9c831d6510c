//! A ceremony's files, which strangers hand to each other.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_ceremony::Ceremony;
use shardproof_fuzz::{quiet, resealed};

fuzz_target!(|bytes: &[u8]| {
    let _ = Ceremony::verify(resealed(bytes), &quiet);
});
