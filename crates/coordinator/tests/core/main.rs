//! The core in virtual time.

mod hostile;
mod quota;
mod recovery;
mod rig;
mod spreading;
