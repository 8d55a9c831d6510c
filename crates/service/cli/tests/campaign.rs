//! A short fault campaign on real processes, and forgeries of its record that must not pass.

use std::process::Command;

use shardproof_lab::checker::history::{Answer, Ask, Call, Damage, Entry};
use shardproof_lab::checker::{Promise, Record};
use shardproof_lab::damage::Place;
use shardproof_lab::rogue::{self, Event};
use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ErrorCode, Failure, FailureCode, JobState, NumberedReceipt, WorkerState,
};
use shardproof_prover::Step;

const FAULTS: &str = "freeze-leader,cut-leader-from-etcd,freeze-etcd-quorum,kill-everything,\
                      damage-blobs,damage-records";

#[test]
fn the_promises_hold_under_faults_and_each_check_can_fail() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof-lab"));
    command.args(["campaign", "run", "--log-gates", "10", "--faults", FAULTS, "--dir"]);
    let output = command.arg(dir.path()).output().unwrap();
    if !output.status.success() {
        panic!("{}\nsee {}", String::from_utf8_lossy(&output.stderr), dir.keep().display());
    }
    let logs = dir.path().join("logs");
    let record = Record::read(&logs, std::slice::from_ref(&logs)).unwrap();
    let seen = record.check().unwrap().seen;
    assert!(seen["batches published"] >= 10);
    assert!(seen["records and blobs damaged"] >= 20);
    assert!(seen["calls that asked to be forwarded, and were answered"] > 0);

    let caught = |promise, forge: fn(&mut Record)| {
        let mut forged = record.clone();
        forge(&mut forged);
        let report = forged.check().unwrap();
        assert!(report.broken().contains(&promise), "{promise:?} went unnoticed:\n{report}");
    };
    caught(Promise::Verified, |record| {
        let proof = last(record, |call| matches!(call.answer, Answer::Proof(_)));
        let Answer::Proof(proof) = &mut proof.answer else { unreachable!() };
        *proof.proof.last_mut().unwrap() ^= 1;
    });
    caught(Promise::Survival, |record| {
        last(record, is_published).answer = Answer::Refused(ErrorCode::NotFound);
    });
    caught(Promise::SameResult, |record| {
        let Answer::Job(job) = &mut last(record, is_published).answer else { unreachable!() };
        job.tries += 1;
    });
    for promise in [Promise::Order, Promise::Freshness] {
        caught(promise, |record| {
            let Answer::Job(job) = &mut last(record, is_published).answer else { unreachable!() };
            job.state = JobState::Proving;
        });
    }
    caught(Promise::Blame, |record| {
        let workers = last(record, |call| matches!(call.answer, Answer::Workers(_)));
        let Answer::Workers(workers) = &mut workers.answer else { unreachable!() };
        workers.iter_mut().for_each(|each| each.1 = WorkerState::Faulty);
    });
    caught(Promise::Challenges, |record| {
        record.logs.retain(|seen| seen.event != Event::Lie);
        let mut again = record.logs.iter().find(|seen| seen.step == Step::Helper).unwrap().clone();
        again.challenges.0[0] ^= 1;
        record.logs.push(again);
    });
    // However often one convict has lied, it explains one more challenge.
    caught(Promise::Challenges, |record| {
        let verdicts = last(record, |call| matches!(call.answer, Answer::Verdicts(_)));
        let Answer::Verdicts(verdicts) = verdicts.answer.clone() else { unreachable!() };
        record.entries.retain(|entry| !matches!(entry, Entry::Damage(_)));
        record.logs.retain(|seen| seen.event == Event::Lie && seen.worker == verdicts[0].worker);
        let mut forged = record.logs[0].clone();
        for number in 0..3 {
            (forged.chunk, forged.challenges.0[0]) = (number.into(), number);
            for (event, step) in [(Event::Lie, Step::Wires), (Event::Seen, Step::Helper)] {
                record.logs.push(rogue::Record { event, step, bound: 0, ..forged.clone() });
            }
        }
    });
    caught(Promise::Quorum, |record| {
        for entry in &mut record.entries {
            if let Entry::Fault(fault) = entry {
                (fault.start, fault.no_metadata_quorum) = (0, true);
            }
        }
    });
    caught(Promise::Damage, |record| {
        let Answer::Job(job) = &mut last(record, is_published).answer else { unreachable!() };
        let reason = "the blob keys/sound is damaged".into();
        job.failure = Some(Failure { code: FailureCode::WitnessLost, reason });
    });
    caught(Promise::Receipts, |record| {
        let feed = last(record, |call| matches!(call.answer, Answer::Receipts(_)));
        let Answer::Receipts(feed) = &mut feed.answer else { unreachable!() };
        feed[1].receipt = feed[0].receipt.clone();
    });
    only_a_damaged_journal_ends_a_run_within_a_try(record);
}

/// A convict was paid for a run of a batch, whose first try is still proving after the verdict.
fn only_a_damaged_journal_ends_a_run_within_a_try(mut record: Record) {
    let mut proving = last(&mut record, is_published).clone();
    let Answer::Job(job) = &mut proving.answer else { unreachable!() };
    (job.state, job.tries, proving.start, proving.end) = (JobState::Proving, 1, u64::MAX, u64::MAX);
    let verdicts = last(&mut record, |call| matches!(call.answer, Answer::Verdicts(_)));
    let Answer::Verdicts(verdicts) = verdicts.answer.clone() else { unreachable!() };
    let feed = last(&mut record, |call| matches!(call.answer, Answer::Receipts(_)));
    let Answer::Receipts(feed) = &mut feed.answer else { unreachable!() };
    let paid = feed.iter_mut().map(|it| &mut it.receipt.receipt).find(|it| it.proved).unwrap();
    (paid.tenant, paid.batch, paid.proved) = (job.tenant.clone(), job.batch, false);
    paid.run = Id::default();
    paid.workers.iter_mut().for_each(|earner| earner.worker = verdicts[0].worker);
    let places = vec![Place::Record(format!("entry/{}/000", paid.run))];
    record.entries.push(Entry::Call(proving.into()));

    let alarms = |record: &Record| record.check().unwrap().promises[&Promise::Receipts].violations;
    let mut damaged = record.clone();
    damaged.entries.push(Entry::Damage(Damage { places, start: u64::MAX, end: u64::MAX }));
    assert!(alarms(&damaged) < alarms(&record));
}

fn is_published(call: &Call) -> bool {
    matches!((&call.ask, &call.answer),
        (Ask::Status { .. }, Answer::Job(job)) if job.state == JobState::Published)
}

fn last(record: &mut Record, wanted: fn(&Call) -> bool) -> &mut Call {
    let found = record.entries.iter_mut().rev().find_map(|entry| match entry {
        Entry::Call(call) if wanted(call) => Some(&mut **call),
        _ => None,
    });
    found.expect("the closing reads everything")
}

#[test]
fn with_two_cells_they_hold_in_each_and_a_forgery_in_the_second_is_caught() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof-lab"));
    command.args(
        "campaign run --cells 2 --log-gates 10 --faults kill-leader,freeze-leader --dir".split(' '),
    );
    let output = command.arg(dir.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}\nsee {}", dir.keep().display());
    let logs = dir.path().join("logs");
    let record = Record::read(&logs, std::slice::from_ref(&logs)).unwrap();
    assert_eq!(record.check().unwrap().seen["cells"], 2);

    let broken = |forge: fn(&mut Vec<NumberedReceipt>)| {
        let mut forged = record.clone();
        for entry in &mut forged.entries {
            if let Entry::InCell(1, entry) = entry
                && let Entry::Call(call) = &mut **entry
                && let Answer::Receipts(feed) = &mut call.answer
            {
                forge(feed);
            }
        }
        forged.check().unwrap().broken()
    };
    assert!(broken(Vec::clear).contains(&Promise::Receipts));
    assert!(
        broken(|feed| feed.iter_mut().for_each(|it| it.receipt.receipt.cell = 0))
            .contains(&Promise::Cells)
    );
}
