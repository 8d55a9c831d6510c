//! Bounds on connections. When a bound is reached the oldest goes, and not the newest: otherwise
//! a few idle sockets would lock every honest worker out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use shardproof_protocol::Address;
use tokio_util::sync::CancellationToken;

/// One for its session and one for fetching, and the two that a reconnection leaves behind.
const CONNECTIONS_PER_WORKER: usize = 4;

/// By order of arrival.
type Connections = BTreeMap<u64, CancellationToken>;

#[derive(Clone)]
pub(super) struct Door(Arc<Mutex<Inside>>);

struct Inside {
    arrivals: u64,
    strangers: Connections,
    workers: BTreeMap<Address, Connections>,
    max_strangers: usize,
    max_workers: usize,
}

/// A connection's place, given up when it is dropped.
pub(super) struct Pass {
    door: Door,
    number: u64,
    worker: std::sync::OnceLock<Address>,
    /// The connection must close when this is cancelled.
    pub evicted: CancellationToken,
}

impl Door {
    pub fn new(max_strangers: usize, max_workers: usize) -> Self {
        let (strangers, workers) = Default::default();
        Self(Arc::new(Mutex::new(Inside {
            arrivals: 0,
            strangers,
            workers,
            max_strangers,
            max_workers,
        })))
    }

    pub fn enter(&self) -> Pass {
        let inside = &mut *self.inside();
        inside.arrivals += 1;
        let (number, evicted) = (inside.arrivals, CancellationToken::new());
        add(&mut inside.strangers, number, evicted.clone(), inside.max_strangers);
        Pass { door: self.clone(), number, worker: Default::default(), evicted }
    }

    fn inside(&self) -> MutexGuard<'_, Inside> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl Pass {
    /// Counts the connection as `worker`'s. False if there is no room for another worker.
    pub fn log_in(&self, worker: Address) -> bool {
        let mut inside = self.door.inside();
        let room =
            inside.workers.len() < inside.max_workers || inside.workers.contains_key(&worker);
        if room && let Some(evicted) = inside.strangers.remove(&self.number) {
            let own = inside.workers.entry(worker).or_default();
            add(own, self.number, evicted, CONNECTIONS_PER_WORKER);
            self.worker.get_or_init(|| worker);
        }
        self.worker.get() == Some(&worker)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut inside = self.door.inside();
        inside.strangers.remove(&self.number);
        if let Some(worker) = self.worker.get()
            && let Some(own) = inside.workers.get_mut(worker)
            && own.remove(&self.number).is_some()
            && own.is_empty()
        {
            inside.workers.remove(worker);
        }
    }
}

fn add(connections: &mut Connections, number: u64, evicted: CancellationToken, limit: usize) {
    connections.insert(number, evicted);
    if connections.len() > limit
        && let Some((_, oldest)) = connections.pop_first()
    {
        oldest.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_push_out_only_older_strangers() {
        let door = Door::new(2, 1);
        let worker = door.enter();
        assert!(worker.log_in(Address([1; 20])));
        let flood: Vec<_> = (0..5).map(|_| door.enter()).collect();
        let evicted: Vec<_> = flood.iter().map(|pass| pass.evicted.is_cancelled()).collect();
        assert_eq!(evicted, [true, true, true, false, false]);
        assert!(!worker.evicted.is_cancelled());
    }

    #[test]
    fn workers_and_their_connections_are_bounded_until_they_leave() {
        let (door, first, second) = (Door::new(8, 1), Address([1; 20]), Address([2; 20]));
        let own: Vec<_> = (0..=CONNECTIONS_PER_WORKER).map(|_| door.enter()).collect();
        assert!(own.iter().all(|pass| pass.log_in(first)));
        assert!(own[0].evicted.is_cancelled() && !own[1].evicted.is_cancelled());
        assert!(!door.enter().log_in(second));
        drop(own);
        assert!(door.enter().log_in(second));
    }
}
