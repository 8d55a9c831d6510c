//! Junk that comes faster than it is judged delays strangers, and nobody else.

use shardproof_accountable::Rivals;
use shardproof_coordinator::{
    keys,
    ledger::Prior,
    proving::{Task, Work},
    records::{Statement, key},
    time::{MILLISECOND, SECOND},
};
use shardproof_digest::Digest;
use shardproof_protocol::{Identity, Reply, Report};
use shardproof_scheduler::Answered;

use crate::{
    rig::CIRCUIT,
    service::{Service, truth},
    trial::address,
};

/// So many keys have signed junk, and none of it has been replayed yet.
async fn with_junk_of(keys: u32) -> Service {
    let mut service = Service::start(0).await;
    service.run(20 * MILLISECOND, truth).await;
    service.holds = |it| matches!(&it.work, Work::Compute(it) if it.computation.may_convict());
    let run = service.core.proving(|it| it.demands()[0].workload.job.run);
    let request = service.core.proving(|it| it.request(run, 0).0.digest());
    for number in 0..keys {
        let identity = Identity::from_seed(Digest::of(&number.to_be_bytes()).0);
        let rivals = Rivals { late: Vec::new(), is_one_on_time: true };
        let junk = Reply::sign(&identity, request, "junk".into());
        service.core.proving(|it| it.replied(Answered { run, barrier: 0, chunk: 0, rivals }, junk));
    }
    service
}

/// A reply that was not asked for is ignored, so this bounds the queue.
#[tokio::test]
async fn no_stranger_is_asked_while_256_replays_wait_and_a_newcomer_gets_the_first_free_place() {
    let mut service = with_junk_of(1 + 256).await;
    service.join(0);
    service.run(30 * SECOND, truth).await;
    assert_eq!(service.asked, []);

    let replay = service.tasks.pop_front().unwrap();
    let done = service.resources.perform(&replay).await;
    service.core.proving(|it| it.finished(replay, done));
    service.run(SECOND, truth).await;
    assert_eq!(service.faulty(), 1);
    assert!(service.is_proved() && service.store.0.contains_key(&key::proven(address(0))));
}

#[tokio::test]
async fn proven_workers_go_on_meanwhile() {
    let mut service = with_junk_of(400).await;
    (0..4).for_each(|worker| service.join(worker));
    service.core.fleet(|fleet| fleet.scheduler.vouch_for([address(3)].into()));
    service.run(2 * SECOND, truth).await;
    assert!(service.is_proved() && service.asked.iter().all(|(worker, ..)| *worker == 3));
    service.holds = |_| false;
    service.run(10 * SECOND, truth).await;
    assert_eq!(service.faulty(), 400);
}

/// Of 400 keys, the last 150 log in, so many at a time, and send junk whether or not they are asked.
/// No replay ends meanwhile, and each convicts one key. So the verdicts count the queue at its longest.
async fn longest_queue(at_once: usize) -> usize {
    let mut service = with_junk_of(250).await;
    let run = service.core.proving(|it| it.demands()[0].workload.job.run);
    for strangers in Vec::from_iter(0..150).chunks(at_once) {
        strangers.iter().for_each(|&worker| service.join(worker));
        // The same rate in each case, since a new leader asks nobody until its fleet has gathered.
        service.run(at_once as u64 * 50 * MILLISECOND, |_, _| Vec::new()).await;
        while let Some((session, worker)) = service.sessions.pop_first() {
            let asked = service.asked.iter().find(|it| it.0 == worker).map(|it| it.2);
            let chunk = asked.unwrap_or(0);
            let request = service.core.proving(|it| it.request(run, chunk).0.digest());
            let junk = Reply::sign(&Identity::from_seed([worker; 32]), request, "junk".into());
            if asked.is_some() {
                // Junk is queued only if a rival is on time. Otherwise its chunk waits for the replay.
                let rivals = Rivals { late: Vec::new(), is_one_on_time: true };
                let answered = Answered { run, barrier: 0, chunk, rivals };
                service.core.proving(|it| it.replied(answered, junk));
            } else {
                service.core.report(session, Report::Reply(junk));
            }
            service.core.fleet(|fleet| fleet.leave(session));
        }
    }
    assert_eq!(service.faulty(), 0);
    // One replay has left the queue, and is under way.
    let is_replay =
        |it: &&Task| matches!(&it.work, Work::Compute(it) if it.computation.doubted().is_some());
    assert_eq!(service.tasks.iter().filter(is_replay).count(), 1);
    service.holds = |_| false;
    service.run(10 * SECOND, truth).await;
    assert_eq!(replays_on_record(&service), 0);
    service.faulty() - 1
}

fn replays_on_record(service: &Service) -> usize {
    service.store.0.keys().filter(|key| key.starts_with("doubt/")).count()
}

#[tokio::test]
async fn junk_that_comes_faster_than_it_is_judged_waits_in_a_bounded_queue() {
    assert_eq!(longest_queue(1).await, 256);
    // When one of five fills the queue, the other four may hold a request already.
    let longest = longest_queue(5).await;
    assert!((256..=256 + 4).contains(&longest), "{longest}");
}

#[tokio::test]
async fn junk_beyond_512_replays_convicts_though_the_leader_dies() {
    let mut service = with_junk_of(513).await;
    service.run(SECOND, truth).await;
    assert!(service.faulty() == 0 && replays_on_record(&service) >= 512);
    service.change_leader();
    service.run(15 * SECOND, truth).await;
    assert!(service.faulty() >= 512 && replays_on_record(&service) == 0);
    assert!(service.faulty() == 513, "the last junk was only in the leader's memory");
}

#[tokio::test]
async fn so_does_junk_beyond_2048() {
    let mut service = with_junk_of(2049).await;
    service.run(SECOND, truth).await;
    service.change_leader();
    service.run(45 * SECOND, truth).await;
    assert_eq!((service.faulty(), replays_on_record(&service)), (2049, 0));
}

/// Such replays are in no queue, so only the pause bounds their records.
#[tokio::test]
async fn a_circuit_is_paused_while_512_replays_wait_for_its_damaged_key() {
    for (signers, is_paused) in [(511, false), (512, true)] {
        let mut service = with_junk_of(signers).await;
        let shard = keys::key(Digest::of(&service.cut.shards[0]));
        service.resources.blobs.put(&shard, "damaged".into()).await.unwrap();
        service.holds = |_| false;
        service.run(10 * SECOND, truth).await;
        assert_eq!(replays_on_record(&service), signers as usize);

        let (public, prior) = (service.cut.public.clone(), Prior::default());
        let statement = Statement::new(CIRCUIT, 1, &public);
        let opened = service.core.ledger(|l| l.open("tenant", 1, statement, public, None, &prior));
        assert_eq!(opened.is_err_and(|error| error.message.contains("is paused")), is_paused);
    }
}
