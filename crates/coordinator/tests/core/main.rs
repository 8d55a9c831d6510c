//! The core in virtual time.

mod hostile;
mod planning;
mod quota;
mod recovery;
mod rig;
mod spreading;
