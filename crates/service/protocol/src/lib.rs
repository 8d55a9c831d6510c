//! What travels between tenants, coordinators and workers: messages, signatures and evidence.

mod admission;
pub mod api;
mod bundle;
mod evidence;
mod fields;
mod identity;
mod judge;
mod names;
mod receipt;
mod reply;
mod request;
mod session;
mod signature;
mod tally;
mod version;
pub mod wire;
mod workbench;

pub use admission::{Admission, Admitted, Binding, Login, NotAdmitted, Ticket};
pub use bundle::Bundle;
pub use evidence::{Acquittal, Evidence};
pub use identity::{Identity, KeyError};
pub use judge::{Judge, Mistrial, Verdict};
pub use names::{Address, Id};
pub use receipt::SignedReceipt;
pub use reply::Reply;
pub use request::{JobName, Request};
pub use session::{Dropped, Hello, Order, Report, Source};
pub use signature::Signature;
pub use tally::{BadReceipt, Tally};
pub use version::{API_PROTOCOL, Incompatible, Protocol, VERSION_HEADER, WORKER_PROTOCOL};
pub use workbench::{Workbench, WrongInput};
