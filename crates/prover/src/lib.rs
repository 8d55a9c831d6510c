//! The prover: setup, keys, the chunk function, combining and localization.
//! It has no network and no clock. `docs/chunks.md` specifies the chunk function.

#![forbid(unsafe_code)]

mod answer;
mod place;
mod query;
mod schedule;

pub use answer::{Answer, Refusal};
pub use place::Place;
pub use query::{MAX_LOG_TABLE, MAX_WIDTH, Query, Step};
pub use schedule::Schedule;

mod grid {
    /// All values in a grid of `width` rounds.
    pub(crate) fn length(width: usize) -> usize {
        5usize.pow(width as u32) + (1 << width)
    }
}
