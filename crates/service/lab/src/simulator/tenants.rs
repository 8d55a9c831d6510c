//! Tenants. Each batch has a client of its own, which calls any coordinator that thinks it leads,
//! repeats itself without waiting for an answer, and mends what fails.

use anyhow::{Result, bail};
use rand::{Rng, RngExt};
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, FailureCode, JobState};

use super::calls::{Batch, Call, Heard};
use super::{MILLISECOND, World};
use crate::checker::history::Witness;

#[derive(Debug)]
pub struct Client {
    pub batch: Batch,
    /// Whether it ever cancels.
    fickle: bool,
    /// It has its proof, or has skipped, and still asks again now and then.
    pub done: bool,
    pub next: Call,
    /// Answers to calls made before the last change of `next` do not steer it.
    turn: u32,
}

impl Client {
    /// One that makes no mistakes.
    pub fn new(batch: Batch, next: Call) -> Self {
        Self { batch, fickle: false, done: false, next, turn: 0 }
    }
}

pub fn draw(rng: &mut impl Rng, statements: usize, cells: usize) -> Vec<Client> {
    let mut clients = Vec::new();
    for tenant in
        ["north", "south", "east", "west"].into_iter().take(rng.random_range(cells..=cells + 1))
    {
        for number in 0..rng.random_range(1..5) {
            let bad = [Witness::Malformed, Witness::Foreign].get(rng.random_range(0..12)).copied();
            let (statement, witness) =
                (rng.random_range(0..statements), bad.unwrap_or(Witness::Good));
            clients.push(Client {
                batch: Batch { tenant, number, statement, witness },
                fickle: rng.random_bool(0.1),
                done: false,
                next: if rng.random_bool(0.05) { Call::Skip } else { Call::Register },
                turn: 0,
            });
        }
    }
    clients
}

impl World {
    pub(super) fn start_tenants(&mut self) {
        for client in 0..self.clients.len() {
            let start = self.rng.random_range(0..self.weather.until / 2);
            self.after(start, move |world| world.tenant_acts(client));
        }
    }

    pub(super) fn tenant_acts(&mut self, client: usize) -> Result<()> {
        let Client { fickle, done, ref next, .. } = self.clients[client];
        let call = match next {
            Call::Poll if fickle && !done && !self.is_calm() && self.rng.random_bool(0.2) => {
                Call::Cancel
            }
            next => next.clone(),
        };
        let pause = self.rng.random_range(5..if done { 3000 } else { 250 }) * MILLISECOND;
        // All may be in one cell, whose slowest simulated store takes the repeats of about eight clients.
        let pause = pause * self.clients.len().div_ceil(8) as u64;
        self.after(pause, move |world| world.tenant_acts(client));
        self.tenant_calls(client, call)
    }

    pub(super) fn tenant_calls(&mut self, client: usize, call: Call) -> Result<()> {
        let Client { batch, turn, .. } = self.clients[client];
        let cell = self.route(batch.tenant);
        // Only a leader stores keys, and a bucket that is not empty cannot be founded.
        if self.coordinators.iter().all(|coordinator| coordinator.leading(cell).is_none()) {
            return Ok(());
        }
        match &call {
            Call::Register => self.put_keys(cell)?,
            Call::Confirm(upload, chunks) => {
                self.put_pack(cell, *upload, batch.pack(&self.statements, chunks.clone()))?
            }
            _ => {}
        }
        let is_submit = matches!(call, Call::Submit(_));
        self.call(cell, batch, call, move |world, heard| {
            // A repeat may find the upload gone before the first call is acknowledged. A tenant that
            // always passed over that acknowledgement would never learn how its job ended.
            let is_heeded = is_submit && heard.is_ok() && world.is_calm();
            let turn = if is_heeded { world.clients[client].turn } else { turn };
            world.tenant_hears(cell, client, turn, heard)
        });
        Ok(())
    }

    fn tenant_hears(
        &mut self,
        cell: usize,
        number: usize,
        turn: u32,
        heard: Result<Heard, ApiError>,
    ) -> Result<()> {
        let is_damaged = match self.clients[number].next {
            Call::Confirm(upload, _) | Call::Submit(upload) => self.is_damaged(cell, upload),
            _ => false,
        };
        let client = &mut self.clients[number];
        if turn != client.turn || client.done {
            return Ok(());
        }
        let next = match heard {
            Err(error) => match error.code {
                ErrorCode::Unavailable if self.cells[cell].damage.is_named_in(&error.message) => {
                    Call::Register
                }
                code if code.is_transient() => return Ok(()),
                // Only damage may take a slice away.
                ErrorCode::NotFound if is_damaged || !error.message.contains("is not stored") => {
                    Call::Open
                }
                ErrorCode::Conflict
                    if !matches!(client.next, Call::Send(..) | Call::Confirm(..)) =>
                {
                    Call::Poll
                }
                _ => bail!("{client:?} was refused: {error}"),
            },
            Ok(Heard::Registered) => Call::Open,
            Ok(Heard::Upload(id, chunk)) => self.carry_on(id, chunk),
            // A proof is served only once it is verified again, which needs its circuit's key.
            Ok(Heard::Status(_, Some(Err(error))))
                if error.code == ErrorCode::Unavailable
                    && self.cells[cell].damage.is_named_in(&error.message) =>
            {
                Call::Register
            }
            Ok(Heard::Status(job, proof)) => match job.failure.map(|failure| failure.code) {
                None => {
                    client.done =
                        proof.is_some_and(|proof| proof.is_ok()) || job.state == JobState::Skipped;
                    Call::Poll
                }
                Some(_) if self.rng.random_bool(0.2) => Call::Skip,
                Some(FailureCode::Cancelled | FailureCode::TooManyAttempts) => Call::Retry,
                Some(FailureCode::WitnessLost) => Call::Register,
                Some(_) => {
                    client.batch.witness = Witness::Good;
                    Call::Open
                }
            },
        };
        let client = &mut self.clients[number];
        client.turn += u32::from(next != client.next);
        client.next = next;
        Ok(())
    }

    fn carry_on(&mut self, upload: Id, chunk: u32) -> Call {
        let chunks = self.statements[0].slices.len() as u32;
        if chunk == chunks {
            return Call::Submit(upload);
        }
        let some = chunk..self.rng.random_range(chunk + 1..=chunks);
        if self.rng.random_bool(0.3) {
            Call::Confirm(upload, some)
        } else {
            Call::Send(upload, some)
        }
    }
}
