//! Writing a notice, so that no attempt that arrives late replaces a newer one.

use super::wire::{Compare, Op, Outcome, Txn};
use crate::Error;

/// Gives `key` this value. Each write applies only over the revision that was read before it, so
/// it does nothing once any other has applied.
pub(super) async fn replace<F: Future<Output = Result<Outcome, Error>>>(
    key: &str,
    value: Vec<u8>,
    send: impl Fn(Txn) -> F,
) -> Result<(), Error> {
    let read = || vec![Op::get(key)];
    let mut seen = send(Txn { when: Vec::new(), then: read(), otherwise: read() }).await?;
    loop {
        let when = vec![Compare::written_at(key, seen.found(0).map_or(0, |it| it.written_at))];
        let then = vec![Op::put(key, value.clone())];
        seen = send(Txn { when, then, otherwise: read() }).await?;
        // The answer may be that of a repeat.
        if seen.succeeded || seen.found(0).is_some_and(|it| it.value == value) {
            return Ok(());
        }
    }
}
