//! Proofs in storage. One that is read back is believed only once it has been verified again.

use anyhow::{Context, ensure};
use shardproof_prover::CutKey;
use shardproof_verifier::{Fr, Proof, VerifiedProof, format_public, parse_public, verify};

use crate::{
    keys,
    records::{ProofRecord, Statement, Stored},
    spec::RunSpec,
};

/// A saved proof that this process has verified, for this statement. Only this module makes one,
/// and a job is proved only by one.
#[derive(Clone, Debug)]
pub struct Proved {
    statement: Statement,
    stored: Stored,
    record: ProofRecord,
}

impl Proved {
    /// The record of a run's proof, and a function that takes the place where it was saved.
    pub fn once_saved(
        RunSpec { circuit, witnesses, .. }: &RunSpec,
        public: &[Fr],
        proof: &VerifiedProof,
    ) -> (ProofRecord, impl FnOnce(Stored) -> Self + use<>) {
        let record = ProofRecord { public: format_public(public), proof: proof.proof().to_bytes() };
        let statement = Statement::new(*circuit, *witnesses, public);
        (record.clone(), move |stored| Self { statement, stored, record })
    }

    /// Verifies a record that was read from `stored`. `key` must be that of the statement's circuit.
    pub fn verify(
        key: &CutKey,
        statement: Statement,
        stored: Stored,
        record: ProofRecord,
    ) -> anyhow::Result<Self> {
        let public = parse_public(&record.public)?;
        let proof = Proof::from_bytes(&key.verifying, &record.proof)?;
        let witnesses = proof.witnesses(&key.verifying);
        let is_stated = Statement::new(statement.circuit, witnesses as u16, &public) == statement;
        ensure!(is_stated, "it is the proof of another statement");
        verify(&key.verifying, &public, &proof).context("it does not verify")?;
        Ok(Self { statement, stored, record })
    }

    /// What it proves.
    pub fn statement(&self) -> Statement {
        self.statement
    }

    /// What a job's record holds of it.
    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    /// Whether this batch may name it. A blob goes when its batch is deleted, so each has its own.
    pub fn is_own(&self, tenant: &str, batch: u64) -> bool {
        let Stored::Blob { key, .. } = &self.stored else { return true };
        key.starts_with(&keys::proofs_of(tenant, batch))
    }

    /// The same proof, once its record has been saved there too.
    pub fn saved_again(self, stored: Stored) -> Self {
        Self { stored, ..self }
    }

    /// The proof and its public inputs.
    pub fn record(&self) -> &ProofRecord {
        &self.record
    }

    /// Without the record, which may be large. A job needs only to know where that is stored.
    pub fn lightened(self) -> Self {
        Self { record: ProofRecord { public: Vec::new(), proof: Vec::new() }, ..self }
    }

    /// The same, for good.
    pub fn into_record(self) -> ProofRecord {
        self.record
    }
}
