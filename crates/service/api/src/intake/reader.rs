//! Opening a circuit's file within the budget, and converting it if it is an R1CS.

use std::sync::Arc;

use shardproof_circuit::{Circuit, Conversion, Error, R1csChoice, R1csLayout};
use shardproof_coordinator::records::Cut;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, CircuitInfo, ErrorCode};
use shardproof_prover::{Appetite, ChunksMade, Setup, Slotting, key_conversion, log_rows};

use super::bad_request;
use super::keygen::{Budget, Revoked};
use super::registrar::{cores, refusal};
use super::spool::Spool;

/// Of one constraint of an R1CS, which is held whole.
const MAX_TERMS: u64 = 1 << 20;

pub struct Reader<'a> {
    pub budget: &'a Budget,
    pub revoked: &'a Revoked,
    pub spool: &'a Arc<Spool>,
    /// The layout should fit it.
    pub setup: &'a Setup,
    pub asked: Slotting,
    pub max_public_inputs: u32,
}

impl Reader<'_> {
    pub async fn open(&self, choice: R1csChoice) -> Result<Circuit, ApiError> {
        let (path, witnesses) = (self.spool.path().to_owned(), self.asked.witnesses);
        let setup = (self.setup.scheme(), self.setup.log_rows());
        let price = self.budget.run(0, 1, self.revoked, || Circuit::opening_bytes(path, MAX_TERMS));
        let (bytes, spool) = (price.await?.map_err(refusal)?, self.spool.clone());
        let open =
            move || Circuit::open_pinned(spool.file(), key_conversion(setup, choice, witnesses));
        let threads = cores().min(Conversion::PRICED_THREADS);
        let circuit =
            self.budget.run(bytes, threads, self.revoked, open).await?.map_err(refusal)?;
        self.check_public_inputs(&circuit).and(Ok(circuit))
    }

    fn check_public_inputs(&self, circuit: &Circuit) -> Result<(), ApiError> {
        let (public, most) = (circuit.public_inputs(), self.max_public_inputs);
        if public > most {
            return Err(bad_request(format!(
                "the circuit has {public} public inputs, and --max-public-inputs is {most}: \
                 make their hash public instead"
            )));
        }
        let (witnesses, room) =
            (self.asked.witnesses, CircuitInfo::room_for_witnesses(public as usize));
        if witnesses > room {
            return Err(bad_request(format!(
                "with {public} public inputs each, a batch has at most {room} witnesses, and not \
                 {witnesses}: ask for fewer, or make a hash of the inputs public instead"
            )));
        }
        Ok(())
    }

    /// With the logarithm of the slots that a new key gets.
    pub async fn anew(&self, choice: R1csChoice) -> Result<(Circuit, u8), ApiError> {
        let circuit = self.open(choice).await?;
        let log_slots =
            (self.setup.check_size(log_rows(&circuit), circuit.gates())).and_then(|()| {
                self.setup.log_slots(circuit.relation(), log_rows(&circuit), self.asked)
            });
        Ok((circuit, log_slots.map_err(refusal)?))
    }

    /// With the layout and the slots of a cut key that is lost. Those that would be chosen depend on
    /// the version and on the setup's size, so only making the key again can tell.
    /// If none give that key, it was from another setup, and the usual choice is as good as any.
    pub async fn as_for_key(&self, lost: Cut) -> Result<(Circuit, u8), ApiError> {
        let usual = self.anew(R1csChoice::default()).await?;
        let chosen = R1csLayout::of(usual.0.relation());
        if (chosen.is_some() || usual.1 > 0)
            && let Some(log_slots) = self.slots_of(lost, &usual).await?
        {
            return Ok((usual.0, log_slots));
        }
        for layout in R1csLayout::ALL.into_iter().filter(|&it| chosen.is_some_and(|own| own != it))
        {
            let other = match self.anew(R1csChoice::Given(layout)).await {
                Err(error) if error.code == ErrorCode::BadRequest => continue,
                other => other?,
            };
            // A file that is not an R1CS has one layout, whichever is asked for.
            if other.0.relation() != usual.0.relation()
                && let Some(log_slots) = self.slots_of(lost, &other).await?
            {
                return Ok((other.0, log_slots));
            }
        }
        Ok(usual)
    }

    /// A smaller setup may have given it fewer than a new key would get.
    async fn slots_of(
        &self,
        lost: Cut,
        (circuit, most): &(Circuit, u8),
    ) -> Result<Option<u8>, ApiError> {
        for log_slots in (0..=*most).rev() {
            if self.key_of(circuit, log_slots, lost.log_chunk).await? == Some(lost.key) {
                return Ok(Some(log_slots));
            }
        }
        Ok(None)
    }

    /// The digest of the circuit's cut key, unless it can have none with this setup.
    async fn key_of(
        &self,
        circuit: &Circuit,
        log_slots: u8,
        log_chunk: u8,
    ) -> Result<Option<Digest>, ApiError> {
        let Appetite { threads, bytes } =
            Appetite::of(circuit.relation(), circuit.gates(), circuit.variables(), cores());
        let (setup, circuit) = (self.setup.clone(), circuit.clone());
        let make = move || {
            ChunksMade::default().cut_keys(&setup, &circuit, log_slots, log_chunk, |_, _, _| Ok(()))
        };
        match self.budget.run(bytes, threads, self.revoked, make).await? {
            Ok(key) => Ok(Some(Digest::of(&key.to_bytes()))),
            Err(Error::Malformed(_)) => Ok(None),
            Err(error) => Err(refusal(error)),
        }
    }
}
