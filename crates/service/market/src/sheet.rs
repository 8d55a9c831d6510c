//! A sheet of pay, and the Merkle tree by which the contract checks one line of it.

use std::collections::BTreeMap;

use alloy_primitives::{B256, U256, keccak256};
use shardproof_protocol::Address;

/// All that each worker has ever earned, in wei.
pub(crate) type Earned = BTreeMap<Address, U256>;

#[derive(Default)]
pub(crate) struct Sheet {
    pub(crate) earned: Earned,
    /// From the leaves up. A node without a sibling moves up as it is.
    levels: Vec<Vec<B256>>,
}

impl Sheet {
    pub(crate) fn new(earned: Earned) -> Self {
        let leaf = |(worker, wei): (&Address, &U256)| {
            keccak256([&worker.0[..], &wei.to_be_bytes::<32>()].concat())
        };
        let parent = |pair: &[B256]| match *pair {
            [a, b] => keccak256([a.min(b).0, a.max(b).0].concat()),
            _ => pair[0],
        };
        let above =
            |level: &Vec<B256>| (level.len() > 1).then(|| level.chunks(2).map(parent).collect());
        let levels =
            std::iter::successors(Some(earned.iter().map(leaf).collect()), above).collect();
        Self { earned, levels }
    }

    /// Zero if nobody has earned anything, as in a new contract.
    pub(crate) fn root(&self) -> B256 {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    pub(crate) fn total(&self) -> U256 {
        self.earned.values().sum()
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
        assert_eq!(Sheet::new(Earned::new()).root(), B256::ZERO);
        for count in 1..=20 {
            let sheet = Sheet::new((0..count).map(|i| (Address([i; 20]), U256::from(i))).collect());
            for i in 0..count {
                let (earned, path) = sheet.line(Address([i; 20])).unwrap();
                let leaf = keccak256([&[i; 20][..], &earned.to_be_bytes::<32>()].concat());
                let up = |a: B256, b: B256| keccak256([a.min(b).0, a.max(b).0].concat());
                assert_eq!(path.into_iter().fold(leaf, up), sheet.root());
            }
            assert!(sheet.line(Address([count; 20])).is_none());
        }
    }
}
