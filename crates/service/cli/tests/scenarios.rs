//! A short form of each scenario of the benchmark, and the demo, on real processes.

#[path = "common/lookup_circuit.rs"]
mod lookup_circuit;

use std::collections::BTreeSet;
use std::process::Command;

use serde_json::Value;
use shardproof_circuit::generate::Kind;
use shardproof_lab::rogue::{Behaviour, Event, read_logs};
use shardproof_lab::scratch::Scratch;
use shardproof_prover::Scheme;
use shardproof_prover::fixture::Fixture;

fn lab(args: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof-lab"));
    let output = command.args(args.split_whitespace()).arg("--json").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn bench(jobs: u64, args: &str) -> Value {
    let small = "--chunk-size 2^11 --warmups 1 --clean-jobs 2 --deadline-s 120";
    let network = if args.contains("--network") { "" } else { "--network loopback" };
    let gates = if args.contains("--gates") { "" } else { "--gates 2^14" };
    let yardstick = if args.contains("--yardstick-runs") { "" } else { "--yardstick-runs 0" };
    let report = lab(&format!("bench {small} {network} {gates} {yardstick} --jobs {jobs} {args}"));
    assert_eq!(report["verified"], jobs, "{report}");
    assert_eq!(report["blame_exact"], true, "{report}");
    report
}

fn count(report: &Value, list: &str) -> usize {
    report[list].as_array().unwrap().len()
}

fn struck(report: &Value, fault: &str) -> u64 {
    report["faults"][fault].as_u64().unwrap_or(0)
}

#[test]
fn hives_serve_a_market_of_uneven_tenants_and_circuits_and_their_liars_are_replaced() {
    let market = "--tenants 6 --zipf 1 --circuits 3 --size-ratio 64 --rate 8 --witness-gib 0.002";
    let report = bench(24, &format!("--workers 25 --hive 10 --scenario cheater {market}"));
    let jobs = report["each_job"].as_array().unwrap().iter();
    let sizes: BTreeSet<_> = jobs.map(|job| job["gates"].as_u64().unwrap()).collect();
    assert_eq!(sizes, [1 << 8, 1 << 11, 1 << 14].into());
    assert!(count(&report, "convicted") > 0 && report["witnesses_made_late"] != 0, "{report}");
    assert!(report["leader_core_ms_per_job"].as_f64().unwrap() > 0.0);
}

#[test]
fn a_job_waits_for_a_distant_bucket() {
    let report = bench(2, "--workers 2 --in-flight 2 --bucket-delay-ms 100 --clean-jobs 1");
    assert!(report["upload_s"]["p50"].as_f64().unwrap() >= 0.1, "{report}");
}

#[test]
fn the_demo_proves_its_chain_and_names_one_liar() {
    let summary = lab("demo");
    assert_eq!((&summary["verified"], count(&summary, "convicted")), (&6.into(), 1));
}

#[test]
fn clean_proofs_are_those_of_one_machine_and_every_figure_is_there() {
    let report =
        bench(3, "--workers 3 --kind rollup --check-local --link-delay-ms 2 --yardstick-runs 1");
    assert_eq!(report["equal_to_local"], 3);
    assert_eq!(report["attempts_max"], 1);
    assert!(report["latency_s"]["p99"].is_null());
    let figures = "latency_s/p50 latency_s/max clean_latency_s worker_cpu_us_per_gate \
        coordinator_cpu_us_per_gate yardstick_us worker_peak_mib coordinator_peak_mib barriers \
        reply_bytes_per_chunk proof_bytes fleet_use";
    for figure in figures.split_whitespace() {
        assert!(report.pointer(&format!("/{figure}")).unwrap().as_f64().unwrap() > 0.0, "{figure}");
    }
}

#[test]
fn on_the_internet_every_barrier_pays_a_round_trip_and_so_does_the_blob_store() {
    let report = bench(1, "--workers 4 --network internet --coordinators 3 --slicing direct");
    assert_eq!(report["network"], "internet");
    let barriers = report["each_job"][0]["time"].as_array().unwrap();
    assert_eq!(report["barriers"], barriers.len());
    let took = |barrier: &Value| {
        barrier["half_s"].as_f64().unwrap() - barrier["start_s"].as_f64().unwrap()
    };
    assert!(barriers.iter().all(|barrier| took(barrier) >= 0.019), "{report}");
    assert!(took(&barriers[0]) >= 0.039, "{report}");
}

#[test]
fn a_run_through_the_commands_alone_verifies_proofs_and_replays_evidence() {
    let folder = std::path::Path::new(env!("CARGO_BIN_EXE_shardproof")).with_file_name("");
    let cheater = "--workers 4 --witnesses 2 --gates 2^15 --scenario cheater";
    let report = bench(2, &format!("{cheater} --check-local --binaries {}", folder.display()));
    assert_eq!((&report["equal_to_local"], count(&report, "convicted")), (&2.into(), 1));
}

#[test]
fn batches_of_several_witnesses_get_one_machines_proofs_and_their_liars_are_named() {
    let report =
        bench(6, "--workers 4 --witnesses 4 --gates 2^15 --scenario cheater --check-local");
    assert_eq!((&report["gates"], &report["chunks"]), (&(1 << 15).into(), &4.into()));
    assert_eq!((&report["equal_to_local"], count(&report, "convicted")), (&6.into(), 2));
    let of_one = Fixture::generated(Kind::Random, 1 << 13, 0, 11).slices.concat().len() as u64;
    assert!(
        report["slice_bytes"].as_u64().unwrap().abs_diff(4 * of_one) < of_one / 100,
        "{report}"
    );
}

#[test]
fn stacked_batches_get_one_machines_proofs_and_their_liars_are_named() {
    let lies = Behaviour::STACKED_LIES.map(|it| it.to_string()).join(",");
    let stacked = "--scheme powers --witnesses 40 --gates 40000 --chunk-size 2^9";
    let cheater = format!("--scenario cheater --worker-flags=--lies={lies}");
    let report = bench(6, &format!("--workers 4 {stacked} {cheater} --check-local"));
    assert_eq!((&report["equal_to_local"], struck(&report, "liar")), (&6.into(), 2), "{report}");
    assert!(report["blame_exact"] == true && count(&report, "convicted") > 0, "{report}");
}

/// Batches of two witnesses of a circuit with lookups, which must get the proofs of one machine.
fn bench_lookups(jobs: u64, args: &str) -> Value {
    const UNTIMED_JOBS_AT_MOST: u64 = 32;
    let folder = Scratch::new();
    lookup_circuit::build(0, None).0.write_to(folder.path().join("circuit")).unwrap();
    for statement in 0..2 * (jobs + UNTIMED_JOBS_AT_MOST) {
        let file = folder.path().join(format!("{statement}.wtns"));
        lookup_circuit::build(statement, None).1.write_to(file).unwrap();
    }
    let dir = folder.path().display();
    let report = lab(&format!(
        "bench --circuit {dir}/circuit --witness-dir {dir} --witnesses 2 --chunk-size 2^6 \
         --warmups 1 --clean-jobs 2 --deadline-s 120 --network loopback --yardstick-runs 0 --check-local \
         --jobs {jobs} {args}"
    ));
    assert!(report["verified"] == jobs && report["equal_to_local"] == jobs, "{report}");
    assert_eq!(report["blame_exact"], true, "{report}");
    report
}

/// One job in five has a liar, and the kinds of lie take turns.
fn every_kind_of_lie_about_lookups_is_blamed_exactly(scheme: Scheme) {
    let lies: Vec<_> = Behaviour::lies_under(scheme).iter().map(ToString::to_string).collect();
    let cheater = format!("--scenario cheater --worker-flags=--lies={}", lies.join(","));
    let (jobs, dir) = (5 * lies.len() as u64, Scratch::new());
    let cluster = format!("--workers 4 --scheme {scheme} --dir {}", dir.path().display());
    let report = bench_lookups(jobs, &format!("{cluster} {cheater}"));
    assert_eq!(struck(&report, "liar"), lies.len() as u64, "{report}");
    // A lie that comes after its job has ended convicts nobody, so one worker may lie in two jobs.
    let records = read_logs(&dir.path().join("logs")).unwrap().into_iter();
    let told = records.filter(|record| record.event == Event::Lie);
    let told: BTreeSet<_> = told.map(|lie| (lie.batch, lie.worker)).collect();
    assert!(told.iter().map(|(batch, _)| *batch).eq((0..jobs).step_by(5)), "{told:?}: {report}");
    assert!(count(&report, "convicted") > 0, "{report}");
}

#[test]
fn jobs_with_lookups_overlap_among_liars_stragglers_and_dying_workers() {
    let market = "--workers 8 --scenario market --tenants 3 --load 0.6 --capacity-jobs 4";
    let report = bench_lookups(24, market);
    assert!(struck(&report, "worker_killed") > 0 && struck(&report, "liar") > 0, "{report}");
}

#[test]
fn jobs_with_lookups_outlive_the_leader() {
    let report = bench_lookups(4, "--workers 4 --scheme powers --scenario failover --sure-blows");
    assert_eq!(
        ["leader_killed", "leader_frozen"].map(|it| struck(&report, it)),
        [2, 2],
        "{report}"
    );
    assert_eq!(count(&report, "convicted"), 0, "{report}");
}

#[test]
fn every_kind_of_lie_about_lookups_is_blamed_exactly_under_pst() {
    every_kind_of_lie_about_lookups_is_blamed_exactly(Scheme::Pst);
}

#[test]
fn every_kind_of_lie_about_lookups_is_blamed_exactly_under_powers_of_tau() {
    every_kind_of_lie_about_lookups_is_blamed_exactly(Scheme::Powers);
}

#[test]
fn stragglers_are_not_convicted() {
    let report = bench(2, "--workers 4 --scenario straggler");
    assert_eq!((struck(&report, "straggler"), count(&report, "convicted")), (2, 0));
}

#[test]
fn frozen_workers_are_not_convicted() {
    let report = bench(1, "--workers 8 --scenario rotating");
    assert!(struck(&report, "freeze") > 1 && count(&report, "convicted") == 0, "{report}");
}

#[test]
fn jobs_outlive_their_workers() {
    let report = bench(3, "--workers 4 --scenario churn --slicing coordinator");
    assert_eq!((struck(&report, "worker_killed"), count(&report, "convicted")), (3, 0));
}

#[test]
fn cheaters_are_convicted() {
    let report = bench(11, "--workers 4 --scenario cheater");
    assert!(struck(&report, "liar") == 3 && count(&report, "convicted") > 0, "{report}");
}

#[test]
fn colluders_are_convicted() {
    // Eight chunks may all go to the twelve honest workers. Sixteen that are spread cannot.
    let report = bench(2, "--workers 15 --scenario spoilers");
    assert!(count(&report, "liars") == 0 || count(&report, "convicted") > 0, "{report}");
    let report =
        bench(2, "--workers 15 --scenario spoilers --gates 2^15 --coordinator-flags=--spread");
    assert!(count(&report, "convicted") > 0, "{report}");
}

#[test]
fn sleepers_are_convicted_once_they_lie() {
    let report =
        bench(3, "--workers 5 --attackers 2 --scenario sleepers --coordinator-flags=--spread");
    assert!(count(&report, "convicted") > 0, "{report}");
}

#[test]
fn one_who_claims_every_chunk_and_answers_garbage_is_convicted() {
    let report = bench(2, "--workers 4 --scenario grab --check-local --coordinator-flags=--spread");
    assert!(struck(&report, "grab") > 0 && count(&report, "convicted") > 0, "{report}");
}

/// They sign nothing false.
fn delayers_are_outlived_and_never_convicted(scenario: &str, fault: &str) -> Value {
    let report =
        bench(3, &format!("--workers 6 --scenario {scenario} --coordinator-flags=--spread"));
    assert!(struck(&report, fault) > 0, "{report}");
    assert_eq!((count(&report, "convicted"), &report["attempts_max"]), (0, &1.into()), "{report}");
    report
}

#[test]
fn a_staircase_of_late_answers_convicts_nobody() {
    delayers_are_outlived_and_never_convicted("staircase", "staircase");
}

#[test]
fn workers_who_only_rejoin_are_found_late_and_not_convicted() {
    let report = delayers_are_outlived_and_never_convicted("rejoin", "rejoin");
    let found_late = report["found_late"].as_array().unwrap();
    let attackers = report["attackers"].as_array().unwrap();
    assert!(attackers.iter().any(|attacker| found_late.contains(attacker)), "{report}");
}

#[test]
fn understated_times_convict_nobody() {
    delayers_are_outlived_and_never_convicted("understated", "understate");
}

/// The attack signs nothing false, and every job is proved all the same.
fn is_outlived_with_nobody_convicted(args: &str) -> Value {
    let report = bench(3, &format!("--workers 6 {args}"));
    assert_eq!((count(&report, "convicted"), &report["attempts_max"]), (0, &1.into()), "{report}");
    report
}

#[test]
fn jobs_outlive_claims_of_keys() {
    is_outlived_with_nobody_convicted("--scenario claims --members 1");
}

#[test]
fn jobs_outlive_slow_downloads() {
    is_outlived_with_nobody_convicted("--scenario hog");
}

#[test]
fn jobs_outlive_an_anchor_and_its_accomplice() {
    is_outlived_with_nobody_convicted("--scenario anchor --coordinator-flags=--spread");
}

#[test]
fn jobs_outlive_a_worker_that_goes_mute_under_a_new_leader() {
    let report = is_outlived_with_nobody_convicted(
        "--scenario mute --sure-blows --coordinator-flags=--spread",
    );
    assert!(struck(&report, "mute") > 0 && struck(&report, "leader_killed") > 0, "{report}");
}

#[test]
fn jobs_outlive_a_crowd_of_idle_identities() {
    is_outlived_with_nobody_convicted("--scenario crowd");
}

#[test]
fn a_ring_and_its_throwaway_keys_get_only_liars_convicted() {
    let report = bench(3, "--workers 9 --scenario ring --coordinator-flags=--spread");
    assert!(struck(&report, "worker_killed") > 0 && count(&report, "convicted") > 0, "{report}");
}

#[test]
fn a_burst_is_proved_though_its_first_batch_comes_last() {
    let report = bench(6, "--workers 4 --scenario burst");
    assert!(report["first_proof_s"].as_f64().unwrap() > 0.15, "{report}");
}

#[test]
fn a_flood_of_fresh_liars_does_not_stop_a_job() {
    bench(2, "--workers 4 --flood 12");
}

#[test]
fn jobs_outlive_the_coordinator() {
    let report = bench(4, "--workers 4 --scenario crash --sure-blows --check-local");
    assert!(struck(&report, "leader_killed") == 4 && count(&report, "convicted") == 0, "{report}");
}

#[test]
fn jobs_outlive_the_leader() {
    let report = bench(4, "--workers 4 --scenario failover --sure-blows --check-local");
    assert_eq!(
        ["leader_killed", "leader_frozen"].map(|it| struck(&report, it)),
        [2, 2],
        "{report}"
    );
}

/// Real workers hold no job back, so one may escape. The next blow then comes in half that time.
#[test]
fn so_do_those_of_real_workers() {
    let report = bench(4, "--workers 4 --scenario failover --check-local");
    assert_eq!((&report["equal_to_local"], count(&report, "convicted")), (&4.into(), 0));
    assert!(struck(&report, "leader_killed") + struck(&report, "leader_frozen") > 0, "{report}");
}

#[test]
fn under_powers_of_tau_a_market_gets_the_proofs_of_one_machine() {
    let market = "--workers 8 --scenario market --tenants 3 --load 0.6 --capacity-jobs 4";
    let report = bench(12, &format!("{market} --scheme powers --check-local"));
    assert!(report["equal_to_local"] == 12 && struck(&report, "straggler") > 0, "{report}");
}

#[test]
fn every_tenant_of_a_market_is_served() {
    let report =
        bench(12, "--workers 8 --scenario market --tenants 3 --load 0.6 --capacity-jobs 4");
    let jobs = |tenant: &str| report["tenants"][tenant]["jobs"].as_u64().unwrap();
    assert_eq!([jobs("tenant-0"), jobs("tenant-1"), jobs("tenant-2")], [6, 3, 3]);
    assert!(report["ideal_latency_s"]["p50"].as_f64() >= report["clean_latency_s"].as_f64());
}
