//! A core with one circuit, and a metadata store that keeps what it commits.

use std::collections::BTreeMap;

use shardproof_circuit::Digest;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Policy,
    core::{Action, Core},
    keys::{Home, SliceRef},
    ledger::{FinishedUpload, Prior},
    records::{Records, Stored},
    time::Time,
};
use shardproof_protocol::{Id, api::ApiError};
use shardproof_prover::fixture::Fixture;
use shardproof_store::Write;

pub const CIRCUIT: Digest = Digest([1; 32]);

pub fn core_with_a_circuit() -> (Core, Fixture) {
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    (core_with(Policy::default(), &cut), cut)
}

pub fn core_with(policy: Policy, cut: &Fixture) -> Core {
    let mut core = Core::recover(0, policy, [0; 32], Records::default(), [].into());
    core.ledger(|l| l.add_circuit("tenant", CIRCUIT, CIRCUIT, cut.key.clone())).unwrap();
    core
}

pub fn try_open(core: &mut Core, cut: &Fixture, batch: u64) -> Result<Id, ApiError> {
    match core
        .ledger(|l| l.open("tenant", batch, CIRCUIT, cut.public.clone(), None, &Prior::default()))?
    {
        Some(id) => Ok(id),
        None => panic!("batch {batch} was not opened"),
    }
}

pub fn open(core: &mut Core, cut: &Fixture, batch: u64) -> Id {
    try_open(core, cut, batch).unwrap()
}

/// Returns the run.
pub fn submit(core: &mut Core, cut: &Fixture, batch: u64) -> Id {
    let (id, digest) = (open(core, cut, batch), Digest::default());
    let slices = vec![SliceRef { digest, bytes: 1, home: Home::Own }; cut.slices.len()];
    let witness = Ok((slices, Stored::Inline(Default::default())));
    let submission = FinishedUpload { public: cut.public.clone(), digest, witness };
    core.ledger(|l| l.submit("tenant", id, submission, &Prior::default())).unwrap();
    id
}

#[derive(Clone, Default)]
pub struct Store(pub BTreeMap<String, Vec<u8>>);

impl Store {
    pub fn follow(&mut self, core: &mut Core) {
        for action in core.actions() {
            let Action::Commit { number, writes } = action else { continue };
            for write in writes {
                match write {
                    Write::Put(key, value) => self.0.insert(key, value),
                    Write::Delete(key) => self.0.remove(&key),
                };
            }
            core.committed(number);
        }
    }

    pub fn elect(&self, now: Time, cut: &Fixture) -> anyhow::Result<Core> {
        let records = Records::parse(self.0.clone().into_iter().collect())?;
        let keys = [(CIRCUIT, (CIRCUIT, cut.key.clone()))].into();
        Ok(Core::recover(now, Policy::default(), [1; 32], records, keys))
    }
}
