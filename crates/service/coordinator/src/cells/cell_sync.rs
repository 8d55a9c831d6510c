//! What each cell's leader does about the other cells: it takes in their registers, and posts its own.
//! With one cell it posts only once it has a ban or a revocation, for its standbys.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, atomic::Ordering::Relaxed};
use std::time::Duration;

use shardproof_protocol::Id;
use shardproof_protocol::api::ApiError;
use shardproof_state::lending::{CellLoad, Homes, Snapshot};
use shardproof_store::DurableLog;
use tokio::time::{Instant, sleep};

use super::gossip::{Posting, Register, SILENCE, Status};
use super::{Cells, GLANCE, PATIENCE, unavailable, until};
use crate::{Leader, Node, core::Core};

const LOOKING_PERIOD: Duration = Duration::from_millis(100);
const STATUS_PERIOD: Duration = Duration::from_millis(500);
/// A register that has not changed is posted again so often, in case the store has damaged it.
const REPOSTING_PERIOD: Duration = Duration::from_secs(30);

/// One term's dealings with the other cells.
struct CellSync<'a> {
    cells: &'a Cells,
    node: &'a Node,
    leader: &'a Leader,
    term: &'a DurableLog,
    began: Instant,
    /// See [`Register::history`]. `None` until cell 0's register has been taken in.
    history: Mutex<Option<Id>>,
    /// The last that this term has posted. It is held across a posting, to keep them in order.
    status: tokio::sync::Mutex<Option<Status>>,
}

impl Cells {
    /// Does that in each of the node's terms.
    pub(super) async fn liaise(&self, node: &Node) -> ! {
        loop {
            let leader = &node.elected().await;
            let term = &*leader.log;
            let (began, (history, status)) = (Instant::now(), <_>::default());
            let cell_sync = CellSync { cells: self, node, leader, term, began, history, status };
            let work = async {
                while let Err(error) = cell_sync.run().await {
                    tracing::warn!("this cell is out of touch with the others: {error}");
                    sleep(2 * STATUS_PERIOD).await;
                }
            };
            tokio::select! { biased; () = leader.ended() => {}, () = work => {} }
            self.seats()[node.cell() as usize].informed = None;
            sleep(GLANCE).await;
        }
    }
}

impl CellSync<'_> {
    async fn run(&self) -> Result<(), ApiError> {
        let (cells, leader, is_first) = (self.cells, self.leader, self.node.cell() == 0);
        cells.recall_revocations(leader).await?;
        if is_first {
            if leader.is_restored() {
                cells.survey(leader, self.term).await?;
            }
            *self.history() = Some(leader.history);
        }
        let found = async {
            if is_first {
                cells.found_wanted(leader).await;
            }
            Ok(())
        };
        futures::try_join!(self.take_in(), self.post_registers(), self.move_workers(), found)
            .map(drop)
    }

    async fn take_in(&self) -> Result<Infallible, ApiError> {
        let (own, mut taken) = (self.node.cell(), Vec::new());
        let listed = self.leader.directory().await?.count();
        loop {
            let seats =
                Vec::from_iter(self.cells.seats().iter().map(|it| (it.opened, it.posting.clone())));
            let listed =
                self.cells.register(0).map_or(listed, |it| it.directory.count().max(listed));
            taken.resize(seats.len(), None);
            // A cell whose notices cannot be read delays the others once, as this process starts.
            let mut is_informed = seats.len() >= listed as usize || self.began.elapsed() > PATIENCE;
            for (cell, (opened, posting)) in (0..).zip(seats).filter(|(cell, _)| *cell != own) {
                let Some(Posting { register, read, .. }) = posting else {
                    is_informed &= opened.elapsed() > PATIENCE;
                    continue;
                };
                // An earlier read of cell 0 may be of a history that a former leader has disowned.
                let is_current = cell != 0 || read >= self.began;
                let before = taken[cell as usize].replace((register.clone(), is_current));
                if before.is_some_and(|it| Arc::ptr_eq(&it.0, &register) && it.1 == is_current) {
                    continue;
                }
                self.leader.take_bans(register.convicts.clone(), register.revoked.clone()).await?;
                if !is_current {
                    continue;
                }
                let theirs = register.clone();
                let adopt = move |core: &mut Core| {
                    core.ledger(|it| it.adopt_homes(cell, &theirs.directory))
                };
                self.leader.call(adopt).await.provisional()?;
                if cell == 0 {
                    *self.history() = Some(register.history);
                }
            }
            if is_informed {
                self.cells.seats()[own as usize]
                    .informed
                    .get_or_insert_with(|| self.leader.clone());
            }
            sleep(LOOKING_PERIOD).await;
        }
    }

    async fn post_registers(&self) -> Result<Infallible, ApiError> {
        let former = Status::read(&*self.node.metadata).await.map_err(unavailable)?;
        let demand = former.as_ref().map(|status| status.cell_load.demand).unwrap_or_default();
        let (mut pointer, mut posted) = (former.map(|status| status.register), None);
        if self.node.cell() == 0 && pointer.is_none() {
            let has_readers = || {
                self.leader.has_listed_a_cell()
                    || self.node.metadata.has_standbys() && self.leader.has_revocations()
            };
            tokio::select! {
                biased;
                () = until(LOOKING_PERIOD, || has_readers().then_some(())) => {}
                banned = self.first_ban(), if self.node.metadata.has_standbys() => banned?,
            }
        }
        // Until cell 0 has been read, the former leader's word stands. Bans must not wait for that.
        let former = match pointer {
            Some(at) => Register::read(&*self.node.metadata, at).await.map_err(unavailable)?,
            None => None,
        };
        let former = former.map(|register| register.history).unwrap_or_default();
        let service = (self.node.cell() == 0).then(|| self.term.service());
        loop {
            let history = self.history().unwrap_or(former);
            let draft = self.leader.peek(move |driver| {
                let (directory, revoked) =
                    driver.core.ledger(|it| (it.directory().clone(), it.revoked().clone()));
                let convicts = driver.core.convicts();
                Register { directory, revoked, convicts, history, service }
            });
            let draft = draft.await?;
            let is_posted =
                |(it, at): &(Register, Instant)| *it == draft && at.elapsed() < REPOSTING_PERIOD;
            if !posted.as_ref().is_some_and(is_posted) {
                self.leader.confirm_term().await?;
                // While the bucket takes no mark, the former register stands.
                if self.term.await_mark().await.is_ok() {
                    let mut status = self.status.lock().await;
                    let register = draft.post(self.term, pointer).await.map_err(unavailable)?;
                    let cell_load = CellLoad { demand, ..CellLoad::default() };
                    let first = Status { register, beat: (self.leader.epoch, 0), cell_load };
                    let status = status.get_or_insert(first);
                    status.register = register;
                    status.post(self.term).await.map_err(unavailable)?;
                    (pointer, posted) = (Some(register), Some((draft, Instant::now())));
                }
            }
            sleep(LOOKING_PERIOD).await;
        }
    }

    async fn first_ban(&self) -> Result<(), ApiError> {
        while self.leader.peek(|driver| driver.core.convicts().is_empty()).await? {
            sleep(STATUS_PERIOD).await;
        }
        Ok(())
    }

    async fn move_workers(&self) -> Result<Infallible, ApiError> {
        until(LOOKING_PERIOD, || (self.cells.count() > 1).then_some(())).await;
        self.cells.informed(self.leader).await;
        let own = self.node.cell();
        let demand = |it: &Posting| it.status.cell_load.demand;
        let former = self.cells.seats()[own as usize].posting.as_ref().map(demand);
        let mut homes =
            Homes::new(own, self.leader.resources.host.seed(), former.unwrap_or_default());
        let began = Instant::now();
        loop {
            sleep(STATUS_PERIOD).await;
            let cell_load = |seat: &super::Seat| -> Option<CellLoad> {
                let posting = seat.posting.as_ref().filter(|it| it.changed.elapsed() < SILENCE)?;
                Some(posting.status.cell_load.clone()).filter(|it| it.is_settled)
            };
            let mut others = Vec::from_iter(self.cells.seats().iter().map(cell_load));
            let vouched = homes.expect(began.elapsed(), &mut others);
            let seen = self.leader.peek(|driver| Snapshot::of(&mut driver.core, vouched)).await?;
            let lacks_cpu = self.node.vitals.lacks_cpu.load(Relaxed);
            let (cell_load, errands) = homes.round(began.elapsed(), seen, lacks_cpu, others);
            if !errands.is_empty() {
                let take = |core: &mut Core| errands.into_iter().for_each(|it| it.take(core));
                self.leader.peek(|driver| take(&mut driver.core)).await?;
            }
            if let Some(status) = &mut *self.status.lock().await {
                (status.beat.1, status.cell_load) = (status.beat.1 + 1, cell_load);
                status.post(self.term).await.map_err(unavailable)?;
            }
        }
    }

    fn history(&self) -> std::sync::MutexGuard<'_, Option<Id>> {
        self.history.lock().expect("no holder panics")
    }
}
