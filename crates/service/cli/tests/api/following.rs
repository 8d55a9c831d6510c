//! A caller that goes away and comes back, or outlives the service's state, misses nothing in silence.

use std::fs;
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_lab::damage::{Meddler, Meddling};
use shardproof_protocol::api::{FORWARD, JobState, JobStatus, SEEN};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::service::{SMALL, Service, Shape, eventually};

async fn events(service: &Service, last_id: Option<&str>) -> reqwest::Response {
    let url = format!("{}/v1/events", service.cluster.urls()[0]);
    let request = reqwest::Client::new().get(url).bearer_auth(service.token("alice"));
    let request = last_id.iter().fold(request, |request, id| request.header("Last-Event-ID", *id));
    request.send().await.unwrap()
}

#[tokio::test]
async fn a_follower_is_told_its_place_at_once_and_which_history_that_is_in() {
    let service = Service::start(SMALL).await;
    assert_eq!(events(&service, None).await.chunk().await.unwrap().unwrap(), "id: 0\n\n");
    let of_another = format!("0@{}", "a".repeat(32));
    assert!(events(&service, Some(&of_another)).await.text().await.unwrap().contains("forked"));

    service.submit(0, 0).await.unwrap();
    service.await_receipts(1).await;
    let receipt = service.cluster.operator().unwrap().receipts(0).await.unwrap().remove(0);
    let page = service.alice.proofs(0).await.unwrap();
    assert_eq!(page.history, Some(receipt.receipt.receipt.history));
}

#[tokio::test]
async fn events_go_up_to_a_batch_that_cannot_be_read_and_then_say_why_they_stop() {
    let service = Service::start(Shape { workers: 0, flags: "--recent-batches 1", ..SMALL }).await;
    for batch in 0..4 {
        service.alice.skip(batch).await.unwrap();
    }
    service.await_archived("alice", 1).await;
    let record = format!("job/alice/{:020}", 1);
    for copy in ["", "copy/"] {
        fs::write(service.blob(&format!("archive/{copy}{record}")), "damaged").unwrap();
    }
    let note = service.blob(&format!("given-up/archive/{record}/note"));
    for (status, why) in [(503, "unavailable"), (409, "Go on from batch 2")] {
        let heard = events(&service, Some("0")).await.text().await.unwrap();
        let (reported, comment) = heard.rsplit_once("\n: ").expect(&heard);
        assert_eq!(reported.matches("event: job").count(), 1, "{heard}");
        assert!(reported.contains("id: 1\n") && comment.contains(why), "{heard}");
        let resumed = events(&service, Some("1")).await;
        assert_eq!(resumed.status(), status);
        assert!(resumed.text().await.unwrap().contains(why));
        fs::create_dir_all(note.parent().unwrap()).and_then(|()| fs::write(&note, "")).unwrap();
    }
    assert_eq!(events(&service, Some("2")).await.status(), 200);
}

#[tokio::test]
async fn an_export_over_http_1_0_says_how_long_it_is() {
    let service = Service::start(SMALL).await;
    service.submit(0, 0).await.unwrap();
    service.await_receipts(1).await;
    let mut socket =
        TcpStream::connect(service.cluster.urls()[0].replace("http://", "")).await.unwrap();
    let token = service.token("market");
    let request =
        format!("GET /v1/receipts.csv?from=0 HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    assert_eq!(body, service.impatient("market").receipts_csv(0).await.unwrap());
    assert!(head.lines().any(|line| line == format!("content-length: {}", body.len())), "{head}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_one_that_a_standby_forwards() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    let token = service.token("market");
    let request = format!(
        "GET /v1/receipts.csv?from=0 HTTP/1.0\r\nAuthorization: Bearer {token}\r\n{FORWARD}: yes\r\n\r\n"
    );
    for url in service.cluster.urls() {
        let is_served = async || {
            let mut socket = TcpStream::connect(url.replace("http://", "")).await.unwrap();
            socket.write_all(request.as_bytes()).await.unwrap();
            let mut answer = String::new();
            socket.read_to_string(&mut answer).await.unwrap();
            let (head, body) = answer.split_once("\r\n\r\n").unwrap();
            let length = format!("content-length: {}", body.len());
            assert!(head.lines().any(|line| line == length), "{head}");
            head.starts_with("HTTP/1.0 200")
        };
        eventually("it knows the leader", is_served).await;
    }
}

#[tokio::test]
async fn a_try_that_arrives_after_later_calls_changes_nothing() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (alice, url) = (&service.alice, &service.cluster.urls()[0]);
    let late = async |verb: &str, seen: &str| {
        let before = alice.status(0).await.unwrap();
        let call = reqwest::Client::new().post(format!("{url}/v1/batches/0/{verb}"));
        let answer = call.bearer_auth(service.token("alice")).header(SEEN, seen).send().await;
        let after = alice.status(0).await.unwrap();
        let has_failed = |job: &JobStatus| job.state == JobState::Failed;
        assert_eq!(
            (after.tries, has_failed(&after)),
            (before.tries, has_failed(&before)),
            "{verb}"
        );
        answer.unwrap().status().as_u16()
    };
    let seen = async || service.get("alice", "/v1/batches/0/seen").await.text().to_string();
    service.submit(0, 0).await.unwrap();
    let live = &seen().await;
    alice.cancel(0).await.unwrap();
    let failed = &seen().await;
    assert_eq!(late("cancel", live).await, 200, "a repeated call has the first one's result");
    assert_eq!(late("retry", live).await, 409);
    assert_eq!(late("skip", live).await, 409);
    assert_eq!(alice.retry(0).await.unwrap().tries, 2);
    let retried = &seen().await;
    alice.cancel(0).await.unwrap();
    assert_eq!(late("retry", failed).await, 200);
    assert_eq!(late("skip", failed).await, 409);
    service.submit(0, 1).await.unwrap();
    assert_eq!(late("cancel", retried).await, 409);
    assert_eq!(late("cancel", "the second").await, 400);
}

#[tokio::test]
async fn nor_does_a_late_opening_give_a_cancelled_batch_a_proof() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.submit(0, 0).await.unwrap();
    service.alice.cancel(0).await.unwrap();
    service.submit(1, 0).await.unwrap();
    service.cluster.fleet.add(vec![shardproof_lab::cluster::Role::Worker]).unwrap();
    let state = async |batch| service.alice.status(batch).await.unwrap().state;
    eventually("its twin is proved", async || state(1).await == JobState::Proved).await;
    service.open(0, 0).await;
    assert_eq!(state(0).await, JobState::Failed);
    assert_eq!(service.submit(0, 0).await.unwrap().state, JobState::Published);
}

#[tokio::test]
async fn a_client_follows_a_circuit_that_was_registered_again_with_another_cut() {
    let mut service = Service::start(SMALL).await;
    // A restore will take the service back to before it had this circuit.
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    let file = service.folder.path("circuit");
    service.generator = Generator::new(Kind::Random, 1 << SMALL.log_gates, 2).unwrap();
    service.generator.write_circuit(&file).unwrap();
    service.circuit = service.alice.register(&file, Some(64), |_| ()).await.unwrap().id;
    service.submit(0, 0).await.unwrap();
    let coordinator = &service.cluster.coordinators[0];
    coordinator.process.kill();
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    fs::remove_dir_all(&coordinator.disk).unwrap();
    service.folder.run(0, "restore --dir cluster/coordinator-0 --replace --from backup");
    coordinator.process.restart().unwrap();
    let again = service.alice.register(&file, Some(256), |_| ()).await;
    assert_eq!(again.unwrap().id, service.circuit);
    assert_eq!(service.submit(0, 0).await.unwrap().state, JobState::Proving);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_is_rewritten_while_it_is_sent_is_an_error() {
    let service = Service::start(SMALL).await;
    let proxy = Meddler::before(&service.cluster.urls()[0].replace("http://", "")).await.unwrap();
    // The file is emptied under the slicer. A plain upload loses its first try, and finds other values.
    // Or it becomes the next batch's witness during the client's very first call.
    let cases = [("client", "/shards/"), ("coordinator", "/witness"), ("auto", "/v1/circuits/")];
    for (slicing, moment) in cases {
        let (file, is_first) = (service.folder.path(slicing), AtomicBool::new(true));
        let mut other = service.witness_bytes(0).to_vec();
        fs::write(&file, &other).unwrap();
        other[1000..].fill(1);
        if slicing == "auto" {
            other = service.witness_bytes(1).to_vec();
        }
        proxy.meddle(move |request| {
            if !request.contains(moment) || !is_first.swap(false, Relaxed) {
                return None;
            }
            let is_plain = slicing != "client";
            fs::write(&file, if is_plain { &other[..] } else { &[] }).unwrap();
            fs::File::open(&file).unwrap().set_modified(UNIX_EPOCH).unwrap();
            is_plain.then_some(Meddling::GiveUp(Duration::ZERO))
        });
        let (token, circuit) = (service.token("alice"), service.circuit);
        let words = format!(
            "submit --url http://{} --token {token} --circuit {circuit} --batch 0 --cache cache --slicing {slicing} --witness {slicing}",
            proxy.address,
        );
        tokio::task::block_in_place(|| service.folder.run(2, &words));
        assert_eq!(service.alice.jobs(None, 10).await.unwrap().jobs, []);
    }
}

/// The file's times change only at the first write to each page, which is before the call.
const MAPPER: &str = "
import mmap, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapping:
    for content in mapping[:], open(sys.argv[2], 'rb').read():
        mapping[:] = content
        print(flush=True)
        sys.stdin.read()
";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_is_one_that_is_rewritten_through_a_mapping() {
    let service = Service::start(SMALL).await;
    let proxy = Meddler::before(&service.cluster.urls()[0].replace("http://", "")).await.unwrap();
    for (slicing, moment) in
        [("auto", "/v1/circuits/"), ("client", "/v1/uploads"), ("coordinator", "/v1/uploads")]
    {
        let file = service.folder.path(slicing);
        fs::write(&file, service.witness_bytes(0)).unwrap();
        let mut python = Command::new("python3");
        python.args(["-c", MAPPER]).args([file, service.witness(1)]);
        let mut mapper = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        mapper.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let mapper = Mutex::new(mapper);
        proxy.meddle(move |request| {
            if request.contains(moment) {
                // This closes its input, so it writes the next witness.
                assert!(mapper.lock().unwrap().wait().unwrap().success());
            }
            None
        });
        let (token, circuit) = (service.token("alice"), service.circuit);
        let words = format!(
            "submit --url http://{} --token {token} --circuit {circuit} --batch 0 --cache cache --slicing {slicing} --witness {slicing}",
            proxy.address,
        );
        tokio::task::block_in_place(|| service.folder.run(2, &words));
        assert_eq!(service.alice.jobs(None, 10).await.unwrap().jobs, []);
    }
}

/// Zeroes the file's last values at one line of input, and puts them back at the next.
const FLICKERER: &str = "
import mmap, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapping:
    true = mapping[:]
    for content in true, true[:-512] + bytes(512), true:
        mapping[:] = content
        print(flush=True)
        if not sys.stdin.readline():
            break
";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_is_one_that_is_changed_under_the_slicer_and_changed_back() {
    let service = Service::start(SMALL).await;
    let proxy = Meddler::before(&service.cluster.urls()[0].replace("http://", "")).await.unwrap();
    let file = service.folder.path("witness");
    fs::write(&file, service.witness_bytes(0)).unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", FLICKERER]).arg(file);
    let mut mapper = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    mapper.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    // The client asks for the second when it has found a broken gate.
    let state = Mutex::new((mapper, ["/shards/", "/sources/"].into_iter().peekable()));
    proxy.meddle(move |request| {
        let (mapper, moments) = &mut *state.lock().unwrap();
        if moments.next_if(|moment| request.contains(moment)).is_some() {
            writeln!(mapper.stdin.as_mut().unwrap()).unwrap();
            mapper.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        }
        None
    });
    let (token, circuit) = (service.token("alice"), service.circuit);
    let words = format!(
        "submit --url http://{} --token {token} --circuit {circuit} --batch 0 --cache cache --slicing client --witness witness",
        proxy.address,
    );
    tokio::task::block_in_place(|| service.folder.run(2, &words));
    assert_eq!(service.alice.jobs(None, 10).await.unwrap().jobs, []);
}
