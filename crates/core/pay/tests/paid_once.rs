//! However the history forks, a market that follows docs/market.md pays each answer exactly once.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_laws::for_all;
use shardproof_laws::proptest::{collection::vec, prelude::*};
use shardproof_pay::{Measure, Promised, Reconciliation, Settled, Tally};
use shardproof_protocol::api::{Credit, NumberedReceipt, Receipt, ReceiptLine, WorkerReceipt};
use shardproof_protocol::{
    Accepted, Address, Closed, Id, Identity, JobName, Note, Payslip, Says, SignedReceipt, Stamp,
    Terms,
};

const COSTS: [u64; 4] = [1, 10, 100, 1000];

/// A number picks one of the runs, backups or receipts that there are.
#[derive(Clone, Debug)]
enum Event {
    Begin,
    Answer {
        run: usize,
        worker: u8,
    },
    End {
        run: usize,
        proved: bool,
    },
    Backup,
    Restore(usize),
    /// The records survive, and the receipts that the last backup lacks do not.
    LoseBucket,
    Pay,
    Claim,
    /// The operator keeps only a new backup, and the market only the files that it must.
    Prune,
}

#[derive(Clone, Default)]
struct Stores {
    feed: Vec<NumberedReceipt>,
    /// Each with the feed's length at its start, and the worker of each barrier so far.
    live: Vec<(Id, u64, Vec<Address>)>,
}

enum File {
    Receipts(Vec<NumberedReceipt>),
    Claims(Vec<Settled>),
}

#[derive(Default)]
struct World {
    stores: Stores,
    backups: Vec<Stores>,
    history: Id,
    /// The highest number that an abandoned history, or a run that a restore brought back, has come to.
    forked_up_to: u64,
    now: u8,
    notes: Vec<Note>,
    files: Vec<File>,
    /// By worker and run.
    answered: BTreeMap<(Address, Id), BTreeSet<usize>>,
    paid: BTreeMap<(Address, Id), u64>,
}

fn key() -> Identity {
    Identity::from_seed([1; 32])
}

impl World {
    fn stamp(&self) -> Stamp {
        Stamp { deployment: Id::default(), at: self.now.into() }
    }

    fn tell(&mut self, worker: Address, run: Id, says: Says, terms: Option<Terms>) {
        let job = JobName { tenant: "north".into(), batch: 0, run };
        self.notes.push(Note { worker, job, says, terms });
    }

    fn happen(&mut self, event: Event) {
        self.now += 1;
        let (Stores { feed, live }, fresh) = (&mut self.stores, Id([self.now; 16]));
        let runs = live.len();
        match event {
            Event::Begin => live.push((fresh, feed.len() as u64, Vec::new())),
            Event::Answer { run, worker } if runs > 0 => {
                self.answer(run % runs, Address([worker; 20]))
            }
            Event::End { run, proved } if runs > 0 => self.end(run % runs, proved),
            Event::Backup => self.backups.push(self.stores.clone()),
            Event::Restore(backup) if !self.backups.is_empty() => {
                self.forked_up_to = self.forked_up_to.max(feed.len() as u64);
                self.stores = self.backups[backup % self.backups.len()].clone();
                self.close(fresh);
            }
            Event::LoseBucket if !self.backups.is_empty() => {
                let saved = &self.backups.last().unwrap().feed;
                for entry in feed.iter_mut().filter(|it| !saved.contains(it)) {
                    *entry = SignedReceipt::sign(&key(), Receipt::stand_in(0, entry.number)).into();
                }
                self.close(fresh);
            }
            Event::Pay => self.pay(),
            Event::Claim => self.claim(),
            Event::Prune => self.prune(),
            _ => {}
        }
        for (work, &paid) in &self.paid {
            assert!(paid <= self.worth(work), "{work:?} has had {paid}");
        }
    }

    fn worth(&self, work: &(Address, Id)) -> u64 {
        self.answered.get(work).into_iter().flatten().map(|&barrier| COSTS[barrier]).sum()
    }

    fn answer(&mut self, run: usize, worker: Address) {
        let (run, first_receipt, ref mut workers) = self.stores.live[run];
        let barrier = workers.len();
        if barrier < COSTS.len() {
            workers.push(worker);
            self.answered.entry((worker, run)).or_default().insert(barrier);
            let terms = Terms { stamp: self.stamp(), first_receipt, costs: COSTS.into() };
            self.tell(
                worker,
                run,
                Says::Accepted(vec![Accepted(0, barrier as u32, 1)]),
                Some(terms),
            );
        }
    }

    fn end(&mut self, run: usize, proved: bool) {
        let (Stores { feed, live }, history) = (&mut self.stores, self.history);
        let ((run, _, answers), mut lines) = (live.remove(run), BTreeMap::<_, Vec<_>>::new());
        for (barrier, worker) in (0..).zip(answers) {
            lines.entry(worker).or_default().push(ReceiptLine {
                chunk: 0,
                barrier,
                credit: Credit::Used,
            });
        }
        let receipt = Receipt {
            number: feed.len() as u64,
            previous: feed.last().map(|it| it.receipt.digest),
            steps: vec![String::new(); COSTS.len()],
            costs: COSTS.into(),
            workers: lines
                .into_iter()
                .map(|(worker, lines)| WorkerReceipt { worker, lines })
                .collect(),
            history,
            run,
            proved,
            ..Receipt::default()
        };
        feed.push(SignedReceipt::sign(&key(), receipt.clone()).into());
        if run < history {
            self.forked_up_to = self.forked_up_to.max(receipt.number);
        }
        for worker in receipt.workers.iter().map(|it| it.worker) {
            self.tell(worker, run, Says::Payslip(Payslip::of(&receipt, worker)), None);
        }
    }

    /// Workers ask the restored service about every run that they have ever had.
    fn close(&mut self, history: Id) {
        let (feed, stamp) = (&self.stores.feed, self.stamp());
        let last = feed.last().map(|it| it.receipt.digest);
        let closed = Closed { stamp, receipts: feed.len() as u64, last };
        (self.history, self.forked_up_to) = (history, self.forked_up_to.max(closed.receipts));
        for (worker, run) in Vec::from_iter(self.answered.keys().copied()) {
            if self.stores.live.iter().all(|it| it.0 != run) {
                self.tell(
                    worker,
                    run,
                    Says::Closed(closed),
                    Some(Terms::of_history(history, closed.stamp.at)),
                );
            }
        }
    }

    fn pay(&mut self) {
        let (mut tally, mut held) = (Tally::new(key().address()), BTreeMap::new());
        for file in &self.files {
            match file {
                File::Claims(claims) => claims.iter().for_each(|claim| tally.add_settled(claim)),
                File::Receipts(receipts) => receipts.iter().for_each(|entry| {
                    tally.add_paid(entry).unwrap();
                    held.split_off(&(entry.number as usize));
                    held.insert(entry.number as usize, entry);
                }),
            }
        }
        let fork =
            held.iter().find(|&(&number, &entry)| self.stores.feed.get(number) != Some(entry));
        let from = fork.map_or(held.keys().last().map_or(0, |it| it + 1), |it| *it.0);
        let new = self.stores.feed[from..].to_vec();
        for entry in &new {
            tally.add(entry).unwrap();
            let sums = [&mut tally.proved_cost, &mut tally.unproved_cost].map(std::mem::take);
            for (worker, costs) in sums.into_iter().flatten() {
                *self.paid.entry((worker, entry.receipt.receipt.run)).or_default() +=
                    costs[&Credit::Used];
            }
        }
        self.files.extend((!new.is_empty()).then_some(File::Receipts(new)));
    }

    fn claim(&mut self) {
        self.pay();
        let mut reconciliation = Reconciliation::new(Promised::gather(&self.notes));
        for file in &self.files {
            match file {
                File::Claims(claims) => {
                    claims.iter().for_each(|it| reconciliation.add_settled(it.clone()))
                }
                File::Receipts(all) => {
                    all.iter().for_each(|it| reconciliation.add_receipt(&it.receipt))
                }
            }
        }
        let printed = serde_json::to_string(&reconciliation.decide(Measure::Earned).0).unwrap();
        let claims: Vec<Settled> = serde_json::from_str(&printed).unwrap();
        claims.iter().for_each(|it| *self.paid.entry((it.worker, it.run)).or_default() += it.cost);
        self.files.push(File::Claims(claims));
    }

    fn prune(&mut self) {
        // Ids rise with time. A run that a restore has brought back may have been paid before it.
        if self.stores.live.iter().any(|it| it.0 < self.history) {
            return;
        }
        self.claim();
        self.backups = vec![self.stores.clone()];
        let has = |file: &File, is_it: &dyn Fn(&NumberedReceipt) -> bool| matches!(file, File::Receipts(all) if all.iter().any(is_it));
        let began = self.stores.live.iter().map(|it| it.1).min().unwrap_or(u64::MAX);
        let last = self
            .stores
            .feed
            .iter()
            .rfind(|it| it.number <= began && !it.receipt.receipt.is_stand_in());
        let last = self.files.iter().rposition(|it| has(it, &|it| Some(it) == last)).unwrap_or(0);
        if !self.files[last..].iter().any(|it| has(it, &|it| it.number <= self.forked_up_to)) {
            self.files.drain(..last);
        }
    }
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        4 => Just(Event::Begin),
        8 => (0..4usize, 0..2u8).prop_map(|(run, worker)| Event::Answer { run, worker }),
        4 => (0..4usize, any::<bool>()).prop_map(|(run, proved)| Event::End { run, proved }),
        2 => Just(Event::Backup),
        2 => (0..4usize).prop_map(Event::Restore),
        1 => Just(Event::LoseBucket),
        2 => Just(Event::Pay),
        1 => Just(Event::Claim),
        1 => Just(Event::Prune),
    ]
}

#[test]
fn no_answer_is_ever_paid_twice_and_in_the_end_each_is_paid() {
    for_all(vec(event(), 0..80), |events| {
        let mut world = World::default();
        events.into_iter().for_each(|event| world.happen(event));
        while !world.stores.live.is_empty() {
            world.end(0, true);
        }
        world.claim();
        for work in world.answered.keys() {
            assert_eq!(world.paid.get(work), Some(&world.worth(work)), "{work:?}");
        }
    });
}
