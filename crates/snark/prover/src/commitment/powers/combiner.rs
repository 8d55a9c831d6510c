//! Adding up the chunks' folds, and then their quotients and remainders.

use ark_ec::CurveGroup;
use ark_ff::AdditiveGroup;
use shardproof_kernels::Bases;
use shardproof_verifier::opening::powers::Opening;
use shardproof_verifier::{Fr, G1Affine, Transcript};

use super::polynomial::add_multiple;
use super::{Layout, finish::finish, stride};
use crate::commitment::{CombiningKey, Share};
use crate::multilinear::{bind, eq_at};

/// Waiting for the chunks' folds.
#[derive(Clone)]
pub struct Folding {
    pub key: CombiningKey,
    pub transcript: Transcript,
    pub point: Vec<Fr>,
}

/// Waiting for the chunks' divisions.
#[derive(Clone)]
pub struct Dividing {
    pub(super) start: Folding,
    pub(super) fold: Vec<Fr>,
    pub(super) fold_commitment: G1Affine,
    pub xi: Fr,
}

impl Folding {
    /// The point's coordinates within a block, and those that number the blocks.
    pub(super) fn halves(&self) -> (&[Fr], &[Fr]) {
        self.point.split_at(stride(self.key.log_rows).into())
    }

    pub fn absorb(&self, shares: &[&Share]) -> Dividing {
        let (lo, hi) = self.halves();
        let mut fold = vec![Fr::ZERO; 1 << lo.len()];
        for (chunk, share) in (0..).zip(shares) {
            let place = self.key.place(chunk);
            let layout = Layout::of(place);
            // The chunk has bound the variables of its own blocks, and of its lanes.
            let (blocks, slots) = hi.split_at((place.log_rows - layout.stride).into());
            let bound = usize::from(layout.log_blocks());
            let weight = eq_at(&blocks[bound..], layout.first_block() as u64 >> bound)
                * eq_at(&slots[place.log_lanes().into()..], place.group().into());
            add_multiple(&mut fold[layout.offset()..], weight, &share.scalars);
        }
        let fold_commitment = Bases::new(&self.key.points[..fold.len()]).msm(&fold).into_affine();
        let mut start = self.clone();
        let xi = start.transcript.opening_points(&[fold_commitment]);
        Dividing { start, fold, fold_commitment, xi }
    }
}

impl Dividing {
    pub fn value(&self) -> Fr {
        bind(self.fold.clone(), self.start.halves().0)[0]
    }

    pub fn absorb(&self, shares: &[&Share]) -> Opening {
        let mut remainder = vec![Fr::ZERO; 1 << self.start.halves().1.len()];
        for (chunk, share) in (0..).zip(shares) {
            let blocks = Layout::of(self.start.key.place(chunk)).lanes().flatten();
            blocks.zip(&share.scalars).for_each(|(block, term)| remainder[block] += term);
        }
        finish(self, &remainder, Share::add_points(shares)[0])
    }
}
