//! Replaying a request, and the evidence that a signed reply to it was false.

mod bundle;
mod evidence;
mod judge;
mod workbench;

pub use self::{
    bundle::Bundle,
    evidence::{Acquittal, Evidence},
    judge::{Judge, Mistrial, Verdict},
    workbench::{Workbench, WrongInput},
};
