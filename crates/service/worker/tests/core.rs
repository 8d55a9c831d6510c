//! The queue, the caches and sessions.

use std::sync::LazyLock;
use std::time::Duration;

use shardproof_circuit::generate::Kind;
use shardproof_protocol::{Dropped, Order, Report, Request, Workbench};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Inputs, Query};
use shardproof_verifier::Wiring;
use shardproof_worker::fixture::{Harness, ROOMY, RUN, Store, core, digests, request};
use shardproof_worker::{Core, Event, Item, Limits, Logic, Work};

static CUT: LazyLock<Fixture> = LazyLock::new(|| Fixture::generated(Kind::Random, 128, 0, 4));

fn worker(limits: Limits) -> Harness<Core> {
    Harness::new(core(1, limits), Store::of(&CUT))
}

fn wires(chunk: u32) -> Request {
    request(&CUT, chunk, Query::Wires)
}

fn table(chunk: u32) -> Request {
    let wiring = Wiring { beta: 3.into(), gamma: 5.into(), delta: 7.into() };
    request(&CUT, chunk, Query::Table { wiring, r: Vec::new() })
}

fn dropped(request: &Request, why: Dropped) -> Report {
    Report::Dropped { request: request.digest(), why }
}

/// With `first` running, and the inputs of the others on disk.
fn busy(first: &Request, others: &[(&Request, u64)]) -> Harness<Core> {
    let mut worker = worker(ROOMY);
    for (request, priority) in [(first, 0)].iter().chain(others) {
        worker.assign(request, *priority);
        worker.finish_fetches();
    }
    worker
}

#[test]
fn field_work_goes_first_then_priority_then_arrival() {
    let [first, late, urgent, later, field] = [wires(0), wires(1), wires(2), wires(3), table(4)];
    let mut worker = busy(&first, &[(&late, 5), (&urgent, 1), (&later, 5), (&field, 9)]);
    assert!(!worker.disk.contains_key(&Item::Key(digests(&field)[1])));
    worker.settle();
    assert_eq!(worker.computed, [first, field, urgent, late, later].map(|each| each.digest()));
}

#[test]
fn an_msm_waits_for_field_work_but_not_without_end_for_later_turns_of_another_tenant() {
    let patient = [true, true, true, true, true];
    // It has waited 0, 150, 300, 300 and 450 ms, and has run 150 ms beside the third.
    let bounded = [true, true, false, true, false];
    for (tenant, priority, expected) in
        [(None, 1, patient), (Some("other"), 0, patient), (Some("other"), 1, bounded)]
    {
        let mut worker = busy(&wires(0), &[]);
        let holds = [1, 2, 3, 4, 5].map(|chunk| {
            let mut field = table(chunk);
            field.job.tenant = tenant.map_or(field.job.tenant, String::from);
            worker.assign(&field, priority);
            worker.finish_fetches();
            let task = worker.tasks.remove(1).expect("it runs beside the MSM");
            let holds = task.holds_msm;
            worker.now += Duration::from_millis(150);
            worker.send(Event::Computed(task.run(&|item| worker.disk.get(&item).cloned())));
            holds
        });
        assert_eq!(holds, expected);
    }
}

#[test]
fn sums_of_points_are_kept_from_the_second_job_on() {
    let cut = Fixture::generated(Kind::Rollup, 1000, 0, 8);
    let (request, store) = (request(&cut, 1, Query::Wires), Store::of(&cut));
    let (mut bench, read) = (Workbench::default(), &|digest| store.0.get(&digest).cloned());
    let [first, second, third] = [(); 3].map(|()| {
        bench.chunk = None;
        let answer = Work { request: &request, bench: &mut bench, read }.truth().unwrap();
        (answer, bench.basis.as_ref().unwrap().memory_bytes())
    });
    assert!(first.0 == second.0 && first.1 < second.1 && second == third);
}

#[test]
fn field_work_runs_beside_an_msm_unless_that_has_its_chunk() {
    let [heavy, own, other, next] = [wires(0), table(0), table(1), table(2)];
    let worker = busy(&heavy, &[(&own, 0), (&other, 1), (&next, 1), (&wires(3), 0)]);
    let running: Vec<_> = worker.tasks.iter().map(|task| task.request().digest()).collect();
    assert_eq!(running, [heavy.digest(), other.digest()]);
}

#[test]
fn so_do_the_helpers_of_a_chunk_with_many_lanes() {
    let wiring = Wiring { beta: 3.into(), gamma: 5.into(), delta: 7.into() };
    for (log_lanes, running) in [(1, 1), (3, 2)] {
        let cut = Fixture::generated_stack(Kind::Random, 32, 8, 3, 4).with_lanes(1, log_lanes);
        let mut worker = Harness::new(core(1, ROOMY), Store::of(&cut));
        let helper = Query::Helper { wiring, rho: vec![2.into(); log_lanes.into()] };
        for request in [request(&cut, 0, Query::Wires), request(&cut, 1, helper)] {
            worker.assign(&request, 0);
            worker.finish_fetches();
        }
        assert_eq!(worker.tasks.len(), running);
        assert!(matches!(worker.settle()[..], [Report::Reply(_), Report::Reply(_)]));
    }
}

#[test]
fn a_new_session_repeats_no_work_and_hears_only_what_it_asked_for() {
    let [running, queued, forgotten] = [0, 1, 2].map(wires);
    let mut worker = busy(&running, &[(&queued, 0), (&forgotten, 0)]);
    worker.send(Event::Joined);
    let hello = worker.logic.hello();
    assert_eq!((hello.chunks, hello.keys.len()), (vec![(RUN, 0), (RUN, 1), (RUN, 2)], 6));
    [&running, &queued, &queued].iter().for_each(|request| worker.assign(request, 0));
    assert_eq!(worker.settle().len(), 3);
    assert_eq!(worker.ask(&forgotten).len(), 1);
    assert_eq!(worker.computed.len(), 3);
}

#[test]
fn the_inputs_of_a_request_are_fetched_together_and_equal_ones_once() {
    let alone = |number| Fixture::generated(Kind::Random, 128, number, 4);
    let batch = [0, 1, 2, 3, 4, 0].map(alone).into_iter().reduce(Fixture::followed_by).unwrap();
    let mut worker = Harness::new(core(1, ROOMY), Store::of(&batch));
    worker.assign(&request(&batch, 0, Query::Wires), 0);
    assert_eq!(worker.fetches.len(), 5 + 2, "five slices, a shard and a basis");
    assert!(matches!(worker.settle()[..], [Report::Reply(_)]));
}

#[test]
fn the_many_keys_of_one_chunk_do_not_hold_up_the_slice_of_another() {
    let mut worker = worker(ROOMY);
    worker.ask(&wires(0));
    worker.order(Order::Release { run: RUN });
    let (mut stacked, bases) = (wires(1), (1..8).map(|chunk| wires(chunk).inputs[1]));
    let inputs = [stacked.inputs[0]].into_iter().chain(bases).chain([stacked.inputs[2]]);
    stacked.inputs = Inputs::new(inputs.collect()).unwrap();
    [stacked, wires(0)].iter().for_each(|request| worker.assign(request, 0));
    let slice = Item::Slice(RUN, digests(&wires(0))[2]);
    assert!(worker.fetches.iter().any(|(item, _)| *item == slice));
}

#[test]
fn a_fetch_that_fails_with_the_old_session_is_tried_again() {
    let mut worker = worker(ROOMY);
    worker.assign(&wires(0), 0);
    worker.send(Event::Joined);
    worker.assign(&wires(0), 0);
    for (item, _) in std::mem::take(&mut worker.fetches) {
        worker.send(Event::Fetched { item, stored: false });
    }
    assert!(matches!(worker.settle()[..], [Report::Reply(_)]));
}

#[test]
fn cancelling_spares_only_the_request_in_hand() {
    let [running, queued] = [0, 1].map(wires);
    let mut worker = busy(&running, &[(&queued, 0)]);
    for each in [&running, &queued] {
        worker.order(Order::Cancel { request: each.digest() });
    }
    let reports = worker.settle();
    assert_eq!(reports[0], dropped(&queued, Dropped::Cancelled));
    assert!(matches!(&reports[1..], [Report::Reply(reply)] if reply.request() == running.digest()));
}

#[test]
fn a_release_leaves_nothing_of_the_run_and_answers_every_request() {
    let mut worker = busy(&wires(0), &[(&wires(1), 0)]);
    worker.step();
    worker.assign(&wires(2), 0);
    worker.order(Order::Release { run: RUN });
    assert_eq!(worker.settle().len(), 3);
    assert_eq!(worker.logic.hello().chunks, []);
    assert!(worker.disk.keys().all(|item| matches!(item, Item::Key(_))));
}

#[test]
fn draining_finishes_one_request_and_hands_back_the_rest() {
    let [running, queued, new] = [0, 1, 2].map(wires);
    let mut worker = busy(&running, &[(&queued, 0)]);
    worker.send(Event::Drain);
    worker.assign(&new, 0);
    assert!(!worker.exited);
    let reports = worker.settle();
    let handed_back = [&queued, &new].map(|request| dropped(request, Dropped::Draining));
    assert_eq!((&reports[0], &reports[1..3]), (&Report::Draining, &handed_back[..]));
    assert!(matches!(reports[3..], [Report::Reply(_)]) && worker.exited);
}

#[test]
fn small_caches_keep_their_limit_and_change_no_answer() {
    let one_chunk = [&CUT.shards, &CUT.bases, &CUT.slices].map(|inputs| inputs[0].len() as u64);
    let cache_bytes = one_chunk.iter().sum::<u64>() * 3 / 2;
    let mut workers = [ROOMY, Limits { cache_bytes, memory_bytes: 0, ..ROOMY }].map(worker);
    for worker in &mut workers {
        (0..8).flat_map(|chunk| [wires(chunk), table(chunk)]).for_each(|r| worker.assign(&r, 0));
    }
    let [roomy, small] = &mut workers;
    while small.step() {
        let arriving = small.fetches.iter().map(|(_, source)| source.bytes);
        let stored = small.disk.values().map(|bytes| bytes.len() as u64);
        assert!(stored.chain(arriving).sum::<u64>() <= cache_bytes);
    }
    let (expected, got) = (roomy.settle(), small.settle());
    assert!(got.len() == 16 && expected.iter().all(|reply| got.contains(reply)));
}

#[test]
fn a_damaged_cache_is_refilled_and_never_signed_for() {
    let mut worker = worker(Limits { memory_bytes: 0, ..ROOMY });
    worker.ask(&table(0));
    worker.disk.values_mut().for_each(|bytes| bytes.truncate(20));
    assert_eq!(worker.ask(&wires(0)), self::worker(ROOMY).ask(&wires(0)));
}

#[test]
fn an_input_that_is_missing_or_too_large_drops_the_request() {
    let unavailable = [dropped(&wires(0), Dropped::InputUnavailable)];
    let mut worker = worker(ROOMY);
    worker.assign(&wires(0), 0);
    worker.store.0.remove(&digests(&wires(0))[1]);
    assert_eq!(worker.settle(), unavailable);

    let mut cramped = self::worker(Limits { cache_bytes: 100, ..ROOMY });
    cramped.assign(&wires(0), 0);
    assert_eq!(cramped.settle(), unavailable);
}

#[test]
fn prefetching_yields_to_assignments_and_is_answered_even_if_it_fails() {
    let mut worker = worker(ROOMY);
    let ([shard, basis, _], [lost, ..]) = (digests(&wires(1)), digests(&wires(2)));
    let sources = [shard, lost, basis].map(|key| worker.store.source(key)).into();
    worker.store.0.remove(&lost);
    worker.assign(&table(0), 0);
    worker.order(Order::Prefetch { sources });
    assert_eq!(worker.fetches.len(), 2);
    assert_eq!(worker.settle().iter().filter(|report| **report == Report::Prefetched).count(), 1);

    // Only the slice is left to fetch.
    worker.assign(&wires(1), 0);
    assert_eq!(worker.fetches.len(), 1);
    assert!(matches!(worker.settle()[..], [Report::Reply(_)]));
}

#[test]
fn an_orders_small_keys_are_prefetched_together_and_hold_up_no_slice() {
    let mut worker = worker(ROOMY);
    worker.assign(&wires(0), 0);
    worker.settle();
    let keys = [1, 2].into_iter().flat_map(|chunk| digests(&wires(chunk))[..2].to_vec());
    let sources = keys.map(|key| worker.store.source(key)).collect();
    worker.order(Order::Prefetch { sources });
    assert_eq!(worker.fetches.len(), 4);
    worker.assign(&of_another_tenant(wires(0)), 0);
    assert!(matches!(worker.fetches.back(), Some((Item::Slice(..), _))));
    assert_eq!(worker.settle().iter().filter(|report| **report == Report::Prefetched).count(), 1);
}

fn of_another_tenant(mut request: Request) -> Request {
    (request.job.tenant, request.job.run) = ("eve".into(), shardproof_protocol::Id([2; 16]));
    request
}

/// With three steps of field work for a later turn in hand, and then an MSM.
fn behind_field_work(limits: Limits) -> (Harness<Core>, Request) {
    let (mut worker, msm) = (worker(limits), wires(0));
    (1..4).for_each(|chunk| worker.assign(&of_another_tenant(table(chunk)), 9));
    worker.finish_fetches();
    worker.assign(&msm, 1);
    worker.finish_fetches();
    (worker, msm)
}

#[test]
fn an_msm_does_not_wait_for_the_field_work_of_a_later_tenant() {
    let (worker, msm) = behind_field_work(ROOMY);
    assert_eq!(worker.tasks.back().unwrap().request(), &msm);
}

#[test]
fn a_second_request_starts_only_if_both_fit_in_memory() {
    let (mut worker, msm) = behind_field_work(Limits { memory_bytes: 1 << 10, ..ROOMY });
    assert_eq!(worker.tasks.len(), 1);
    worker.settle();
    assert_eq!(worker.computed[1], msm.digest());
}

#[test]
fn a_release_stops_the_request_in_hand_and_that_is_handed_back() {
    let mut worker = busy(&wires(0), &[(&of_another_tenant(table(1)), 0)]);
    worker.order(Order::Release { run: RUN });
    assert_eq!(worker.stopped, [wires(0).digest()]);
    let (cancel_token, task) =
        (shardproof_kernels::CancelToken::default(), worker.tasks.pop_front().unwrap());
    let disk = &worker.disk;
    cancel_token.pull();
    let stopped =
        cancel_token.pool(1).unwrap().install(|| task.run(&|item| disk.get(&item).cloned()));
    worker.send(Event::Computed(stopped));
    assert_eq!(worker.settle()[0], dropped(&wires(0), Dropped::Cancelled));
}

#[test]
fn a_run_of_which_only_a_slice_is_left_is_listed_so_that_a_new_leader_releases_it() {
    let mut worker = worker(ROOMY);
    worker.assign(&wires(0), 0);
    worker.order(Order::Cancel { request: wires(0).digest() });
    worker.settle();
    assert!(worker.disk.keys().any(|item| matches!(item, Item::Slice(..))));
    assert!(matches!(worker.logic.hello().chunks[..], [(RUN, _)]));
}

#[test]
fn the_slices_of_a_released_run_are_not_fetched_again_for_the_request_in_hand() {
    let mut worker = busy(&wires(0), &[]);
    worker.order(Order::Release { run: RUN });
    assert!(worker.fetches.is_empty());
}
