//! Replaying a request, and the evidence that a signed reply to it was false.

mod bundle;
mod evidence;
mod false_lot;
mod judge;
mod workbench;

pub use self::{
    bundle::{Bundle, try_bundle},
    evidence::{Acquittal, Evidence},
    false_lot::FalseLot,
    judge::{Judge, ReplayError, Verdict},
    workbench::{Workbench, WrongInput},
};
