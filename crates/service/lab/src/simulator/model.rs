//! A scale model of a large job: chunks of 32 rows are really proved, lied about and judged, and
//! each takes the time and the bytes of a large chunk of the `payments` circuit.

use shardproof_protocol::Request;
use shardproof_prover::{Query, Step};
use shardproof_scheduler::{Key, Workload};
use shardproof_worker::Item;

use super::{MILLISECOND, SECOND, Time};

/// With one round a message, this gives as many barriers as a large chunk has.
pub const LOG_CHUNK: u8 = 5;
/// Of a two-core worker with AVX-512, over all the steps of one row.
const NANOSECONDS_A_ROW: f64 = 2300.0;
/// What a worker that lacks a chunk's state spends on it, as a share of all the steps.
const REBUILDING: f64 = 0.12;
/// The sum of the steps' shares, times the mean of the chance by which each is longer.
const ALL_STEPS: f64 = 1.05;
/// Of each of a chunk's two keys.
const KEY_BYTES_A_ROW: u64 = 46;
/// Of the blob store, for each chunk of a job: 900 MB/s at full size.
const STORE_BYTES_PER_S: u64 = 3_570_000;
const SLICE_BYTES_A_ROW: u64 = 1;
const LEADER_CORES: u64 = 4;
/// Decoding and adding one chunk's answer, on the leader.
const COMBINING: Time = 60;

#[derive(Clone, Copy, Debug)]
pub struct Model {
    /// Of the chunks that the small ones stand for.
    pub log_chunk: u8,
    pub chunks: u64,
    pub has_unlimited_store: bool,
}

/// A rented machine, and its way to the coordinators and the store.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub speed: f64,
    pub round_trip: Time,
    pub link_bytes_per_s: u64,
}

impl Hardware {
    /// Half are at full speed, 35% at 0.6 and 15% at 0.3. Whatever their speed, half are 20 ms away,
    /// 30% are 80 ms away on 100 Mbit/s, and 20% are 180 ms away.
    pub fn of(number: usize) -> Self {
        let speed = [1.0, 0.6, 0.3][[10, 17].partition_point(|&end| end <= number * 7 % 20)];
        // Rented machines of one kind differ too, and a few by much.
        let speed = speed / [1.0, 0.9, 1.1, 1.0, 1.25, 0.95, 1.0, 1.1, 0.9, 1.0, 1.7][number % 11];
        let site = [5, 8].partition_point(|&end| end <= (number + number / 20) % 10);
        let (round_trip_ms, mbit) = [(20, 500), (80, 100), (180, 500)][site];
        Self { speed, round_trip: round_trip_ms * MILLISECOND, link_bytes_per_s: mbit * 125_000 }
    }
}

impl Model {
    fn scale(self) -> u64 {
        1 << (self.log_chunk - LOG_CHUNK)
    }

    pub fn key_bytes(self) -> u64 {
        KEY_BYTES_A_ROW << self.log_chunk
    }

    pub fn rescale(self, workload: &mut Workload) {
        workload.chunk_rows *= self.scale();
        workload.steps.iter_mut().for_each(|step| step.estimate *= self.scale());
        let large = |key: &Key| Key { bytes: self.key_bytes(), ..*key };
        let chunks = workload.keys.chunks.iter().map(|keys| keys.iter().map(large).collect());
        workload.keys.chunks = chunks.collect();
    }

    pub fn computing(self, on: Hardware, request: &Request, has_state: bool) -> Time {
        let share = match (&request.query, request.query.step()) {
            (Query::Rounds { r, .. }, _) => {
                [0.06, 0.07, 0.1, 0.02].get(r.len()).map_or(0.005, |it| *it)
            }
            (_, Step::Wires) => 0.3,
            (_, Step::Helper) => 0.19,
            (_, Step::Open) => 0.2,
            (_, Step::Fold) => 0.05,
            _ => 0.005,
        };
        let rebuilding = if has_state || request.query == Query::Wires { 0.0 } else { REBUILDING };
        ((share + rebuilding) * NANOSECONDS_A_ROW * (1u64 << self.log_chunk) as f64
            / 1e3
            / on.speed) as Time
    }

    /// All the computing of a job, at full speed.
    pub fn job(self) -> Time {
        (ALL_STEPS * NANOSECONDS_A_ROW * (self.chunks << self.log_chunk) as f64 / 1e3) as Time
    }

    /// The time for which an input fills the worker's link.
    pub fn download(self, on: Hardware, item: Item) -> Time {
        let bytes_a_row =
            if matches!(item, Item::Key(_)) { KEY_BYTES_A_ROW } else { SLICE_BYTES_A_ROW };
        (bytes_a_row << self.log_chunk) * SECOND / on.link_bytes_per_s
    }

    /// The time for which a key fills the store's link.
    pub fn serving_a_key(self) -> Time {
        let bytes = if self.has_unlimited_store { 0 } else { self.key_bytes() };
        bytes * SECOND / (STORE_BYTES_PER_S * self.chunks)
    }

    /// `cost` is the plan's guess for a small chunk, on one core.
    pub fn leading(self, cost: Time) -> Time {
        if cost == 0 { COMBINING * self.chunks } else { cost * self.scale() / LEADER_CORES }
    }
}
