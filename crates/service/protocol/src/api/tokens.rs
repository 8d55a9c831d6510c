//! Who may call the API.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The tenants file, which is TOML. A holder may have several tokens, so that one can be replaced.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tokens {
    /// They read everything but witnesses and circuits, and change nothing.
    pub operators: Vec<String>,
    /// They read workers, verdicts, evidence and receipts.
    pub markets: Vec<String>,
    /// Each sees only its own circuits and jobs.
    pub tenants: BTreeMap<String, Vec<String>>,
}
