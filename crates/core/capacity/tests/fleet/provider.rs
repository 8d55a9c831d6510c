//! Providers, machines, leaders and scalers that fail.

use rand::RngExt;

use crate::world::{CORES, Faults, World};

fn busy_world(most: usize) -> World {
    let mut world = World::new(most, 0);
    world.run_loaded(600, |_| 60.0);
    world
}

#[test]
fn no_mix_of_failures_breaks_the_ceiling_stops_a_busy_machine_or_leaks_one() {
    for seed in 0..200 {
        let mut world = World::new(1 + seed as usize % 40, seed);
        for _ in 0..60 {
            let mut chance = || [0.0, 0.0, 0.3, 1.0][world.rng.random_range(0..4)];
            world.faults = Faults { start: chance(), stop: chance(), no_show: chance() };
            world.is_cut_off = world.rng.random_bool(0.1);
            match world.rng.random_range(0..6) {
                0 => world.restart_scaler(),
                1 => world.change_leader(),
                2 => world.machines.values_mut().step_by(2).for_each(|it| it.is_dead = true),
                _ => {}
            }
            let (seconds, load) = (world.rng.random_range(1..90), world.rng.random_range(0.0..2.0));
            let cores = load * world.bounds.most as f64;
            world.run_loaded(seconds, |_| cores);
        }
        (world.faults, world.is_cut_off) = Default::default();
        world.run(4000);
        assert!(world.tenants.values().all(|tenant| tenant.jobs.is_empty()), "seed {seed}");
        assert_eq!(world.machines.len(), 0, "seed {seed}");
    }
}

#[test]
fn a_restart_a_new_leader_or_an_outage_of_the_service_stops_no_machine() {
    let blows: [fn(&mut World); 3] =
        [World::restart_scaler, World::change_leader, |world| world.is_cut_off = true];
    for blow in blows {
        let mut world = World::new(500, 0);
        let steady = |world: &mut World, seconds| {
            for _ in 0..seconds {
                world.submit("a", 49.0);
                world.run(1);
            }
        };
        steady(&mut world, 1500);
        let before = (world.ready(), world.starts);
        blow(&mut world);
        steady(&mut world, 80);
        world.is_cut_off = false;
        steady(&mut world, 200);
        assert_eq!((world.ready(), world.starts), before);
    }
}

#[test]
fn the_machines_of_a_cell_that_is_away_are_replaced_but_not_given_up() {
    for most in [3, 6] {
        let mut world = World::new(most, 0);
        world.bounds.least = 3;
        world.restart_scaler();
        world.run(200);
        let before = world.ready();
        world.is_cell_away = true;
        world.run(400);
        world.is_cell_away = false;
        assert!(before.iter().all(|it| world.ready().contains(it)));
        world.run(100);
        assert_eq!((world.starts, world.ready().len()), (most as u64, 3));
    }
}

#[test]
fn a_machine_that_never_joins_is_replaced_while_a_cell_is_away() {
    let mut world = World::new(8, 0);
    (world.bounds.least, world.faults.no_show, world.is_cell_away) = (1, 1.0, true);
    world.restart_scaler();
    world.run(310);
    assert_eq!(world.starts, 2);
}

#[test]
fn dead_machines_are_replaced_within_seconds_and_then_stopped() {
    let mut world = busy_world(500);
    let starts = world.starts;
    world.machines.values_mut().step_by(2).for_each(|it| it.is_dead = true);
    world.run_loaded(7, |_| 60.0);
    assert!(world.starts >= starts + 15, "{} after {starts}", world.starts);
    world.run_loaded(330, |_| 60.0);
    assert!(world.machines.values().all(|it| !it.is_dead));
}

#[test]
fn a_machine_is_waited_for_however_long_its_work_takes() {
    let mut world = busy_world(500);
    world.machines.values_mut().for_each(|it| it.busy_until = 5000);
    world.bounds.most = 0;
    world.restart_scaler();
    let before = world.machines.len();
    world.run(4000);
    assert_eq!((world.machines.len(), world.ready().len()), (before, 0));
    world.run(500);
    assert_eq!(world.machines.len(), 0);
}

#[test]
fn a_draining_machine_is_taken_back_before_another_is_started() {
    let mut world = busy_world(500);
    world.machines.values_mut().for_each(|it| it.busy_until = 5000);
    world.run(300);
    let starts = world.starts;
    assert_eq!(world.ready().len(), 0);
    world.submit("a", 100.0);
    world.run(40);
    assert_eq!((world.starts, world.tenant("a").jobs.len()), (starts, 0));
}

#[test]
fn a_failing_provider_is_asked_seldom_and_the_fleet_recovers_with_it() {
    let refusing = Faults { start: 1.0, ..Faults::default() };
    let lying = Faults { no_show: 1.0, ..Faults::default() };
    for (faults, recovery) in [(refusing, 110), (lying, 460)] {
        let mut world = World::new(500, 0);
        (world.faults, world.bounds.least) = (faults, 20);
        world.restart_scaler();
        world.run(7200);
        assert!(world.starts < 180, "{}", world.starts);
        assert!(world.billed < 3.0 * f64::from(CORES) * 7200.0, "{}", world.billed);
        world.faults = Faults::default();
        world.run(recovery);
        assert_eq!(world.ready().len(), 20);
    }
}
