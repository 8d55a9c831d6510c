//! The order of jobs.

use shardproof_scheduler::{Command, MILLISECOND, SECOND, Tuning};

use crate::rig::{Habit, Rig, address};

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

#[test]
fn a_turn_is_as_long_as_its_job_is_dear_however_few_its_rows() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    for batch in 0..4 {
        rig.submit("dear", batch).workload.steps.iter_mut().for_each(|step| step.estimate *= 100);
    }
    rig.wait(MILLISECOND);
    rig.submit("cheap", 50);
    rig.finish();
    let priority = |batch| rig.sent.iter().rfind(|sent| sent.batch == batch).unwrap().priority;
    assert!(priority(50) < priority(0));
}

#[test]
fn a_tenant_has_only_so_many_chunks_under_way_in_whatever_order_its_batches_come() {
    let mut rig = Rig::new(Tuning::default(), 4096, 0);
    rig.wait(SECOND);
    for batch in (0..4).rev() {
        rig.submit("north", batch);
        rig.wait(MILLISECOND);
    }
    rig.submit("south", 9);
    rig.wait(MILLISECOND);
    let is_in = |batch| {
        rig.commands
            .iter()
            .any(|it| matches!(it, Command::Admitted(id) if *id == Rig::run_id(batch)))
    };
    assert_eq!([0, 1, 2, 3, 9].map(is_in), [false, false, true, true, true]);
}

#[test]
fn a_worker_is_sent_a_window_of_a_large_backlog_and_an_earlier_turn_does_not_wait_for_room() {
    let mut rig = Rig::new(Tuning::default(), 4096, 1);
    (0..5).rev().for_each(|batch| _ = rig.submit("north", batch));
    rig.join(0, Habit::Sits);
    rig.wait(400 * MILLISECOND);
    let window = rig.sent.len();
    assert!((1..=1024).contains(&window), "{window}");
    rig.chunks = 1;
    rig.submit("south", 9).workload.keys.cut.0[0] = 1;
    rig.wait(MILLISECOND);
    assert_eq!((rig.sent.len(), rig.sent[window].batch), (window + 1, 9));
}

#[test]
fn chunks_that_wait_for_room_keep_their_homes_unless_those_stop() {
    for habit in [Habit::Answers, Habit::Sits] {
        let mut rig = Rig::new(Tuning::default(), 300, 2);
        rig.join(0, Habit::Answers).slowness = 0;
        rig.join(1, habit).slowness = 0;
        rig.prove(0);
        let share = rig.shares(|sent| sent.barrier == 1)[&address(0)];
        assert!(share.abs_diff(if habit == Habit::Sits { 300 } else { 150 }) < 30, "{share}");
    }
}

#[test]
fn a_large_batch_that_waits_for_its_tenants_room_is_not_passed_by_a_small_one() {
    let mut rig = Rig::new(Tuning::default(), 1, 0);
    rig.wait(SECOND);
    for (batch, chunks) in [(2, 1), (0, 8192), (1, 2)] {
        rig.chunks = chunks;
        rig.submit("north", batch).workload.keys.cut.0[0] = batch as u8;
        rig.wait(MILLISECOND);
    }
    let admitted = rig.commands.iter().filter(|it| matches!(it, Command::Admitted(_)));
    assert_eq!(admitted.count(), 1);
}

/// A cost that is quadratic in the backlog makes the ratio 1,000, and a linear one about 40.
#[test]
fn a_plan_does_not_compare_each_waiting_run_with_every_other() {
    let clock = rustix::time::ClockId::ThreadCPUTime;
    let spent = || std::time::Duration::try_from(rustix::time::clock_gettime(clock)).unwrap();
    let [short, long] = [125, 4000].map(|backlog| {
        let mut rig = Rig::new(Tuning::default(), 1, 0);
        (0..backlog).for_each(|batch| _ = rig.submit(&format!("tenant-{}", batch % 8), batch));
        let plans = (0..20).map(|_| {
            let start = spent();
            rig.wait(MILLISECOND);
            spent() - start
        });
        plans.min().unwrap()
    });
    assert!(long < 200 * short, "{long:?} against {short:?}");
}

#[test]
fn a_tenant_and_its_spans_have_one_share() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let mut next = [("north", 0), ("north.spans", 1000), ("south", 2000)];
    while rig.ended.len() < 160 {
        for (tenant, batch) in &mut next {
            let ended = rig.ended.iter().filter(|it| it.0 / 1000 == *batch / 1000).count() as u64;
            if *batch % 1000 < ended + 16 {
                rig.submit(tenant, *batch);
                *batch += 1;
            }
        }
        rig.wait(20 * MILLISECOND);
    }
    let south = rig.ended[80..160].iter().filter(|(batch, _)| *batch >= 2000).count();
    assert!((37..=43).contains(&south), "{south} of 80");
}

#[test]
fn a_batch_does_not_wait_behind_its_tenants_span() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    rig.submit("north.spans", 0).workload.steps.iter_mut().for_each(|step| step.estimate *= 32);
    rig.wait(MILLISECOND);
    rig.submit("north", 32);
    rig.finish();
    assert_eq!(rig.ended.last().unwrap().0, 0);
}

#[test]
fn on_a_fleet_that_keeps_up_a_job_passes_only_what_one_tenant_has_too_much() {
    for (tenants, passes) in [(12, false), (1, true)] {
        let mut rig = Rig::warm(Tuning::default(), 2, 32);
        for batch in 0..12 {
            rig.submit(&format!("tenant-{}", batch % tenants), batch);
            rig.wait(MILLISECOND);
        }
        rig.submit("south", 50);
        rig.finish();
        let priority = |batch| rig.sent.iter().rfind(|sent| sent.batch == batch).unwrap().priority;
        assert_eq!(priority(50) <= priority(11), passes, "{tenants} tenants");
    }
}

#[test]
fn spans_that_come_one_at_a_time_get_a_whole_share_of_a_flooded_fleet() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let name = |at| if at == 0 { "north.spans".into() } else { format!("tenant-{at}") };
    let mut sent = [0; 24];
    let ended = |rig: &Rig, at| rig.ended.iter().filter(|it| it.0 / 1000 == at).count() as u64;
    let mut spans_by = |jobs| {
        while ended(&rig, 1) < jobs {
            for (at, sent) in (0..).zip(&mut sent) {
                if *sent < ended(&rig, at) + if at == 0 { 1 } else { 16 } {
                    rig.submit(&name(at), 1000 * at + *sent);
                    *sent += 1;
                }
            }
            rig.wait(20 * MILLISECOND);
        }
        ended(&rig, 0)
    };
    // The others wait as newcomers once.
    let (before, after) = (spans_by(2), spans_by(22));
    assert!((17..=23).contains(&(after - before)), "{before} spans, and then {after}");
}

#[test]
fn a_large_job_passes_a_backlog_where_small_ones_do() {
    let mut rig = Rig::warm(Tuning::default(), 2, 32);
    for batch in 0..20 {
        rig.submit("north", batch);
        rig.wait(MILLISECOND);
    }
    rig.submit("south", 50).workload.steps.iter_mut().for_each(|step| step.estimate *= 3);
    rig.finish();
    let priority = |batch| rig.sent.iter().rfind(|sent| sent.batch == batch).unwrap().priority;
    assert!(priority(50) < priority(19));
}
