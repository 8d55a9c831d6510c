//! How one judge gets a bundle from another, a piece at a time. A bundle has part of a witness, and
//! the market carries the pieces. So each is sealed (HPKE, RFC 9180) to a key that the asker signs.

use anyhow::{Context, Result, ensure};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_CHACHA20_POLY1305 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};
use serde::{Deserialize, Serialize};
use shardproof_accountable::Domain;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Identity, Signature};

/// Proxies often refuse a body of a megabyte. A shorter piece is the last.
pub(crate) const PIECE_BYTES: usize = 960 << 10;
/// With the encapsulated key and the tag.
pub(crate) const SEALED_BYTES: usize = KEY_BYTES + PIECE_BYTES + 16;
const KEY_BYTES: usize = 32;
/// How far a judge's clock may be from the market's.
const PASS_SECONDS: u64 = 3600;

/// That a judge has voted, and so should have the bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub(crate) worker: Address,
    pub(crate) request: Digest,
    pub(crate) holder: Address,
}

/// A judge's wish for one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plea {
    pub(crate) holding: Holding,
    pub(crate) offset: u64,
    pub(crate) asker: Address,
    key: [u8; KEY_BYTES],
    signature: Signature,
}

/// Opens the answer to one plea.
pub(crate) struct Opener(HpkePrivateKey);

impl Plea {
    pub(crate) fn sign(asker: &Identity, holding: Holding, offset: u64) -> Result<(Self, Opener)> {
        let (public, private) = SUITE.generate_key_pair()?;
        let (key, signature) = (public.0[..].try_into()?, Signature([0; 65]));
        let plea = Self { holding, offset, asker: asker.address(), key, signature };
        Ok((Self { signature: asker.sign(Domain::Plea, &plea.body()), ..plea }, Opener(private)))
    }

    /// No two pleas have the same.
    pub(crate) fn name(&self) -> Digest {
        Digest(self.key)
    }

    fn body(&self) -> Vec<u8> {
        let Holding { worker, request, holder } = self.holding;
        [&worker.0[..], &request.0, &holder.0, &self.offset.to_le_bytes(), &self.key].concat()
    }

    /// Only for a key that one of the `panel` has signed.
    pub(crate) fn seal(&self, panel: &[Address], piece: &[u8]) -> Result<Vec<u8>> {
        let is_signed = self.signature.is_by(self.asker, Domain::Plea, &self.body());
        ensure!(is_signed && panel.contains(&self.asker), "a plea is no judge's");
        let (secret, sealed) = SUITE.seal(&[], &[], piece, &HpkePublicKey(self.key.into()))?;
        Ok([secret.0, sealed].concat())
    }
}

impl Opener {
    pub(crate) fn open(self, sealed: &[u8]) -> Result<Vec<u8>> {
        let (secret, sealed) =
            sealed.split_at_checked(KEY_BYTES).context("a piece is cut short")?;
        let secret = EncapsulatedSecret(secret.into());
        SUITE.open(&secret, &[], &[], sealed, &self.0).context("a piece is damaged")
    }
}

/// Shows the market that a judge calls, so that no liar can get between two judges.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pass {
    judge: Address,
    time: u64,
    signature: Signature,
}

impl Pass {
    /// The header that has it, as JSON.
    pub(crate) const HEADER: &str = "shardproof-pass";

    pub(crate) fn sign(judge: &Identity, contract: Address, time: u64) -> Self {
        let signature = judge.sign(Domain::Pass, &Self::body(contract, time));
        Self { judge: judge.address(), time, signature }
    }

    /// Its signer, if it is for this contract and about this time.
    pub(crate) fn bearer(&self, contract: Address, now: u64) -> Option<Address> {
        let body = Self::body(contract, self.time);
        let is_recent = self.time.abs_diff(now) < PASS_SECONDS;
        (is_recent && self.signature.is_by(self.judge, Domain::Pass, &body)).then_some(self.judge)
    }

    fn body(contract: Address, time: u64) -> Vec<u8> {
        [&contract.0[..], &time.to_le_bytes()].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_judge_who_asked_can_read_a_piece() {
        let [judge, market] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let (panel, worker) = ([judge.address()], Address([3; 20]));
        let holding = Holding { worker, request: Digest([4; 32]), holder: worker };
        let (plea, opener) = Plea::sign(&judge, holding, 0).unwrap();
        let (strangers, other) = Plea::sign(&market, holding, 0).unwrap();
        for forged in [strangers, Plea { key: strangers.key, ..plea }] {
            assert!(forged.seal(&panel, b"witness").is_err());
        }
        let sealed = plea.seal(&panel, b"witness").unwrap();
        assert!(!sealed.windows(7).any(|it| it == b"witness") && other.open(&sealed).is_err());
        assert_eq!(opener.open(&sealed).unwrap(), b"witness");
    }

    #[test]
    fn a_pass_serves_one_contract_for_an_hour() {
        let (judge, contract) = (Identity::from_seed([1; 32]), Address([2; 20]));
        let pass = Pass::sign(&judge, contract, 1000);
        assert_eq!(pass.bearer(contract, 1001), Some(judge.address()));
        assert_eq!(pass.bearer(Address([3; 20]), 1001), None);
        assert_eq!(pass.bearer(contract, 1000 + PASS_SECONDS), None);
        assert_eq!(Pass { time: 9000, ..pass }.bearer(contract, 9000), None);
    }
}
