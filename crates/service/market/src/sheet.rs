//! A sheet of pay, and the Merkle tree by which the contract checks one line of it.

use std::collections::BTreeMap;

use alloy_primitives::{B256, U256, keccak256};
use shardproof_protocol::Address;

/// All that each worker has ever earned, in wei.
pub(crate) type Earned = BTreeMap<Address, U256>;

#[derive(Default)]
pub(crate) struct Sheet {
    pub(crate) earned: Earned,
    /// The last sibling of every path, if it has one.
    pub(crate) seal: Option<B256>,
    /// From the leaves up. A node without a sibling moves up as it is.
    levels: Vec<Vec<B256>>,
}

fn leaf(worker: Address, wei: U256) -> B256 {
    keccak256([&worker.0[..], &wei.to_be_bytes::<32>()].concat())
}

fn join(a: B256, b: B256) -> B256 {
    keccak256([a.min(b).0, a.max(b).0].concat())
}

fn parent(pair: &[B256]) -> B256 {
    pair[1..].iter().copied().fold(pair[0], join)
}

/// The root that a line leads to.
pub(crate) fn root_of(worker: Address, wei: U256, path: &[B256]) -> B256 {
    path.iter().copied().fold(leaf(worker, wei), join)
}

impl Sheet {
    /// With a `seal`, the root names that too.
    pub(crate) fn new(earned: Earned, seal: Option<B256>) -> Self {
        let leaves = earned.iter().map(|(&worker, &wei)| leaf(worker, wei)).collect();
        let above =
            |level: &Vec<B256>| (level.len() > 1).then(|| level.chunks(2).map(parent).collect());
        let mut levels = Vec::from_iter(std::iter::successors(Some(leaves), above));
        if let Some((seal, top)) = seal.zip(levels.last_mut()) {
            top.push(seal);
            let root = parent(top);
            levels.push(vec![root]);
        }
        Self { earned, seal, levels }
    }

    /// Zero if it has no line and no seal, as in a new contract.
    pub(crate) fn root(&self) -> B256 {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// The worker's earnings, and the siblings from its leaf up.
    pub(crate) fn line(&self, worker: Address) -> Option<(U256, Vec<B256>)> {
        let (&earned, at) = (self.earned.get(&worker)?, self.earned.range(..worker).count());
        let sibling = |(height, level): (usize, &Vec<B256>)| level.get((at >> height) ^ 1).copied();
        Some((earned, self.levels.iter().enumerate().filter_map(sibling).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_of_a_sheet_of_any_size_leads_to_its_root() {
        assert_eq!(Sheet::new(Earned::new(), None).root(), B256::ZERO);
        let mut roots = std::collections::BTreeSet::new();
        for (count, seal) in (0..=20).flat_map(|it| [(it, None), (it, Some([9; 32].into()))]) {
            let earned = (0..count).map(|i| (Address([i; 20]), U256::from(i)));
            let sheet = Sheet::new(earned.collect(), seal);
            assert!(roots.insert(sheet.root()));
            for i in 0..count {
                let (earned, path) = sheet.line(Address([i; 20])).unwrap();
                assert_eq!(root_of(Address([i; 20]), earned, &path), sheet.root());
            }
            assert!(sheet.line(Address([count; 20])).is_none());
        }
    }
}
