//! Workers follow the work from cell to cell, in the simulator's model.

use clap::Parser;
use shardproof_lab::simulator::{Phase, Swing, swing};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    settings: Swing,
}

const WORKERS: usize = 48;

fn phases(flags: &str) -> [Phase; 2] {
    let line = format!("simulate-lending --workers {WORKERS} --chunks 8 --phase-s 25 {flags}");
    swing(&Line::parse_from(line.split_whitespace()).settings).unwrap()
}

fn slowest(phases: &[Phase; 2], cell: usize) -> f64 {
    phases.iter().map(|phase| phase.latencies_s[cell].1).fold(0.0, f64::max)
}

fn assert_followed(phases: &[Phase; 2]) {
    let is_in_time = |phase: &Phase| phase.followed_s.is_some_and(|seconds| seconds <= 15);
    assert!(phases.iter().all(is_in_time), "{phases:?}");
}

#[test]
fn workers_follow_the_load_within_fifteen_seconds() {
    assert_followed(&phases("--load 0.7"));
}

#[test]
fn neither_a_backlog_in_one_cell_nor_a_crowd_in_another_starves_a_cell() {
    let phases = phases("--load 0.5 --trouble hog,crowd");
    assert!((1..4).all(|cell| slowest(&phases, cell) <= 30.0), "{phases:?}");
    assert!(phases[0].workers.iter().any(|all| 2 * all[0] > WORKERS), "{phases:?}");
}

#[test]
fn nor_does_the_backlog_starve_a_cell_whose_own_load_rises_late() {
    let phases = phases("--load 0.5 --trouble hog,crowd --seed 8");
    assert!((1..4).all(|cell| slowest(&phases, cell) <= 30.0), "{phases:?}");
}

#[test]
fn every_promise_holds_while_workers_are_lent_under_faults_and_some_cannot_move() {
    let phases = phases("--load 0.6 --trouble faults,stayers");
    assert!(phases.iter().all(|phase| phase.moves > 8), "{phases:?}");
}
