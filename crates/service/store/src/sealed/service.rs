//! Which service stores belong to, and whether it was founded in the place of another.
//!
//! A service is known by the deployment of its first cell. That id is drawn at random, so a service
//! that is founded again has another, and clients and markets can tell. But it has the same *name*:
//! a secret from the files of `configure`. Each [token](super::observers) ends with the deployment and
//! the time of its founding, under a MAC by that name. Of two with one name, the later must not serve.

use serde::{Deserialize, Serialize};

use super::marks::LogSegment;
use super::observers::{FIRST_PART, are_equal, key_of, mac};
use super::{Deployment, DurableLog};
use crate::Error;

const FOUNDED_AGAIN: &str = "a worker or a client has seen an earlier service with these keys, so \
    this one was founded in its place. Give the earlier stores, or, if those are lost, restore a \
    backup into empty ones. To go on with this one, run `shardproof restore --accept-loss`";

/// What a service's first cell tells the others, and its callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// What clients know it by. It is the deployment's id, unless these stores are a rehearsal's.
    pub id: [u8; 16],
    deployment: [u8; 16],
    /// When it began, in microseconds since 1970.
    since: u64,
    /// Whether a restore has given up all that came before.
    has_broken_with_the_past: bool,
}

impl Service {
    /// Makes a whole token of its first part. Every coordinator of the service has the same `name`.
    pub fn sign(&self, first: &str, name: &[u8; 32]) -> String {
        with_mac(&format!("{first}{}{:016x}", Deployment(self.deployment), self.since), name)
    }

    /// Whether an earlier service with one of these names made the token. Format 9 has the time of
    /// the mark in it, which is no earlier than the founding, and more digits before the MAC.
    fn comes_after(&self, token: &str, names: &[[u8; 32]]) -> Option<bool> {
        let time = u64::from_str_radix(token.get(FIRST_PART + 32..FIRST_PART + 48)?, 16).ok()?;
        let body = token.get(..token.len() - 32)?;
        Some(
            deployment_in(body)?.0 != self.deployment
                && (1..self.since).contains(&time)
                && names.iter().any(|name| are_equal(token, &with_mac(body, name))),
        )
    }
}

impl DurableLog {
    /// The service whose first cell this is.
    pub fn service(&self) -> Service {
        let (past, deployment) = (&self.past, self.deployment().0);
        Service {
            id: if past.may_be_rehearsal() { past.origin.to_be_bytes() } else { deployment },
            deployment,
            // A restore numbers its marks from its time.
            since: if past.stay.founded > 0 { past.stay.founded } else { past.excused.max(1) },
            has_broken_with_the_past: past.excused > 0,
        }
    }

    /// Fails if the token shows that the `service` of this cell was founded in the place of another.
    /// No term leads on these stores after that, until a restore.
    pub async fn hear_of_others(
        &self,
        token: &str,
        service: &Service,
        names: &[[u8; 32]],
    ) -> Result<(), Error> {
        // After a restore of every cell, this one may lead before the first has posted that news.
        let is_excused = service.has_broken_with_the_past || self.past.excused > 0;
        if is_excused || service.comes_after(token, names) != Some(true) {
            return Ok(());
        }
        let ours = self.progress().confirmed;
        self.stop(FOUNDED_AGAIN, LogSegment { nonce: !self.nonce, ..ours }).await
    }
}

fn deployment_in(body: &str) -> Option<Deployment> {
    let id = u128::from_str_radix(body.get(FIRST_PART..FIRST_PART + 32)?, 16).ok()?;
    Some(Deployment(id.to_be_bytes()))
}

fn with_mac(body: &str, name: &[u8; 32]) -> String {
    let of = deployment_in(body).unwrap_or_default();
    format!("{body}{}", &mac(of, body.as_bytes(), &key_of(name))[..32])
}
