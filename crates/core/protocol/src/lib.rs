//! What travels between tenants, coordinators and workers: messages, signatures and evidence.

mod admission;
pub mod api;
mod note;
mod receipt;
mod session;
mod version;
#[cfg(feature = "wire")]
pub mod wire;

pub use admission::{Admission, Admitted, Binding, Login, NotAdmitted, Ticket};
pub use note::{Accepted, Closed, Note, Payslip, Says, SignedNote, Stamp, Terms};
pub use receipt::SignedReceipt;
pub use session::{Dropped, Hello, Order, Recall, Report, Source};
pub use shardproof_accountable::{
    Acquittal, Address, Bundle, Evidence, FalseLot, Id, Identity, JobName, Judge, Lot, ReplayError,
    Reply, Request, Said, Signature, Verdict, Workbench, WrongInput, try_bundle,
};
pub use version::{API_PROTOCOL, Incompatible, Protocol, VERSION_HEADER, WORKER_PROTOCOL};
