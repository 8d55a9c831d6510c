//! Each tenant's own limits, made as it first calls.

use std::collections::HashMap;
use std::sync::Mutex;

/// Clones of a `T` must share what they count.
pub struct PerTenant<T>(Mutex<HashMap<String, T>>);

impl<T> Default for PerTenant<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> PerTenant<T> {
    /// This tenant's, or a `new` one that is its own from now on.
    pub fn of(&self, tenant: &str, new: impl FnOnce() -> T) -> T {
        self.0.lock().expect("no holder panics").entry(tenant.into()).or_insert_with(new).clone()
    }
}
