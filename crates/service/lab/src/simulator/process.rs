//! One life of a coordinator: the real node and intake, on a runtime and a clock of their own.
//!
//! The runtime runs only when the world lets it. So a crash is dropping it, and a freeze is leaving
//! it alone. Its tasks reach the world through a [`Port`], and never share its state.

use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_api::intake::{Intake, IntakeConfig};
use shardproof_coordinator::cells::{Cells, Site};
use shardproof_coordinator::host::{Host, Work};
use shardproof_coordinator::{Node, Resources};
use shardproof_protocol::Identity;
use shardproof_store::{Blobs, Error, MAX_WRITES, Metadata};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::{Instant, advance, sleep_until};

use super::watch::Watch;
use super::{Event, SECOND, Time, World, blobs, disaster, metadata};

/// At each reading, a wall clock is off by up to this much.
const SKEW: Time = 86_400 * SECOND;

/// Which of the coordinators. It keeps its seat when it is restarted.
pub type Seat = usize;

#[derive(Clone, Debug)]
pub struct Port {
    pub seat: Seat,
    /// Whose stores it reaches.
    pub cell: usize,
    outbox: mpsc::UnboundedSender<(Instant, Event)>,
}

impl Port {
    pub fn to(&self, cell: usize) -> Self {
        Self { cell, ..self.clone() }
    }

    /// Nothing is heard of a process once it has crashed.
    pub fn post(&self, event: impl FnOnce(&mut World) -> Result<()> + Send + 'static) {
        drop(self.outbox.send((Instant::now(), Box::new(event))));
    }
}

struct Stores {
    port: Port,
    wanted: u32,
    cells: usize,
}

#[async_trait]
impl Site for Stores {
    fn wanted(&self) -> u32 {
        self.wanted
    }

    async fn stores(&self, cell: u32) -> Result<(Arc<dyn Metadata>, Blobs), Error> {
        let port = self.port.to(cell as usize);
        // A restored cell 0 looks one beyond the last.
        let blobs =
            if port.cell < self.cells { blobs::connect(port.clone()) } else { Blobs::in_memory() };
        Ok((metadata::connect(port), blobs))
    }
}

struct Machine {
    port: Port,
    rng: Mutex<ChaCha8Rng>,
}

impl Host for Machine {
    fn wall_clock(&self) -> Duration {
        Duration::from_micros(self.rng.lock().expect("no holder panics").random_range(0..SKEW))
    }

    fn seed(&self) -> [u8; 32] {
        self.rng.lock().expect("no holder panics").random()
    }

    fn is_real(&self) -> bool {
        false
    }

    /// A real leader parts its commits only under a load that no seed has.
    fn group_writes(&self) -> usize {
        MAX_WRITES >> self.rng.lock().expect("no holder panics").random_range(0..8)
    }

    fn spawn_blocking(&self, cost: Duration, work: Work) {
        self.port.post(move |world| {
            let done = match world.model {
                Some(model) if cost.is_zero() => world.now + model.leading(0),
                Some(model) => {
                    world.leader_free =
                        world.leader_free.max(world.now) + model.leading(cost.as_micros() as Time);
                    world.leader_free
                }
                None => world.now + world.delay(),
            };
            world.at(done, |_| {
                work();
                Ok(())
            });
            Ok(())
        });
    }
}

/// In the order of the cells.
type Intakes = Arc<Mutex<Vec<Arc<Intake>>>>;

/// Does in each cell what the API does.
async fn serve_cells(cells: Cells, intakes: Intakes) {
    for cell in 1.. {
        let node = cells.opened(cell).await;
        let mut intakes = intakes.lock().expect("no holder panics");
        let intake = Arc::new(intakes[0].beside(node));
        intakes.push(intake.clone());
        tokio::spawn(async move { intake.collect().await });
    }
}

pub struct Process {
    /// Before the runtime, so that what its tasks post as they are dropped goes nowhere.
    outbox: mpsc::UnboundedReceiver<(Instant, Event)>,
    main: LocalBoxFuture<'static, ()>,
    pub runtime: Runtime,
    pub port: Port,
    pub cells: Cells,
    intakes: Intakes,
    /// When it started, on its own clock and on the world's.
    origin: (Instant, Time),
    /// How far it has run.
    now: Time,
}

impl Process {
    pub fn start(world: &mut World, seat: Seat) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build()?;
        let (sender, outbox) = mpsc::unbounded_channel();
        let port = Port { seat, cell: 0, outbox: sender };
        let blobs = blobs::connect(port.clone());
        let mut resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([7; 32]));
        let rng = ChaCha8Rng::from_rng(&mut world.rng).into();
        resources.host = Arc::new(Machine { port: port.clone(), rng });
        let lost = world.cells.iter().position(|cell| cell.is_restoring);
        let restore = lost.map(|cell| disaster::restore(port.to(cell), resources.host.clone()));
        let node = Node::new(metadata::connect(port.clone()), resources);
        let config = IntakeConfig {
            srs: vec![world.setup.clone()],
            allow_insecure_setup: true,
            max_circuit_mib: 1,
            max_public_inputs: 64,
            slicing_threads: std::num::NonZero::<u16>::MIN,
            calculator_memory_mib: 0,
            machine_bytes: 64 << 30,
            spool_expiry: 2,
        };
        let intake = Arc::new(Intake::open(node.clone(), config, world.disk.path().join("spool"))?);

        let stores =
            Stores { port: port.clone(), wanted: world.between.at_start, cells: world.cells.len() };
        let cells = Cells::new("", node.clone(), stores);
        let intakes = Arc::new(Mutex::new(vec![intake.clone()]));
        let (all, opened, mut policy) = (cells.clone(), intakes.clone(), world.policy.clone());
        let watch = Watch::new(world);
        policy.rules.instruments = Some(Arc::new(watch));
        let main: LocalBoxFuture<_> = match restore {
            Some(restore) => Box::pin(restore),
            // One cell posts no notices, and looking for them would only lengthen every seed.
            None if world.cells.len() == 1 => {
                Box::pin(async move { node.run("", policy, pending()).await })
            }
            None => Box::pin(async move {
                tokio::spawn(serve_cells(all.clone(), opened));
                all.run(policy, Box::pin(pending())).await.expect("no restore gives a cell up")
            }),
        };
        runtime.spawn(async move { intake.collect().await });
        let origin = (runtime.block_on(async { Instant::now() }), world.now);
        Ok(Self { outbox, main, runtime, port, cells, intakes, origin, now: world.now })
    }

    pub fn intake(&self, cell: usize) -> Option<Arc<Intake>> {
        self.intakes.lock().expect("no holder panics").get(cell).cloned()
    }

    /// Runs until `horizon`, or until it has posted something. It may so get ahead of the world,
    /// and what it is sent meanwhile is merely a little later than drawn.
    pub fn run_until(&mut self, horizon: Time) -> Vec<(Time, Event)> {
        let mut posted = Vec::new();
        let (own, world) = self.origin;
        let in_world = |instant: Instant| world + (instant - own).as_micros() as Time;
        if self.now < horizon {
            self.now = self.runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = &mut self.main => unreachable!("nobody shuts it down"),
                    _ = self.outbox.recv_many(&mut posted, usize::MAX) => {}
                    () = sleep_until(own + Duration::from_micros(horizon - world)) => {}
                }
                in_world(Instant::now())
            });
        }
        posted.into_iter().map(|(at, event)| (in_world(at), event)).collect()
    }

    /// After a freeze it finds its clock moved on, its timers due and its sockets full.
    pub fn jump_to(&mut self, now: Time) {
        self.runtime.block_on(advance(Duration::from_micros(now.saturating_sub(self.now))));
        self.now = self.now.max(now);
    }
}
