//! The order in which batches are calculated here.
//!
//! A batch's witnesses take a thousand times the memory of its inputs. If all the batches of a burst were
//! calculated at once, they would fill a small machine, and the first would be as late as the last.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::watch;

/// The batches that are not yet acknowledged.
pub(crate) struct Line {
    /// So many of the first may have witnesses.
    abreast: usize,
    /// Each as its number, and a ticket that tells two calls for one batch apart.
    batches: watch::Sender<BTreeSet<(u64, u64)>>,
    tickets: AtomicU64,
}

/// One batch's place, until it is dropped.
pub(crate) struct Place<'a>(&'a Line, (u64, u64));

impl Line {
    /// A batch keeps about two cores busy, and a second has them while the first waits for the service.
    pub fn new(cores: usize) -> Self {
        Self { abreast: (cores / 2).max(2), batches: Default::default(), tickets: 0.into() }
    }

    pub fn join(&self, batch: u64) -> Place<'_> {
        let place = (batch, self.tickets.fetch_add(1, Relaxed));
        self.batches.send_modify(|all| _ = all.insert(place));
        Place(self, place)
    }
}

impl Place<'_> {
    /// It never waits for a later batch, which the service may refuse until this one has come.
    pub async fn turn(&self) {
        let Self(Line { abreast, batches, .. }, place) = self;
        let is_near = |all: &BTreeSet<_>| all.range(..place).nth(abreast - 1).is_none();
        let _ = batches.subscribe().wait_for(is_near).await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.batches.send_modify(|all| _ = all.remove(&self.1));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_lowest_batches_go_first_and_none_waits_for_a_later_one() {
        let line = Line::new(2);
        let going = |places: &[Place]| {
            let going = places.iter().filter(|it| it.turn().now_or_never().is_some());
            Vec::from_iter(going.map(|it| it.1.0))
        };
        let mut places = Vec::from([7, 5, 6, 6].map(|batch| line.join(batch)));
        assert_eq!(going(&places), [5, 6]);
        places.remove(1);
        assert_eq!(going(&places), [6, 6]);
        places.push(line.join(4));
        assert_eq!(going(&places), [6, 4]);
        places.drain(1..3);
        assert_eq!(going(&places), [7, 4]);
    }
}
