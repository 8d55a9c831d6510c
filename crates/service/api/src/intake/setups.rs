//! The setups that circuits' keys are made from: one for each commitment scheme at most.
//!
//! An operator replaces a setup when its secret may be known. Keys that were made from it are then
//! *retired*: they take no more batches, and registering the same file makes a new circuit.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, ensure};
use futures::future::{BoxFuture, FutureExt, Shared};
use shardproof_coordinator::ledger::Ledger;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode, KeyMaking, SetupInfo};
use shardproof_prover::commitment::CombiningKey;
use shardproof_prover::{CutKey, Place, Scheme, Setup};
use shardproof_slicing::blocking;
use shardproof_verifier::VerifyingKey;
use tokio::sync::OnceCell;

use super::{Intake, bad_request};

/// Those that this coordinator makes keys from.
pub struct Setups {
    all: Vec<Setup>,
    points: Mutex<HashMap<Shape, Arc<Points>>>,
    /// The public ceremony that the powers of tau are from, once all their points are checked.
    ceremony: Option<Shared<BoxFuture<'static, Option<&'static str>>>>,
}

/// With the logarithms of the rows of all a circuit's slots, and of a chunk.
type Shape = (Scheme, u8, u8);

/// What keys take from a setup, for one size of circuit and of chunk.
#[derive(Default)]
struct Points {
    /// The digest of each chunk's basis, if it could be read.
    bases: OnceCell<Vec<Option<Digest>>>,
    combining: OnceCell<CombiningKey>,
}

impl Setups {
    /// Refuses one whose secret is known, unless that is allowed.
    pub fn open(paths: &[PathBuf], allow_insecure: bool) -> anyhow::Result<Self> {
        let mut setups: Vec<Setup> = Vec::new();
        for path in paths {
            let srs = path.display();
            let setup = Setup::open(path).with_context(|| format!("cannot read {srs}"))?;
            ensure!(
                allow_insecure || !setup.is_insecure(),
                "{srs} was made from a seed, so proofs could be forged: use a ceremony's setup, or \
                 pass --allow-insecure-setup for a test"
            );
            let scheme = setup.scheme();
            ensure!(
                setups.iter().all(|earlier| earlier.scheme() != scheme),
                "{srs} is a second setup for the scheme {scheme}: give only the larger"
            );
            let id = setup.opening_key(setup.log_rows()).fingerprint();
            tracing::info!(%srs, setup = %id, "keys are made from this setup");
            setups.push(setup);
        }
        ensure!(!setups.is_empty(), "a service needs a setup");
        let named = setups.iter().find(|setup| claimed_ceremony(setup).is_some()).cloned();
        let ceremony =
            named.map(|setup| blocking(move || checked_ceremony(&setup)).boxed().shared());
        Ok(Self { all: setups, points: Mutex::default(), ceremony })
    }

    /// Checks a ceremony's file now, so that no call has to wait for that after a change of leader.
    pub fn check_ahead(&self) {
        self.ceremony.clone().map(tokio::spawn);
    }

    /// The public ceremony that every point of this key is from.
    pub async fn ceremony_of(&self, key: &CutKey) -> Option<&'static str> {
        let is_source = |setup: &&Setup| {
            claimed_ceremony(setup).is_some() && setup.is_source_of(&key.verifying)
        };
        let setup = self
            .all
            .iter()
            .find(is_source)
            .filter(|it| it.log_rows() >= key.verifying.log_entries())?;
        self.has_points_of(setup, key).await.filter(|&has| has)?;
        self.ceremony.clone()?.await
    }

    /// Reads each file whole, and checks its points.
    pub fn check(&self) -> anyhow::Result<()> {
        Ok(self.all.iter().try_for_each(Setup::check_all)?)
    }

    /// Refuses a key that is retired. The error is `unavailable` if the setup cannot be read to tell.
    pub async fn vouch_for(&self, key: &CutKey) -> Result<(), ApiError> {
        let (id, log_rows) = (key.verifying.opening.fingerprint(), key.verifying.log_entries());
        let replaced = format!(
            "the circuit's keys are from setup {id}, which the service has replaced: register the \
             circuit again, and use its new id and verifying key"
        );
        let message = match self.all.iter().find(|setup| setup.is_source_of(&key.verifying)) {
            Some(setup) if setup.is_insecure() => return Ok(()),
            // A trapdoor may be in the points that the file lacks.
            Some(setup) if setup.log_rows() < log_rows => format!(
                "the service's setup is too small to check the circuit's keys: its operator must \
                 give --srs a file for 2^{log_rows} gates"
            ),
            Some(setup) => match self.has_points_of(setup, key).await {
                Some(true) => return Ok(()),
                Some(false) => replaced,
                None => {
                    let why = "the coordinator cannot read its setup, to check the circuit's keys: \
                               its operator must replace the file of --srs";
                    return Err(ApiError::new(ErrorCode::Unavailable, why));
                }
            },
            None => replaced,
        };
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// Earlier versions made keys from unchecked files, whose points in G1 may have been planted.
    /// `None` if all agree that could be read, and some could not.
    async fn has_points_of(&self, setup: &Setup, key: &CutKey) -> Option<bool> {
        let VerifyingKey { log_rows, log_slots, .. } = key.verifying;
        let (log_entries, log_chunk) = (key.verifying.log_entries(), key.log_chunk);
        let shape = (setup.scheme(), log_entries, log_chunk);
        let own = self.points.lock().expect("no holder panics").entry(shape).or_default().clone();
        let (setup, source, whole) = (setup.clone(), setup.clone(), setup.clone());
        let number = move |slot: u32, range: u32| slot << (log_rows - log_chunk) | range;
        let basis = move |chunk| {
            let place = Place { log_rows: log_entries, log_chunk, chunk, stack: None };
            setup.basis_bytes(place).ok().map(|bytes| Digest::of(&bytes))
        };
        let combining = || blocking(move || source.combining_key(log_entries, log_chunk));
        let combining = own.combining.get_or_try_init(combining).await;
        let mut agrees = match combining {
            Ok(own) if *own != key.combining => return Some(false),
            read => read.ok().map(|_| true),
        };
        let all_bases = move || {
            let all = vec![OnceLock::new(); 1 << (log_entries - log_chunk)];
            // Those that this does not reach are read one by one.
            let _ = whole.each_basis(
                log_rows,
                log_slots,
                log_chunk,
                |_, _| true,
                |slot, range, bytes| {
                    all[number(slot, range) as usize].get_or_init(|| Digest::of(bytes));
                    Ok(())
                },
            );
            all.into_iter().map(OnceLock::into_inner).collect()
        };
        let own = own.bases.get_or_init(|| blocking(all_bases)).await;
        let mut named = Vec::new();
        for (range, chunk) in (0..).zip(&key.chunks) {
            named.extend((0..).map(|slot| number(slot, range)).zip(chunk.bases()));
        }
        for (number, named) in named {
            let own = own[number as usize];
            let read = basis.clone();
            match if own.is_some() { own } else { blocking(move || read(number)).await } {
                Some(own) if own != named => return Some(false),
                Some(_) => {}
                None => agrees = None,
            }
        }
        agrees
    }

    /// The id that a file has now, and its scheme, given the scheme of its first registration if that
    /// is retired. Published proofs keep the old id, and with it the key that they verify against.
    pub fn successor(&self, file: Digest, retired: Scheme) -> (Digest, Scheme) {
        let setup = self.choose(Some(retired)).unwrap_or(&self.all[0]);
        (Digest::of(format!("{file} under {}", setup.id()).as_bytes()), setup.scheme())
    }

    /// With no scheme, the first.
    pub fn choose(&self, scheme: Option<Scheme>) -> Result<&Setup, ApiError> {
        let Some(scheme) = scheme else { return Ok(&self.all[0]) };
        self.all.iter().find(|setup| setup.scheme() == scheme).ok_or_else(|| {
            bad_request(format!("the service has no setup for the scheme {scheme}: its operator can add one with --srs"))
        })
    }
}

impl Intake {
    /// What decides the keys that one of the tenant's files would get.
    pub async fn key_making(&self, tenant: &str) -> Result<KeyMaking, ApiError> {
        let (leader, tenant) = (self.node.leader()?, tenant.to_owned());
        let read = move |l: &mut Ledger| l.read(&tenant, |l| Ok(l.circuit_lives(&tenant)));
        let lives = leader.call(|core| core.ledger(read)).await.provisional()??;
        let show = |it: &Setup| SetupInfo { scheme: it.scheme(), log_rows: it.log_rows() };
        Ok(KeyMaking {
            setups: self.registrar.setups.all.iter().map(show).collect(),
            inherited: lives.iter().filter(|(_, it)| it.is_inherited).map(|(&id, _)| id).collect(),
            registered: lives.into_keys().collect(),
        })
    }
}

/// The points of an insecure setup are never checked.
fn claimed_ceremony(setup: &Setup) -> Option<&'static str> {
    setup.id().ceremony().filter(|_| !setup.is_insecure())
}

fn checked_ceremony(setup: &Setup) -> Option<&'static str> {
    let ceremony = claimed_ceremony(setup)?;
    let checked = setup.check(setup.log_rows());
    match &checked {
        Ok(()) => tracing::info!(ceremony, "the powers of tau are those of this ceremony"),
        Err(error) => {
            tracing::error!(%error, "the powers of tau fail their check: replace the file")
        }
    }
    checked.ok().and(Some(ceremony))
}

impl std::fmt::Display for Setups {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let describe = |setup: &Setup| {
            let source =
                if setup.is_insecure() { "an INSECURE seed" } else { "an unknown ceremony" };
            format!("{} from {}", setup.scheme(), claimed_ceremony(setup).unwrap_or(source))
        };
        formatter.write_str(&self.all.iter().map(describe).collect::<Vec<_>>().join(", "))
    }
}
