//! Accounts in a Poseidon2 Merkle tree, and transfers with Schnorr signatures on the embedded curve.

use std::embedded_curve_ops::{EmbeddedCurvePoint, EmbeddedCurveScalar, multi_scalar_mul};
use std::hash::poseidon2_permutation;

/// The transfers in a batch.
pub global SIZE: u32 = 32;
pub global DEPTH: u32 = 20;

pub struct Account {
    pub key: EmbeddedCurvePoint,
    pub balance: u64,
    pub nonce: u32,
}

/// An account, and what shows that it is in the tree.
pub struct Opening {
    pub index: u32,
    pub account: Account,
    pub path: [Field; DEPTH],
}

/// The receiver is opened after the sender has paid.
pub struct Transfer {
    pub sender: Opening,
    pub receiver: Opening,
    pub amount: u64,
    pub commitment: EmbeddedCurvePoint,
    pub response: EmbeddedCurveScalar,
}

/// The last element of each hash says what it is of.
pub fn parent(left: Field, right: Field) -> Field {
    poseidon2_permutation([left, right, 0, 1])[0]
}

impl Account {
    pub fn leaf(self) -> Field {
        let funds = self.balance as Field * 0x100000000 + self.nonce as Field;
        poseidon2_permutation([self.key.x, self.key.y, funds, 2])[0]
    }
}

impl Opening {
    pub fn root_with(self, account: Account) -> Field {
        let is_right: [bool; DEPTH] = (self.index as Field).to_le_bits();
        let mut node = account.leaf();
        for level in 0..DEPTH {
            let sibling = self.path[level];
            let (left, right) = if is_right[level] { (sibling, node) } else { (node, sibling) };
            node = parent(left, right);
        }
        node
    }

    fn replace(self, root: Field, account: Account) -> Field {
        let index = self.index;
        assert(self.root_with(self.account) == root, f"account {index} is not in the tree");
        self.root_with(account)
    }
}

impl Transfer {
    pub fn challenge(self) -> EmbeddedCurveScalar {
        let Account { key, nonce, balance: _ } = self.sender.account;
        let mut message = self.amount as Field;
        for part in [nonce, self.sender.index, self.receiver.index] {
            message = message * 0x100000000 + part as Field;
        }
        let signed = poseidon2_permutation([key.x, key.y, message, 3])[0];
        let hash = poseidon2_permutation([self.commitment.x, self.commitment.y, signed, 4])[0];
        EmbeddedCurveScalar::from_field(hash)
    }

    /// The root after it.
    pub fn apply(self, root: Field) -> Field {
        let (mut sender, mut receiver) = (self.sender.account, self.receiver.account);
        let points = [EmbeddedCurvePoint::generator(), -sender.key];
        let commitment = multi_scalar_mul(points, [self.response, self.challenge()]);
        assert(commitment == self.commitment, "the signature is wrong");
        assert(self.amount <= sender.balance, "the sender has too little");
        sender.balance -= self.amount;
        sender.nonce += 1;
        receiver.balance += self.amount;
        self.receiver.replace(self.sender.replace(root, sender), receiver)
    }
}
