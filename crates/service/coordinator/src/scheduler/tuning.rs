//! Every number that steers scheduling, with its reason. `docs/scheduling.md` argues from them.

use crate::time::{MILLISECOND, SECOND, Time};

/// What an operator may change.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Jobs wait while fewer workers are connected.
    pub min_workers: usize,
    /// Circuits are cut for at least this many workers, however few are connected at the time.
    pub expected_workers: usize,
    /// How many workers are told to keep each chunk's keys at hand.
    pub key_copies: usize,
    /// Without it, a request moves only when its worker's session ends.
    pub hedging: bool,
    /// Ask every worker at each barrier before any is asked twice.
    pub spread: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { min_workers: 1, expected_workers: 4, key_copies: 3, hedging: true, spread: false }
    }
}

// What a step costs.

/// A step costs this quantile of the workers' times. It is an honest worker's time, whether a
/// third of the fleet are slow or a third are instant.
pub const QUANTILE: f64 = 0.4;
/// The share of the fleet that is assumed to attack, at most.
pub const ATTACKERS: f64 = 1.0 / 3.0;
/// With so many proven workers timed, strangers' times are ignored: their number has no bound.
pub const PROVEN_QUORUM: usize = 3;
/// No step is believed to cost more than this times the plan's estimate, plus the next. A busy
/// machine without AVX-512 takes 7 times the estimate.
pub const CEILING: Time = 32;
pub const CEILING_SLACK: Time = SECOND;
/// Until a step has been timed, it is allowed this times the estimate, plus [`CEILING_SLACK`].
/// It is also the ceiling, plus [`MISS`], while the voters are so few that attackers could outvote the rest.
pub const UNTIMED: Time = 10;
/// Shares of the first step: decoding keys that have just been fetched, and rebuilding a chunk's
/// state with no MSM.
pub const DECODING: f64 = 0.1;
pub const REBUILDING: f64 = 0.3;

// When a request is late.

/// A request is allowed this times what was booked for it. Neighbours slow a core by a third.
pub const STRETCH: f64 = 1.4;
/// On top of that, once for each spell of work: timers and scheduling on a busy machine.
pub const JITTER: Time = 20 * MILLISECOND;
/// A hedge must promise to win by this much, beyond all that it costs.
pub const MARGIN: Time = 10 * MILLISECOND;
/// From the second failure at one seat it goes to proven workers, and each further failure
/// doubles its hedges, up to 2 to this power at a time.
pub const MOST_DOUBLINGS: usize = 3;
/// Deadlines allow for a link this many times as slow as the median worker's, at most. A replica's
/// allow for no more than that in distance, either.
pub const SLACK: u64 = 3;
/// A replica has twice a share of the work, so it is allowed to be only this slow. Then it is drawn again.
pub const SLOWEST_REPLICA: f64 = 1.5;
/// When this many workers could not get a chunk's inputs, the coordinator looks for itself.
pub const UNAVAILABLE_LIMIT: u32 = 3;

// What a worker is believed, and forgiven.

/// Each verified proof may double the speed that a worker is credited with, up to this.
pub const FASTEST: f64 = 16.0;
/// A step's first answers may be instant garbage, beside which anybody is endlessly slow.
pub const SLOWEST: f64 = 32.0;
/// A slow worker that is given nothing is given the benefit of the doubt at this rate.
pub const HALF_LIFE: Time = 60 * SECOND;
/// Of a barrier, a worker gets at most this times the share that its credited speed earns. It lets
/// the rest carry on without half of the fleet.
pub const SHARE: f64 = 2.0;
/// A worker counts as busy for this much of what was booked, however soon it answers.
pub const LEAST_BUSY: f64 = 0.75;
/// After a failed proof, proven workers carry a run alone if that takes them at most so many times as long.
pub const OVERLOAD: usize = 8;
/// A request that is later than this is a miss. Less is common on an honest machine.
pub const MISS: Time = 100 * MILLISECOND;
/// A request that is handed back, or lost with its session, counts as at least so late. Its worker
/// also rests so long after a hand-back, or a store that is down would be asked in a tight loop.
pub const LOSS: Time = 250 * MILLISECOND;
/// A miss is held against a worker for as long as it lasted, doubled for each earlier one, up to this.
pub const LONGEST_PENALTY: Time = 60 * SECOND;
/// How long a worker under suspicion is given nothing, if the replay takes that long.
pub const SUSPICION: Time = 5 * SECOND;
/// Bytes a second: assumed until a worker reports its link, and the least that it may report.
pub const USUAL_LINK: u64 = 50_000_000;
pub const SLOWEST_LINK: u64 = 1_000_000;
/// Three missed heartbeats. No longer round trip is allowed for, either.
pub const SILENCE: Time = 1500 * MILLISECOND;
pub const PING_PERIOD: Time = 2 * SECOND;

// Placement.

/// Of the workers that hold nothing of a chunk, this many of the least busy are considered.
pub const LEAST_BUSY_CONSIDERED: usize = 3;
/// Preparing for a chunk delays every job that is running, and is charged for up to this many.
pub const LARGEST_CROWD: usize = 4;
/// For [`Tuning::spread`]: more than any difference of speed or cache could make up for.
pub const SPREADING_TOLL: Time = 60 * SECOND;
/// A new leader assigns nothing until workers have stopped arriving for this long, so that chunks
/// go back to those who hold them.
pub const QUIET: Time = 300 * MILLISECOND;
/// But for this long from the first, it also waits for those whom a journal names.
pub const HOLDERS_GRACE: Time = SECOND;
pub const LONGEST_GATHERING: Time = 3 * SECOND;
/// How often late requests are looked for, while there are any requests.
pub const PLANNING_PERIOD: Time = 8 * MILLISECOND;
/// For each worker and request, since each costs every plan a little. It is many times that cost.
pub const REST_AFTER_PLANNING: Time = 20;

// The queue of runs.

/// A job waits behind at most this many times its own rows from each other tenant.
pub const PATIENCE: u64 = 8;
/// So many jobs run together, to fill the time that workers spend at each other's barriers.
pub const OVERLAP: usize = 8;
/// But no more join two once each thread holds the state of so many rows, which is up to 1 GiB.
pub const ROWS_A_THREAD: u64 = 1 << 21;
/// Bounds the state that workers hold, and the journals in the coordinator's memory. Beyond it
/// each tenant may have one job, or another's tiny ones could keep it out.
pub const MAX_ADMITTED: usize = 32;
/// A tenant's upload starts early only while it has fewer runs than this, since it may stall.
pub const EARLY_RUNS: usize = 3;

// Prefetching keys.

/// How often the shares are looked at while no worker comes, goes or ends a download.
pub const PREFETCH_PERIOD: Time = SECOND;
/// At a time, so that a thousand workers who join together do not swamp the store.
pub const DOWNLOADS: usize = 48;
/// One order is for about this much, so that the shares follow a fleet that is still changing.
pub const ORDER_BYTES: u64 = 24 << 20;
pub const ORDER_CHUNKS: usize = 64;
pub const ORDER_TIMEOUT: Time = 60 * SECOND;
pub const AFTER_FAILURE: Time = 5 * SECOND;
/// Only this many cuts, the most recently used, are prefetched.
pub const CUTS: usize = 8;

// Bounds on what workers can make the leader remember.

pub const MAX_WORKERS: usize = 16_384;
pub const MAX_CLAIMS: usize = 16_384;
pub const MAX_THREADS: u32 = 256;
/// How long a worker that has gone is still listed, with its record.
pub const RETENTION: Time = 600 * SECOND;
/// Beyond this many proven identities, a new leader does not wait to forget those that have gone.
pub const MAX_PROVEN: usize = 32_768;

/// Small chunks balance better and are cheaper to hedge; large ones cost less for each gate.
pub fn log_chunk(gates: u64, workers: u64) -> u8 {
    // Each chunk also costs the leader, which shows from a few hundred on.
    let chunks = (workers * 5).div_ceil(2).min(workers + 64).min(512);
    let whole = gates.max(1).next_power_of_two().ilog2();
    // Beyond 4,096 chunks the coordinator's share of the work would show.
    let least = whole.saturating_sub(12).max(13);
    (gates / chunks).max(1).ilog2().clamp(least, least.max(17)).min(whole) as u8
}
