//! The accountable core: what workers sign, and how a false signature convicts its signer.
//!
//! The crate is `no_std`, so the compiler keeps sockets, files and clocks out of it.

#![cfg_attr(not(test), no_std)]

#[macro_use]
extern crate alloc;

mod messages;
mod verdicts;

pub use self::{messages::*, verdicts::*};
