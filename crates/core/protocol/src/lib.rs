//! What travels between tenants, coordinators and workers: messages, signatures and evidence.

mod admission;
pub mod api;
mod chain;
mod claim;
mod note;
mod receipt;
mod reconciliation;
mod session;
mod tally;
mod version;
#[cfg(feature = "wire")]
pub mod wire;

pub use admission::{Admission, Admitted, Binding, Login, NotAdmitted, Ticket};
pub use claim::{Measure, Promised, Settled, Shortfall};
pub use note::{Accepted, Closed, Note, Payslip, Says, SignedNote, Stamp, Terms};
pub use receipt::SignedReceipt;
pub use reconciliation::{Owed, Reconciliation};
pub use session::{Dropped, Hello, Order, Recall, Report, Source};
pub use shardproof_accountable::{
    Acquittal, Address, Bundle, Evidence, FalseLot, Id, Identity, JobName, Judge, Lot, ReplayError,
    Reply, Request, Said, Signature, Verdict, Workbench, WrongInput, try_bundle,
};
pub use tally::{BadReceipt, Followed, Tally};
pub use version::{API_PROTOCOL, Incompatible, Protocol, VERSION_HEADER, WORKER_PROTOCOL};
