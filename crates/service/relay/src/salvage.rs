//! Going on with a rollup's spans after a restore has given up some of the tenant's batches.
//!
//! The tenant sends those again, and the service cannot tell them from new ones. So spans come out of
//! order, or mix old and new witnesses. The relay then goes by the contract's root. It takes a span
//! that starts there, or else a batch with its own proof, but no witness that the contract has.

use std::collections::BTreeSet;

use alloy_primitives::{B256, U256};
use anyhow::Result;
use shardproof_client::Client;

use crate::feed::each_of;
use crate::queue::{Batch, Part};

/// So many batches before the first span's are searched for a loss.
const MARGIN: u64 = 64;
const MOST_STEPS: usize = 256;

/// A published proof whose witnesses follow each other.
struct Step {
    is_span: bool,
    number: u64,
    statement: B256,
    roots: (U256, U256),
    witnesses: Vec<B256>,
}

impl Step {
    fn of(batch: &Batch, is_span: bool) -> Option<Self> {
        let (roots, witnesses) = (batch.roots().ok()?, batch.witnesses().collect());
        Some(Self { is_span, number: batch.number, statement: batch.statement, roots, witnesses })
    }
}

/// What follows a root.
pub(crate) enum Way {
    /// Spans are in order again, from this one on.
    Spans(u64),
    /// These, if there are any.
    Through(Vec<Batch>),
}

/// All that the service and the contract have, from where they first ceased to fit.
#[derive(Default)]
pub(crate) struct Salvage {
    /// Without a loss, what does not fit is the tenant's mistake.
    pub(crate) has_loss: bool,
    first_span: u64,
    next_span: u64,
    next_batch: Option<u64>,
    /// The contract's number for the first statement that `taken` lacks.
    pub(crate) next_position: u64,
    pub(crate) taken: BTreeSet<B256>,
    steps: Vec<Step>,
    /// The contract's count when a way was last found.
    pub(crate) tried_at: Option<u64>,
}

impl Salvage {
    pub(crate) fn new(span: u64, position: u64, has_loss: bool) -> Self {
        let (first_span, next_span, next_position) = (span, span, position);
        Self { has_loss, first_span, next_span, next_position, ..Self::default() }
    }

    /// Reads the new spans, and their batches. Later batches wait for their own span.
    pub(crate) async fn read(&mut self, tenant: &Client) -> Result<()> {
        let (state, mut steps, mut witnesses) = (tenant.spanning().await?, Vec::new(), 0);
        let spans = each_of(&tenant.spans(), self.next_span..state.next_span, |span| {
            witnesses += span.inputs.len() / span.width.max(1);
            steps.extend(Step::of(span, true));
        })
        .await?;
        let earliest = state.next_batch.saturating_sub(witnesses as u64 + MARGIN);
        let batches = self.next_batch.unwrap_or(earliest)..state.next_batch;
        let batches = each_of(tenant, batches, |it| steps.extend(Step::of(it, false))).await?;
        self.has_loss |= spans.has_loss || batches.has_loss;
        (self.next_span, self.next_batch) = (spans.first_unread, Some(batches.first_unread));
        let known = BTreeSet::from_iter(self.steps.iter().map(|it| (it.is_span, it.number)));
        self.steps.extend(steps.into_iter().filter(|it| !known.contains(&(it.is_span, it.number))));
        Ok(())
    }

    pub(crate) async fn way_from(&self, tenant: &Client, root: U256) -> Result<Way> {
        let path = self.path_from(root);
        if let Some(first) = path.first()
            && path.iter().all(|it| it.is_span)
            && path.is_sorted_by_key(|it| it.number)
        {
            return Ok(Way::Spans(first.number));
        }
        let (spans, mut batches) = (tenant.spans(), Vec::new());
        for (at, step) in path.iter().enumerate() {
            let proof = if step.is_span { &spans } else { tenant }.proof(step.number).await?;
            let batch = Batch::new(proof).map_err(anyhow::Error::msg)?;
            // A relay may be started from any span that was reported, so none may come early.
            let is_early = path[at..].iter().any(|it| it.is_span && it.number < step.number);
            batches.push(match step.is_span {
                true if !is_early => batch,
                true => Batch { part: Part::Piece, ..batch },
                false => Batch { number: self.first_span, part: Part::Piece, ..batch },
            });
        }
        Ok(Way::Through(batches))
    }

    /// Roots may recur, so each witness is used once.
    fn path_from(&self, mut root: U256) -> Vec<&Step> {
        let taken = self.steps.iter().filter(|it| self.taken.contains(&it.statement));
        let mut used = BTreeSet::from_iter(taken.flat_map(|it| &it.witnesses));
        let mut path = Vec::new();
        while path.len() < MOST_STEPS {
            let follows =
                |it: &&Step| it.roots.0 == root && !it.witnesses.iter().any(|it| used.contains(it));
            let steps = self.steps.iter().filter(follows);
            let Some(step) = steps.min_by_key(|it| (!it.is_span, it.number)) else { break };
            root = step.roots.1;
            used.extend(&step.witnesses);
            path.push(step);
        }
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_witness_is_posted_twice_though_roots_recur() {
        let step = |is_span, number: u8, roots: (u8, u8), witnesses: &[u8]| Step {
            is_span,
            number: number.into(),
            statement: B256::repeat_byte(number),
            roots: (U256::from(roots.0), U256::from(roots.1)),
            witnesses: witnesses.iter().copied().map(B256::repeat_byte).collect(),
        };
        let steps = vec![
            step(false, 10, (0, 1), &[1]),
            step(false, 11, (1, 0), &[2]),
            step(false, 12, (0, 2), &[3]),
            step(true, 5, (0, 0), &[1, 2]),
        ];
        let mut salvage = Salvage { steps, ..Salvage::default() };
        let path =
            |it: &Salvage| Vec::from_iter(it.path_from(U256::ZERO).iter().map(|it| it.number));
        assert_eq!(path(&salvage), [5, 12]);
        salvage.taken.insert(B256::repeat_byte(5));
        assert_eq!(path(&salvage), [12]);
    }
}
