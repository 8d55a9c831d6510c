//! The notices that each cell's leader posts, and every coordinator reads.
//!
//! A small [`Status`] is posted twice a second. It points to a [`Register`], which is posted only when
//! it changes. That has two slots, so a leader that dies while posting leaves the former one whole.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_state::lending::CellLoad;
use shardproof_store::{Error, Metadata, STORE_COMMIT_BYTES, Service, Term};
use tokio::time::{Instant, sleep, timeout};

use super::{Cells, until};
use crate::records::{Convict, Directory, decode, encode};
use crate::{Leader, Node, ledger::Revoked};

const STATUS: &str = "status";
const READING_PERIOD: Duration = Duration::from_millis(200);
/// A service of one cell posts nothing but revocations. Until then its standbys look so often.
const LONE_READING_PERIOD: Duration = Duration::from_secs(3);
/// A cell whose status has stood still for so long is taken to have no leader.
pub(super) const SILENCE: Duration = Duration::from_millis(1500);
/// A cell whose notices could not be read for so long may have bans that this coordinator lacks.
const OUT_OF_REACH: Duration = Duration::from_secs(3);

/// What other cells must know of this one. A mark holds all of it before it is posted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Register {
    pub directory: Directory,
    /// With those of other cells, which a third may not be able to read.
    pub convicts: Vec<Convict>,
    pub revoked: Revoked,
    /// Cell 0's history. This cell takes no more tenants from an earlier one.
    pub history: Id,
    /// Only cell 0 posts it, from format 10 on.
    pub service: Option<Service>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Pointer {
    slot: bool,
    pages: u32,
    digest: Digest,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Status {
    pub register: Pointer,
    /// The epoch and a count. While it changes, the cell has a leader.
    pub beat: (u64, u64),
    #[serde(rename = "muster")]
    pub cell_load: CellLoad,
}

/// One cell's notices, as last read.
#[derive(Clone)]
pub(super) struct Posting {
    pub status: Status,
    pub register: Arc<Register>,
    /// When the latest read began that found them.
    pub read: Instant,
    /// When the status was last seen to change.
    pub changed: Instant,
}

fn page_name(slot: bool, page: u32) -> String {
    format!("register/{}/{page}", u8::from(slot))
}

impl Status {
    /// `None` if there is none, or it is damaged. Its leader soon posts another.
    pub async fn read(metadata: &dyn Metadata) -> Result<Option<Self>, Error> {
        Ok(decode(&metadata.notice(STATUS).await?).ok())
    }

    pub async fn post(&self, term: &dyn Term) -> Result<(), Error> {
        term.post(STATUS, encode(self)).await
    }
}

impl Register {
    /// `None` if it has been replaced meanwhile, or is damaged.
    pub async fn read(metadata: &dyn Metadata, at: Pointer) -> Result<Option<Self>, Error> {
        let mut bytes = Vec::new();
        for page in 0..at.pages {
            match metadata.notice(&page_name(at.slot, page)).await? {
                page if page.is_empty() => return Ok(None),
                page => bytes.extend(page),
            }
        }
        let is_whole = Digest::of(&bytes) == at.digest;
        // That of an earlier version then ends with no service.
        bytes.push(0);
        Ok(decode(&bytes).ok().filter(|_| is_whole))
    }

    /// Posts it beside the one that the status points to.
    pub async fn post(&self, term: &dyn Term, beside: Option<Pointer>) -> Result<Pointer, Error> {
        let (bytes, slot, mut pages) = (encode(self), beside.is_some_and(|it| !it.slot), 0);
        for page in bytes.chunks(STORE_COMMIT_BYTES) {
            term.post(&page_name(slot, pages), page.into()).await?;
            pages += 1;
        }
        Ok(Pointer { slot, pages, digest: Digest::of(&bytes) })
    }
}

impl Cells {
    /// Follows one cell's notices. While they cannot be read, the last ones stand.
    pub(super) async fn keep_reading(&self, node: &Node) -> ! {
        let mut known = None;
        loop {
            let posting = read(&*node.metadata, known.as_ref()).await;
            match posting.inspect(|_| self.seats()[node.cell() as usize].reached = Instant::now()) {
                Ok(Some(posting)) => {
                    let (register, before) = (posting.register.clone(), known.replace(posting));
                    if node.cell() == 0 {
                        node.resources.service.send_replace(register.service);
                    }
                    self.seats()[node.cell() as usize].posting.clone_from(&known);
                    if before.is_none_or(|it| !Arc::ptr_eq(&it.register, &register)) {
                        self.keep_revocations(&register.revoked).await;
                    }
                }
                Ok(None) if node.cell() == 0 && known.is_none() => {
                    let has_listed = || node.leader().ok().filter(Leader::has_listed_a_cell);
                    drop(timeout(LONE_READING_PERIOD, until(READING_PERIOD, has_listed)).await);
                }
                Ok(None) | Err(_) => {}
            }
            sleep(READING_PERIOD).await;
        }
    }

    /// Tells each node which other cells' notices cannot be read. A leader then makes way for a
    /// standby that can read them.
    pub(super) async fn watch_reach(&self) -> ! {
        until(READING_PERIOD, || (self.count() > 1).then_some(())).await;
        let mut logged = Vec::new();
        loop {
            sleep(READING_PERIOD).await;
            let seats = self.seats();
            let unread = seats.iter().filter(|seat| seat.reached.elapsed() > OUT_OF_REACH);
            let unread = Vec::from_iter(unread.map(|seat| seat.node.cell()));
            for node in seats.iter().map(|seat| &seat.node) {
                let others = unread.iter().filter(|&&cell| cell != node.cell());
                node.vitals.unread_cells.store(others.map(|cell| 1 << cell).sum(), Relaxed);
            }
            if !unread.is_empty() && unread != logged {
                tracing::warn!("cannot read the bans and revocations of the cells {unread:?}");
            }
            logged = unread;
        }
    }

    /// For how long this cell's status has not been seen to change.
    pub(super) fn stillness(&self, cell: u32) -> Duration {
        let seat = &self.seats()[cell as usize];
        seat.posting.as_ref().map_or(seat.opened, |it| it.changed).elapsed()
    }
}

pub(super) async fn read(
    metadata: &dyn Metadata,
    known: Option<&Posting>,
) -> Result<Option<Posting>, Error> {
    let read = Instant::now();
    let Some(status) = Status::read(metadata).await? else { return Ok(None) };
    let register = match known.filter(|known| known.status.register == status.register) {
        Some(known) => Some(known.register.clone()),
        None => Register::read(metadata, status.register).await?.map(Arc::new),
    };
    let changed = known.filter(|known| known.status == status).map_or(read, |known| known.changed);
    Ok(register.map(|register| Posting { status, register, read, changed }))
}
