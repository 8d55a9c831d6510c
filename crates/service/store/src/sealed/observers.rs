//! Workers and clients as observers of the latest mark.
//!
//! Each keeps the latest *token* that it was given, and shows it when it returns. A token names a
//! mark that was stored and confirmed, so stores that lack it in [their past](super::past) have been
//! put back. It has a MAC, and names the origin of the stores. So nobody can stop the service with a
//! token that is made up, or of a rehearsal.
//!
//! A second part names [the service](super::service).

use super::marks::LogSegment;
use super::{Deployment, DurableLog};
use crate::Error;

const BEHIND: &str = "a worker or a client has seen later marks than the stores hold, so both \
    stores have been put back, or a restore has replaced them. Give the latest of both, or, if \
    those are lost, run `shardproof restore`";

/// The digits of a token's first part.
pub(super) const FIRST_PART: usize = 96;

impl DurableLog {
    /// Whether the service may have been down just before this term, for all that this process knows.
    /// Both stores could then have been put back, and observers should be heard first.
    pub fn is_cold(&self) -> bool {
        self.is_cold
    }

    /// Whether this process has seen no leader before this term. It then knows only what its own
    /// disk says, which may have been put back with the stores.
    pub fn is_first_seen(&self) -> bool {
        self.is_first_seen
    }

    /// The first part of that for the latest mark. All coordinators must have the same `secret`.
    pub fn token(&self, secret: &[u8; 32]) -> String {
        let (mark, [kept, _]) = (self.progress().confirmed, self.keys(secret));
        self.token_of(&self.digits_of(self.past.origin, &kept), mark, &kept)
    }

    /// The key that the stores keep, and that of the present secret. Other stores know only the latter.
    fn keys(&self, secret: &[u8; 32]) -> [[u8; 32]; 2] {
        let (kept, present) = (self.past.later.token_key, key_of(secret));
        [if kept == [0; 32] { present } else { kept }, present]
    }

    /// Fails if the token shows that the stores have lost some of their past. No term leads on them
    /// after that, until a restore.
    #[crate::boxed]
    pub async fn hear(&self, token: &str, secret: &[u8; 32]) -> Result<(), Error> {
        let parse = || {
            let number = u64::from_str_radix(token.get(16..32)?, 16).ok()?;
            Some(LogSegment { number, nonce: u128::from_str_radix(token.get(32..64)?, 16).ok()? })
        };
        let Some(mark) = parse().filter(|&mark| !self.past.explains(mark)) else { return Ok(()) };
        let (origin, first) = (token.get(..16).unwrap_or_default(), token.get(..FIRST_PART));
        let is_ours = |key: &[u8; 32]| {
            let counts = self.past.origins().iter().any(|&it| origin == self.digits_of(it, key))
                || self.past.was_away_at(mark);
            counts && first.is_some_and(|it| are_equal(it, &self.token_of(origin, mark, key)))
        };
        if self.keys(secret).iter().any(is_ours) { self.stop(BEHIND, mark).await } else { Ok(()) }
    }

    /// Raises the alarm, since an observer has seen a `mark` that these stores lack. It always fails.
    pub(super) async fn stop(&self, why: &str, mark: LogSegment) -> Result<(), Error> {
        // It is no news if it is our successor's, or a rival's.
        self.term.commit(Vec::new()).await?;
        self.check_owner().await?;
        let refusal = Error::Refused(why.into());
        // The term must not end before the alarm is written.
        let _alarming = self.alarming.lock().await;
        if self.progress().refusal.replace(refusal.clone()).is_none() {
            tracing::error!("{why}");
            self.seen.insist(self.deployment(), mark, self.past.origin);
            let next = self.book.lock().await.head.next;
            self.marks.raise_alarm(mark.max(next)).await;
        }
        Err(refusal)
    }

    /// 16 digits that tell its origin, and then the number, the nonce and the MAC. So of two tokens
    /// that begin alike, the greater is the later.
    fn token_of(
        &self,
        origin: &str,
        LogSegment { number, nonce }: LogSegment,
        key: &[u8; 32],
    ) -> String {
        let body = format!("{origin}{number:016x}{nonce:032x}");
        format!("{body}{}", &mac(self.deployment(), body.as_bytes(), key)[..32])
    }

    fn digits_of(&self, origin: u128, key: &[u8; 32]) -> String {
        mac(self.deployment(), &origin.to_le_bytes(), key)[..16].into()
    }
}

pub(super) fn mac(of: Deployment, bytes: &[u8], key: &[u8; 32]) -> String {
    blake3::keyed_hash(key, &[&of.0, bytes].concat()).to_string()
}

/// Hashes are compared in constant time.
pub(super) fn are_equal(shown: &str, sound: &str) -> bool {
    blake3::hash(shown.as_bytes()) == blake3::hash(sound.as_bytes())
}

pub(super) fn key_of(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("shardproof token of a mark", secret)
}
