//! Lending workers between cells. `demand` says what a cell wants, `progress` whether its jobs advance,
//! `shares` what it gets, and `plan` how many go. This file says which, and `travel` sees them off.
//!
//! A worker's first home follows from its address, and from then on only its leader moves it.
//! Every time here is counted from when the term began to lend.

mod demand;
mod plan;
mod progress;
mod shares;
mod travel;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha12Rng;
use shardproof_protocol::Address;
use shardproof_protocol::api::{Overview, WorkerState, WorkerStatus};
use shardproof_scheduler::{Outlook, Spare};

pub use self::demand::{Demand, closed_to_newcomers};
pub use self::plan::{CellLoad, Need, Pass};
pub use self::travel::Errand;
use self::{
    demand::Gauge,
    plan::{Plan, plan},
    progress::{Advance, Reading},
    travel::Travel,
};
use crate::core::Core;

/// A new leader's workers have joined by then, and a starved cell has tried the last that it was fed.
const SETTLING: Duration = Duration::from_secs(2);

/// What lending reads of the core. The rest of its work needs none of the core's time.
pub struct Snapshot {
    workers: Vec<WorkerStatus>,
    spares: Vec<Spare>,
    outlook: Outlook,
    overview: Overview,
}

impl Snapshot {
    /// The core first hears of the `vouched`, as [`Homes::expect`] gave them.
    pub fn of(core: &mut Core, vouched: Vec<(Address, u64)>) -> Self {
        core.adopt_workers(vouched);
        let overview = core.overview();
        core.fleet(|it| Self {
            workers: it.workers(),
            spares: it.scheduler.sparest(),
            outlook: it.scheduler.outlook(),
            overview,
        })
    }
}

/// One term's part in that.
pub struct Homes {
    own: usize,
    rng: ChaCha12Rng,
    looked_at: Duration,
    fed_at: Duration,
    gauge: Gauge,
    travel: Travel,
    /// Proven workers who are the last to go, however they look. They were drawn at random, and
    /// whoever comes later cannot take their places.
    kept: BTreeSet<Address>,
    progress: Advance,
}

impl Homes {
    /// `former` is what the cell's last leader asked for.
    pub fn new(own: u32, seed: [u8; 32], former: Demand) -> Self {
        Self {
            own: own as usize,
            rng: ChaCha12Rng::from_seed(seed),
            looked_at: Duration::ZERO,
            fed_at: Duration::ZERO,
            gauge: Gauge::after(former),
            travel: Travel::default(),
            kept: BTreeSet::new(),
            progress: Advance::default(),
        }
    }

    /// Notes whom the other cells are sending here. Returns the proven ones, with their ages.
    pub fn expect(&mut self, now: Duration, loads: &mut [Option<CellLoad>]) -> Vec<(Address, u64)> {
        loads[self.own] = None;
        self.travel.at(now);
        self.travel.expect(self.own as u32, loads)
    }

    /// Counts this cell's workers, and sends some away if the `loads` of all cells call for that.
    /// Returns this cell's load, and what the core must do.
    pub fn round(
        &mut self,
        now: Duration,
        Snapshot { mut workers, mut spares, outlook, overview: all }: Snapshot,
        lacks_cpu: bool,
        mut loads: Vec<Option<CellLoad>>,
    ) -> (CellLoad, Vec<Errand>) {
        self.travel.at(now);
        workers.retain(|it| it.connected);
        self.travel.follow(&workers, &spares, &loads);
        workers.retain(|it| !self.travel.is_sent(it.address));
        let here = BTreeSet::from_iter(workers.iter().map(|it| it.address));
        workers.retain(|it| it.state == WorkerState::Ready);
        let ready = BTreeSet::from_iter(workers.iter().map(|it| it.address));
        spares.retain(|it| ready.contains(&it.address));

        let since_last = now - std::mem::replace(&mut self.looked_at, now);
        let demand = self.gauge.read(&outlook, since_last);
        let (need, had_a_turn) = self.progress.read(
            now,
            Reading {
                // The overview also counts batches that only wait for a span, and need no worker.
                has_jobs: demand.tenants > 0,
                asked: all.requests - all.hedges,
                ended: all.proofs + all.failures,
                owe_nothing: workers.iter().all(|it| it.outstanding == 0),
                here,
                ready,
            },
        );
        // A leader that is short of CPU cannot use more workers, and misjudges its own. So it neither
        // lends nor borrows, but for a cell whose jobs get nowhere.
        let stands_aside = need == Need::Busy && lacks_cpu;

        if now >= SETTLING {
            loads[self.own] = Some(self.cell_load(&spares, need, demand));
            let mut plan = plan(self.own, &loads, had_a_turn);
            plan.lent.iter_mut().filter(|_| stands_aside).for_each(Vec::clear);
            self.keep(&spares, plan.share);
            self.carry_out(plan, &mut spares);
        }
        let mut cell_load = self.cell_load(&spares, need, demand);
        // The others must still hear of those who are on their way.
        cell_load.is_settled &= !stands_aside || !cell_load.passes.is_empty();
        (cell_load, self.travel.take_errands())
    }

    fn cell_load(&self, spares: &[Spare], need: Need, demand: Demand) -> CellLoad {
        let movable = |is_proven| {
            let all = spares.iter().filter(|it| it.age.is_some() == is_proven);
            all.filter(|it| !self.travel.has_refused(it.address)).count() as u32
        };
        let mut threads =
            Vec::from_iter(spares.iter().filter_map(|it| it.age.and(Some(it.threads))));
        threads.sort_unstable();
        CellLoad {
            is_settled: self.looked_at >= SETTLING,
            workers: spares.len() as u32,
            movable: [false, true].map(movable),
            threads: threads.get(threads.len() / 2).copied(),
            need,
            demand,
            passes: self.travel.passes(),
        }
    }

    /// Keeps half of the cell's share.
    fn keep(&mut self, spares: &[Spare], share: f64) {
        let count = 1.max((share / 2.0) as usize);
        let proven = spares.iter().filter(|it| it.age.is_some()).map(|it| it.address);
        let (kept, others): (Vec<_>, Vec<_>) = proven.partition(|it| self.kept.contains(it));
        let more = others.into_iter().sample(&mut self.rng, count.saturating_sub(kept.len()));
        self.kept = kept.into_iter().sample(&mut self.rng, count).into_iter().chain(more).collect();
    }

    /// `spares` has the best spared first, and loses those that are sent.
    fn carry_out(&mut self, Plan { lent, fed, .. }: Plan, spares: &mut Vec<Spare>) {
        for (is_proven, cells) in [false, true].into_iter().zip(lent) {
            for to in BTreeSet::from_iter(&cells) {
                let may_go =
                    |it: &&Spare| it.age.is_some() == is_proven && self.travel.may_lend(it.address);
                let mut going = Vec::from_iter(spares.iter().filter(may_go).copied());
                // One that came from there probably has that cell's keys.
                going.sort_by_key(|&Spare { address, .. }| {
                    let is_suspect = self.travel.has_ever_refused(address);
                    (
                        !is_suspect,
                        self.kept.contains(&address),
                        !self.travel.came_from(address, *to),
                    )
                });
                going.truncate(cells.iter().filter(|it| *it == to).count());
                going.into_iter().for_each(|it| self.travel.send(it, *to, false));
            }
        }
        if !fed.is_empty() && self.looked_at - self.fed_at >= SETTLING {
            self.fed_at = self.looked_at;
            let staying = spares.iter().filter(|it| !self.travel.is_sent(it.address));
            let mut going = Vec::from_iter(staying.copied());
            going.shuffle(&mut self.rng);
            going.sort_by_key(|&Spare { address, age, .. }| {
                (self.travel.has_refused(address), self.kept.contains(&address), age.is_none())
            });
            going.into_iter().zip(fed).for_each(|(it, to)| self.travel.send(it, to, true));
        }
        spares.retain(|it| !self.travel.is_sent(it.address));
    }
}

#[cfg(test)]
mod tests {
    use shardproof_accountable::Run;
    use shardproof_circuit::generate::Kind;
    use shardproof_digest::Digest;
    use shardproof_protocol::Hello;
    use shardproof_protocol::api::{SpanMode, SpanSettings};
    use shardproof_prover::fixture::Fixture;

    use super::*;
    use crate::core::Action;
    use crate::keys::SliceRef;
    use crate::ledger::{FinishedUpload, Ledger, Prior};
    use crate::proving::{Done, Places, Work};
    use crate::records::{Statement, Stored};

    fn core_with_a_batch_that_waits() -> Core {
        let mut core = Core::recover(0, <_>::default(), [0; 32], <_>::default(), [].into());
        let Fixture { key, public, .. } = Fixture::generated(Kind::Random, 64, 0, 6);
        let slices = vec![SliceRef { bytes: 1, ..SliceRef::default() }];
        let witness = Ok((slices, Stored::Inline(Default::default())));
        let submit = move |ledger: &mut Ledger| {
            let (digest, prior) = (Digest::default(), Prior::default());
            ledger.add_circuit("north", digest, digest, key)?;
            ledger.set_spans("north", SpanSettings { mode: SpanMode::Only, from: None });
            let statement = Statement::new(digest, 1, &public);
            let upload = ledger.open("north", 0, statement, public.clone(), None, &prior)?;
            ledger.submit(
                "north",
                upload.unwrap(),
                FinishedUpload { public, digest, witness },
                &prior,
            )
        };
        core.ledger(submit).unwrap();
        core
    }

    /// Its run is loaded, and so is known to the scheduler.
    fn prove_alone(core: &mut Core) {
        core.ledger(|it| it.prove_alone("north", 0)).unwrap();
        let Fixture { public, .. } = Fixture::generated(Kind::Random, 64, 0, 6);
        while let actions = core.actions()
            && !actions.is_empty()
        {
            for action in actions {
                match action {
                    Action::Commit { number, .. } => core.committed(number),
                    Action::Run(task) => {
                        let Work::Load(load) = &task.work else { continue };
                        let (plan, slices) =
                            (load.journal.record.plan(), vec![Some(SliceRef::default())]);
                        let places = Places::new(load.spec.clone(), &plan, slices);
                        let run =
                            Run::new(places.assignment(public.clone(), plan), <_>::default(), 1);
                        core.proving(|it| {
                            it.finished(task, Ok(Done::Loaded((run, places).into())))
                        });
                    }
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn a_batch_that_waits_for_its_span_needs_no_worker() {
        let (mut core, mut homes) =
            (core_with_a_batch_that_waits(), Homes::new(0, [0; 32], Demand::default()));
        let mut need = |core: &mut Core| {
            homes.round(Duration::ZERO, Snapshot::of(core, vec![]), false, vec![None]).0.need
        };
        assert_eq!(need(&mut core), Need::Idle);
        prove_alone(&mut core);
        assert_eq!(need(&mut core), Need::Starved);
    }

    #[test]
    fn a_leader_that_lacks_cpu_neither_lends_nor_borrows() {
        let (mut core, mut homes) =
            (core_with_a_batch_that_waits(), Homes::new(0, [0; 32], Demand::default()));
        prove_alone(&mut core);
        let poor =
            CellLoad { workers: 1, movable: [1, 0], need: Need::Busy, ..CellLoad::default() };
        let mut round = |core: &mut Core, lacks_cpu, demand| {
            let loads = vec![None, Some(CellLoad { demand, ..poor.clone() })];
            let (load, errands) =
                homes.round(2 * SETTLING, Snapshot::of(core, vec![]), lacks_cpu, loads);
            errands.into_iter().for_each(|it| it.take(core));
            load
        };
        let deserted = round(&mut core, true, Demand::default());
        assert!(deserted.is_settled && deserted.need == Need::Starved, "it must still be fed");

        for number in 0..16 {
            core.join(Address([number; 20]), Hello { threads: 1, ..<_>::default() }).unwrap();
        }
        let starved = round(&mut core, true, deserted.demand);
        assert!(!starved.is_settled && starved.passes.is_empty(), "{starved:?}");
        let sound = round(&mut core, false, deserted.demand);
        assert!(sound.is_settled && !sound.passes.is_empty(), "{sound:?}");
    }
}
