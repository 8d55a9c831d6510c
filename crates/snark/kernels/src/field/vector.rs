//! The unsafe code that the kernels of vector instructions share.
#![allow(unsafe_code)]

use std::{arch::x86_64::__m256i, mem::transmute};

use super::Words;

/// Calls a function that is safe but for the features it enables. It is only for the methods of a
/// kernel's private type, which reaches generic code after those features were detected.
macro_rules! detected {
    ($function:path, $($argument:expr),*) => {
        // SAFETY: the features were detected. The top of each kernel's `mod.rs` says why.
        unsafe { $function($($argument),*) }
    };
}
pub(super) use detected;

#[inline(always)]
pub(super) fn to_vector(words: Words) -> __m256i {
    // SAFETY: both types are 32 bytes of plain integers, for which every bit pattern is valid.
    unsafe { transmute(words) }
}

#[inline(always)]
pub(super) fn to_words(vector: __m256i) -> Words {
    // SAFETY: as in `to_vector`.
    unsafe { transmute(vector) }
}
