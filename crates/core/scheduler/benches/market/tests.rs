//! What the model must show. Its time is virtual.

#![allow(dead_code, reason = "only the benchmark prints every figure")]

mod machine;
mod scenes;
mod store;
mod world;

use shardproof_scheduler::SECOND;

use self::scenes::{Cell, Leader, SCENES, Scene, Trial, Trouble};
use self::world::{Tally, World};

fn play(name: &str, seed: u8) -> (Scene, Tally) {
    let scene = SCENES.into_iter().find(|it| it.name == name).unwrap();
    (scene, World::new(scene, seed).play())
}

/// Of the jobs that arrive in the scene's second half.
fn share_proved(name: &str, seed: u8) -> f64 {
    let (scene, tally) = play(name, seed);
    tally.jobs as f64 / scene.rate / (scene.length / 2 / SECOND) as f64
}

#[test]
fn a_cell_that_starts_with_no_keys_keeps_up_with_its_load() {
    for seed in 0..3 {
        let share = share_proved("cell-cold", seed);
        assert!(share > 0.9, "seed {seed}: {share}");
    }
}

#[test]
fn so_do_a_thousand_workers_in_the_second_minute_of_64_new_circuits() {
    let share = share_proved("cold-1000", 0);
    assert!(share > 0.9, "{share}");
}

#[test]
fn a_job_costs_the_leader_little_more_when_its_workers_or_itself_are_late() {
    let [healthy, late, doubled] =
        ["taped-1000", "late-workers", "late-doubled"].map(|it| play(it, 0));
    let [usual, work] = [&healthy, &late].map(|(_, it)| it.work / it.jobs);
    assert!(2 * work < 3 * usual, "{work} against {usual}");

    let ((_, healthy), (scene, doubled)) = (healthy, doubled);
    let cost = scene.leader.unwrap().slowness * healthy.leading as f64 / healthy.jobs as f64;
    let peak = (scene.length / 2) as f64 / cost;
    assert!(doubled.jobs as f64 > 0.9 * peak, "{} of {peak}", doubled.jobs);
}

#[test]
fn a_leader_at_four_fifths_of_its_capacity_recovers_from_a_stall() {
    let (scene, stalled) = play("late-stalled", 0);
    assert!(stalled.latencies[..100].iter().any(|&it| it > 9 * SECOND));
    let slowest = stalled.latencies.iter().rev().take(100).max().unwrap();
    assert!(*slowest < 8 * SECOND, "{slowest}");
    let leader = scene.leader.map(|it| Leader { trouble: Trouble::None, ..it });
    let calm = World::new(Scene { leader, ..scene }, 0).play();
    let [last, usual] =
        [stalled, calm].map(|it| it.latencies.iter().rev().take(100).sum::<u64>() / 100);
    assert!(10 * last < 11 * usual, "{last} against {usual}");
}

/// Its load is 84% of its cores, and it has proved nothing before.
#[test]
fn the_targets_fleet_without_ifma_proves_most_batches_in_time_and_fetches_few_keys() {
    let scene = SCENES.into_iter().find(|it| it.name == "trial-plain").unwrap();
    let tally = World::new(Scene { length: 240 * SECOND, ..scene }, 0).play();
    let late = tally.latencies.iter().filter(|&&it| it > 10 * SECOND).count() as u64;
    assert!(tally.jobs > 1600 && 10 * late < tally.jobs, "{late} of {} are late", tally.jobs);
    assert!(tally.key_bytes < 20_000_000 * tally.jobs, "{} bytes", tally.key_bytes);
}

#[test]
fn a_full_fleet_that_keeps_failing_meets_a_target_for_99_jobs_in_100() {
    for seed in 0..4 {
        let (scene, Tally { latencies, .. }) = play("targets-faults", seed);
        let late = latencies.iter().filter(|&&it| Some(it) > scene.target).count();
        assert!(latencies.len() > 300);
        assert!(100 * late <= latencies.len(), "{late} of {} are late", latencies.len());
    }
}
