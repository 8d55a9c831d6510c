//! The core in virtual time.

mod acceptance;
mod alone;
mod audits;
mod blame;
mod drains;
mod first_batch;
mod flood;
mod hostile;
mod late_trials;
mod ledger;
mod lots;
mod planning;
mod quota;
mod receipts;
mod recovery;
mod rig;
mod second_liars;
mod service;
mod shown;
mod slicing;
mod spans;
mod spreading;
mod trial;
mod twins;
mod undo;
mod wiring;
