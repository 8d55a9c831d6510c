//! The tracer, on changes to a calculator of circom's. A tape that it makes must give Wasmtime's bytes.
#![no_main]

#[expect(dead_code, reason = "the rest is for the tests")]
#[path = "../../crates/frontends/calculator/tests/circom/mod.rs"]
mod circom;
#[path = "../../crates/frontends/calculator/tests/mutants/mod.rs"]
mod mutants;

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use mutants::{Original, SOURCE};

static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    Original::new(circom::compile(tempfile::tempdir().unwrap().path(), "circuit", SOURCE))
});

fuzz_target!(|edits: &[u8]| {
    ORIGINAL.try_mutant(edits);
});
