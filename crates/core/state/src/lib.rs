//! Every decision of a leader, with no sockets, disk, clock or runtime.
//!
//! [`ledger`], [`proving`] and [`fleet`] are state machines, and [`core`] passes events among them.
//! The last two drive the accountable core and the scheduler. [`records`] has what they store. The
//! coordinator carries out the commits, tasks and orders that come out.

mod archiving;
pub mod core;
pub mod fleet;
pub mod instruments;
pub mod keys;
pub mod ledger;
pub mod lending;
pub mod memory;
pub mod needs;
pub mod panics;
pub mod proofs;
pub mod proving;
pub mod records;
pub mod spec;
pub mod task_error;
pub mod time;
mod trail;
