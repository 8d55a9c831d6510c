//! Keys and signatures: ECDSA on secp256k1 over Keccak-256, as Ethereum has them.
//!
//! Whatever is signed starts with a tag for its purpose and the signer's address, so a signature
//! that was made for one purpose means nothing for another.

use core::fmt;

use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey, SecretKey};
use sha3::{Digest, Keccak256};

use crate::{Address, Signature};

/// Ethereum's `v` is the parity of a point, plus this.
const V_OFFSET: u8 = 27;

/// What a signature is for.
#[derive(Clone, Copy)]
pub enum Domain {
    /// A worker's answer.
    Reply,
    /// A worker's opening of a session.
    Login,
    /// A market's admission of a worker.
    Ticket,
    /// A coordinator's account of a run.
    Receipt,
    /// A coordinator's word to one worker about its pay.
    Note,
    /// A worker's naming of its owner, to a contract that holds stakes.
    Stake,
    /// A judge's naming of the worker that its vote is against.
    Vote,
    /// A judge's wish for a piece of another's bundle.
    Plea,
    /// A judge's call on its market.
    Pass,
}

impl Domain {
    /// Each tag ends with its only zero byte, so none is the start of another.
    fn message(self, signer: Address, body: &[u8]) -> Message {
        let tag = match self {
            Self::Reply => "shardproof/1/reply\0",
            Self::Login => "shardproof/1/login\0",
            Self::Ticket => "shardproof/1/ticket\0",
            Self::Receipt => "shardproof/1/receipt\0",
            Self::Note => "shardproof/1/note\0",
            Self::Stake => "shardproof/1/stake\0",
            Self::Vote => "shardproof/1/vote\0",
            Self::Plea => "shardproof/1/plea\0",
            Self::Pass => "shardproof/1/pass\0",
        };
        let hash = Keccak256::new().chain_update(tag).chain_update(signer.0).chain_update(body);
        Message::from_digest(hash.finalize().into())
    }
}

/// The secret key of a worker, a coordinator or a market.
#[derive(Clone)]
pub struct Identity {
    secret: SecretKey,
    address: Address,
}

impl Identity {
    /// The same seed gives the same identity. Any 32 bytes will do.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let hashed = Keccak256::digest(seed).into();
        Self::from_secret(hashed).unwrap_or_else(|| Self::from_seed(hashed))
    }

    /// `None` unless the bytes are a secp256k1 secret key.
    pub fn from_secret(bytes: [u8; 32]) -> Option<Self> {
        let secret = SecretKey::from_secret_bytes(bytes).ok()?;
        Some(Self { secret, address: address_of(&secret.public_key()) })
    }

    /// The inverse of [`Self::from_secret`], for deriving other keys.
    pub fn secret(&self) -> [u8; 32] {
        self.secret.to_secret_bytes()
    }

    /// The name by which the service and Ethereum know it.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Signs `body` for one purpose.
    pub fn sign(&self, domain: Domain, body: &[u8]) -> Signature {
        let message = domain.message(self.address, body);
        let (id, compact) =
            RecoverableSignature::sign_ecdsa_recoverable(message, &self.secret).serialize_compact();
        let mut bytes = [V_OFFSET + id.to_u8(); 65];
        bytes[..64].copy_from_slice(&compact);
        Signature(bytes)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.address).finish()
    }
}

impl Signature {
    /// Whether `signer` signed `body` for this purpose.
    pub fn is_by(&self, signer: Address, domain: Domain, body: &[u8]) -> bool {
        self.recover(domain.message(signer, body)) == Some(signer)
    }

    fn recover(&self, message: Message) -> Option<Address> {
        let [compact @ .., v] = self.0;
        let parity = v.checked_sub(V_OFFSET).filter(|&parity| parity < 2)?;
        let signature =
            RecoverableSignature::from_compact(&compact, RecoveryId::from_u8_masked(parity))
                .ok()?;
        // Only the low `s`, as in EIP-2, so that nobody can make a second signature from a first.
        let mut low = signature.to_standard();
        low.normalize_s();
        let key = signature.recover(message).ok().filter(|_| low == signature.to_standard())?;
        Some(address_of(&key))
    }
}

fn address_of(key: &PublicKey) -> Address {
    let hash = Keccak256::digest(&key.serialize_uncompressed()[1..]);
    Address(core::array::from_fn(|i| hash[12 + i]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_serves_one_purpose_and_every_byte_of_it_counts() {
        let identity = Identity::from_seed([1; 32]);
        let domains = [
            Domain::Reply,
            Domain::Login,
            Domain::Ticket,
            Domain::Receipt,
            Domain::Note,
            Domain::Stake,
            Domain::Vote,
            Domain::Plea,
            Domain::Pass,
        ];
        for (i, made_for) in domains.into_iter().enumerate() {
            let signature = identity.sign(made_for, b"body");
            for (j, used_for) in domains.into_iter().enumerate() {
                assert_eq!(signature.is_by(identity.address(), used_for, b"body"), i == j);
            }
            for at in 0..65 {
                let mut changed = signature;
                changed.0[at] ^= 4;
                assert!(!changed.is_by(identity.address(), made_for, b"body"));
            }
        }
    }

    #[test]
    fn the_mirror_image_of_a_signature_is_refused() {
        let identity = Identity::from_seed([1; 32]);
        let Signature(mut bytes) = identity.sign(Domain::Reply, b"body");
        let s = SecretKey::from_secret_bytes(bytes[32..64].try_into().unwrap()).unwrap();
        bytes[32..64].copy_from_slice(&s.negate().to_secret_bytes());
        bytes[64] = 2 * V_OFFSET + 1 - bytes[64];
        assert!(!Signature(bytes).is_by(identity.address(), Domain::Reply, b"body"));
    }
}
