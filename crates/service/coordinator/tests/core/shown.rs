//! What an operator is shown of the fleet and its work.

use shardproof_coordinator::{
    proving::Work,
    records::Lookup,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{
    Report, Request,
    api::{SpanOutcome, WorkerState},
};

use crate::{
    service::{CHUNKS, Service, truth},
    trial::address,
};

#[tokio::test]
async fn every_request_is_counted_and_has_a_span() {
    let mut service = Service::start(4).await;
    let one_is_silent =
        |worker, request: &Request| truth(worker, request).repeat(worker.min(1).into());
    service.run(5 * SECOND, one_is_silent).await;
    let (all, spans) =
        (service.core.overview(), service.core.fleet(|it| it.timeline("tenant", 0)).spans);
    let hedges = spans.iter().filter(|span| span.hedge).count();
    assert!(service.is_proved() && hedges > 0 && spans[0].sent_at == 1010);
    assert_eq!((all.requests as usize, all.hedges as usize), (spans.len(), hedges));
    assert!(
        spans.iter().all(|it| (it.worker == address(0)) <= (it.outcome == SpanOutcome::Overtaken))
    );
}

#[tokio::test]
async fn a_worker_is_ready_draining_or_unresponsive() {
    let mut service = Service::start(3).await;
    let session = |worker| *service.sessions.iter().find(|(_, it)| **it == worker).unwrap().0;
    service.core.report(session(1), Report::Draining);
    service.core.fleet(|fleet| fleet.leave(session(2)));
    let workers = service.core.fleet(|fleet| fleet.workers());
    let state = |worker| workers.iter().find(|it| it.address == address(worker)).unwrap().state;
    use WorkerState::{Draining, Ready, Unresponsive};
    assert_eq!([0, 1, 2].map(state), [Ready, Draining, Unresponsive]);
}

#[tokio::test]
async fn a_failed_attempt_is_counted_with_the_time_of_its_blame_and_its_liar_is_listed_for_good() {
    let mut service = Service::start(4).await;
    let liar =
        |worker, request: &Request| vec![(request.place.chunk + u32::from(worker == 0)) % CHUNKS];
    service.holds = |task| matches!(task.work, Work::File(..));
    while service.core.overview().failed_attempts == 0 {
        service.run(10 * MILLISECOND, liar).await;
    }
    service.run(SECOND, liar).await;
    service.holds = |_| false;
    service.run(SECOND, liar).await;
    let Ok(Lookup::Here((job, _))) = service.core.ledger(|l| l.job("tenant", 0)) else { panic!() };
    assert!(service.core.overview().failed_attempts == 1 && (1000..1100).contains(&job.blame_ms));

    service.core = service.store.elect(0, &service.cut).unwrap();
    let [convict] = &service.core.fleet(|fleet| fleet.workers())[..] else { panic!("not one") };
    assert_eq!(
        (convict.address, convict.state, convict.speed),
        (address(0), WorkerState::Faulty, 1.0)
    );
}
