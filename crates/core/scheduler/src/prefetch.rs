//! Keys reach workers ahead of need.
//!
//! Each chunk of a circuit in use is kept on a few workers, so that a hedge seldom waits for a
//! download. Workers who are near and fast keep more than others. Only a few download at a time, so that a thousand who join do not swamp the store.
//! A busy circuit gets a copy for each of its runs.
//!
//! A cell with no jobs also [stocks](crate::stocking) the strangers who wait in line. A sudden load then
//! finds its keys all over the fleet, and not on the few workers who were first. Strangers may claim
//! keys that they lack, so with a job in hand only the copies in its pool count.

use alloc::{
    collections::{BTreeMap, VecDeque},
    vec::Vec,
};

use rand::RngExt;
use shardproof_accountable::Address;
use shardproof_digest::Digest;

use crate::{
    Cause, Command, Keys, Scheduler, Time,
    costs::Votes,
    runs::Run,
    table::Table,
    tuning::{
        CUTS, DOWNLOADS, FOR_COPIES, LULL, MOST_STOCK, ORDER_BYTES, ORDER_DOUBLINGS, ORDER_KEYS,
        ORDER_TIMEOUT, PREFETCH_PERIOD, RETENTION, SMALL_POOL,
    },
    worker::{Owed, Prefetch, Worker},
};

/// The pool for a run of so many chunks has all workers.
const EVERYBODY: usize = usize::MAX;

/// What is kept of a circuit from run to run.
pub struct Cut {
    pub keys: Keys,
    is_in_rota: bool,
    used: Time,
    /// How many of the live runs are its own.
    pub runs: usize,
    /// Who last did a heavy step of each chunk, and so has its keys decoded.
    pub last_hands: Vec<Option<Address>>,
    /// Who last began to fetch each chunk's keys.
    pub fetchers: Vec<Option<Address>>,
    /// By barrier and estimate, since the number of witnesses changes the cost.
    pub votes: BTreeMap<(usize, Time), Votes>,
}

/// The cuts in use, which take turns, and the workers who have orders.
#[derive(Default)]
pub struct Rota {
    pub cuts: VecDeque<Digest>,
    ordered: Vec<Address>,
    pub next: Time,
}

impl Cut {
    fn is_held(&self, worker: &Worker, chunk: u32) -> bool {
        worker.holds_all(&self.keys.chunks[chunk as usize])
    }
}

impl Scheduler {
    /// These keys will soon be wanted.
    pub fn expect(&mut self, keys: &Keys) {
        let cut = self.cuts.entry(keys.cut).or_insert_with(|| Cut {
            keys: keys.clone(),
            is_in_rota: false,
            used: 0,
            runs: 0,
            last_hands: Vec::new(),
            fetchers: Vec::new(),
            votes: BTreeMap::new(),
        });
        if keys.chunks.len() > cut.last_hands.len() {
            self.fleet.watch(&keys.chunks[cut.last_hands.len()..]);
            cut.last_hands.resize(keys.chunks.len(), None);
            cut.fetchers.resize(keys.chunks.len(), None);
            cut.keys = keys.clone();
        }
        cut.used = self.now;
        if !core::mem::replace(&mut cut.is_in_rota, true) {
            self.rota.cuts.push_front(keys.cut);
        }
    }

    /// The worker has ended an order to prefetch. If that failed, it rests until the order's time is up.
    pub fn prefetched(&mut self, address: Address) {
        self.heard(address).into_iter().for_each(|worker| worker.prefetch.is_downloading = false);
    }

    pub(crate) fn note_hands(&mut self, address: Address, owed: &Owed) {
        let workload = &self.runs[&owed.run].workload;
        if let Some(cut) = self.cuts.get_mut(&workload.keys.cut).filter(|_| owed.rank.0) {
            cut.last_hands[owed.chunk as usize] = Some(address);
            self.fleet.used(&cut.keys.chunks[owed.chunk as usize], address);
        }
    }

    pub(crate) fn note_fetcher(&mut self, address: Address, cut: Digest, chunk: u32) {
        if self.will_hold(&address, &self.cuts[&cut].keys.chunks[chunk as usize]) {
            self.cuts.entry(cut).and_modify(|it| it.fetchers[chunk as usize] = Some(address));
        }
    }

    /// One who has or awaits the chunk's keys, and may not be listed as a holder yet.
    pub(crate) fn fetcher(&self, run: &Run, chunk: u32) -> Option<Address> {
        self.cuts[&run.workload.keys.cut].fetchers[chunk as usize].filter(|it| {
            self.is_thrifty()
                && self.fleet.is_in_pool(usize::MAX, it)
                && self.will_hold(it, &run.workload.keys.chunks[chunk as usize])
        })
    }

    pub(crate) fn prefetch(&mut self) {
        if self.now < self.rota.next {
            return;
        }
        self.rota.next = self.now + PREFETCH_PERIOD;
        self.review_downloads();
        let mut free = DOWNLOADS;
        self.rota.ordered.retain(|address| {
            let Some(worker) = self.fleet.workers.get_mut(address) else { return false };
            let Some((cut, chunks, until)) = &worker.prefetch.order else { return false };
            let is_done = chunks.iter().all(|&it| self.cuts[cut].is_held(worker, it));
            let goes_on = self.now <= *until && !is_done;
            if !goes_on {
                let (failed, has_ended) =
                    (&mut worker.measured.failed_orders, !worker.prefetch.is_downloading);
                failed.0 = if is_done { 0 } else { failed.0 + u32::from(has_ended) };
                failed.1 = self.now
                    + ORDER_TIMEOUT * ((1 << failed.0.saturating_sub(1).min(ORDER_DOUBLINGS)) - 1);
                worker.prefetch = Prefetch::default();
            }
            free = free.saturating_sub(usize::from(worker.prefetch.is_downloading));
            goes_on
        });
        for _ in 0..self.rota.cuts.len().min(CUTS) {
            if free == 0 || !self.may_prefetch(0) || !self.fleet.has_gathered(self.now) {
                return;
            }
            let id = self.rota.cuts.pop_front().expect("there are so many");
            let cut = self.cuts.get_mut(&id).expect("cuts are kept");
            cut.is_in_rota = self.rota.cuts.len() < CUTS || self.now < cut.used + RETENTION;
            if cut.is_in_rota {
                self.rota.cuts.push_back(id);
                let size = if self.runs.is_empty() { EVERYBODY } else { cut.keys.chunks.len() };
                free -= match self.is_for_all(id, self.fleet.fleet_stats.pool_size(size)) {
                    true => self.stock(id, size, free),
                    false => self.prefetch_cut(id, size, free),
                };
            }
        }
    }

    pub(crate) fn may_prefetch(&self, ordered: u64) -> bool {
        self.spent(ordered) < FOR_COPIES
    }

    pub(crate) fn may_order(&self, worker: &Worker) -> bool {
        worker.prefetch.order.is_none() && self.now >= worker.measured.failed_orders.1
    }

    /// For how many of one cut's chunks.
    pub(crate) fn room(&self, worker: &Worker, chunk_bytes: u64) -> usize {
        (worker.cache_bytes / 2 / self.rota.cuts.len() as u64 / chunk_bytes.max(1)) as usize
    }

    /// Each of the cut's chunks that a worker has an order for.
    pub(crate) fn ordered_chunks(&self, cut: Digest) -> impl Iterator<Item = (Address, u32)> {
        self.rota.ordered.iter().flat_map(move |&worker| {
            let order = self.fleet.workers[&worker].prefetch.order.iter();
            order.filter(move |it| it.0 == cut).flat_map(|it| &it.1).map(move |&it| (worker, it))
        })
    }

    /// How many of the pool have or await each chunk's keys, and how many chunks each of them has.
    fn copies(&self, cut: &Cut, pool: usize) -> (Vec<usize>, Table<Address, usize>) {
        let (mut copies, mut held) = (vec![0; cut.keys.chunks.len()], Table::default());
        for (copies, keys) in copies.iter_mut().zip(&*cut.keys.chunks) {
            for (address, worker) in
                self.fleet.holders(keys).filter_map(|at| Some((at, self.fleet.usable(&at)?)))
            {
                *copies += usize::from(worker.place.is_some_and(|place| place < pool));
                *held.entry(address).or_default() += 1;
            }
        }
        self.ordered_chunks(cut.keys.cut).for_each(|(_, chunk)| copies[chunk as usize] += 1);
        (copies, held)
    }

    /// Gives at most so many orders to the pool for a run of this `size`, and returns how many.
    fn prefetch_cut(&mut self, id: Digest, size: usize, most: usize) -> usize {
        let (cut, cuts) = (&self.cuts[&id], self.rota.cuts.len());
        let (chunks, workers) = (cut.keys.chunks.len(), self.fleet.fleet_stats.pool_size(size));
        let (mut copies, held) = self.copies(cut, workers);
        let is_quiet = cuts > CUTS && self.now > cut.used + LULL;
        let usual = self.tuning.key_copies;
        let wanted = match is_quiet {
            true => usual.min(2),
            false => self.useful_copies(id, workers).min(MOST_STOCK / 2).max(usual),
        };
        self.work += copies.iter().sum::<usize>() as u64;
        // In a small fleet everybody keeps a share. In a large one that would be far more copies.
        let is_large = workers > chunks + SMALL_POOL;
        let enough = if is_large { wanted } else { usize::MAX };
        if copies.iter().all(|&copies| copies >= enough) {
            return 0;
        }
        let drawn = self.fleet.draw_from_pool(size, self.rng.random()).take(chunks + SMALL_POOL);
        let pool = self.fleet.in_pool(size, drawn);
        let chunk_bytes = cut.keys.chunks[0].iter().map(|key| key.bytes).sum::<u64>().max(1);
        let most_chunks = (ORDER_KEYS / cut.keys.chunks[0].len()).clamp(1, 64);
        let worth = |worker: &Worker| {
            (1e6 / worker.slowness(self.busy) / self.distance(worker)) as usize + 1
        };
        let all: usize = pool.iter().map(|(_, worker)| worth(worker)).sum();
        // The stock is for the whole fleet, and not only for those who were drawn.
        let all = if size == EVERYBODY { all * workers / pool.len().max(1) } else { all };
        let mut wanting = Vec::new();
        for (address, worker) in pool.into_iter().filter(|(_, it)| self.may_order(it)) {
            let held = held.get(&address).copied().unwrap_or(0);
            let room = self.room(worker, chunk_bytes);
            let share = (wanted * chunks * worth(worker)).div_ceil(all);
            let lacking = share.min(chunks).min(room).saturating_sub(held);
            let fullness =
                if is_large { (worker.fullness() + 1) * all / worth(worker) } else { held };
            wanting.extend((lacking > 0).then_some((fullness, address, lacking)));
        }
        wanting.sort_unstable();
        let mut orders: Vec<(Address, Vec<u32>)> = Vec::new();
        for (_, address, lacking) in wanting.into_iter().take(most) {
            let ordered: usize = orders.iter().map(|(_, order)| order.len()).sum();
            if !self.may_prefetch(ordered as u64 * chunk_bytes) {
                break;
            }
            // Shuffled, so that a lost worker's chunks have their other copies on many machines.
            let shuffle = self.rng.random::<u32>() | 1;
            let worker = &self.fleet.workers[&address];
            let is_lacking = |&c: &u32| copies[c as usize] < enough && !cut.is_held(worker, c);
            let mut order: Vec<_> = (0..chunks as u32).filter(is_lacking).collect();
            if order.is_empty() {
                continue;
            }
            order.sort_by_key(|&c| (copies[c as usize], (c + 1).wrapping_mul(shuffle)));
            order
                .truncate(lacking.min(ORDER_BYTES.div_ceil(chunk_bytes) as usize).min(most_chunks));
            order.iter().for_each(|&chunk| copies[chunk as usize] += 1);
            orders.push((address, order));
        }
        let given = orders.len();
        orders
            .into_iter()
            .for_each(|(address, chunks)| self.order_keys(address, id, chunks, Cause::Stock));
        given
    }

    /// The worker must have no other order.
    pub(crate) fn order_keys(
        &mut self,
        worker: Address,
        cut: Digest,
        chunks: Vec<u32>,
        cause: Cause,
    ) {
        let keys = chunks.iter().flat_map(|&chunk| &self.cuts[&cut].keys.chunks[chunk as usize]);
        let keys = Vec::from_iter(keys.copied());
        self.await_keys(worker, &keys, cause);
        chunks.iter().for_each(|&chunk| self.note_fetcher(worker, cut, chunk));
        self.commands.push_back(Command::Prefetch { worker, keys });
        let order = Some((cut, chunks, self.now + ORDER_TIMEOUT));
        self.fleet.workers[&worker].prefetch = Prefetch { order, is_downloading: true };
        self.rota.ordered.push(worker);
    }
}
