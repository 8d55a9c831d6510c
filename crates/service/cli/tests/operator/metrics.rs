//! Metrics, the rules on them, and logs.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::rig::{Rig, TENANT, WORKERS, get, in_repository, until};

pub fn promtool(args: &str, input: impl Into<Stdio>) {
    let mut command = Command::new("promtool");
    command.args(args.split(' ')).current_dir(in_repository("deploy")).stdin(input);
    let output = command.output().expect("scripts/install/promtool installs promtool");
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
}

#[track_caller]
pub fn sample(page: &str, series: &str) -> f64 {
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("shardproof_{series} ")));
    value.unwrap_or_else(|| panic!("no {series} in\n{page}")).parse().unwrap()
}

#[test]
fn each_alert_fires_when_it_should_and_not_otherwise() {
    promtool("check rules alerts.yml", Stdio::null());
    promtool("test rules alerts.test.yml", Stdio::null());
    let [rules, tests, guide] =
        ["deploy/alerts.yml", "deploy/alerts.test.yml", "docs/monitoring.md"]
            .map(|path| fs::read_to_string(in_repository(path)).unwrap());
    for (_, alert) in rules.lines().filter_map(|line| line.split_once("alert: Shardproof")) {
        assert!(tests.contains(alert) && guide.contains(alert), "{alert} lacks a test or advice");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_and_logs_tell_what_happened() {
    let rig = Rig::start(1, "--no-hedging", Some("cheater@1")).await;
    let jobs = [rig.prove().await.status, rig.prove().await.status];
    let (coordinator, token) = (&rig.cluster.coordinators[0], rig.operator_token());
    rig.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    let scrape = async || get(coordinator, "/metrics", &token).await.1;
    let all_gone =
        async || sample(&scrape().await, r#"workers{state="gone"}"#) == WORKERS as f64 - 1.0;
    until("the workers to be missed", all_gone).await;
    rig.submit(2).await;
    rig.tenant.client.cancel(2).await.unwrap();
    rig.submit(3).await;

    assert_eq!(get(coordinator, "/metrics", "").await.0, 401);
    assert_eq!(
        get(coordinator, "/metrics", &rig.cluster.tenant(TENANT).unwrap().token).await.0,
        403
    );
    let page = scrape().await;
    fs::write(rig.folder.path("metrics"), &page).unwrap();
    promtool("check metrics", File::open(rig.folder.path("metrics")).unwrap());
    let times = jobs.map(|job| (job.finished_at.unwrap() - job.acknowledged_at) as f64 / 1e3);
    for (series, expected) in [
        ("leader", 1.0),
        ("proofs_total", 2.0),
        ("failed_attempts_total", 1.0),
        ("job_failures_total", 1.0),
        ("verdicts_total", 1.0),
        ("hedges_total", 0.0),
        (r#"jobs{state="failed"}"#, 1.0),
        (&format!(r#"tenant_jobs{{state="failed",tenant="{TENANT}"}}"#), 1.0),
        (&format!(r#"tenant_next_batch{{tenant="{TENANT}"}}"#), 2.0),
        (&format!(r#"span_wait_seconds{{tenant="{TENANT}"}}"#), 0.0),
        (r#"workers{state="faulty"}"#, 1.0),
        (r#"workers{state="ready"}"#, 0.0),
        (r#"job_duration_seconds_bucket{le="3600"}"#, 2.0),
        ("job_duration_seconds_count", 2.0),
    ] {
        assert_eq!(sample(&page, series), expected, "{series}");
    }
    let marks = sample(&page, r#"bucket_requests_total{folder="deployment",verb="put"}"#);
    let marked_bytes = sample(&page, r#"bucket_written_bytes_total{folder="deployment"}"#);
    assert!(marks >= 4.0 && marked_bytes > 49.0 * marks, "each mark has an envelope");
    assert!((sample(&page, "job_duration_seconds_sum") - times[0] - times[1]).abs() < 0.005);
    let allowance =
        sample(&page, "oldest_job_age_seconds") + sample(&page, "next_deadline_seconds");
    assert!((allowance - 6.0 * 3600.0).abs() < 0.005, "{allowance}");

    let read = |path: String| fs::read_to_string(in_repository(&path)).unwrap();
    let rules = ["alerts.yml", "grafana.json", "helm/shardproof/templates/worker.yaml"];
    let rules = rules.map(|name| read(format!("deploy/{name}"))).concat();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // The relay's tests look for its own.
    let words = words.filter(|word| !word.starts_with("shardproof_relay_"));
    for metric in words.filter(|word| word.starts_with("shardproof_")) {
        let is_sample = |line: &str| line.split([' ', '{']).next() == Some(metric);
        assert!(
            page.lines().any(is_sample),
            "a rule or a panel needs {metric}, which is not served"
        );
    }

    let log = fs::read_to_string(coordinator.process.log()).unwrap();
    assert!(!log.contains(&token));
    let events = log.lines().map(|line| serde_json::from_str::<Value>(line).expect(line));
    let spoiled: Vec<_> = events.filter(|e| e["tenant"] == TENANT && e["batch"] == 1).collect();
    let story = ["acknowledged", "the proof failed", "lied", "proved"];
    assert_eq!(spoiled.len(), story.len(), "{spoiled:?}");
    for (event, words) in spoiled.iter().zip(story) {
        assert!(event["message"].as_str().unwrap().contains(words), "{event}");
        assert!(event["run"].is_string() && event["run"] == spoiled[0]["run"], "{event}");
    }
}
