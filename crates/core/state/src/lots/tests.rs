use shardproof_protocol::{Dropped, Id, Identity, JobName};

use super::*;

const PATIENCE: Time = 3 * SECOND;

/// Workers of one thread, of whom the first so many are proven.
struct Rig {
    lots: Lots,
    workers: u8,
    proven: u8,
    kept: Vec<Arc<Commission>>,
    /// The lots that workers have, in order.
    given: Vec<(u8, Lot)>,
    ended: Vec<bool>,
}

fn session(worker: u8) -> SessionId {
    SessionId { worker: Address([worker; 20]), number: 1 }
}

impl Rig {
    fn new(workers: u8, proven: u8) -> Self {
        let mut lots = Lots::default();
        lots.at(1000 * SECOND);
        Self { lots, workers, proven, kept: vec![], given: vec![], ended: vec![] }
    }

    /// All its workers have compiled the calculator of each of these tenants.
    fn warm(workers: u8, proven: u8, tenants: &[&str]) -> Self {
        let mut rig = Self::new(workers, proven);
        for tenant in tenants {
            rig.offer(tenant, 0, workers.into());
            rig.answer_all();
        }
        rig.ended.clear();
        rig
    }

    fn offer(&mut self, tenant: &str, calculator: u8, count: usize) {
        let first = self.kept.len();
        self.kept.extend((first..first + count).map(|first| {
            let lot = Lot {
                job: JobName { tenant: tenant.into(), batch: 0, run: Id::default() },
                first: first as u16,
                witnesses: 1,
                calculator: Digest([calculator; 32]),
                inputs: Digest::of(b"[{}]"),
                shards: vec![],
                public: vec![],
            };
            Arc::new(Commission { lot, inputs: "[{}]".into(), sources: vec![] })
        }));
        self.lots.offer(&self.kept[first..], PATIENCE);
        self.wait(0);
    }

    fn wait(&mut self, time: Time) {
        self.lots.at(self.lots.now + time);
        let candidate = |it| Candidate {
            session: session(it),
            threads: 1,
            is_proven: it < self.proven,
            is_ready: true,
        };
        self.lots.review((0..self.workers).map(candidate).collect());
        self.listen();
    }

    fn listen(&mut self) {
        while let Some(event) = self.lots.next_event() {
            match event {
                Event::Order(to, Order::Calculate(it)) => self.given.push((to.worker.0[0], it.lot)),
                Event::Order(_, Order::Cancel { request }) => {
                    self.given.retain(|(_, lot)| lot.digest() != request)
                }
                Event::Order(_, order) => panic!("{order:?}"),
                Event::Ended(_, reply) => self.ended.push(reply.is_some()),
            }
        }
    }

    fn report(&mut self, make: impl Fn(Digest) -> Report) {
        let (worker, lot) = self.given.remove(0);
        assert_eq!(self.lots.report(session(worker), make(lot.digest())), None);
        self.listen();
    }

    fn answer(&mut self) {
        let (key, claim) = (Identity::from_seed([1; 32]), |lot| Lot::claim(lot, Digest::of(&[])));
        self.report(|lot| Report::Reply(Reply::sign(&key, claim(lot), Bytes::new())));
    }

    fn answer_all(&mut self) {
        while !self.given.is_empty() {
            self.answer();
        }
    }

    /// Those who calculate, and those who compile.
    fn busy(&self) -> [Vec<u8>; 2] {
        let with = |count| self.given.iter().filter(move |(_, lot)| lot.witnesses == count);
        [1, 0].map(|count| with(count).map(|it| it.0).collect())
    }
}

#[test]
fn no_batch_waits_for_a_compiler() {
    let mut rig = Rig::new(5, 5);
    rig.offer("north", 0, 3);
    rig.wait(RECALLING);
    assert_eq!((rig.busy(), &rig.ended[..]), ([vec![], vec![0, 1, 2]], &[false; 3][..]));
    rig.offer("north", 0, 3);
    assert_eq!(rig.ended.split_off(3), [false; 3], "the same workers are not waited for twice");
    rig.answer();
    rig.offer("north", 0, 2);
    assert_eq!(rig.busy(), [vec![0], vec![1, 2]]);
    rig.answer_all();
    assert!(rig.ended[3..] == [true; 2] && rig.lots.is_idle());
}

#[test]
fn a_terms_first_lots_go_to_workers_that_still_have_the_calculator() {
    let mut rig = Rig::new(3, 3);
    rig.offer("north", 0, 3);
    rig.wait(RECALLING / 2);
    rig.answer_all();
    assert!(rig.ended == [true; 3] && rig.lots.is_idle());
}

#[test]
fn an_endless_lot_goes_to_one_worker_and_costs_it_nothing_with_other_tenants() {
    let mut rig = Rig::warm(2, 2, &["north", "south"]);
    rig.offer("north", 0, 1);
    rig.wait(PATIENCE - 1);
    assert_eq!((rig.busy(), rig.ended.len()), ([vec![0], vec![]], 0));
    rig.wait(1);
    assert!(rig.given.is_empty() && rig.ended == [false]);
    rig.offer("north", 0, 1);
    rig.offer("south", 0, 1);
    assert_eq!(rig.busy(), [vec![1, 0], vec![]]);
}

#[test]
fn a_tenant_whose_lots_never_end_gets_a_falling_share_of_a_worker() {
    let (mut rig, mut wasted) = (Rig::new(1, 1), 0);
    for _ in 0..3600 {
        rig.offer("north", 0, 1);
        match rig.busy() {
            [_, compiling] if !compiling.is_empty() => rig.answer(),
            [calculating, _] => wasted += calculating.len(),
        }
        rig.wait(SECOND);
    }
    assert!((1..=30).contains(&wasted), "{wasted} s of an hour");
}

#[test]
fn a_tenant_who_keeps_changing_its_calculator_gets_about_a_tenth_of_a_worker() {
    let (mut rig, mut compiled) = (Rig::new(1, 1), 0);
    for calculator in 0..=255 {
        rig.offer("north", calculator, 1);
        rig.wait(10 * SECOND);
        compiled += rig.given.len();
        rig.answer_all();
    }
    assert!((25..=28).contains(&compiled), "{compiled} of 256");
}

#[test]
fn one_strangers_miss_rests_all_strangers_and_no_proven_worker() {
    let mut rig = Rig::warm(4, 1, &["north"]);
    rig.offer("north", 0, 2);
    rig.answer();
    rig.report(|request| Report::Dropped { request, why: Dropped::Cancelled });
    rig.offer("north", 0, 4);
    assert_eq!(rig.busy(), [vec![0], vec![]]);
}

#[test]
fn a_batch_that_pays_for_no_lot_keeps_its_tenant_off_the_fleet_for_a_while() {
    let mut rig = Rig::warm(1, 1, &["north"]);
    rig.lots.settled("north".into(), None);
    rig.offer("north", 0, 1);
    assert!(rig.given.is_empty() && rig.ended == [false]);
    rig.wait(10 * SECOND);
    rig.offer("north", 0, 1);
    assert_eq!(rig.busy(), [vec![0], vec![]]);
}

#[test]
fn a_small_batch_does_not_wait_behind_another_tenants_large_one() {
    let mut rig = Rig::warm(2, 2, &["north", "south"]);
    rig.offer("north", 0, 100);
    rig.offer("south", 0, 1);
    rig.answer();
    assert_eq!(rig.given[1].1.job.tenant, "south");
}

#[test]
fn every_lot_ends_though_its_worker_leaves_or_is_slow_or_its_caller_has_gone() {
    let mut rig = Rig::warm(2, 2, &["north"]);
    rig.offer("north", 0, 100);
    rig.workers = 1;
    rig.wait(0);
    assert_eq!(rig.ended, [false]);
    rig.given.retain(|(worker, _)| *worker == 0);
    rig.kept.remove(4);
    for _ in 0..MAX_WAIT / (2 * SECOND) {
        rig.wait(2 * SECOND);
        rig.answer();
    }
    assert!(rig.ended.len() == 100 && rig.lots.is_idle());
}
