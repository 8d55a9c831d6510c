//! A receipt under a coordinator's signature, which a market can check without the service.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;

use crate::api::Receipt;
use shardproof_accountable::Domain;

use crate::{Address, Identity, Signature};

/// A receipt, with the service's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SignedReceipt {
    /// What is signed.
    pub receipt: Receipt,
    /// The BLAKE3 hash of the text that is signed. The next receipt has it as `previous`.
    #[schema(value_type = String)]
    pub digest: Digest,
    /// The service's identity.
    #[schema(value_type = String)]
    pub signer: Address,
    /// `r ‖ s ‖ v` in hexadecimal, over the receipt as JSON with sorted keys and no spaces.
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl Receipt {
    /// As a [`SignedReceipt`] has it.
    pub fn digest(&self) -> Digest {
        Digest::of(&canonical(self))
    }
}

impl SignedReceipt {
    /// Signs its digest.
    pub fn sign(identity: &Identity, receipt: Receipt) -> Self {
        let text = canonical(&receipt);
        let signature = identity.sign(Domain::Receipt, &text);
        Self { receipt, digest: Digest::of(&text), signer: identity.address(), signature }
    }

    /// Whether `signer` signed it. The caller decides whether that is a coordinator it trusts.
    pub fn verify(&self) -> bool {
        let text = canonical(&self.receipt);
        Digest::of(&text) == self.digest
            && self.signature.is_by(self.signer, Domain::Receipt, &text)
    }
}

/// A form that any language can rebuild from the feed.
pub(crate) fn canonical(value: &impl Serialize) -> Vec<u8> {
    let mut value = serde_json::json!(value);
    value.sort_all_objects();
    value.to_string().into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_survives_json_and_not_a_change() {
        let receipt = Receipt { tenant: "tollgate".into(), ..Receipt::default() };
        let json =
            serde_json::to_string(&SignedReceipt::sign(&Identity::from_seed([7; 32]), receipt));
        let mut signed: SignedReceipt = serde_json::from_str(&json.unwrap()).unwrap();
        assert!(signed.verify());
        signed.receipt.chunk_rows += 1;
        assert!(!signed.verify());
    }
}
