//! The scheduler against modelled fleets. Time is virtual, so latencies can be held to their targets.

use clap::{Parser, ValueEnum};
use shardproof_lab::fleet_simulator::{Scenario, Settings, Table};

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
