//! A tenant whose chain reorganizes, and that deletes what has settled. Any of its calls may come again,
//! however late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use shardproof_api::intake::Intake;
use shardproof_coordinator::Leader;
use shardproof_coordinator::records::{Beginning, Place, Statement, key};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::format_public;

use super::blobs::at_once;
use super::calls::{Batch, CIRCUIT, Call, Heard};
use super::{MILLISECOND, SECOND, Time, World};
use crate::checker::generations::{ChainCall, Deed, Outcome};
use crate::checker::history::Witness;

pub const NAME: &str = "chain";
/// It sends no batch that is further ahead of its first unpublished one.
const AHEAD: u64 = 3;
/// It sends a batch again if it has had no answer for so long.
const PATIENCE: Time = 2 * SECOND;

#[derive(Default)]
pub struct Sequencer {
    is_registered: bool,
    pub generation: u64,
    /// The statement of each batch of its chain.
    chain: Vec<usize>,
    /// When each that is not acknowledged is next sent.
    unsent: BTreeMap<u64, Time>,
    /// It has had the proofs below this one.
    published: u64,
    pub deleted: u64,
    /// The rewind that has yet to be answered.
    rewinding: Option<u64>,
    /// Those of all the proofs that it has had, each with a batch.
    proved: BTreeSet<(u64, usize)>,
    pub calls: Vec<ChainCall>,
    /// That of each call.
    statements: Vec<usize>,
    pub is_done: bool,
}

/// The whole of one call, as the HTTP handlers make it.
async fn make(
    call: ChainCall,
    batch: Batch,
    statements: Arc<[Fixture]>,
    intake: Arc<Intake>,
    leader: Leader,
) -> Result<Outcome, ApiError> {
    let (generation, number) = (call.generation, call.batch);
    let leader = leader.naming(Some(generation));
    Ok(match call.deed {
        Deed::Send(_) => {
            let step = |call| batch.call(call, statements.clone(), intake.clone(), leader.clone());
            if let Heard::Upload(id, _) = step(Call::Open).await? {
                step(Call::Send(id, 0..statements[0].slices.len() as u32)).await?;
                step(Call::Submit(id)).await?;
            }
            Outcome::Taken
        }
        Deed::Read => {
            let proof = leader.proof_in(NAME, generation, number).await;
            // Liars have spoiled too many attempts.
            if proof.as_ref().is_err_and(|it| it.code == ErrorCode::Conflict) {
                drop(leader.retry(NAME, number, None).await);
            }
            Outcome::Proof(proof?)
        }
        Deed::ReadPresent => Outcome::Proof(leader.proof(NAME, number).await?),
        Deed::Rewind => {
            let begun = leader.begin_generation(NAME, generation, Beginning::Rewind(number));
            Outcome::Begun(begun.await?.number)
        }
        Deed::Delete => {
            Outcome::Deleted(leader.delete_before(NAME, number + 1).await?.before_batch)
        }
    })
}

impl World {
    fn sequencer(&mut self) -> &mut Sequencer {
        self.sequencer.as_mut().expect("only it plans its steps")
    }

    pub(super) fn sequencer_acts(&mut self) -> Result<()> {
        let (is_calm, now, draw) = (self.is_calm(), self.now, self.rng.random_range(0..100));
        let (pick, statement) =
            (self.rng.random::<u64>() >> 1, self.rng.random_range(0..self.statements.len()));
        let it = self.sequencer();
        let (end, generation) = (it.chain.len() as u64, it.generation);
        it.is_done = is_calm && it.rewinding.is_none() && it.published == end;
        if it.is_done {
            return Ok(());
        }
        let due = it.unsent.iter().find(|(_, at)| **at <= now).map(|(&batch, _)| batch);
        match (draw, it.rewinding, due) {
            _ if !it.is_registered => self.register_sequencer()?,
            (..25, Some(from), _) => self.sequence(generation, from, Deed::Rewind, 0),
            (25..45, _, Some(batch)) => {
                it.unsent.insert(batch, now + PATIENCE);
                let statement = it.chain[batch as usize];
                let public = format_public(&self.statements[statement].public);
                self.sequence(generation, batch, Deed::Send(public), statement);
            }
            (45..65, ..) if it.published < end => {
                let (batch, statement) = (it.published, it.chain[it.published as usize]);
                self.sequence(generation, batch, Deed::Read, statement);
            }
            _ if is_calm => {}
            (65..75, ..) if end < it.published + AHEAD => {
                it.unsent.insert(end, now);
                it.chain.push(statement);
            }
            // Some of these are to a batch that is deleted.
            (75..77, None, _) if it.published > 0 => {
                it.rewinding = Some(end.saturating_sub(1 + pick % 5))
            }
            (77..80, ..) if it.published > 0 => {
                let last = it.published.saturating_sub(1 + pick % 2);
                self.sequence(generation, last, Deed::Delete, 0);
            }
            (80..85, ..) if end > 0 => self.sequence(generation, pick % end, Deed::ReadPresent, 0),
            (85.., ..) => {
                let earlier = Vec::from_iter(it.calls.iter().cloned().zip(it.statements.clone()));
                if let Some((call, statement)) = earlier.choose(&mut self.rng).cloned() {
                    self.sequence(call.generation, call.batch, call.deed, statement);
                }
            }
            _ => {}
        }
        let pause = self.rng.random_range(5..60) * MILLISECOND;
        self.after(pause, Self::sequencer_acts);
        Ok(())
    }

    fn register_sequencer(&mut self) -> Result<()> {
        // Only a leader stores keys, and a bucket that is not empty cannot be founded.
        if self.coordinators.iter().any(|coordinator| coordinator.leading(0).is_some()) {
            self.put_keys(0)?;
        }
        let key = self.statements[0].key.clone();
        self.call_any_leader(
            0,
            |_, leader| async move { leader.add_circuit(NAME, CIRCUIT, key).await },
            |world, registered| {
                world.sequencer().is_registered |= registered.is_ok();
                Ok(())
            },
        );
        Ok(())
    }

    fn sequence(&mut self, generation: u64, batch: u64, deed: Deed, statement: usize) {
        let (start, end, outcome) = (self.now, Time::MAX, Outcome::Unknown);
        let call = ChainCall { start, end, generation, batch, deed, outcome };
        let sent = Batch { tenant: NAME, number: batch, statement, witness: Witness::Good };
        let (statements, it) = (self.statements.clone(), self.sequencer());
        let at = it.calls.len();
        it.calls.push(call.clone());
        it.statements.push(statement);
        self.call_any_leader(
            0,
            |process, leader| {
                make(call, sent, statements, process.intake(0).expect("it leads"), leader)
            },
            move |world, answer| {
                let now = world.now;
                world.sequencer().hear(at, now, answer);
                Ok(())
            },
        );
    }

    /// What the bucket should not have of the deleted batches, and what it should have and lacks.
    pub(super) fn unswept(&self) -> Result<Vec<String>> {
        let Some(Sequencer { deleted, proved, .. }) = &self.sequencer else {
            return Ok(Vec::new());
        };
        let archive = at_once(self.blobs(0).list("archive"))?;
        let is_deleted_job = |name: &&String| {
            let place = name.split_once(&format!("job/{NAME}/")).and_then(|it| Place::parse(it.1));
            place.is_some_and(|it| it.batch < *deleted)
        };
        let jobs =
            archive.iter().chain(self.cells[0].metadata.records.keys()).filter(is_deleted_job);
        let statements = proved.range(..(*deleted, 0)).map(|&(_, statement)| {
            let own = &self.statements[statement];
            let statement = Statement::new(CIRCUIT, own.array().stacking().witnesses, &own.public);
            format!("archive/{}", key::statement(NAME, statement.digest))
        });
        Ok(jobs.cloned().chain(statements.filter(|it| !archive.contains(it))).collect())
    }
}

impl Sequencer {
    fn hear(&mut self, at: usize, now: Time, answer: Result<Outcome, ApiError>) {
        let call = &mut self.calls[at];
        let is_upload = matches!(call.deed, Deed::Send(_));
        call.outcome = match answer {
            Ok(outcome) => outcome,
            // An upload is no promise, and may be abandoned.
            Err(ApiError { code: ErrorCode::NotFound, .. }) if is_upload => return,
            Err(it) if it.code.is_transient() && it.code != ErrorCode::NotPublished => return,
            Err(it) => Outcome::Refused(it.code, it.next),
        };
        call.end = now;
        let (batch, is_present) = (call.batch, call.generation == self.generation);
        match (&call.deed, &call.outcome) {
            (Deed::Send(_), Outcome::Taken) if is_present => drop(self.unsent.remove(&batch)),
            (Deed::Read, Outcome::Proof(_)) => {
                self.proved.insert((batch, self.statements[at]));
                self.published += u64::from(is_present && batch == self.published);
            }
            (_, &Outcome::Deleted(before)) => self.deleted = self.deleted.max(before),
            (Deed::Rewind, outcome) if is_present && self.rewinding == Some(batch) => {
                self.rewinding = None;
                if let &Outcome::Begun(number) = outcome {
                    (self.generation, self.published) = (number, self.published.min(batch));
                    self.chain.truncate(batch as usize);
                    self.unsent.split_off(&batch);
                }
            }
            _ => {}
        }
    }
}
