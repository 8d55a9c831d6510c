//! How long a worker waits before it dials a coordinator again.

use std::io;
use std::time::Duration;

use shardproof_backoff::Backoff;
use tonic::{Code, Status};

const FIRST: Duration = Duration::from_millis(150);
const LONGEST: Duration = Duration::from_secs(2);
/// A third try is unlikely to change two of these in a row.
const REFUSALS: [Code; 3] = [Code::Unauthenticated, Code::Aborted, Code::ResourceExhausted];

/// Pauses double while logins fail, and are random, so that a fleet does not knock all at once.
#[derive(Default)]
pub(super) struct Redial {
    failures: u32,
    was_refused: bool,
}

impl Redial {
    pub fn logged_in(&mut self) {
        self.failures = 0;
    }

    pub fn after(&mut self, error: &anyhow::Error) -> Duration {
        let is_refused =
            error.downcast_ref().is_some_and(|it: &Status| REFUSALS.contains(&it.code()));
        // A closed port costs its machine nothing, and a restarted coordinator waits for its workers.
        let is_down = error
            .downcast_ref()
            .is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::ConnectionRefused);
        let earlier = if is_down { 0 } else { self.failures };
        let ceiling = Backoff { first: FIRST, longest: LONGEST }.pause(earlier);
        self.failures = earlier.saturating_add(1);
        match std::mem::replace(&mut self.was_refused, is_refused) && is_refused {
            true => rand::random_range(LONGEST - FIRST..LONGEST),
            false => rand::random_range(ceiling / 3..ceiling),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_to_two_seconds_until_a_login_or_a_closed_port() {
        let error = |kind| anyhow::Error::new(io::Error::from(kind)).context("cannot connect");
        let (mut redial, cut_off) = (Redial::default(), error(io::ErrorKind::ConnectionReset));
        let pauses: Vec<_> = (0..200).map(|_| redial.after(&cut_off)).collect();
        assert!(
            pauses[0] < FIRST && pauses[4..].iter().all(|it| (LONGEST / 3..LONGEST).contains(it))
        );
        assert!(pauses[4..].iter().any(|&it| it != pauses[4]));
        redial.logged_in();
        assert!(redial.after(&cut_off) < FIRST);
        assert!((0..9).all(|_| redial.after(&error(io::ErrorKind::ConnectionRefused)) < FIRST));
    }
}
