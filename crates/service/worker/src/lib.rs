//! A worker: it answers requests for chunks, signs its answers, and holds nothing but caches and a
//! record of its pay.
//!
//! [`Core`] decides what to fetch, compute and report, with no sockets, disk or clock, so that a
//! simulator can drive it. [`run`] drives it in a real process. Both go through [`Logic`], which
//! is also where a test can wrap the core to watch it or to make it misbehave.

mod core;
#[cfg(feature = "fixture")]
pub mod fixture;
mod home;
mod logic;
mod record;
mod shell;
mod task;

pub use crate::core::{Core, Limits};
pub use home::Home;
pub use logic::{Action, Event, Item, Logic};
pub use record::{Answered, Entry, RECORD_FILE, read_payslips, read_record};
pub use shell::{Config, Departure, IDENTITY_FILE, Machine, run, run_on, run_process};
pub use task::{Computed, Task, Work};
