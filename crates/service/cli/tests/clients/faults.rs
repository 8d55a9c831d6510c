//! All three clients against stand-ins for proxies and standbys that answer badly.

use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::json;
use shardproof_client::{Client, ClientConfig};
use shardproof_digest::Digest;
use shardproof_protocol::api::{FORWARD, SEEN};
use shardproof_protocol::{API_PROTOCOL, VERSION_HEADER};
use shardproof_system::{MARK_HEADER, SERVICE_HEADER};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::FOR_EVER;

const TOP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const SILENCE: &str = "";
/// How many seconds a client waits for an answer. A call that it repeats gets a script's next answer,
/// so where the order of answers matters, a busy machine must not make it give one up.
const SHORT: u64 = 2;
const LONG: u64 = 60;

const PYTHON: &str = r#"
import json, sys, shardproof
client = shardproof.Client(timeout=int(sys.argv[2]), patience=1 if "hasty" in sys.argv[1] else 120)
try:
    if sys.argv[1].endswith(".wtns"):
        client.submit("circuit", 0, sys.argv[1])
    if sys.argv[1] == "register":
        client.register("/dev/null", scheme="pst")
    if sys.argv[1] == "follow again":
        next(client.proofs())
        next(client.proofs(1))
    if sys.argv[1] == "skip":
        client.skip(0)
    if sys.argv[1].startswith("{"):
        client.proof(json.loads(sys.argv[1]))
    print(list(client.proofs()) if sys.argv[1] == "follow" else client.call("GET", "/v1/verdicts.csv").decode())
except shardproof.Refused as error:
    print(error.code)
except shardproof.NotPublished:
    print("conflict")
"#;
const TYPESCRIPT: &str = r#"
import { Client, NotPublished, Refused } from "./index.js";
const client = new Client({ timeoutMs: 1000 * process.argv[2], patienceMs: process.argv[1].includes("hasty") ? 1000 : undefined });
try {
  if (process.argv[1].endsWith(".wtns")) await client.submit("circuit", 0, [process.argv[1]]);
  if (process.argv[1] === "register") await client.register("/dev/null", { scheme: "pst" });
  if (process.argv[1] === "follow again") for (const from of [0, 1]) await client.proofs(from).next();
  if (process.argv[1] === "skip") await client.skip(0);
  if (process.argv[1].startsWith("{")) await client.proof(JSON.parse(process.argv[1]));
  if (process.argv[1] === "follow") for await (const _ of client.proofs());
  console.log(String(await client.call("GET", "/v1/verdicts.csv")));
} catch (error) {
  if (!(error instanceof Refused || error instanceof NotPublished)) throw error;
  console.log(error.code ?? "conflict");
}
"#;

fn answer(status: u16, headers: &str, body: &str) -> String {
    let kind = if body.starts_with('{') { "application/json" } else { "text/plain" };
    let headers = format!("{headers}connection: close\r\ncontent-type: {kind}\r\n");
    format!("HTTP/1.1 {status} X\r\n{headers}content-length: {}\r\n\r\n{body}", body.len())
}

fn ours(status: u16, body: &str) -> String {
    let version = API_PROTOCOL.version;
    answer(status, &format!("{VERSION_HEADER}: {version}\r\nshardproof-term: 1\r\n"), body)
}

fn refusal(status: u16, code: &str) -> String {
    ours(status, &format!(r#"{{"code":"{code}","message":"no"}}"#))
}

/// A coordinator's answer to `/readyz`, and to other calls in turn, but for those that ask for the generation. The last of those is repeated.
#[derive(Clone)]
struct Script {
    ready: String,
    calls: Vec<String>,
    delay: Duration,
    /// The head of each of those calls.
    heard: Arc<Mutex<Vec<String>>>,
}

impl Script {
    fn leader(calls: &[String]) -> Self {
        Self {
            ready: ours(200, "leading"),
            calls: calls.into(),
            delay: Duration::ZERO,
            heard: Arc::default(),
        }
    }

    async fn serve(self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let answer = move |socket, script: Self| async move {
            let (mut socket, mut head) = (BufReader::new(socket), String::new());
            while socket.read_line(&mut head).await? > 2 {}
            let mut answer = &script.ready;
            let generation = ours(200, r#"{"number":0,"first_batch":0}"#);
            if head.contains("/v1/generation") {
                answer = &generation;
            } else if !head.contains("/readyz") {
                script.heard.lock().unwrap().push(head);
                answer =
                    &script.calls[script.heard.lock().unwrap().len().min(script.calls.len()) - 1];
                sleep(script.delay).await;
            }
            if answer == SILENCE {
                sleep(FOR_EVER).await;
            }
            socket.write_all(answer.as_bytes()).await
        };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(answer(socket, self.clone()));
            }
        });
        url
    }
}

async fn in_rust(urls: Vec<String>, task: &str, seconds: u64) -> String {
    let config =
        ClientConfig { silence: Duration::from_secs(seconds), ..ClientConfig::new(urls, "token") };
    let client = Client::new(config).unwrap();
    let outcome = async {
        let mut follower = client.follow(0);
        if task == "follow" {
            loop {
                follower.next_page().await?;
            }
        }
        if task.starts_with('{') {
            client.proof_of(&serde_json::from_str(task).unwrap()).await?;
        } else if task == "skip" {
            client.skip(0).await?;
        } else if task.ends_with(".wtns") {
            client.submit(Digest::default(), 0, task.as_ref(), Default::default()).await?;
        }
        client.verdicts_csv(0).await
    };
    match outcome.await {
        Ok(bytes) => String::from_utf8(bytes.into()).unwrap(),
        Err(error) => json!(error.code().ok_or(error).unwrap()).as_str().unwrap().into(),
    }
}

async fn check_all(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let whole = ours(200, "whole");
    let unframed = whole.replace("content-length: 5\r\n", "").replace("whole", "who");
    let coded = |coding: &str, body: &str| {
        let header = format!("transfer-encoding: {coding}");
        whole.replace("content-length: 5", &header).replace("whole", body)
    };
    let firsts = [
        coded("chunked", "003\r\nwho\r\n0"),
        coded("identity", "who"),
        unframed.replace("text/plain", "application/json").replace("who", "655"),
        whole[..25].into(),
        whole[..whole.len() - 2].into(),
        unframed,
        SILENCE.into(),
        answer(408, "", "<html>"),
        answer(429, "", "<html>"),
        answer(503, "", r#"{"code":"internal","message":"no healthy upstream"}"#),
    ];
    let after = |first: String| (vec![Script::leader(&[first, whole.clone()])], "read", "whole");
    let mut cases = Vec::from(firsts.map(after));

    let (sound, stale) = (
        Script::leader(std::slice::from_ref(&whole)),
        Script::leader(&[refusal(401, "unauthenticated")]),
    );
    let standby = Script { ready: refusal(503, "not_leader"), ..stale.clone() };
    cases.push((vec![standby.clone(), sound.clone()], "read", "whole"));
    // Nobody leads when the call begins.
    let elected = Script::leader(&[refusal(503, "not_leader"), whole.clone()]);
    let elected = Script { ready: standby.ready.clone(), ..elected };
    cases.push((vec![standby.clone(), elected], "read", "whole"));
    cases.push((vec![standby.clone(), standby], "read", "unauthenticated"));
    cases.push((vec![stale], "read", "unauthenticated"));
    let slow = Script { delay: Duration::from_millis(600), ..sound };
    cases.push((vec![slow.clone(), slow], "read", "whole"));
    let page = |history: &str| {
        ours(200, &format!(r#"{{"proofs":[],"next":0,"history":"{}"}}"#, history.repeat(32)))
    };
    cases.push((vec![Script::leader(&[page("a"), page("a"), page("b")])], "follow", "forked"));

    // The service is restored between the status and the proof, and the batch gets another statement.
    let id = Digest::default();
    let [job, other] = ["a", "b"].map(|statement| {
        json!({
            "tenant": "alice", "batch": 0, "state": "published", "statement": statement.repeat(64),
            "tries": 1, "attempts": 1, "barriers_passed": 1, "barriers": 1,
            "reply_bytes_per_chunk": 0, "blame_ms": 0, "acknowledged_at": 0, "deadline": 0,
        })
        .to_string()
    });
    let proof =
        json!({ "batch": 0, "circuit": id, "witnesses": 1, "public": [], "proof": "" }).to_string();
    let answers = [&job, &proof, &other].map(|body| ours(200, body));
    cases.push((vec![Script::leader(&answers)], &job, "conflict"));
    // A batch waits for its circuit's keys, and so learns why there are none.
    let queued = ours(200, &json!({ "state": "queued", "id": id }).to_string());
    let answers = [queued.clone(), queued, refusal(400, "bad_request")];
    let witness = tempfile::Builder::new().suffix(".wtns").tempfile().unwrap();
    cases.push((vec![Script::leader(&answers)], witness.path().to_str().unwrap(), "bad_request"));

    for (number, (scripts, task, expected)) in cases.into_iter().enumerate() {
        let urls = futures::future::join_all(scripts.into_iter().map(Script::serve)).await;
        let said = timeout(FOR_EVER, run(urls, task, if task == "read" { SHORT } else { LONG }));
        assert_eq!(said.await.unwrap(), expected, "case {number}");
    }
}

/// A proxy that has lost its coordinator answers by itself, with any status.
async fn check_proxies(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let pages = [
        answer(200, "", "<html>"),
        answer(200, "", r#"{"status":"maintenance"}"#),
        answer(404, "", "<html>"),
        answer(404, "", r#"{"code":"not_found","message":"no route"}"#),
        answer(403, "", r#"{"code":"forbidden","message":"no"}"#),
    ];
    // What follows the service's own answer tells whether that was taken for the answer to the call.
    let (refused, whole) = (refusal(409, "conflict"), ours(200, "whole"));
    for page in pages {
        for task in ["skip", "read"] {
            // A skip first asks how the job stands.
            let calls = [ours(200, "2 failed"), page.clone(), refused.clone(), whole.clone()];
            let script = Script::leader(&calls[usize::from(task != "skip")..]);
            let said = run(vec![script.clone().serve().await], task, LONG).await;
            assert_eq!(said, "conflict", "{task} after {page}");
            assert!(task != "skip" || script.heard.lock().unwrap()[2].starts_with("POST"));
        }
        // It says the same of `/readyz`, for ever, beside a leader that takes its time.
        let proxy = Script { ready: page.clone(), ..Script::leader(&[page]) };
        let leader = Script::leader(std::slice::from_ref(&whole));
        let leader = Script { delay: Duration::from_millis(600), ..leader };
        assert_eq!(
            run(vec![proxy.serve().await, leader.serve().await], "read", SHORT).await,
            "whole"
        );
    }
}

/// Every try names the job as it was first read, so that one which arrives late does nothing.
async fn check_steering(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let seen = "2 failed";
    let calls = [ours(200, seen), refusal(503, "unavailable"), refusal(409, "conflict")];
    let script = Script::leader(&calls);
    assert_eq!(run(vec![script.clone().serve().await], "skip", LONG).await, "conflict");
    let heard = script.heard.lock().unwrap().clone();
    assert_eq!(Vec::from_iter(heard.iter().map(|head| header(head, SEEN))), ["", seen, seen]);

    // No try goes out without it.
    let script = Script::leader(&[refusal(404, "not_found"), refusal(409, "conflict")]);
    assert_eq!(run(vec![script.serve().await], "skip", LONG).await, "not_found");
}

/// Each call shows the latest mark, so that a service whose stores have gone back learns of it.
async fn check_marks(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let [earlier, later, restored] = [("b", 3), ("b", 5), ("a", 1)]
        .map(|(history, number)| format!("{}{number}", history.repeat(16)));
    let page = |mark: &String| {
        let page = ours(200, r#"{"proofs":[],"next":0}"#);
        page.replace("connection:", &format!("{MARK_HEADER}: {mark}\r\nconnection:"))
    };
    let script =
        Script::leader(&[page(&later), page(&earlier), page(&restored), refusal(409, "forked")]);
    assert_eq!(run(vec![script.clone().serve().await], "follow", LONG).await, "forked");
    let heard = script.heard.lock().unwrap();
    let shown = Vec::from_iter(heard.iter().map(|head| header(head, MARK_HEADER)));
    assert_eq!(shown[..4], ["", &later, &later, &restored]);
}

/// Its service stops leading, and the next in its list is another. That refuses, as a service does that
/// sees another's id, or answers, as it does a call that has named none yet.
async fn check_services(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let [own, other] = ["a", "b"].map(|digit| digit.repeat(32));
    let page = |service: &str| {
        let page = ours(200, r#"{"proofs":[],"next":0}"#);
        page.replace("connection:", &format!("{SERVICE_HEADER}: {service}\r\nconnection:"))
    };
    for answer in [refusal(409, "wrong_service"), page(&other)] {
        // While both seem to stand by, each client tries the first of them first.
        let ready = refusal(503, "not_leader");
        let first = Script { ready: ready.clone(), ..Script::leader(&[page(&own), ready.clone()]) };
        let second = Script { ready, ..Script::leader(&[answer, refusal(409, "forked")]) };
        let urls = vec![first.serve().await, second.clone().serve().await];
        assert_eq!(run(urls, "follow", LONG).await, "wrong_service");
        assert_eq!(header(&second.heard.lock().unwrap()[0], SERVICE_HEADER), own);
    }
}

/// The registration that it waits for is another caller's, under another scheme.
async fn check_registering(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let script = Script::leader(&[
        ours(200, r#"{"state":"queued","id":"a"}"#),
        ours(200, r#"{"state":"ready","id":"a","scheme":"powers","log_chunk":4}"#),
        refusal(409, "conflict"),
    ]);
    let heard = script.heard.clone();
    assert_eq!(run(vec![script.serve().await], "register", LONG).await, "conflict");
    assert!(heard.lock().unwrap()[2].starts_with("POST /v1/circuits"));

    check_going_on(&run).await;

    // The leader needs longer for it than the client waits at first.
    let slow =
        Script { delay: Duration::from_secs(3), ..Script::leader(&[refusal(409, "conflict")]) };
    assert_eq!(run(vec![slow.serve().await], "register", SHORT).await, "conflict");
}

async fn check_going_on(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let said = async |script: Script, task: &str| run(vec![script.serve().await], task, LONG).await;
    let (whole, ends) = (ours(200, "whole"), refusal(400, "bad_request"));
    let unknown = ours(200, r#"{"batch":0,"state":"novel"}"#);
    assert_eq!(said(Script::leader(&[unknown, ends]), r#"{"batch":0}"#).await, "conflict");

    // The service is restored between two readings of the proofs.
    let page =
        |history| ours(200, &format!(r#"{{"proofs":[{{}}],"next":1,"history":"{history}"}}"#));
    assert_eq!(
        said(Script::leader(&[page("a"), page("b"), whole.clone()]), "follow again").await,
        "forked"
    );

    // A call is lost. The upload then outlasts the patience, and breaks after it has moved.
    let witness = tempfile::Builder::new().suffix("hasty.wtns").tempfile().unwrap();
    witness.as_file().write_all_at(b"wtns", 0).and(witness.as_file().set_len(200)).unwrap();
    let at = |offset| {
        let upload = json!({ "state": "ready", "public_inputs": 0, "upload": { "id": "a" }, "offset": offset });
        ours(200, &upload.to_string())
    };
    let (lost, job) = (answer(502, "", "<html>"), ours(200, r#"{"job":{"batch":0}}"#));
    let calls = [at(0), lost.clone(), at(0), at(0), lost, at(9), at(9), job, whole];
    let slow = Script { delay: Duration::from_millis(400), ..Script::leader(&calls) };
    assert_eq!(said(slow, witness.path().to_str().unwrap()).await, "whole");
}

/// The witness is more than the sockets hold, and its end is rewritten once its start has arrived.
async fn check_rewriting(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    const BYTES: u64 = 256 << 20;
    let file = tempfile::Builder::new().suffix(".wtns").tempfile().unwrap();
    let witness = file.as_file();
    witness.write_all_at(b"wtns", 0).and(witness.set_len(BYTES)).unwrap();
    witness.set_modified(UNIX_EPOCH).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let serve = async {
        loop {
            let (mut socket, mut head) =
                (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            let length = header(&head, "content-length").parse().unwrap_or(0);
            if length == BYTES {
                witness.write_all_at(&[1], BYTES - 1).unwrap();
                witness.set_modified(UNIX_EPOCH).unwrap();
            }
            let arrived = copy(&mut (&mut socket).take(length), &mut sink()).await.unwrap_or(0);
            assert!(arrived < BYTES, "the last byte would have made a job");
            let answer = ours(
                200,
                r#"{"state":"ready","public_inputs":0,"upload":{"id":"a"},"number":0,"offset":0}"#,
            );
            drop(socket.write_all(answer.as_bytes()).await);
        }
    };
    let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::select! {
        said = run(urls, file.path().to_str().unwrap(), LONG) => assert!(said.contains("changed while it was sent"), "{said}"),
        () = serve => {}
    }
}

/// The file's times change only at the first write to each page, which is before the call.
const MAPPER: &str = "
import mmap, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[-1] = 0
    print(flush=True)
    sys.stdin.read()
    mapping[-1] = 1
";

/// The witness's last byte is rewritten through a mapping during the first call.
async fn check_mapping(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let file = tempfile::Builder::new().suffix(".wtns").tempfile().unwrap();
    let (witness, path) = (file.as_file(), file.path().to_str().unwrap());
    witness.write_all_at(b"wtns", 0).and(witness.set_len(3 << 20)).unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", MAPPER, path]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut mapper = python.spawn().unwrap();
    mapper.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // An upload that is resumed need not go on at the start of a block.
    let answer =
        r#"{"state":"ready","public_inputs":0,"upload":{"id":"a"},"number":0,"offset":1500000}"#;
    let serve = async {
        loop {
            let (mut socket, mut head) =
                (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            // This closes its input, so it writes.
            assert!(mapper.wait().await.unwrap().success());
            let length = header(&head, "content-length").parse().unwrap_or(0);
            let arrived = copy(&mut (&mut socket).take(length), &mut sink()).await.unwrap_or(0);
            assert!(!head.starts_with("PUT") || arrived < length, "the last byte would make a job");
            drop(socket.write_all(ours(200, answer).as_bytes()).await);
        }
    };
    let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::select! {
        said = run(urls, path, LONG) => assert!(said.contains("changed while it was sent"), "{said}"),
        () = serve => {}
    }
}

/// The first coordinator accepts connections, as a frozen process does, and reads nothing.
async fn check_freezing(run: impl AsyncFn(Vec<String>, &str, u64) -> String) {
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let past = async |scheme| {
        let successor = Script::leader(&[ours(200, "whole")]).serve().await;
        let urls = vec![format!("{scheme}://{}", frozen.local_addr().unwrap()), successor];
        timeout(FOR_EVER / 3, run(urls, "read", FOR_EVER.as_secs())).await.expect("it still waits")
    };
    // A link that a call fills passes no probe either.
    let (ready, delay) = (SILENCE.into(), Duration::from_secs(15));
    let slow = Script { ready, delay, ..Script::leader(&[ours(200, "whole")]) }.serve().await;
    let urls = vec![slow, Script::leader(&[refusal(503, "not_leader")]).serve().await];
    let said = tokio::join!(past("http"), past("https"), run(urls, "read", LONG));
    assert_eq!(<[_; 3]>::from(said), ["whole"; 3]);
}

fn header<'a>(head: &'a str, name: &str) -> &'a str {
    let mut fields = head.lines().filter_map(|line| line.split_once(':'));
    fields.find(|field| field.0.eq_ignore_ascii_case(name)).map_or("", |field| field.1.trim())
}

async fn said(command: &mut Command, urls: Vec<String>) -> String {
    command.env("SHARDPROOF_URL", urls.join(",")).env("SHARDPROOF_TOKEN", "token");
    let output = command.kill_on_drop(true).output().await.unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap().trim().into()
}

#[tokio::test]
async fn the_rust_client_gets_the_whole_answer_or_says_why_not() {
    check_all(in_rust).await;
    check_proxies(in_rust).await;
    check_steering(in_rust).await;
    check_marks(in_rust).await;
    check_services(in_rust).await;
}

#[tokio::test]
async fn it_has_a_standby_forward_its_calls_if_the_leaders_proxy_has_lost_it() {
    let page = answer(502, "", "<html>");
    let proxy = Script { ready: page.clone(), ..Script::leader(&[page]) };
    let standby =
        Script { ready: refusal(503, "not_leader"), ..Script::leader(&[ours(200, "whole")]) };
    let urls = vec![proxy.serve().await, standby.clone().serve().await];
    assert_eq!(in_rust(urls, "read", LONG).await, "whole");
    assert_eq!(header(&standby.heard.lock().unwrap()[0], FORWARD), "yes");
}

/// A coordinator closes a connection after 30 idle seconds, and a call that is sent just then fails.
#[tokio::test]
async fn a_connection_is_not_used_again_when_the_server_may_be_closing_it() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let keep_alive = async |socket, number: u32| {
        let answer = ours(200, &number.to_string()).replace("connection: close\r\n", "");
        let mut lines = BufReader::new(socket).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            let answer = if line.is_empty() { &answer } else { "" };
            drop(TcpStream::write_all(lines.get_mut().get_mut(), answer.as_bytes()).await);
        }
    };
    let accepted = Arc::new(Mutex::new(0));
    let count = accepted.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            *count.lock().unwrap() += 1;
            tokio::spawn(keep_alive(socket, *count.lock().unwrap()));
        }
    });
    let client = Client::new(ClientConfig::new(vec![url], "token")).unwrap();
    client.verdicts_csv(0).await.unwrap();
    let idle = *accepted.lock().unwrap();
    sleep(Duration::from_secs(20)).await;
    let used = client.verdicts_csv(0).await.unwrap();
    assert!(str::from_utf8(&used).unwrap().parse::<u32>().unwrap() > idle);
}

#[tokio::test]
async fn so_does_the_python_client() {
    let run = async |urls, task: &str, seconds: u64| {
        let mut python = Command::new("python3");
        python.env("PYTHONPATH", format!("{TOP}/clients/python/src"));
        said(python.args(["-B", "-c", PYTHON, task, &seconds.to_string()]), urls).await
    };
    tokio::join!(check_all(&run), check_freezing(&run));
    check_proxies(&run).await;
    check_steering(&run).await;
    check_marks(&run).await;
    check_services(&run).await;
    check_registering(&run).await;
    check_rewriting(&run).await;
    check_mapping(&run).await;
}

#[tokio::test]
async fn python_sends_the_numbers_of_a_file_as_they_are_written() {
    let program = r#"
import http.client, pathlib, shardproof, sys
pathlib.Path("a").write_text('[{"x": 4503599627370497.5}]', "utf-16")
pathlib.Path("b").write_text("[ ]")
http.client.HTTPConnection.request = lambda _, method, path, body, headers: sys.exit(body.decode())
shardproof.Client(generation=0).submit_inputs("circuit", 0, "a", "b", {"x": 1})
"#;
    let (folder, mut python) = (tempfile::tempdir().unwrap(), Command::new("python3"));
    python.env("PYTHONPATH", format!("{TOP}/clients/python/src")).current_dir(&folder);
    let sent =
        said(python.args(["-B", "-c", program]), vec![Script::leader(&[]).serve().await]).await;
    assert_eq!(sent, r#"[{"x": 4503599627370497.5},{"x": 1}]"#);
}

/// Hashing a gigabyte takes a second, and the tenant may write the batch's next file meanwhile.
#[tokio::test]
async fn python_notices_a_write_to_one_witness_while_it_hashes_another() {
    let program = r#"
import hashlib, pathlib, shardproof
first, second = files = [pathlib.Path(name) for name in "ab"]
for file in files:
    file.write_text("wtns")
def sha256(block):
    if second.read_text() == "wtns":
        second.write_text("the next")
    return hashlib.sha256(block)
shardproof.transport.sha256 = sha256
shardproof.Client(patience=0).submit("circuit", 0, first, second)
"#;
    let (folder, mut python) = (tempfile::tempdir().unwrap(), Command::new("python3"));
    python.env("PYTHONPATH", format!("{TOP}/clients/python/src")).current_dir(&folder);
    let said = said(python.args(["-B", "-c", program]), vec!["http://127.0.0.1:1".into()]).await;
    assert!(said.ends_with("b changed while it was sent"), "{said}");
}

#[tokio::test]
async fn so_does_the_typescript_client() {
    let built = tempfile::tempdir().unwrap();
    let mut tsc = Command::new(format!("{TOP}/node_modules/.bin/tsc"));
    tsc.args(["--project", &format!("{TOP}/clients/typescript"), "--outDir"]).arg(built.path());
    assert!(tsc.status().await.unwrap().success());
    std::fs::write(built.path().join("package.json"), r#"{"type":"module"}"#).unwrap();
    let run = async |urls, task: &str, seconds: u64| {
        let mut node = Command::new("node");
        node.args(["--input-type=module", "-e", TYPESCRIPT, task, &seconds.to_string()]);
        said(node.current_dir(&built), urls).await
    };
    tokio::join!(check_all(&run), check_freezing(&run));
    check_proxies(&run).await;
    check_steering(&run).await;
    check_marks(&run).await;
    check_services(&run).await;
    check_registering(&run).await;
    check_rewriting(&run).await;
    check_mapping(&run).await;
}
