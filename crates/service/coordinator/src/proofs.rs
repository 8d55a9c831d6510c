//! Proofs in storage. One that is read back is believed only once it has been verified again.

use std::sync::Arc;

use anyhow::{Context, ensure};
use shardproof_prover::CutKey;
use shardproof_verifier::{Fr, Proof, VerifiedProof, format_public, parse_public, verify};

use crate::{
    Workshop, keys,
    records::{ProofRecord, Statement, Stored},
    setback::Setback,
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
    pub(crate) async fn save(
        shop: &Workshop,
        RunSpec { circuit, witnesses, .. }: &RunSpec,
        public: &[Fr],
        proof: &VerifiedProof,
    ) -> Result<Self, Setback> {
        let record = ProofRecord { public: format_public(public), proof: proof.proof().to_bytes() };
        let stored = Stored::save(&shop.blobs, keys::PROOFS, &record).await?;
        Ok(Self { statement: Statement::new(*circuit, *witnesses, public), stored, record })
    }

    /// `key` must be that of the statement's circuit.
    pub async fn load(
        shop: &Workshop,
        key: &Arc<CutKey>,
        statement: Statement,
        stored: &Stored,
    ) -> Result<Self, Setback> {
        let (key, stored) = (key.clone(), stored.clone());
        let record: ProofRecord = stored.load(&shop.blobs).await?;
        let check = move || {
            let public = parse_public(&record.public)?;
            let proof = Proof::from_bytes(&key.verifying, &record.proof)?;
            let witnesses = proof.layout(&key.verifying).map_or(0, |layout| layout.witnesses());
            let is_stated =
                Statement::new(statement.circuit, witnesses as u8, &public) == statement;
            ensure!(is_stated, "it is the proof of another statement");
            verify(&key.verifying, &public, &proof).context("it does not verify")?;
            Ok(Self { statement, stored, record })
        };
        shop.compute(check).await?.map_err(Setback::lost)
    }

    /// The first of `candidates` that is a proof of the statement.
    pub async fn find(
        shop: &Workshop,
        key: &Arc<CutKey>,
        statement: Statement,
        candidates: &[Stored],
    ) -> Result<Option<Self>, Setback> {
        for stored in candidates {
            match Self::load(shop, key, statement, stored).await {
                Err(error @ (Setback::Lost(_) | Setback::Bug(_))) => {
                    tracing::error!(statement = %statement.digest, "a stored proof is damaged: {error:#}");
                }
                proved => return proved.map(Some),
            }
        }
        Ok(None)
    }

    /// What it proves.
    pub fn statement(&self) -> Statement {
        self.statement
    }

    /// What a job's record holds of it.
    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    /// Without the record, which may be large. A job needs only to know where that is stored.
    pub(crate) fn lightened(self) -> Self {
        Self { record: ProofRecord { public: Vec::new(), proof: Vec::new() }, ..self }
    }

    /// The proof and its public inputs.
    pub fn into_record(self) -> ProofRecord {
        self.record
    }
}
