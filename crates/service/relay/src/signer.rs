//! The account that pays: a key in memory, or one that another program keeps.

use std::path::Path;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_network::eip2718::{Decodable2718, Encodable2718};
use alloy_primitives::{Address, Bytes, Signature};
use alloy_provider::{Provider, RootProvider};
use alloy_rpc_types_eth::TransactionRequest;
use alloy_signer_local::PrivateKeySigner;
use anyhow::{Context, Result, anyhow, ensure};
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};
use serde::Deserialize;

use crate::{Url, connect};

/// What signs the relay's transactions.
pub struct Signer(Kind);

enum Kind {
    Local { key: SecretKey, account: Address },
    Remote { signer: RootProvider, url: Url, account: Address },
}

/// The specification and geth answer with an object, and Web3Signer and anvil with the bytes alone.
#[derive(Debug, Deserialize)]
#[serde(untagged, expecting = "its answer is not a signed transaction")]
enum Signed {
    Object { raw: Bytes },
    Bare(Bytes),
}

impl Signer {
    /// From a private key in hexadecimal. The error does not repeat it.
    pub fn from_key(key: &str) -> Result<Self> {
        Self::local(&key.parse().ok().context("a private key is 64 hexadecimal digits")?)
    }

    /// From an encrypted key in Ethereum's keystore format, version 3.
    pub fn from_keystore(file: &Path, password: &str) -> Result<Self> {
        let key = PrivateKeySigner::decrypt_keystore(file, password).map_err(|error| {
            let mut cause = error.to_string().replace("Mac Mismatch", "the password is wrong");
            // The parser quotes what it found, which may be a plain key.
            if cause.contains("invalid type") {
                cause = "it is not a keystore of version 3".into();
            }
            let cause =
                cause.replace("`crypto`", "`crypto` (rename the `Crypto` that ethers writes)");
            anyhow!("cannot open the keystore {}: {cause}", file.display())
        })?;
        Self::local(&key)
    }

    /// libsecp256k1 signs, since alloy's signer may branch on secrets (RUSTSEC-2026-0387).
    fn local(read: &PrivateKeySigner) -> Result<Self> {
        let key = SecretKey::from_secret_bytes(read.to_bytes().0)?;
        Ok(Self(Kind::Local { key, account: read.address() }))
    }

    /// A JSON-RPC endpoint that answers `eth_signTransaction` for this account.
    pub fn remote(url: Url, account: Address) -> Result<Self> {
        Ok(Self(Kind::Remote { signer: connect(&url)?, url, account }))
    }

    /// The account that it signs for.
    pub fn address(&self) -> Address {
        let (Kind::Local { account, .. } | Kind::Remote { account, .. }) = self.0;
        account
    }

    /// The transaction as a node takes it.
    pub async fn sign(&self, transaction: TxEip1559) -> Result<Vec<u8>> {
        let signature = match &self.0 {
            Kind::Local { key, .. } => {
                let hash = Message::from_digest(transaction.signature_hash().0);
                let (parity, compact) =
                    RecoverableSignature::sign_ecdsa_recoverable(hash, key).serialize_compact();
                Signature::from_bytes_and_parity(&compact, parity.to_u8() == 1)
            }
            Kind::Remote { signer, url, account } => {
                let mut request: TransactionRequest = transaction.clone().into();
                // Some signers read the call only under its older name, `data`.
                request.input.set_both();
                let call = signer.client().request("eth_signTransaction", [request.from(*account)]);
                let (Signed::Object { raw } | Signed::Bare(raw)) = call.await.map_err(|error| {
                    // The URL may be a credential.
                    let said = error.to_string().replace(url.as_str(), "--signer-url");
                    anyhow!("the signer does not sign for {account}: {said}")
                })?;
                let signed = TxEnvelope::decode_2718_exact(&raw);
                let signature = *signed.context("the signer's answer is malformed")?.signature();
                // Another nonce or other fees would break the relay's rules without its knowing.
                let by = signature.recover_address_from_prehash(&transaction.signature_hash());
                ensure!(
                    by.ok() == Some(*account),
                    "the signer has signed another transaction than it was given; check that it \
                     is set to chain {}",
                    transaction.chain_id
                );
                signature
            }
        };
        Ok(TxEnvelope::from(transaction.into_signed(signature)).encoded_2718())
    }
}

#[cfg(test)]
mod tests {
    use alloy_network::TxSignerSync;

    use super::*;

    #[tokio::test]
    async fn a_local_key_signs_the_bytes_that_alloy_does() {
        for nonce in 1..=16 {
            let key = format!("{nonce:064x}");
            let mut transaction = TxEip1559 { chain_id: 1, nonce, ..TxEip1559::default() };
            let ours = Signer::from_key(&key).unwrap().sign(transaction.clone()).await.unwrap();
            let alloy: PrivateKeySigner = key.parse().unwrap();
            let signature = alloy.sign_transaction_sync(&mut transaction).unwrap();
            assert_eq!(ours, TxEnvelope::from(transaction.into_signed(signature)).encoded_2718());
        }
    }
}
