//! Who may call the API.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const MIN_TOKEN_CHARS: usize = 16;
const MAX_NAME_CHARS: usize = 64;
const HASHED: &str = "sha256:";

/// The tenants file, which is TOML. A holder may have several tokens, so that one can be replaced.
/// Each is listed as `sha256:` and its hash in hexadecimal, or else as it is.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tokens {
    /// They read everything but witnesses and circuits, and change nothing.
    pub operators: Vec<String>,
    /// They read workers, verdicts, evidence and receipts.
    pub markets: Vec<String>,
    /// They read verdicts and evidence.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub judges: Vec<String>,
    /// Each sees only its own circuits and jobs.
    pub tenants: BTreeMap<String, Vec<String>>,
}

impl Tokens {
    /// A new token. It has 128 random bits, so its hash needs no salt and need not be slow.
    pub fn draw() -> String {
        hex::encode(rand::random::<[u8; 16]>())
    }

    /// How a token that a caller shows is listed.
    pub fn hash(token: &str) -> String {
        format!("{HASHED}{}", hex::encode(Sha256::digest(token)))
    }

    /// Every holder's list.
    pub fn lists(&mut self) -> impl Iterator<Item = &mut Vec<String>> {
        [&mut self.operators, &mut self.markets, &mut self.judges]
            .into_iter()
            .chain(self.tenants.values_mut())
    }

    /// The same holders, with every token hashed. An error never quotes a token.
    pub fn hashed(mut self) -> Result<Self, String> {
        if let Some(name) = self.tenants.keys().find(|name| !Self::is_name(name)) {
            return Err(format!("{name:?} is not 1 to {MAX_NAME_CHARS} of a-z, 0-9, _ and -"));
        }
        let mut seen = std::collections::BTreeSet::new();
        for entry in self.lists().flatten() {
            let is_token =
                entry.len() >= MIN_TOKEN_CHARS && entry.bytes().all(|b| b.is_ascii_graphic());
            *entry = match entry.strip_prefix(HASHED).map(hex::decode) {
                Some(Ok(hash)) if hash.len() == 32 => entry.to_ascii_lowercase(),
                Some(_) => return Err(format!("{HASHED} must be followed by 64 hex digits")),
                None if is_token => Self::hash(entry),
                None => {
                    return Err(format!(
                        "a token is not {MIN_TOKEN_CHARS} or more printable characters"
                    ));
                }
            };
            if !seen.insert(entry.clone()) {
                return Err(format!("the token with the hash {entry} is listed twice"));
            }
        }
        Ok(self)
    }

    /// Whether a tenant may be called so. Names become parts of keys in the stores.
    pub fn is_name(name: &str) -> bool {
        (1..=MAX_NAME_CHARS).contains(&name.len())
            && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'))
    }
}
