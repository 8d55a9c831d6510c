//! The gates of one transfer: a debit, then a credit, each an update of one leaf.
//!
//! A leaf is `balance + 2^64·nonce`. Both parts are range checked, so a leaf has one reading, and
//! so are the amount and the new balances, so that nothing is overdrawn or wraps around.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, MontFp};

use crate::{Builder, Variable, gadgets::poseidon_in_plain_gates};

const BITS: usize = 64;
const NONCE_WEIGHT: Fr = MontFp!("18446744073709551616");

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub balance: u64,
    /// Counts the transfers sent.
    pub nonce: u64,
}

impl Account {
    pub fn leaf(self) -> Fr {
        Fr::from(self.balance) + NONCE_WEIGHT * Fr::from(self.nonce)
    }
}

/// An account just before it is updated, and where it is in the tree.
#[derive(Clone, Default)]
pub struct Party {
    pub account: Account,
    pub position: u64,
    /// From the leaf up.
    pub siblings: Vec<Fr>,
}

#[derive(Clone, Default)]
pub struct Transfer {
    pub old_root: Fr,
    pub amount: u64,
    pub sender: Party,
    pub receiver: Party,
}

impl Transfer {
    /// The first variable is the root before the transfer, and the last is the root after it.
    pub fn build(&self, mut builder: Builder) -> Builder {
        let root = builder.input(self.old_root);
        let amount = number(&mut builder, self.amount);
        let root = update(&mut builder, root, &self.sender, |builder, balance| {
            (builder.sub(balance, amount), NONCE_WEIGHT)
        });
        update(&mut builder, root, &self.receiver, |builder, balance| {
            (builder.add(balance, amount), Fr::ZERO)
        });
        builder
    }
}

fn number(builder: &mut Builder, value: u64) -> Variable {
    let bits: Vec<_> = (0..BITS).map(|i| builder.bit(value >> i & 1 == 1)).collect();
    builder.pack(&bits)
}

/// Requires the party's leaf to be under `root`, and returns the root with that leaf changed.
/// `change` gives the new balance, and what the nonce's step adds to the leaf.
fn update(
    builder: &mut Builder,
    root: Variable,
    party: &Party,
    change: impl FnOnce(&mut Builder, Variable) -> (Variable, Fr),
) -> Variable {
    let balance = number(builder, party.account.balance);
    let nonce = number(builder, party.account.nonce);
    let (new_balance, step) = change(builder, balance);
    builder.range_check(new_balance, BITS);

    // Both roots use one path, so no other leaf can differ between them.
    let level = |(height, &sibling): (usize, &Fr)| {
        (builder.bit(party.position >> height & 1 == 1), builder.input(sibling))
    };
    let path: Vec<_> = party.siblings.iter().enumerate().map(level).collect();
    let mut root_over = |balance, step| {
        let leaf = builder.define([Fr::ONE, NONCE_WEIGHT, Fr::ZERO, step], balance, nonce);
        path.iter()
            .fold(leaf, |node, &(is_right, sibling)| parent(builder, node, sibling, is_right))
    };
    let (old_root, new_root) = (root_over(balance, Fr::ZERO), root_over(new_balance, step));
    builder.assert_equal(old_root, root);
    new_root
}

fn parent(
    builder: &mut Builder,
    node: Variable,
    sibling: Variable,
    is_right: Variable,
) -> Variable {
    let gap = builder.sub(sibling, node);
    let swap = builder.mul(is_right, gap);
    let (left, right) = (builder.add(node, swap), builder.sub(sibling, swap));
    poseidon_in_plain_gates(builder, left, right)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the gates hold for a transfer between the two leaves of a tree.
    fn holds(balances: [u64; 2], amount: u64, forge: impl Fn(&mut Transfer)) -> bool {
        let [sender, receiver] = balances.map(|balance| Account { balance, nonce: 0 });
        let debited = Fr::from(sender.balance) - Fr::from(amount) + NONCE_WEIGHT;
        let mut tree = Builder::new();
        let [left, right] = [sender, receiver].map(|account| tree.input(account.leaf()));
        let root = poseidon_in_plain_gates(&mut tree, left, right);
        let mut transfer = Transfer {
            old_root: tree.value(root),
            amount,
            sender: Party { account: sender, position: 0, siblings: vec![receiver.leaf()] },
            receiver: Party { account: receiver, position: 1, siblings: vec![debited] },
        };
        forge(&mut transfer);
        let (gates, values) = transfer.build(Builder::new()).into_parts();
        gates.iter().all(|gate| gate.holds(gate.cells.map(|cell| values[cell as usize])))
    }

    #[test]
    fn no_transfer_makes_money() {
        assert!(holds([5, u64::MAX - 5], 5, |_| ()));
        assert!(!holds([5, 0], 6, |_| ()), "an overdraft");
        assert!(!holds([5, u64::MAX - 4], 5, |_| ()), "a balance that spills into the nonce");
        assert!(!holds([5, 0], 5, |t| t.receiver.account.balance = 9), "an invented balance");
        let undebited = Account { balance: 5, nonce: 0 }.leaf();
        assert!(!holds([5, 0], 5, |t| t.receiver.siblings[0] = undebited), "a forgotten debit");
    }
}
