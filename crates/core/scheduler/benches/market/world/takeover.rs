//! A leader is killed. Its heir has a new scheduler, which has measured nothing. Workers give it their
//! replies again, from their caches, and uploads begin again.
//!
//! The replies to a run's earlier barriers are taken to come back while the fleet gathers.

use rand::RngExt;
use shardproof_accountable::{Address, Id};
use shardproof_scheduler::{MILLISECOND, Scheduler, Time, Tuning};

use super::{World, target::Cut};
use crate::{Trouble, machine::Machine};

/// Workers then join, and the heir waits for that to end, which makes 3 s.
const LEADERLESS: Time = 2500 * MILLISECOND;
const JOINING: Time = 200 * MILLISECOND;

/// What a new leader reads of a run.
pub struct Inherited {
    /// The one that was open.
    pub barrier: usize,
    pub signers: Vec<Address>,
}

impl World {
    pub(super) fn has_leader(&self) -> bool {
        self.term.is_multiple_of(2)
    }

    pub(super) fn plan_takeovers(&mut self) {
        let half = self.scene.length / 2;
        if self.scene.leader.is_some_and(|it| it.trouble == Trouble::Takeovers) {
            for kill in [half + half * 2 / 9, half + half * 5 / 8] {
                self.at(kill, |world| world.term += 1);
                self.at(kill + LEADERLESS, Self::take_over);
            }
        }
    }

    /// It gets a new run, and what was computed for the old one is lost.
    fn upload_again(&mut self, old: Id) {
        let mut job = self.jobs.remove(&old).expect("it is live");
        self.machines.iter_mut().for_each(|it| it.release(old));
        self.count += 1;
        let run = Id(u128::from(self.count).to_be_bytes());
        let cut = Cut::of(self.scene, job.circuit).expect("a trial has uploads");
        job.workload.job.run = run;
        job.signers.fill(None);
        job.lies.clear();
        self.jobs.insert(run, job);
        self.upload(run, cut);
        self.news.push(run);
    }

    /// The last barrier's signers are asked for the open one as they join, outside the scheduler.
    fn recollect(&mut self, run: Id) {
        let job = self.jobs.get_mut(&run).expect("it is live");
        let has_reply = |&chunk: &u32| {
            let Some(signer) = job.signers[chunk as usize] else { return false };
            let machine = &self.machines[Machine::number(signer)];
            let is_prompt = machine.address == signer && machine.straggles_until < self.now;
            job.barrier > 0 && is_prompt && machine.knows(run, job.request(chunk))
        };
        job.wanted = job.wanted.iter().copied().filter(|it| !has_reply(it)).collect();
        if job.wanted.is_empty() {
            let attempt = job.attempt;
            self.at(self.now + 2 * JOINING, move |world| world.proceed(run, attempt));
        }
    }

    fn take_over(&mut self) {
        self.term += 1;
        self.thread.forget();
        self.scheduler =
            Scheduler::new(self.now, Tuning::default(), self.rng.random(), self.standing.clone());
        self.circuits.iter().for_each(|keys| self.scheduler.expect(keys));
        self.news.clear();
        for run in Vec::from_iter(self.jobs.keys().copied()) {
            let job = self.jobs.get_mut(&run).expect("it is live");
            if !job.is_acknowledged {
                self.upload_again(run);
                continue;
            }
            self.news.push(run);
            let signers = job.helpers.iter().copied().filter(|_| job.barrier > 0).collect();
            job.inherited = Some(Inherited { barrier: job.barrier, signers });
            if job.attempt == 1 || job.barrier > 0 || job.wanted.is_empty() {
                job.wanted = (0..job.signers.len() as u32).collect();
            }
            job.opened = self.now;
            self.recollect(run);
        }
        for number in 0..self.machines.len() {
            self.machines[number].prefetch.clear();
            let time = self.now + self.rng.random_range(0..JOINING);
            self.on(self.machines[number].address, time, Self::greet);
        }
    }
}
