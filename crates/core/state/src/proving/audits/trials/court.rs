//! An audit's replays, and what they have shown so far. The loss of one chunk's inputs spares nobody
//! in the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use shardproof_accountable::{
    Assignment, Balance, Commits, Computation, Computed, Output, Part, Request, Run,
};
use shardproof_protocol::Address;

use super::Replayer;
use crate::{
    proving::{
        Conviction, Places,
        tasks::{Audit, Compute, Lack, Slices},
    },
    task_error::{KeyName, TaskError},
};

pub struct Court<'a, R> {
    replayer: &'a R,
    places: Places,
    pub convicts: BTreeSet<Address>,
    pub convictions: Vec<Conviction>,
    /// Those whom a trial might have convicted, if it had not lacked this.
    pub untried: BTreeMap<Address, Lack>,
    /// The slices that could not be read, by chunk.
    pub lost: BTreeMap<u32, Slices>,
    pub lost_keys: BTreeSet<KeyName>,
    is_overdue: bool,
}

impl<'a, R: Replayer> Court<'a, R> {
    pub fn new(replayer: &'a R, places: Places, audit: &Audit) -> Self {
        let (convicts, is_overdue) = (audit.liars.clone(), audit.is_overdue);
        let untried = audit.sitting.as_ref().map(|it| it.untried.clone()).unwrap_or_default();
        let (convictions, lost, lost_keys) = Default::default();
        Self { replayer, places, convicts, convictions, untried, lost, lost_keys, is_overdue }
    }

    /// Holds a trial of these workers, if there is one to hold.
    pub async fn judge(
        &mut self,
        signers: BTreeSet<Address>,
        trial: Option<Computation>,
    ) -> Result<(), TaskError> {
        if let Some(trial) = trial
            && let Some(lack) = self.replay(trial).await?
        {
            self.adjourn(signers, lack);
        }
        Ok(())
    }

    /// Convicts or clears those who signed the helpers of one failed attempt.
    pub async fn weigh(
        &mut self,
        mut balance: Balance,
        assignment: &Arc<Assignment>,
    ) -> Result<(), TaskError> {
        let mut lacks = BTreeMap::new();
        while let Some(sums) = balance.next_sums(assignment, &self.uncleared()) {
            let step = Compute::new(sums, &self.places);
            match self.compute(&step).await? {
                Ok(sums) => {
                    let trial = balance.summed(sums, assignment, &self.uncleared());
                    let (signers, trial) = trial.unzip();
                    self.judge(signers.unwrap_or_default(), trial).await?;
                }
                Err(lack) => lacks.extend(step.computation.reads().map(|it| (it.chunk, lack))),
            }
        }
        // A proved run's slices never come back, so only a sign of a lie costs their signers pay.
        let is_conclusive = balance.is_conclusive(&self.uncleared());
        lacks.retain(|_, lack| is_conclusive || *lack != Lack::Slice);
        let in_doubt = balance.in_doubt(assignment, &self.uncleared());
        for (chunk, lack) in lacks.into_iter().filter(|(chunk, _)| in_doubt.contains(chunk)) {
            self.adjourn(balance.signer(chunk).into_iter().collect(), lack);
        }
        Ok(())
    }

    /// Those whose word vouches for nobody: convicts, and workers whose trials lacked something.
    pub fn uncleared(&self) -> BTreeSet<Address> {
        self.convicts.iter().chain(self.untried.keys()).copied().collect()
    }

    /// Returns what it lacked, if anything.
    pub async fn replay(&mut self, computation: Computation) -> Result<Option<Lack>, TaskError> {
        Ok(self.compute(&Compute::new(computation, &self.places)).await?.err())
    }

    /// The true answer, or what that lacked. A refusal gives no bytes.
    pub async fn answer(
        &mut self,
        assignment: &Arc<Assignment>,
        request: Request,
    ) -> Result<Result<Bytes, Lack>, TaskError> {
        let step = Computation::settle(assignment.clone(), request, Vec::new());
        let computed = self.compute(&Compute::new(step, &self.places)).await?;
        Ok(computed.map(|it| it.truth().unwrap_or_default()))
    }

    /// Takes a run whose last proof has failed as far as its rewind, with no worker's help. It passes
    /// over a chunk whose slice or key is lost, so that only that chunk's signers stay in doubt.
    pub async fn finish_blame(&mut self, mut run: Run) -> Result<(), TaskError> {
        let (journal, mut passed_over) = (run.journal().clone(), BTreeMap::new());
        run.acknowledge();
        loop {
            let repeat = run.question().filter(|it| it.is_repeat);
            repeat.into_iter().flat_map(|it| it.wanted).for_each(|want| run.give_up(want.chunk));
            match run.next_output() {
                Some(Output::Compute(it) | Output::ComputeLater(it)) => {
                    let step = Compute::new(it, &self.places);
                    match (self.compute(&step).await?, step.computation.presumed_true()) {
                        (Ok(computed), _) => run.computed(computed),
                        (Err(lack), Some(presumed)) => {
                            passed_over.extend(step.computation.reads().map(|it| (it.chunk, lack)));
                            run.computed(presumed);
                        }
                        (Err(lack), _) => {
                            self.adjourn(journal.signers(), lack);
                            return Ok(());
                        }
                    }
                }
                // These barriers are on record already.
                Some(Output::Save(records, next)) if records.is_empty() => {
                    let mut commits = Commits::default();
                    commits.once_durable(next);
                    run.proceed(commits.next_durable().expect("it waits for no commit"));
                }
                _ => break,
            }
        }
        if journal.signers().is_disjoint(&self.convicts) {
            for line in journal
                .lines(false)
                .into_iter()
                .filter(|it| it.needs_sample() && it.part != Part::Spare)
            {
                if let Some(&lack) = passed_over.get(&line.chunk) {
                    self.adjourn([line.worker].into(), lack);
                }
            }
        }
        Ok(())
    }

    fn adjourn(&mut self, workers: BTreeSet<Address>, lack: Lack) {
        for worker in workers {
            self.untried.entry(worker).and_modify(|it| *it = lack.max(*it)).or_insert(lack);
        }
    }

    async fn compute(&mut self, compute: &Compute) -> Result<Result<Computed, Lack>, TaskError> {
        match self.replayer.replay(compute).await {
            Ok(outcome) => {
                self.convicts.extend(outcome.lies.iter().map(|(verdict, _)| verdict.worker()));
                self.convictions.extend(self.replayer.file(&outcome.lies).await?);
                Ok(Ok(outcome.computed))
            }
            Err(error) => {
                let lack = match error {
                    TaskError::LostKey(key, _) | TaskError::Unreadable(Some(key), _) => {
                        Lack::Key(key)
                    }
                    TaskError::Lost(_) => Lack::Slice,
                    TaskError::Unreadable(None, _) if self.is_overdue => Lack::Slice,
                    _ => return Err(error),
                };
                tracing::error!("some answers cannot be replayed: {error}");
                match lack {
                    Lack::Key(key) => self.lost_keys.extend([key]),
                    Lack::Slice => self.lost.extend(compute.slices().map(|it| (it.chunk, it))),
                }
                Ok(Err(lack))
            }
        }
    }
}
