//! What every property test shares: the laws of a codec, and values to try them on. Only tests
//! depend on this crate.
//!
//! Each run draws new cases, and a failure prints the smallest one. `PROPTEST_CASES` sets how many.

mod block_file;
mod codec;
mod damage;
pub mod values;

pub use block_file::{file_of, resealed};
pub use codec::{Codec, never_panics};
pub use proptest;

use proptest::strategy::Strategy;
use proptest::test_runner::{Config, TestRunner};

/// Fails unless `law`, which asserts, holds for every value that is drawn.
#[track_caller]
pub fn for_all<S: Strategy>(values: S, law: impl Fn(S::Value)) {
    let config = Config { failure_persistence: None, ..Config::default() };
    let outcome = TestRunner::new(config).run(&values, |value| {
        law(value);
        Ok(())
    });
    if let Err(failure) = outcome {
        panic!("{failure}");
    }
}
