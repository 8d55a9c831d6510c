//! Bounds on connections. When a bound is reached somebody who is inside goes, and not the
//! newcomer: otherwise a few idle sockets would lock everybody else out.
//!
//! By that rule alone, each of a crowd that dials at once would be pushed out before it had logged
//! in. So some strangers are *sheltered* for a few seconds, and these get through.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tokio_util::sync::CancellationToken;

/// How many connections a listener keeps.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Connections that have not logged in. Of the unsheltered, the oldest goes, of the network that
    /// has the most.
    pub strangers: usize,
    /// One that is not protected goes, drawn at random.
    pub members: usize,
    /// Connections of one member. The oldest goes.
    pub each_member: usize,
}

struct Connection {
    evicted: CancellationToken,
    protected_until: Instant,
    expiry: Option<u64>,
    heard: Arc<Mutex<Instant>>,
}

/// Connections by whose they are, and then by order of arrival. No group is empty.
type Groups<Owner> = BTreeMap<Owner, BTreeMap<u64, Connection>>;

/// A member is whoever a connection logs in as: a worker, or a caller of the API.
pub struct Limiter<Member>(Arc<Mutex<Inside<Member>>>);

struct Inside<Member> {
    arrivals: u64,
    strangers: Groups<IpAddr>,
    members: Groups<Member>,
    limits: Limits,
}

/// A connection's place, given up when it is dropped.
pub struct Pass<Member: Ord> {
    limiter: Limiter<Member>,
    number: u64,
    network: IpAddr,
    member: OnceLock<Member>,
    heard: Arc<Mutex<Instant>>,
    /// The connection must close when this is cancelled.
    pub evicted: CancellationToken,
}

impl<Member: Ord> Limiter<Member> {
    /// With no connections yet.
    pub fn new(limits: Limits) -> Self {
        let (strangers, members) = Default::default();
        Self(Arc::new(Mutex::new(Inside { arrivals: 0, strangers, members, limits })))
    }

    /// Counts a connection for as long as its pass lives.
    pub fn enter(&self, peer: IpAddr) -> Pass<Member> {
        let Inside { arrivals, strangers, limits, .. } = &mut *self.inside();
        *arrivals += 1;
        let (number, network, evicted) = (*arrivals, network(peer), CancellationToken::new());
        let now = Instant::now();
        let heard = Arc::new(Mutex::new(now));
        let connection = Connection {
            evicted: evicted.clone(),
            protected_until: now,
            expiry: None,
            heard: heard.clone(),
        };
        strangers.entry(network).or_default().insert(number, connection);
        if strangers.values().map(BTreeMap::len).sum::<usize>() > limits.strangers {
            let oldest = strangers.iter().filter_map(|(&network, own)| {
                let (&oldest, _) = own.iter().find(|(_, it)| it.protected_until <= now)?;
                Some((std::cmp::Reverse(own.len()), oldest, network))
            });
            if let Some((_, oldest, network)) = oldest.min() {
                remove(strangers, &network, oldest).inspect(|gone| gone.evicted.cancel());
            }
        }
        Pass {
            limiter: Self(self.0.clone()),
            number,
            network,
            member: OnceLock::new(),
            heard,
            evicted,
        }
    }

    /// The members who have been [heard](Pass::hear) `within` so long, with their tickets' expiries.
    pub fn members(&self, within: Duration) -> BTreeMap<Member, Option<u64>>
    where
        Member: Clone,
    {
        let is_heard =
            |it: &&Connection| it.heard.lock().expect("no holder panics").elapsed() < within;
        let heard = |(member, own): (&Member, &BTreeMap<_, Connection>)| {
            Some((member.clone(), own.values().filter(is_heard).map(|it| it.expiry).max()?))
        };
        self.inside().members.iter().filter_map(heard).collect()
    }

    fn inside(&self) -> MutexGuard<'_, Inside<Member>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl<Member: Ord + Clone> Pass<Member> {
    /// Counts the connection as `member`'s. False if every place is protected, or the connection
    /// is another's already.
    pub fn log_in(&self, member: &Member) -> bool {
        let Inside { strangers, members, limits, .. } = &mut *self.limiter.inside();
        if self.member.get().is_none()
            && !self.evicted.is_cancelled()
            && (members.len() < limits.members || members.contains_key(member) || evict(members))
            && let Some(connection) = remove(strangers, &self.network, self.number)
        {
            let own = members.entry(member.clone()).or_default();
            own.insert(self.number, Connection { protected_until: Instant::now(), ..connection });
            if own.len() > limits.each_member {
                own.pop_first().inspect(|(_, oldest)| oldest.evicted.cancel());
            }
            self.member.get_or_init(|| member.clone());
        }
        self.member.get() == Some(member)
    }

    /// Bytes have come on this connection.
    pub fn hear(&self) {
        *self.heard.lock().expect("no holder panics") = Instant::now();
    }

    /// No newcomer takes this stranger's place for `time`, unless half of the places are sheltered
    /// already. So whoever holds every shelter still leaves others the second half.
    pub fn shelter(&self, time: Duration) {
        let (Inside { strangers, limits, .. }, now) = (&mut *self.limiter.inside(), Instant::now());
        let all = strangers.values().flat_map(BTreeMap::values);
        if all.filter(|it| it.protected_until > now).count() < limits.strangers / 2
            && let Some(own) =
                strangers.get_mut(&self.network).and_then(|own| own.get_mut(&self.number))
        {
            own.protected_until = now + time;
        }
    }

    /// No newcomer takes this member's place for `time`, counted from now.
    pub fn protect(&self, time: Duration) {
        self.change(|it| it.protected_until = Instant::now() + time);
    }

    /// That of the ticket with which this member has logged in.
    pub fn note_expiry(&self, expiry: Option<u64>) {
        self.change(|it| it.expiry = expiry);
    }

    fn change(&self, change: impl FnOnce(&mut Connection)) {
        let members = &mut self.limiter.inside().members;
        let own = self.member.get().and_then(|member| members.get_mut(member));
        if let Some(connection) = own.and_then(|own| own.get_mut(&self.number)) {
            change(connection);
        }
    }
}

impl<Member: Ord> Drop for Pass<Member> {
    fn drop(&mut self) {
        let mut inside = self.limiter.inside();
        match self.member.get() {
            Some(member) => remove(&mut inside.members, member, self.number),
            None => remove(&mut inside.strangers, &self.network, self.number),
        };
    }
}

fn remove<Owner: Ord>(
    groups: &mut Groups<Owner>,
    owner: &Owner,
    number: u64,
) -> Option<Connection> {
    let own = groups.get_mut(owner)?;
    let removed = own.remove(&number);
    if own.is_empty() {
        groups.remove(owner);
    }
    removed
}

/// Whether a member could be pushed out.
fn evict<Member: Ord + Clone>(members: &mut Groups<Member>) -> bool {
    let now = Instant::now();
    let idle = members.iter().filter(|(_, own)| own.values().all(|c| c.protected_until <= now));
    let drawn = idle.choose(&mut rand::rng()).map(|(member, _)| member.clone());
    let gone = drawn.and_then(|member| members.remove(&member));
    gone.inspect(|own| own.values().for_each(|connection| connection.evicted.cancel())).is_some()
}

/// One IPv6 host has a whole /64 to itself.
fn network(peer: IpAddr) -> IpAddr {
    match peer.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);
    const LIMITS: Limits = Limits { strangers: 2, members: 1, each_member: 4 };

    #[test]
    fn strangers_push_out_only_older_strangers() {
        let limiter = Limiter::new(LIMITS);
        let worker = limiter.enter(HERE);
        assert!(worker.log_in(&1));
        let flood: Vec<_> = (0..5).map(|_| limiter.enter(HERE)).collect();
        let evicted: Vec<_> = flood.iter().map(|pass| pass.evicted.is_cancelled()).collect();
        assert_eq!(evicted, [true, true, true, false, false]);
        assert!(!worker.evicted.is_cancelled());
    }

    #[test]
    fn some_of_a_crowd_have_time_to_log_in_and_keep_no_newcomer_out() {
        let limiter = Limiter::new(Limits { strangers: 4, ..LIMITS });
        let arrivals = (0..7).map(|_| limiter.enter(HERE));
        let crowd: Vec<_> = arrivals.inspect(|it| it.shelter(Duration::from_secs(600))).collect();
        let evicted: Vec<_> = crowd.iter().map(|pass| pass.evicted.is_cancelled()).collect();
        assert_eq!(evicted, [false, false, true, true, true, false, false]);
        // A shelter is no tenure among the members.
        assert!(crowd[0].log_in(&0) && crowd[1].log_in(&1) && crowd[0].evicted.is_cancelled());
    }

    #[test]
    fn a_flood_from_one_network_pushes_out_no_stranger_from_another() {
        let limiter = Limiter::<u8>::new(LIMITS);
        let far = limiter.enter([192, 0, 2, 1].into());
        let _flood: Vec<_> =
            (1..9).map(|n| limiter.enter(Ipv6Addr::from_bits(n << 48).into())).collect();
        assert!(!far.evicted.is_cancelled());
    }

    #[test]
    fn a_newcomer_takes_the_place_of_a_member_that_is_not_protected() {
        let limiter = Limiter::new(LIMITS);
        let (idle, newcomer) = (limiter.enter(HERE), limiter.enter(HERE));
        assert!(idle.log_in(&1) && newcomer.log_in(&2) && idle.evicted.is_cancelled());
    }

    #[test]
    fn members_and_their_connections_are_bounded_until_they_leave() {
        let (limiter, first, second) = (Limiter::new(Limits { strangers: 8, ..LIMITS }), &1, &2);
        let own: Vec<_> = (0..=LIMITS.each_member).map(|_| limiter.enter(HERE)).collect();
        assert!(own.iter().all(|pass| pass.log_in(first)));
        assert!(own[0].evicted.is_cancelled() && !own[1].evicted.is_cancelled());
        own[1].protect(Duration::from_secs(600));
        assert!(!limiter.enter(HERE).log_in(second));
        drop(own);
        assert!(limiter.enter(HERE).log_in(second));
    }
}
