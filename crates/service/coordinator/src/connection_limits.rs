//! Bounds on connections. When a bound is reached the oldest goes, and not the newest: otherwise
//! a few idle sockets would lock everybody else out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy)]
pub struct Limits {
    /// Connections that have not logged in.
    pub strangers: usize,
    pub members: usize,
    /// Connections of one member.
    pub each_member: usize,
}

/// By order of arrival.
type Connections = BTreeMap<u64, CancellationToken>;

/// A member is whoever a connection logs in as: a worker, or a caller of the API.
pub struct Limiter<Member>(Arc<Mutex<Inside<Member>>>);

struct Inside<Member> {
    arrivals: u64,
    strangers: Connections,
    members: BTreeMap<Member, Connections>,
    limits: Limits,
}

/// A connection's place, given up when it is dropped.
pub struct Pass<Member: Ord> {
    limiter: Limiter<Member>,
    number: u64,
    member: OnceLock<Member>,
    /// The connection must close when this is cancelled.
    pub evicted: CancellationToken,
}

impl<Member: Ord> Limiter<Member> {
    pub fn new(limits: Limits) -> Self {
        let (strangers, members) = Default::default();
        Self(Arc::new(Mutex::new(Inside { arrivals: 0, strangers, members, limits })))
    }

    pub fn enter(&self) -> Pass<Member> {
        let inside = &mut *self.inside();
        inside.arrivals += 1;
        let (number, evicted) = (inside.arrivals, CancellationToken::new());
        add(&mut inside.strangers, number, evicted.clone(), inside.limits.strangers);
        Pass { limiter: Self(self.0.clone()), number, member: OnceLock::new(), evicted }
    }

    fn inside(&self) -> MutexGuard<'_, Inside<Member>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl<Member: Ord + Clone> Pass<Member> {
    /// Counts the connection as `member`'s. False if there is no room for another member, or the
    /// connection is another's already.
    pub fn log_in(&self, member: &Member) -> bool {
        let Inside { strangers, members, limits, .. } = &mut *self.limiter.inside();
        let room = members.len() < limits.members || members.contains_key(member);
        if room && let Some(evicted) = strangers.remove(&self.number) {
            let own = members.entry(member.clone()).or_default();
            add(own, self.number, evicted, limits.each_member);
            self.member.get_or_init(|| member.clone());
        }
        self.member.get() == Some(member)
    }
}

impl<Member: Ord> Drop for Pass<Member> {
    fn drop(&mut self) {
        let mut inside = self.limiter.inside();
        inside.strangers.remove(&self.number);
        if let Some(member) = self.member.get()
            && let Some(own) = inside.members.get_mut(member)
            && own.remove(&self.number).is_some()
            && own.is_empty()
        {
            inside.members.remove(member);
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

    const LIMITS: Limits = Limits { strangers: 2, members: 1, each_member: 4 };

    #[test]
    fn strangers_push_out_only_older_strangers() {
        let limiter = Limiter::new(LIMITS);
        let worker = limiter.enter();
        assert!(worker.log_in(&1));
        let flood: Vec<_> = (0..5).map(|_| limiter.enter()).collect();
        let evicted: Vec<_> = flood.iter().map(|pass| pass.evicted.is_cancelled()).collect();
        assert_eq!(evicted, [true, true, true, false, false]);
        assert!(!worker.evicted.is_cancelled());
    }

    #[test]
    fn members_and_their_connections_are_bounded_until_they_leave() {
        let (limiter, first, second) = (Limiter::new(Limits { strangers: 8, ..LIMITS }), &1, &2);
        let own: Vec<_> = (0..=LIMITS.each_member).map(|_| limiter.enter()).collect();
        assert!(own.iter().all(|pass| pass.log_in(first)));
        assert!(own[0].evicted.is_cancelled() && !own[1].evicted.is_cancelled());
        assert!(!limiter.enter().log_in(second));
        drop(own);
        assert!(limiter.enter().log_in(second));
    }
}
