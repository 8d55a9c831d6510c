//! The taped load at a small size, on real processes.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use shardproof_lab::scratch::Scratch;

const SMALL: &str = "--kind random --gates 2^12 --witnesses 2 --chunk-size 2^9 --workers 12 --hive 4 \
                     --tenants 3 --jobs 12 --batch-core-s 0.1 --slicing-ms 20 --deadline-s 120";

fn taped(tapes: &Path, args: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof-lab"));
    command.args(["taped", "--json", "--tapes"]).arg(tapes);
    let output =
        command.args(SMALL.split_whitespace()).args(args.split_whitespace()).output().unwrap();
    let said = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it)).concat();
    assert!(output.status.success(), "{said}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["verified"], &report["blame_exact"]), (&12.into(), &true.into()), "{said}");
    report
}

/// In the jobs with this number a worker lies, and no hedge can overtake it.
fn with_liars(tapes: &Path, batch: u64, lie: &str) -> Value {
    let parts = tapes.join(lie);
    let faults = format!(
        "--worker-flags=--faults=sure-cheater@{batch} --worker-flags=--parts={}",
        parts.display()
    );
    let alone = "--coordinators 1 --coordinator-flags=--no-hedging --skew 0.5 --in-flight 1";
    let report = taped(
        tapes,
        &format!("--scenario churn --lifetime-s 1000000000 --hive 4 {alone} --lies {lie} {faults}"),
    );
    assert_eq!(report["convicted"], report["liars"]);
    assert!(report["taped"]["spoiled"].as_u64().unwrap() > 0, "{report}");
    report
}

#[test]
fn a_taped_lie_costs_honest_workers_no_computing_and_any_other_is_answered_truly() {
    let tapes = Scratch::new();
    assert_eq!(with_liars(tapes.path(), 4, "taped-lie")["taped"]["missing_answers"], 0);
    assert_ne!(with_liars(tapes.path(), 4, "lie:wires")["taped"]["missing_answers"], 0);
}

#[tokio::test]
async fn every_batch_is_proved_through_each_kind_of_outage() {
    let mut tapes = Scratch::new();
    tapes.await_room_for_stores().await;
    let outages = "kill-store@0.5,kill-leader@1+0.2,starve-leader@3+0.5,stop-leader@4";
    let report = taped(tapes.path(), &format!("--rate 1 --even --outages {outages}"));
    for fault in ["leader_killed", "store_killed", "leader_throttled", "leader_stopped"] {
        assert_eq!(report["faults"][fault], 1, "{report}");
    }
    assert!(report["outages"][3]["pause"]["for_s"].as_f64() > Some(0.0), "{report}");
}

#[tokio::test]
async fn across_regions_every_batch_is_proved_while_the_leaders_region_is_lost() {
    let mut tapes = Scratch::new();
    tapes.await_room_for_stores().await;
    // The region is still lost when the batches' deadlines pass.
    let report = taped(tapes.path(), "--rate 1 --even --regions-ms 45 --outages lose-region@4+600");
    assert_eq!(report["faults"]["region_lost"], 1, "{report}");
}

#[tokio::test]
async fn tenants_share_a_tape_on_three_cells_and_every_figure_is_there() {
    let mut tapes = Scratch::new();
    tapes.await_room_for_stores().await;
    let build = Path::new(env!("CARGO_BIN_EXE_shardproof")).with_file_name("");
    let figures =
        &taped(tapes.path(), &format!("--cells 3 --binaries {}", build.display()))["taped"];
    assert_eq!(figures["missing_answers"], 0);
    let counted = [
        "/proofs_per_s",
        "/latency_s/1",
        "/costs/cpu_ms/coordinators",
        "/costs/cpu_ms/etcd",
        "/costs/cpu_ms/garage",
        "/costs/core_ms/planning",
        "/costs/bucket_requests/put",
        "/costs/peak_mib/coordinators",
        "/phases/shares/distance",
        "/phases/rows/1/limit",
    ];
    for figure in counted {
        assert!(
            figures.pointer(figure).and_then(Value::as_f64) > Some(0.0),
            "{figure} in {figures}"
        );
    }
}

#[test]
fn an_outage_of_a_store_is_refused_unless_it_has_both_processes() {
    let dir = Scratch::new();
    let etcd = dir.path().join("etcd");
    std::os::unix::fs::symlink("/bin/sh", &etcd).unwrap();
    let mut etcd = Command::new(etcd).stdin(std::process::Stdio::piped()).spawn().unwrap();
    let pid = etcd.id().to_string();
    for garage in ["", "0", &pid] {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/bench-outages");
        let ended = Command::new(script).args(["1", "1", "store", &pid, garage, ""]).output();
        let said = String::from_utf8(ended.unwrap().stderr).unwrap();
        assert!(said.contains("is not the process id of Garage"), "{said}");
    }
    assert!(etcd.wait().unwrap().success());
}
