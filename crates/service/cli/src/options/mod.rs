//! A coordinator's options. Each group converts to the plain settings of the part that it steers,
//! which knows no command line. A default that the part has itself is named here, not repeated.

mod api;
mod gateway;
mod policy;
mod store;

pub use api::ApiOptions;
pub use gateway::GatewayOptions;
pub use policy::PolicyOptions;
pub use store::StoreOptions;

/// The memory by which a coordinator sizes what all tenants share.
fn machine_bytes() -> u64 {
    let usual = shardproof_coordinator::ledger::Limits::default().machine_bytes;
    crate::commands::worker::machine_memory().unwrap_or(usual)
}
