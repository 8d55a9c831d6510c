//! Workers and clients as witnesses of the latest mark.
//!
//! Each keeps the latest *token* that it was given, and shows it when it returns. A token names a
//! mark that was stored and confirmed, so stores that lack it in [their past](super::past) have been
//! put back. It has a MAC, and names the origin of the stores. So nobody can stop the service with a
//! token that is made up, or of a rehearsal.
//!
//! A second part names the deployment and the time. It shows that a deployment which was founded
//! later with the same secret may have taken the place of lost stores. It also stands for the
//! bucket's address and the leader's URL. If either is the same too, it has.

use super::marks::Mark;
use super::seen::{MISTAKEN, Place};
use super::{Deployment, Sealed, Worth, is_visible};
use crate::Error;

const BEHIND: &str = "a worker or a client has seen later marks than the stores hold, so both \
    stores have been put back, or a restore has replaced them. Give the latest of both, or, if \
    those are lost, run `shardproof restore`";

/// The digits of a token's first part, which is all that an earlier version handed out.
const FIRST_PART: usize = 96;
/// Where the digits of the address begin. Earlier versions have the MAC there.
const PLACE: usize = FIRST_PART + 48;
/// The same for those of the URL.
const URL: usize = PLACE + 16;

impl Sealed {
    /// Whether the service may have been down just before this term, for all that this process knows.
    /// Both stores could then have been put back, and witnesses should be heard first.
    pub fn is_cold(&self) -> bool {
        self.is_cold
    }

    /// Whether this process has seen no leader before this term. It then knows only what its own
    /// disk says, which may have been put back with the stores.
    pub fn is_first_seen(&self) -> bool {
        self.is_first_seen
    }

    /// For the latest mark. All coordinators must have the same `secret`.
    pub fn token(&self, secret: &[u8; 32]) -> String {
        let (mark, [kept, present]) = (self.progress().confirmed, self.keys(secret));
        let first = self.token_of(&self.digits_of(self.past.origin, &kept), mark, &kept);
        let time = self.seen.time_of_latest(self.deployment());
        let place = self.digits_of_place(&present) + &digits_of_url(&self.seen.url, &present);
        dated(&first, self.deployment(), time, &place, &present)
    }

    /// The key that the stores keep, and that of the present secret. Other stores know only the latter.
    fn keys(&self, secret: &[u8; 32]) -> [[u8; 32]; 2] {
        let (kept, present) = (self.past.later.token_key, key_of(secret));
        [if kept == [0; 32] { present } else { kept }, present]
    }

    fn digits_of_place(&self, key: &[u8; 32]) -> String {
        let place = [self.seen.place().unwrap_or_default(), self.seen.host];
        mac(Deployment::default(), place.as_flattened(), key)[..16].into()
    }

    /// Fails if the token shows that the stores have lost some of their past. No term leads on them
    /// after that, until a restore.
    #[crate::boxed]
    pub async fn hear(&self, token: &str, secret: &[u8; 32]) -> Result<(), Error> {
        let parse = || {
            let number = u64::from_str_radix(token.get(16..32)?, 16).ok()?;
            Some(Mark { number, nonce: u128::from_str_radix(token.get(32..64)?, 16).ok()? })
        };
        let Some(mark) = parse() else { return Ok(()) };
        let is_news = !self.past.explains(mark);
        if !is_news && self.past.later.adopted == 0 {
            return Ok(());
        }
        let (origin, first) = (token.get(..16).unwrap_or_default(), token.get(..FIRST_PART));
        let is_ours = |key: &[u8; 32]| {
            let counts = self.past.origins().iter().any(|&it| origin == self.digits_of(it, key))
                || self.past.was_away_at(mark);
            counts && first.is_some_and(|it| are_equal(it, &self.token_of(origin, mark, key)))
        };
        let keys @ [_, present] = self.keys(secret);
        let time = self.time_of_another_deployment(token, &present);
        let is_before = |ours: u64| time.is_some_and(|time| (1..ours).contains(&time));
        // At other addresses that deployment may live on beside ours. So there it counts only while
        // a stop would hurt nobody.
        let is_replaced = async || {
            is_before(self.past.stay.founded)
                && (self.was_here(token, &present) || self.is_unused().await)
        };
        let why = if is_before(self.past.later.adopted) {
            MISTAKEN
        } else if is_news && (keys.iter().any(is_ours) || is_replaced().await) {
            BEHIND
        } else {
            return Ok(());
        };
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

    /// Whether no tenant has stored anything yet.
    async fn is_unused(&self) -> bool {
        let is_kept = |key: &String| is_visible(key) && (self.worth)(key) == Worth::Irreplaceable;
        !self.book.lock().await.records.keys().any(is_kept)
    }

    /// Whether the token names our bucket's address, or the URL of one of our coordinators.
    fn was_here(&self, token: &str, key: &[u8; 32]) -> bool {
        let has = |at: usize, digits: String| token.get(at..at + 16) == Some(&digits);
        has(PLACE, self.digits_of_place(key))
            || self.seen.urls.borrow().iter().any(|url| has(URL, digits_of_url(url, key)))
    }

    /// When the token was made, if another deployment made it with this key.
    fn time_of_another_deployment(&self, token: &str, key: &[u8; 32]) -> Option<u64> {
        let (first, second) = token.split_at_checked(FIRST_PART)?;
        let of = Deployment(u128::from_str_radix(second.get(..32)?, 16).ok()?.to_be_bytes());
        let time = u64::from_str_radix(second.get(32..48)?, 16).ok()?;
        let place = token.get(PLACE..token.len() - 32)?;
        let is_sound = || are_equal(token, &dated(first, of, time, place, key));
        (of != self.deployment() && is_sound()).then_some(time)
    }

    /// 16 digits that tell its origin, and then the number, the nonce and the MAC. So of two tokens
    /// that begin alike, the greater is the later.
    fn token_of(&self, origin: &str, Mark { number, nonce }: Mark, key: &[u8; 32]) -> String {
        let body = format!("{origin}{number:016x}{nonce:032x}");
        format!("{body}{}", &mac(self.deployment(), body.as_bytes(), key)[..32])
    }

    fn digits_of(&self, origin: u128, key: &[u8; 32]) -> String {
        mac(self.deployment(), &origin.to_le_bytes(), key)[..16].into()
    }
}

/// A whole token: the first part, the deployment, the mark's time and place, and a MAC of them all.
fn dated(first: &str, of: Deployment, time: u64, place: &str, key: &[u8; 32]) -> String {
    let body = format!("{first}{of}{time:016x}{place}");
    format!("{body}{}", &mac(of, body.as_bytes(), key)[..32])
}

fn digits_of_url(url: &Place, key: &[u8; 32]) -> String {
    mac(Deployment::default(), url, key)[..16].into()
}

fn mac(of: Deployment, bytes: &[u8], key: &[u8; 32]) -> String {
    blake3::keyed_hash(key, &[&of.0, bytes].concat()).to_string()
}

/// Hashes are compared in constant time.
fn are_equal(shown: &str, sound: &str) -> bool {
    blake3::hash(shown.as_bytes()) == blake3::hash(sound.as_bytes())
}

pub(super) fn key_of(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("shardproof token of a mark", secret)
}
