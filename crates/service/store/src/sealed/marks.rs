//! What gives a bucket one owner: a numbered series of empty blobs, called marks.
//!
//! A leader commits a mark's name to its metadata store, writes the mark, and then lists the
//! bucket's latest marks. If one of them is unknown to that metadata store, a later or a diverged
//! copy of the store has used the bucket. Two copies that write at once cannot both miss the
//! other's mark, so this needs no conditional write, and no clock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;

use super::envelope::Deployment;
use super::head::Head;
use super::seen::SeenMarks;
use crate::checkup::SCRATCH;
use crate::{Blobs, Error, FORMAT};

/// The folder of the marks.
pub const MARKS: &str = "deployment";
/// Marks are deleted by the group, once there are two later groups.
const GROUP: u64 = 64;
/// So many of the latest marks may be missing before the bucket counts as an old one.
const MAY_BE_MISSING: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark {
    pub(super) number: u64,
    /// Drawn for each term, so that two copies of a metadata store never choose the same mark.
    pub(super) nonce: u128,
}

impl Mark {
    pub(super) fn to_bytes(self) -> Vec<u8> {
        [&self.number.to_le_bytes()[..], &self.nonce.to_le_bytes()].concat()
    }
}

/// A mark in the bucket, and its owner as `vFORMAT-DEPLOYMENT`.
pub(super) type Found = (Mark, String);

pub(super) struct Marks {
    pub(super) blobs: Blobs,
    pub(super) deployment: Deployment,
    /// Is told of each mark that is written.
    pub(super) seen: SeenMarks,
    /// The group that was the latest when old ones were last deleted.
    tidied: AtomicU64,
}

/// The marks from about number `from` on, in order.
pub(super) async fn list(blobs: &Blobs, from: u64) -> Result<Vec<Found>, Error> {
    let parse = |key: &String| {
        let mut fields = key.rsplit('/').next()?.splitn(3, '-');
        let number = fields.next()?.parse().ok()?;
        let nonce = u128::from_str_radix(fields.next()?, 16).ok()?;
        Some((Mark { number, nonce }, fields.next()?.to_owned()))
    };
    let keys = blobs.list_after(MARKS, &stem(from)).await?;
    // Format 3 named its marks `deployment/OWNER/NUMBER`.
    let older = |key: &String| Some((Mark::default(), key.split('/').nth(1)?.to_owned()));
    let mut found: Vec<_> =
        keys.iter().filter_map(|key| parse(key).or_else(|| older(key))).collect();
    found.sort();
    Ok(found)
}

/// The deployment that an owner's name stands for, if it is of our format.
pub(super) fn deployment_of(owner: &str) -> Result<Deployment, Error> {
    let id = owner.strip_prefix(&format!("v{FORMAT}-"));
    let id = id.and_then(|id| u128::from_str_radix(id, 16).ok()).ok_or_else(|| {
        Error::Refused(format!(
            "the bucket is of deployment {owner}, and this version reads only format {FORMAT}; \
             run the version that wrote it"
        ))
    })?;
    Ok(Deployment(id.to_be_bytes()))
}

/// Whose the bucket is, for an operator.
pub(crate) async fn describe_owner(blobs: &Blobs) -> Result<String, Error> {
    match list(blobs, 0).await?.last() {
        Some((_, owner)) => Ok(format!("deployment {}, in format {FORMAT}", deployment_of(owner)?)),
        None => Ok("no deployment has marked the bucket".into()),
    }
}

fn stem(number: u64) -> String {
    format!("{MARKS}/{:018}/{number:020}", number / GROUP)
}

impl Marks {
    pub(super) fn new(blobs: Blobs, deployment: Deployment) -> Self {
        Self { blobs, deployment, seen: SeenMarks::default(), tidied: 0.into() }
    }

    pub(super) fn owner(&self) -> String {
        format!("v{FORMAT}-{}", self.deployment)
    }

    pub(super) async fn put(&self, mark @ Mark { number, nonce }: Mark) -> Result<(), Error> {
        let key = format!("{}-{nonce:032x}-{}", stem(number), self.owner());
        self.blobs.put(&key, Bytes::new()).await.map(|()| self.seen.note(self.deployment, mark))
    }

    /// Deletes the groups of marks that are well before `number`, once for each group.
    pub(super) async fn tidy(&self, number: u64) -> Result<(), Error> {
        if self.tidied.fetch_max(number / GROUP, Relaxed) >= number / GROUP {
            return Ok(());
        }
        for group in self.blobs.folders(MARKS).await? {
            if group.parse().is_ok_and(|group: u64| group + 2 <= number / GROUP) {
                self.blobs.delete_prefix(&format!("{MARKS}/{group}")).await?;
            }
        }
        Ok(())
    }

    /// Whether a metadata store with this head may lead on a bucket that has the marks `found`.
    /// One that `is_bare` holds no record yet.
    pub(super) async fn admit(
        &self,
        found: &[Found],
        head: &Head,
        is_bare: bool,
    ) -> Result<(), Error> {
        let ours = found.iter().rfind(|(_, owner)| *owner == self.owner());
        let whose = match (ours, found.last()) {
            (Some((latest, _)), _) if latest.number + MAY_BE_MISSING < head.last.number => {
                return Err(Error::Refused(
                    "the bucket is older than the metadata store; give the latest one, or, if \
                     that is lost, run `shardproof restore`"
                        .into(),
                ));
            }
            (Some(_), _) => return check_no_rival(found, head, None),
            (None, Some((_, owner))) if !is_bare => return Err(self.not_ours(owner)),
            (None, Some((_, owner))) => format!("is of deployment {owner}"),
            (None, None) if !is_bare => {
                return Err(Error::Refused(format!(
                    "the metadata store is of deployment {}, but the bucket has no mark; give \
                     the bucket that belongs to it, or, if that or its marks are lost, run \
                     `shardproof restore`",
                    self.owner()
                )));
            }
            (None, None) => match self
                .blobs
                .folders("")
                .await?
                .iter()
                .find(|it| ![MARKS, SCRATCH].contains(&it.as_str()))
            {
                Some(folder) => format!("holds {folder}/"),
                None => return Ok(()),
            },
        };
        Err(Error::Refused(format!(
            "the metadata store is empty, but the bucket {whose}; give the metadata store that \
             belongs to it, or, if that is lost, run `shardproof restore`"
        )))
    }

    pub(super) fn not_ours(&self, owner: &str) -> Error {
        Error::Refused(format!(
            "the metadata store is of deployment {}, but the bucket is of deployment {owner}; \
             give the metadata store and the bucket that belong together",
            self.owner()
        ))
    }
}

/// Marks with the nonce `ours` are this term's, which may have gone on since it read `head`.
pub(super) fn check_no_rival(
    found: &[Found],
    head: &Head,
    ours: Option<u128>,
) -> Result<(), Error> {
    let is_known = |mark: &Mark| [head.last, head.next].contains(mark) || Some(mark.nonce) == ours;
    if found.iter().any(|(mark, _)| mark.number >= head.last.number && !is_known(mark)) {
        return Err(Error::Refused(
            "this metadata store is older than the bucket, or a copy: another metadata store has \
             used the bucket since. Give the latest one; for a drill, copy the bucket too. If the \
             latest is lost for good, run `shardproof restore`"
                .into(),
        ));
    }
    Ok(())
}
