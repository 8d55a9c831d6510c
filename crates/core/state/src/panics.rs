//! No job may bring down every leader.
//!
//! A core that has panicked cannot be trusted, so its term ends. But the next leader would take up
//! the same job and meet the same end. So the term's last write gives a strike to the run that was
//! being handled, and to no other. Recovery fails a run that has too many.

use std::{any::Any, cell::Cell, panic, thread};

use shardproof_protocol::Id;

/// A run fails at the second panic that happens while it is handled.
pub const STRIKES_ALLOWED: u8 = 1;

thread_local! {
    static CULPRIT: Cell<Option<Id>> = const { Cell::new(None) };
}

/// While this lives, a panic on this thread is put down to the run. The innermost one counts.
pub struct Handling(pub Id);

impl Drop for Handling {
    fn drop(&mut self) {
        if thread::panicking() {
            CULPRIT.set(CULPRIT.get().or(Some(self.0)));
        }
    }
}

/// A panic that was caught.
#[derive(Debug, thiserror::Error)]
#[error("the coordinator panicked: {message}")]
pub struct Panic {
    message: String,
    /// The run that was being handled.
    pub culprit: Option<Id>,
}

impl Panic {
    /// On the thread that panicked, just after it was caught.
    pub fn caught(payload: Box<dyn Any + Send>) -> Self {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let message = text.or(payload.downcast_ref().copied()).unwrap_or("no message").into();
        Self { message, culprit: CULPRIT.take() }
    }
}

/// Whatever `work` has touched must be thrown away if it panics.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panic> {
    panic::catch_unwind(panic::AssertUnwindSafe(work)).map_err(Panic::caught)
}
