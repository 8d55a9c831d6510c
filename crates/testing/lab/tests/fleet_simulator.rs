//! The scheduler against modelled fleets. Time is virtual, so latencies can be held to their targets.

use clap::{Parser, ValueEnum};
use shardproof_lab::fleet_simulator::{Figures, Scenario, Settings, Table};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    settings: Settings,
}

fn settings(flags: &str) -> Settings {
    Line::parse_from(["simulate-fleet"].into_iter().chain(flags.split_whitespace())).settings
}

const SMALL: &str = "--workers 24 --gates 2^22";

#[test]
fn a_seed_fixes_every_latency() {
    let latencies = |seed| {
        let flags =
            format!("{SMALL} --jobs 3 --market-jobs 10 --failover --deadline-s 20 --seed {seed}");
        let Table(rows) = Table::of(Scenario::value_variants(), &settings(&flags));
        rows.into_iter().map(|row| row.figures.each_job_s).collect::<Vec<_>>()
    };
    assert_eq!(latencies(1), latencies(1));
    assert_ne!(latencies(1), latencies(2));
}

const LARGE: &str = "--workers 256 --gates 2^25";
const ATTACKS: [Scenario; 4] =
    [Scenario::Rejoin, Scenario::Staircase, Scenario::Understated, Scenario::Grab];

#[test]
fn workers_who_delay_or_grab_cannot_break_the_targets() {
    for fleet in [SMALL, LARGE] {
        let table = Table::of(&ATTACKS, &settings(fleet));
        assert!(table.0.iter().all(|row| row.meets_target), "{fleet}\n{table}");
    }
}

#[test]
fn a_new_leader_in_every_job_adds_to_the_targets_only_what_it_costs_a_clean_job() {
    let settings = settings(&format!("{LARGE} --failover"));
    let Table(clean) = Table::of(&[Scenario::Clean], &settings);
    let failover_s = clean[0].figures.slowest_s - clean[0].figures.clean_latency_s;
    let table = Table::of(&ATTACKS, &settings);
    for (attack, row) in ATTACKS.iter().zip(&table.0) {
        let net = Figures { slowest_s: row.figures.slowest_s - failover_s, ..row.figures.clone() };
        assert!(attack.meets_target(&net), "a failover costs {failover_s} s\n{table}");
    }
}
