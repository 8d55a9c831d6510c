//! Large jobs in the simulator's model. Time is virtual, so latencies can be held to their targets.

use clap::Parser;
use shardproof_lab::simulator::{Figures, Scenario, Settings, time};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    settings: Settings,
}

/// 2^22 gates on 24 workers, and 2^25 on 128.
const SMALL: &str = "--workers 24 --chunks 64 --log-chunk 16 --upload-ms 200 --jobs 20";
const FULL: &str = "--jobs 3";

fn figures(scenario: Scenario, flags: &str) -> Figures {
    let line = Line::parse_from(["simulate-fleet"].into_iter().chain(flags.split_whitespace()));
    time(scenario, &line.settings).unwrap()
}

fn slowest(figures: &Figures) -> f64 {
    figures.each_job_s.iter().copied().fold(0.0, f64::max)
}

/// Holds the slowest job to `times × T + seconds`, on both fleets.
fn hold(scenario: Scenario, times: f64, seconds: f64) {
    for fleet in [SMALL, FULL] {
        let figures = figures(scenario, fleet);
        assert!(
            slowest(&figures) <= times * figures.clean_latency_s + seconds,
            "{fleet}: {figures:?}"
        );
    }
}

#[test]
fn a_seed_fixes_every_latency() {
    let run = |seed| {
        figures(Scenario::Spoilers, &format!("--workers 10 --chunks 16 --jobs 2 --seed {seed}"))
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn a_clean_fleet_is_steady_and_hedges_little() {
    for fleet in [SMALL, FULL] {
        let figures = figures(Scenario::Clean, fleet);
        assert!(
            slowest(&figures) <= 1.2 * figures.clean_latency_s && figures.work <= 1.03,
            "{figures:?}"
        );
    }
}

#[test]
fn workers_who_keep_reconnecting_cannot_break_the_target() {
    hold(Scenario::Rejoin, 3.0, 2.0);
}

#[test]
fn nor_can_a_staircase_of_late_answers() {
    hold(Scenario::Staircase, 3.0, 2.0);
}

#[test]
fn nor_can_workers_who_understate_their_time() {
    hold(Scenario::Understated, 3.0, 2.0);
}

#[test]
fn nor_can_one_who_claims_every_chunk_and_answers_garbage() {
    hold(Scenario::Grab, 3.0, 2.0);
}

#[test]
fn nor_can_a_crowd_of_fresh_identities() {
    hold(Scenario::Crowd, 3.0, 2.0);
}

#[test]
fn a_false_opening_costs_at_most_a_second() {
    hold(Scenario::FalseOpening, 1.0, 1.0);
}

#[test]
fn the_backstop_alone_ends_a_full_size_job_within_a_minute() {
    let figures = figures(Scenario::Rigged, FULL);
    assert!(slowest(&figures) <= 60.0, "{figures:?}");
}
