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
