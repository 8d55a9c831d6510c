//! The calculators that stay compiled.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use shardproof_calculator::Caged;
use shardproof_digest::Digest;
use tokio::time::Instant;

pub const KEPT: usize = 256;
const KEPT_BYTES: u64 = 1536 << 20;
/// One that is kept for a later term counts as unused for so long. It takes the place of none that
/// a cell which this coordinator leads is using.
const HANDICAP: Duration = Duration::from_secs(600);

/// Why a calculator is wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Call,
    LaterTerm,
}

struct Entry {
    calculator: Caged,
    purpose: Purpose,
    since: Instant,
}

/// By digest and tenant. The one that has been idle the longest goes first.
#[derive(Default)]
pub struct Compiled(Mutex<BTreeMap<(Digest, String), Entry>>);

impl Entry {
    fn idleness(&self) -> Duration {
        self.since.elapsed() + if self.purpose == Purpose::Call { Duration::ZERO } else { HANDICAP }
    }
}

impl Compiled {
    /// A call finds only its tenant's own, or its speed would tell who else has that file.
    pub fn find(&self, purpose: Purpose, tenant: &str, digest: Digest) -> Option<Caged> {
        let is_found = |(of, whose): &(Digest, String)| {
            *of == digest && (whose == tenant || purpose == Purpose::LaterTerm)
        };
        let calculator = self.all().iter().find(|(name, _)| is_found(name))?.1.calculator.clone();
        self.keep(purpose, tenant, digest, calculator.clone());
        Some(calculator)
    }

    pub fn keep(&self, purpose: Purpose, tenant: &str, digest: Digest, calculator: Caged) {
        let (mut all, name) = (self.all(), (digest, tenant.to_owned()));
        let new = Entry { calculator, purpose, since: Instant::now() };
        if purpose == Purpose::Call || all.get(&name).is_none_or(|old| old.idleness() > HANDICAP) {
            all.insert(name, new);
        }
        let bytes = |it: &Entry| it.calculator.compiled_bytes();
        while all.len() > KEPT || all.values().map(bytes).sum::<u64>() > KEPT_BYTES {
            let idlest = all.iter().max_by_key(|(_, it)| it.idleness()).map(|it| it.0.clone());
            all.remove(&idlest.expect("there are too many"));
        }
    }

    /// For how long it counts as unused. That is for ever if it is not kept.
    pub fn idleness(&self, tenant: &str, digest: Digest) -> Duration {
        self.all().get(&(digest, tenant.into())).map_or(Duration::MAX, Entry::idleness)
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<(Digest, String), Entry>> {
        self.0.lock().expect("no holder panics")
    }
}
