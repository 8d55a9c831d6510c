//! The coordinators' seats, what befalls them, and their way to the stores.

use anyhow::Result;
use rand::RngExt;
use rand::seq::IteratorRandom;
use shardproof_coordinator::{Cells, Leader};
use tokio::sync::oneshot;

use super::process::{Port, Process, Seat};
use super::{MILLISECOND, SECOND, Time, World};

#[derive(Clone, Copy)]
pub enum Store {
    Metadata,
    Blobs,
}

#[derive(Default)]
pub struct Coordinator {
    process: Option<Process>,
    frozen_until: Option<Time>,
    /// For each [`Store`]. Calls are held until then, and arrive afterwards.
    cut_until: [Time; 2],
}

impl Coordinator {
    pub fn process(&self) -> Option<&Process> {
        self.process.as_ref()
    }

    /// If it thinks that it leads that cell.
    pub fn leading(&self, cell: usize) -> Option<(&Process, Leader)> {
        let process = self.process.as_ref().filter(|process| process.intake(cell).is_some())?;
        Some((process, process.cells.nodes().get(cell)?.leader().ok()?))
    }
}

impl Process {
    fn answer<T: Send + 'static>(
        &self,
        answer: impl Future<Output = T> + Send + 'static,
        hear: impl FnOnce(&mut World, T) -> Result<()> + Send + 'static,
    ) {
        let port = self.port.clone();
        self.runtime.spawn(async move {
            let answer = answer.await;
            port.post(|world| hear(world, answer));
        });
    }
}

impl Port {
    /// Does `act` at the store. If no answer comes, it may have been done, or may yet be.
    pub async fn call<T: Send + 'static>(
        &self,
        store: Store,
        act: impl FnOnce(&mut World) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (seat, (answer, answered)) = (self.seat, oneshot::channel());
        self.post(move |world| {
            let leaves = world.coordinators[seat].cut_until[store as usize].max(world.now);
            let arrives = leaves + world.delay();
            if !world.mishap() {
                world.at(arrives, |world| {
                    let value = Some(act(world)?).filter(|_| !world.mishap());
                    world.answer(answer, value);
                    Ok(())
                });
                return Ok(());
            }
            world.answer(answer, None);
            if world.rng.random() {
                let late = arrives + world.rng.random_range(0..4 * SECOND);
                world.at(late, |world| act(world).map(drop));
            }
            Ok(())
        });
        answered.await.ok().flatten()
    }
}

impl World {
    pub(super) fn answer<T: Send + 'static>(&mut self, caller: oneshot::Sender<T>, value: T) {
        self.soon(|_| {
            drop(caller.send(value));
            Ok(())
        });
    }

    pub(super) fn start_coordinators(&mut self) -> Result<()> {
        self.coordinators.resize_with(self.rng.random_range(2..=3), Coordinator::default);
        (0..self.coordinators.len()).try_for_each(|seat| self.start_coordinator(seat))
    }

    fn start_coordinator(&mut self, seat: Seat) -> Result<()> {
        let process = Some(Process::start(self, seat)?);
        self.coordinators[seat] = Coordinator { process, ..Coordinator::default() };
        Ok(())
    }

    /// Lets each run as far as the world's next event, which it may bring forward.
    pub(super) fn run_coordinators(&mut self) {
        for seat in 0..self.coordinators.len() {
            let (now, horizon) = (self.now, self.next_event());
            let Coordinator { process: Some(process), frozen_until, .. } =
                &mut self.coordinators[seat]
            else {
                continue;
            };
            if frozen_until.take_if(|until| *until <= now).is_some() {
                process.jump_to(now);
            }
            if frozen_until.is_none() {
                process.run_until(horizon).into_iter().for_each(|(at, event)| self.at(at, event));
            }
        }
    }

    /// Calls any coordinator that thinks it leads. Nothing is heard if it crashes first.
    pub(super) fn call_any_leader<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        cell: usize,
        call: impl FnOnce(&Process, Leader) -> F,
        hear: impl FnOnce(&mut World, F::Output) -> Result<()> + Send + 'static,
    ) {
        let leading = self.coordinators.iter().filter_map(|it| it.leading(cell));
        if let Some((process, leader)) = leading.choose(&mut self.rng) {
            process.answer(call(process, leader), hear);
        }
    }

    /// The same for any that runs.
    pub(super) fn call_any_coordinator<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        call: impl FnOnce(Cells) -> F,
        hear: impl FnOnce(&mut World, F::Output) -> Result<()> + Send + 'static,
    ) {
        let running = self.coordinators.iter().filter_map(Coordinator::process);
        if let Some(process) = running.choose(&mut self.rng) {
            process.answer(call(process.cells.clone()), hear);
        }
    }

    /// What it had not yet sent to a store is lost, and what it had still arrives.
    pub(super) fn crash_coordinator(&mut self, seat: Seat) {
        if self.coordinators[seat].process.take().is_some() {
            self.let_lease_expire(seat);
            let pause = self.rng.random_range(MILLISECOND..500 * MILLISECOND);
            self.after(pause, move |world| world.start_coordinator(seat));
        }
    }

    pub(super) fn freeze_coordinator(&mut self, seat: Seat, spell: Time) {
        self.coordinators[seat].frozen_until = Some(self.now + spell);
        self.chance_lease(seat);
    }

    /// It still hears workers and tenants, and perhaps the blob store.
    pub(super) fn cut_coordinator(&mut self, seat: Seat, spell: Time) {
        let stores = self.rng.random_range(1..=2);
        self.coordinators[seat].cut_until[..stores].fill(self.now + spell);
        self.chance_lease(seat);
    }

    /// Whether its lease runs out meanwhile is a matter of chance: safety must not depend on it.
    fn chance_lease(&mut self, seat: Seat) {
        if self.rng.random_bool(0.7) {
            self.let_lease_expire(seat);
        }
    }
}
