//! What the operator has promised a tenant.

use crate::Time;

/// The default is a patient tenant's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Service {
    /// The part of the fleet that is reserved for it.
    pub share: f64,
    /// How long its jobs should take.
    pub target: Option<Time>,
}
