//! The laws of a codec.
//!
//! 1. What is encoded decodes to the same value.
//! 2. Damaged bytes never cause a panic. If they are accepted, their value obeys the first law.
//! 3. A value has one encoding: bytes that are accepted are those that their value is encoded as.

use std::cell::Cell;
use std::fmt::Debug;

use proptest::prelude::*;

use crate::damage::{Copies, copies};
use crate::for_all;

type Encode<'a, T> = Box<dyn Fn(&T) -> Vec<u8> + 'a>;
type Decode<'a, T> = Box<dyn Fn(&T, &[u8]) -> Option<T> + 'a>;

/// An encoder and its decoder, to be held to the laws.
pub struct Codec<'a, T> {
    encode: Encode<'a, T>,
    decode: Decode<'a, T>,
}

impl<'a, T: Debug + PartialEq> Codec<'a, T> {
    /// For a decoder that needs only the bytes.
    pub fn new(
        encode: impl Fn(&T) -> Vec<u8> + 'a,
        decode: impl Fn(&[u8]) -> Option<T> + 'a,
    ) -> Self {
        Self::shaped(encode, move |_, bytes| decode(bytes))
    }

    /// For a decoder that must be told what to expect. It is shown the undamaged value.
    pub fn shaped(
        encode: impl Fn(&T) -> Vec<u8> + 'a,
        decode: impl Fn(&T, &[u8]) -> Option<T> + 'a,
    ) -> Self {
        Self { encode: Box::new(encode), decode: Box::new(decode) }
    }

    /// All three laws. Whatever is hashed, signed or compared as bytes needs them.
    #[track_caller]
    pub fn is_canonical(&self, values: impl Strategy<Value = T>) {
        self.check(values, |accepted, encoded| assert_eq!(accepted, encoded, "a second encoding"));
    }

    /// The first two laws, for a format that lets a writer choose.
    #[track_caller]
    pub fn round_trips(&self, values: impl Strategy<Value = T>) {
        self.check(values, |_, _| ());
    }

    #[track_caller]
    fn check(&self, values: impl Strategy<Value = T>, compare: impl Fn(&[u8], &[u8])) {
        let round_trip = |value: &T| {
            let bytes = (self.encode)(value);
            assert_eq!((self.decode)(value, &bytes).as_ref(), Some(value), "no round trip");
            bytes
        };
        let tried = Tried::default();
        for_all((values, copies()), |(value, copies)| {
            tried.each(&round_trip(&value), &copies, |damaged| {
                let other = (self.decode)(&value, damaged);
                other.map(|other| compare(damaged, &round_trip(&other))).is_some()
            });
        });
        tried.finish();
    }
}

/// The second law alone, for a reader with no writer: `accepts` takes each sample, and survives
/// its damaged copies.
#[track_caller]
pub fn never_panics(samples: impl Strategy<Value = Vec<u8>>, accepts: impl Fn(&[u8]) -> bool) {
    let tried = Tried::default();
    for_all((samples, copies()), |(sample, copies)| {
        assert!(accepts(&sample), "an undamaged sample is refused");
        tried.each(&sample, &copies, &accepts);
    });
    tried.finish();
}

/// A decoder that refuses nothing was not put to the test.
#[derive(Default)]
struct Tried {
    any_refused: Cell<bool>,
}

impl Tried {
    fn each(&self, bytes: &[u8], copies: &Copies, accepts: impl Fn(&[u8]) -> bool) {
        for damaged in copies.of(bytes) {
            self.any_refused.set(!accepts(&damaged) | self.any_refused.get());
        }
    }

    #[track_caller]
    fn finish(self) {
        assert!(self.any_refused.get(), "no damaged copy was refused");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_decoder(decode: fn(&[u8]) -> Option<bool>) {
        Codec::new(|&flag| vec![u8::from(flag)], decode).is_canonical(any::<bool>());
    }

    #[test]
    fn a_strict_decoder_passes() {
        with_decoder(|bytes| matches!(bytes, [0 | 1]).then(|| bytes == [1]));
    }

    #[test]
    #[should_panic(expected = "no round trip")]
    fn one_that_changes_the_value_fails() {
        with_decoder(|bytes| matches!(bytes, [0 | 1]).then(|| bytes == [0]));
    }

    #[test]
    #[should_panic(expected = "a second encoding")]
    fn one_that_ignores_a_bit_fails() {
        with_decoder(|bytes| matches!(bytes, [0 | 1 | 0x81]).then(|| bytes != [0]));
    }

    #[test]
    #[should_panic(expected = "a second encoding")]
    fn one_that_ignores_trailing_bytes_fails() {
        with_decoder(|bytes| matches!(bytes, [0 | 1, ..]).then(|| bytes[0] == 1));
    }

    #[test]
    #[should_panic(expected = "out of bounds")]
    fn one_that_trusts_the_length_fails() {
        with_decoder(|bytes| (bytes[0] < 2 && bytes.len() == 1).then(|| bytes == [1]));
    }
}
