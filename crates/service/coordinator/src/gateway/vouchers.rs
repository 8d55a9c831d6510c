//! Lets a worker fetch an input from a coordinator that does not lead.
//!
//! Only the leader knows what a worker was assigned. So it signs a *voucher* for each input, which
//! names the worker, the blob and an expiry. Any coordinator can check that, and serves it only a
//! few times. It takes the place of a presigned URL, whose uses an ordinary S3 does not limit.

use std::collections::BTreeMap;
use std::sync::Mutex;

use shardproof_digest::Digest;
use shardproof_protocol::wire::VOUCHER_PREFIX;
use shardproof_protocol::{Address, Source};

/// Only a ban or a revocation withdraws a voucher, so it is short-lived.
const LIFE_SECONDS: u64 = 600;
/// At each coordinator. A worker tries again once if its connection has died.
const USES: u8 = 2;

pub(super) struct Vouchers {
    key: [u8; 32],
    /// How often each was shown here, by its expiry and its MAC.
    shown: Mutex<BTreeMap<(u64, [u8; 32]), u8>>,
}

impl Vouchers {
    /// All coordinators must have the same `secret`.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self {
            key: blake3::derive_key("shardproof voucher for an input", secret),
            shown: Mutex::default(),
        }
    }

    /// `now` is in seconds since 1970.
    pub fn sign(
        &self,
        worker: Address,
        Source { digest, key, bytes }: &Source,
        now: u64,
    ) -> String {
        let terms = format!("{}:{:x}:{bytes}:{key}", now + LIFE_SECONDS, rand::random::<u32>());
        format!("{VOUCHER_PREFIX}{}:{terms}", self.mac(worker, *digest, &terms))
    }

    /// Uses it once. `None` if it is forged, expired, used up, or for another worker or input.
    pub fn redeem(
        &self,
        worker: Address,
        digest: Digest,
        voucher: &str,
        now: u64,
    ) -> Option<Source> {
        let (mac, terms) = voucher.strip_prefix(VOUCHER_PREFIX)?.split_once(':')?;
        // Hashes are compared in constant time.
        let mac =
            blake3::Hash::from_hex(mac).ok().filter(|it| *it == self.mac(worker, digest, terms))?;
        let [expiry, _nonce, bytes, key] = Vec::from_iter(terms.splitn(4, ':'))[..] else {
            return None;
        };
        let expiry = expiry.parse().ok().filter(|&expiry| now < expiry)?;
        let mut shown = self.shown.lock().expect("no holder panics");
        shown.extract_if(..(now, [0; 32]), |_, _| true).for_each(drop);
        let uses = shown.entry((expiry, mac.into())).or_default();
        *uses = uses.saturating_add(1);
        (*uses <= USES).then_some(Source { digest, key: key.into(), bytes: bytes.parse().ok()? })
    }

    fn mac(&self, worker: Address, digest: Digest, terms: &str) -> blake3::Hash {
        blake3::keyed_hash(&self.key, &[&worker.0[..], &digest.0, terms.as_bytes()].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voucher_expires_and_is_then_forgotten() {
        let (vouchers, worker) = (Vouchers::new(&[1; 32]), Address([2; 20]));
        let source = Source { digest: Digest([3; 32]), key: "a:b@1-9".into(), bytes: 8 };
        let redeem = |voucher: &str, now| vouchers.redeem(worker, source.digest, voucher, now);
        let (early, late) =
            (vouchers.sign(worker, &source, 0), vouchers.sign(worker, &source, 100));
        assert_eq!(redeem(&early, LIFE_SECONDS - 1), Some(source.clone()));
        assert_eq!(redeem(&early, LIFE_SECONDS), None);
        assert!(redeem(&late, LIFE_SECONDS + 1).is_some());
        assert_eq!(vouchers.shown.lock().unwrap().len(), 1);
    }
}
