//! What the model plays.

use shardproof_scheduler::{MILLISECOND, SECOND, Time};

/// A fleet and its traffic.
#[derive(Clone, Copy)]
pub struct Scene {
    pub name: &'static str,
    pub workers: usize,
    pub tenants: usize,
    /// Tenants take them in turn. Every second one has 256 chunks, and the rest 1 to 128.
    pub circuits: usize,
    /// So many jobs are kept in flight,
    pub in_flight: usize,
    /// and so many more arrive in a second.
    pub rate: f64,
    /// The time between two workers' standing still, and between two machines' being replaced.
    pub fault_gap: Option<Time>,
    /// The arrivals are of tenants with this target, who share 60% of the fleet, and only they are
    /// timed. The jobs in flight are another tenant's.
    pub target: Option<Time>,
    /// Workers have one core, and jobs have 32 to 48 chunks, as 2^25 gates of stacked witnesses do.
    /// A circuit has four shards, all circuits have the same bases, and slices are downloaded.
    pub is_stacked: bool,
    /// It is one of the target's six cells, as `journal/the-target.md` has them.
    pub cell: Option<Cell>,
    /// The cell's jobs are those of the target's last run, with so many times each circuit's chunks.
    pub fineness: Option<[u64; 3]>,
    /// Without one, the leader's core thread takes no time.
    pub leader: Option<Leader>,
    /// As in the taped load, workers have one speed, and only its own link limits a worker's downloads.
    pub is_taped: bool,
    pub trial: Option<Trial>,
    /// Its second half is measured.
    pub length: Time,
}

/// The first half of the scene has a part of the fleet and of the load, and ends in a pause.
#[derive(Clone, Copy)]
pub struct Cell {
    /// That part. The other workers join as the pause begins.
    pub warm: f64,
    pub pause: Time,
    /// The time between two workers' being exchanged for those of other cells.
    pub lending_gap: Time,
}

/// The target on separate machines.
#[derive(Clone, Copy)]
pub struct Trial {
    /// Of its hosts.
    pub tenths_with_ifma: usize,
    /// What the average batch needs without IFMA, in ten barriers. Liars are then scaled with the
    /// fleet. If absent, batches are those of the first trial, with twelve.
    pub core_s: Option<f64>,
}

/// One whose barriers wait for no bucket.
#[derive(Clone, Copy)]
pub struct Leader {
    /// Of its core thread.
    pub slowness: f64,
    pub trouble: Trouble,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Trouble {
    None,
    /// A quarter of all answers are late by up to so much.
    Hiccups(Time),
    /// The leader stands still for the last 5 s of the first half.
    Stall,
    /// It is killed twice in the second half, and each time no work is assigned for 3 s.
    Takeovers,
}

const LONE: Scene = Scene {
    name: "lone-128",
    workers: 128,
    tenants: 1,
    circuits: 1,
    in_flight: 1,
    rate: 0.0,
    fault_gap: None,
    target: None,
    is_stacked: false,
    cell: None,
    fineness: None,
    leader: None,
    is_taped: false,
    trial: None,
    length: 240 * SECOND,
};
const BACKLOG: Scene = Scene { name: "backlog-128", tenants: 8, in_flight: 32, ..LONE };
const STREAM: Scene =
    Scene { name: "stream-1000", workers: 1000, tenants: 64, in_flight: 0, rate: 5.0, ..LONE };
const MARKET: Scene =
    Scene { name: "market-1000", circuits: 64, rate: 8.0, length: 600 * SECOND, ..STREAM };
const TARGETS: Scene = Scene {
    name: "targets-128",
    tenants: 4,
    in_flight: 60,
    rate: 0.3,
    target: Some(10 * SECOND),
    length: 2400 * SECOND,
    ..LONE
};
const STACKED: Scene =
    Scene { name: "stacked-1000", circuits: 64, rate: 15.0, is_stacked: true, ..STREAM };
const GROWN: Cell = Cell { warm: 0.25, pause: 60 * SECOND, lending_gap: 500 * MILLISECOND };
const CELL: Scene = Scene {
    name: "cell-grown",
    workers: 168,
    tenants: 11,
    circuits: 3,
    rate: 2.5,
    cell: Some(GROWN),
    ..STREAM
};
const TAIL: Scene = Scene {
    name: "tail-39-126",
    cell: Some(Cell { warm: 1.0, pause: 0, lending_gap: 5 * SECOND }),
    fineness: Some([1, 1, 2]),
    length: 600 * SECOND,
    ..CELL
};
const WHOLE: Scene = Scene {
    name: "whole-1000",
    workers: 1000,
    tenants: 64,
    rate: 15.0,
    cell: Some(Cell { warm: 1.0, pause: 0, lending_gap: 3600 * SECOND }),
    leader: leader(1.0, Trouble::None),
    length: 400 * SECOND,
    ..TAIL
};
const TAPED: Scene =
    Scene { name: "taped-1000", circuits: 1, is_taped: true, length: 50 * SECOND, ..WHOLE };
const THIRD: Scene = Scene { name: "third-333", workers: 333, tenants: 22, rate: 5.0, ..WHOLE };
const TRIAL: Scene = Scene {
    name: "trial-plain",
    cell: Some(Cell { warm: 0.0, pause: 90 * SECOND, lending_gap: 3600 * SECOND }),
    fineness: Some([1; 3]),
    trial: hosts(0),
    length: 600 * SECOND,
    ..WHOLE
};
const QUARTER: Scene =
    Scene { name: "quarter-full", workers: 256, tenants: 16, rate: 3.75, ..TRIAL };
/// The second trial on separate machines, as `journal/queues-after-a-stop.md` compares them.
const STOPS: Scene = Scene {
    name: "quarter-stops-50",
    trial: batches(0, 50.0),
    leader: leader(1.8, Trouble::Takeovers),
    ..QUARTER
};
/// One of the whole target's three cells.
const CELL_STOPS: Scene = Scene {
    name: "trial-stops-42",
    workers: 333,
    tenants: 22,
    rate: 5.0,
    trial: batches(0, 42.0),
    ..STOPS
};

impl Scene {
    /// See [`Trial::core_s`].
    pub fn core_s(self) -> Option<f64> {
        self.trial?.core_s
    }
}

const fn hosts(tenths_with_ifma: usize) -> Option<Trial> {
    Some(Trial { tenths_with_ifma, core_s: None })
}

const fn batches(tenths_with_ifma: usize, core_s: f64) -> Option<Trial> {
    Some(Trial { tenths_with_ifma, core_s: Some(core_s) })
}

const fn leader(slowness: f64, trouble: Trouble) -> Option<Leader> {
    Some(Leader { slowness, trouble })
}

pub const SCENES: [Scene; 52] = [
    LONE,
    BACKLOG,
    Scene { name: "faults-128", in_flight: 0, rate: 0.55, fault_gap: Some(4 * SECOND), ..BACKLOG },
    Scene { name: "overload-128", tenants: 64, in_flight: 1000, ..LONE },
    Scene { name: "market-250", workers: 250, tenants: 16, circuits: 16, rate: 2.0, ..STREAM },
    Scene { name: "lone-1000", workers: 1000, ..LONE },
    Scene { name: "backlog-1000", workers: 1000, tenants: 64, in_flight: 256, ..LONE },
    STREAM,
    MARKET,
    Scene { name: "cold-1000", length: 120 * SECOND, ..MARKET },
    Scene { name: "faults-1000", fault_gap: Some(500 * MILLISECOND), ..MARKET },
    Scene { name: "stream-4000", workers: 4000, ..STREAM },
    Scene { name: "live-10000", tenants: 250, in_flight: 10_000, ..LONE },
    TARGETS,
    Scene { name: "targets-faults", fault_gap: Some(4 * SECOND), ..TARGETS },
    STACKED,
    Scene { name: "stacked-faults", fault_gap: Some(500 * MILLISECOND), ..STACKED },
    CELL,
    Scene { name: "cell-sudden", cell: Some(Cell { pause: 0, ..GROWN }), ..CELL },
    Scene { name: "cell-cold", cell: Some(Cell { warm: 0.0, ..GROWN }), ..CELL },
    Scene { name: "cell-restless", cell: Some(Cell { lending_gap: SECOND / 8, ..GROWN }), ..CELL },
    Scene {
        name: "cell-warm",
        cell: Some(Cell { warm: 1.0, pause: 0, lending_gap: 5 * SECOND }),
        length: 600 * SECOND,
        ..CELL
    },
    Scene {
        name: "cell-quarter",
        workers: 42,
        rate: 0.625,
        cell: Some(Cell { warm: 1.0, pause: 0, lending_gap: 2 * SECOND }),
        length: 600 * SECOND,
        ..CELL
    },
    TAIL,
    Scene { name: "tail-39-63", fineness: Some([1; 3]), ..TAIL },
    Scene { name: "tail-78-126", fineness: Some([2; 3]), ..TAIL },
    Scene { name: "tail-78-252", fineness: Some([2, 2, 4]), ..TAIL },
    Scene { name: "tail-156-252", fineness: Some([4; 3]), ..TAIL },
    Scene { name: "tail-large", workers: 260, rate: 4.0, ..TAIL },
    Scene { name: "tail-busy", rate: 4.0, ..TAIL },
    WHOLE,
    THIRD,
    TRIAL,
    Scene { name: "trial-mixed", trial: hosts(5), ..TRIAL },
    Scene { name: "trial-ifma", trial: hosts(10), ..TRIAL },
    QUARTER,
    Scene { name: "quarter-light", rate: 1.5, length: 300 * SECOND, ..QUARTER },
    STOPS,
    Scene { name: "quarter-stops-half", tenants: 8, rate: 1.92, ..STOPS },
    Scene { name: "quarter-stops-42", trial: batches(0, 42.0), ..STOPS },
    Scene { name: "quarter-stops-36", trial: batches(0, 36.0), ..STOPS },
    CELL_STOPS,
    Scene { name: "trial-stops-36", trial: batches(0, 36.0), ..CELL_STOPS },
    Scene { name: "trial-stops-mixed", trial: batches(5, 50.0), ..CELL_STOPS },
    Scene { name: "trial-stops-ifma", trial: batches(10, 50.0), ..CELL_STOPS },
    TAPED,
    Scene { name: "taped-333", workers: 333, tenants: 22, rate: 5.0, ..TAPED },
    Scene { name: "taped-busy", rate: 25.0, ..TAPED },
    Scene { name: "late-workers", leader: leader(1.5, Trouble::Hiccups(SECOND / 2)), ..TAPED },
    Scene { name: "late-leader", leader: leader(3.0, Trouble::None), ..TAPED },
    Scene { name: "late-doubled", rate: 30.0, leader: leader(3.0, Trouble::None), ..TAPED },
    Scene {
        name: "late-stalled",
        rate: 12.0,
        length: 100 * SECOND,
        leader: leader(3.0, Trouble::Stall),
        ..TAPED
    },
];
