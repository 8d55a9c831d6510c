//! Large jobs in the simulator's model. Time is virtual, so latencies can be held to their targets.

use clap::Parser;
use shardproof_lab::bench::Scenario;
use shardproof_lab::simulator::{Figures, Settings, time};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    settings: Settings,
}

/// 2^22 gates on 24 workers, and 2^25 on 128.
const SMALL: &str = "--workers 24 --chunks 64 --log-chunk 16 --upload-ms 200 --jobs 20";
const FULL: &str = "--jobs 10";

/// Each with its target for the slowest job: `times × T + seconds`.
const REJOIN: Attack = (Scenario::Rejoin, 3.0, 2.0);
const STAIRCASE: Attack = (Scenario::Staircase, 3.0, 2.0);
const UNDERSTATED: Attack = (Scenario::Understated, 3.0, 2.0);
const GRAB: Attack = (Scenario::Grab, 2.0, 1.0);
type Attack = (Scenario, f64, f64);

fn settings(flags: &str) -> Settings {
    Line::parse_from(["simulate-fleet"].into_iter().chain(flags.split_whitespace())).settings
}

fn figures(scenario: Scenario, flags: &str) -> Figures {
    time(scenario, &settings(flags)).unwrap()
}

fn slowest(figures: &Figures) -> f64 {
    figures.each_job_s.iter().copied().fold(0.0, f64::max)
}

fn hold((scenario, times, seconds): Attack, flags: &str) -> Figures {
    let figures = figures(scenario, flags);
    let target = times * figures.clean_latency_s + seconds;
    assert!(slowest(&figures) <= target, "{scenario:?} {flags}, over {target} s: {figures:?}");
    figures
}

fn hold_on_both_fleets(attack: Attack) -> [Figures; 2] {
    [SMALL, FULL].map(|fleet| hold(attack, fleet))
}

/// The liar comes back under a new key, and must spoil one attempt in most jobs, and never two.
fn hold_a_liar(lie: &str, fleet: &str, times: f64, seconds: f64) {
    let figures = hold((Scenario::Cheater, times, seconds), &format!("{fleet} --lie {lie}"));
    check_attempts(lie, &figures);
}

fn check_attempts(lie: &str, figures: &Figures) {
    let spoiled = figures.attempts.iter().filter(|&&attempts| attempts == 2).count();
    assert!(2 * spoiled > figures.attempts.len(), "{lie} seldom lands: {figures:?}");
    assert!(figures.attempts.iter().all(|&attempts| attempts <= 2), "{lie}: {figures:?}");
}

#[test]
fn a_seed_fixes_every_latency() {
    let flags = |seed| format!("--workers 10 --chunks 16 --jobs 3 --failover --seed {seed}");
    for scenario in settings("").scenarios() {
        let [first, again, other] = [1, 1, 2].map(|seed| figures(scenario, &flags(seed)));
        assert_eq!(first, again, "{scenario:?}");
        assert_ne!(first, other, "{scenario:?}");
    }
}

#[test]
fn a_clean_fleet_is_steady_and_hedges_little() {
    for (seed, fleet) in (0..4).flat_map(|seed| [(seed, SMALL), (seed, FULL)]) {
        let figures = hold((Scenario::Clean, 1.2, 0.0), &format!("{fleet} --seed {seed}"));
        assert!(figures.waste <= 0.02, "{figures:?}");
        assert!(figures.attempts.iter().all(|&it| it == 1), "{figures:?}");
    }
}

#[test]
fn a_straggler_costs_little() {
    hold_on_both_fleets((Scenario::Straggler, 1.5, 1.0));
}

#[test]
fn workers_who_keep_reconnecting_cannot_break_the_target() {
    hold_on_both_fleets(REJOIN);
}

#[test]
fn nor_can_a_staircase_of_late_answers() {
    hold_on_both_fleets(STAIRCASE);
}

#[test]
fn nor_can_workers_who_understate_their_time() {
    hold_on_both_fleets(UNDERSTATED);
}

#[test]
fn nor_can_one_who_claims_every_chunk_and_answers_garbage() {
    assert!(hold_on_both_fleets(GRAB).iter().all(|figures| figures.verdicts > 0));
}

#[test]
fn nor_can_a_crowd_of_fresh_identities() {
    hold_on_both_fleets((Scenario::Crowd, 3.0, 2.0));
}

#[test]
fn false_wires_at_most_double_a_full_size_job() {
    hold_a_liar("lie:wires", FULL, 2.0, 0.0);
}

/// Nor may it take longer than it did at 80150ee.
#[test]
fn one_liar_at_most_doubles_a_full_size_job() {
    let figures = figures(Scenario::Cheater, &format!("{FULL} --lie garbage"));
    check_attempts("garbage", &figures);
    assert!(slowest(&figures) <= 7.379, "{figures:?}");
    let is_in_time = slowest(&figures) <= 2.0 * figures.clean_latency_s;
    assert!(is_in_time, "garbage more than doubles a job: {figures:?}");
}

/// See journal/bugs/cold-start-sends-jobs-far.md.
fn hold_small_jobs(cases: impl Iterator<Item = String>) {
    let ratio = |flags: String| {
        let figures = figures(Scenario::Cheater, &format!("{SMALL} {flags}"));
        (slowest(&figures) / figures.clean_latency_s, flags)
    };
    let misses = Vec::from_iter(cases.map(ratio).filter(|it| it.0 > 2.0));
    assert!(misses.is_empty(), "a liar more than doubles a job: {misses:?}");
}

#[test]
fn one_liar_at_most_doubles_a_small_job() {
    let lies = |seed| ["garbage", "lie:wires"].map(|lie| format!("--lie {lie} --seed {seed}"));
    hold_small_jobs((0..=4).flat_map(lies));
}

#[test]
fn one_liar_at_most_doubles_a_small_job_soon_after_a_cold_start() {
    hold_small_jobs((9..40).map(|seed| format!("--seed {seed}")));
}

#[test]
fn one_liar_costs_a_small_job_at_most_a_second_more_than_that() {
    ["garbage", "lie:wires"].into_iter().for_each(|lie| hold_a_liar(lie, SMALL, 2.0, 1.0));
}

#[test]
fn a_false_opening_costs_at_most_a_second() {
    [SMALL, FULL].into_iter().for_each(|fleet| hold_a_liar("lie:open", fleet, 1.0, 1.0));
}

#[test]
fn a_false_opening_costs_at_most_a_second_with_any_seed() {
    let figures = figures(Scenario::Cheater, &format!("{FULL} --lie lie:open --seed 3"));
    let is_in_time = slowest(&figures) <= figures.clean_latency_s + 1.0;
    assert!(is_in_time, "it costs more: {figures:?}");
}

#[test]
fn a_false_opening_costs_at_most_two_with_that_one() {
    hold_a_liar("lie:open", &format!("{FULL} --seed 3"), 1.0, 2.0);
}

#[test]
fn a_colluding_fifth_spoil_most_jobs_and_the_median_one_takes_two_and_a_half_times_as_long() {
    for fleet in [SMALL, FULL] {
        let mut figures = figures(Scenario::Spoilers, fleet);
        let middle = figures.attempts.len() / 2;
        figures.each_job_s.sort_by(f64::total_cmp);
        figures.attempts.sort_unstable();
        let is_in_time = figures.each_job_s[middle] <= 2.5 * figures.clean_latency_s;
        assert!(is_in_time && figures.attempts[middle] > 1, "{figures:?}");
    }
}

#[test]
fn a_colluding_third_with_verified_work_cannot_hold_a_job_for_long() {
    let small = hold((Scenario::Sleepers, 6.0, 0.0), SMALL);
    let full = hold((Scenario::Sleepers, 0.0, 90.0), FULL);
    assert!(small.attempts[0] > 2 && full.attempts[0] > 2, "{small:?} {full:?}");
}

#[test]
fn a_colluding_third_cannot_hold_a_full_size_job_for_thirty_seconds() {
    for seed in 0..=4 {
        let figures = figures(Scenario::Sleepers, &format!("{FULL} --seed {seed}"));
        assert!(slowest(&figures) <= 30.0, "it is over 30 s: {figures:?}");
    }
}

/// What a change of leader in each job adds to the slowest.
fn cost_of_a_failover(fleet: &str) -> f64 {
    let figures = figures(Scenario::Failover, fleet);
    assert_eq!(figures.failovers as usize, figures.each_job_s.len());
    slowest(&figures) - figures.clean_latency_s
}

#[test]
fn a_new_leader_in_every_job_adds_to_the_targets_only_what_it_costs_a_clean_job() {
    let failover = cost_of_a_failover(FULL);
    for (scenario, times, seconds) in [REJOIN, STAIRCASE, UNDERSTATED] {
        let figures = hold((scenario, times, seconds + failover), &format!("{FULL} --failover"));
        assert_eq!(figures.failovers as usize, figures.each_job_s.len());
    }
}

#[test]
fn a_new_leader_adds_no_more_beside_one_who_claims_every_chunk() {
    let (scenario, times, seconds) = GRAB;
    let figures = figures(scenario, &format!("{FULL} --failover"));
    let target = times * figures.clean_latency_s + seconds + cost_of_a_failover(FULL);
    assert!(slowest(&figures) <= target, "it is over {target} s: {figures:?}");
}

#[test]
fn a_new_leader_adds_at_most_a_second_more_beside_that_one() {
    let (scenario, times, seconds) = GRAB;
    let seconds = seconds + cost_of_a_failover(FULL) + 1.0;
    let figures = hold((scenario, times, seconds), &format!("{FULL} --failover"));
    assert_eq!(figures.failovers as usize, figures.each_job_s.len());
}

#[test]
fn a_worker_that_falls_silent_under_a_new_leader_costs_at_most_a_job_and_two_seconds_more() {
    for fleet in [SMALL, FULL] {
        hold((Scenario::Mute, 2.0, 2.0 + cost_of_a_failover(fleet)), fleet);
    }
}

#[test]
fn the_backstop_alone_ends_a_full_size_job_within_a_minute() {
    hold((Scenario::Crowd, 0.0, 60.0), &format!("{FULL} --rigged --unlimited-store"));
}

#[test]
fn the_backstop_alone_does_so_with_a_store_of_limited_speed() {
    hold((Scenario::Crowd, 0.0, 60.0), &format!("{FULL} --rigged"));
}

#[test]
fn churn_does_not_make_the_store_the_bottleneck() {
    let flags = "--workers 60 --chunks 120 --jobs 20 --gap-ms 3000";
    // Each job replaces six workers, whose share of four copies of 240 keys is 96.
    let figures = hold((Scenario::Market, 5.0, 0.0), flags);
    assert!(figures.downloads <= 130, "{figures:?}");
}

#[test]
fn the_leader_is_charged_for_its_work() {
    let charged =
        |chunks| figures(Scenario::Clean, &format!("--workers 16 --jobs 2 --chunks {chunks}"));
    let [few, many] = [16, 128].map(|chunks| charged(chunks).leader_core_ms);
    assert!(few > 0 && many > 3 * few, "{few} ms, and {many} ms");
}
