//! A judge's folder: `DIGEST.vote` for each bundle that convicted, and `DIGEST.bundle` beside it.
//!
//! Losing it is safe. The judge then objects, until it has replayed the bundle again.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result};
use shardproof_circuit::Digest;
use shardproof_local::files::{self, SECRET};
use shardproof_protocol::{Address, api::MAX_CELLS};

use crate::Vote;

pub(super) struct Docket {
    dir: PathBuf,
    votes: Mutex<BTreeMap<Digest, Vote>>,
    _lock: File,
}

impl Docket {
    pub(super) fn open(dir: &Path, judge: Address) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let _lock = File::open(dir)?;
        _lock.try_lock().context("another judge is using it")?;
        let read = |path: &Path| {
            let vote: Vote = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            let evidence = path.file_stem()?.to_str()?.parse().ok()?;
            (vote.judge == judge && vote.is_sound()).then_some((evidence, vote))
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

    /// Where the next bundle is to be fetched, with nothing left of the last.
    pub(super) fn scratch(&self) -> Result<PathBuf> {
        let scratch = self.dir.join("hearing");
        if scratch.try_exists()? {
            fs::remove_dir_all(&scratch)?;
        }
        DirBuilder::new().mode(0o700).create(&scratch)?;
        Ok(scratch.join("bundle"))
    }

    /// The bundle is the judge's defence of its vote, so it is kept first.
    pub(super) fn file(&self, evidence: Digest, vote: Vote, bundle: &Path) -> Result<()> {
        fs::rename(bundle, self.dir.join(format!("{evidence}.bundle")))?;
        files::write(
            &self.dir.join(format!("{evidence}.vote")),
            serde_json::to_vec(&vote)?,
            SECRET,
        )?;
        self.held().insert(evidence, vote);
        Ok(())
    }

    pub(super) fn has(&self, evidence: Digest) -> bool {
        self.held().contains_key(&evidence)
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

    fn held(&self) -> MutexGuard<'_, BTreeMap<Digest, Vote>> {
        self.votes.lock().expect("nothing panics under this lock")
    }
}
