//! The order of jobs.

use shardproof_scheduler::{MILLISECOND, SECOND, Tuning};

use crate::rig::Rig;

#[test]
fn a_batch_that_comes_just_after_its_successors_is_proved_first() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let alone = rig.prove(99);
    (1..24).for_each(|batch| _ = rig.submit("north", batch));
    rig.wait(150 * MILLISECOND);
    rig.submit("north", 0);
    let start = rig.now;
    rig.finish();
    let priority = |batch| rig.sent.iter().rfind(|sent| sent.batch == batch).unwrap().priority;
    assert!((0..24).map(priority).is_sorted());
    let (_, end) = rig.ended.iter().find(|(batch, _)| *batch == 0).unwrap();
    assert!(end - start < 3 * alone, "{:?}", rig.ended);
}

#[test]
fn a_first_batch_starts_during_its_upload_though_its_successors_began_before() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    (1..9).for_each(|batch| rig.submit("north", batch).is_acknowledged = false);
    rig.wait(10 * SECOND);
    rig.submit("north", 0).is_acknowledged = false;
    rig.wait(MILLISECOND);
    assert!(rig.sent.iter().any(|sent| sent.batch == 0));
}

#[test]
fn a_backlog_keeps_the_fleet_full_with_few_runs_at_a_time() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let alone = rig.prove(99);
    (0..12).for_each(|batch| _ = rig.submit("north", batch));
    rig.wait(MILLISECOND);
    assert!(rig.sent.iter().filter(|sent| sent.batch < 99).all(|sent| sent.batch == 0));
    assert!(rig.finish() <= 12 * alone);
}

#[test]
fn an_upload_that_stalls_holds_up_no_job() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let alone = rig.prove(99);
    let stalled = rig.submit("north", 0);
    (stalled.is_acknowledged, stalled.wanted, stalled.slice_bytes) =
        (false, [].into(), vec![0; 16]);
    rig.submit("north", 1);
    rig.wait(alone + 10 * MILLISECOND);
    assert_eq!(rig.ended.last().unwrap().0, 1);
}
