//! A small calculator with circom's interface, which can be made to misbehave.

use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};

/// The witness is 1, the sum of the low 64 bits of the signal `in`, and its `terms` values.
/// If the first of those is 13 an assertion fails, with 14 it loops, and with 15 it takes ever more memory.
/// With 16,000,000 it counts to that first, which takes any processor over 2 ms.
/// With 17,000,000 it loops too, and takes many seconds to use its fuel.
pub fn summing(terms: u32) -> Vec<u8> {
    summing_with(terms, "")
}

/// The same, with `more` in its module.
pub fn summing_with(terms: u32, more: &str) -> Vec<u8> {
    let prime = String::from_iter(Fr::MODULUS.to_bytes_le().iter().map(|it| format!("\\{it:02x}")));
    // These use fuel, and compile to nothing.
    let waste = "(drop (i32.const 0))".repeat(20_000);
    let text = format!(
        r#"(module
        (import "runtime" "exceptionHandler" (func $fail (param i32)))
        (import "runtime" "printErrorMessage" (func $say))
        (memory (export "memory") 2)
        (data (i32.const 32) "{prime}")
        (data (i32.const 64) "Error in template Sum_0 line: 7")
        (data (i32.const 128) "\01")
        {more}
        (global $read (mut i32) (i32.const 63))
        (func (export "getMessageChar") (result i32)
            (global.set $read (i32.add (global.get $read) (i32.const 1)))
            (i32.load8_u (global.get $read)))
        (func (export "getSharedRWMemoryStart") (result i32) (i32.const 0))
        (func (export "getFieldNumLen32") (result i32) (i32.const 8))
        (func (export "getRawPrime") (memory.copy (i32.const 0) (i32.const 32) (i32.const 32)))
        (func (export "getWitnessSize") (result i32) (i32.add (i32.const {terms}) (i32.const 2)))
        (func (export "getInputSize") (result i32) (i32.const {terms}))
        (func (export "init") (param i32))
        (func (export "getInputSignalSize") (param i32 i32) (result i32)
            (i32.mul (i32.const {terms}) (i32.eq (local.get 1) (i32.const 0xb55c4bbe))))
        (func (export "getWitness") (param i32)
            (memory.copy (i32.const 0) (call $place (local.get 0)) (i32.const 32)))
        (func $place (param i32) (result i32)
            (i32.add (i32.const 128) (i32.shl (local.get 0) (i32.const 5))))
        (func $starts (param i32) (result i32) (i32.eq (local.get 0) (i32.load (i32.const 192))))
        (func (export "setInputSignal") (param i32 i32 i32)
            (memory.copy (call $place (i32.add (local.get 2) (i32.const 2))) (i32.const 0) (i32.const 32))
            (i64.store (i32.const 160) (i64.add (i64.load (i32.const 160)) (i64.load (i32.const 0))))
            (if (call $starts (i32.const 13)) (then (call $say) (call $fail (i32.const 4))))
            (if (call $starts (i32.const 14)) (then (loop {waste} (br 0))))
            (if (call $starts (i32.const 17000000)) (then (loop (br 0))))
            (if (i32.and (call $starts (i32.const 16000000)) (i32.eqz (local.get 2))) (then (loop
                (i32.store (i32.const 120) (i32.add (i32.load (i32.const 120)) (i32.const 1)))
                (br_if 0 (i32.lt_u (i32.load (i32.const 120)) (i32.const 16000000))))))
            (if (call $starts (i32.const 15)) (then
                (loop (br_if 0 (i32.ge_s (memory.grow (i32.const 16)) (i32.const 0))))
                (if (i32.lt_u (memory.size) (i32.const 4096)) (then (call $fail (i32.const 5))))))))"#
    );
    wat::parse_str(text).unwrap()
}
