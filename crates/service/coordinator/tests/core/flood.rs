//! Junk that comes faster than it is judged delays strangers, and nobody else.

use shardproof_accountable::Rivals;
use shardproof_circuit::Digest;
use shardproof_coordinator::{
    proving::Work,
    records::key,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{Identity, Reply};
use shardproof_scheduler::Answered;

use crate::{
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
    let done = replay.run(&service.shop).await;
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
