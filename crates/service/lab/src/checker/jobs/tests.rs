//! Records of one batch, written by hand. Times are in milliseconds.

use serde_json::json;

use super::*;
use crate::checker::Record;
use crate::checker::history::{Call, Damage, Entry, Failed};
use crate::damage::Place;

fn call(ask: Ask, (start, end): (u64, u64), state: &str, tries: u32, deadline: u64) -> Entry {
    let job = json!({
        "tenant": "north", "batch": 0, "state": state, "tries": tries, "deadline": deadline,
        "attempts": 1, "barriers_passed": 0, "barriers": 9, "reply_bytes_per_chunk": 0,
        "blame_ms": 0, "acknowledged_at": 0,
    });
    let (tenant, answer) = ("north".into(), Answer::Job(serde_json::from_value(job).unwrap()));
    let (start, end) = (1000 * start, 1000 * end);
    Entry::Call(Call { tenant, aimed_at: None, forward: false, start, end, ask, answer }.into())
}

fn submit(statement: &str, deadline_s: Option<u64>) -> Ask {
    let (public, slicing) = (vec![statement.into()], "client".into());
    Ask::Submit { batch: 0, public, witness: Witness::Good, deadline_s, slicing }
}

fn is_reported(words: &str, mut entries: Vec<Entry>) -> bool {
    entries.push(Entry::Closing { at: u64::MAX });
    let record = Record { entries, ..Record::default() };
    let view = View::of(&record).unwrap();
    let mut report = Report::about(&view);
    check(&view, &mut report);
    report.promises.values().flat_map(|tally| &tally.examples).any(|it| it.contains(words))
}

#[test]
fn a_damaged_key_excuses_a_new_run_only_if_the_one_before_failed_for_it() {
    let is_replaced_live = |runs: u32, failures: &[(u64, &str)]| {
        let places = vec![Place::Blob("keys/struck".into())];
        let mut entries = vec![Entry::Damage(Damage { places, start: 0, end: u64::MAX })];
        entries.extend((1..=runs).map(|run| {
            let at = 10 * u64::from(run);
            call(submit(&run.to_string(), None), (at, at + 1), "proving", run, 0)
        }));
        entries.extend(failures.iter().map(|&(batch, reason)| {
            Entry::Failed(Failed { tenant: "north".into(), batch, reason: reason.into() })
        }));
        is_reported("while live", entries)
    };
    assert!(!is_replaced_live(2, &[(0, "keys/struck is lost")]));
    assert!(is_replaced_live(2, &[]));
    assert!(is_replaced_live(2, &[(1, "keys/struck is lost")]));
    assert!(is_replaced_live(2, &[(0, "keys/sound is lost")]));
    assert!(is_replaced_live(3, &[(0, "keys/struck is lost")]));
}

#[test]
fn a_leader_that_answers_twice_in_turn_after_a_deadline_has_failed_the_job() {
    let is_overdue = |reads: [((u64, u64), u64); 2]| {
        let read = |(span, deadline)| call(Ask::Status { batch: 0 }, span, "proving", 1, deadline);
        let mut entries = vec![call(submit("1", Some(1)), (0, 100), "proving", 1, 7)];
        entries.extend(reads.map(read));
        is_reported("past its deadline", entries)
    };
    assert!(is_overdue([((1400, 1410), 7), ((1420, 1430), 7)]));
    // In time, from a leader that has just woken, and from the next leader.
    assert!(!is_overdue([((1300, 1310), 7), ((1420, 1430), 7)]));
    assert!(!is_overdue([((1400, 9000), 7), ((8000, 9000), 7)]));
    assert!(!is_overdue([((1400, 1410), 7), ((1420, 1430), 8)]));
}
