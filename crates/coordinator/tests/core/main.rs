//! The core in virtual time.

mod hostile;
mod recovery;
mod rig;
