//! The scheduler alone under a market's load, in virtual time: how busy it keeps a fleet, and what
//! that costs its own thread. Nothing is proved, so a thousand workers take seconds.
//!
//! `cargo bench -p shardproof-scheduler -- [PART OF A NAME] [SEED]`

mod machine;
mod store;
mod world;

use shardproof_scheduler::{MILLISECOND, SECOND, Time};

use self::world::World;

/// A fleet and its traffic.
#[derive(Clone, Copy)]
struct Scene {
    name: &'static str,
    workers: usize,
    tenants: usize,
    /// Tenants take them in turn. Every second one has 256 chunks, and the rest 1 to 128.
    circuits: usize,
    /// So many jobs are kept in flight,
    in_flight: usize,
    /// and so many more arrive in a second.
    rate: f64,
    /// The time between two workers' standing still, and between two machines' being replaced.
    fault_gap: Option<Time>,
    /// The arrivals are of tenants with this target, who share 60% of the fleet, and only they are
    /// timed. The jobs in flight are another tenant's.
    target: Option<Time>,
    /// Workers have one core, and jobs have 32 to 48 chunks, as 2^25 gates of stacked witnesses do.
    /// A circuit has four shards, all circuits have the same bases, and slices are downloaded.
    is_stacked: bool,
    /// It is one of the target's six cells, as `journal/the-target.md` has them.
    cell: Option<Cell>,
    /// The cell's jobs are those of the target's last run, with so many times each circuit's chunks.
    fineness: Option<[u64; 3]>,
    /// Its second half is measured.
    length: Time,
}

/// The first half of the scene has a part of the fleet and of the load, and ends in a pause.
#[derive(Clone, Copy)]
struct Cell {
    /// That part. The other workers join as the pause begins.
    warm: f64,
    pause: Time,
    /// The time between two workers' being exchanged for those of other cells.
    lending_gap: Time,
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
const SCENES: [Scene; 29] = [
    LONE,
    BACKLOG,
    Scene { name: "faults-128", in_flight: 0, rate: 0.55, fault_gap: Some(4 * SECOND), ..BACKLOG },
    Scene { name: "overload-128", tenants: 64, in_flight: 1000, ..LONE },
    Scene { name: "market-250", workers: 250, tenants: 16, circuits: 16, rate: 2.0, ..STREAM },
    Scene { name: "lone-1000", workers: 1000, ..LONE },
    Scene { name: "backlog-1000", workers: 1000, tenants: 64, in_flight: 256, ..LONE },
    STREAM,
    MARKET,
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
];

fn main() {
    let mut args = std::env::args().skip(1).filter(|arg| !arg.starts_with('-'));
    let part = args.next().unwrap_or_default();
    let seed = args.next().map_or(0, |seed| seed.parse().expect("a seed is a number"));
    for scene in SCENES.into_iter().filter(|scene| scene.name.contains(&part)) {
        let mut tally = World::new(scene, seed).play();
        tally.latencies.sort_unstable();
        tally.errors.sort_unstable_by(f64::total_cmp);
        let (jobs, span) = (tally.jobs as f64, (scene.length / 2) as f64);
        let latency = |share: f64| {
            let place = (tally.latencies.len() as f64 * share) as usize;
            tally.latencies.get(place).map_or(f64::NAN, |&it| it as f64 / 1e6)
        };
        println!(
            "{:14} {:5.2} jobs/s, median {:5.1} s, 99% {:5.1} s, {:4.1}% busy, {:4.1}% hedged; \
             a job: {:5.1} MB of keys, {:6.1} ms of scheduling, its end {:2.0}% off",
            scene.name,
            jobs * 1e6 / span,
            latency(0.5),
            latency(0.99),
            100.0 * tally.busy as f64 / span / scene.workers as f64,
            100.0 * tally.hedges as f64 / tally.requests as f64,
            tally.key_bytes as f64 / 1e6 / jobs,
            tally.scheduling.as_secs_f64() * 1e3 / jobs,
            100.0 * tally.errors.get(tally.errors.len() / 2).unwrap_or(&f64::NAN),
        );
    }
}
