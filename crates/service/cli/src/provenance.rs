//! Telling the user whom a setup or a key asks them to trust.

use std::fmt;

use serde_json::Value;
use shardproof_protocol::api::CircuitInfo;
use shardproof_prover::Setup;
use shardproof_verifier::{VerifyingKey, opening::OpeningKey};

const INSECURE: &str = "the setup is insecure: its seed lets anyone forge proofs";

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
            ceremony: key.setup().ceremony().filter(|_| !insecure).map(Into::into),
            insecure,
        }
    }

    pub fn of_setup(setup: &Setup) -> Self {
        Self::new(&setup.opening_key(setup.log_rows()), setup.is_insecure())
    }

    /// Only for a key that this process has made, which checks the setup. See [`ForeignKey`].
    pub fn of_own_key(key: &VerifyingKey) -> Self {
        Self::new(&key.opening, key.insecure)
    }

    pub fn of_circuit(info: &CircuitInfo) -> Self {
        Self { setup: info.setup.clone(), ceremony: info.ceremony.clone(), insecure: info.insecure }
    }

    /// Warns unless the secret is that of a known public ceremony.
    pub fn warn(&self) {
        if self.insecure {
            tracing::warn!("{INSECURE}");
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

/// A key that was read from a file. Anybody can copy a ceremony's `τ·H` into a key with a trapdoor,
/// and nothing in a key shows what its commitments were made with. So it is named by its digest alone.
pub struct ForeignKey {
    digest: String,
    insecure: bool,
}

impl ForeignKey {
    /// Warns if the key admits to being insecure.
    pub fn new(key: &VerifyingKey) -> Self {
        if key.insecure {
            tracing::warn!("{INSECURE}");
        }
        Self { digest: key_digest(key), insecure: key.insecure }
    }

    /// Adds `key` and `insecure` to a JSON object.
    pub fn added_to(&self, mut object: Value) -> Value {
        object["key"] = self.digest.clone().into();
        object["insecure"] = self.insecure.into();
        object
    }
}

impl fmt::Display for ForeignKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {}", self.digest)
    }
}

/// What to compare, to know that a key is the one that you made.
pub fn key_digest(key: &VerifyingKey) -> String {
    key.digest().iter().map(|byte| format!("{byte:02x}")).collect()
}
