//! Colluders who force as many reruns as they can. They see only their own requests, and share
//! what they learn.
//!
//! - One lie an attempt, as early as possible: every later step is then asked anew, and offers the
//!   next lie. An attempt has ended when a new query is for a barrier that was reached before.
//! - Whoever is given a request that a colluder has answered gives the same answer.
//! - A liar that is dismissed before the opening was caught by a replica. From then on a lie needs
//!   one more colluder to hold the same request, except at the opening, their last chance.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Request};
use shardproof_prover::Step;

use super::lies::{Forgery, from_truth, one_value};
use super::log::{bound, challenges};

/// Where colluders meet. Clones share it.
#[derive(Clone)]
pub struct Pact(Den);

#[derive(Clone)]
enum Den {
    Memory(Arc<Mutex<BTreeMap<Id, Plot>>>),
    Folder(PathBuf),
}

/// What the colluders know about one run.
#[derive(Default, Serialize, Deserialize)]
struct Plot {
    queries: BTreeSet<Digest>,
    /// Of the newest query.
    barrier: Option<(Step, usize)>,
    /// Who holds each request of that barrier.
    holders: BTreeMap<Digest, BTreeSet<Address>>,
    /// The requests of that barrier that one of them has answered truthfully.
    truths: BTreeSet<Digest>,
    lies: BTreeSet<Digest>,
    /// Whose lie is spoiling this attempt.
    liar: Option<Address>,
    caught_by_replicas: usize,
}

impl Pact {
    /// For colluders in one process.
    pub fn in_memory() -> Self {
        Self(Den::Memory(Arc::default()))
    }

    /// For colluders on one machine.
    pub fn in_folder(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self(Den::Folder(folder)))
    }

    pub(super) fn received(&self, me: Address, request: &Request) {
        self.confer(request.job.run, |plot| plot.received(me, request));
    }

    /// The choice is made after computing, when the other holders have had time to speak up.
    pub(super) fn forge(&self, me: Address) -> Forgery {
        let pact = self.clone();
        from_truth(move |work, truth| {
            let request = work.request;
            let lie = pact.confer(request.job.run, |plot| plot.should_lie(me, request));
            if lie { one_value::spoil(request, truth) } else { truth }.to_bytes()
        })
    }

    /// A lie lost its race, so the attempt needs another.
    pub(super) fn cancelled(&self, me: Address, request: &Request) {
        self.confer(request.job.run, |plot| {
            plot.liar.take_if(|liar| *liar == me && plot.lies.contains(&request.digest()));
        });
    }

    pub(super) fn dismissed(&self, me: Address, run: Id) {
        self.confer(run, |plot| {
            let early = plot.barrier.is_some_and(|(step, _)| step < Step::Open);
            if plot.liar.take_if(|liar| *liar == me).is_some() && early {
                plot.caught_by_replicas += 1;
            }
        });
    }

    fn confer<T>(&self, run: Id, talk: impl FnOnce(&mut Plot) -> T) -> T {
        match &self.0 {
            Den::Memory(plots) => talk(
                plots.lock().expect("a rogue does not outlive a panic").entry(run).or_default(),
            ),
            Den::Folder(folder) => confer_in_file(&folder.join(run.to_string()), talk)
                .expect("the folder of the pact must be writable"),
        }
    }
}

fn confer_in_file<T>(path: &Path, talk: impl FnOnce(&mut Plot) -> T) -> io::Result<T> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock()?;
    let mut json = Vec::new();
    file.read_to_end(&mut json)?;
    // The file is empty at first, and may be torn if a colluder was killed.
    let mut plot = serde_json::from_slice(&json).unwrap_or_default();
    let result = talk(&mut plot);
    let json = serde_json::to_vec(&plot)?;
    file.write_all_at(&json, 0)?;
    file.set_len(json.len() as u64)?;
    Ok(result)
}

impl Plot {
    fn received(&mut self, me: Address, request: &Request) {
        let barrier = (request.query.step(), bound(&request.query));

        if self.queries.insert(challenges(&request.query)) {
            if self.barrier.replace(barrier).is_some_and(|last| barrier <= last) {
                self.liar = None;
            }
            self.holders.clear();
            self.truths.clear();
        }
        self.holders.entry(request.digest()).or_default().insert(me);
    }

    fn should_lie(&mut self, me: Address, request: &Request) -> bool {
        let digest = request.digest();
        let holders = self.holders.get(&digest).map_or(0, BTreeSet::len);
        let promising = match request.query.step() {
            Step::Open => holders > 0,
            _ => holders > self.caught_by_replicas,
        };
        let fresh = self.liar.is_none() && promising && !self.truths.contains(&digest);
        let lie = fresh || self.lies.contains(&digest);
        if lie {
            self.liar.get_or_insert(me);
            self.lies.insert(digest);
        } else {
            self.truths.insert(digest);
        }
        lie
    }
}
