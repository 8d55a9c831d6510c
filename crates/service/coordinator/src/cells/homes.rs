//! Which of a cell's workers go, when the [`plan`] sends some away.
//!
//! A worker's first home follows from its address, and from then on only its leader moves it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha12Rng;
use shardproof_protocol::Address;
use shardproof_protocol::api::{ApiError, WorkerState};
use shardproof_scheduler::Spare;
use tokio::time::Instant;

use super::demand::{Demand, Gauge};
use super::plan::{CellLoad, Need, Plan, plan};
use super::progress::{Advance, Reading};
use super::travel::Travel;
use crate::{Leader, making_way::Vitals};

/// A new leader's workers have joined by then, and a starved cell has tried the last that it was fed.
const SETTLING: Duration = Duration::from_secs(2);

/// One term's part in that.
pub(super) struct Homes {
    own: usize,
    rng: ChaCha12Rng,
    began: Instant,
    looked_at: Instant,
    fed_at: Instant,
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
        let now = Instant::now();
        Self {
            own: own as usize,
            rng: ChaCha12Rng::from_seed(seed),
            began: now,
            looked_at: now,
            fed_at: now,
            gauge: Gauge::after(former),
            travel: Travel::default(),
            kept: BTreeSet::new(),
            progress: Advance::new(),
        }
    }

    /// Counts this cell's workers, and sends some away if the `musters` of all cells call for that.
    pub async fn round(
        &mut self,
        leader: &Leader,
        vitals: &Vitals,
        mut musters: Vec<Option<CellLoad>>,
    ) -> Result<CellLoad, ApiError> {
        musters[self.own] = None;
        let vouched = self.travel.expect(self.own as u32, &musters);
        let look = leader.peek(|driver| {
            driver.core.adopt_workers(vouched);
            let all = driver.core.overview();
            driver
                .core
                .fleet(|it| (it.workers(), it.scheduler.sparest(), it.scheduler.outlook(), all))
        });
        let (mut workers, mut spares, outlook, all) = look.await?;
        workers.retain(|it| it.connected);
        self.travel.follow(&workers, &spares, &musters);
        workers.retain(|it| !self.travel.is_sent(it.address));
        let here = BTreeSet::from_iter(workers.iter().map(|it| it.address));
        workers.retain(|it| it.state == WorkerState::Ready);
        let ready = BTreeSet::from_iter(workers.iter().map(|it| it.address));
        spares.retain(|it| ready.contains(&it.address));

        let since_last = std::mem::replace(&mut self.looked_at, Instant::now()).elapsed();
        let demand = self.gauge.read(&outlook, since_last);
        let (need, had_a_turn) = self.progress.read(Reading {
            // The overview also counts batches that only wait for a span, and need no worker.
            has_jobs: demand.tenants > 0,
            asked: all.requests - all.hedges,
            ended: all.proofs + all.failures,
            owe_nothing: workers.iter().all(|it| it.outstanding == 0),
            here,
            ready,
        });
        // A leader that is short of CPU cannot use more workers, and misjudges its own. So it neither
        // lends nor borrows, but for a cell whose jobs get nowhere.
        let stands_aside = need == Need::Busy && vitals.lacks_cpu.load(Relaxed);

        if self.began.elapsed() >= SETTLING {
            musters[self.own] = Some(self.cell_load(&spares, need, demand));
            let mut plan = plan(self.own, &musters, had_a_turn);
            plan.lent.iter_mut().filter(|_| stands_aside).for_each(Vec::clear);
            self.keep(&spares, plan.share);
            self.carry_out(plan, &mut spares);
        }
        let errands = self.travel.take_errands();
        if !errands.is_empty() {
            leader
                .peek(|driver| errands.into_iter().for_each(|it| it.take(&mut driver.core)))
                .await?;
        }
        let mut cell_load = self.cell_load(&spares, need, demand);
        // The others must still hear of those who are on their way.
        cell_load.is_settled &= !stands_aside || !cell_load.passes.is_empty();
        Ok(cell_load)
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
            is_settled: self.began.elapsed() >= SETTLING,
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
        if !fed.is_empty() && self.fed_at.elapsed() >= SETTLING {
            self.fed_at = Instant::now();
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
    use shardproof_circuit::generate::Kind;
    use shardproof_digest::Digest;
    use shardproof_protocol::api::{SpanMode, SpanSettings};
    use shardproof_prover::fixture::Fixture;

    use super::*;
    use crate::keys::SliceRef;
    use crate::ledger::{FinishedUpload, Ledger, Prior};
    use crate::records::{Manifest, Statement, Stored};
    use crate::storing::StoredValue;

    async fn leader_with_a_batch_that_waits() -> Leader {
        let leader = crate::leader::tests::leader().await;
        let Fixture { key, public, .. } = Fixture::generated(Kind::Random, 64, 0, 6);
        let slices = vec![SliceRef { bytes: 1, ..SliceRef::default() }];
        let manifest = Manifest {
            public: shardproof_verifier::format_public(&public),
            log_chunk: 6,
            slices: slices.clone(),
        };
        let witness =
            Ok((slices, Stored::save(&leader.resources.blobs, "any", &manifest).await.unwrap()));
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
        leader.call(|core| core.ledger(submit)).await.provisional().unwrap().unwrap();
        leader
    }

    #[tokio::test]
    async fn a_batch_that_waits_for_its_span_needs_no_worker() {
        let leader = leader_with_a_batch_that_waits().await;
        let (mut homes, vitals) = (Homes::new(0, [0; 32], Demand::default()), Vitals::default());
        let mut need = async || homes.round(&leader, &vitals, vec![None]).await.unwrap().need;
        assert!(need().await == Need::Idle);

        leader
            .call(|core| core.ledger(|it| it.prove_alone("north", 0)))
            .await
            .provisional()
            .unwrap()
            .unwrap();
        let starves = async {
            while need().await != Need::Starved {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), starves).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_lacks_cpu_neither_lends_nor_borrows() {
        let leader = leader_with_a_batch_that_waits().await;
        leader
            .call(|core| core.ledger(|it| it.prove_alone("north", 0)))
            .await
            .provisional()
            .unwrap()
            .unwrap();
        let (mut homes, vitals) = (Homes::new(0, [0; 32], Demand::default()), Vitals::default());
        tokio::time::sleep(2 * SETTLING).await;
        let poor =
            CellLoad { workers: 1, movable: [1, 0], need: Need::Busy, ..CellLoad::default() };
        let mut round = async |lacks_cpu, demand| {
            vitals.lacks_cpu.store(lacks_cpu, Relaxed);
            let musters = vec![None, Some(CellLoad { demand, ..poor.clone() })];
            homes.round(&leader, &vitals, musters).await.unwrap()
        };
        let deserted = round(true, Demand::default()).await;
        assert!(deserted.is_settled && deserted.need == Need::Starved, "it must still be fed");

        let mut sessions = Vec::new();
        for number in 0..16 {
            let (orders, unsent) = tokio::sync::mpsc::channel(1024);
            let hello = shardproof_protocol::Hello { threads: 1, ..<_>::default() };
            sessions
                .push((leader.join(Address([number; 20]), hello, orders).await.unwrap(), unsent));
        }
        let starved = round(true, deserted.demand).await;
        assert!(!starved.is_settled && starved.passes.is_empty(), "{starved:?}");
        let sound = round(false, deserted.demand).await;
        assert!(sound.is_settled && !sound.passes.is_empty(), "{sound:?}");
    }
}
