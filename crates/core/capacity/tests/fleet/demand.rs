//! What tenants and workers can do to the bill.

use std::{f64::consts::TAU, time::Duration};

use shardproof_capacity::{Forecast, Load, Sizing};
use shardproof_protocol::{Address, api::ReadyWorker};

use crate::world::World;

/// Returns the share of the bill that went into proofs, and the slowest job.
fn follow(seed: u64, period: u64, shape: fn(f64) -> f64) -> (f64, u64) {
    let mut world = World::new(500, seed);
    world.run_loaded(300, |_| 20.0);
    let (billed, done) = (world.billed, world.done());
    world.slowest = 0;
    let wave = |second| (1.0 - (TAU * second as f64 / period as f64).cos()) / 2.0;
    world.run_loaded(4 * period, |second| 20.0 + 80.0 * shape(wave(second)));
    ((world.done() - done) / (world.billed - billed), world.slowest)
}

#[test]
fn a_load_that_rises_and_falls_fivefold_is_followed_closely() {
    for (name, shape) in [("wave", f64::from as fn(f64) -> f64), ("steps", f64::round)] {
        for (seed, period) in (0..4).flat_map(|seed| [(seed, 900), (seed, 3600)]) {
            let (used, slowest) = follow(seed, period, shape);
            println!("{name}, {period} s, seed {seed}: {used:.3} used, slowest {slowest} s");
            assert!(used >= 0.65 && slowest <= 90, "{name}, {period} s, seed {seed}");
        }
    }
}

#[test]
fn an_idle_service_has_no_machine_and_its_first_job_gets_one() {
    let mut world = World::new(500, 0);
    world.run(200);
    assert_eq!(world.starts, 0);
    world.submit("a", 0.001);
    world.run(300);
    assert_eq!((world.starts, world.slowest, world.machines.len()), (1, 46, 0));
}

#[test]
fn one_rollup_with_a_batch_every_ninety_seconds_keeps_up_on_a_few_cores() {
    let mut world = World::new(500, 0);
    for batch in 0..40 {
        world.slowest = if batch == 2 { 0 } else { world.slowest };
        world.submit("tollgate", 150.0);
        world.run(90);
    }
    assert!(
        world.slowest <= 90 && world.billed < 8.0 * 3600.0,
        "{} {}",
        world.slowest,
        world.billed
    );
}

#[test]
fn cores_wait_for_a_tenant_with_a_target_until_it_has_long_been_idle() {
    let mut world = World::new(500, 0);
    world.tenant("a").target = Some(10);
    for batch in 0..10 {
        world.slowest = if batch == 1 { 0 } else { world.slowest };
        world.submit("a", 150.0);
        world.run(300);
    }
    assert!(world.slowest <= 10, "{}", world.slowest);
    world.run(400);
    assert_eq!(world.machines.len(), 0);
}

#[test]
fn a_deadline_brings_cores_sooner_but_never_sooner_than_a_start() {
    let wanted = |deadline| {
        let mut world = World::new(0, 0);
        world.tenant("a").deadline = deadline;
        world.submit("a", 360.0);
        world.run(200);
        world.wanted()
    };
    assert_eq!([None, Some(100), Some(60), Some(1)].map(wanted), [6, 7, 8, 8]);
}

#[test]
fn a_tenant_that_floods_and_cancels_pays_for_what_it_makes_the_operator_rent() {
    for (queued, pause) in [(1, 1), (5, 40), (40, 5), (46, 100), (60, 60), (100, 200), (300, 100)] {
        let mut world = World::new(5000, 0);
        world.tenant("eve").deadline = Some(1);
        while world.now < 3600 {
            (0..64).for_each(|_| world.submit("eve", 1e4));
            world.run(queued);
            world.tenant("eve").jobs.clear();
            world.run(pause);
            assert!(world.wanted() <= 256);
        }
        // Beyond the 8 cores that any tenant with work is granted.
        let ratio = (world.billed - 8.0 * world.now as f64) / world.done().max(1.0);
        println!("{queued} s queued, {pause} s not: {ratio:.1}");
        assert!(ratio <= 12.0, "{queued} s queued, {pause} s not: {ratio}");
    }
}

#[test]
fn no_job_of_a_tenant_with_a_target_is_worth_more_than_its_limit() {
    let mut world = World::new(5000, 0);
    world.tenant("eve").target = Some(10);
    (0..64).for_each(|_| world.submit("eve", 1e6));
    world.run(600);
    assert_eq!(world.wanted(), 256);
}

#[test]
fn workers_who_stall_every_job_cannot_make_the_fleet_grow() {
    let mut world = World::new(5000, 0);
    world.faults.no_show = 1.0;
    world.run_loaded(3600, |_| 100.0);
    assert_eq!(world.wanted(), 4 * 8);
}

#[test]
fn other_peoples_workers_count_only_once_they_are_proven() {
    let machines = |proven| {
        let mut world = World::new(500, 0);
        world.others = vec![ReadyWorker { address: Address([1; 20]), cores: 4, proven }];
        world.submit("a", 1e4);
        world.run(30);
        world.machines.len()
    };
    assert_eq!([false, true].map(machines), [4, 2]);
}

#[test]
fn a_worker_that_overstates_its_cores_cannot_keep_the_fleet_from_growing() {
    let mut world = World::new(500, 0);
    world.others = vec![ReadyWorker { address: Address([1; 20]), cores: 256, proven: true }];
    world.submit("a", 1e6);
    world.run(900);
    assert!(world.machines.len() >= 16, "{}", world.machines.len());
}

#[test]
fn a_worker_that_comes_and_goes_costs_no_more_than_its_absence() {
    let bill = |present: u64, absent: u64| {
        let mut world = World::new(500, 0);
        world.tenant("a").target = Some(10);
        while world.now < 3600 {
            let is_here = world.now % (present + absent) < present;
            let other = ReadyWorker { address: Address([1; 20]), cores: 20, proven: true };
            world.others = Vec::from_iter(is_here.then_some(other));
            if world.now.is_multiple_of(100) {
                world.submit("a", 150.0);
            }
            world.run(1);
        }
        (world.billed, world.starts)
    };
    let [(alone, starts), (helped, _)] = [bill(0, 1), bill(1, 0)];
    assert!(helped < alone / 2.0);
    assert_eq!(bill(10, 2).0, helped, "a moment's lateness starts nothing");
    assert_eq!(bill(30, 30).1, starts);
    for (present, absent) in [(1, 6), (30, 30), (65, 6), (120, 50)] {
        assert!(bill(present, absent).0 <= alone, "{present} s here, {absent} s away");
    }
}

#[test]
fn a_tenant_and_its_spans_have_one_limit_of_cores() {
    let mut forecast =
        Forecast::new(Duration::ZERO, Sizing { tenant_cores: 100, ..Sizing::default() });
    let much = Duration::from_secs(1 << 20);
    let load = |name: &str| Load {
        tenant: name.into(),
        done: much,
        queued: much,
        job: much,
        target: None,
        deadline: None,
    };
    forecast.observe(Forecast::PERIOD, ["north.spans", "north", "south"].map(load));
    assert_eq!(forecast.wanted_cores(), 200);
}
