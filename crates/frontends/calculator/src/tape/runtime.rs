//! The functions that circom puts into every calculator. They are known by their code, so a module
//! that only borrows their names gets no tape.

use shardproof_digest::Digest;
use wasmtime::wasmparser::{BlockType, MemArg, Operator as Wasm};

use super::operators::Operator;

/// The imports, and then the field's functions.
pub const FUNCTIONS: usize = 4 + 81;
/// The field's constants and scratch. Only its own functions may touch them.
pub const PRIVATE: std::ops::Range<usize> = 4..1984;
/// The import that reports a failed assertion.
pub const PRINT_ERROR: u32 = 1;

/// Of the imports, of the field's functions and constants, and of the names that get a shortcut.
/// It is the same from circom 2.0.8 to 2.2.3. For another, read its code against [`builtin`] and the operators.
const FIELD: &str = "7e55c2c58edae3659c12e4d8a1c09d67e7e4006e743a624733bd3e68755572ae";
/// Of `reserveStackFr`.
const RESERVE: &str = "f1b0a9d02189a62eaed4e1e6ef9f7dab38f8c5cb490214b9f9960158620a38c6";

const ZERO: u32 = 5;
const COPY: u32 = 37;
const TO_INT: u32 = 47;
const ARE_EQUAL: u32 = 50;

/// What one of those functions does.
#[derive(Clone, Copy, PartialEq)]
pub enum Builtin {
    Binary(Operator),
    /// Whether the operands are swapped, and whether the result is negated.
    Compare(Operator, bool, bool),
    Logical(Operator),
    Divide,
    Not,
    LogicalNot,
    Negate,
    Copy,
    CopyMany,
    IsTrue,
    ToInt,
    /// Makes an element long, and takes it out of Montgomery's form.
    Normalize,
    /// Copies the long part of an element. Older versions of circom give out a value so.
    CopyLong,
    /// Takes so many bytes of the stack, and gives the first.
    Reserve,
    /// Copies an input: see [`accepting`].
    Accept,
    Log,
    Fail,
}

pub fn is_field(digest: Digest) -> bool {
    digest.to_string() == FIELD
}

pub fn is_reserve(digest: Digest) -> bool {
    digest.to_string() == RESERVE
}

/// Of one of the first [`FUNCTIONS`]. Templates call no others.
pub fn builtin(function: u32) -> Option<Builtin> {
    use {Builtin::*, Operator as Op};
    Some(match function {
        0 | PRINT_ERROR => Fail,
        2 | 3 => Log,
        4 => CopyLong,
        COPY => Copy,
        38 => CopyMany,
        39 => IsTrue,
        43 => Normalize,
        45 => Negate,
        TO_INT => ToInt,
        48 => Binary(Op::Add),
        49 => Binary(Op::Sub),
        52 => Compare(Op::Equal, false, false),
        53 => Compare(Op::Equal, false, true),
        54 => Compare(Op::Less, true, false),
        55 => Compare(Op::Less, false, true),
        56 => Compare(Op::Less, false, false),
        57 => Compare(Op::Less, true, true),
        58 => Binary(Op::Mul),
        59 => Binary(Op::Quotient),
        60 => Binary(Op::Remainder),
        62 => Divide,
        63 => Binary(Op::Pow),
        72 => Binary(Op::Shl),
        73 => Binary(Op::Shr),
        75 => Binary(Op::And),
        77 => Binary(Op::Or),
        79 => Binary(Op::Xor),
        81 => Not,
        82 => Logical(Op::And),
        83 => Logical(Op::Or),
        84 => LogicalNot,
        _ => return None,
    })
}

/// How `setInputSignal` copies the element at `from` to the address in the local `to`: as a short
/// one if it fits, with the help of the local `short`. Either way the copy has the same value.
pub fn accepting(to: u32, from: i32, short: u32) -> Vec<Wasm<'static>> {
    let [to, get] = [to, short].map(|local_index| Wasm::LocalGet { local_index });
    let [from, zero, eight] = [from, 0, 8].map(|value| Wasm::I32Const { value });
    let call = |function_index| Wasm::Call { function_index };
    let store =
        |offset| Wasm::I32Store { memarg: MemArg { align: 2, max_align: 2, offset, memory: 0 } };
    let both = |function| [to.clone(), from.clone(), call(function)];
    let shorten =
        [get, store(0), to.clone(), zero, store(4), to.clone(), eight, Wasm::I32Add, call(ZERO)];
    [
        &both(TO_INT)[..],
        &[Wasm::LocalSet { local_index: short }],
        &shorten,
        &both(ARE_EQUAL),
        &[Wasm::If { blockty: BlockType::Empty }, to.clone()],
        &shorten,
        &[Wasm::Else],
        &both(COPY),
        &[Wasm::End],
    ]
    .concat()
}
