//! A worker, as the lab's scale model has it: two lanes that share one processor.

use std::collections::BTreeSet;

use foldhash::fast::FixedState;
use shardproof_accountable::{Address, Id};
use shardproof_digest::Digest;
use shardproof_scheduler::{Key, MILLISECOND, SECOND, Time};

type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

/// A request that a machine has received.
pub struct Task {
    pub request: Digest,
    pub run: Id,
    pub chunk: u32,
    /// Its time on the usual machine, and what is added if that lacks the chunk's state.
    pub usual: Time,
    pub rebuilding: Time,
    pub is_heavy: bool,
    pub priority: u64,
    pub keys: Vec<Key>,
    /// When it has its slice.
    pub ready: Time,
}

#[derive(Default)]
pub struct Machine {
    pub address: Address,
    pub speed: f64,
    /// By its host, for each unit of time that it gets.
    pub withheld: f64,
    pub round_trip: Time,
    pub link_bytes_per_s: u64,
    /// Workers with the same number share it.
    pub link: usize,
    pub link_free: Time,
    pub frozen_until: Time,
    /// Until then it holds each answer back.
    pub straggles_until: Time,
    pub lies: bool,
    /// With whether each has arrived.
    pub keys: HashMap<Digest, bool>,
    pub fetches: usize,
    pub prefetch: Vec<Key>,
    pub warm: HashMap<Id, Vec<u32>>,
    pub begun: HashMap<Id, Vec<Digest>>,
    /// That of the leader whom it has joined.
    pub term: u32,
    pub queue: Vec<Task>,
    /// For field work and for MSMs, each with its end.
    pub running: [Option<(Digest, Time)>; 2],
    pub msm_priority: u64,
}

impl Machine {
    /// Its address starts with its number.
    pub fn new(number: usize, born: Time) -> Self {
        let speed = [1.0, 0.6, 0.3][[10, 17].partition_point(|&end| end <= number * 7 % 20)];
        let speed = speed / [1.0, 0.9, 1.1, 1.0, 1.25, 0.95, 1.0, 1.1, 0.9, 1.0, 1.7][number % 11];
        let site = [5, 8].partition_point(|&end| end <= (number + number / 20) % 10);
        let (round_trip_ms, mbit) = [(20, 500), (80, 100), (180, 500)][site];
        let mut address = Address::default();
        address.0[..8].copy_from_slice(&(number as u64).to_le_bytes());
        address.0[8..16].copy_from_slice(&born.to_le_bytes());
        let (round_trip, link_bytes_per_s) = (round_trip_ms * MILLISECOND, mbit * 125_000);
        Self { address, speed, round_trip, link_bytes_per_s, link: number, ..Self::default() }
    }

    /// One of eight on a host of the target's fleet.
    pub fn rented(number: usize, born: Time) -> Self {
        let link = number / 8;
        let site = [8, 13].partition_point(|&end| end <= link * 7 % 16);
        let (round_trip_ms, mbit) = [(20, 2000), (80, 400), (180, 2000)][site];
        let (round_trip, link_bytes_per_s) = (round_trip_ms * MILLISECOND, mbit * 125_000);
        let speed = [1.0, 0.6, 0.8][link % 3];
        Self { speed, round_trip, link_bytes_per_s, link, ..Self::new(number, born) }
    }

    /// Returns when its link will have carried them.
    pub fn download(&mut self, now: Time, bytes: u64) -> Time {
        let start = self.link_free.max(now + self.round_trip);
        self.link_free = start + bytes * SECOND / self.link_bytes_per_s;
        self.link_free
    }

    pub fn release(&mut self, run: Id) {
        self.warm.remove(&run);
        self.begun.remove(&run);
    }

    pub fn has_in_hand(&self, request: Digest) -> bool {
        let running = self.running.iter().flatten().map(|it| it.0);
        running.chain(self.queue.iter().map(|it| it.request)).any(|it| it == request)
    }

    pub fn knows(&self, run: Id, request: Digest) -> bool {
        self.has_in_hand(request) || self.begun.get(&run).is_some_and(|it| it.contains(&request))
    }

    /// The chunks and the requests that it names as it joins.
    pub fn work_in_hand(&self) -> (Vec<(Id, u32)>, Vec<Digest>) {
        let warm = self.warm.iter().flat_map(|(&run, all)| all.iter().map(move |&it| (run, it)));
        let chunks =
            BTreeSet::from_iter(warm.chain(self.queue.iter().map(|it| (it.run, it.chunk))));
        let begun = self.begun.values().flatten().copied();
        (Vec::from_iter(chunks), begun.chain(self.queue.iter().map(|it| it.request)).collect())
    }

    pub fn number(address: Address) -> usize {
        u64::from_le_bytes(address.0.as_chunks().0[0]) as usize
    }
}
