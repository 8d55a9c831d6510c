//! Which addresses a coordinator can make a worker call. This runs in an empty network namespace.

use std::io::Write;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use shardproof_coordinator::gateway::GatewayConfig;
use shardproof_protocol::Hello;
use shardproof_worker::{Action, Core, Event, Logic};
use tokio::net::TcpListener;

use crate::patiently;
use crate::rig::{Coordinator, PRIVATE, PUBLIC, Site, wires};

/// The mock's, as a bucket or as the worker's own proxy.
const PORT: u16 = 3900;

static URL: Mutex<String> = Mutex::new(String::new());

/// As if the coordinator had named [`URL`] for every input.
struct Misled(Core);

impl Logic for Misled {
    fn hello(&self) -> Hello {
        self.0.hello()
    }

    fn handle(&mut self, now: Duration, event: Event) -> Vec<Action> {
        let mut actions = self.0.handle(now, event);
        for action in &mut actions {
            if let Action::Fetch { source, .. } = action {
                source.key = URL.lock().unwrap().clone();
            }
        }
        actions
    }
}

fn run_again_in_a_namespace() {
    let script = format!(
        r#"ip link set lo up && ip addr add {PUBLIC} dev lo && ip addr add {PRIVATE} dev lo && exec "$@""#
    );
    let inside = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", &script, "-"]).env("IS_INSIDE", "");
        command
    };
    if !inside().arg("true").status().is_ok_and(|it| it.success()) {
        return std::io::stderr().write_all(b"SKIPPED: no network namespace\n").unwrap();
    }
    for proxy in [None, Some(("http_proxy", format!("http://localhost:{PORT}")))] {
        let mut command = inside();
        for (name, _) in std::env::vars().filter(|(it, _)| it.to_lowercase().ends_with("_proxy")) {
            command.env_remove(name);
        }
        command.envs(proxy);
        let test = command.arg(std::env::current_exe().unwrap()).arg("reach::").output().unwrap();
        let said = String::from_utf8_lossy(&test.stdout);
        assert!(test.status.success() && said.contains("1 passed"), "{said}");
    }
}

#[tokio::test]
async fn a_worker_calls_no_address_that_is_more_private_than_its_coordinators() {
    if std::env::var_os("IS_INSIDE").is_none() {
        return run_again_in_a_namespace();
    }
    let by_proxy = vec![(PUBLIC, "bucket.invalid", true), (PUBLIC, "localhost", false)];
    let direct = vec![
        (PUBLIC, PUBLIC, true),
        (PUBLIC, PRIVATE, false),
        (PUBLIC, "localhost", false),
        (PRIVATE, PRIVATE, true),
        (PRIVATE, "127.0.0.1", false),
        ("127.0.0.1", "localhost", true),
    ];
    let cases = if std::env::var_os("http_proxy").is_some() { by_proxy } else { direct };
    for (gateway, host, is_called) in cases {
        let (site, mock) = (Site::new(), TcpListener::bind(("0.0.0.0", PORT)).await.unwrap());
        *URL.lock().unwrap() = format!("http://{host}:{PORT}/");
        let called = tokio::spawn(async move { drop(mock.accept().await) });
        let gateway = (gateway.parse::<std::net::IpAddr>().unwrap(), 0).into();
        let coordinator =
            Coordinator::start(GatewayConfig { gateway, ..site.open_admission() }).await;
        let mut joins = coordinator.lead(1);
        let _worker = site.wrapped_worker(&[&coordinator], Duration::ZERO, Misled);
        patiently(async { joins.recv().await.unwrap().expect_truth(&wires(0)).await }).await;
        assert_eq!(called.is_finished(), is_called, "{gateway} names {host}");
        called.abort();
        drop(called.await);
    }
}
