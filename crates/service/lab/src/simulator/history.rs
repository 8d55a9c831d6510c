//! Every call that tenants and a market make, written down for the [checker](crate::checker).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use rand::RngExt;
use shardproof_coordinator::Leader;
use shardproof_protocol::Address;
use shardproof_protocol::api::{
    ApiError, ErrorCode, JobState, NumberedReceipt, PublishedProof, WorkerState,
};
use shardproof_verifier::format_public;

use super::calls::{Batch, CIRCUIT, Call, Heard};
use super::sequencer::{self, Sequencer};
use super::watch::Failures;
use super::{MILLISECOND, SECOND, Time, World};
use crate::checker::history::{self, Answer, Ask, Damage, Enrolment, Entry};
use crate::checker::{Record, generations::Chain};
use crate::damage::Place;
use crate::rogue;

/// How long the service may take to finish and clean up once the faults have stopped.
const PATIENCE: Time = 300 * SECOND;
/// A seed that is past that has failed. It runs on for so long, to tell a slow end from none, and
/// so that its record is checked too.
const OVERTIME: Time = 1500 * SECOND;
const PAGE: usize = 1000;
const OPERATOR: &str = "";

/// The failure of a seed that took too long, and did nothing else wrong.
#[derive(Debug)]
pub struct Late(Time);

impl std::fmt::Display for Late {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "it ended {} s too late, though every promise held", self.0.div_ceil(SECOND))
    }
}

#[derive(Default)]
pub struct History {
    late: Option<Late>,
    /// With their cells. A tenant's calls belong to the cell that turns out to be its home.
    entries: Vec<(usize, Entry)>,
    pub failures: Failures,
    /// Tenants' calls that have had no answer, and so may still act.
    unanswered: BTreeMap<u64, history::Call>,
    calls: u64,
}

/// What has been read of one cell.
#[derive(Default)]
pub struct Feeds {
    /// It gets its entries at the end.
    pub record: Record,
    /// How far the market has read each feed.
    verdicts: u64,
    receipts: u64,
    pub is_closed: bool,
}

impl History {
    fn note(
        &mut self,
        cell: usize,
        tenant: &str,
        (start, end): (Time, Time),
        ask: Ask,
        answer: Answer,
    ) {
        self.entries.push((cell, Entry::Call(call(tenant, (start, end), ask, answer).into())));
    }

    /// Nothing mends it, unless the service or a tenant does.
    pub fn damaged(&mut self, cell: usize, place: Place, start: Time) {
        let damage = Damage { places: vec![place], start, end: Time::MAX };
        self.entries.push((cell, Entry::Damage(damage)));
    }
}

fn call(tenant: &str, (start, end): (Time, Time), ask: Ask, answer: Answer) -> history::Call {
    history::Call { tenant: tenant.into(), aimed_at: None, forward: false, start, end, ask, answer }
}

/// The simulator's tenants ask only for what they know to exist.
fn refusal(error: &ApiError) -> Answer {
    match error.code {
        ErrorCode::Conflict | ErrorCode::NotPublished | ErrorCode::QueueFull => {
            Answer::Refused(error.code)
        }
        code if code.is_transient() => Answer::Unknown(error.to_string()),
        _ => Answer::Nonsense(error.to_string()),
    }
}

async fn read(leader: &Leader, tenant: &str, ask: &Ask) -> Answer {
    let answer = match *ask {
        Ask::Status { batch } => leader.job(tenant, batch).await.map(Answer::Job),
        Ask::Proof { batch } => leader.proof(tenant, batch).await.map(Answer::Proof),
        Ask::Verdicts { from } => leader.verdicts(from, PAGE).await.map(Answer::Verdicts),
        Ask::Receipts { from } => receipts(leader, from).await.map(Answer::Receipts),
        Ask::Workers => leader.workers().await.map(|all| {
            Answer::Workers(all.into_iter().map(|each| (each.address, each.state)).collect())
        }),
        _ => unreachable!("the simulator makes no such read"),
    };
    answer.unwrap_or_else(|error| refusal(&error))
}

/// A page ends before a receipt that cannot be read just then. Only an empty one ends the feed.
async fn receipts(leader: &Leader, from: u64) -> Result<Vec<NumberedReceipt>, ApiError> {
    let mut all = Vec::new();
    loop {
        let page = leader.receipts(from + all.len() as u64, PAGE).await?;
        if page.is_empty() {
            return Ok(all);
        }
        all.extend(page.into_iter().map(|(number, receipt)| NumberedReceipt { number, receipt }));
    }
}

/// A poll asks for the proof after it has the status. The record gives both calls the poll's
/// times, so the checker cannot tell which came first.
fn proof_after(state: JobState, proof: Result<PublishedProof, ApiError>) -> Answer {
    match proof.map_or_else(|error| refusal(&error), Answer::Proof) {
        Answer::Refused(code) if state == JobState::Published => {
            Answer::Nonsense(format!("{code:?} for the proof of a batch just shown published"))
        }
        answer => answer,
    }
}

impl World {
    /// Makes a tenant's call on any coordinator that thinks it leads. No answer need ever come.
    pub(super) fn call(
        &mut self,
        cell: usize,
        batch: Batch,
        made: Call,
        hear: impl FnOnce(&mut Self, Result<Heard, ApiError>) -> Result<()> + Send + 'static,
    ) {
        let (Batch { tenant, number, witness, .. }, statements) = (batch, self.statements.clone());
        let ask = match made {
            Call::Cancel => Ask::Cancel { batch: number },
            Call::Retry => Ask::Retry { batch: number },
            Call::Skip => Ask::Skip { batch: number },
            Call::Poll => Ask::Status { batch: number },
            _ => {
                let public = format_public(&statements[batch.statement].public);
                let slicing = "client".into();
                Ask::Submit { batch: number, public, witness, deadline_s: None, slicing }
            }
        };
        let names_upload = matches!(made, Call::Send(..) | Call::Confirm(..) | Call::Submit(_));
        let may_act = !matches!(made, Call::Register | Call::Send(..) | Call::Confirm(..));
        let (id, start) = (self.history.calls, self.now);
        self.history.calls += 1;
        if may_act {
            let silence = Answer::Unknown("no answer".into());
            let unanswered = call(tenant, (start, Time::MAX), ask.clone(), silence);
            self.history.unanswered.insert(id, unanswered);
        }
        self.call_any_leader(
            cell,
            |process, leader| {
                batch.call(made, statements, process.intake(cell).expect("it leads"), leader)
            },
            move |world, heard| {
                let (history, span) = (&mut world.history, (start, world.now));
                history.unanswered.remove(&id);
                match &heard {
                    Ok(Heard::Status(job, proof)) => {
                        history.note(cell, tenant, span, ask, Answer::Job(*job.clone()));
                        if let Some(proof) = proof.clone() {
                            let proof = proof_after(job.state, proof);
                            history.note(cell, tenant, span, Ask::Proof { batch: number }, proof);
                        }
                    }
                    // An upload is no promise, and may be abandoned.
                    Ok(_) => {}
                    Err(error) if names_upload && error.code == ErrorCode::NotFound => {}
                    Err(error) if may_act => history.note(cell, tenant, span, ask, refusal(error)),
                    Err(_) => {}
                }
                hear(world, heard)
            },
        );
    }

    /// It starts from anywhere that it has reached, to see that the feeds never change.
    pub(super) fn market_reads(&mut self) -> Result<()> {
        let pause = self.rng.random_range(0..2 * SECOND);
        self.after(pause, Self::market_reads);
        let cell = self.any_cell();
        let verdicts =
            Ask::Verdicts { from: self.rng.random_range(0..=self.cells[cell].feeds.verdicts) };
        let receipts =
            Ask::Receipts { from: self.rng.random_range(0..=self.cells[cell].feeds.receipts) };
        for ask in [verdicts, receipts, Ask::Workers] {
            let start = self.now;
            self.call_any_leader(
                cell,
                |_, leader| async move { (read(&leader, OPERATOR, &ask).await, ask) },
                move |Self { history, cells, between, now, .. }, (answer, ask)| {
                    match (&ask, &answer) {
                        (Ask::Verdicts { from }, Answer::Verdicts(page)) => {
                            page.iter().for_each(|it| {
                                _ = between.convicts.entry(it.worker).or_insert(*now)
                            });
                            cells[cell].feeds.verdicts = from + page.len() as u64
                        }
                        (Ask::Receipts { from }, Answer::Receipts(page)) => {
                            cells[cell].feeds.receipts = from + page.len() as u64
                        }
                        _ => {}
                    }
                    history.note(cell, OPERATOR, (start, *now), ask, answer);
                    Ok(())
                },
            );
        }
        Ok(())
    }

    /// A worker was refused a session, which says as much as a list that shows it faulty.
    pub(super) fn turned_away(&mut self, cell: usize, worker: Address) {
        let listed = Answer::Workers(vec![(worker, WorkerState::Faulty)]);
        self.history.note(cell, OPERATOR, (self.now, self.now), Ask::Workers, listed);
    }

    /// Runs until the faults are over and the service owes nothing, and has the record checked.
    pub(super) fn finish(&mut self) -> Result<()> {
        let limit = self.weather.until.max(self.now) + PATIENCE;
        self.at(self.weather.until, move |world| world.look_for_the_end(limit));
        self.run_until(|world| world.cells.iter().all(|cell| cell.feeds.is_closed))?;
        let logs = self.fleet.log.take();
        (0..self.cells.len()).try_for_each(|cell| self.check(cell, &logs))?;
        self.history.late.take().map_or(Ok(()), |late| bail!(late))
    }

    /// Within each cell, every promise must hold as if it were the only one.
    fn check(&mut self, cell: usize, logs: &[rogue::Record]) -> Result<()> {
        let tenants = self.clients.iter().map(|client| client.batch.tenant);
        let tenants = Vec::from_iter(tenants.filter(|tenant| self.home(tenant) == cell));
        let mut record = std::mem::take(&mut self.cells[cell].feeds.record);
        let convicts = |cell: usize| BTreeSet::from_iter(self.cells[cell].written.convicts.clone());
        let foreign =
            &BTreeSet::from_iter((0..self.cells.len()).flat_map(convicts)) - &convicts(cell);
        let mut end = Time::MAX;
        for (of, entry) in &self.history.entries {
            let mut entry = entry.clone();
            let is_ours = match &mut entry {
                // The cell's record was closed while those of others were still open.
                Entry::Call(call) if call.start != end && end != Time::MAX => false,
                Entry::Call(call) if call.tenant != OPERATOR => tenants.contains(&&call.tenant[..]),
                Entry::Call(call) => {
                    if let Answer::Workers(all) = &mut call.answer {
                        all.retain(|(worker, _)| !foreign.contains(worker));
                    }
                    *of == cell
                }
                Entry::Closing { at } if *of == cell => {
                    end = *at;
                    true
                }
                _ => *of == cell,
            };
            record.entries.extend(is_ours.then_some(entry));
        }
        let verifying_key = self.statements[0].key.verifying.to_bytes();
        let enrol = |&name: &&str| {
            let (name, verifying_key) = (name.into(), verifying_key.clone());
            Entry::Tenant(Enrolment { name, first_batch: 0, circuit: CIRCUIT, verifying_key })
        };
        record.entries.extend(tenants.iter().map(enrol));
        let mut failures = self.history.failures.lock().expect("no holder panics").clone();
        failures.retain(|(failed, _)| tenants.contains(&&failed.tenant[..]));
        record.entries.extend(failures.into_iter().map(|(failed, _)| Entry::Failed(failed)));
        let is_ours = |name: &str| tenants.contains(&name) || name == sequencer::NAME;
        record.logs = logs.iter().filter(|it| is_ours(&it.tenant)).cloned().collect();
        if let Some(Sequencer { calls, generation, deleted, .. }) = self.sequencer.take() {
            (self.tally.generations, self.tally.deleted) = (generation, deleted);
            record.chain = Some(Chain { verifying_key, calls });
        }
        record.max_attempts = self.low_limit();
        let report = record.check()?;
        if !report.broken().is_empty() {
            for (line, entry) in (1..).zip(&record.entries) {
                tracing::info!(line, "{}", serde_json::json!(entry));
            }
            bail!("cell {cell}: {report}");
        }
        let seen = |what: &str| {
            let counts = report.seen.iter().filter(|(name, _)| name.starts_with(what));
            counts.map(|(_, &count)| count as u64).sum::<u64>()
        };
        self.tally.proofs += seen("batches published");
        self.tally.lies += seen("lies");
        self.tally.failures += seen("jobs once failed");
        self.tally.lost += seen("jobs once failed as WitnessLost");
        self.tally.besieged += seen("jobs that were spoiled three times");
        Ok(())
    }

    fn look_for_the_end(&mut self, limit: Time) -> Result<()> {
        let waiting: Vec<_> = self.clients.iter().filter(|client| !client.done).collect();
        let litter =
            (0..self.cells.len()).map(|cell| self.litter(cell)).collect::<Result<Vec<_>>>()?;
        self.history.late = (self.now > limit).then(|| Late(self.now - limit));
        ensure!(
            self.now <= limit + OVERTIME,
            "no end in sight. Waiting: {waiting:?}. Not collected: {litter:?}. \
             If there is neither, a last read is refused, or a feed lacks what was recorded"
        );
        let is_done = waiting.is_empty() && self.sequencer.as_ref().is_none_or(|it| it.is_done);
        let is_tidy = litter.iter().all(Vec::is_empty);
        for (cell, litter) in litter.iter().enumerate().filter(|_| is_done) {
            // The operator mends the keys that receipts and trials wait for, once every job has ended.
            if !litter.is_empty() && self.cells[cell].damage.struck_blob_under("keys/") {
                self.put_keys(cell)?;
            }
            if is_tidy && !self.cells[cell].feeds.is_closed {
                self.read_everything(cell);
            }
        }
        self.after(250 * MILLISECOND, move |world| world.look_for_the_end(limit));
        Ok(())
    }

    /// Closes the record, if every read is answered and the feeds hold all that was ever written.
    fn read_everything(&mut self, cell: usize) {
        let of_batch = |&Batch { tenant, number: batch, .. }| {
            [(tenant, Ask::Status { batch }), (tenant, Ask::Proof { batch })]
        };
        let feeds = [Ask::Receipts { from: 0 }, Ask::Verdicts { from: 0 }].map(|it| (OPERATOR, it));
        let batches = self.clients.iter().map(|client| client.batch);
        let batches = Vec::from_iter(batches.filter(|batch| self.home(batch.tenant) == cell));
        let asks: Vec<_> = batches.iter().flat_map(of_batch).chain(feeds).collect();
        let start = self.now;
        self.call_any_leader(cell,
            |_, leader| async move {
                let read = async |(tenant, ask)| (tenant, read(&leader, tenant, &ask).await, ask);
                futures::future::join_all(asks.into_iter().map(read)).await
            },
            move |world, reads| {
                // A proof is served only once it is verified again, which needs its circuit's key.
                for (client, (_, answer, _)) in reads.iter().skip(1).step_by(2).enumerate() {
                    if matches!(answer, Answer::Unknown(why) if world.cells[cell].damage.is_named_in(why))
                        && let Some(&batch) = batches.get(client)
                    {
                        world.call(cell, batch, Call::Register, |_, _| Ok(()));
                    }
                }
                let [.., (_, Answer::Receipts(receipts), _), (_, Answer::Verdicts(verdicts), _)] =
                    &reads[..]
                else {
                    return Ok(());
                };
                let journals = &world.cells[cell].written.journals;
                let has_receipt = |run| receipts.iter().any(|it| it.receipt.receipt.run == run);
                if world.cells[cell].feeds.is_closed || reads.iter().any(|(_, answer, _)| matches!(answer, Answer::Unknown(_)))
                    || journals.iter().any(|(&run, it)| it.is_on_record && !has_receipt(run))
                    || receipts.len() < world.cells[cell].written.receipts.len()
                    || verdicts.len() < world.cells[cell].written.verdicts.len()
                {
                    return Ok(());
                }
                for (number, verdict) in verdicts.iter().enumerate() {
                    let bundle = world.evidence(cell, number, verdict.evidence)?;
                    world.cells[cell].feeds.record.evidence.insert(verdict.evidence, bundle);
                }
                let History { entries, unanswered, .. } = &mut world.history;
                let is_ours = |_: &_, call: &mut history::Call| batches.iter().any(|it| it.tenant == call.tenant);
                entries.extend(unanswered.extract_if(.., is_ours).map(|(_, call)| (cell, Entry::Call(call.into()))));
                entries.push((cell, Entry::Closing { at: start }));
                for (tenant, answer, ask) in reads {
                    world.history.note(cell, tenant, (start, world.now), ask, answer);
                }
                world.cells[cell].feeds.is_closed = true;
                Ok(())
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_may_be_refused_only_until_a_poll_shows_it_published() {
        let refused = |state| proof_after(state, Err(ApiError::new(ErrorCode::NotPublished, "")));
        assert!(matches!(refused(JobState::Proved), Answer::Refused(_)));
        assert!(matches!(refused(JobState::Published), Answer::Nonsense(_)));
    }
}
