//! Each state machine without the other two.

use std::{iter::from_fn, sync::Arc, time::Duration};

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::records::Statement;
use shardproof_coordinator::{
    Workshop,
    commits::Commits,
    keys,
    ledger::{self, FinishedUpload, Ledger, Prior},
    proving::{self, Proving},
    records::{Cause, Stored},
    scheduler::{self, Scheduler},
    spec::RunSpec,
    time::SECOND,
    work::{BarrierCost, ChunkRequest, Gathered, Opening, Outlook, Workload},
};
use shardproof_protocol::{Hello, Identity, Order, Reply, Report, Request, Workbench};
use shardproof_prover::{Combiner, Grouping, Plan, fixture::Fixture};
use shardproof_store::Blobs;

use crate::rig::{CIRCUIT, job, slices};

#[test]
fn the_ledger_keeps_early_work_only_for_the_slices_that_are_submitted() {
    let cut = Fixture::generated(Kind::Random, 64, 0, 5);
    for is_same in [true, false] {
        let mut ledger =
            Ledger::recover(0, Default::default(), [0; 32], Default::default(), [].into());
        ledger.add_circuit("tenant", CIRCUIT, CIRCUIT, cut.key.clone()).unwrap();
        let (prior, public) = (Prior::default(), cut.public.clone());
        let upload = ledger.open(
            "tenant",
            0,
            Statement::new(CIRCUIT, 1, &public),
            public.clone(),
            None,
            &prior,
        );
        let upload = upload.unwrap().unwrap();
        ledger.slice_stored(upload, 0, slices(&cut)[usize::from(!is_same)]);
        let witness = Ok((slices(&cut), Stored::Inline(Default::default())));
        let submission = FinishedUpload { public, digest: CIRCUIT, witness };
        ledger.submit("tenant", upload, submission, &prior).unwrap();
        let started = from_fn(|| ledger.next_event()).find_map(|event| match event {
            ledger::Event::Commit { starts, .. } => starts.map(|(spec, _)| spec.job.run),
            _ => None,
        });
        assert_eq!(started == Some(upload), is_same);

        ledger.fail(started.unwrap(), Cause::Internal.with("a test"));
        let ended = from_fn(|| ledger.next_event()).find_map(|event| match event {
            ledger::Event::Commit { ends, .. } => ends,
            _ => None,
        });
        assert_eq!(ended, started);
    }
}

#[test]
fn the_scheduler_gives_replicas_to_other_workers_and_reads_no_answer() {
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let mut scheduler = Scheduler::new(0, Default::default(), [0; 32], [].into());
    let workers = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
    for worker in &workers {
        scheduler.join(worker.address(), Hello::default(), |_| true).unwrap();
    }
    let (keys, run) = (proving::chunk_keys(CIRCUIT, &cut.key), job().run);
    let barriers = vec![BarrierCost { name: "any", estimate: SECOND, heavy: true }];
    scheduler.at(SECOND).add_run(Workload { job: job(), keys, chunk_rows: 64, barriers }, true);
    scheduler.open_barrier(run, Opening { replicas: 2, ..Opening::default() });
    let plan = Plan::new(&cut.key, 1, Grouping::One);
    let query = Combiner::new(cut.key.clone(), cut.public.clone(), &plan).query().clone();
    let (scheme, place, inputs) =
        (cut.key.scheme(), cut.key.place(0), cut.key.inputs(0, [CIRCUIT]));
    let request = Arc::new(Request { job: job(), scheme, place, inputs, query });
    let digest = request.digest();
    scheduler.ask(run, 0, ChunkRequest { request, digest, reads: Vec::new() });
    scheduler.plan();

    let mut outlooks = Vec::new();
    while let Some(event) = scheduler.next_event() {
        match event {
            scheduler::Event::Order(session, Order::Assign { .. }) => {
                let worker = workers.iter().find(|worker| worker.address() == session.worker);
                let reply = Reply::sign(worker.unwrap(), digest, "anything".into());
                scheduler.report(session, Report::Reply(reply, Duration::ZERO));
            }
            scheduler::Event::Gathered(Gathered { replies, outlook, .. }) => {
                outlooks.push((replies.len(), outlook == Outlook::Complete))
            }
            _ => {}
        }
    }
    assert_eq!(outlooks, [(1, false), (2, false), (3, true)]);
}

#[tokio::test]
async fn proving_opens_no_barrier_until_the_last_one_is_durable() {
    let (cut, worker) = (Fixture::generated(Kind::Random, 64, 0, 5), Identity::from_seed([1; 32]));
    let shop = Workshop::new(Blobs::in_memory(), Blobs::in_memory(), worker.clone());
    let blobs = [&cut.shards, &cut.bases, &cut.slices].into_iter().flatten();
    let read = |digest| {
        let found = blobs.clone().find(|blob| shardproof_circuit::Digest::of(blob) == digest);
        found.map(|blob| blob.clone().into())
    };
    let (run, key) = (job().run, cut.key.clone());
    let spec =
        RunSpec { job: job(), circuit: CIRCUIT, cut: CIRCUIT, key, witnesses: 1, upload: run };
    let mut proving = Proving::recover(0, Default::default(), [0; 32], Default::default());
    proving.start_early(spec.clone(), cut.public.clone());
    (0..).zip(slices(&cut)).for_each(|(chunk, slice)| proving.add_slice(run, chunk, slice));
    proving.start(spec, Stored::Lost(keys::upload(run)));

    let (mut commits, mut issued, mut durable) = (Commits::default(), 0, 0);
    loop {
        match proving.next_event() {
            Some(proving::Event::Opened(_, opening)) => assert_eq!(opening.barrier as u64, durable),
            Some(proving::Event::Ask { chunk, request, .. }) => {
                let answer = Workbench::default().answer(&request.request, read).unwrap();
                let replies = vec![Reply::sign(&worker, request.digest, answer.to_bytes().into())];
                let (late, outlook) = (Vec::new(), Outlook::Complete);
                proving.gathered(Gathered { run, chunk, replies, late, outlook });
            }
            Some(proving::Event::Run(task)) => {
                let outcome = task.run(&shop).await;
                proving.finished(task, outcome);
            }
            Some(proving::Event::Commit(_)) => issued = commits.issue(),
            Some(proving::Event::OnceDurable(next)) => commits.once_durable(next),
            Some(proving::Event::Proved(..)) => return assert!(durable > 0),
            Some(_) => {}
            None => {
                durable = issued;
                commits.confirm(durable);
                proving.proceed(commits.next_durable().expect("the run has a next move"));
            }
        }
    }
}
