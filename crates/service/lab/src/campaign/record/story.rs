//! What a tenant does with one batch number, drawn from a seed. It judges nothing: whatever the
//! service answers, it carries on until the batch is published or skipped.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_client::{Client, Slicing, SubmitOptions};
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState};
use shardproof_verifier::format_public;
use tokio::time::sleep;

use super::Seat;
use super::caller::Route;
use crate::checker::history::{Answer, Ask, Witness};
use crate::tenant::Batch;

const PAUSE: Duration = Duration::from_millis(100);
/// Of a deadline that the tenant set, before it skips the batch.
const MOST_MISSES: u32 = 5;
/// Of each statement in turn. A batch's rival may have another number, and may share a witness with another batch.
const WITNESSES: [u16; 5] = [1, 1, 3, 1, 2];

/// One submission that can be sent any number of times.
struct Offer {
    batch: Batch,
    witness: Witness,
    deadline_s: Option<u64>,
}

pub struct Story<'a> {
    seat: &'a Seat<'a>,
    batch: u64,
    rng: ChaCha8Rng,
}

impl<'a> Story<'a> {
    pub fn new(seat: &'a Seat<'a>, batch: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seat.seed);
        rng.set_stream(batch);
        Self { seat, batch, rng }
    }

    pub async fn tell(mut self) -> Result<()> {
        let batch = self.batch;
        let (cancel, skip) = (Ask::Cancel { batch }, Ask::Skip { batch });
        let (plot, back) = (self.rng.random_range(0..16), self.rng.random_range(1..12));
        // Each batch owns two statements. Some borrow the first of an earlier batch instead.
        let owner = if plot < 2 { batch.saturating_sub(back).max(self.seat.first) } else { batch };
        let mut offer = self.offer(2 * owner).await?;
        // Stories overlap, so this is what makes batches arrive out of order.
        self.dawdle(600).await;
        match plot {
            2 | 3 => {
                let (mut twin, mut rival) = (self.twin(), None);
                if plot == 3 {
                    rival = Some(self.offer(2 * batch + 1).await?);
                }
                tokio::join!(self.submit(&offer), twin.submit(rival.as_ref().unwrap_or(&offer)));
            }
            4 => {
                self.submit(&offer).await;
                let rival = self.offer(2 * batch + 1).await?;
                self.submit(&rival).await;
                self.steer(&skip).await;
                self.steer(&Ask::Retry { batch }).await;
            }
            5..=7 => {
                let broken = self.broken(2 * batch + u64::from(plot == 6)).await?;
                self.submit(&broken).await;
                self.submit(&broken).await;
                self.dawdle(800).await;
                if plot == 7 {
                    self.steer(&skip).await;
                }
                self.submit(&offer).await;
            }
            8 | 9 => {
                self.submit(&offer).await;
                self.dawdle(100).await;
                self.steer(&cancel).await;
                self.submit(&offer).await;
                if plot == 9 {
                    self.steer(&skip).await;
                }
            }
            10 => {
                let mut twin = self.twin();
                let late = async {
                    twin.dawdle(60).await;
                    twin.steer(&skip).await;
                };
                tokio::join!(self.submit(&offer), late);
            }
            11 => {
                offer.deadline_s = Some(1);
                self.submit(&offer).await;
            }
            _ => self.submit(&offer).await,
        }
        self.see_through(&offer).await;
        self.seat.settled(batch);
        self.steer(&Ask::Proof { batch }).await;
        match self.rng.random_range(0..6) {
            0 => self.submit(&offer).await,
            1 => self.steer(&cancel).await,
            2 => self.steer(&skip).await,
            _ => {}
        }
        Ok(())
    }

    async fn see_through(&mut self, offer: &Offer) {
        let (batch, mut misses) = (self.batch, 0);
        loop {
            match self.seat.caller.ask(Route::Patient, Ask::Wait { batch }).await {
                Answer::Job(job) if job.state != JobState::Failed => return,
                Answer::Job(job) => match job.failure.map(|failure| failure.code) {
                    Some(FailureCode::UnsatisfiedWitness | FailureCode::WitnessLost) => {
                        self.submit(offer).await;
                    }
                    // A retry has the same deadline, which a busy machine may never meet.
                    Some(FailureCode::DeadlinePassed) if offer.deadline_s.is_some() => {
                        misses += 1;
                        let is_hopeless = misses > MOST_MISSES;
                        self.steer(&if is_hopeless {
                            Ask::Skip { batch }
                        } else {
                            Ask::Retry { batch }
                        })
                        .await;
                    }
                    _ => self.steer(&Ask::Retry { batch }).await,
                },
                Answer::Refused(ErrorCode::NotFound) => self.submit(offer).await,
                _ => {}
            }
            sleep(PAUSE).await;
        }
    }

    /// Until the service has taken it or turned it down for good.
    async fn submit(&mut self, offer: &Offer) {
        let Offer { batch: Batch { public, witnesses, .. }, witness, deadline_s } = offer;
        let (seat, batch) = (self.seat, self.batch);
        loop {
            let slicing = *Slicing::ALL.choose(&mut self.rng).expect("there are three");
            let options = SubmitOptions { slicing, deadline: deadline_s.map(Duration::from_secs) };
            let ask = Ask::Submit {
                batch,
                public: format_public(public),
                witness: *witness,
                deadline_s: *deadline_s,
                slicing: slicing.to_string(),
            };
            let call = async |client: &Client| {
                let circuit = seat.tenant.circuit.id;
                Ok(Answer::Job(client.submit_all(circuit, batch, witnesses, options).await?.job))
            };
            let route = if self.rng.random() { Route::Patient } else { self.route() };
            match seat.caller.note(route, ask, call).await {
                Answer::Job(_) | Answer::Refused(ErrorCode::Conflict) => return,
                _ => sleep(PAUSE).await,
            }
        }
    }

    /// Until there is an answer. Each try is a call of its own, since a repeat may act again.
    async fn steer(&mut self, ask: &Ask) {
        while self.seat.caller.ask(self.route(), ask.clone()).await.is_unknown() {
            sleep(PAUSE).await;
        }
    }

    fn route(&mut self) -> Route {
        let index = self.rng.random_range(0..self.seat.caller.aims());
        if self.rng.random_ratio(1, 4) { Route::At(index) } else { Route::Once }
    }

    fn twin(&mut self) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(self.rng.random()), ..*self }
    }

    async fn dawdle(&mut self, most_ms: u64) {
        sleep(Duration::from_millis(self.rng.random_range(0..most_ms))).await;
    }

    fn offer(&self, statement: u64) -> impl Future<Output = Result<Offer>> + use<> {
        let tenant = Arc::clone(&self.seat.tenant);
        let dir = self.seat.caller.history.dir().to_owned();
        let witnesses = WITNESSES[statement as usize % WITNESSES.len()];
        let batch = tokio::task::spawn_blocking(move || {
            tenant.batches.numbered(statement, witnesses, &dir)
        });
        async { Ok(Offer { batch: batch.await??, witness: Witness::Good, deadline_s: None }) }
    }

    /// With one bit of the last value flipped, which breaks the last gate.
    async fn broken(&self, statement: u64) -> Result<Offer> {
        let offer = self.offer(statement).await?;
        let file = offer.batch.witnesses.last().expect("a batch has a witness");
        let mut bytes = fs::read(file)?;
        let last_value = bytes.len() - 32;
        bytes[last_value] ^= 1;
        fs::write(file, bytes)?;
        Ok(Offer { witness: Witness::Unsatisfied, ..offer })
    }
}
