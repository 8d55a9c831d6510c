//! Colluders who force as many reruns as they can, by the rules of the real ones in
//! [`crate::rogue`]: one lie an attempt, as early as it has a chance against the replicas.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use shardproof_circuit::Digest;
use shardproof_coordinator::time::Time;
use shardproof_protocol::{Id, Order};

use super::{Answer, Attack, Intent, Question};

pub type Plots = Rc<RefCell<BTreeMap<Id, Plot>>>;

#[derive(Default)]
pub struct Plot {
    /// The attempt and barrier of the newest request.
    reached: (u32, usize),
    holders: BTreeMap<Digest, usize>,
    /// Whether the first of them to answer a request told the truth.
    told: BTreeMap<Digest, bool>,
    /// The lie that is spoiling this attempt.
    lie: Option<Digest>,
    caught_by_replicas: usize,
}

pub struct Spoiler {
    plots: Plots,
    /// Runs that it must still see to their end before it lies.
    honest_runs: u32,
    lied: BTreeMap<Digest, Question>,
    worked_in: BTreeSet<Id>,
}

impl Spoiler {
    pub fn new(plots: &Plots, honest_runs: u32) -> Self {
        Self {
            plots: plots.clone(),
            honest_runs,
            lied: BTreeMap::new(),
            worked_in: BTreeSet::new(),
        }
    }

    /// Returns whether the attempt had counted on that lie.
    fn lose(&self, lie: &Question) -> bool {
        let mut plots = self.plots.borrow_mut();
        plots.entry(lie.run).or_default().lie.take_if(|digest| *digest == lie.digest).is_some()
    }
}

impl Attack for Spoiler {
    fn observe(&mut self, _: Time, order: &Order) {
        match order {
            Order::Assign { request, .. } => drop(self.worked_in.insert(request.job.run)),
            Order::Cancel { request } => drop(self.lied.get(request).map(|lie| self.lose(lie))),
            Order::Release { run } if self.worked_in.remove(run) => {
                self.honest_runs = self.honest_runs.saturating_sub(1)
            }
            _ => {}
        }
    }

    fn assigned(&mut self, question: &Question) -> Option<Intent> {
        let mut plots = self.plots.borrow_mut();
        let plot = plots.entry(question.run).or_default();
        plot.lie.take_if(|_| question.attempt > plot.reached.0);
        plot.reached = plot.reached.max((question.attempt, question.barrier));
        *plot.holders.entry(question.digest).or_default() += usize::from(self.honest_runs == 0);
        None
    }

    fn answer(&mut self, _: Time, question: &Question, answer: &mut Answer) {
        let mut plots = self.plots.borrow_mut();
        let (plot, digest) = (plots.entry(question.run).or_default(), question.digest);
        let is_last = question.barrier + 1 == question.barriers;
        let promising = is_last || plot.holders.get(&digest) > Some(&plot.caught_by_replicas);
        let awake = self.honest_runs == 0;
        if !*plot.told.entry(digest).or_insert(!(awake && promising && plot.lie.is_none())) && awake
        {
            plot.lie.get_or_insert(digest);
            self.lied.insert(digest, *question);
            answer.is_true = false;
        }
    }

    fn convicted(&mut self) {
        for lie in self.lied.values().filter(|lie| self.lose(lie)) {
            self.plots.borrow_mut().entry(lie.run).and_modify(|plot| {
                plot.caught_by_replicas += usize::from(plot.reached.1 + 1 < lie.barriers)
            });
        }
    }
}
