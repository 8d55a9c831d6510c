//! Opening a circuit's file within the budget, and converting it if it is an R1CS.

use std::path::Path;

use shardproof_circuit::{Circuit, Conversion, Digest, Error, R1csChoice, R1csLayout};
use shardproof_protocol::api::{ApiError, ErrorCode};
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

    /// In the layout of a cut key that is lost, and had this digest. The layout that would be chosen
    /// depends on the version and on the setup's size, so only making the key again can tell.
    /// If no layout gives that key, it was from another setup, and the usual choice is as good as any.
    pub async fn as_for_key(&self, lost: Digest, log_chunk: u8) -> Result<Circuit, ApiError> {
        let usual = self.open(R1csChoice::default()).await?;
        let Some(chosen) = R1csLayout::of(usual.relation()) else { return Ok(usual) };
        if self.key_of(&usual, log_chunk).await? == Some(lost) {
            return Ok(usual);
        }
        for layout in R1csLayout::ALL.into_iter().filter(|&layout| layout != chosen) {
            let other = match self.open(R1csChoice::Given(layout)).await {
                Err(error) if error.code == ErrorCode::BadRequest => continue,
                other => other?,
            };
            // A file that is not an R1CS has one layout, whichever is asked for.
            if other.relation() != usual.relation()
                && self.key_of(&other, log_chunk).await? == Some(lost)
            {
                return Ok(other);
            }
        }
        Ok(usual)
    }

    /// The digest of the circuit's cut key, unless it can have none with this setup.
    async fn key_of(&self, circuit: &Circuit, log_chunk: u8) -> Result<Option<Digest>, ApiError> {
        let Appetite { threads, bytes } =
            Appetite::of(circuit.relation(), circuit.gates(), circuit.variables(), cores());
        let (setup, circuit) = (self.setup.clone(), circuit.clone());
        let make = move || cut_keys(&setup, &circuit, log_chunk, |_, _, _| Ok(()));
        match self.budget.run(bytes, threads, self.revoked, make).await? {
            Ok(key) => Ok(Some(Digest::of(&key.to_bytes()))),
            Err(Error::Malformed(_)) => Ok(None),
            Err(error) => Err(refusal(error)),
        }
    }
}
