//! Colluders who force as many reruns as they can. They see only their own requests, and share
//! what they learn.
//!
//! - One lie an attempt, as early as possible: every later step is then asked anew, and offers the
//!   next lie. An attempt has ended when a new query is for a barrier that was reached before.
//! - Whoever is given a request that a colluder has answered gives the same answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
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
    /// The address of [`Pact::host`].
    Host(String),
}

/// What the colluders know about one run.
#[derive(Default, Serialize, Deserialize)]
struct Plot {
    queries: BTreeSet<Digest>,
    /// The barrier of the newest query, and its challenges.
    barrier: Option<(Step, usize)>,
    query: Option<Digest>,
    /// The requests of that barrier that one of them has answered truthfully.
    truths: BTreeSet<Digest>,
    lies: BTreeSet<Digest>,
    /// Whose lie is spoiling this attempt.
    liar: Option<Address>,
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

    /// For colluders on separate machines. Each request costs them a few round trips to the host.
    pub fn hosted_at(address: String) -> Self {
        Self(Den::Host(address))
    }

    /// Lends each run's plot to one colluder at a time, for ever.
    pub fn host(listener: TcpListener) {
        let mut plots = BTreeMap::<[u8; 32], Vec<u8>>::new();
        let mut lend = |mut colluder: TcpStream| {
            colluder.set_read_timeout(Some(Duration::from_secs(1)))?;
            let (mut run, mut changed) = ([0; 32], Vec::new());
            colluder.read_exact(&mut run)?;
            colluder.write_all(plots.entry(run).or_default())?;
            colluder.shutdown(Shutdown::Write)?;
            colluder.read_to_end(&mut changed)?;
            plots.extend((!changed.is_empty()).then_some((run, changed)));
            io::Result::Ok(())
        };
        // A colluder may be killed at any moment.
        listener.incoming().for_each(|colluder| drop(colluder.and_then(&mut lend)));
    }

    pub(super) fn received(&self, request: &Request) {
        self.confer(request.job.run, |plot| plot.received(request));
    }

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
        self.confer(run, |plot| plot.liar.take_if(|liar| *liar == me));
    }

    fn confer<T>(&self, run: Id, talk: impl FnOnce(&mut Plot) -> T) -> T {
        match &self.0 {
            Den::Memory(plots) => talk(
                plots.lock().expect("a rogue does not outlive a panic").entry(run).or_default(),
            ),
            Den::Folder(folder) => confer_in_file(&folder.join(run.to_string()), talk)
                .expect("the folder of the pact must be writable"),
            Den::Host(address) => {
                confer_with_host(address, run, talk).expect("the host of the pact must be up")
            }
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

fn confer_with_host<T>(address: &str, run: Id, talk: impl FnOnce(&mut Plot) -> T) -> io::Result<T> {
    let (mut host, mut json) = (TcpStream::connect(address)?, Vec::new());
    host.write_all(&Digest::of(run.to_string().as_bytes()).0)?;
    host.read_to_end(&mut json)?;
    let mut plot = serde_json::from_slice(&json).unwrap_or_default();
    let result = talk(&mut plot);
    host.write_all(&serde_json::to_vec(&plot)?)?;
    Ok(result)
}

impl Plot {
    fn received(&mut self, request: &Request) {
        let barrier = (request.query.step(), bound(&request.query));

        if self.queries.insert(challenges(&request.query)) {
            if self.barrier.replace(barrier).is_some_and(|last| barrier <= last) {
                self.liar = None;
            }
            self.query = Some(challenges(&request.query));
            self.truths.clear();
        }
    }

    fn should_lie(&mut self, me: Address, request: &Request) -> bool {
        let digest = request.digest();
        let is_current = self.query == Some(challenges(&request.query));
        let fresh = self.liar.is_none() && is_current && !self.truths.contains(&digest);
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
