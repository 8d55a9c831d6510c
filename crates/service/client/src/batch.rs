//! The witnesses of one batch, as files on this machine.

use std::path::{Path, PathBuf};

use shardproof_circuit::{Digest, Witness};
use shardproof_protocol::api::max_witnesses;
use shardproof_prover::CutKey;
use shardproof_slicing::public_inputs;
use shardproof_verifier::format_public;

use crate::Error;

pub(crate) struct Batch {
    pub files: Vec<PathBuf>,
    pub witnesses: Vec<Witness>,
    /// Each witness's, one after another.
    pub public: Vec<String>,
}

impl Batch {
    pub fn open(key: &CutKey, files: &[impl AsRef<Path>]) -> Result<Self, Error> {
        let (given, most) = (files.len(), max_witnesses(key));
        if !(1..=most.into()).contains(&given) {
            let message = format!("a batch of this circuit has 1 to {most} witnesses, not {given}");
            return Err(Error::Input(message));
        }
        let files: Vec<_> = files.iter().map(|file| file.as_ref().to_owned()).collect();
        let (mut witnesses, mut public) = (Vec::new(), Vec::new());
        for file in &files {
            let witness = Witness::open(file).map_err(|error| Error::file(file, error))?;
            public.extend(public_inputs(key, &witness).map_err(|error| Error::file(file, error))?);
            witnesses.push(witness);
        }
        Ok(Self { files, witnesses, public: format_public(&public) })
    }

    /// The length of all its files.
    pub fn bytes(&self) -> u64 {
        self.witnesses.iter().map(|witness| Witness::file_bytes(witness.declared_len())).sum()
    }

    /// That of its files, laid end to end.
    pub async fn digest(&self) -> Result<Digest, Error> {
        crate::plain::hash_files(&self.files).await
    }
}
