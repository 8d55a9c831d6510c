//! A core with one circuit, and a metadata store that keeps what it commits.

use std::collections::BTreeMap;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::records::Statement;
use shardproof_coordinator::{
    Policy,
    core::{Action, Core},
    keys::SliceRef,
    ledger::{FinishedUpload, Prior},
    records::{Records, Stored},
    time::Time,
};
use shardproof_digest::Digest;
use shardproof_protocol::{Id, JobName, api::ApiError};
use shardproof_prover::fixture::Fixture;
use shardproof_store::Write;
use shardproof_verifier::Fr;

pub const CIRCUIT: Digest = Digest([1; 32]);

pub fn job() -> JobName {
    JobName { tenant: "tenant".into(), batch: 0, run: Id::default() }
}

/// Each in a pack of its own.
pub fn slices(cut: &Fixture) -> Vec<SliceRef> {
    cut.slices.iter().map(|slice| packed_alone(slice)).collect()
}

pub fn packed_alone(slice: &[u8]) -> SliceRef {
    let digest = Digest::of(slice);
    SliceRef { digest, bytes: slice.len() as u64, pack: digest, offset: 0 }
}

pub fn core_with_a_circuit() -> (Core, Fixture) {
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    (core_with(Policy::default(), &cut), cut)
}

pub fn core_with(policy: Policy, cut: &Fixture) -> Core {
    let mut core = Core::recover(0, policy, [0; 32], Records::default(), [].into());
    core.ledger(|l| l.add_circuit("tenant", CIRCUIT, name(cut), cut.key.clone())).unwrap();
    core
}

fn name(cut: &Fixture) -> Digest {
    Digest::of(&cut.key.to_bytes())
}

fn public(cut: &Fixture, statement: u64) -> Vec<Fr> {
    cut.public.iter().map(|input| *input + Fr::from(statement)).collect()
}

fn open_with(core: &mut Core, batch: u64, public: Vec<Fr>) -> Result<Id, ApiError> {
    let upload = core.ledger(|l| {
        l.open(
            "tenant",
            batch,
            Statement::new(CIRCUIT, 1, &public),
            public,
            None,
            &Prior::default(),
        )
    });
    Ok(upload?.expect("it needs a witness"))
}

pub fn try_open(core: &mut Core, cut: &Fixture, batch: u64) -> Result<Id, ApiError> {
    open_with(core, batch, public(cut, batch))
}

pub fn open(core: &mut Core, cut: &Fixture, batch: u64) -> Id {
    try_open(core, cut, batch).unwrap()
}

/// With a statement of its own. Returns the run.
pub fn submit(core: &mut Core, cut: &Fixture, batch: u64) -> Id {
    submit_statement(core, cut, batch, batch)
}

pub fn submit_statement(core: &mut Core, cut: &Fixture, batch: u64, statement: u64) -> Id {
    let (public, digest) = (public(cut, statement), Digest::default());
    let id = open_with(core, batch, public.clone()).unwrap();
    let slices = vec![SliceRef { bytes: 1, ..SliceRef::default() }; cut.slices.len()];
    let witness = Ok((slices, Stored::Inline(Default::default())));
    let submission = FinishedUpload { public, digest, witness };
    core.ledger(|l| l.submit("tenant", id, submission, &Prior::default())).unwrap();
    id
}

#[derive(Clone, Default)]
pub struct Store(pub BTreeMap<String, Vec<u8>>);

impl Store {
    pub fn follow(&mut self, core: &mut Core) {
        for action in core.actions() {
            let Action::Commit { number, writes } = action else { continue };
            self.apply(writes);
            core.committed(number);
        }
    }

    pub fn apply(&mut self, writes: Vec<Write>) {
        for write in writes {
            match write {
                Write::Put(key, value) => self.0.insert(key, value),
                Write::Delete(key) => self.0.remove(&key),
            };
        }
    }

    pub fn records(&self) -> anyhow::Result<Records> {
        Records::parse(self.0.clone().into_iter().collect())
    }

    /// Its circuit is in the archive already. It has read no archived page of verdicts.
    pub fn elect(&self, now: Time, cut: &Fixture) -> anyhow::Result<Core> {
        let mut records = self.records()?;
        records.proving.verdicts.expect_pages();
        let keys = [(name(cut), cut.key.clone())].into();
        let mut core = Core::recover(now, Policy::default(), [1; 32], records, keys);
        core.ledger(|ledger| ledger.circuits_archived("tenant", &[CIRCUIT]));
        Ok(core)
    }
}
