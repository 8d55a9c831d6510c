//! How long a worker waits before it dials a coordinator again.

use std::io;
use std::time::Duration;

use tonic::{Code, Status};

const FIRST: Duration = Duration::from_millis(150);
const LONGEST: Duration = Duration::from_secs(2);
/// A third try is unlikely to change two of these in a row.
const REFUSALS: [Code; 3] = [Code::Unauthenticated, Code::Aborted, Code::ResourceExhausted];

/// Pauses double while logins fail, and are random, so that a fleet does not knock all at once.
#[derive(Default)]
pub(super) struct Backoff {
    ceiling: Duration,
    was_refused: bool,
}

impl Backoff {
    pub fn logged_in(&mut self) {
        self.ceiling = Duration::ZERO;
    }

    pub fn after(&mut self, error: &anyhow::Error) -> Duration {
        let is_refused =
            error.downcast_ref().is_some_and(|it: &Status| REFUSALS.contains(&it.code()));
        // A closed port costs its machine nothing, and a restarted coordinator waits for its workers.
        let is_down = error
            .downcast_ref()
            .is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::ConnectionRefused);
        self.ceiling = if is_down { FIRST } else { (2 * self.ceiling).clamp(FIRST, LONGEST) };
        match std::mem::replace(&mut self.was_refused, is_refused) && is_refused {
            true => rand::random_range(LONGEST - FIRST..LONGEST),
            false => rand::random_range(self.ceiling / 3..self.ceiling),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_to_two_seconds_until_a_login_or_a_closed_port() {
        let error = |kind| anyhow::Error::new(io::Error::from(kind)).context("cannot connect");
        let (mut backoff, cut_off) = (Backoff::default(), error(io::ErrorKind::ConnectionReset));
        let pauses: Vec<_> = (0..200).map(|_| backoff.after(&cut_off)).collect();
        assert!(
            pauses[0] < FIRST && pauses[4..].iter().all(|it| (LONGEST / 3..LONGEST).contains(it))
        );
        assert!(pauses[4..].iter().any(|&it| it != pauses[4]));
        backoff.logged_in();
        assert!(backoff.after(&cut_off) < FIRST);
        assert!((0..9).all(|_| backoff.after(&error(io::ErrorKind::ConnectionRefused)) < FIRST));
    }
}
