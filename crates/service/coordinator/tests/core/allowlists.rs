//! Liars with keys without end neither fail a job, nor have the leader prove it, nor keep it from an honest worker.

use std::sync::{Arc, Mutex};

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Policy,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{Address, Identity, Reply, Request};
use shardproof_prover::fixture::Fixture;
use shardproof_scheduler::{Answered, Placement};

use crate::{
    service::{Service, truth},
    trial::{address, credits},
};

const HONEST: u8 = 200;
const SITTER: u8 = 201;

fn script(worker: u8, request: &Request) -> Vec<u32> {
    match worker {
        HONEST => truth(worker, request),
        SITTER => Vec::new(),
        _ => vec![request.place.chunk ^ 1],
    }
}

/// Every request goes to this key, if it may be asked.
#[derive(Debug, Default)]
struct Favourite(Mutex<Address>);

impl Placement for Favourite {
    fn choose(&self, _: usize, _: u32, workers: &[Address]) -> Option<Address> {
        let favourite = Some(*self.0.lock().unwrap()).filter(|it| workers.contains(it));
        favourite.or(workers.first().copied())
    }
}

/// One liar has too many chunks to replay, and is back under a new key as soon as it is convicted.
struct Siege {
    service: Service,
    favourite: Arc<Favourite>,
    keys: usize,
}

impl Siege {
    async fn start() -> Self {
        let (favourite, mut policy) = (Arc::<Favourite>::default(), Policy::default());
        policy.tuning.placement = Some(favourite.clone());
        let cut = Fixture::generated(Kind::Random, 128, 0, 3);
        Self { service: Service::with_policy(0, cut, policy).await, favourite, keys: 0 }
    }

    async fn go_on(&mut self, seconds: u64) {
        let Self { service, favourite, keys } = self;
        let end = service.now + seconds * SECOND;
        while service.now < end && !service.is_proved() {
            if service.faulty() == *keys {
                *favourite.0.lock().unwrap() = address(*keys as u8);
                service.join(*keys as u8);
                *keys += 1;
            }
            service.run(10 * MILLISECOND, script).await;
        }
    }
}

#[tokio::test]
async fn a_liar_that_comes_back_under_new_keys_spoils_two_attempts_and_the_fleet_does_the_third() {
    let mut siege = Siege::start().await;
    siege.service.join(HONEST);
    siege.go_on(20).await;
    let Siege { mut service, .. } = siege;
    assert_eq!((service.is_proved(), service.core.overview().failed_attempts), (true, 2));
    service.run(SECOND, script).await;
    let receipt = service.receipt(0).await;
    let answers: usize = credits(&receipt, HONEST).into_values().sum();
    assert!(answers + 2 >= receipt.steps.len() * 16, "the leader gave more than one for each key");
}

#[tokio::test]
async fn one_who_sits_on_the_roll_keeps_no_later_worker_out() {
    let mut siege = Siege::start().await;
    siege.service.join(SITTER);
    siege.go_on(20).await;
    assert!((3..8).contains(&siege.service.core.overview().failed_attempts));
    siege.service.join(HONEST);
    siege.go_on(40).await;
    assert!(siege.service.is_proved());
}

#[tokio::test]
async fn nor_does_one_who_gives_an_answer_a_second() {
    let mut siege = Siege::start().await;
    siege.service.join(SITTER);
    while siege.service.faulty() < 2 {
        assert!(siege.service.now < 20 * SECOND);
        siege.go_on(1).await;
    }
    let Siege { mut service, favourite, .. } = siege;
    *favourite.0.lock().unwrap() = address(HONEST);
    service.join(HONEST);
    for _ in 0..8 {
        let open = service.core.proving(|it| {
            let demand = it.demands().pop()?;
            let (run, chunk) = (demand.workload.job.run, demand.question?.wanted.first()?.chunk);
            Some((run, chunk, it.request(run, chunk)))
        });
        if let Some((run, chunk, (request, _, barrier))) = open {
            let basis = service.cut.basis(chunk);
            let answer = service.cut.chunk(chunk).answer(&request.query, Some(&basis)).to_bytes();
            let reply =
                Reply::sign(&Identity::from_seed([SITTER; 32]), request.digest(), answer.into());
            let answered = Answered { run, barrier, chunk, rivals: Default::default() };
            service.core.proving(|it| it.replied(answered, reply));
        }
        service.run(SECOND, script).await;
    }
    assert!(service.is_proved());
}

#[tokio::test]
async fn with_nobody_else_the_job_waits_for_an_honest_worker() {
    let mut siege = Siege::start().await;
    siege.go_on(120).await;
    let all = siege.service.core.overview();
    assert!((41..56).contains(&all.failed_attempts) && all.proofs + all.failures == 0, "{all:?}");
    assert_eq!(siege.service.faulty() as u64, all.failed_attempts);
    siege.service.join(HONEST);
    siege.go_on(90).await;
    assert!(siege.service.is_proved());
}

/// Every request goes to one liar, for as long as any may be asked.
#[derive(Debug)]
struct LiarsFirst(Address);

impl Placement for LiarsFirst {
    fn choose(&self, _: usize, _: u32, workers: &[Address]) -> Option<Address> {
        workers.iter().copied().min_by_key(|&it| (it == self.0, it))
    }
}

/// They are connected beside an honest worker, and each spoils an attempt.
async fn outlasts(liars: u8) -> Service {
    let mut policy = Policy::default();
    policy.tuning.placement = Some(Arc::new(LiarsFirst(address(HONEST))));
    let cut = Fixture::generated(Kind::Random, u64::from(liars / 6) << 3, 0, 3);
    let mut service = Service::with_policy(liars, cut, policy).await;
    service.join(HONEST);
    service.run(u64::from(liars) * SECOND / 2, script).await;
    assert_eq!((service.is_proved(), service.faulty()), (true, liars.into()));
    assert!(service.core.overview().failed_attempts + 1 >= u64::from(liars));
    service
}

#[tokio::test]
async fn a_run_with_an_honest_worker_on_its_roll_never_rests() {
    outlasts(60).await;
}

#[tokio::test]
async fn more_liars_than_a_journal_has_room_for_do_not_fail_the_job() {
    let mut service = outlasts(132).await;
    assert!(service.receipts() == 2 && service.keeps_nothing());
}

#[tokio::test]
async fn after_a_siege_of_any_length_an_honest_worker_waits_for_one_short_rest() {
    let mut siege = Siege::start().await;
    while siege.service.faulty() < 64 {
        siege.go_on(1).await;
    }
    siege.service.join(HONEST);
    siege.go_on(70).await;
    assert!(siege.service.is_proved());
}
