//! Who may call the API.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const MIN_TOKEN_CHARS: usize = 16;
const MAX_NAME_CHARS: usize = 64;
/// The rest of the fleet is always left for the patient.
const MOST_RESERVED: f64 = 0.8;
const LEAST_SHARE: f64 = 0.0001;
const LONGEST_TARGET_S: f64 = 86_400.0;
const HASHED: &str = "sha256:";

/// The tenants file, which is TOML. A holder may have several tokens, so that one can be replaced.
/// Each is listed as `sha256:` and its hash in hexadecimal, or else as it is.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tokens {
    /// They read everything but witnesses and circuits, and change nothing of a tenant that has a token.
    pub operators: Vec<String>,
    /// They read workers, verdicts, evidence and receipts.
    pub markets: Vec<String>,
    /// They read verdicts and evidence.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub judges: Vec<String>,
    /// Each sees only its own circuits and jobs.
    pub tenants: BTreeMap<String, Vec<String>>,
    /// By tenant. They read what it does, and change nothing.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub readers: BTreeMap<String, Vec<String>>,
    /// By tenant. The others are patient.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub reservations: BTreeMap<String, Reservation>,
    /// By tenant. The others keep all that they do not delete.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub keeping: BTreeMap<String, Keeping>,
}

/// How much of its past the operator lets one tenant keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keeping {
    /// Batches and spans are deleted once they have been published for so long.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub days: Option<f64>,
    /// Further batches are refused until it deletes some.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub most_batches: Option<NonZeroU64>,
}

impl Keeping {
    /// Its `days`, if they are a time.
    pub fn retention(self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.days? * 86_400.0).ok().filter(|it| it.as_secs() > 0)
    }
}

/// What the operator promises one tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reservation {
    /// Its part of the fleet. Those without one divide what the others leave.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub share: Option<f64>,
    /// How long a job should take from its acknowledgement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target_s: Option<f64>,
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
            .chain(self.readers.values_mut())
    }

    /// The same holders, with every token hashed. An error never quotes a token.
    pub fn hashed(mut self) -> Result<Self, String> {
        if let Some(name) = self.tenants.keys().find(|name| !Self::is_name(name)) {
            return Err(format!("{name:?} is not 1 to {MAX_NAME_CHARS} of a-z, 0-9, _ and -"));
        }
        self.shares()?;
        let mut named = self.readers.keys().chain(self.keeping.keys());
        if let Some(name) = named.find(|&name| !self.tenants.contains_key(name)) {
            return Err(format!("{name:?} is under [readers] or [keeping], but not [tenants]"));
        }
        let is_wrong = |it: &Keeping| it.days.is_some() && it.retention().is_none();
        if let Some((name, _)) = self.keeping.iter().find(|(_, it)| is_wrong(it)) {
            return Err(format!("the days of {name} must be above 0. To keep all, leave them out"));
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

    /// The share and the target of each tenant that has a reservation.
    pub fn shares(&self) -> Result<BTreeMap<String, (f64, Option<Duration>)>, String> {
        let given = Vec::from_iter(self.reservations.values().filter_map(|it| it.share));
        let (sum, others) = (given.iter().sum::<f64>(), self.reservations.len() - given.len());
        let mut shares = BTreeMap::new();
        for (name, Reservation { share, target_s }) in &self.reservations {
            let fault = if !self.tenants.contains_key(name) {
                format!("{name:?} has a reservation, but is not under [tenants]")
            } else if share.is_some_and(|it| !(LEAST_SHARE..=MOST_RESERVED).contains(&it)) {
                format!("the share of {name} must be from {LEAST_SHARE} to {MOST_RESERVED}")
            } else if target_s.is_some_and(|it| !(0.001..=LONGEST_TARGET_S).contains(&it)) {
                format!("the target_s of {name} must be from 0.001 to {LONGEST_TARGET_S}")
            } else {
                let share = share.unwrap_or((MOST_RESERVED - sum) / others as f64);
                shares.insert(name.clone(), (share, target_s.map(Duration::from_secs_f64)));
                continue;
            };
            return Err(fault);
        }
        // Decimal shares need not add up exactly.
        if sum + others as f64 * LEAST_SHARE > MOST_RESERVED + 1e-9 {
            let rest = if others > 0 { ", with some left for those who name none" } else { "" };
            return Err(format!(
                "the shares add up to {sum:.4}; {MOST_RESERVED} is the most{rest}"
            ));
        }
        Ok(shares)
    }

    /// Whether a tenant may be called so. Names become parts of keys in the stores.
    pub fn is_name(name: &str) -> bool {
        (1..=MAX_NAME_CHARS).contains(&name.len())
            && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'))
    }
}
