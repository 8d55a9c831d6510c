//! The scheduler alone, with scripted runs and workers, a millisecond at a time.

mod backstop;
mod hostile;
mod load;
mod outlook;
mod placement;
mod queue;
mod rig;
mod standing;
