//! The autoscaler over real coordinators and workers, in the simulator's model.

use clap::Parser;
use shardproof_lab::simulator::{Tide, follow};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    tide: Tide,
}

#[test]
fn a_fleet_is_rented_from_nothing_and_again_after_half_of_it_and_the_leader_die() {
    let flags = "simulate-autoscale --chunks 8 --rise 1 --seconds 150 --target 10 --outage-at 10";
    let bill = follow(&Line::parse_from(flags.split(' ')).tide).unwrap();
    assert!(bill.jobs > 10 && bill.job_s[2] <= 90.0, "{bill:?}");
    assert!(bill.machines > 0 && bill.verdicts == 0, "{bill:?}");
}
