//! A judge's folder: `DIGEST.vote` for each bundle that convicted, and `DIGEST.bundle` beside it.
//!
//! Losing it is safe. The judge then objects, until it has replayed the bundle again.
//! A bundle with no vote beside it has been handed over, and is replayed like any other.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Identity, api::MAX_CELLS};
use shardproof_system::files::{self, SECRET};

use super::adjourned::Adjourned;
use crate::plea::Holding;
use crate::{Charge, Vote};

pub(super) struct VoteStore {
    dir: PathBuf,
    /// By the path of the bundle.
    votes: Mutex<BTreeMap<PathBuf, Vote>>,
    _lock: File,
}

impl VoteStore {
    pub(super) fn open(dir: &Path, judge: Address) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let _lock = File::open(dir)?;
        _lock.try_lock().context("another judge is using it")?;
        let read = |path: &Path| {
            let vote: Vote = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            (vote.judge == judge && vote.is_sound()).then(|| (path.with_extension("bundle"), vote))
        };
        let mut votes = BTreeMap::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "vote") {
                votes.extend(read(&path).or_else(|| {
                    tracing::warn!("{} is not a sound vote of this judge", path.display());
                    None
                }));
            }
        }
        Ok(Self { dir: dir.into(), votes: Mutex::new(votes), _lock })
    }

    /// Where the next bundle of one duty is to be fetched, with nothing left of the last.
    pub(super) fn scratch(&self, duty: &str) -> Result<PathBuf> {
        let scratch = self.dir.join(duty);
        if scratch.try_exists()? {
            fs::remove_dir_all(&scratch)?;
        }
        DirBuilder::new().mode(0o700).create(&scratch)?;
        Ok(scratch.join("bundle"))
    }

    /// The bundle is the judge's defence of its vote, so it is kept first.
    pub(super) fn file(&self, evidence: Digest, vote: Vote, bundle: &Path) -> Result<()> {
        let kept = self.bundle(evidence);
        fs::rename(bundle, &kept)?;
        self.record(kept, vote)
    }

    /// Votes for each bundle in the folder that has no vote yet, if `replay` convicts.
    pub(super) async fn hear_handed(
        &self,
        judge: &Identity,
        adjourned: &mut Adjourned<PathBuf>,
        replay: impl AsyncFn(&Path) -> Result<Charge>,
    ) -> Result<()> {
        let paths = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path()));
        let mut bundles = paths.collect::<Result<Vec<_>>>()?;
        bundles.retain(|path| path.extension().is_some_and(|it| it == "bundle"));
        bundles.retain(|path| !self.held().contains_key(path));
        let hear = async |bundle: &PathBuf| {
            let charge = replay(bundle).await.with_context(|| bundle.display().to_string())?;
            let worker = charge.worker;
            ensure!(self.has_room_for(worker), "{worker} has been convicted often enough");
            self.record(bundle.clone(), Vote::sign(judge, charge))?;
            tracing::info!(%worker, "voted: {} convicts", bundle.display());
            Ok(())
        };
        adjourned.hear_due(bundles, hear).await;
        Ok(())
    }

    fn record(&self, bundle: PathBuf, vote: Vote) -> Result<()> {
        files::write(&bundle.with_extension("vote"), serde_json::to_vec(&vote)?, SECRET)?;
        self.held().insert(bundle, vote);
        Ok(())
    }

    fn bundle(&self, evidence: Digest) -> PathBuf {
        self.dir.join(format!("{evidence}.bundle"))
    }

    pub(super) fn has(&self, evidence: Digest) -> bool {
        self.held().contains_key(&self.bundle(evidence))
    }

    /// The bundle of its own vote about the same worker and request.
    pub(super) fn find(&self, Holding { worker, request, .. }: Holding) -> Option<PathBuf> {
        let is_same = |it: Charge| (it.worker, it.request) == (worker, request);
        self.held().iter().find(|(_, vote)| is_same(vote.charge)).map(|(path, _)| path.clone())
    }

    pub(super) fn convicts(&self, worker: Address) -> bool {
        self.held().values().any(|vote| vote.charge.worker == worker)
    }

    /// Each cell convicts a worker once. More bundles would only fill the disk.
    pub(super) fn has_room_for(&self, worker: Address) -> bool {
        self.held().values().filter(|it| it.charge.worker == worker).count() < MAX_CELLS as usize
    }

    pub(super) fn votes(&self) -> Vec<Vote> {
        self.held().values().copied().collect()
    }

    fn held(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Vote>> {
        self.votes.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use super::*;
    use crate::vote::tests::charge;

    #[tokio::test]
    async fn a_bundle_that_is_handed_over_gets_a_vote_once_it_convicts() {
        let (dir, judge) = (tempfile::tempdir().unwrap(), Identity::from_seed([9; 32]));
        let (charge, evidence, replays) = (charge(1), Digest([7; 32]), Cell::new(0));
        let replay = async |bundle: &Path| {
            replays.set(replays.get() + 1);
            ensure!(fs::read(bundle)? == b"whole", "it is cut short");
            Ok(charge)
        };
        let mut adjourned = Adjourned::new(Duration::ZERO);
        let vote_store = VoteStore::open(dir.path(), judge.address()).unwrap();
        for (copied, expected) in [("wh", (1, false)), ("whole", (2, true)), ("whole", (2, true))] {
            fs::write(dir.path().join(format!("{evidence}.bundle")), copied).unwrap();
            vote_store.hear_handed(&judge, &mut adjourned, &replay).await.unwrap();
            assert_eq!((replays.get(), vote_store.convicts(charge.worker)), expected);
        }

        // Dropping it would leave the lock to any child that another test is just starting.
        vote_store._lock.unlock().unwrap();
        let vote_store = VoteStore::open(dir.path(), judge.address()).unwrap();
        vote_store.hear_handed(&judge, &mut adjourned, &replay).await.unwrap();
        assert_eq!((replays.get(), vote_store.votes()), (2, vec![Vote::sign(&judge, charge)]));
        assert!(vote_store.has(evidence));
    }
}
