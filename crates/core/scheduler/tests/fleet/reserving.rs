//! Reserved shares, targets and expected ends. Eight workers do a job of 16 chunks in 0.44 s.

use std::{collections::BTreeMap, ops::Range};

use shardproof_scheduler::{MILLISECOND, SECOND, Service, Time, Tuning};

use crate::rig::Rig;

fn fleet(reserved: &[(&str, f64, u64)]) -> Rig {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    rig.promise(reserved);
    rig
}

impl Rig {
    fn promise(&mut self, reserved: &[(&str, f64, u64)]) {
        let service = |&(name, share, target): &(&str, f64, u64)| {
            (name.into(), Service { share, target: Some(target * SECOND) })
        };
        self.scheduler.promise(&reserved.iter().map(service).collect());
    }

    fn flood(&mut self, tenant: &str, batches: Range<u64>) {
        batches.for_each(|batch| _ = self.submit(tenant, batch));
        self.wait(MILLISECOND);
    }

    fn time_of(&mut self, tenant: &str, batch: u64) -> Time {
        let start = self.now;
        self.submit(tenant, batch);
        while self.jobs.contains_key(&Self::run_id(batch)) {
            self.wait(MILLISECOND);
        }
        self.now - start
    }

    /// Of the jobs that end in so much time, the part of each thousand of batch numbers.
    fn parts(&mut self, time: Time) -> BTreeMap<u64, f64> {
        self.ended.clear();
        self.wait(time);
        let mut parts = BTreeMap::new();
        for (batch, _) in &self.ended {
            *parts.entry(batch / 1000).or_default() += 1.0 / self.ended.len() as f64;
        }
        parts
    }
}

#[test]
fn a_reserved_job_goes_before_the_backlogs_of_patient_tenants() {
    let mut rig = fleet(&[("prompt", 0.3, 10)]);
    (1..5).for_each(|it| rig.flood(&format!("patient-{it}"), 1000 * it..1000 * it + 60));
    for batch in 0..20 {
        let time = rig.time_of("prompt", batch);
        assert!(time < 1500 * MILLISECOND, "batch {batch} took {time}");
        rig.wait(SECOND);
    }
    assert!(rig.time_of("ordinary", 99) > 3 * SECOND);
}

#[test]
fn a_backlog_gets_its_share_and_the_patient_get_the_rest_however_slow_the_fleet_is() {
    for slowness in [1, 2] {
        let mut rig = fleet(&[("greedy", 0.6, 1)]);
        (0..8).for_each(|it| rig.hand(it).slowness = slowness);
        rig.flood("greedy", 0..400);
        (1..5).for_each(|it| rig.flood(&format!("patient-{it}"), 1000 * it..1000 * it + 25));
        rig.wait(55 * slowness * SECOND);
        assert!(rig.ended.iter().any(|(batch, _)| *batch >= 1000), "the patient are shut out");
        rig.wait(25 * slowness * SECOND);
        // What its share does not cover has its turn in the line, as one tenant's of five.
        let parts = rig.parts(50 * slowness * SECOND);
        assert!((0.57..0.73).contains(&parts[&0]), "{parts:?}");
        assert!((1..5).all(|patient| parts[&patient] > 0.05), "{parts:?}");
    }
}

#[test]
fn a_reserved_backlog_does_not_cost_another_tenant_its_target() {
    let mut rig = fleet(&[("greedy", 0.5, 2), ("prompt", 0.3, 2)]);
    rig.flood("greedy", 1000..1200);
    for batch in 0..20 {
        assert!(rig.time_of("prompt", batch) < 2 * SECOND, "{batch}");
        rig.wait(SECOND);
    }
}

#[test]
fn a_reservation_applies_to_jobs_that_wait_and_its_end_leaves_a_fair_part() {
    let mut rig = fleet(&[]);
    (0..4).for_each(|it| rig.flood(&format!("tenant-{it}"), 1000 * it..1000 * it + 150));
    rig.promise(&[("tenant-3", 0.7, 10)]);
    assert!(rig.parts(40 * SECOND)[&3] > 0.7);
    rig.promise(&[]);
    rig.wait(30 * SECOND);
    let parts = rig.parts(30 * SECOND);
    assert!((0..4).all(|tenant| parts[&tenant] > 0.15), "{parts:?}");
}

/// A cheap batch is paid for, and then a dear one with a lower number arrives.
#[test]
fn a_share_cannot_be_stretched_by_the_order_of_batches() {
    let mut rig = fleet(&[("sly", 0.01, 10)]);
    rig.flood("patient", 1000..1060);
    for batch in (0..60).rev() {
        let sly = rig.submit("sly", batch);
        if batch % 2 == 1 {
            (sly.is_acknowledged, sly.wanted) = (false, [].into());
        }
        rig.wait(MILLISECOND);
    }
    assert!(rig.parts(10 * SECOND)[&1] > 0.5);
}

#[test]
fn an_upload_cannot_keep_a_reserved_turn_for_later() {
    let mut rig = fleet(&[("hoarder", 0.5, 2), ("prompt", 0.3, 2)]);
    for batch in 1000..1060 {
        rig.submit("hoarder", batch).is_acknowledged = false;
    }
    rig.wait(100 * SECOND);
    rig.jobs.values_mut().for_each(|job| job.is_acknowledged = true);
    rig.wait(MILLISECOND);
    assert!(rig.time_of("prompt", 0) < 2 * SECOND);
}

#[test]
fn jobs_end_about_when_they_are_expected_to() {
    let mut rig = fleet(&[("prompt", 0.3, 10)]);
    rig.flood("patient", 0..60);
    rig.wait(3 * SECOND);
    rig.flood("prompt", 100..103);
    let (start, expected) = (rig.now, BTreeMap::from_iter(rig.scheduler.expected_ends()));
    assert_eq!(expected.len(), rig.jobs.len());
    rig.ended.clear();
    rig.finish();
    for &(batch, end) in &rig.ended {
        let expected = expected[&Rig::run_id(batch)];
        let leeway = (end - start) / 5 + 500 * MILLISECOND;
        assert!(expected.abs_diff(end) < leeway, "{batch}: {expected} for {end}");
    }
}
