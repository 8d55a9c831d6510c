//! What the leader has measured of a circuit's witnesses by calculating some itself. The size of a
//! lot and the time that a worker gets follow from that.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardproof_digest::Digest;
use shardproof_protocol::Commission;
use shardproof_prover::{CutKey, Examiner};

/// Evidence has all the shards.
const MAX_SHARD_BYTES: u64 = 128 << 20;
const MAX_SHARDS: usize = 512;
const MAX_CALCULATOR_BYTES: u64 = 32 << 20;
const MAX_WITNESS_TIME: Duration = Duration::from_secs(10);
/// Of a lot's JSON and public inputs together, which travel in its order.
const MAX_INPUT_BYTES: usize = 512 << 10;
/// A lot takes about this long, unless it is one witness.
const LOT_TIME: Duration = Duration::from_millis(250);
/// A batch of as many inputs has at least so many lots.
const LEAST_LOTS: usize = 8;
/// For reading a shard, and for slicing and examining one witness's row.
const NANOSECONDS_A_ROW: u64 = 1000;
const KEPT_BYTES: usize = 2 << 30;
const KEPT: usize = 1024;

/// A tenant, a circuit and a calculator.
pub type Name = (String, Digest, Digest);

#[derive(Clone)]
pub struct Pilot {
    pub examiner: Arc<Examiner>,
    /// The CPU time of one witness, from its input to its slices.
    time: Duration,
    /// The part of that which no input changes.
    slicing: Duration,
    /// Those of one witness in an answer.
    answer_bytes: usize,
}

/// The one that was used last is at the back.
#[derive(Default)]
pub struct Pilots(Mutex<VecDeque<(Name, Pilot)>>);

/// Whether workers could calculate this circuit, as far as sizes tell.
pub fn may_fit(key: &CutKey, calculator_bytes: u64) -> bool {
    key.verifying.relation.table().is_none()
        && key.chunks.len() <= MAX_SHARDS
        && key.chunks.iter().map(|it| it.shard_bytes).sum::<u64>() <= MAX_SHARD_BYTES
        && calculator_bytes <= MAX_CALCULATOR_BYTES
}

impl Pilot {
    /// From one witness's time in the calculator, and the length of all its slices.
    pub fn new(examiner: Arc<Examiner>, key: &CutKey, time: Duration, slice_bytes: u64) -> Self {
        let slicing = Duration::from_nanos(NANOSECONDS_A_ROW * key.gates);
        let answer_bytes = slice_bytes as usize + size_of::<u64>() * key.chunks.len();
        Self { examiner, time: time + slicing, slicing, answer_bytes }
    }

    /// The witnesses in a lot of so many `inputs`, if they fit workers at all.
    pub fn lot_size(&self, inputs: usize, longest_input: usize) -> Option<u8> {
        // Other witnesses may have longer slices.
        let fitting = (Commission::MAX_ANSWER_BYTES * 3 / 4 / self.answer_bytes)
            .min(MAX_INPUT_BYTES / longest_input);
        let timely = (LOT_TIME.div_duration_f64(self.time) as usize).min(inputs / LEAST_LOTS);
        let size = timely.clamp(1, u8::MAX.into()).min(fitting) as u8;
        (size > 0 && self.time <= MAX_WITNESS_TIME).then_some(size)
    }

    /// What a lot of this size is expected to take.
    pub fn cost(&self, size: u8) -> Duration {
        self.time * size.into()
    }

    /// What it earns, if a witness that was drawn from its batch has taken `time`. No witness of an
    /// answered lot has taken longer than the lot was given.
    pub fn pay(&self, size: u8, time: Duration) -> Duration {
        (time + self.slicing).min(self.patience(size)) * size.into()
    }

    /// How long a worker may take over it.
    pub fn patience(&self, size: u8) -> Duration {
        4 * self.cost(size) + Duration::from_secs(2)
    }
}

impl Pilots {
    pub fn get(&self, name: &Name) -> Option<Pilot> {
        let mut all = self.0.lock().expect("no holder panics");
        let at = all.iter().position(|(own, _)| own == name)?;
        let used = all.remove(at)?;
        all.push_back(used);
        all.back().map(|(_, pilot)| pilot.clone())
    }

    pub fn keep(&self, name: Name, pilot: Pilot) {
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|((tenant, circuit, _), _)| (tenant, circuit) != (&name.0, &name.1));
        all.push_back((name, pilot));
        let bytes = |(_, pilot): &(Name, Pilot)| pilot.examiner.memory_bytes();
        while all.len() > KEPT || all.iter().map(bytes).sum::<usize>() > KEPT_BYTES {
            all.pop_front();
        }
    }
}
