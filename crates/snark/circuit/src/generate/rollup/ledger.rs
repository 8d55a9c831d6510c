//! The transfers of any batch, without replaying the batches before it.
//!
//! Accounts trade in fixed pairs, one transfer a pair in each batch, taking turns to pay. How a
//! pair's money is split at the start of a batch is drawn from the seed and the batch number, and
//! the amount is whatever leads to the next split. So every state is known outright, and they chain.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use light_poseidon::{Poseidon, PoseidonHasher};
use rand::Rng;
use rayon::prelude::*;

use super::transfer::{Account, Party, Transfer};
use crate::generate::stream;

const PAIR_TOTAL: u64 = 1 << 40;

pub struct Ledger {
    pub seed: u64,
    pub depth: usize,
    /// At most half the leaves. A tree of one leaf has one pair, an account that pays itself.
    pub pairs: u32,
}

impl Ledger {
    /// The batch's transfers in order, and the root after them.
    pub fn batch(&self, batch: u64) -> (Vec<Transfer>, Fr) {
        // The starting state is made by writing its leaves into an empty tree.
        let mut writes: Vec<_> = (0..self.pairs).flat_map(|pair| self.pair(pair, batch)).collect();
        let starting_writes = writes.len();
        let mut accounts: HashMap<_, _> = writes.iter().copied().collect();
        let mut transfers = Vec::new();
        for pair in 0..self.pairs {
            let [(from, _), (to, _)] = self.pair(pair, batch);
            let amount = self.share(pair, batch).abs_diff(self.share(pair, batch.wrapping_add(1)));
            let mut update = |position, change: &dyn Fn(Account) -> Account| {
                let account = accounts[&position];
                accounts.insert(position, change(account));
                writes.push((position, change(account)));
                Party { account, position, siblings: Vec::new() }
            };
            let sender = update(from, &|old| Account {
                balance: old.balance - amount,
                nonce: old.nonce + 1,
            });
            let receiver = update(to, &|old| Account { balance: old.balance + amount, ..old });
            transfers.push(Transfer { old_root: Fr::ZERO, amount, sender, receiver });
        }

        let (paths, roots) = self.write_leaves(&writes);
        for (transfer, debit) in transfers.iter_mut().zip((starting_writes..).step_by(2)) {
            transfer.old_root = roots[debit - 1];
            transfer.sender.siblings.clone_from(&paths[debit]);
            transfer.receiver.siblings.clone_from(&paths[debit + 1]);
        }
        (transfers, roots[roots.len() - 1])
    }

    /// The positions and states of a pair's accounts when `batch` starts, that batch's sender first.
    fn pair(&self, pair: u32, batch: u64) -> [(u64, Account); 2] {
        if self.depth == 0 {
            let balance = PAIR_TOTAL + stream(self.seed, b"balance ", 0).next_u64() % PAIR_TOTAL;
            return [(0, Account { balance, nonce: batch % u64::MAX }); 2];
        }
        // An odd multiplier permutes the leaves.
        let scatter = stream(self.seed, b"scatter ", 0).next_u64() | 1;
        let position = |i: u64| (2 * u64::from(pair) + i).wrapping_mul(scatter) % (1 << self.depth);
        let share = self.share(pair, batch);
        let first = (position(0), Account { balance: share, nonce: batch.div_ceil(2) });
        let second = (position(1), Account { balance: PAIR_TOTAL - share, nonce: batch / 2 });
        if batch.is_multiple_of(2) { [first, second] } else { [second, first] }
    }

    /// The balance of a pair's first account: the larger half when it is about to pay.
    fn share(&self, pair: u32, batch: u64) -> u64 {
        let mut rng = stream(self.seed, b"share   ", batch);
        rng.set_stream(pair.into());
        let smaller = rng.next_u64() % (PAIR_TOTAL / 2);
        if batch.is_multiple_of(2) { PAIR_TOTAL - smaller } else { smaller }
    }

    /// Writes leaves in turn into an empty tree. Returns the siblings that each write saw, and the
    /// root after it. All writes climb a level together, so that their hashes run in parallel.
    fn write_leaves(&self, writes: &[(u64, Account)]) -> (Vec<Vec<Fr>>, Vec<Fr>) {
        let hasher = || Poseidon::<Fr>::new_circom(2).expect("the library has this width");
        let hash = |hasher: &mut Poseidon<Fr>, children: [Fr; 2]| {
            hasher.hash(&children).expect("the hasher takes two elements")
        };
        let mut nodes: Vec<_> = writes.iter().map(|(_, account)| account.leaf()).collect();
        let mut paths = vec![Vec::new(); writes.len()];
        let mut empty = Account::default().leaf();
        for height in 0..self.depth {
            let (mut level, mut children) = (HashMap::new(), Vec::new());
            for ((&(position, _), &node), path) in writes.iter().zip(&nodes).zip(&mut paths) {
                let at = position >> height;
                let sibling = level.get(&(at ^ 1)).copied().unwrap_or(empty);
                level.insert(at, node);
                path.push(sibling);
                children.push(if at & 1 == 0 { [node, sibling] } else { [sibling, node] });
            }
            nodes = children.into_par_iter().with_min_len(16).map_init(hasher, hash).collect();
            empty = hash(&mut hasher(), [empty; 2]);
        }
        (paths, nodes)
    }
}
