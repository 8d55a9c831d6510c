//! The scheduler alone, with scripted runs and workers, a millisecond at a time.

mod backstop;
mod hostile;
mod keys;
mod last_resort;
mod load;
mod outlook;
mod placement;
mod queue;
mod reserving;
mod rig;
mod stalls;
mod standing;
