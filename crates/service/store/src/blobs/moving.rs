//! A blob store that can move to another address while its clones are in use.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use super::{Backend, Blobs};

/// A backend, and the one that has taken its place. It stands for the last of that chain.
#[derive(Clone)]
pub(super) struct Movable(Arc<(Backend, OnceLock<Movable>)>);

impl Movable {
    pub(super) fn new(backend: Backend) -> Self {
        Self(Arc::new((backend, OnceLock::new())))
    }

    fn last(&self) -> &Self {
        self.0.1.get().map_or(self, Self::last)
    }
}

impl Deref for Movable {
    type Target = Backend;

    fn deref(&self) -> &Backend {
        &self.last().0.0
    }
}

impl Blobs {
    /// From now on every clone uses the store of `other`, which must have been opened apart.
    pub fn move_to(&self, other: Self) {
        drop(self.backend.last().0.1.set(other.backend));
    }
}
