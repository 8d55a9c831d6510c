//! Taking a bucket over, for a metadata store that is out of step with it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

use super::audit::Audit;
use super::digest::DIGEST;
use super::envelope::{Deployment, Envelope};
use super::head::Head;
use super::marks::{self, Mark, Marks};
use super::ownership::LEASE;
use super::{Archive, Pairs, Sealed, Worth, WorthOf, archive, provisional, shelves};
use crate::checkup::SCRATCH;
use crate::{Blobs, Error, Term, Write};

/// The series of marks goes on so far ahead that a late one of the former owner is no rival.
const LEAP: u64 = 16;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A term on a metadata store that has lost some of its past, or its bucket. No coordinator leads
/// on that store until [`Restoring::finish`], and none on the bucket's former owner unless that is
/// restored in its turn.
pub struct Restoring {
    /// For writing what was lost.
    pub term: Arc<Sealed>,
    /// What the metadata store still holds.
    pub records: Pairs,
    /// Those that no copy gave, and that are now deleted.
    pub given_up: Vec<String>,
    /// Whether it awaits [`super::confirm_restore`]. An empty bucket has no past to protect.
    pub is_provisional: bool,
    mark: Mark,
}

impl Restoring {
    /// Either store may be empty. If neither is, they must be of one deployment.
    pub async fn begin(term: Arc<dyn Term>, blobs: Blobs, worth: WorthOf) -> Result<Self, Error> {
        let stored: Pairs = term.scan("").await?.into_iter().collect();
        let (head, nonce) = (Head::find(&stored)?, rand::random::<u128>());
        let found = marks::list(&blobs, 0).await?;
        let of_bucket = match found.last() {
            Some((_, owner)) => Some(owner.clone()),
            None => archive::owner(&blobs).await?,
        };
        let records = || stored.iter().filter(|(key, _)| *key != DIGEST);
        let sound = || records().find_map(|(key, bytes)| Envelope::open(key, bytes));
        let of_records = head.as_ref().map(|(id, _)| *id).or_else(|| Some(sound()?.deployment));
        let deployment = match (of_records, &of_bucket) {
            (Some(deployment), _) => deployment,
            (None, _) if !stored.is_empty() => {
                let advice = "empty it, and run `shardproof restore` again";
                return Err(Error::Refused(format!(
                    "no record of the metadata store is sound; {advice}"
                )));
            }
            (None, Some(owner)) => marks::deployment_of(owner)?,
            (None, None) => Deployment(nonce.to_be_bytes()),
        };
        let marks = Marks::new(blobs, deployment);
        if let Some(other) = of_bucket.filter(|owner| *owner != marks.owner()) {
            return Err(marks.not_ours(&other));
        }
        let latest = found.last().map(|(mark, _)| *mark);
        check_idle(&marks.blobs, latest).await?;

        let head = head.map(|(_, head)| head).unwrap_or_default();
        let audit = Audit::of(&stored, deployment, &head.inventory, worth);
        let number = latest.unwrap_or_default().number.max(head.next.number);
        let number = number.max(shelves::last_restore(&marks.blobs).await?) + LEAP;
        // It must also pass the marks that only coordinators remember, which came less often than
        // one a microsecond. If the clock is behind, they refuse, and a second restore passes them.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let number = number.max(now.as_micros() as u64);
        let is_provisional = marks.blobs.folders("").await?.iter().any(|folder| folder != SCRATCH);
        if is_provisional {
            provisional::begin(&marks.blobs, number).await?;
        }
        // Until the head knows this mark, every metadata store takes it for a rival's.
        let mark = Mark { number, nonce };
        marks.put(mark).await?;
        let term = Sealed::new(term, marks, worth, nonce, &head, &audit);
        // It needs no lease, since nobody is told of its writes before the mark at its end.
        term.lease.send_modify(|lease| lease.until += Duration::from_secs(365 * 86_400));
        term.set_marks(head.last, head.next).await?;
        term.mend(&audit).await?;
        let given_up: Vec<_> =
            audit.lost.into_iter().filter(|key| worth(key) == Worth::Irreplaceable).collect();
        for key in &given_up {
            term.commit(vec![Write::Delete(key.clone())]).await?;
        }
        Ok(Self { term, records: audit.values, given_up, is_provisional, mark })
    }

    /// The archive, completed by all that the bucket's former owner may still be writing into it.
    pub async fn archive(&self) -> Result<Archive, Error> {
        let archive = Archive::of(self.term.clone());
        for (record, value) in self.term.shelved().await? {
            archive.add(&record, &value).await?;
        }
        self.term.void_shelves(self.mark.number).await?;
        Ok(archive)
    }

    /// Archives a final record of the metadata store that the archive is past, and lacks.
    pub async fn fill_archive(&self, record: &str) -> Result<(), Error> {
        Archive::of(self.term.clone()).add(record, &self.records[record]).await.map(drop)
    }

    /// From here on coordinators may lead on the metadata store.
    pub async fn finish(&self) -> Result<(), Error> {
        self.term.set_marks(self.mark, self.mark).await?;
        self.term.mark().await
    }
}

/// A leader that has not marked the bucket for a whole lease acknowledges nothing more.
async fn check_idle(blobs: &Blobs, latest: Option<Mark>) -> Result<(), Error> {
    let (Some(latest), until) = (latest, Instant::now() + LEASE) else { return Ok(()) };
    tracing::info!("watching the bucket for {LEASE:?}, to see that no leader uses it");
    while Instant::now() < until {
        sleep(LOOK_EVERY).await;
        if marks::list(blobs, latest.number).await?.iter().any(|(mark, _)| *mark > latest) {
            return Err(Error::Refused(
                "the bucket is in use by a leader on another metadata store. Stop its \
                 coordinators if this one is to take its place; for a drill, copy the bucket too"
                    .into(),
            ));
        }
    }
    Ok(())
}
