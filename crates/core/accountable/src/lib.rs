//! The accountable core: what workers sign, how their answers add up to a proof, and how a false
//! answer convicts its signer. Start at [`Run`], and at `examples/one_liar.rs`.
//!
//! The crate is `no_std`, so the compiler keeps sockets, files and clocks out of it.

#![cfg_attr(not(test), no_std)]

#[macro_use]
extern crate alloc;

mod messages;
mod run;
mod verdicts;

pub use self::{messages::*, run::*, verdicts::*};
