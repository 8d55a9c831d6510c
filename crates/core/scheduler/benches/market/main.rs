//! The scheduler alone under a market's load, in virtual time: how busy it keeps a fleet, and what
//! that costs its own thread. Nothing is proved, so a thousand workers take seconds.
//!
//! `cargo bench -p shardproof-scheduler -- [PART OF A NAME] [SEED]`

mod machine;
mod scenes;
mod store;
mod world;

use shardproof_scheduler::{Cause, SECOND, Time};

use self::scenes::{Cell, SCENES, Scene, Trial, Trouble};
use self::world::{Tally, World};

fn main() {
    let mut args = std::env::args().skip(1).filter(|arg| !arg.starts_with('-'));
    let part = args.next().unwrap_or_default();
    let seed = args.next().map_or(0, |seed| seed.parse().expect("a seed is a number"));
    for scene in SCENES.into_iter().filter(|scene| scene.name.contains(&part)) {
        let mut tally = World::new(scene, seed).play();
        if scene.trial.is_some() {
            print_trial(scene, &tally);
        }
        tally.latencies.sort_unstable();
        tally.errors.sort_unstable_by(f64::total_cmp);
        let (jobs, span) = (tally.jobs as f64, (scene.length / 2) as f64);
        let latency = |share: f64| {
            let place = (tally.latencies.len() as f64 * share) as usize;
            tally.latencies.get(place).map_or(f64::NAN, |&it| it as f64 / 1e6)
        };
        println!(
            "{:14} {:5.2} jobs/s, median {:5.2} s, 99% {:5.2} s, {:4.1}% busy, {:4.1}% hedged; \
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
        if scene.leader.is_some() {
            let [first, middle, last] = tally.barriers.map(|it| it as f64 / 1e3 / jobs);
            println!(
                "{:14} barriers {first:4.0} + {middle:4.0} + {last:4.0} ms; the core thread {:4.1} ms \
                 and {:5.0} units a job; at most {} jobs at once",
                "",
                tally.leading as f64 / 1e3 / jobs,
                tally.work as f64 / jobs,
                tally.most_running,
            );
        }
    }
}

fn print_trial(scene: Scene, tally: &Tally) {
    let half = scene.length / 2;
    let of = |is_of: &dyn Fn(&(usize, bool, Time)) -> bool| {
        let all = tally.latencies.iter().zip(&tally.kinds).filter(|(_, kind)| is_of(kind));
        let mut all = Vec::from_iter(all.map(|(&time, _)| time));
        all.sort_unstable();
        let late = all.iter().filter(|&&it| it > 10 * SECOND).count();
        let median = all.get(all.len() / 2).map_or(f64::NAN, |&it| it as f64 / 1e6);
        format!("{late} of {} ({median:.1} s)", all.len())
    };
    println!(
        "{:14} over 10 s, with medians: {}; sha256 {}; spoiled {}; in the first 20 s {}; {} over 6 s",
        scene.name,
        of(&|_| true),
        of(&|kind| kind.0 == 2),
        of(&|kind| kind.1),
        of(&|kind| kind.2 < half + 20 * SECOND),
        tally.latencies.iter().filter(|&&it| it > 6 * SECOND).count(),
    );
    let each = |bytes: u64| bytes as f64 / 1e6 / tally.jobs as f64;
    let causes = Cause::ALL.map(|it| format!("{} {:.1}", it.name(), each(tally.ordered.keys(it))));
    let cores = Vec::from_iter(tally.busy_at.values().map(|it| it / half));
    println!(
        "{:14} MB a job: {:.1} before the load; {}. Busy cores by distance: {cores:?}",
        "",
        each(tally.early_key_bytes),
        causes.join(", "),
    );
}
