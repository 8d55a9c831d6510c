//! Large keys, from a store whose bandwidth all downloads share.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_accountable::Address;
use shardproof_scheduler::{Command, Key, Keys, MILLISECOND, SECOND, Time, Tuning};

use crate::rig::{Habit, KEY_BYTES, Rig, address, key};

const CHUNKS: u32 = 16;
const BYTES: u64 = 16 << 20;
const STORE_BYTES_PER_MS: u64 = 64 << 10;

struct Store {
    rig: Rig,
    /// By worker and chunk: the bytes that are left, and whether a request waits for them.
    downloads: BTreeMap<(Address, u32), (u64, bool)>,
    held: BTreeSet<(Address, u32)>,
    /// Workers from this one on fetch nothing.
    honest: Address,
    most_at_once: usize,
    /// The downloads that began from coordinators.
    relayed: BTreeSet<(Address, u32)>,
    most_from_bucket: usize,
}

impl Store {
    /// All workers are proven, and the first have every key.
    fn new(warm: usize, cold: usize) -> Self {
        let (mut rig, mut held) =
            (Rig::new(Tuning::default(), CHUNKS, warm + cold), BTreeSet::new());
        for number in 0..warm + cold {
            let keys = 0..if number < warm { CHUNKS } else { 0 };
            held.extend(keys.clone().map(|chunk| (address(number), chunk)));
            rig.join_with(number, Habit::Answers, keys, Vec::new());
        }
        rig.wait(SECOND);
        let honest = address(warm + cold);
        Self {
            rig,
            downloads: BTreeMap::new(),
            held,
            honest,
            most_at_once: 0,
            relayed: BTreeSet::new(),
            most_from_bucket: 0,
        }
    }

    /// Eight tenants send them at once. Returns how long they took.
    fn prove(&mut self, batches: std::ops::Range<u64>) -> Time {
        let start = self.rig.now;
        for batch in batches {
            self.rig.submit(&format!("tenant-{}", batch % 8), batch).workload.keys.chunks =
                (0..CHUNKS).map(|chunk| vec![Key { bytes: BYTES, ..key(chunk) }]).collect();
        }
        while !self.rig.jobs.is_empty() {
            assert!(self.rig.now < start + 300 * SECOND, "a job hangs");
            self.rig.wait(MILLISECOND);
            self.begin_downloads();
            self.deliver();
        }
        self.rig.now - start
    }

    fn begin_downloads(&mut self) {
        let mut wanted =
            Vec::from_iter(self.rig.sent.drain(..).map(|it| (it.worker, it.chunk, true)));
        for command in self.rig.commands.drain(..) {
            let Command::Prefetch { worker, keys } = command else { continue };
            let chunks =
                (0..CHUNKS).filter(|&at| keys.iter().any(|it| it.digest == key(at).digest));
            wanted.extend(chunks.map(|chunk| (worker, chunk, false)));
        }
        for (worker, chunk, is_awaited) in wanted {
            if !self.held.contains(&(worker, chunk)) {
                self.downloads.entry((worker, chunk)).or_insert((BYTES, false)).1 |= is_awaited;
                self.relayed.extend(self.rig.scheduler.spares_bucket().then_some((worker, chunk)));
            }
        }
    }

    /// A worker has one download at a time, and begins none for requests that it has handed back.
    fn deliver(&mut self) {
        let hands = &mut self.rig.hands;
        self.downloads.retain(|(worker, _), (left, is_awaited)| {
            let is_cancelled = *is_awaited && hands[worker].queue.is_empty();
            *is_awaited &= !is_cancelled;
            !is_cancelled || *left < BYTES
        });
        hands.values_mut().for_each(|hand| hand.habit = Habit::Answers);
        let mut flowing = BTreeMap::new();
        for (&(worker, chunk), &(left, is_awaited)) in &self.downloads {
            if is_awaited {
                hands.get_mut(&worker).unwrap().habit = Habit::SitsPolitely;
            }
            if worker < self.honest {
                let first = flowing.entry(worker).or_insert((left, chunk));
                *first = (left, chunk).min(*first);
            }
        }
        self.most_at_once = self.most_at_once.max(flowing.len());
        let direct = flowing.iter().filter(|(at, it)| !self.relayed.contains(&(**at, it.1)));
        self.most_from_bucket = self.most_from_bucket.max(direct.count());
        for (&worker, &(left, chunk)) in &flowing {
            let left = left.saturating_sub(STORE_BYTES_PER_MS / flowing.len() as u64);
            self.downloads.get_mut(&(worker, chunk)).unwrap().0 = left;
            if left == 0 {
                self.downloads.remove(&(worker, chunk));
                self.held.insert((worker, chunk));
                self.rig.scheduler.cache_changed(worker, &[key(chunk).digest], &[]);
            }
        }
    }
}

#[test]
fn workers_without_keys_do_not_slow_a_backlog_nor_flood_the_store() {
    let (mut alone, mut joined) = (Store::new(8, 0), Store::new(8, 56));
    let [without, with] = [&mut alone, &mut joined].map(|store| store.prove(0..80));
    assert!(with <= without, "{with} against {without}");
    assert!(joined.most_at_once <= 24, "{} downloads at once", joined.most_at_once);
}

#[test]
fn a_backlog_of_a_new_circuit_ends_sooner_than_eight_copies_of_its_keys_could_arrive() {
    let mut store = Store::new(0, 64);
    let one_copy = u64::from(CHUNKS) * BYTES / STORE_BYTES_PER_MS * MILLISECOND;
    let time = store.prove(0..40);
    assert!(time < 8 * one_copy, "{time}, where a copy takes {one_copy}");
    assert!(store.most_at_once <= 24, "{} downloads at once", store.most_at_once);
}

#[test]
fn the_counts_of_keys_are_what_the_store_sent() {
    let mut store = Store::new(0, 8);
    store.prove(0..4);
    let (traffic, sent) = (store.rig.scheduler.traffic(), store.held.len() as u64 * BYTES);
    assert_eq!(traffic.fetched_bytes, sent);
    assert!(traffic.awaited_bytes() + traffic.prefetched_bytes() >= sent, "{traffic:?}");
    assert!(traffic.cold_requests > 0 && traffic.slice_bytes >= 4 * u64::from(CHUNKS));
}

#[test]
fn workers_who_spend_the_budget_and_fetch_nothing_cannot_hold_a_new_circuit() {
    let mut store = Store { honest: address(16), ..Store::new(0, 64) };
    let time = store.prove(0..4);
    assert!(time < 60 * SECOND, "{time}");
}

#[test]
fn slow_marks_keep_keys_off_the_bucket_and_one_stall_does_not() {
    let most_at_once = |slow_marks| {
        let mut store = Store::new(8, 56);
        (0..slow_marks).for_each(|_| store.rig.scheduler.note_mark(60 * SECOND, 20 * MILLISECOND));
        let is_strained = store.rig.scheduler.is_strained();
        store.prove(0..80);
        store.rig.wait(20 * SECOND);
        assert!(!store.rig.scheduler.is_strained(), "the strain lasts");
        assert!(store.most_at_once <= 24, "{} downloads at once", store.most_at_once);
        store.rig.wait(20 * SECOND);
        assert!(!store.rig.scheduler.spares_bucket());
        (is_strained, store.most_from_bucket)
    };
    let (stalled, strained) = (most_at_once(1), most_at_once(3));
    assert!(!stalled.0 && strained.0 && 2 * strained.1 <= stalled.1, "{stalled:?} {strained:?}");
}

#[test]
fn a_fleet_of_twice_as_many_workers_as_chunks_has_four_copies_before_any_job() {
    let mut rig = Rig::new(Tuning::default(), 40, 80);
    (0..80).for_each(|number| _ = rig.join_with(number, Habit::Answers, 0..0, Vec::new()));
    let chunks = (0..40).map(|chunk| vec![key(chunk)]).collect();
    rig.scheduler.expect(&Keys { cut: Default::default(), chunks });
    let mut copies = BTreeMap::new();
    for _ in 0..50 {
        rig.wait(100 * MILLISECOND);
        for command in std::mem::take(&mut rig.commands) {
            let Command::Prefetch { worker, keys } = command else { continue };
            for Key { digest, .. } in keys {
                *copies.entry(digest).or_insert(0) += 1;
                rig.scheduler.cache_changed(worker, &[digest], &[]);
            }
        }
    }
    assert_eq!(Vec::from_iter(copies.into_values()), [4; 40]);
}

#[test]
fn a_worker_whose_downloads_fail_is_ordered_to_fetch_ever_less_often() {
    let mut rig = Rig::new(Tuning::default(), 1, 1);
    rig.join_with(0, Habit::Answers, 0..0, Vec::new());
    rig.scheduler.expect(&Keys { cut: Default::default(), chunks: [vec![key(0)]].into() });
    let mut orders = 0;
    for _ in 0..600 {
        rig.wait(SECOND);
        for _ in rig.commands.drain(..).filter(|it| matches!(it, Command::Prefetch { .. })) {
            rig.scheduler.prefetched(address(0));
            orders += 1;
        }
    }
    assert!((4..10).contains(&orders), "{orders} orders in ten minutes");
}

/// The sitter and four idle, proven workers have the keys. The others spend the budget, and fetch nothing.
#[test]
fn workers_who_fetch_nothing_put_off_no_copy_to_one_who_has_the_keys() {
    let first_copy = |slow_marks| {
        let mut rig = Store::new(1, 16).rig;
        rig.hands.values_mut().for_each(|hand| hand.habit = Habit::Sits);
        rig.submit("south", 0).workload.keys = Keys {
            cut: key(0).digest,
            chunks: (0..CHUNKS).map(|at| vec![Key { bytes: BYTES, ..key(100 + at) }]).collect(),
        };
        rig.chunks = 1;
        rig.submit("north", 1);
        rig.wait(200 * MILLISECOND);
        (0..slow_marks).for_each(|_| rig.scheduler.note_mark(SECOND, 20 * MILLISECOND));
        (20..24).for_each(|number| _ = rig.join(number, Habit::Answers));
        rig.scheduler.vouch_for((20..24).map(address).collect());
        let began = rig.now;
        while rig.jobs[&Rig::run_id(1)].barrier == 0 {
            rig.wait(MILLISECOND);
        }
        rig.now - began
    };
    let (sound, strained) = (first_copy(0), first_copy(3));
    assert!(strained <= 2 * sound, "{strained} against {sound}");
}

#[test]
fn workers_who_fetch_nothing_keep_no_job_from_starting() {
    let mut rig = Store::new(0, 64).rig;
    rig.hands.values_mut().for_each(|hand| hand.habit = Habit::Sits);
    for batch in 0..2 {
        let chunks = (0..CHUNKS).map(|at| vec![Key { bytes: BYTES, ..key(100 * batch + at) }]);
        rig.submit(&format!("tenant-{batch}"), batch.into()).workload.keys =
            Keys { cut: key(batch).digest, chunks: chunks.collect() };
    }
    rig.wait(10 * SECOND);
    assert!(rig.sent.iter().any(|it| it.batch == 1), "it waits beside an idle store");
}

/// For each worker that is told to, how many keys it fetches in five seconds.
fn prefetched(rig: &mut Rig) -> BTreeMap<Address, usize> {
    let mut fetched = BTreeMap::new();
    for _ in 0..50 {
        rig.wait(100 * MILLISECOND);
        for command in std::mem::take(&mut rig.commands) {
            let Command::Prefetch { worker, keys } = command else { continue };
            *fetched.entry(worker).or_default() += keys.len();
            rig.scheduler.cache_changed(
                worker,
                &Vec::from_iter(keys.iter().map(|it| it.digest)),
                &[],
            );
        }
    }
    fetched
}

fn with_a_circuit(proven: usize, workers: usize) -> Rig {
    let mut rig = Rig::new(Tuning::default(), 16, proven);
    (0..workers).for_each(|number| _ = rig.join_with(number, Habit::Answers, 0..0, Vec::new()));
    let chunks = (0..16).map(|chunk| vec![key(chunk)]).collect();
    rig.scheduler.expect(&Keys { cut: Default::default(), chunks });
    rig
}

#[test]
fn an_idle_cell_stocks_its_strangers_and_a_crowd_of_them_gets_only_so_many_copies() {
    for proven in [0, 8] {
        let fetched = prefetched(&mut with_a_circuit(proven, 100));
        assert!(fetched.len() > 60, "{} have keys", fetched.len());
        let fetched = prefetched(&mut with_a_circuit(proven, 1000));
        assert_eq!(fetched.values().sum::<usize>(), 16 * 16);
    }
}

#[test]
fn each_worker_of_a_large_fleet_gets_one_chunk_of_a_busy_circuit_and_few_need_the_next_ones_bases()
{
    let mut rig = with_a_circuit(400, 400);
    let mut fetched = BTreeMap::new();
    (0..8).for_each(|_| fetched.extend(prefetched(&mut rig)));
    assert!(fetched.len() == 400 && fetched.values().all(|&keys| keys == 1), "{fetched:?}");

    let shard = |chunk| Key { bytes: 1, ..key(100 + chunk) };
    let chunks = (0..16).map(|chunk| vec![shard(chunk), key(chunk)]).collect();
    let before = rig.scheduler.traffic().prefetched_bytes();
    rig.scheduler.expect(&Keys { cut: key(0).digest, chunks });
    (0..8).for_each(|_| _ = prefetched(&mut rig));
    let bytes = rig.scheduler.traffic().prefetched_bytes() - before;
    assert!(bytes % KEY_BYTES == 400 && bytes / KEY_BYTES < 100, "{bytes}");
}

#[test]
fn strangers_far_back_in_the_line_who_claim_every_key_keep_none_from_a_jobs_pool() {
    let mut rig = with_a_circuit(8, 12);
    rig.wait(MILLISECOND);
    (12..30).for_each(|number| _ = rig.join(number, Habit::Sits));
    let job = rig.submit("north", 0);
    (job.is_acknowledged, job.wanted) = (false, BTreeSet::new());
    let fetched = prefetched(&mut rig);
    assert!((0..8).all(|number| fetched.contains_key(&address(number))), "{fetched:?}");
}

#[test]
fn strangers_who_have_answered_serve_the_next_job_with_their_keys_before_any_proof() {
    let mut rig = Rig::new(Tuning::default(), 8, 0);
    for number in 0..40 {
        rig.join_with(number, Habit::Answers, 0..if number < 8 { 8 } else { 0 }, Vec::new());
        rig.wait(MILLISECOND);
    }
    rig.wait(SECOND);
    rig.prove(0);
    rig.wait(100 * MILLISECOND);
    rig.prove(1);
    let asked = rig.shares(|it| it.batch == 1 && it.barrier == 1);
    assert!(asked.keys().all(|it| (0..8).any(|first| *it == address(first))), "{asked:?}");
}
