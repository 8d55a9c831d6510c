//! Telling the user whom a setup or a key asks them to trust.

use std::fmt;

use serde_json::Value;
use shardproof_protocol::api::CircuitInfo;
use shardproof_prover::Setup;
use shardproof_verifier::{VerifyingKey, opening::OpeningKey};

/// Where a setup's secret came from. It is shown as a phrase, such as "the Hermez ceremony".
pub struct Provenance {
    setup: String,
    ceremony: Option<String>,
    insecure: bool,
}

impl Provenance {
    fn new(key: &OpeningKey, insecure: bool) -> Self {
        Self {
            setup: key.fingerprint(),
            ceremony: key.setup().ceremony().map(Into::into),
            insecure,
        }
    }

    pub fn of_setup(setup: &Setup) -> Self {
        Self::new(&setup.opening_key(setup.log_rows()), setup.is_insecure())
    }

    pub fn of_key(key: &VerifyingKey) -> Self {
        Self::new(&key.opening, key.insecure)
    }

    pub fn of_circuit(info: &CircuitInfo) -> Self {
        Self { setup: info.setup.clone(), ceremony: info.ceremony.clone(), insecure: info.insecure }
    }

    /// Warns unless the secret is that of a known public ceremony.
    pub fn warn(&self) {
        if self.insecure {
            tracing::warn!("the setup is insecure: its seed lets anyone forge proofs");
        } else if self.ceremony.is_none() {
            tracing::warn!(
                "setup {} is of no known public ceremony: whoever knows its secret can forge proofs",
                self.setup
            );
        }
    }

    /// Adds `setup`, `ceremony` and `insecure` to a JSON object.
    pub fn added_to(&self, mut object: Value) -> Value {
        object["setup"] = self.setup.clone().into();
        object["ceremony"] = self.ceremony.clone().into();
        object["insecure"] = self.insecure.into();
        object
    }
}

impl fmt::Display for Provenance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.ceremony {
            _ if self.insecure => write!(f, "an insecure seed (setup {})", self.setup),
            Some(name) => write!(f, "the {name} ceremony"),
            None => write!(f, "an unknown ceremony (setup {})", self.setup),
        }
    }
}
