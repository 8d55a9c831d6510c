//! What ties a bucket to its metadata store: empty blobs named `deployment/vVERSION-ID/NUMBER`.
//!
//! A mark's number is committed to the metadata store before the mark is written. So a bucket with
//! a later mark has seen a later metadata store, and a deposed leader's late write changes nothing.

use bytes::Bytes;

use super::envelope::{Deployment, VERSION};
use crate::{Blobs, Error};

const DEPLOYMENTS: &str = "deployment";
/// So that a mark or two may be missing.
const MARKS_SOUGHT: u64 = 4;

pub(super) struct Marks {
    pub(super) blobs: Blobs,
    pub(super) deployment: Deployment,
}

impl Marks {
    /// Those of the one deployment that the bucket holds.
    pub(super) async fn found_in(blobs: Blobs) -> Result<Self, Error> {
        let owners = blobs.folders(DEPLOYMENTS).await?;
        let id = |name: &str| u128::from_str_radix(name.split_once('-')?.1, 16).ok();
        let deployment = Deployment(owners.first().and_then(|o| id(o)).unwrap_or(0).to_be_bytes());
        let marks = Self { blobs, deployment };
        if owners != [marks.name()] {
            let whose = describe(&owners);
            return Err(Error::Refused(format!("nothing can be restored from a bucket {whose}")));
        }
        Ok(marks)
    }

    fn name(&self) -> String {
        format!("v{VERSION}-{}", self.deployment)
    }

    fn folder(&self) -> String {
        format!("{DEPLOYMENTS}/{}", self.name())
    }

    fn key(&self, number: u64) -> String {
        format!("{}/{number:020}", self.folder())
    }

    pub(super) async fn put(&self, number: u64) -> Result<(), Error> {
        self.blobs.put(&self.key(number), Bytes::new()).await
    }

    pub(super) async fn has(&self, number: u64) -> Result<bool, Error> {
        match self.blobs.size(&self.key(number)).await {
            Err(Error::NotFound(_)) => Ok(false),
            found => found.map(|_| true),
        }
    }

    pub(super) async fn latest(&self) -> Result<u64, Error> {
        let keys = self.blobs.list(&self.folder()).await?;
        Ok(keys.iter().filter_map(|key| key.rsplit('/').next()?.parse().ok()).max().unwrap_or(0))
    }

    /// Refuses a bucket that holds anything but our marks.
    pub(super) async fn check_unused(&self) -> Result<(), Error> {
        let (folders, mut owners) =
            futures::try_join!(self.blobs.folders(""), self.blobs.folders(DEPLOYMENTS))?;
        owners.retain(|owner| *owner != self.name());
        if owners.is_empty() && folders.iter().all(|folder| folder == DEPLOYMENTS) {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "the metadata store is empty, but the bucket is one {}; give the metadata store that \
             belongs to it, or, if that is lost, run `shardproof restore`",
            describe(&owners)
        )))
    }

    pub(super) async fn check_ours(&self) -> Result<(), Error> {
        let owners = self.blobs.folders(DEPLOYMENTS).await?;
        if owners.contains(&self.name()) {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "the metadata store is of deployment {}, but the bucket is one {}; give the metadata \
             store and the bucket that belong together",
            self.name(),
            describe(&owners)
        )))
    }

    pub(super) async fn check_none_after(&self, mark: u64) -> Result<(), Error> {
        let later = (1..=MARKS_SOUGHT).map(|ahead| self.has(mark + ahead));
        if futures::future::try_join_all(later).await?.contains(&true) {
            return Err(Error::Refused(
                "the metadata store is older than the bucket; give the latest one, or, if that is \
                 lost, run `shardproof restore`"
                    .into(),
            ));
        }
        Ok(())
    }
}

fn describe(owners: &[String]) -> String {
    match owners {
        [] => format!("that has no mark of format {VERSION}"),
        _ => format!("of deployment {}", owners.join(" and ")),
    }
}
