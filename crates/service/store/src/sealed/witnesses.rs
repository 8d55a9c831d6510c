//! Workers and clients as witnesses of the latest mark.
//!
//! Each keeps the latest *token* that it was given, and shows it when it returns. A token names a
//! mark that was stored and confirmed, so stores that lack it in [their past](super::past) have been
//! put back. It has a MAC, and names the origin of the stores. So nobody can stop the service with a
//! token that is made up, or of a rehearsal.

use super::Sealed;
use super::marks::Mark;
use crate::Error;

const BEHIND: &str = "a worker or a client has seen later marks than the stores hold, so both \
    stores have been put back, or a restore has replaced them. Give the latest of both, or, if those are lost, run `shardproof \
    restore`";

impl Sealed {
    /// Whether the service may have been down just before this term, for all that this process knows.
    /// Both stores could then have been put back, and witnesses should be heard first.
    pub fn is_cold(&self) -> bool {
        self.is_cold
    }

    /// For the latest mark. All coordinators must have the same `secret`.
    pub fn token(&self, secret: &[u8; 32]) -> String {
        let progress = self.progress();
        let (mark, origin) = (progress.confirmed, progress.origin);
        drop(progress);
        self.token_of(origin, mark, secret)
    }

    /// Fails if the token shows that the stores have lost some of their past. No term leads on them
    /// after that, until a restore.
    pub async fn hear(&self, token: &str, secret: &[u8; 32]) -> Result<(), Error> {
        let parse = || {
            let number = u64::from_str_radix(token.get(16..32)?, 16).ok()?;
            Some(Mark { number, nonce: u128::from_str_radix(token.get(32..64)?, 16).ok()? })
        };
        let Some(mark) = parse().filter(|&mark| !self.past.explains(mark)) else { return Ok(()) };
        // Hashes are compared in constant time.
        let hash = |token: &str| blake3::hash(token.as_bytes());
        let is_sound = |&origin: &u128| hash(token) == hash(&self.token_of(origin, mark, secret));
        let Some(origin) = self.past.origins().into_iter().find(is_sound) else { return Ok(()) };
        // It is no news if it is our successor's, or a rival's.
        self.term.commit(Vec::new()).await?;
        self.check_owner().await?;
        let refusal = Error::Refused(BEHIND.into());
        if self.progress().refusal.replace(refusal.clone()).is_none() {
            tracing::error!("{BEHIND}");
            self.seen.insist(self.deployment(), mark, origin);
            // The term must not end before the alarm is written.
            let _marking = self.marking.lock().await;
            let next = self.book.lock().await.head.next;
            self.marks.raise_alarm(mark.max(next)).await;
        }
        Err(refusal)
    }

    /// 16 digits that tell its origin, and then the number, the nonce and the MAC. So of two tokens
    /// that begin alike, the greater is the later.
    fn token_of(&self, origin: u128, Mark { number, nonce }: Mark, secret: &[u8; 32]) -> String {
        let origin = &self.mac(&origin.to_le_bytes(), secret)[..16];
        let body = format!("{origin}{number:016x}{nonce:032x}");
        format!("{body}{}", &self.mac(body.as_bytes(), secret)[..32])
    }

    fn mac(&self, bytes: &[u8], secret: &[u8; 32]) -> String {
        let key = blake3::derive_key("shardproof token of a mark", secret);
        blake3::keyed_hash(&key, &[&self.deployment().0, bytes].concat()).to_string()
    }
}
