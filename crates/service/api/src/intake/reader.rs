//! Opening a circuit's file within the budget, and converting it if it is an R1CS.

use std::path::Path;

use shardproof_circuit::{Circuit, Conversion, Digest, KeptConstraints, R1csChoice};
use shardproof_protocol::api::ApiError;
use shardproof_prover::{Appetite, Setup, cut_keys};

use super::keygen::{Budget, Revoked};
use super::registrar::{cores, refusal};

/// Of one constraint of an R1CS, which is held whole.
const MAX_TERMS: u64 = 1 << 20;

pub struct Reader<'a> {
    pub budget: &'a Budget,
    pub revoked: &'a Revoked,
    pub path: &'a Path,
    /// The layout should fit it.
    pub setup: &'a Setup,
}

impl Reader<'_> {
    pub async fn open(&self, choice: R1csChoice) -> Result<Circuit, ApiError> {
        let (path, most_rows) = (self.path.to_owned(), 1 << self.setup.log_rows());
        let price = self.budget.run(0, 1, self.revoked, || Circuit::opening_bytes(path, MAX_TERMS));
        let (bytes, path) = (price.await?.map_err(refusal)?, self.path.to_owned());
        let open = move || Circuit::open_with(path, Conversion { most_rows, ..choice.into() });
        self.budget
            .run(bytes, cores().min(Conversion::PRICED_THREADS), self.revoked, open)
            .await?
            .map_err(refusal)
    }

    /// For a circuit whose cut key is lost, and had this digest. It may be from before the quintic
    /// layout, and only making that key again can tell.
    pub async fn as_for_key(&self, lost: Digest, log_chunk: u8) -> Result<Circuit, ApiError> {
        let usual = self.open(R1csChoice::default()).await?;
        if !KeptConstraints::go_with(usual.relation()) {
            return Ok(usual);
        }
        let earlier = self.open(R1csChoice::CheapestRowByRow { witnesses: 1 }).await?;
        let Appetite { threads, bytes } =
            Appetite::of(earlier.relation(), earlier.gates(), earlier.variables(), cores());
        let (setup, circuit) = (self.setup.clone(), earlier.clone());
        let make = move || cut_keys(&setup, &circuit, log_chunk, |_, _, _| Ok(()));
        match self.budget.run(bytes, threads, self.revoked, make).await? {
            Ok(key) if Digest::of(&key.to_bytes()) == lost => Ok(earlier),
            Err(error @ shardproof_circuit::Error::Io(_)) => Err(refusal(error)),
            _ => Ok(usual),
        }
    }
}
