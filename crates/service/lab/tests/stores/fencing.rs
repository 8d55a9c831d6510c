//! What only a networked metadata store can suffer: frozen leaders, late and repeated requests.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use shardproof_store::{Error, HEIR, StoreConfig, Write};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::{cluster, etcdctl, eventually, put, record, records};

#[tokio::test]
async fn a_frozen_leader_is_replaced_and_can_do_nothing_when_it_wakes() {
    let (_dir, stores) = cluster().await;
    for deed in ["commit", "check", "scan", "wait"] {
        let (config, (elected, epoch), (thaw, frozen)) =
            (stores.config(), tokio::sync::oneshot::channel(), mpsc::channel::<()>());
        // It has a runtime of one thread to itself, so blocking that thread stops all of it.
        let old = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                let term = config.open().await.unwrap().0.lead("old").await.unwrap();
                elected.send(term.epoch()).unwrap();
                frozen.recv().unwrap();
                match deed {
                    "commit" => {
                        assert_eq!(term.commit(vec![put("k", "")]).await, Err(Error::Deposed))
                    }
                    "check" => assert_eq!(term.commit(Vec::new()).await, Err(Error::Deposed)),
                    "scan" => assert_eq!(term.scan("").await, Err(Error::Deposed)),
                    _ => term.lost().await,
                }
                term.resign().await;
            });
        });
        let epoch = epoch.await.unwrap();
        let new = stores.config().open().await.unwrap().0.lead("new").await.unwrap();
        assert!(new.epoch() > epoch);
        thaw.send(()).unwrap();
        tokio::task::spawn_blocking(|| old.join().unwrap()).await.unwrap();
        assert_eq!(new.scan("").await, Ok(Vec::new()));
        new.resign().await;
    }
}

#[tokio::test]
async fn requests_that_arrive_again_much_later_change_nothing() {
    let (_dir, stores) = cluster().await;
    let (tap, config) = Tap::before(stores.etcd[0].address(), stores.config()).await;
    let term = config.open().await.unwrap().0.lead("a").await.unwrap();
    term.commit(vec![put("k", "first")]).await.unwrap();
    let election_and_first_commit = tap.sent.lock().unwrap().clone();
    term.commit(vec![put("k", "second")]).await.unwrap();

    replay(&election_and_first_commit, stores.etcd[0].address()).await;
    assert_eq!(term.scan("").await.unwrap(), [record("k", "second")]);

    // The successor's count of commits is the one that the first commit expects.
    term.resign().await;
    let next = stores.config().open().await.unwrap().0.lead("b").await.unwrap();
    replay(&election_and_first_commit, stores.etcd[0].address()).await;
    assert_eq!(next.scan("").await.unwrap(), [record("k", "second")]);
}

#[tokio::test]
async fn a_notice_that_arrives_again_much_later_replaces_no_newer_one() {
    let (_dir, stores) = cluster().await;
    let (tap, config) = Tap::before(stores.etcd[0].address(), stores.config()).await;
    let metadata = config.open().await.unwrap().0;
    let term = metadata.lead("a").await.unwrap();
    let mut sent = Vec::new();
    for value in ["first", "second"] {
        term.post("posted", value.into()).await.unwrap();
        metadata.bid("bid", value.into()).await.unwrap();
        term.commit(vec![put("k", value)]).await.unwrap();
        sent.push(tap.sent.lock().unwrap().clone());
    }
    replay(&sent[0], stores.etcd[0].address()).await;
    for name in ["posted", "bid"] {
        assert_eq!(metadata.notice(name).await.unwrap(), b"second", "{name}");
    }
}

#[tokio::test]
async fn a_commit_whose_answer_is_lost_succeeds_once() {
    let (_dir, stores) = cluster().await;
    let (tap, config) = Tap::before(stores.etcd[0].address(), stores.config()).await;
    let term = config.open().await.unwrap().0.lead("a").await.unwrap();
    let stored = async || etcdctl(&stores, &["get", "shardproof/records/k", "-w", "fields"]).await;
    let once =
        async || String::from_utf8(stored().await.stdout).unwrap().contains("\"Version\" : 1");

    tap.deaf.store(true, SeqCst);
    let hear_again = async {
        eventually("the commit applies", once).await;
        tap.deaf.store(false, SeqCst);
    };
    let (committed, ()) = tokio::join!(term.commit(vec![put("k", "v")]), hear_again);
    assert_eq!(committed, Ok(()));
    assert!(once().await);
    term.commit(vec![put("k", "next")]).await.unwrap();
}

#[tokio::test]
async fn history_is_compacted_and_records_are_not() {
    let (_dir, stores) = cluster().await;
    let term = stores.config().open().await.unwrap().0.lead("a").await.unwrap();
    term.commit(vec![put("kept", "v")]).await.unwrap();
    for _ in 0..20 {
        term.commit(vec![Write::Put("churn".into(), vec![1; 500_000])]).await.unwrap();
    }
    term.commit(vec![Write::Delete("churn".into())]).await.unwrap();
    let during_the_churn = (term.epoch() + 20).to_string();
    eventually("old revisions are gone", async || {
        let read = etcdctl(&stores, &["get", "any", "--rev", &during_the_churn]).await;
        String::from_utf8_lossy(&read.stderr).contains("compacted")
    })
    .await;
    drop(term);
    assert_eq!(records(&stores.config()).await, [record("kept", "v")]);
}

/// A proxy that records requests, and can lose answers.
#[derive(Default)]
struct Tap {
    sent: Mutex<Vec<Vec<u8>>>,
    deaf: AtomicBool,
}

impl Tap {
    async fn before(member: &str, config: StoreConfig) -> (Arc<Self>, StoreConfig) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let etcd = vec![format!("http://{}", listener.local_addr().unwrap())];
        let (tap, member) = (Arc::new(Self::default()), member.to_owned());
        let shared = tap.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(
                    shared.clone().carry(near, TcpStream::connect(&member).await.unwrap()),
                );
            }
        });
        (tap, StoreConfig { etcd, ..config })
    }

    async fn carry(
        self: Arc<Self>,
        mut near: TcpStream,
        mut far: TcpStream,
    ) -> std::io::Result<()> {
        let (mut request, mut answer, mut lost_some) = ([0; 4096], [0; 4096], false);
        // A stream with a hole in it cannot go on.
        while !lost_some || self.deaf.load(SeqCst) {
            tokio::select! {
                Ok(length @ 1..) = near.read(&mut request) => {
                    self.sent.lock().unwrap().push(request[..length].to_vec());
                    far.write_all(&request[..length]).await?;
                }
                Ok(length @ 1..) = far.read(&mut answer) => {
                    lost_some |= self.deaf.load(SeqCst);
                    if !lost_some {
                        near.write_all(&answer[..length]).await?;
                    }
                }
                else => break,
            }
        }
        Ok(())
    }
}

/// Returns once etcd has turned the commit down, in which case it sends back the fence.
async fn replay(requests: &[Vec<u8>], member: &str) {
    let mut stream = TcpStream::connect(member).await.unwrap();
    for bytes in requests {
        stream.write_all(bytes).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    let mut answers = Vec::new();
    while !String::from_utf8_lossy(&answers).contains("shardproof/fence") {
        let read = timeout(Duration::from_secs(30), stream.read_buf(&mut answers)).await;
        assert!(matches!(read, Ok(Ok(1..))), "the repeated commit was not turned down");
    }
}

#[tokio::test]
async fn an_heir_wins_only_the_next_election_and_holds_none_up_if_it_is_gone() {
    let (_dir, stores) = cluster().await;
    let open = async || stores.config().open().await.unwrap().0;
    let (eager, slow) = (open().await, open().await);
    slow.defer(Duration::from_secs(600));
    let elect = async || {
        tokio::select! {
            term = eager.lead("eager") => ("eager", term.unwrap()),
            term = slow.lead("slow") => ("slow", term.unwrap()),
        }
    };
    let (mut winner, mut term) = elect().await;
    assert_eq!(winner, "eager");
    for (heir, expected) in [(Some("slow"), "slow"), (None, "eager"), (Some("gone"), "eager")] {
        if let Some(heir) = heir {
            term.post(HEIR, heir.into()).await.unwrap();
        }
        term.resign().await;
        (winner, term) = elect().await;
        assert_eq!(winner, expected);
    }
}
